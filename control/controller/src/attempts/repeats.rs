//! Finds the move that a request has made, when the ledger has lost its record.

use std::time::Duration;

use stillpoint_api::{NewMigration, Problem, Result};
use stillpoint_handoff::{AttemptId, Mark, Side};
use stillpoint_protocol::{Attempt, Peer, Report};
use stillpoint_runstate::moves_of;
use stillpoint_state::records::{GuestRecord, Life};
use stillpoint_state::request::FreshId;
use stillpoint_state::view::View;

use super::TICKETS;
use crate::Controller;

const ASK_BUDGET: Duration = Duration::from_millis(1500);

/// The guest's host, if the ledger has no record of the move that brought it there.
fn host_to_ask(view: &View, guest: &GuestRecord) -> Option<Peer> {
    let is_arrival = |id| {
        let record = &view.attempts[&id];
        record.has_moved() && record.ticket().generation + 1 == guest.generation
    };
    let is_unexplained = guest.life == Life::Live
        && moves_of(guest.generation) > 0
        && !view.losses.attempts(guest.facts.id).rev().any(is_arrival);
    view.hosts.get(&guest.host).filter(|host| is_unexplained && host.is_up())?.peer()
}

impl Controller {
    /// Records the move that brought the guest to its host again, if this order made it.
    pub(super) async fn recall_first_delivery(&self, order: &NewMigration) -> Result<()> {
        let Some(request_id) = order.request_id.as_deref() else { return Ok(()) };
        let ids = FreshId::new(Some(request_id), &self.entropy).siblings(AttemptId);
        let (guest, host, peer) = {
            let view = self.store.view();
            let Ok(guest) = self.guest_named(&view, &order.guest) else { return Ok(()) };
            let may_be_repeat = order.to.as_ref().is_none_or(|to| *to == guest.host)
                && view.attempts.range(ids.clone()).next().is_none();
            let peer = may_be_repeat.then(|| host_to_ask(&view, guest)).flatten();
            let Some(peer) = peer else { return Ok(()) };
            (guest.facts.id, guest.host.clone(), peer)
        };
        let asked = self.host_client(&peer, ASK_BUDGET).inventory(false, Vec::new(), None).await;
        let inventory = asked.map_err(|problem| {
            Problem::unsent(format!(
                "{host}, which has the guest, does not answer: {}",
                problem.detail
            ))
        })?;
        let mut arrivals =
            inventory.arrivals.iter().filter_map(|signed| self.config.key.verify(TICKETS, signed));
        let is_first = |it: &Attempt| {
            it.guest.id == guest && it.ticket.to == host && ids.contains(&it.ticket.attempt)
        };
        match arrivals.find(is_first) {
            Some(first) => {
                self.hear(&first, Side::Destination, &Report::of(Mark::Ran.into())).await
            }
            None => Ok(()),
        }
    }
}
