//! The guests that were lost during a drain: on its hosts, on their way, or where it had put them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stillpoint_api::Blocker;
use stillpoint_handoff::{AttemptId, GuestId};
use stillpoint_runstate::is_same_recovery;

use super::record::{DrainRecord, Ending, Loss};
use crate::key::Key;
use crate::records::{AttemptRecord, DrainId, GuestRecord, Life};
use crate::store::Edit;
use crate::view::{HostEntry, Stored, View};

/// A record's losses may fill it up to this, which leaves a transaction room for the rest.
const MAX_RECORD_BYTES: usize = 940 << 10;
const MAX_LOSS_BYTES: usize = 256;

/// A controller of an earlier release never says whether a lost VM may return stopped.
const AWAIT_VERDICT: Duration = Duration::from_secs(120);

/// Whether the drain answers for the guests that are on the host now.
pub fn watches(id: DrainId, order: &DrainRecord, host: &HostEntry) -> bool {
    match order.rollout {
        Some(_) => host.drains.contains_key(&id) && !host.intent.is_done_in(id),
        None => host.is_drained_by(id),
    }
}

/// The running drains that answer for the guest once it is on `to`. Its record keeps them, since
/// its attempts are trimmed, and no clock can tell which of those a drain has met.
pub fn watchers(view: &View, old: &GuestRecord, to: &str) -> BTreeSet<DrainId> {
    let mut drains = old.drains.clone();
    if let Some(from) =
        view.hosts.get(&old.host).filter(|it| it.name != to && old.life != Life::Lost)
    {
        drains.extend(from.drains.keys().filter(|id| watches(**id, &view.drains[id], from)));
        drains.extend(view.open_attempts(old.facts.id).filter_map(|record| record.drain()));
    }
    drains.retain(|id| view.drains.get(id).is_some_and(|order| order.ended.is_none()));
    drains
}

/// Notes in a new order the losses that are not its own.
pub fn note_earlier(view: &View, order: &mut DrainRecord) {
    let lost = order.hosts.iter().flat_map(|name| &view.hosts[name].lost);
    let lost: BTreeSet<GuestId> = lost.copied().collect();
    order.lost_generations = lost.iter().map(|id| view.guests[id].generation).collect();
    order.lost_before = Some(lost);
}

/// The guests that have gone missing while it runs, and that its record does not name yet.
fn missing<'v>(view: &'v View, id: DrainId, order: &DrainRecord) -> Vec<&'v Stored<GuestRecord>> {
    missing_among(view, id, order, view.losses.guests())
}

fn missing_among<'v>(
    view: &'v View,
    id: DrainId,
    order: &DrainRecord,
    guests: impl Iterator<Item = GuestId>,
) -> Vec<&'v Stored<GuestRecord>> {
    if order.ended.is_some() {
        return Vec::new();
    }
    let named = order.lost.iter().map(|loss| loss.id).chain(view.losses.unrecorded_by(id));
    let named: BTreeSet<GuestId> = named.collect();
    // 0.3.0 recorded no generations.
    let generations = order.lost_generations.iter().copied().chain(std::iter::repeat(u64::MAX));
    let earlier: BTreeMap<_, _> = order.lost_before.iter().flatten().zip(generations).collect();
    let is_new = |guest: &&Stored<GuestRecord>| {
        !named.contains(&guest.facts.id)
            && earlier.get(&guest.facts.id).is_none_or(|lost| guest.generation > *lost)
    };
    let is_drained = |name: &str| view.host_is(name, |host| watches(id, order, host));
    // A patch may kill its host only later, with the guests that have stayed or come there.
    let is_rolled = |name: &str| {
        order.rollout.is_some() && view.host_is(name, |host| host.drains.contains_key(&id))
    };
    // For a guest whose record was rebuilt, or written by 0.3.0.
    let is_concerned = |record: &Stored<AttemptRecord>| {
        let lasted_ms = record.elapsed.map(|elapsed| elapsed.as_millis() as u64);
        let was_open = lasted_ms.is_none_or(|it| record.began_ms() + it >= order.began_ms());
        record.drain() == Some(id) || was_open && is_drained(&record.ticket().from)
    };
    let is_ours = |guest: &&Stored<GuestRecord>| {
        guest.drains.contains(&id)
            || order.lost_before.is_some() && (is_drained(&guest.host) || is_rolled(&guest.host))
            || view.losses.attempts(guest.facts.id).any(|it| is_concerned(&view.attempts[&it]))
    };
    guests.map(|guest| &view.guests[&guest]).filter(is_new).filter(is_ours).collect()
}

fn is_certain(view: &View, guest: &Stored<GuestRecord>) -> bool {
    view.is_lost(guest) && !may_come_back(view, guest)
}

/// Whether a lost guest may be back with all that it had.
pub fn may_come_back(view: &View, guest: &Stored<GuestRecord>) -> bool {
    may_return_off(view, guest) || view.is_coming_back(guest)
}

