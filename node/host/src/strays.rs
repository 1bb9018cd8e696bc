//! Pauses guests that were given up while this host was away. Controllers may be unable to call it,
//! so it asks them.

use std::sync::Arc;

use futures_util::future::join_all;
use stillpoint_api::{Code, Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::{COMMAND_BUDGET, Pulse, Stray, spawn};
use stillpoint_runstate::{Command, Request};
use tokio::task::JoinHandle;
use tokio::time::Instant;

use crate::Host;
use crate::registry::Registry;

/// Refused heartbeats come fast, and from the whole fleet if no controller can read the ledger.
const REFUSALS_PER_QUESTION: u64 = 3;

#[derive(Default)]
pub struct StrayWatch {
    /// Every heartbeat has been answered, since one was by a controller with a current view. A host
    /// that is heard is not given up.
    has_stayed_heard: bool,
    /// By controllers without a ledger, since a heartbeat was last taken.
    refusals: u64,
    asking: Option<JoinHandle<Result<()>>>,
}

impl StrayWatch {
    pub fn follow(&mut self, host: &Arc<Host>, answer: &Result<Pulse>) {
        self.has_stayed_heard =
            answer.as_ref().is_ok_and(|pulse| self.has_stayed_heard || !pulse.is_stale);
        if answer.is_ok() {
            self.refusals = 0;
        }
        let is_in_doubt = match answer {
            Err(refusal) if refusal.code == Code::Forbidden => true,
            _ if host.registry.lock().owners().next().is_none() => false,
            Ok(pulse) => pulse.may_have_strays || !self.has_stayed_heard,
            // Such a controller passes the question on.
            Err(_) if host.uplink.was_refused() => {
                self.refusals += 1;
                self.refusals % REFUSALS_PER_QUESTION == 1
            }
            Err(_) => false,
        };
        if is_in_doubt && self.asking.as_ref().is_none_or(JoinHandle::is_finished) {
            self.asking = Some(spawn(host.clone().pause_strays()));
        }
    }
}

impl Registry {
    pub fn strays(&self) -> Vec<GuestId> {
        let strays = self.owners().filter(|it| it.reading_stops.strays_hold().is_some());
        strays.map(|it| it.machine.shape().id).collect()
    }
}

impl Host {
    /// A command would succeed on an old copy, while the guest itself runs on elsewhere.
    pub(crate) fn check_is_no_stray(&self, guest: GuestId, request: &Request) -> Result<()> {
        let (registry, name) = (self.registry.lock(), &self.config.name);
        let Some(copy) = registry.addressee(guest) else { return Ok(()) };
        let detail = match copy.reading_stops.strays_hold() {
            _ if Stray::is_paused_by(request) => return Ok(()),
            Some(epoch) if request.command == (Command::Resume { epoch }) => return Ok(()),
            Some(_) => format!("{name} has only an old copy of the guest"),
            None if registry.notes.record.is_retired(name) => {
                format!("{name} is retired, and its guests have been given up")
            }
            None => return Ok(()),
        };
        Err(Problem::new(Code::NotHere, detail))
    }

    async fn pause_strays(self: Arc<Self>) -> Result<()> {
        let (name, facts) = (&self.config.name, self.facts());
        let copies = Vec::from_iter(self.registry.lock().reports());
        let strays =
            self.uplink.call(|to| Box::pin(to.strays(name.clone(), facts.clone(), copies.clone())));
        let mut strays = strays.await?;
        strays.retain(|stray| {
            let copy = self.registry.lock().addressee(stray.guest).map(|copy| copy.report());
            copy.is_some_and(|copy| copy.generation == stray.generation)
        });
        let deadline = Instant::now() + COMMAND_BUDGET;
        let pause = async |stray: &Stray| self.submit(stray.guest, &stray.pause, deadline).await;
        // The next heartbeat tries again.
        join_all(strays.iter().map(pause)).await;
        Ok(())
    }
}
