//! A caller takes `lost` to mean that its stop was not made. But a recovery brings back that of an
//! earlier try, and nothing withdraws a suspend or a shutdown.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use stillpoint_api::{Code, Problem};
use stillpoint_handoff::GuestId;
use stillpoint_runstate::{Command, Request};
use tokio::time::Instant;

use super::DOUBLE_CHECK;
use crate::Controller;

impl Controller {
    /// Returns `lost` only if no host that may keep the guest's stops knows the request.
    pub(crate) async fn unless_stopped_by(
        &self,
        id: GuestId,
        request: &Request,
        lost: Problem,
        deadline: Instant,
    ) -> Problem {
        if !matches!(request.command, Command::Suspend | Command::Shutdown { .. }) {
            return lost;
        }
        let keepers = {
            let view = self.store.view();
            let haunts = view.guests.get(&id).map(|it| view.haunts_of(it)).unwrap_or_default();
            let neighbours = haunts.iter().flat_map(|it| view.neighbours(it)).map(|it| it.name);
            let mut keepers = BTreeSet::from_iter(neighbours.chain(haunts.iter().cloned()));
            keepers.retain(|host| !view.host_is(host, |it| it.intent.retired));
            keepers
        };
        let budget = deadline.saturating_duration_since(Instant::now()).min(DOUBLE_CHECK);
        let has_served = |host: String| async move {
            let peer = self.peer_named(&host).map_err(|_| host.clone())?;
            let traces = self.host_client(&peer, budget).traces(id, None, None).await;
            let kept = traces.map_err(|_| host)?.stops;
            Ok::<_, String>(kept.is_some_and(|it| it.copy.stops.has_served(&request.id)))
        };
        let answers = join_all(keepers.into_iter().map(has_served)).await;
        if answers.contains(&Ok(true)) {
            let detail = "; it had served this request, and a recovery keeps what that did";
            return Problem::new(Code::TooOld, lost.detail + detail);
        }
        match answers.into_iter().find_map(Result::err) {
            Some(host) => Problem::unreachable(format!(
                "{}; {host} does not answer, and may know that an earlier try has stopped it",
                lost.detail
            )),
            None => lost,
        }
    }
}
