//! Knows how the copies on a link stand to each other.
//!
//! Bytes that the kernel paces cannot be overtaken, so what a copy may hand it at once depends on who
//! else is about to claim the link.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Urgency;

/// The rank of each copy that may still send, as its claims would give it.
#[derive(Debug, Default)]
pub struct Roster(BTreeMap<u128, (Urgency, Option<Duration>)>);

impl Roster {
    pub fn note(&mut self, owner: u128, urgency: Urgency, deadline: Option<Duration>) {
        self.0.insert(owner, (urgency, deadline));
    }

    pub fn leave(&mut self, owner: u128) {
        self.0.remove(&owner);
    }

    /// Whether no copy is near its final pause.
    pub fn is_unhurried(&self) -> bool {
        self.0.values().all(|(urgency, _)| *urgency <= Urgency::Bulk)
    }

    /// Whether it is in its first round, and every other copy would wait for it.
    pub fn leads(&self, owner: u128) -> bool {
        let Some(&(Urgency::Bulk, ours)) = self.0.get(&owner) else { return false };
        self.0.iter().filter(|(other, _)| **other != owner).all(|(_, rank)| match *rank {
            (Urgency::Bulk, Some(theirs)) => ours.is_some_and(|ours| ours < theirs),
            (urgency, _) => urgency == Urgency::Parked,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_leads_only_while_no_other_could_go_before_it() {
        let (mut roster, at) = (Roster::default(), |s| Some(Duration::from_secs(s)));
        roster.note(1, Urgency::Bulk, at(5));
        roster.note(2, Urgency::Bulk, at(9));
        assert_eq!([1, 2].map(|copy| roster.leads(copy)), [true, false]);
        assert!(roster.is_unhurried());
        roster.note(1, Urgency::Tail, at(5));
        assert!(!roster.is_unhurried());
        assert_eq!([1, 2].map(|copy| roster.leads(copy)), [false, false]);
        roster.note(1, Urgency::Parked, at(5));
        assert!(roster.leads(2));
        roster.note(3, Urgency::Bulk, None);
        assert_eq!([2, 3].map(|copy| roster.leads(copy)), [false, false]);
        roster.leave(2);
        assert!(roster.leads(3));
    }
}
