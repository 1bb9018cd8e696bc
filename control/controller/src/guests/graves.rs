//! Has hosts carry the deletion of a lost guest.

use std::time::Duration;

use stillpoint_api::{Code, Result};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::{Identity, Peer};
use stillpoint_state::carried::Subject;
use stillpoint_state::guests::graves::latest_grave_of;
use stillpoint_state::guests::ownership::Dispute;
use stillpoint_state::records::Life;

use crate::Controller;

const END_BUDGET: Duration = Duration::from_secs(10);

impl Controller {
    /// Whoever repeats a deletion takes `not_found` for its acknowledgement.
    pub(super) async fn entrust_grave_of(&self, guest: &str) -> Result<()> {
        let Some(id) = latest_grave_of(&self.store.view(), guest) else { return Ok(()) };
        self.entrust(Subject::Grave(id)).await
    }

    /// Finishes a lost guest's deletion. True if that has ended a process, which takes its id.
    pub(super) async fn finish_deletion(&self, guest: &str) -> Result<bool> {
        self.entrust_grave_of(guest).await?;
        let Ok(id) = guest.parse::<GuestId>() else { return Ok(false) };
        let dispute = {
            let view = self.store.view();
            let deleted = view.guests.get(&id).filter(|it| it.life == Life::Deleted);
            deleted.filter(|_| view.has_grave(id)).and_then(|it| it.dispute.clone())
        };
        let Some(Dispute { host, is_deleted: false, address, .. }) = dispute.as_deref() else {
            return Ok(false);
        };
        let heard =
            address.clone().map(|address| Peer { identity: Identity::Host(host.clone()), address });
        let peer = self.peer_named(host).or_else(|unknown| heard.ok_or(unknown))?;
        match self.host_client(&peer, END_BUDGET).delete(id, None).await {
            Err(gone) if gone.code == Code::NotHere => Ok(false),
            outcome => outcome.map(|()| true),
        }
    }

    /// Returns once the lost guest's deletion will outlive the ledger.
    pub(super) async fn entrust_grave(&self, guest: GuestId) -> Result<()> {
        if !self.store.view().has_grave(guest) {
            return Ok(());
        }
        let stored = self.entrust(Subject::Grave(guest));
        tokio::join!(biased; stored, self.outdate_rescue(guest)).0
    }
}
