//! Hosts in the order of a key, each once.

use std::collections::{BTreeMap, BTreeSet};

pub struct Queue<K> {
    order: BTreeSet<(K, String)>,
    keys: BTreeMap<String, K>,
}

impl<K> Default for Queue<K> {
    fn default() -> Self {
        Self { order: BTreeSet::new(), keys: BTreeMap::new() }
    }
}

impl<K: Copy + Ord> Queue<K> {
    pub fn set(&mut self, mut name: String, key: K) {
        if let Some(old) = self.keys.insert(name.clone(), key) {
            let entry = (old, name);
            self.order.remove(&entry);
            name = entry.1;
        }
        self.order.insert((key, name));
    }

    /// A host that is there keeps the lower of its two keys.
    pub fn lower(&mut self, name: String, key: K) {
        if self.keys.get(&name).is_none_or(|old| key < *old) {
            self.set(name, key);
        }
    }

    pub fn first(&self) -> Option<K> {
        self.order.first().map(|(key, _)| *key)
    }

    pub fn pop(&mut self) -> Option<(K, String)> {
        self.order.pop_first().inspect(|(_, name)| _ = self.keys.remove(name))
    }
}
