//! The revoked tokens, as nodes keep and exchange them.
//!
//! A revocation leaves the list only behind a floor, which refuses every token that expires by then
//! whatever a node's clock says. The floor is itself an id in the list, so it is signed, spread, stored
//! and given back like any other. What a list refuses thus only grows, and copies merge in any order.
//! Rotations of the keys, and revocations of founding tokens, leave their marks in the list in the same way.

use std::collections::BTreeMap;
use std::ops::Bound;

use serde::{Deserialize, Serialize};
use stillpoint_api::{Bearer, Descent, Result, revoked_token};

use crate::record::Entry;
use crate::{FIRST_KEYS, Signed};

/// The rest of such an id is a floor, in seconds since 1970.
pub(crate) const FLOOR: &str = "until-";

pub fn floor_id(floor: u64) -> String {
    format!("{FLOOR}{floor}")
}

pub fn floor_in(id: &str) -> Option<u64> {
    id.strip_prefix(FLOOR)?.parse().ok()
}

/// The rest of such an id is the oldest set of keys that a rotation has left.
pub(crate) const OLDEST_KEYS: &str = "keys-from-";

pub fn oldest_keys_id(key_set: u64) -> String {
    format!("{OLDEST_KEYS}{key_set}")
}

pub fn oldest_keys_in(id: &str) -> Option<u64> {
    id.strip_prefix(OLDEST_KEYS)?.parse().ok()
}

/// How the marks of a founding token begin. The rest of one is when it was revoked, in milliseconds.
pub(crate) fn late_marks_of(founder: &str) -> String {
    format!("late-{founder}-")
}

/// It refuses this descent, and every later one from the same founder.
pub fn late_id(descent: &Descent) -> String {
    format!("{}{}", late_marks_of(&descent.founder), descent.at_ms)
}

pub(crate) fn is_late<'a>(descent: &Descent, times: impl Iterator<Item = &'a str>) -> bool {
    times.flat_map(str::parse).any(|from_ms: u64| from_ms <= descent.at_ms)
}

/// Whether the floor refuses all that this revocation does.
pub(crate) fn is_behind(floor: Option<u64>, id: &str, expires_at_s: Option<u64>) -> bool {
    match floor_in(id) {
        Some(lower) => Some(lower) < floor,
        None => expires_at_s.is_some() && expires_at_s <= floor,
    }
}

/// Each id with its token's expiry. One that has none, or none that is known, stays for good.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Revocations {
    ids: BTreeMap<String, Option<u64>>,
    floor: Option<u64>,
}

impl Revocations {
    pub fn contains(&self, id: &str) -> bool {
        self.ids.contains_key(id)
    }

    pub fn check(&self, bearer: &Bearer) -> Result<()> {
        if self.contains(&bearer.token_id) || bearer.descent.iter().any(|it| self.is_late(it)) {
            Err(revoked_token())
        } else {
            bearer.check_key(self.oldest_keys())?;
            bearer.check_outlives(self.floor)
        }
    }

    /// Whether its founder had been revoked by then.
    pub fn is_late(&self, descent: &Descent) -> bool {
        is_late(descent, self.after(&late_marks_of(&descent.founder)))
    }

    pub fn late_ids(&self, founder: &str) -> impl Iterator<Item = &String> {
        let start = late_marks_of(founder);
        let from_there = self.ids.range(start.clone()..).map(|(id, _)| id);
        from_there.take_while(move |id| id.starts_with(&start))
    }

    /// Tokens of earlier keys are refused, also by a node that has not dropped those.
    pub fn oldest_keys(&self) -> u64 {
        self.after(OLDEST_KEYS).flat_map(str::parse).max().unwrap_or(FIRST_KEYS)
    }

    /// The rest of each id that begins so.
    pub fn after<'a>(&'a self, start: &'a str) -> impl Iterator<Item = &'a str> {
        let from_there = self.ids.range::<str, _>((Bound::Included(start), Bound::Unbounded));
        from_there.map_while(move |(id, _)| id.strip_prefix(start))
    }

    pub fn floor(&self) -> Option<u64> {
        self.floor
    }

    pub fn expiry_of(&self, id: &str) -> Option<u64> {
        self.ids.get(id).copied().flatten()
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&str, Option<u64>)> {
        self.ids.iter().map(|(id, expiry)| (id.as_str(), *expiry))
    }

    /// Whether it refuses all that this revocation does.
    pub fn covers(&self, id: &str, expiry: Option<u64>) -> bool {
        let lasts = |own: &Option<u64>| own.unwrap_or(u64::MAX) >= expiry.unwrap_or(u64::MAX);
        is_behind(self.floor, id, expiry) || self.ids.get(id).is_some_and(lasts)
    }

    pub fn covers_all(&self, other: &Self) -> bool {
        other.iter().all(|(id, expiry)| self.covers(id, expiry))
    }

    pub fn insert(&mut self, id: &str, expiry: Option<u64>) {
        if self.covers(id, expiry) {
            return;
        }
        self.ids.insert(id.into(), expiry);
        if let floor @ Some(_) = floor_in(id) {
            self.floor = floor;
            self.ids.retain(|id, expiry| !is_behind(floor, id, *expiry));
        }
    }
}

impl<'a> FromIterator<(&'a str, Option<u64>)> for Revocations {
    fn from_iter<I: IntoIterator<Item = (&'a str, Option<u64>)>>(all: I) -> Self {
        let mut list = Self::default();
        all.into_iter().for_each(|(id, expiry)| list.insert(id, expiry));
        list
    }
}

/// Some of the revocations that a host may lack.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RevocationPage {
    pub entries: Vec<Signed<Entry>>,
    /// The subject after which more follow.
    pub next: Option<String>,
    /// Of all that the controller has.
    pub digest: u64,
    /// The ledger has no others.
    pub is_current: bool,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_merge_alike_in_any_order() {
        // The id "again" was given to a second token once the first had expired.
        let mut all = [
            ("until-5", None),
            ("old", Some(10)),
            ("again", Some(9)),
            ("until-10", None),
            ("again", Some(11)),
            ("lasting", None),
        ];
        for turn in 0..12 {
            if turn == 6 {
                all.reverse()
            } else {
                all.rotate_left(1)
            }
            let list = Revocations::from_iter(all);
            let left = [("again", Some(11)), ("lasting", None), ("until-10", None)];
            assert_eq!(Vec::from_iter(list.iter()), left);
            let takes =
                |expires_at_s| list.check(&Bearer { expires_at_s, ..Bearer::of("old") }).is_ok();
            assert_eq!([Some(10), Some(11), None].map(takes), [false, true, true]);
        }
    }
}
