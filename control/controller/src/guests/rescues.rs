//! Keeps the ledger's word on lost guests' saved copies the same as their hosts'.

use std::time::Duration;

use stillpoint_api::{Problem, Result, snapshot_host};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::{Attempt, RescueReport};
use stillpoint_state::guests::life::Evidence;
use stillpoint_state::guests::rescues::{
    corrections, data_folder, is_deleted, out_of_reach, outdated_below, outdated_beside,
};
use stillpoint_state::key::Key;
use stillpoint_state::records::GuestRecord;
use stillpoint_state::store::Edit;
use stillpoint_state::view::{Stored, View};

/// A recovery that has not shown on its host by then never will.
pub const RESERVATION_GRACE: Duration = Duration::from_secs(16);

/// The guests whose saved copies here the host should no longer offer, and below which generation.
pub fn outdated(view: &View, rescues: Option<&[RescueReport]>) -> Vec<(GuestId, u64)> {
    let check = |rescue: &RescueReport| {
        let below = match view.guests.get(&rescue.guest.id) {
            Some(guest) => outdated_beside(view, guest, rescue),
            None => is_deleted(view, rescue).then_some(u64::MAX)?,
        };
        (below > rescue.generation).then_some((rescue.guest.id, below))
    };
    rescues.into_iter().flatten().filter_map(check).collect()
}

/// Whether the host needs an audit.
pub fn differ(view: &View, host: &str, rescues: Option<&[RescueReport]>) -> bool {
    rescues.is_some_and(|rescues| !corrections(view, host, rescues).is_empty())
        || !outdated(view, rescues).is_empty()
        || recoveries_on(view, host).any(|guest| guest.written.elapsed() >= RESERVATION_GRACE)
}

pub fn recoveries_on<'a>(
    view: &'a View,
    host: &str,
) -> impl Iterator<Item = &'a Stored<GuestRecord>> + use<'a> {
    let ids = view.hosts.get(host).into_iter().flat_map(|host| &host.recovering);
    ids.map(|id| &view.guests[id])
}

/// Frees the room that `host` keeps for the guest's recovery.
pub fn release(edit: &mut Edit, guest: &GuestRecord, host: &str) {
    let (key, mut record) = (Key::Guest(guest.facts.id), guest.clone());
    if record.recovering_on.remove(host) && !edit.is_full() && !edit.has_written(&key) {
        edit.put(key, &record);
    }
}

/// The lost guest whose last copy this is, if that is out of its host's reach.
pub fn awaiting<'a>(view: &'a View, snapshot: &str) -> Option<&'a GuestRecord> {
    let mut saved =
        view.losses.saved_on(snapshot_host(snapshot)?).map(|id| &view.guests[&id].record);
    saved.find(|guest| out_of_reach(view, guest).is_some_and(|it| it == snapshot))
}

/// An operator deletes such a copy.
pub fn give_up(edit: &mut Edit, snapshot: &str) -> Result<()> {
    let guest = awaiting(edit.view, snapshot);
    let guest = guest.ok_or_else(|| Problem::unsent("its data folder has just changed"))?;
    edit.put(
        Key::Guest(guest.facts.id),
        &GuestRecord { rescued: None, saved_in: 0, ..guest.clone() },
    );
    Ok(())
}

pub fn repair(edit: &mut Edit, evidence: &Evidence) {
    let (view, inventory) = (edit.view, evidence.inventory);
    for guest in recoveries_on(view, evidence.host) {
        let has_process = inventory.copies.iter().any(|copy| copy.guest.id == guest.facts.id);
        if !has_process && guest.written + RESERVATION_GRACE <= evidence.asked {
            release(edit, guest, evidence.host);
        }
    }
    let Some(rescues) = &inventory.rescues else { return };
    // Until then, the ledger has the data folder of an earlier daemon.
    let is_filed = view.host_is(evidence.host, |host| host.boot() == Some(inventory.boot));
    let records = corrections(view, evidence.host, rescues).into_iter();
    for record in records.filter(|record| is_filed || record.rescued.is_some()) {
        let (id, key) = (record.facts.id, Key::Guest(record.facts.id));
        let has_process = inventory.copies.iter().any(|copy| copy.guest.id == id);
        let is_fresh = view.guests.get(&id).is_none_or(|known| known.revision <= evidence.revision);
        if is_fresh && !has_process && !edit.is_full() && !edit.has_written(&key) {
            if record.rescued.is_none() {
                let (guest, host) = (&record.facts.name, evidence.host);
                tracing::warn!(guest, host, "the host no longer offers the guest's saved copy");
            }
            edit.put(key, &record);
        }
    }
}

/// Notes an attempt's saved copy before its guest is called lost, so that callers learn both at once.
pub fn note(edit: &mut Edit, attempt: &Attempt, snapshot: &str) {
    let (key, ticket) = (Key::Guest(attempt.guest.id), &attempt.ticket);
    let Some(guest) = edit.view.guests.get(&attempt.guest.id) else { return };
    let is_a_partys =
        snapshot_host(snapshot).is_some_and(|it| it == ticket.from || it == ticket.to);
    let is_wanted =
        guest.rescued.is_none() && outdated_below(edit.view, guest, snapshot) <= ticket.generation;
    if is_a_partys && is_wanted && !edit.has_written(&key) {
        let is_source = snapshot_host(snapshot) == Some(&ticket.from);
        let lost_with = Some(if is_source { &*ticket.to } else { &*ticket.from }.into());
        let rescued = Some(snapshot.into());
        let saved_in = data_folder(edit.view, if is_source { &ticket.from } else { &ticket.to });
        edit.put(key, &GuestRecord { rescued, saved_in, lost_with, ..guest.record.clone() });
    }
}
