//! Lost guests that the ledger has forgotten.
//!
//! A guest's host remembers it until the ledger has recorded the loss, and the signed record from
//! then on. Either may be out of date, so all else that is known of the guest comes first.

use stillpoint_api::snapshot_host;
use stillpoint_handoff::GuestId;
use stillpoint_protocol::record::Version;
use stillpoint_protocol::{GuestFacts, Inventory};

use crate::attempts::is_in_transit;
use crate::key::Key;
use crate::records::{GuestRecord, Life};
use crate::store::Edit;
use crate::view::{Stored, View};

const WITH_SUCCESSOR: u64 = 2;
const PER_EDITION: u64 = 4;

/// What hosts carry of a lost guest. Of two records of one generation, the later edition is the
/// higher, and then the fuller.
pub fn entry_of(guest: &GuestRecord) -> (Version, GuestRecord) {
    let stamp = PER_EDITION * u64::from(guest.facts.edition())
        + WITH_SUCCESSOR * u64::from(guest.successor.is_some())
        + u64::from(guest.terms.is_some());
    let (dispute, recovering_on, inferred_in, change, doubted_in) = Default::default();
    let mut lasting =
        GuestRecord { dispute, recovering_on, inferred_in, change, doubted_in, ..guest.clone() };
    (lasting.recovered_by, lasting.may_return_off, lasting.is_loss_untold) = Default::default();
    (Version { rank: guest.generation, stamp }, lasting)
}

impl View {
    /// Whether the ledger has nothing on the guest, or only something older.
    pub fn may_lack_loss(&self, id: GuestId, version: Version) -> bool {
        let is_given_back = |known: &GuestRecord| {
            let is_from_an_old_disk = known.host_unknown
                && known.generation < version.rank
                && known.trail.is_none()
                && known.successor.is_none();
            known.life == Life::Lost
                && (known.inferred_in == Some(self.incarnation) || is_from_an_old_disk)
                && known.rescued.is_none()
                && known.recovering_on.is_empty()
        };
        // An old disk, or a former host's note, has it where it was before it moved on and died.
        let is_outdated = |known: &GuestRecord| {
            (self.is_gathering() || known.inferred_in == Some(self.incarnation))
                && known.life == Life::Live
                && known.generation < version.rank
                && known.dispute.is_none()
                && !is_in_transit(self, id)
        };
        let is_lesser = |it: &GuestRecord| is_given_back(it) && entry_of(it).0 < version;
        !self.has_grave(id)
            && !self.was_deleted(id, version.rank)
            && self.guests.get(&id).is_none_or(|it| is_lesser(it) || is_outdated(it))
    }

    /// Whether its own record may be from before the guest's last copy was saved, by a host that
    /// cannot say so itself.
    pub fn may_lack_saved_copy(&self, id: GuestId, version: Version) -> bool {
        let is_older = |known: &GuestRecord| {
            let is_doubtful = match known.life {
                Life::Lost => known.recovering_on.is_empty() && known.successor.is_none(),
                // An audit takes a guest for missing only once gathering has ended.
                Life::Live => self.is_gathering() || !self.host_is(&known.host, |it| it.audited),
                _ => false,
            };
            is_doubtful
                && known.rescued.is_none()
                && known.dispute.is_none()
                && known.generation <= version.rank
        };
        !self.has_all_answers()
            && self.guests.get(&id).is_some_and(|it| is_older(it))
            && !is_in_transit(self, id)
            && !self.has_grave(id)
            && !self.was_deleted(id, version.rank)
    }

    /// Whether its own record is from before another guest began to boot in this one's place.
    pub fn may_lack_successor(&self, id: GuestId, version: Version) -> bool {
        let is_older = |known: &GuestRecord| {
            matches!(known.life, Life::Live | Life::Lost)
                && known.successor.is_none()
                && known.generation <= version.rank
        };
        version.stamp % PER_EDITION >= WITH_SUCCESSOR
            && !self.has_all_answers()
            && self.guests.get(&id).is_some_and(|it| is_older(it))
    }

    /// Whether its own record is from before the lost VM was last changed.
    pub fn may_lack_last_edition(&self, id: GuestId, loss: Version) -> bool {
        self.may_lack_edition(id, Version { rank: 0, stamp: loss.stamp / PER_EDITION })
    }

    /// Whether the ledger may have trimmed the guest's deletion. A namesake shows nothing, since on
    /// an old disk that may be the earlier of the two.
    fn has_gone_on_from(&self, guest: &GuestFacts) -> bool {
        self.used_names.may_contain(&guest.name) && self.used_names.may_contain_id(guest.id)
    }

    /// Whether a guest that was made by request has been seen with the name since gathering ended.
    /// Unlike a record from an old disk, that one is not an earlier guest that has ended.
    fn has_given_away(&self, name: &str) -> bool {
        let is_fresh = |other: &Stored<GuestRecord>| {
            other.life == Life::Live
                && other.terms.is_some()
                && other.revision > self.revision_of(&Key::Stage)
                && other.inferred_in != Some(self.incarnation)
                && other.dispute.is_none()
                && self.host_is(&other.host, |host| host.audited)
        };
        !self.is_gathering() && self.guests_named(name).any(is_fresh)
    }

