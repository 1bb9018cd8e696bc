//! Finds out that a silent host is off, or makes it so. `journal/fencing-rules.md` has the order of
//! the steps.

mod api;
mod ask;
mod checks;
mod cut;
mod guards;
mod open_cuts;
mod roll_call;
mod search;
mod warrant;
mod word;

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use stillpoint_api::{Code, Problem, Result};
use stillpoint_handoff::Side;
use stillpoint_protocol::{Attempt, ControllerClient, Identity, Peer};
use stillpoint_state::fencing::budget::Cuts;
use stillpoint_state::view::{HostEntry, View};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::Controller;
use crate::chores::Chore;
use crate::switches::Switch;

/// Each is a process or two on the controller's machine.
const MAX_QUESTIONS: usize = 32;
/// Half the fleet may be behind a partition, and must not keep a dead host waiting.
const MAX_IDLE_QUESTIONS: usize = 8;

const LOOK_AT_ERA_EVERY: Duration = Duration::from_millis(500);

pub struct Fencing {
    questions: Semaphore,
    idle_questions: Semaphore,
    cuts: Mutex<open_cuts::OpenCuts>,
    searches: Mutex<search::Searches>,
    checks: Mutex<checks::Schedule>,
    /// When the ledger was last seen to be away, or to have just started.
    last_outage: Mutex<Instant>,
}

impl Default for Fencing {
    fn default() -> Self {
        Self {
            questions: Semaphore::new(MAX_QUESTIONS),
            idle_questions: Semaphore::new(MAX_IDLE_QUESTIONS),
            cuts: Mutex::default(),
            searches: Mutex::default(),
            checks: Mutex::default(),
            last_outage: Mutex::new(Instant::now()),
        }
    }
}

impl Controller {
    fn switch_of(&self, host: &str) -> Result<Box<dyn Switch>> {
        self.config.switches.as_ref().and_then(|all| all.switch_of(host)).ok_or_else(|| {
            Problem::invalid(format!(
                "{host} has no power switch in this controller's --fence-file"
            ))
        })
    }

    fn edition_of_file(&self) -> Option<u64> {
        self.config.switches.as_ref().map(|all| all.edition())
    }

    fn trouble_of_file(&self) -> Option<String> {
        self.config.switches.as_ref()?.trouble()
    }

    /// The answers of all others, by their addresses.
    async fn ask_controllers<T>(
        &self,
        budget: Duration,
        call: impl for<'a> Fn(ControllerClient<'a>) -> BoxFuture<'a, Result<T>>,
    ) -> Vec<(String, Result<T>)> {
        let call = &call;
        let ask = |address| async move {
            let peer = Peer { identity: Identity::Controller, address };
            let answer = call(ControllerClient { network: &*self.network, peer: &peer, budget });
            let answer = answer.await;
            (peer.address, answer)
        };
        join_all(self.other_controllers().into_iter().map(ask)).await
    }

    /// Follows every change of a host.
    pub(crate) fn attend_power(&self, view: &View, host: &HostEntry, health_changed: bool) {
        self.deny_ended_cut(host);
        let has_switches = self.config.switches.is_some();
        let has_news = health_changed && has_switches || host.is_fenced() || !host.lost.is_empty();
        if !has_news || !self.keeps_host(view, &host.name) {
            return;
        }
        let failed = host.lost.iter().filter(|id| {
            !view.rules.of(**id).restart.is_never()
                || crate::guests::left_off::may_have_been_off(view, &view.guests[*id])
        });
        failed.for_each(|id| self.wake(Chore::Restart(*id)));
        if host.intent.retired {
            return;
        }
        if host.is_fenced() || has_switches && !host.is_up() {
            self.wake(Chore::AskSwitch(host.name.clone()));
        }
        if has_switches && health_changed && (!host.is_up() || host.is_being_cut()) {
            self.wake(Chore::Cut(host.name.clone()));
        }
        if has_switches && host.is_up() && self.fencing.checks.lock().enrol(view, &host.name) {
            self.wake(Chore::TestSwitches);
        }
    }

    /// A new era voids every fence, and may have lost a cut. Runs for ever.
    pub(crate) async fn follow_eras(self: Arc<Self>) {
        let (mut known, mut followed) = (None, self.edition_of_file());
        loop {
            sleep(LOOK_AT_ERA_EVERY).await;
            self.restate_cuts().await;
            if self.store.view().power.cuts.has_old_ones() {
                let dropped = self.store.transact(|edit| {
                    Cuts::drop_old_ones(edit);
                    Ok(())
                });
                let _ = dropped.await;
            }
            let view = self.store.view();
            if std::mem::replace(&mut followed, self.edition_of_file()) != followed {
                self.fencing.checks.lock().start_over();
                self.wake(Chore::TestSwitches);
                view.power.unexplained.iter().for_each(|it| self.wake(Chore::Cut(it.clone())));
            }
            if view.is_gathering() || !self.store.was_confirmed_within(guards::OUTAGE) {
                *self.fencing.last_outage.lock() = Instant::now();
            }
            let era = self.store.era(&view);
            if known.replace(era) != Some(era) {
                view.power.fenced.iter().for_each(|it| self.wake(Chore::AskSwitch(it.clone())));
            }
            if self.must_call_the_roll(&view) {
                self.wake(Chore::RollCall);
            }
            if self.has_late_losses(&view) {
                self.wake(Chore::LogLosses);
            }
        }
    }

    /// Whether that side's host has been found off since the attempt began, and so has no trace of it.
    pub(crate) async fn has_lost_power_in(&self, attempt: &Attempt, side: Side) -> bool {
        let is_off = || {
            let view = self.store.view();
            // A view without the attempt may be from before the host's return.
            view.host_is(side.host(&attempt.ticket), |host| {
                host.is_fenced() && host.is_off(self.store.era(&view))
            }) && view.attempts.contains_key(&attempt.ticket.attempt)
        };
        is_off() && self.store.sync().await.is_ok() && is_off()
    }
}

fn broken(host: &str, trouble: &str) -> Problem {
    Problem::new(Code::Failed, format!("the power switch of {host} cannot be used: {trouble}"))
}
