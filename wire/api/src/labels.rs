//! Labels as they are typed and stored. Space around a key or a value is no part of it.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer};

/// The parts of `KEY=VALUE`.
pub fn split(term: &str) -> Option<(&str, &str)> {
    term.split_once('=').map(|(key, value)| (key.trim(), value.trim()))
}

/// What may have been stored with such space, which releases up to 0.5.1 kept.
pub trait Trim {
    fn trimmed(self) -> Self;
}

/// For serde's `deserialize_with`.
pub fn read_trimmed<'a, D: Deserializer<'a>, T: Deserialize<'a> + Trim>(
    input: D,
) -> Result<T, D::Error> {
    T::deserialize(input).map(T::trimmed)
}

impl Trim for String {
    fn trimmed(self) -> Self {
        if self.trim().len() == self.len() { self } else { self.trim().into() }
    }
}

impl<T: Trim> Trim for Option<T> {
    fn trimmed(self) -> Self {
        self.map(T::trimmed)
    }
}

/// Of two keys that become one, that without space stays, since it has been in force.
impl<T: Trim> Trim for BTreeMap<String, T> {
    fn trimmed(self) -> Self {
        let (exact, spaced): (Vec<_>, Vec<_>) =
            self.into_iter().partition(|(key, _)| key.trim() == key);
        let mut map = Self::new();
        map.extend(spaced.into_iter().chain(exact).map(|(key, it)| (key.trimmed(), it.trimmed())));
        map
    }
}
