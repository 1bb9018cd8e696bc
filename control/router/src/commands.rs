//! Gives a host a command, and has it judge the caller's token.

use std::time::Duration;

use stillpoint_api::{Bearer, Judge, Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::{Peer, current_bearer, on_behalf_of};
use stillpoint_runstate::{Answer, Command, Request};
use tokio::time::Instant;

use crate::{Router, SlowPath, in_doubt, name_of};

/// An answer that is no older shows that the host's answers arrive.
const JUST_NOW: Duration = Duration::from_millis(10);

impl Router {
    /// See [`stillpoint_protocol::Deliver::deliver`].
    pub async fn deliver(
        &self,
        slow: &impl SlowPath,
        guest: GuestId,
        request: &Request,
        deadline: Instant,
    ) -> Result<Answer> {
        let call = |peer| async move { self.command(&peer, guest, request, deadline).await };
        let Err(refusal) = slow.check_loaded() else {
            return self.follow(slow, guest, deadline, call).await;
        };
        let (_, peer) = self.hearsay.find(&guest.to_string()).ok_or(refusal)?;
        call(peer).await.map_err(in_doubt)
    }

    async fn command(
        &self,
        peer: &Peer,
        guest: GuestId,
        request: &Request,
        deadline: Instant,
    ) -> Result<Answer> {
        self.have_judged_by(peer, deadline).await?;
        // A host whose answers are being lost must not be given a hold to take.
        if matches!(request.command, Command::Pause { .. }) && !has_just_judged(peer) {
            self.host_client(peer, deadline).judge(None).await.map_err(Problem::unsent)?;
        }
        self.host_client(peer, deadline).command(guest, request.clone()).await
    }

    /// A host of 0.4.0 skips the token that comes with a call, so one host's verdict must not open
    /// another. The ledger's verdict opens all.
    pub async fn have_judged_by(&self, peer: &Peer, due: Instant) -> Result<()> {
        let is_anothers =
            |it: &Bearer| it.judge.as_ref().is_some_and(|it| it.host != name_of(peer));
        match current_bearer().filter(is_anothers) {
            Some(bearer) => self.ask_judge(peer, &bearer, due).await.map(drop),
            None => Ok(()),
        }
    }

    pub async fn ask_judge(&self, peer: &Peer, bearer: &Bearer, due: Instant) -> Result<Judge> {
        let asked = self.host_client(peer, due).judge(Some(bearer.token_id.clone()));
        let verdict = on_behalf_of(Some(bearer.clone()), asked).await;
        verdict.map_err(|it| if it.retryable { Problem::unsent(it) } else { it })?;
        Ok(Judge { host: name_of(peer).into(), answered: Some(Instant::now().into_std()) })
    }
}

/// Whether this host has only just answered for the token of the call that is being served.
fn has_just_judged(peer: &Peer) -> bool {
    let judge = current_bearer().and_then(|it| it.judge).filter(|it| it.host == name_of(peer));
    judge.and_then(|it| it.answered).is_some_and(|at| Instant::from(at).elapsed() <= JUST_NOW)
}
