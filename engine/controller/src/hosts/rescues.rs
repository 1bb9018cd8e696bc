//! Keeps the ledger's word on lost guests' saved copies the same as their hosts'.

use std::time::Duration;

use stillpoint_api::snapshot_host;
use stillpoint_handoff::GuestId;
use stillpoint_protocol::{Attempt, RescueReport};

use crate::key::Key;
use crate::records::{GuestRecord, Life};
use crate::store::Edit;
use crate::view::{Stored, View};

/// A recovery that has not shown on its host by then never will.
pub const RESERVATION_GRACE: Duration = Duration::from_secs(16);

/// The last part of a snapshot's id.
fn epoch_of(snapshot: &str) -> Option<u64> {
    snapshot.rsplit_once('.')?.1.parse().ok()
}

/// The generation below which the ledger knows a guest's saved copies to be outdated.
fn outdated_below(guest: &GuestRecord) -> u64 {
    match guest.life {
        Life::Deleted => u64::MAX,
        // The attempt's own destination may have been recorded, as the next generation.
        _ => guest.generation.saturating_sub(1),
    }
}

/// The guests whose saved copies here the host should no longer offer, and below which generation.
pub fn outdated(view: &View, rescues: Option<&[RescueReport]>) -> Vec<(GuestId, u64)> {
    let check = |rescue: &RescueReport| {
        let below = outdated_below(view.guests.get(&rescue.guest.id)?);
        (below > rescue.generation).then_some((rescue.guest.id, below))
    };
    rescues.into_iter().flatten().filter_map(check).collect()
}

/// The records that differ from what `host` has saved, as they should be. A lost guest is recorded
/// on the host that has its copy.
fn corrections(view: &View, host: &str, rescues: &[RescueReport]) -> Vec<GuestRecord> {
    let is_ours = |snapshot: &str| snapshot_host(snapshot) == Some(host);
    let found = rescues.iter().filter(|rescue| is_ours(&rescue.snapshot)).filter_map(|rescue| {
        let generation = match view.guests.get(&rescue.guest.id) {
            None => rescue.generation,
            Some(known) => {
                let is_news = match known.rescued.as_deref() {
                    Some(noted) if noted == rescue.snapshot => known.host != host,
                    noted => noted.and_then(epoch_of) < Some(rescue.epoch),
                };
                let is_wanted =
                    known.life == Life::Lost && outdated_below(known) <= rescue.generation;
                (is_news && is_wanted).then_some(known.generation)?
            }
        };
        let lost = GuestRecord::new(rescue.guest.clone(), host.into(), generation, Life::Lost);
        Some(GuestRecord {
            rescued: Some(rescue.snapshot.clone()),
            ..lost.with_workload_from(view)
        })
    });
    let lost_here = view.hosts.get(host).into_iter().flat_map(|host| &host.lost);
    let gone = lost_here.map(|id| &view.guests[id]).filter(|guest| {
        let is_gone = |id: &String| is_ours(id) && rescues.iter().all(|it| it.snapshot != *id);
        guest.rescued.as_ref().is_some_and(is_gone)
    });
    found.chain(gone.map(|guest| GuestRecord { rescued: None, ..guest.record.clone() })).collect()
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

pub fn repair(edit: &mut Edit, evidence: &super::repair::Evidence) {
    let (view, inventory) = (edit.view, evidence.inventory);
    for guest in recoveries_on(view, evidence.host) {
        let has_process = inventory.copies.iter().any(|copy| copy.guest.id == guest.facts.id);
        if !has_process && guest.written + RESERVATION_GRACE <= evidence.asked {
            release(edit, guest, evidence.host);
        }
    }
    let Some(rescues) = &inventory.rescues else { return };
    for record in corrections(view, evidence.host, rescues) {
        let (id, key) = (record.facts.id, Key::Guest(record.facts.id));
        let has_process = inventory.copies.iter().any(|copy| copy.guest.id == id);
        let is_fresh = view.guests.get(&id).is_none_or(|known| known.revision <= evidence.revision);
        if is_fresh && !has_process && !edit.is_full() && !edit.has_written(&key) {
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
    let is_wanted = guest.rescued.is_none() && outdated_below(guest) <= ticket.generation;
    if is_a_partys && is_wanted && !edit.has_written(&key) {
        edit.put(key, &GuestRecord { rescued: Some(snapshot.into()), ..guest.record.clone() });
    }
}

/// What callers are told. A retired host's files are given up.
pub fn rescued(view: &View, guest: &GuestRecord) -> Option<String> {
    let is_kept = |snapshot: &String| {
        snapshot_host(snapshot).is_some_and(|host| !view.host_is(host, |host| host.mark.retired))
    };
    guest.rescued.clone().filter(|snapshot| guest.life == Life::Lost && is_kept(snapshot))
}
