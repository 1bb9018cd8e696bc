//! A caller takes `lost` or `not_found` to mean that its stop was not made. But a recovery brings back
//! that of an earlier try, and nothing withdraws a suspend or a shutdown.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use stillpoint_api::{Code, CommandCall, Problem};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::Traces;
use stillpoint_runstate::{Command, Request, Stops};
use stillpoint_state::records::Life;
use tokio::time::Instant;

use super::DOUBLE_CHECK;
use crate::Controller;

/// A saved copy has stops that may have reached no other host, and a copy in doubt lacks later ones.
fn may_have_served(traces: &Traces, request: &Request) -> bool {
    let knows = |it: &Stops| it.is_in_doubt || it.may_have_served(&request.id, &request.command);
    !traces.rescues.is_empty() && !traces.are_rescues_awake
        || traces.stops.as_ref().is_some_and(|kept| knows(&kept.copy.stops))
}

impl Controller {
    /// Returns `lost` only if no host that may keep the guest or its stops can know the request.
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
            match traces {
                Ok(traces) if may_have_served(&traces, request) => Ok(true),
                // A process may yet be saved.
                Ok(traces) if !traces.has_process && !traces.are_stops_unread => Ok(false),
                _ => Err(host),
            }
        };
        let answers = join_all(keepers.into_iter().map(has_served)).await;
        if answers.contains(&Ok(true)) {
            let detail = "; it may have served this request, and a recovery keeps what that did";
            return Problem::new(Code::TooOld, lost.detail + detail);
        }
        match answers.into_iter().find_map(Result::err) {
            Some(host) => Problem::unreachable(format!(
                "{}; {host} cannot say yet whether an earlier try has stopped it",
                lost.detail
            )),
            None => lost,
        }
    }

    /// Returns `gone` unless the guest that was booted in this one's place has a stop of that request.
    pub(super) async fn unless_heir_is_stopped_by(
        &self,
        guest: &str,
        call: &CommandCall,
        gone: Problem,
    ) -> Problem {
        let heir = guest.parse().ok().filter(|_| call.command.stops_for_good()).and_then(|id| {
            let view = self.store.view();
            let heir = view.guests.get(&view.heir_of_stops(id))?;
            (heir.life != Life::Deleted).then(|| (heir.facts.id, heir.host.clone()))
        });
        let Some((heir, host)) = heir else { return gone };
        let answers = self.ask_keepers(heir, &host, DOUBLE_CHECK).await;
        let (copies, detail) =
            (answers.copies(), format!("{}; {heir} has taken its place", gone.detail));
        match copies.newest().map(|it| &it.stops) {
            Some(stops)
                if !stops.is_empty() && stops.may_have_served(&call.request_id, &call.command) =>
            {
                Problem::new(Code::TooOld, detail + ", and may be stopped by this request")
            }
            _ if answers.awaited(&self.store.view(), &host).is_some() => {
                Problem::unreachable(detail + ", and the hosts that know its stops do not answer")
            }
            _ => gone,
        }
    }
}
