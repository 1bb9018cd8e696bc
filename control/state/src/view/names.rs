//! Guests by name. Two share a name only if a ledger forgot one of them.

use std::collections::BTreeSet;
use std::ops::Bound;

use compact_str::CompactString;
use stillpoint_handoff::GuestId;
use stillpoint_protocol::GuestFacts;

use super::apply::toggle;

/// Short names lie in the tree itself, and an id's bytes need no padding.
type Entry = (CompactString, [u8; 16]);

fn entry(name: &str, id: GuestId) -> Entry {
    (name.into(), id.0.to_be_bytes())
}

fn parts((name, id): &Entry) -> (&str, GuestId) {
    (name, GuestId(u128::from_be_bytes(*id)))
}

#[derive(Default)]
pub struct Names(BTreeSet<Entry>);

impl Names {
    pub(super) fn set(&mut self, guest: &GuestFacts, is_listed: bool) {
        toggle(&mut self.0, entry(&guest.name, guest.id), is_listed);
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn ids_of(&self, name: &str) -> impl Iterator<Item = GuestId> + use<'_> {
        let all = entry(name, GuestId(0))..=entry(name, GuestId(u128::MAX));
        self.0.range(all).map(|entry| parts(entry).1)
    }

    pub fn after(&self, last: Option<(String, GuestId)>) -> impl Iterator<Item = (&str, GuestId)> {
        let start = last.map_or(Bound::Unbounded, |(name, id)| Bound::Excluded(entry(&name, id)));
        self.0.range((start, Bound::Unbounded)).map(parts)
    }
}

impl<'a> FromIterator<&'a GuestFacts> for Names {
    fn from_iter<I: IntoIterator<Item = &'a GuestFacts>>(guests: I) -> Self {
        Self(guests.into_iter().map(|guest| entry(&guest.name, guest.id)).collect())
    }
}