/// Whether a lost VM is to be put back as it was, stopped, or nobody has looked yet.
fn may_return_off(view: &View, guest: &Stored<GuestRecord>) -> bool {
    let Some(host) = view.hosts.get(&guest.host) else { return false };
    match guest.may_return_off {
        Some(may) => may && guest.rescued.is_none() && !host.intent.retired,
        None => {
            let news = host.record.iter().map(|it| it.written).fold(guest.written, Ord::max);
            may_have_been_off(view, guest) && news.elapsed() < AWAIT_VERDICT
        }
    }
}

/// Whether a lost guest is put back, should it turn out to have been stopped.
pub fn may_have_been_off(view: &View, guest: &GuestRecord) -> bool {
    let stays = view.host_is(&guest.host, |host| host.intent.is_staying(guest.facts.id));
    (guest.facts.machine.is_some() || stays)
        && guest.rescued.is_none()
        && view.host_is(&guest.host, |host| host.is_up() && !host.intent.retired)
}

pub(crate) fn was_off(guest: &GuestRecord) -> bool {
    guest.trail.as_ref().is_some_and(|trail| trail.was_off)
}

/// The VM of a recorded loss, if it may yet be back as it was.
fn awaited<'v>(view: &'v View, loss: &Loss) -> Option<&'v Stored<GuestRecord>> {
    let guest = view.guests.get(&loss.id).filter(|it| it.life == Life::Lost)?;
    (loss.generation == Some(guest.generation) && may_return_off(view, guest)).then_some(guest)
}

/// Those in its record, and those that the view shows while it runs.
pub fn losses(view: &View, id: DrainId, order: &DrainRecord) -> Vec<Loss> {
    let new = missing(view, id, order).into_iter().filter(|guest| is_certain(view, guest));
    let mut all = with_new(view, id, order, new);
    // A cancel records the doubts too, and they stay doubts.
    all.retain(|loss| order.ended != Some(Ending::Cancelled) || awaited(view, loss).is_none());
    all
}

fn with_new<'v>(
    view: &View,
    id: DrainId,
    order: &DrainRecord,
    new: impl Iterator<Item = &'v Stored<GuestRecord>>,
) -> Vec<Loss> {
    let kept =
        view.losses.unrecorded_by(id).flat_map(|guest| &view.guests[&guest].unrecorded_losses);
    let kept = kept.filter(|(drain, loss)| *drain == id && lacks(order, loss));
    let known = order.lost.iter().chain(kept.map(|(_, loss)| loss));
    known.cloned().chain(new.map(|guest| loss_of(view, id, guest))).collect()
}

fn lacks(order: &DrainRecord, loss: &Loss) -> bool {
    order.lost.iter().all(|named| named.id != loss.id)
}

fn loss_of(view: &View, id: DrainId, guest: &GuestRecord) -> Loss {
    let is_counted = |attempt: &AttemptId| {
        let record = &view.attempts[attempt];
        record.drain() == Some(id) && record.has_moved()
    };
    Loss {
        id: guest.facts.id,
        name: guest.facts.name.clone(),
        host: guest.host.clone(),
        attempt: view.losses.attempts(guest.facts.id).rfind(is_counted),
        generation: guest.facts.machine.as_ref().map(|_| guest.generation),
    }
}

/// The missing guests that may be on a host that has not answered, or come back by themselves. The
/// drain cannot end before it knows, or it might report a success that hides a loss.
pub fn doubts(view: &View, id: DrainId, order: &DrainRecord) -> Vec<Blocker> {
    if view.has_all_answers()
        && !view.losses.guests().any(|it| may_come_back(view, &view.guests[&it]))
    {
        return Vec::new();
    }
    let doubtful = missing(view, id, order).into_iter().filter(|guest| !is_certain(view, guest));
    // It was recorded while its host was off, or by a cancel.
    let named = order.lost.iter().filter(|_| order.ended != Some(Ending::Done));
    let named = named.filter_map(|loss| awaited(view, loss));
    let blocker = |guest: &Stored<GuestRecord>| Blocker {
        guest: guest.facts.name.clone(),
        host: guest.host.clone(),
        reason: match view.is_lost(guest) {
            true if view.is_coming_back(guest) => {
                "its move has saved it, and it is being recovered".into()
            }
            // Nobody puts it back meanwhile, so room would not help.
            true if !view.host_is(&guest.host, HostEntry::is_up) => {
                "it may come back stopped, but only once its host is up; start that, or recover it"
                    .into()
            }
            true => "its host has lost it, but it comes back if it was stopped".into(),
            false => view.lost(guest).detail,
        },
    };
    doubtful.chain(named).map(blocker).collect()
}

