//! The names that deleted guests had, for ever and in bounded room.
//!
//! A guest that takes such a name starts at a random epoch, so that no stamp of an earlier guest
//! matches on it. That is always safe, so any doubt counts as use.
//!
//! Their ids are kept likewise, to tell such a guest from a later one of its name. So is what hosts
//! carry of them, to tell it from a guest that the ledger has forgotten.

use std::collections::{BTreeMap, BTreeSet};

use stillpoint_handoff::GuestId;
use stillpoint_protocol::GuestFacts;
use stillpoint_protocol::record::GuestName;

use crate::carried::guest_name;
use crate::key::hash;

/// Together, room for about a million names.
const BUCKETS: u64 = 4096;
const NAMES_PER_BUCKET: usize = 256;

/// Hashes of names, by bucket.
#[derive(Default)]
pub struct UsedNames(BTreeMap<u16, BTreeSet<u32>>);

fn place_of(name: &str) -> (u16, u32) {
    let hash = hash(name);
    ((hash % BUCKETS) as u16, (hash >> 32) as u32)
}

/// In buckets of their own, after those of the names.
fn place_of_id(guest: GuestId) -> (u16, u32) {
    let (bucket, hash) = place_of(&guest.to_string());
    (bucket + BUCKETS as u16, hash)
}

/// After those of the ids.
fn place_of_carried((name, request): GuestName) -> (u16, u32) {
    let (bucket, hash) = place_of(&format!("{name}/{request}"));
    (bucket + 2 * BUCKETS as u16, hash)
}

fn places_of(guest: &GuestFacts) -> [(u16, u32); 3] {
    [place_of(&guest.name), place_of_id(guest.id), place_of_carried(guest_name(guest))]
}

impl UsedNames {
    pub fn may_contain(&self, name: &str) -> bool {
        self.may_have(place_of(name))
    }

    pub fn may_contain_id(&self, guest: GuestId) -> bool {
        self.may_have(place_of_id(guest))
    }

    /// A full bucket proves nothing here, since a wrong yes would hide a loss.
    pub fn contains_carried(&self, name: GuestName) -> bool {
        let (bucket, hash) = place_of_carried(name);
        self.0.get(&bucket).is_some_and(|all| all.contains(&hash))
    }

    fn may_have(&self, (bucket, hash): (u16, u32)) -> bool {
        self.0.get(&bucket).is_some_and(|all| all.len() == NAMES_PER_BUCKET || all.contains(&hash))
    }

    pub fn insert(&mut self, guest: &GuestFacts) {
        places_of(guest).into_iter().for_each(|(bucket, hash)| self.merge(bucket, [hash]));
    }

    /// What the ledger must write to add the id, unless it has that.
    pub fn bucket_with_id(&self, guest: GuestId) -> Option<(u16, Vec<u32>)> {
        let (bucket, hash) = place_of_id(guest);
        let known = self.0.get(&bucket).into_iter().flatten().copied();
        (!self.may_contain_id(guest)).then(|| (bucket, known.chain([hash]).collect()))
    }

    pub fn merge(&mut self, bucket: u16, hashes: impl IntoIterator<Item = u32>) {
        let all = self.0.entry(bucket).or_default();
        for hash in hashes {
            if all.len() < NAMES_PER_BUCKET {
                all.insert(hash);
            }
        }
    }

    /// What the ledger must keep once the record of this deleted guest is gone.
    pub fn buckets_of(&self, guest: &GuestFacts) -> impl Iterator<Item = (u16, &BTreeSet<u32>)> {
        places_of(guest).into_iter().filter_map(|(bucket, _)| Some((bucket, self.0.get(&bucket)?)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_name_is_forgotten_however_many_there_are() {
        let (mut used, names) = (UsedNames::default(), (0..1_200_000).map(|n| format!("vm-{n}")));
        for (count, name) in names.clone().enumerate() {
            assert!(count > 700_000 || !used.may_contain(&name), "{name} is new");
            let (bucket, hash) = place_of(&name);
            used.merge(bucket, [hash]);
        }
        assert!(names.clone().all(|name| used.may_contain(&name)));
        assert!(used.0.values().all(|bucket| bucket.len() <= NAMES_PER_BUCKET));
    }
}
