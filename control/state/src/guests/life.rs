//! The writes that say whether a guest lives.

use stillpoint_handoff::{GuestId, Incarnation};
use stillpoint_ledger::Revision;
use stillpoint_protocol::{Attempt, Inventory};
use tokio::time::Instant;

use super::{deletions, graves};
use crate::key::Key;
use crate::records::{GuestRecord, Life};
use crate::store::Edit;
use crate::view::{Stored, View};

/// An inventory, and how the view stood just before it was asked for. It says nothing about a
/// record that was written later.
#[derive(Clone, Copy)]
pub struct Evidence<'a> {
    pub host: &'a str,
    pub inventory: &'a Inventory,
    pub incarnation: Incarnation,
    pub revision: Revision,
    pub asked: Instant,
    /// The guests that the host was told not to create any more.
    pub barred: &'a [GuestId],
    /// The inventory's attempts that the ledger lacks, and whose signed tickets name the host.
    pub attempts: &'a [Attempt],
    /// Guests that the ledger has elsewhere, and that came to the host by a signed ticket.
    pub arrived: &'a [GuestId],
}

pub fn set_life(edit: &mut Edit, guest: &GuestRecord, life: Life) {
    let creation = guest.creation.clone().filter(|_| life == Life::Lost);
    let stops_unknown =
        life == Life::Lost && (guest.stops_unknown || edit.view.ignores_stops(&guest.host));
    let mut record = GuestRecord { life, stops_unknown, creation, ..guest.clone() };
    if life != guest.life {
        (record.recovered_by, record.may_return_off) = (None, None);
        let is_certain = || {
            edit.view.is_lost_at(&record, Revision::MAX) && !edit.view.is_off_for_reboot(&record)
        };
        record.is_loss_untold = life == Life::Lost && !is_certain();
    }
    edit.put(Key::Guest(guest.facts.id), &record);
}

/// The guests whose losses have become certain since they were recorded.
pub fn untold_losses(view: &View) -> impl Iterator<Item = &Stored<GuestRecord>> {
    let lost = view.losses.guests().map(|id| &view.guests[&id]);
    lost.filter(|guest| {
        guest.is_loss_untold && view.is_lost(guest) && !view.is_off_for_reboot(guest)
    })
}

/// Makes events of them, until the edit is full.
pub fn tell_losses(edit: &mut Edit) {
    for guest in untold_losses(edit.view) {
        if !edit.is_full() {
            let told = GuestRecord { is_loss_untold: false, ..guest.record.clone() };
            edit.put(Key::Guest(guest.facts.id), &told);
        }
    }
}

pub fn set_deleted(edit: &mut Edit, guest: &Stored<GuestRecord>) {
    graves::delete_predecessor(edit, guest.facts.id);
    match guest.life {
        Life::Lost => graves::delete_lost(edit, guest),
        _ => {
            deletions::note(edit, guest);
            set_life(edit, guest, Life::Deleted);
        }
    }
}
