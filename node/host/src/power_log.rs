//! Tells the event log of shutdowns and starts. Their answers do not wait for that.

use std::sync::Arc;
use std::time::Duration;

use stillpoint_api::{BY_UNKNOWN, Cause};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::PowerRequest;
use stillpoint_runstate::{Answer, Command, Request};
use tokio::time::sleep;

use crate::Host;

const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// Later ones go unlogged, while no controller takes any.
const MAX_WAITING: usize = 1024;

impl Host {
    pub(crate) fn note_if_power(&self, guest: GuestId, request: &Request, answer: &Answer) {
        let (Command::Shutdown { .. } | Command::Start { .. }, &Answer::Accepted { epoch, .. }) =
            (&request.command, answer)
        else {
            return;
        };
        let actor = request.caller.clone().unwrap_or(BY_UNKNOWN.into());
        let cause = Cause { actor, request_id: Some(request.id.clone()) };
        let copy = self.registry.lock().copies_of(guest).first().cloned();
        let name = copy.map_or(guest.to_string(), |copy| copy.machine.shape().name.clone());
        let new = PowerRequest { guest, name, command: request.command.clone(), epoch, cause };
        self.note(|notes| {
            if notes.unlogged.len() < MAX_WAITING && !notes.unlogged.contains(&new) {
                notes.unlogged.push_back(new);
            }
        });
    }

    pub(crate) async fn log_power_requests(self: Arc<Self>) {
        loop {
            let oldest = self.until(|it| it.notes.unlogged.front().cloned()).await;
            match self.uplink.call(|to| Box::pin(to.log_power(oldest.clone()))).await {
                Err(problem) if problem.retryable => sleep(TRY_AGAIN_AFTER).await,
                // Release 0.4.0 has no log.
                _ => self.note(|notes| notes.unlogged.retain(|it| *it != oldest)),
            }
        }
    }
}
