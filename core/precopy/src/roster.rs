//! Knows how the copies on a link stand to each other, beyond the claims that they have made.
//!
//! The schedule gives a later copy whatever an earlier one leaves of the link's limit. That is no gain
//! where the path or the processors are what is short, so an earlier copy can insist on being alone.
//! And bytes that the kernel paces cannot be overtaken, so what a copy may hand over at once depends
//! on who else is about to claim the link.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Urgency;

/// Beside a copy that is near its final pause, a turn lasts this share of the time that it has been so.
/// Short turns cost wake-ups, which a host can least afford when it is slow already.
const TURN_SHARE: u32 = 8;
const LONGEST_TURN: Duration = Duration::from_millis(5);
/// Beside a copy whose first round is about to end.
const BRIEF_TURN: Duration = Duration::from_millis(2);

/// The copies that may still send. Times count from any one moment.
#[derive(Debug, Default)]
pub struct Roster(BTreeMap<u128, Entry>);

#[derive(Clone, Copy, Debug)]
struct Entry {
    urgency: Urgency,
    /// A copy without one shares the link: it neither waits nor is waited for.
    deadline: Option<Duration>,
    insists_until: Duration,
    /// When it became more urgent than a first round, if it is.
    hurried_since: Option<Duration>,
    /// Its first round has taken its last batch.
    is_ending: bool,
}

impl Roster {
    /// Returns whether that ended its lease. Only a long copy's outlasts its first round.
    pub fn note(
        &mut self,
        owner: u128,
        urgency: Urgency,
        deadline: Option<Duration>,
        is_long: bool,
        now: Duration,
    ) -> bool {
        let keeps_lease = urgency == Urgency::Bulk || is_long && urgency != Urgency::Parked;
        let has_relented = !keeps_lease && self.relent(owner);
        let before = self.0.get(&owner).copied();
        let hurried_since = (urgency > Urgency::Bulk)
            .then(|| before.and_then(|entry| entry.hurried_since).unwrap_or(now));
        let fresh = Entry {
            urgency,
            deadline,
            insists_until: before.map_or(Duration::ZERO, |entry| entry.insists_until),
            hurried_since,
            is_ending: false,
        };
        self.0.insert(owner, before.filter(|entry| entry.urgency == urgency).unwrap_or(fresh));
        has_relented
    }

    pub fn note_last_batch(&mut self, owner: u128) {
        if let Some(entry) = self.0.get_mut(&owner) {
            entry.is_ending = entry.urgency == Urgency::Bulk;
        }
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

    /// How long the copy may keep the link at a time, if another must not wait long.
    pub fn longest_turn(&self, owner: u128, now: Duration) -> Option<Duration> {
        let others = self.0.iter().filter(|(other, _)| **other != owner);
        let turn = |entry: &Entry| match entry.hurried_since {
            Some(since) => Some(LONGEST_TURN.min(now.saturating_sub(since) / TURN_SHARE)),
            None => entry.is_ending.then_some(BRIEF_TURN),
        };
        others.filter_map(|(_, entry)| turn(entry)).min()
    }
}

fn is_earlier((one, ones): (u128, &Entry), (other, others): (u128, &Entry)) -> bool {
    ones.deadline.zip(others.deadline).is_some_and(|(a, b)| (a, one) < (b, other))
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHORT: bool = false;
    const LONG: bool = true;

    const fn s(seconds: u64) -> Duration {
        Duration::from_secs(seconds)
    }

    #[test]
    fn turns_are_short_only_beside_a_copy_that_is_near_its_end() {
        let mut roster = Roster::default();
        roster.note(1, Urgency::Bulk, None, SHORT, s(0));
        roster.note(2, Urgency::Bulk, None, SHORT, s(0));
        let turns = |roster: &Roster, at| [1, 2].map(|copy| roster.longest_turn(copy, at));
        assert_eq!(turns(&roster, s(1)), [None, None]);
        roster.note_last_batch(1);
        assert_eq!(turns(&roster, s(1)), [None, Some(BRIEF_TURN)]);
        roster.note(1, Urgency::Tail, None, SHORT, s(1));
        assert_eq!(turns(&roster, s(1)), [None, Some(s(0))]);
        roster.note(1, Urgency::FinalPause, None, SHORT, s(2));
        assert_eq!(turns(&roster, s(2)), [None, Some(LONGEST_TURN)]);
        roster.note(1, Urgency::Parked, None, SHORT, s(2));
        assert_eq!(turns(&roster, s(2)), [None, None]);
    }

    #[test]
    fn only_later_first_rounds_wait_and_only_while_an_earlier_one_insists() {
        let mut roster = Roster::default();
        for (copy, deadline) in [Some(s(9)), Some(s(10)), Some(s(10)), None].into_iter().enumerate()
        {
            roster.note(copy as u128, Urgency::Bulk, deadline, SHORT, s(0));
        }
        roster.note(4, Urgency::Tail, Some(s(20)), SHORT, s(0));
        roster.insist(1, s(4));
        roster.insist(3, s(8));
        assert_eq!([0, 1, 2, 3, 4].map(|copy| roster.waits_until(copy).as_secs()), [0, 0, 4, 0, 0]);
        assert!(roster.relent(1) && roster.waits_until(2).is_zero());
        roster.insist(1, s(5));
        assert!(roster.note(1, Urgency::Tail, Some(s(10)), SHORT, s(0)));
        assert!(roster.waits_until(2).is_zero());
        roster.insist(0, s(6));
        assert_eq!(roster.waits_until(2), s(6));
        roster.leave(0);
        assert!(roster.waits_until(2).is_zero());
    }

    #[test]
    fn a_long_copy_keeps_its_lease_unrenewed_until_it_is_parked() {
        let mut roster = Roster::default();
        roster.note(1, Urgency::Bulk, Some(s(9)), SHORT, s(0));
        roster.note(2, Urgency::Bulk, Some(s(10)), SHORT, s(0));
        roster.insist(1, s(5));
        for urgency in [Urgency::Tail, Urgency::FinalPause] {
            assert!(!roster.note(1, urgency, Some(s(9)), LONG, s(0)));
            roster.insist(1, s(6));
            assert_eq!(roster.waits_until(2), s(5));
        }
        assert!(roster.note(1, Urgency::Parked, Some(s(9)), LONG, s(0)));
        assert!(roster.waits_until(2).is_zero());
    }
}
