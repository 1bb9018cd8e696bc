//! What the ledger knows of lost guests' saved copies.

use stillpoint_api::{LastCopy, snapshot_host};
use stillpoint_handoff::{GuestId, Mark, Side, Verdict};
use stillpoint_protocol::RescueReport;

use crate::hosts::holder::record_of;
use crate::records::{GuestRecord, Life};
use crate::view::{HostEntry, View};

/// The last part of a snapshot's id.
fn epoch_of(snapshot: &str) -> Option<u64> {
    snapshot.rsplit_once('.')?.1.parse().ok()
}

/// The generation below which the ledger knows the guest's saved copies to be outdated, on the host
/// that has this one.
pub fn outdated_below(view: &View, guest: &GuestRecord, snapshot: &str) -> u64 {
    if guest.life == Life::Deleted {
        return u64::MAX;
    }
    // A destination that saved never ran, so the next generation came of another move.
    let never_ran_there = |id| {
        let (ticket, decision) = (view.attempts[&id].ticket(), &view.attempts[&id].decision);
        ticket.generation + 1 == guest.generation
            && snapshot_host(snapshot) == Some(&ticket.to)
            && decision.mark(Side::Destination) == Some(Mark::Saved)
            && decision.verdict() == Some(Verdict::Aborted)
    };
    match view.losses.attempts(guest.facts.id).any(never_ran_there) {
        true => guest.generation,
        // The attempt's own destination may have been recorded, as the next generation.
        false => guest.generation.saturating_sub(1),
    }
}

/// The same for a copy that has been read. One of an earlier definition may name disks that are
/// another VM's by now.
pub fn outdated_beside(view: &View, guest: &GuestRecord, rescue: &RescueReport) -> u64 {
    let is_redefined = rescue.guest.edition() < guest.facts.edition();
    let by_edition = if is_redefined { rescue.generation + 1 } else { 0 };
    outdated_below(view, guest, &rescue.snapshot).max(by_edition)
}

/// For a guest of which the ledger has no record.
pub fn is_deleted(view: &View, rescue: &RescueReport) -> bool {
    view.has_grave(rescue.guest.id) || view.was_deleted(rescue.guest.id, rescue.generation)
}

/// The records that differ from what `host` has saved, as they should be. A lost guest is recorded
/// on the host that has its copy, unless its move is known to have landed.
pub fn corrections(view: &View, host: &str, rescues: &[RescueReport]) -> Vec<GuestRecord> {
    let is_ours = |snapshot: &str| snapshot_host(snapshot) == Some(host);
    let saved_in = data_folder(view, host);
    let found = rescues.iter().filter(|rescue| is_ours(&rescue.snapshot)).filter_map(|rescue| {
        let reported = rescue.lost_with.as_deref().map(Into::into);
        let lost_with = reported.or_else(|| other_party(view, rescue.guest.id, host));
        let has_landed = |it: &GuestRecord| it.generation > rescue.generation;
        let landed = view.guests.get(&rescue.guest.id).filter(|it| has_landed(it));
        let home = landed.map_or(host, |it| &it.host);
        let generation = match view.guests.get(&rescue.guest.id) {
            None if is_deleted(view, rescue) => return None,
            None => rescue.generation,
            Some(known) => {
                let is_news = match known.rescued.as_deref().filter(|it| is_kept(view, it)) {
                    Some(noted) if noted == rescue.snapshot => {
                        // 0.3.0 notes no other host.
                        let lacks_party = known.lost_with.is_none() && lost_with.is_some();
                        known.host != home || lacks_party && known.recovering_on.is_empty()
                    }
                    noted => noted.and_then(epoch_of) < Some(rescue.epoch),
                };
                let is_wanted = known.life == Life::Lost
                    && outdated_beside(view, known, rescue) <= rescue.generation;
                (is_news && is_wanted).then_some(known.generation)?
            }
        };
        let lost = GuestRecord::new(rescue.guest.clone(), home.into(), generation, Life::Lost);
        let known = view.guests.get(&rescue.guest.id);
        Some(GuestRecord {
            recovering_on: known.map(|it| it.recovering_on.clone()).unwrap_or_default(),
            rescued: Some(rescue.snapshot.clone()),
            saved_in,
            lost_with,
            ..lost.with_workload_from(view)
        })
    });
    let changed =
        view.losses.saved_on(host).map(|id| &view.guests[&id].record).filter_map(|guest| {
            if rescues.iter().any(|it| Some(&it.snapshot) == guest.rescued.as_ref()) {
                return (guest.saved_in != saved_in)
                    .then(|| GuestRecord { saved_in, ..guest.clone() });
            }
            // Another folder, such as a bare mount point, says nothing of the copy.
            let is_gone = out_of_reach(view, guest).is_none();
            is_gone.then(|| GuestRecord { rescued: None, saved_in: 0, ..guest.clone() })
        });
    found.chain(changed).collect()
}

