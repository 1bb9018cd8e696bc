//! Recovers a guest whose copy was saved only because its host had pledged the outcome. The other
//! copy never ran, so nothing is lost, and there is nothing for an operator to weigh.

use std::time::Duration;

use stillpoint_api::{Code, Problem, Recover, Result, Vm};
use stillpoint_handoff::AttemptId;
use stillpoint_protocol::GuestFacts;
use stillpoint_runstate::moves_of;
use tokio::time::sleep;
use tracing::warn;

use super::question::QUESTION_BUDGET;
use crate::Controller;
use crate::chores::Chore;
use crate::guests::time_to_fill;
use crate::records::{AttemptRecord, GuestRecord, Life};
use crate::view::{HostEntry, View};

/// A guest that takes longer needs an operator after all, and is called lost.
const BACK_WITHIN: Duration = Duration::from_secs(10);
const FIRST_PAUSE: Duration = Duration::from_millis(250);
/// Each try asks every host.
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

/// The host with the saved copy, while the guest is lost by this attempt.
fn keeper<'r>(view: &View, record: &'r AttemptRecord) -> Option<&'r str> {
    let side = record.decision.saved_for_pledge()?;
    let guest = view.guests.get(&record.attempt.guest.id).filter(|it| it.life == Life::Lost)?;
    let is_given_up = view.host_is(record.host(side), |host| host.mark.retired);
    (is_unrecovered_since(guest, record) && !is_given_up).then(|| record.host(side))
}

pub(super) fn has_saved_guest(view: &View, id: AttemptId) -> bool {
    view.attempts.get(&id).is_some_and(|record| keeper(view, record).is_some())
}

fn is_unrecovered_since(guest: &GuestRecord, record: &AttemptRecord) -> bool {
    let recoveries = |generation| generation - moves_of(generation);
    recoveries(guest.generation) == recoveries(record.ticket().generation)
}

fn writes_disks(guest: &GuestFacts) -> bool {
    Vm::shown(&guest.machine).iter().flat_map(|vm| &vm.disks).any(|disk| !disk.read_only)
}

impl View {
    fn saving_pledge(&self, guest: &GuestRecord) -> Option<&AttemptRecord> {
        let mut attempts =
            self.losses.attempts(guest.facts.id).map(|id| &self.attempts[&id].record);
        attempts.rfind(|record| keeper(self, record).is_some())
    }

    /// Whether the marks of its move show that the guest runs nowhere, unless a recovery has claimed
    /// the file that `host` has saved at this generation.
    pub fn runs_nowhere(&self, guest: &GuestRecord, host: &str, generation: u64) -> bool {
        self.saving_pledge(guest).is_some_and(|record| {
            keeper(self, record) == Some(host) && record.ticket().generation == generation
        })
    }

    /// Whether a guest that `host` has saved for its pledge may go on there, as it would have
    /// without the pledge. No cordon forbids that, and a drain then moves it on its own terms.
    pub fn may_come_back_on(&self, guest: &GuestRecord, host: &HostEntry) -> bool {
        self.saving_pledge(guest).is_some_and(|it| keeper(self, it) == Some(&host.name))
            && host.is_usable()
            && host.problems().next().is_none()
            && !host.mark.cordons.iter().any(|cordon| cordon.found_safe)
    }

    /// Whether a drain that such a guest was leaving by avoids the host.
    pub fn must_not_come_back_on(&self, guest: &GuestRecord, host: &str) -> bool {
        self.saving_pledge(guest).zip(self.hosts.get(host)).is_some_and(|(record, host)| {
            let from = self.hosts.get(&record.ticket().from);
            let drains = from.into_iter().flat_map(|it| it.drains.keys().copied());
            let mut orders = drains.chain(record.drain()).filter_map(|id| self.drains.get(&id));
            orders.any(|order| order.ended.is_none() && order.avoid.matches(host))
        })
    }

    /// Whether callers should try a lost guest again, since it will be back with their holds.
    pub fn is_coming_back(&self, guest: &GuestRecord) -> bool {
        let patience = BACK_WITHIN + 2 * time_to_fill(guest.facts.memory_bytes);
        let last = self.losses.attempts(guest.facts.id).next_back().map(|id| &self.attempts[&id]);
        last.is_some_and(|record| {
            let is_given_up = |side| self.host_is(record.host(side), |host| host.mark.retired);
            record.decision.saves_for_pledge().is_some_and(|side| !is_given_up(side))
                && is_unrecovered_since(guest, record)
                && record.written.elapsed() < patience
        })
    }
}

impl Controller {
    pub(crate) fn attend_saved_guest(&self, view: &View, id: AttemptId) {
        if has_saved_guest(view, id) {
            self.wake(Chore::Oversee(id));
        }
    }

    /// Tries until the guest is back, or its file is no longer of use.
    pub(super) async fn bring_back(&self, id: AttemptId) {
        let due = || {
            let view = self.store.view();
            let record = view.attempts.get(&id).filter(|record| self.oversees(&view, record))?;
            Some((record.attempt.guest.clone(), keeper(&view, record)?.to_owned()))
        };
        let mut pause = FIRST_PAUSE;
        while let Some((guest, keeper)) = due() {
            let Err(problem) = self.recover_unasked(id, &guest, &keeper).await else { return };
            warn!(guest = guest.name, %problem, "a guest that a move has saved is not back yet");
            if matches!(problem.code, Code::Lost | Code::TooLate | Code::Invalid) {
                return;
            }
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(pause * 2);
        }
    }

    async fn recover_unasked(&self, id: AttemptId, guest: &GuestFacts, keeper: &str) -> Result<()> {
        let peer = self.store.view().hosts.get(keeper).and_then(|host| host.peer());
        let peer = peer.ok_or_else(|| Problem::unsent(format!("{keeper} has not reported")))?;
        let traces = self.host_client(&peer, QUESTION_BUDGET).traces(guest.id, None, None).await?;
        let mut order = Recover { request_id: Some(format!("after-{id}")), ..Recover::default() };
        {
            let view = self.store.view();
            let began_at = view.attempts.get(&id).map_or(0, |record| record.ticket().generation);
            // No other host can have the guest unless a recovery has claimed this file.
            if traces.claimed <= began_at {
                let silent = view.hosts.values().filter(|it| !it.is_up() && it.name != keeper);
                order.excuse = silent.map(|host| host.name.clone()).collect();
            }
        }
        self.recover_if(&guest.id.to_string(), order, writes_disks(guest)).await.map(drop)
    }
}
