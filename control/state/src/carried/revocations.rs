//! The revocations, as entries of the record. Every host carries all of them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use stillpoint_protocol::Revocations;
use stillpoint_protocol::record::{Entry, Version};

use super::index::Item;
use super::{Index, Subject};

/// A host usually lacks only the last revocation or two, and is then spared listing all it has.
const RECENT: usize = 16;

#[derive(Default)]
pub struct Items {
    by_id: BTreeMap<String, Arc<Item>>,
    digest: u64,
    /// Oldest first, each with the digest from before it.
    recent: VecDeque<(u64, Arc<Item>)>,
}

impl Items {
    pub fn get(&self, id: &str) -> Option<&Arc<Item>> {
        self.by_id.get(id)
    }
}

impl Index {
    pub fn revocations(&self) -> impl Iterator<Item = &Arc<Item>> {
        self.revocations.by_id.values()
    }

    pub fn revocations_digest(&self) -> u64 {
        self.revocations.digest
    }

    /// The latest revocations, if they are all that a host with this digest lacks.
    pub fn revocations_since(&self, digest: u64) -> Vec<Arc<Item>> {
        let since = self.revocations.recent.iter().skip_while(|(before, _)| *before != digest);
        since.map(|(_, item)| item.clone()).collect()
    }

    pub fn note_revocation(&mut self, id: &str, expires_at_s: Option<u64>) {
        let Items { by_id, digest, recent } = &mut self.revocations;
        if by_id.get(id).is_some_and(|known| known.entry.expires_at_s == expires_at_s) {
            return;
        }
        let plain = Item::new(&Subject::Revoked(id.into()), Version::default(), b"", false);
        let item = Item::of(Entry { expires_at_s, ..plain.entry.clone() });
        if by_id.insert(id.into(), item.clone()).is_none() {
            let before = std::mem::replace(digest, *digest ^ item.label.digest);
            recent.push_back((before, item));
            recent.drain(..recent.len().saturating_sub(RECENT));
        }
    }

    pub(super) fn note_revocations(&mut self, all: &Revocations) {
        all.iter().for_each(|(id, expiry)| self.note_revocation(id, expiry));
        let Items { by_id, digest, .. } = &mut self.revocations;
        let expired = by_id.extract_if(.., |id, _| !all.contains(id));
        expired.for_each(|(_, item)| *digest ^= item.label.digest);
    }
}