/// The guest's last copy, if its host now has another data folder than the one with that.
pub fn out_of_reach(view: &View, guest: &GuestRecord) -> Option<String> {
    let snapshot = rescued(view, guest)?;
    let folder = data_folder(view, snapshot_host(&snapshot)?);
    (guest.saved_in != 0 && folder != 0 && guest.saved_in != folder).then_some(snapshot)
}

/// The mark of the host's data folder. Zero if that is unknown.
pub fn data_folder(view: &View, host: &str) -> u64 {
    record_of(view, host).map_or(0, |record| record.facts.machine.folder)
}

/// The other host of the move in which `keeper` saved the guest.
fn other_party(view: &View, guest: GuestId, keeper: &str) -> Option<Box<str>> {
    let ticket = view.losses.attempts(guest).next_back().map(|id| view.attempts[&id].ticket());
    let parties = ticket.into_iter().flat_map(|ticket| [&*ticket.from, &*ticket.to]);
    let known = view.guests.get(&guest).into_iter();
    let noted = known.flat_map(|it| it.lost_with.as_deref().into_iter().chain([&*it.host]));
    parties.chain(noted).find(|host| *host != keeper).map(Into::into)
}

/// The lost guests whose last copies the host keeps.
pub fn kept_by<'a>(view: &'a View, host: &'a HostEntry) -> impl Iterator<Item = LastCopy> {
    view.losses.saved_on(&host.name).map(|id| &view.guests[&id]).filter_map(move |guest| {
        Some(LastCopy { guest: guest.facts.name.clone(), snapshot: rescued(view, guest)? })
    })
}

/// A guest's name, and why its last copy keeps the host from being called safe: whoever reboots a
/// host may also reinstall it. `rescues` may have news for the ledger.
pub fn obstacle(
    view: &View,
    host: &HostEntry,
    rescues: Option<&[RescueReport]>,
) -> Option<(String, String)> {
    let news = rescues.map(|it| corrections(view, &host.name, it)).into_iter().flatten();
    let news = news.filter_map(|it| Some(LastCopy { snapshot: it.rescued?, guest: it.facts.name }));
    let Some(LastCopy { guest, snapshot }) = kept_by(view, host).chain(news).next() else {
        return rescues?.iter().find_map(|rescue| unrecorded_loss(view, rescue));
    };
    let reason = format!(
        "this lost guest's last copy is here, as {snapshot}; recover the guest, or delete it"
    );
    Some((guest, reason))
}

/// A copy is saved only for a guest that seemed dead, which a silent host may not have told the ledger.
fn unrecorded_loss(view: &View, rescue: &RescueReport) -> Option<(String, String)> {
    let guest = view.guests.get(&rescue.guest.id).filter(|it| it.life == Life::Live)?;
    let (snapshot, host) = (&rescue.snapshot, &guest.host);
    (outdated_beside(view, guest, rescue) <= rescue.generation).then(|| {
        let reason = format!(
            "{snapshot} may be this guest's last copy; bring {host} back or retire it, or if the \
             guest runs, delete that snapshot"
        );
        (guest.facts.name.clone(), reason)
    })
}

/// What callers are told. A retired host's files are given up.
pub fn rescued(view: &View, guest: &GuestRecord) -> Option<String> {
    guest.rescued.clone().filter(|snapshot| guest.life == Life::Lost && is_kept(view, snapshot))
}

fn is_kept(view: &View, snapshot: &str) -> bool {
    snapshot_host(snapshot).is_some_and(|host| !view.host_is(host, |host| host.intent.retired))
}
