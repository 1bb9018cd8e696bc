//! Knows how the copies on a link stand to each other, beyond the claims that they have made.
//!
//! The schedule gives a later copy whatever an earlier one leaves of the link's limit. That is no gain
//! where the path or the processors are what is short, so an earlier copy can insist on being alone.
//! And bytes that the kernel paces cannot be overtaken, so a copy hands over little at a time while
//! another is near its final pause.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Urgency;

/// The copies that may still send. Times count from any one moment.
#[derive(Debug, Default)]
pub struct Roster(BTreeMap<u128, Entry>);

#[derive(Clone, Copy, Debug)]
struct Entry {
    urgency: Urgency,
    /// A copy without one shares the link: it neither waits nor is waited for.
    deadline: Option<Duration>,
    insists_until: Duration,
    needs_bytes_s: u64,
}

impl Roster {
    /// Returns whether that ended its lease, which lasts for a first round at most.
    pub fn note(&mut self, owner: u128, urgency: Urgency, deadline: Option<Duration>) -> bool {
        let fresh = Entry { urgency, deadline, insists_until: Duration::ZERO, needs_bytes_s: 0 };
        self.0.entry(owner).or_insert(fresh).urgency = urgency;
        urgency != Urgency::Bulk && self.relent(owner)
    }

    /// At any lower rate the copy's deadline is at risk.
    pub fn note_need(&mut self, owner: u128, bytes_s: u64) {
        if let Some(entry) = self.0.get_mut(&owner) {
            entry.needs_bytes_s = bytes_s;
        }
    }

    /// A parked copy waits for something else.
    pub fn most_needed(&self) -> u64 {
        let active = self.0.values().filter(|entry| entry.urgency > Urgency::Parked);
        active.map(|entry| entry.needs_bytes_s).max().unwrap_or(0)
    }

    pub fn leave(&mut self, owner: u128) {
        self.0.remove(&owner);
    }

    /// Keeps later copies from beginning a batch, at least `until` then. Only a first round can.
    pub fn insist(&mut self, owner: u128, until: Duration) {
        if let Some(entry) = self.0.get_mut(&owner).filter(|entry| entry.urgency == Urgency::Bulk) {
            entry.insists_until = entry.insists_until.max(until);
        }
    }

    /// Returns whether it had insisted.
    pub fn relent(&mut self, owner: u128) -> bool {
        self.0
            .get_mut(&owner)
            .is_some_and(|entry| !std::mem::take(&mut entry.insists_until).is_zero())
    }

    /// Until when the copy should begin no batch, as things stand.
    pub fn waits_until(&self, owner: u128) -> Duration {
        let ours = self.0.get(&owner).filter(|ours| ours.urgency <= Urgency::Bulk);
        let earlier = self.0.iter().filter(|(other, theirs)| {
            ours.is_some_and(|ours| is_earlier((**other, theirs), (owner, ours)))
        });
        earlier.map(|(_, theirs)| theirs.insists_until).max().unwrap_or_default()
    }

    /// The most urgent of the other copies.
    pub fn beside(&self, owner: u128) -> Option<Urgency> {
        self.0.iter().filter(|(other, _)| **other != owner).map(|(_, entry)| entry.urgency).max()
    }
}

fn is_earlier((one, ones): (u128, &Entry), (other, others): (u128, &Entry)) -> bool {
    ones.deadline.zip(others.deadline).is_some_and(|(a, b)| (a, one) < (b, other))
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn s(seconds: u64) -> Duration {
        Duration::from_secs(seconds)
    }

    #[test]
    fn a_copy_knows_the_most_urgent_of_the_others() {
        let mut roster = Roster::default();
        roster.note(1, Urgency::FinalPause, None);
        assert_eq!(roster.beside(1), None);
        roster.note(2, Urgency::Bulk, None);
        assert_eq!(
            [1, 2].map(|copy| roster.beside(copy)),
            [Urgency::Bulk, Urgency::FinalPause].map(Some)
        );
    }

    #[test]
    fn only_later_first_rounds_wait_and_only_while_an_earlier_one_insists() {
        let mut roster = Roster::default();
        for (copy, deadline) in [Some(s(9)), Some(s(10)), Some(s(10)), None].into_iter().enumerate()
        {
            roster.note(copy as u128, Urgency::Bulk, deadline);
        }
        roster.note(4, Urgency::Tail, Some(s(20)));
        roster.insist(1, s(4));
        roster.insist(3, s(8));
        assert_eq!([0, 1, 2, 3, 4].map(|copy| roster.waits_until(copy).as_secs()), [0, 0, 4, 0, 0]);
        assert!(roster.relent(1) && roster.waits_until(2).is_zero());
        roster.insist(1, s(5));
        assert!(roster.note(1, Urgency::Tail, Some(s(10))));
        assert!(roster.waits_until(2).is_zero());
        roster.insist(0, s(6));
        assert_eq!(roster.waits_until(2), s(6));
        roster.leave(0);
        assert!(roster.waits_until(2).is_zero());
    }
}