/// Its losses, as far as its record has room. That is for 160 at the least. If it `ends` now, it
/// cannot wait to see whether a lost VM was stopped.
pub fn to_record(view: &View, id: DrainId, order: &DrainRecord, ends: bool) -> Vec<Loss> {
    // A host may yet give back a later version of the order, which a write would outrank.
    if view.is_gathering() && !ends {
        return order.lost.clone();
    }
    let new = missing(view, id, order).into_iter().filter(|guest| match ends {
        true => view.is_lost(guest) && !view.is_coming_back(guest),
        false => is_certain(view, guest),
    });
    within_room(order, with_new(view, id, order, new))
}

fn within_room(order: &DrainRecord, mut losses: Vec<Loss>) -> Vec<Loss> {
    if losses.len() > order.lost.len() {
        let bytes =
            serde_json::to_vec(&order.header()).expect("records have only string keys").len();
        losses.truncate(order.lost.len() + MAX_RECORD_BYTES.saturating_sub(bytes) / MAX_LOSS_BYTES);
    }
    losses
}

/// Whether the edit restarts, recovers or deletes a guest that was really lost.
fn ends_loss(edit: &Edit, id: GuestId) -> bool {
    let old = edit.view.guests.get(&id).filter(|old| old.life == Life::Lost);
    old.is_some_and(|old| {
        edit.written::<GuestRecord>(&Key::Guest(id)).is_some_and(|new| {
            let has_died =
                edit.view.is_lost(old) || !is_same_recovery(old.generation, new.generation);
            new.life != Life::Lost && has_died && !edit.view.is_coming_back(old)
        })
    })
}

/// The view shows a loss only while it lasts, and a drain's own controller may be down meanwhile.
/// So the write that ends one also puts it in the records that lack it. A VM that returns as it
/// was, stopped, is taken out of them.
///
/// If an order cannot be written now, the guest's own record keeps the loss until it has been.
/// That needs no further key, and so no restart or audit waits.
pub(crate) fn keep_ended(edit: &mut Edit, wall_ms: impl Fn() -> u64) {
    let view = edit.view;
    let written = Vec::from_iter(edit.written_keys().filter_map(|key| match key {
        Key::Guest(id) => view.guests.get(id),
        _ => None,
    }));
    let ended = written.iter().map(|guest| guest.facts.id).filter(|id| ends_loss(edit, *id));
    let ended = Vec::from_iter(ended);
    let mut unrecorded = if ended.is_empty() { Vec::new() } else { record(edit, &ended, wall_ms) };
    let is_owed =
        |(id, loss): &&(DrainId, Loss)| view.drains.get(id).is_some_and(|it| lacks(it, loss));
    unrecorded.extend(written.iter().flat_map(|it| &it.unrecorded_losses).filter(is_owed).cloned());
    for old in written {
        let own = Vec::from_iter(unrecorded.iter().filter(|it| it.1.id == old.facts.id).cloned());
        let key = Key::Guest(old.facts.id);
        if !(own.is_empty() && old.unrecorded_losses.is_empty())
            && let Some(new) = edit.written::<GuestRecord>(&key)
        {
            edit.put(key, &GuestRecord { unrecorded_losses: own, ..new });
        }
    }
}

/// Returns the losses that it could not put in their orders.
fn record(edit: &mut Edit, ended: &[GuestId], wall_ms: impl Fn() -> u64) -> Vec<(DrainId, Loss)> {
    let (view, mut unrecorded) = (edit.view, Vec::new());
    let lives =
        |id| edit.written(&Key::Guest(id)).is_some_and(|it: GuestRecord| it.life == Life::Live);
    let off = Vec::from_iter(
        ended.iter().filter(|id| was_off(&view.guests[*id]) && lives(**id)).copied(),
    );
    let returns_off = |id: &GuestId| off.contains(id);
    let cancelled = (!off.is_empty()).then(|| view.ended_drains()).into_iter().flatten();
    let cancelled = cancelled.filter(|(_, order)| order.ended == Some(Ending::Cancelled));
    for (id, order) in view.running_drains().chain(cancelled.map(|(id, it)| (id, &it.record))) {
        let died = ended.iter().copied().filter(|guest| !returns_off(guest));
        let new = missing_among(view, id, order, died);
        let is_undone = |loss: &Loss| {
            returns_off(&loss.id) && loss.generation == Some(view.guests[&loss.id].generation)
        };
        if new.is_empty() && !order.lost.iter().any(is_undone) {
            continue;
        }
        let key = Key::Drain(id);
        // While the ledger gathers, a host may yet give back a later version of the order.
        if !view.is_gathering() && !edit.has_written(&key) {
            let mut lost = within_room(order, with_new(view, id, order, new.iter().copied()));
            lost.retain(|loss| !is_undone(loss));
            let version = view.next_stamp(wall_ms());
            edit.put_if_it_fits(key.clone(), &DrainRecord { version, lost, ..order.header() });
            if edit.has_written(&key) {
                continue;
            }
        }
        unrecorded.extend(new.into_iter().map(|guest| (id, loss_of(view, id, guest))));
    }
    unrecorded
}
