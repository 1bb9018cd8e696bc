//! The hosts, in the order of their names. Every write and call looks up several, and in a tree that
//! would miss the cache at each of some twenty comparisons. So there is also a hash table.

use std::borrow::Borrow;
use std::collections::{BTreeMap, HashMap};
use std::ops::{Index, RangeBounds};

use super::HostEntry;

/// No host is ever removed.
#[derive(Default)]
pub struct HostMap {
    entries: Vec<HostEntry>,
    /// Never walked, since its order is random.
    by_name: HashMap<Box<str>, usize>,
    in_order: BTreeMap<String, usize>,
}

impl HostMap {
    pub fn get(&self, name: &(impl AsRef<str> + ?Sized)) -> Option<&HostEntry> {
        Some(&self.entries[*self.by_name.get(name.as_ref())?])
    }

    pub(crate) fn get_mut(&mut self, name: &str) -> Option<&mut HostEntry> {
        Some(&mut self.entries[*self.by_name.get(name)?])
    }

    pub(super) fn get_or_add(&mut self, name: &str) -> &mut HostEntry {
        let place = self.by_name.get(name).copied().unwrap_or(self.entries.len());
        if place == self.entries.len() {
            self.entries.push(HostEntry { name: name.to_owned(), ..HostEntry::default() });
            self.by_name.insert(name.into(), place);
            self.in_order.insert(name.into(), place);
        }
        &mut self.entries[place]
    }

    pub fn contains_key(&self, name: &str) -> bool {
        self.by_name.contains_key(name)
    }

    pub fn range<Q: Ord + ?Sized, R: RangeBounds<Q>>(
        &self,
        range: R,
    ) -> impl DoubleEndedIterator<Item = (&String, &HostEntry)> + use<'_, Q, R>
    where
        String: Borrow<Q>,
    {
        self.in_order.range(range).map(|(name, place)| (name, &self.entries[*place]))
    }

    pub fn keys(&self) -> impl ExactSizeIterator<Item = &String> + Clone {
        self.in_order.keys()
    }

    pub fn values(
        &self,
    ) -> impl DoubleEndedIterator<Item = &HostEntry> + ExactSizeIterator + Clone {
        self.in_order.values().map(|place| &self.entries[*place])
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }
}

impl<Q: AsRef<str> + ?Sized> Index<&Q> for HostMap {
    type Output = HostEntry;

    fn index(&self, name: &Q) -> &HostEntry {
        self.get(name).expect("a record names the host")
    }
}
