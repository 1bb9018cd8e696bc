//! An ordered map for many large values. It finds them by hash, since a tree of this size misses the
//! cache at each level.

use std::collections::{BTreeSet, HashMap};
use std::hash::Hash;
use std::ops::{Index, RangeBounds};

pub struct BoxedMap<K, V> {
    /// Never walked, since its order is random.
    values: HashMap<K, Box<V>>,
    keys: BTreeSet<K>,
}

impl<K, V> Default for BoxedMap<K, V> {
    fn default() -> Self {
        Self { values: HashMap::new(), keys: BTreeSet::new() }
    }
}

impl<K: Copy + Hash + Ord, V> BoxedMap<K, V> {
    pub fn get(&self, key: &K) -> Option<&V> {
        self.values.get(key).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.values.get_mut(key).map(Box::as_mut)
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.values.contains_key(key)
    }

    pub fn insert(&mut self, key: K, value: V) {
        self.values.insert(key, Box::new(value));
        if self.keys.len() < self.values.len() {
            self.keys.insert(key);
        }
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.lift(key).inspect(|_| _ = self.keys.remove(key))
    }

    /// Keeps the key's place. The map's next use must be to insert it again.
    pub(super) fn lift(&mut self, key: &K) -> Option<V> {
        self.values.remove(key).map(|value| *value)
    }

    pub fn range<R: RangeBounds<K>>(
        &self,
        range: R,
    ) -> impl DoubleEndedIterator<Item = (&K, &V)> + use<'_, K, V, R> {
        self.keys.range(range).map(|key| (key, &self[key]))
    }

    pub fn keys(&self) -> impl ExactSizeIterator<Item = &K> + Clone {
        self.keys.iter()
    }

    pub fn values(&self) -> impl DoubleEndedIterator<Item = &V> + ExactSizeIterator + Clone {
        self.keys.iter().map(|key| &self[key])
    }

    pub fn len(&self) -> usize {
        self.values.len()
    }

    pub fn is_empty(&self) -> bool {
        self.values.is_empty()
    }
}

impl<K: Eq + Hash, V> Index<&K> for BoxedMap<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        &self.values[key]
    }
}
