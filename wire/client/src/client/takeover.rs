//! The calls that take a VM over from libvirt, and give it back.

use stillpoint_api::{Export, Import, ImportTerms, NewExport, NewImport, Result};
use stillpoint_handoff::GuestId;

use super::server::Pace;
use super::{Client, stamp};

/// Of the call that starts a drain or a rollout.
pub(super) fn pace_with(import: &Option<ImportTerms>) -> Pace {
    if import.is_some() { Pace::Lengthy } else { Pace::Ordinary }
}

impl Client {
    pub async fn import(&self, mut new: NewImport) -> Result<Import> {
        stamp(&mut new.request_id);
        self.post(Pace::Lengthy, "/v1/imports".into(), &new).await
    }

    /// `guest` is a name or an id.
    pub async fn export(&self, guest: &str, autostart: bool, dry_run: bool) -> Result<Export> {
        let guest_id = match guest.parse::<GuestId>() {
            Ok(id) => id.to_string(),
            Err(_) => self.id_of(guest).await?,
        };
        let new = NewExport { guest_id, autostart, dry_run };
        self.post(Pace::Lengthy, "/v1/exports".into(), &new).await
    }
}
