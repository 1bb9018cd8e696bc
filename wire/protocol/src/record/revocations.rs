//! A host drops the revocations behind a floor in the very step in which it takes that floor.

use super::{Carried, Entry, REVOKED};
use crate::revocations::{
    FLOOR, OLDEST_KEYS, floor_in, is_behind, is_late, late_marks_of, oldest_keys_in,
};

fn has_expired(floor: Option<u64>, subject: &str, expires_at_s: Option<u64>) -> bool {
    subject.strip_prefix(REVOKED).is_some_and(|id| is_behind(floor, id, expires_at_s))
}

impl Carried {
    pub fn token_floor(&self) -> Option<u64> {
        let from_there = self.entries.range(format!("{REVOKED}{FLOOR}")..);
        from_there.map_while(|(subject, _)| floor_in(subject.strip_prefix(REVOKED)?)).max()
    }

    pub fn oldest_keys(&self) -> u64 {
        let from_there = self.entries.range(format!("{REVOKED}{OLDEST_KEYS}")..);
        let sets = from_there.map_while(|(it, _)| oldest_keys_in(it.strip_prefix(REVOKED)?));
        sets.max().unwrap_or(crate::FIRST_KEYS)
    }

    /// Whether its founder had been revoked by then.
    pub fn is_late(&self, descent: &stillpoint_api::Descent) -> bool {
        let start = format!("{REVOKED}{}", late_marks_of(&descent.founder));
        let from_there = self.entries.range(start.clone()..);
        is_late(descent, from_there.map_while(|(subject, _)| subject.strip_prefix(&start)))
    }

    /// With the floor and the other marks.
    pub fn revoked_ids(&self) -> impl Iterator<Item = &str> {
        let from_there = self.entries.range(REVOKED.to_owned()..);
        from_there.map_while(|(subject, _)| subject.strip_prefix(REVOKED))
    }

    /// Returns whether the entry is worth keeping. A floor removes what it stands for.
    pub(super) fn make_way_for(&mut self, entry: &Entry) -> bool {
        let Some(id) = entry.subject.strip_prefix(REVOKED) else { return true };
        if is_behind(self.token_floor(), id, entry.expires_at_s) {
            return false;
        }
        if let floor @ Some(_) = floor_in(id) {
            let all = self.entries.iter();
            let expired = all.filter(|(subject, it)| has_expired(floor, subject, it.expires_at_s));
            let expired = Vec::from_iter(expired.map(|(subject, _)| subject.clone()));
            expired.iter().for_each(|subject| self.remove(subject));
        }
        true
    }
}
