//! A VM that was off when its host went down comes back off, whatever its rule on restarts says.
//!
//! That starts nothing, and spares its owner a recovery that would give it another id.

use stillpoint_api::{Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_state::records::GuestRecord;
use stillpoint_state::view::View;

use super::survey::ASK_BUDGET;
use crate::Controller;

/// Only its own host is asked at first, since a survey may call the whole fleet.
pub fn may_have_been_off(view: &View, guest: &GuestRecord) -> bool {
    guest.facts.machine.is_some()
        && guest.rescued.is_none()
        && view.is_upgraded()
        && view.host_is(&guest.host, |host| host.is_up() && !host.intent.retired)
}

impl Controller {
    pub(super) async fn was_left_off(&self, id: GuestId) -> Result<bool> {
        let host = self.store.view().guests.get(&id).map(|guest| guest.host.clone());
        let peer = self.peer_named(&host.ok_or_else(|| Problem::unsent("the guest is gone"))?)?;
        let traces = self.host_client(&peer, ASK_BUDGET).traces(id, None, None).await?;
        Ok(traces.stops.is_some_and(|kept| kept.copy.stops.is_off()))
    }
}
