//! A map that forgets its oldest entries.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

const CAPACITY: usize = 1024;

#[derive(Clone, Serialize, Deserialize)]
pub struct Recent<K, V>(VecDeque<(K, V)>);

impl<K, V> Default for Recent<K, V> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<K: PartialEq, V> Recent<K, V> {
    pub fn get(&self, key: &K) -> Option<&V> {
        self.0.iter().rev().find(|(other, _)| other == key).map(|(_, value)| value)
    }

    pub fn newest_first(&self) -> impl Iterator<Item = &(K, V)> {
        self.0.iter().rev()
    }

    pub fn remove(&mut self, key: &K) {
        self.0.retain(|(other, _)| other != key);
    }

    pub fn insert(&mut self, key: K, value: V) {
        self.remove(&key);
        if self.0.len() >= CAPACITY {
            self.0.pop_front();
        }
        self.0.push_back((key, value));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_entry_written_longest_ago_goes_first() {
        let mut recent = Recent::default();
        (0..CAPACITY).for_each(|key| recent.insert(key, "first"));
        recent.insert(0, "again");
        recent.insert(CAPACITY, "new");
        assert_eq!(recent.get(&0), Some(&"again"));
        assert_eq!(recent.get(&1), None);
        assert_eq!(recent.get(&2), Some(&"first"));
    }
}
