//! Where a lost guest may be.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use stillpoint_api::snapshot_host;
use stillpoint_handoff::Era;
use stillpoint_handoff::restart::Suspects;

use crate::hosts::retirees::last_hosts;
use crate::key::Key;
use crate::records::{GuestRecord, Life};
use crate::store::Edit;
use crate::view::View;

/// Part of a lost guest's record.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Trail {
    /// It lived where the ledger had it in this era, so no move or start of it has been forgotten.
    pub seen_in: Option<Era>,
    /// A call in that era has found it there, so not even a host that missed the roll call has it.
    pub was_sighted: bool,
    /// The hosts that have been told to start it since, each with a pass.
    pub tried: BTreeSet<String>,
    /// The highest that such an order has named.
    pub generation: u64,
    pub orders: u64,
    /// It is a VM that was off, and is being put back so. Nothing of it was lost.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub was_off: bool,
}

impl Trail {
    /// For a guest that this edit calls lost.
    pub fn begin(edit: &Edit, guest: &GuestRecord) -> Option<Box<Self>> {
        let (view, era) = (edit.view, edit.era());
        let written = view.revision_of(&Key::Guest(guest.facts.id));
        let was_sighted = view.sightings_in(era).is_some_and(|it| written <= it.on(&guest.host));
        let is_accounted_for =
            guest.inferred_in != Some(view.incarnation) && view.is_known_in(&guest.host, era);
        (guest.life == Life::Live && (was_sighted || is_accounted_for))
            .then(|| Self { seen_in: Some(era), was_sighted, ..Self::default() }.into())
    }
}

impl View {
    /// The hosts on which the ledger had the guest, or has had it started.
    pub fn haunts_of(&self, guest: &GuestRecord) -> BTreeSet<String> {
        let tickets = self.open_attempts(guest.facts.id).map(|it| it.ticket());
        let ends = tickets.flat_map(|ticket| [&ticket.from, &ticket.to]);
        let tried = guest.trail.iter().flat_map(|trail| &trail.tried);
        let others = ends.chain(tried).chain(&guest.recovering_on);
        let others = others.chain(guest.dispute.iter().map(|it| &it.host)).map(String::as_str);
        let keeper = guest.rescued.as_deref().and_then(snapshot_host);
        last_hosts(self, guest).chain(others).chain(keeper).map(Into::into).collect()
    }

    /// The only hosts that may have the guest. None if any may.
    pub fn may_have(&self, guest: &GuestRecord, era: Era) -> Option<BTreeSet<String>> {
        let trail = guest.trail.as_ref().filter(|_| guest.life == Life::Lost)?;
        let mut hosts = self.haunts_of(guest);
        match Suspects::of(trail.seen_in, trail.was_sighted, era) {
            Suspects::Recorded => {}
            Suspects::RecordedOrUnheard => {
                hosts.extend(self.absent_in(era)?.iter().cloned());
                hosts.extend(self.unanswered().map(Into::into));
            }
            Suspects::All => return None,
        }
        Some(hosts)
    }
}
