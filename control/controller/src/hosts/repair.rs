//! Puts the ledger's guests and attempts right from one host's inventory.

use std::collections::BTreeSet;
use std::time::Duration;

use stillpoint_handoff::{GuestId, Ticket};
use stillpoint_protocol::{Inventory, Role};
use stillpoint_state::attempts::{is_in_transit, rebuild};
use stillpoint_state::fencing::roll_call::doubt_of_loss;
use stillpoint_state::guests::life::{Evidence, set_life};
use stillpoint_state::guests::{deletions, forgotten, graves, ownership};
use stillpoint_state::key::Key;
use stillpoint_state::records::{GuestRecord, Life};
use stillpoint_state::store::Edit;
use stillpoint_state::view::{Stored, View};

use crate::guests::rescues;

/// A guest whose process has not appeared by then is given up.
const CREATION_GRACE: Duration = Duration::from_secs(10);

/// The order to create these may still be on its way, so the host is told to refuse it.
pub fn overdue_creations(view: &View, name: &str) -> Vec<GuestId> {
    let host = view.hosts.get(name).filter(|host| host.starting > 0);
    let guests =
        host.into_iter().flat_map(|host| host.guests.iter()).map(|(_, id)| &view.guests[id]);
    let overdue =
        guests.filter(|it| it.life == Life::Starting && it.since.elapsed() >= CREATION_GRACE);
    overdue.map(|guest| guest.facts.id).collect()
}

/// Adds repairs until the edit is full. `trusts_absence` is false while a missing guest may have
/// made a move that the ledger forgot.
pub fn repair(edit: &mut Edit, evidence: &Evidence, trusts_absence: bool, wall_ms: u64) {
    let (view, inventory) = (edit.view, evidence.inventory);
    end_doubts(edit, inventory);
    note_lost_names(edit, inventory);
    for copy in &inventory.copies {
        if !edit.is_full() {
            ownership::note_copy(edit, evidence, copy);
        }
    }
    for attempt in evidence.attempts {
        if !edit.is_full() {
            let _ = rebuild(edit, attempt, wall_ms);
        }
    }
    let graves = inventory.graves.iter().map(|facts| (facts.id, Some(facts)));
    let superseded = ownership::superseded(view, evidence.host, inventory);
    for (id, facts) in graves.chain(inventory.deleted.iter().map(|id| (*id, None))) {
        if !edit.is_full() && !superseded.contains(&id) {
            ownership::note_deletion(edit, evidence.host, id, facts);
            keep_word_of_deletion(edit, inventory, id);
            if let Some((_, cause)) = inventory.deleted_by.iter().find(|(guest, _)| *guest == id) {
                stillpoint_state::events::attribute(edit, id, cause);
            }
        }
    }
    ownership::drop_disputes(edit, evidence);
    forgotten::note_dead(edit, evidence.host, inventory);

    let present: BTreeSet<GuestId> = inventory.copies.iter().map(|copy| copy.guest.id).collect();
    let placed = view.hosts.get(evidence.host).into_iter().flat_map(|host| host.guests.iter());
    for (_, id) in placed.filter(|(_, id)| !present.contains(id)) {
        let guest = &view.guests[id];
        if guest.revision > evidence.revision
            || edit.is_full()
            || edit.has_written(&Key::Guest(*id))
        {
            continue;
        }
        if !trusts_absence {
            // Whatever moves the ledger has forgotten, a deletion came after them.
            if guest.dispute.as_ref().is_some_and(|it| it.is_deleted) {
                ownership::yield_to_dispute(edit, guest);
            }
        } else if guest.life == Life::Live || evidence.barred.contains(id) {
            let departure = inventory.departures.iter().find(|(guest, _)| guest == id);
            // If it came back and died here, only hosts that answer can retrace its way.
            let counts = |ticket: &&Ticket| {
                view.host_is(&ticket.to, |host| host.audited)
                    || inventory.dead.iter().all(|(dead, _)| dead.id != *id)
            };
            let has_died = inventory.dead.iter().any(|(dead, _)| dead.id == *id);
            let was_here = has_died
                || view.host_is(evidence.host, |host| host.account.agreed_at.is_some())
                || edit.has_written(&Key::Account(evidence.host.into()));
            give_up(
                edit,
                guest,
                departure.map(|(_, ticket)| ticket).filter(counts),
                was_here,
                has_died && !inventory.presumed_dead.contains(id),
            );
        }
    }
}

/// A guest that runs was not deleted. This ends the batch, so that the next one builds on it.
fn end_doubts(edit: &mut Edit, inventory: &Inventory) {
    let running = inventory.copies.iter().filter(|copy| {
        matches!(copy.role, Role::Owner(_)) && !inventory.deleted.contains(&copy.guest.id)
    });
    let view = edit.view;
    let mut known = running.filter_map(|copy| view.guests.get(&copy.guest.id));
    if let Some(guest) = known.find(|it| it.maybe_deleted && it.life != Life::Deleted) {
        let found = GuestRecord { maybe_deleted: false, ..guest.record.clone() };
        edit.put(Key::Guest(guest.facts.id), &found);
        edit.close();
    }
}

/// For a guest that the ledger has on no host. This one may be the deletion's last witness.
fn keep_word_of_deletion(edit: &mut Edit, inventory: &Inventory, id: GuestId) {
    let (key, known) = (Key::Guest(id), edit.view.guests.get(&id));
    if known.is_some_and(|it| it.life != Life::Lost) || !inventory.deleted.contains(&id) {
        return;
    }
    if edit.has_written(&key) {
        let generation = inventory.deleted_at.iter().find(|(guest, _)| *guest == id);
        deletions::note_copy(edit, id, generation.map_or(0, |(_, generation)| *generation));
    } else if let Some(lost) = known.filter(|it| !it.maybe_deleted) {
        edit.put(key, &GuestRecord { maybe_deleted: true, ..lost.record.clone() });
    }
}

