//! Gives a host a command, and has it judge the caller's token.

use stillpoint_api::{Bearer, Judge, Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::{Peer, current_bearer, on_behalf_of};
use stillpoint_runstate::{Answer, Command, Request};
use tokio::time::Instant;

use crate::ways::Way;
use crate::{Router, SlowPath, name_of};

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
        self.follow(slow, guest, deadline, call).await
    }

    pub(crate) async fn command(
        &self,
        peer: &Peer,
        guest: GuestId,
        request: &Request,
        deadline: Instant,
    ) -> Result<Answer> {
        let _place = self.crowds.enter(name_of(peer))?;
        self.have_judged_by(peer, deadline).await?;
        let is_pause = matches!(request.command, Command::Pause { .. });
        let mut is_first = true;
        loop {
            let route = self.route_to(peer, is_pause, deadline).await?;
            match route.ask(peer, deadline, |host| host.command(guest, request.clone())).await {
                // The host has just gone over to another controller.
                Err(problem) if problem.unsent && route.way != Way::Dialled && is_first => {
                    is_first = false
                }
                outcome => return outcome,
            }
        }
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
        let asked = self.probe(peer, Some(bearer.token_id.clone()), due);
        let verdict = on_behalf_of(Some(bearer.clone()), asked).await;
        verdict.map_err(|it| if it.retryable { Problem::unsent(it) } else { it })?;
        Ok(Judge { host: name_of(peer).into(), answered: Some(Instant::now().into_std()) })
    }
}