    /// Whether an old disk has a lost guest where it was before it moved on and died at `generation`.
    /// After a host's first answer, only a place that this ledger has inferred is in doubt.
    fn is_lost_too_early(&self, known: &GuestRecord, generation: u64, is_first: bool) -> bool {
        known.life == Life::Lost
            && (known.generation < generation
                || (known.host_unknown || known.is_unreported) && known.generation == generation)
            && (is_first || known.inferred_in == Some(self.incarnation))
            && known.rescued.is_none()
            && known.recovering_on.is_empty()
            && !is_in_transit(self, known.facts.id)
    }
}

/// It is called lost only once every host has answered, since it may have been recovered.
pub fn restore(edit: &mut Edit, guest: GuestRecord) {
    let (view, id) = (edit.view, guest.facts.id);
    let keys = [Key::Guest(id), Key::Grave(id), Key::Deletion(id)];
    let (version, keeper) = (entry_of(&guest).0, guest.rescued.as_deref().and_then(snapshot_host));
    let is_unheard = |keeper| !view.host_is(keeper, |it| it.audited || it.intent.retired);
    let is_news = view.may_lack_loss(id, version) && !view.has_gone_on_from(&guest.facts)
        || keeper.is_some_and(is_unheard) && view.may_lack_saved_copy(id, version);
    if keys.iter().any(|key| edit.has_written(key)) {
        return;
    }
    if is_news {
        keys.into_iter().for_each(|key| edit.require(key));
        let inferred_in = Some(view.incarnation);
        let maybe_deleted = view.guests.get(&id).map_or(guest.maybe_deleted, |it| it.maybe_deleted);
        let later = view.guests.get(&id).filter(|it| it.facts.edition() > guest.facts.edition());
        let facts = later.map_or(&guest.facts, |it| &it.facts).clone();
        let guest = GuestRecord { facts, life: Life::Lost, inferred_in, maybe_deleted, ..guest };
        edit.put(Key::Guest(id), &guest);
    } else if let Some(known) = view.guests.get(&id) {
        let mut merged = known.record.clone();
        if view.may_lack_successor(id, version) {
            merged.successor = guest.successor;
        }
        if view.may_lack_last_edition(id, version) {
            (merged.facts, merged.change) = (guest.facts, None);
        }
        if merged != known.record {
            edit.put(Key::Guest(id), &merged);
        }
    }
}

/// Takes in the guests that died on a host, when that first answers this ledger, and those that
/// it has had to remember since.
pub fn note_dead(edit: &mut Edit, host: &str, inventory: &Inventory) {
    let view = edit.view;
    let is_first = !view.host_is(host, |host| host.audited);
    // Only 0.3.0 records a host without its holder. It lets no host forget a dead guest, and keeps
    // only the name of a deleted one.
    let is_upgrade = inventory.machine_boot != 0
        && view.host_is(host, |host| host.record.is_some() && host.holder.is_none());
    for (facts, generation) in &inventory.dead {
        let (host, generation, key) = (host.to_owned(), *generation, Key::Guest(facts.id));
        let is_outdated = |known| view.is_lost_too_early(known, generation, is_first);
        match view.guests.get(&facts.id) {
            _ if edit.is_full() => return,
            None if !is_first => {}
            None if is_upgrade && view.used_names.may_contain(&facts.name) => keep_id(edit, facts),
            None if view.has_given_away(&facts.name) => {}
            None => {
                // Its carriers would have given it back by now, and the host's disk may be any age.
                let maybe_deleted = !view.is_gathering() && view.carried.horizon().whole_from > 0;
                let dead = GuestRecord::new(facts.clone(), host, generation, Life::Lost);
                restore(edit, GuestRecord { maybe_deleted, ..dead })
            }
            Some(known) if is_outdated(known) && !edit.has_written(&key) => {
                let inferred_in = Some(view.incarnation);
                let known = GuestRecord {
                    host_unknown: false,
                    is_unreported: false,
                    ..known.record.clone()
                };
                let facts = std::cmp::max_by_key(facts, &known.facts, |it| it.edition()).clone();
                edit.put(key, &GuestRecord { facts, host, generation, inferred_in, ..known });
            }
            Some(_) => {}
        }
    }
}

/// For the next ledger, if this one ends before the host has forgotten the deleted guest.
fn keep_id(edit: &mut Edit, guest: &GuestFacts) {
    match edit.view.used_names.bucket_with_id(guest.id) {
        Some((bucket, _)) if edit.has_written(&Key::UsedNames(bucket)) => edit.close(),
        Some((bucket, hashes)) => edit.put(Key::UsedNames(bucket), &hashes),
        None => {}
    }
}

/// Those that the host need not remember any longer.
pub fn noted_dead(view: &View, host: &str, inventory: &Inventory) -> Vec<GuestId> {
    let is_here =
        |it: &GuestRecord| it.host == host && matches!(it.life, Life::Live | Life::Starting);
    // This host's word counts once the guest's recorded host has turned out to lack it.
    let is_behind = |it: &GuestRecord, generation| {
        it.life == Life::Live && it.generation < generation && !is_in_transit(view, it.facts.id)
            || view.is_lost_too_early(it, generation, false)
    };
    let is_noted = |(facts, generation): &&(GuestFacts, u64)| {
        let known = view.guests.get(&facts.id);
        !view.is_gathering() && !known.is_some_and(|it| is_here(it) || is_behind(it, *generation))
    };
    inventory.dead.iter().filter(is_noted).map(|(facts, _)| facts.id).collect()
}
