//! Sends a pause, and has what it may have done taken back unless its caller is told of a hold.
//!
//! Under a request id of the caller's choosing, an earlier call may have been given the hold, and a
//! later one may want it. So each trip names itself, and only those tries are withdrawn.

use parking_lot::Mutex;
use stillpoint_api::{Code, Problem, Result};
use tokio::time::Instant;

use super::failover::parse;
use super::server::{Call, Failure, Pace, Server};
use super::withdrawal::{Owed, Withdrawal};
use super::{Client, path};
use crate::{Granted, Pause, Paused, new_automatic_id};

/// A pause in transit. What is left in `open` is withdrawn on drop.
struct Unsettled<'a> {
    client: &'a Client,
    guest: &'a str,
    request_id: String,
    /// Nobody else knows the request id, so the whole request can be taken back.
    is_new: bool,
    /// The trips that may have acted, each with its try id if it had one.
    open: Mutex<Vec<Option<String>>>,
}

impl Client {
    /// For testing a server's own limits.
    #[doc(hidden)]
    pub async fn pause_however_far_behind(&self, guest: &str, pause: Pause) -> Result<Paused> {
        Ok(self.send_pause(guest, pause).await?.0)
    }

    pub(super) async fn send_pause(&self, guest: &str, mut pause: Pause) -> Result<(Paused, Owed)> {
        self.withdrawals.check_room(guest)?;
        let is_new = super::stamp_command(&mut pause.request_id);
        let request_id = pause.request_id.clone().unwrap_or_default();
        let unsettled =
            Unsettled { client: self, guest, request_id, is_new, open: Mutex::default() };
        let under_way = self.servers.traffic.enter(guest.into());
        let home = self.servers.homes.of(&path("guests", guest, ""));
        let trip = |server, deadline| unsettled.trip(server, &pause, deadline);
        let outcome = self
            .servers
            .race_with(home.as_deref(), Pace::Command, trip)
            .await
            .and_then(|body| parse(&body));
        under_way.finish(&outcome);
        let (paused, owed) = unsettled.settle(outcome)?;
        let [named, by_id] = [guest, &paused.guest_id].map(|it| path("guests", it, ""));
        self.servers.homes.note_alias(&named, &by_id);
        Ok((paused, owed))
    }
}

impl Unsettled<'_> {
    async fn trip(
        &self,
        server: &Server,
        pause: &Pause,
        deadline: Instant,
    ) -> Result<bytes::Bytes, Failure> {
        let try_id = (!self.is_new).then(new_automatic_id);
        let pause = Pause { try_id: try_id.clone(), ..pause.clone() };
        let mut call = Call::post(Pace::Command, path("guests", self.guest, "/pause"), &pause);
        call.has_own_id = self.is_new;
        self.open.lock().push(try_id.clone());
        let outcome = server.fetch(&call, deadline).await;
        if outcome.as_ref().is_err_and(|failure| !failure.may_have_acted()) {
            let open = &mut *self.open.lock();
            open.iter().position(|it| *it == try_id).map(|place| open.remove(place));
        }
        outcome
    }

    fn settle(&self, outcome: Result<Granted>) -> Result<(Paused, Owed)> {
        let id = &self.request_id;
        match outcome {
            Err(problem) if problem.outcome_unknown() => {
                let sequel = if self.is_new {
                    format!("the pause {id} is being withdrawn")
                } else {
                    format!("this try of the pause {id} is being withdrawn")
                };
                let (detail, retryable) = (format!("{problem}; {sequel}"), !self.is_new);
                Err(Problem { detail, retryable, ..problem })
            }
            // It may be recovered with the hold of an earlier trip.
            Err(problem) if problem.code == Code::Lost => Err(problem),
            outcome => {
                let mut tries = std::mem::take(&mut *self.open.lock());
                tries.dedup();
                let Granted { paused, receipt } = outcome?;
                // Only the try that was answered is helped by it.
                let tries = tries.into_iter().map(|try_id| {
                    let mut withdrawal = Withdrawal::new(id.clone(), try_id);
                    withdrawal.receipt.clone_from(&receipt);
                    withdrawal
                });
                Ok((paused, Owed([(self.guest.into(), tries.collect())].into())))
            }
        }
    }
}

impl Drop for Unsettled<'_> {
    fn drop(&mut self) {
        let (withdrawals, open) = (&self.client.withdrawals, self.open.get_mut());
        open.dedup();
        for try_id in open.drain(..) {
            let request_id = self.request_id.clone();
            withdrawals.send(self.guest, Withdrawal::new(request_id, try_id));
        }
    }
}