/// A ledger that has forgotten one guest may have forgotten others, of which no host knows.
fn note_lost_names(edit: &mut Edit, inventory: &Inventory) {
    let view = edit.view;
    let owned = inventory.copies.iter().filter(|copy| matches!(copy.role, Role::Owner(_)));
    let mut guests = owned.map(|copy| &copy.guest).chain(&inventory.graves);
    let has_forgotten = guests
        .any(|it| !view.guests.contains_key(&it.id) && !view.used_names.may_contain(&it.name));
    if has_forgotten && view.revision_of(&Key::NamesLost) == 0 {
        edit.touch(Key::NamesLost);
    }
}

/// Gives up the guests of a retired host, and the recoveries there.
pub fn bury(edit: &mut Edit, name: &str) {
    let view = edit.view;
    rescues::recoveries_on(view, name).for_each(|guest| rescues::release(edit, guest, name));
    for (_, id) in view.hosts.get(name).into_iter().flat_map(|host| host.guests.iter()) {
        let guest = &view.guests[id];
        match guest.life {
            _ if edit.is_full() => return,
            // Nothing has barred its start. A successor leaves its name with the guest that it replaces.
            Life::Starting if guest.replaces.is_none() && guest.dispute.is_none() => {
                set_life(edit, guest, Life::Lost)
            }
            _ => {
                doubt_predecessor(edit, guest);
                give_up(edit, guest, None, view.hosts[name].audited, false)
            }
        }
    }
}

/// A successor that is given up unheard may have run, and have been stopped.
fn doubt_predecessor(edit: &mut Edit, guest: &GuestRecord) {
    let replaced = guest.replaces.as_deref().filter(|_| guest.life == Life::Starting);
    if let Some(old) = replaced.and_then(|id| edit.view.guests.get(id))
        && old.life == Life::Lost
    {
        let doubted = GuestRecord { stops_unknown: true, ..old.record.clone() };
        edit.put(Key::Guest(old.facts.id), &doubted);
    }
}

/// The guest is not on its host. It is lost, unless an attempt may have taken it elsewhere, or its
/// last `departure` from that host is one that the ledger has lost. `was_here` says that the
/// host has vouched for it since the ledger started, and `saw_death` that its daemon has seen it die.
fn give_up(
    edit: &mut Edit,
    guest: &Stored<GuestRecord>,
    departure: Option<&Ticket>,
    was_here: bool,
    saw_death: bool,
) {
    if ownership::yield_to_dispute(edit, guest) {
        return;
    }
    let departure = departure.filter(|ticket| {
        ticket.generation >= guest.generation && edit.view.hosts.get(&ticket.to).is_some()
    });
    let is_followed = departure.is_some_and(|ticket| edit.view.hosts[&ticket.to].audited);
    if guest.life == Life::Starting && !is_followed {
        edit.delete(Key::Guest(guest.facts.id));
    } else if edit.view.has_grave(guest.facts.id) {
        graves::honour(edit, guest.facts.id);
    } else if edit.view.was_deleted(guest.facts.id, guest.generation) {
        deletions::honour(edit, guest);
    } else if graves::started_successor(edit.view, guest).is_some() {
        graves::delete_lost(edit, guest);
    } else if is_in_transit(edit.view, guest.facts.id) {
        // That attempt will place it.
    } else if let Some(Ticket { to, generation, .. }) = departure.filter(|_| !is_followed) {
        // That host is waited for in any case. If it is dead, the guest is lost with it.
        let (host, generation) = (to.clone(), generation.saturating_add(1));
        let inferred_in = Some(edit.view.incarnation);
        let moved = GuestRecord { host, generation, inferred_in, ..guest.record.clone() };
        let host_unknown = edit.view.may_have_moved(&moved);
        set_life(edit, &GuestRecord { host_unknown, ..moved }, Life::Lost);
    } else if let Some(Ticket { to, generation, .. }) = departure {
        let moved = GuestRecord::new(
            guest.facts.clone(),
            to.clone(),
            generation.saturating_add(1),
            Life::Live,
        );
        let (inferred_in, maybe_deleted) = (Some(edit.view.incarnation), guest.maybe_deleted);
        let moved = GuestRecord { inferred_in, maybe_deleted, ..moved };
        edit.touch(Key::HostGuard(to.clone()));
        edit.put(Key::Guest(guest.facts.id), &moved.with_workload_from(edit.view));
    } else {
        tracing::warn!(guest = guest.facts.name, host = guest.host, "the guest's process is gone");
        let host_unknown = !was_here && edit.view.may_have_moved(guest);
        let trail = stillpoint_state::fencing::trail::Trail::begin(edit, guest);
        let doubted_in = doubt_of_loss(edit, trail.as_deref()).filter(|_| !saw_death);
        let lost = GuestRecord { host_unknown, trail, doubted_in, ..guest.record.clone() };
        set_life(edit, &lost, Life::Lost);
    }
}

/// Those of a host's deletions that it need not report again.
pub fn noted_deletions(view: &View, deleted: &[GuestId]) -> Vec<GuestId> {
    let is_noted =
        |id: &GuestId| view.guests.get(id).is_none_or(|guest| guest.life == Life::Deleted);
    deleted.iter().copied().filter(is_noted).collect()
}
