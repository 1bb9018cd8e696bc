//! Shares one direction of a host's link, a slice at a time.
//!
//! Nobody owns the link. Each slice that is ready to go makes a claim, and whenever the rate allows
//! one, the best claim goes. So the copy with the earliest deadline gets the full rate, and whatever
//! it leaves unused, in its last rounds or when it stalls, falls to the next at once.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Layout, PAGE_BYTES, burst_bytes};

const LONGEST_DEBT: Duration = Duration::from_millis(100);

/// A more urgent claim always goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Urgency {
    /// It could finish, but has long been waiting for something else.
    Parked,
    /// The first round.
    Bulk,
    /// A later round, or a guest under a dirty limit.
    Tail,
    FinalPause,
}

#[derive(Clone, Copy, Debug)]
pub struct Claim {
    /// Names the copy that it belongs to.
    pub owner: u128,
    pub urgency: Urgency,
    /// Among equally urgent claims, those with a later deadline wait. One without takes turns with
    /// the others.
    pub deadline: Option<Duration>,
    pub bytes: u64,
    /// The kernel will spread the bytes out at the link's rate, so they may exceed a burst.
    pub is_paced: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClaimId(u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    /// The claim is paid for and has left the queue.
    Go(ClaimId),
    /// The best claim can go at this time.
    Wait(ClaimId, Duration),
    Idle,
}

/// Times count from any one moment.
#[derive(Debug)]
pub struct Schedule {
    bytes_s: u64,
    /// How far `busy_until` may run ahead of the present.
    burst: Duration,
    /// Whether bytes are counted after they have crossed.
    looks_back: bool,
    /// When a wire at exactly the rate would have carried all that was let through.
    busy_until: Duration,
    /// The copy whose paced bytes were the last to go. One more claim may queue behind those.
    paced_last: Option<u128>,
    /// Oldest first.
    claims: Vec<(ClaimId, Claim)>,
    issued: u64,
}

impl Schedule {
    /// For what a host is about to send.
    pub fn outgoing(bytes_s: u64) -> Self {
        let bytes_s = bytes_s.max(1);
        Self {
            bytes_s,
            // The rest of the burst is left for what `charge` lets through.
            burst: time_for(burst_bytes(bytes_s) - 1024, bytes_s),
            looks_back: false,
            busy_until: Duration::ZERO,
            paced_last: None,
            claims: Vec::new(),
            issued: 0,
        }
    }

    /// For what a host has received, and will confirm when the link would have carried it.
    pub fn incoming(bytes_s: u64) -> Self {
        Self { looks_back: true, ..Self::outgoing(bytes_s) }
    }

    /// Goes on at another rate, with the claims that wait. A long debt at the old rate is forgiven.
    pub fn set_rate(&mut self, bytes_s: u64, now: Duration) {
        let Self { bytes_s, burst, .. } = Self::outgoing(bytes_s);
        let busy_until = self.busy_until.min(now + LONGEST_DEBT);
        (self.bytes_s, self.burst, self.busy_until) = (bytes_s, burst, busy_until);
    }

    pub fn claim(&mut self, claim: Claim) -> ClaimId {
        self.issued += 1;
        self.claims.push((ClaimId(self.issued), claim));
        ClaimId(self.issued)
    }

    pub fn withdraw(&mut self, id: ClaimId) {
        self.claims.retain(|(other, _)| *other != id);
    }

    /// Changes the urgency of the claims that `owner` has waiting.
    pub fn rerank(&mut self, owner: u128, urgency: Urgency) {
        for (_, claim) in self.claims.iter_mut().filter(|(_, claim)| claim.owner == owner) {
            claim.urgency = urgency;
        }
    }

    /// Counts a few bytes that cannot wait, such as an acknowledgement. Later claims pay for them.
    pub fn charge(&mut self, bytes: u64, now: Duration) {
        // The link is not idle while a claim waits, but carries that claim's bytes.
        match self.looks_back && !self.claims.is_empty() {
            true => self.busy_until += time_for(bytes, self.bytes_s),
            false => self.carry(bytes, now),
        }
    }

    fn carry(&mut self, bytes: u64, now: Duration) {
        let took = time_for(bytes, self.bytes_s);
        let began = if self.looks_back { now.saturating_sub(took) } else { now };
        self.busy_until = self.busy_until.max(began) + took;
    }

    /// Counts `bytes` if the rate allows them at once.
    pub fn charge_if_free(&mut self, bytes: u64, now: Duration) -> bool {
        let is_free = self.due(bytes) <= now;
        if is_free {
            self.charge(bytes, now);
        }
        is_free
    }

    /// Call it after every change, and at the time that it last gave, until it no longer says `Go`.
    pub fn turn(&mut self, now: Duration) -> Turn {
        let Some(index) = self.best() else { return Turn::Idle };
        let (id, claim) = self.claims[index];
        let due = self.due_for(&claim, 0);
        if due > now {
            return Turn::Wait(id, due);
        }
        self.claims.remove(index);
        self.carry(claim.bytes, now);
        self.paced_last = claim.is_paced.then_some(claim.owner);
        Turn::Go(id)
    }

    /// The best claim and the further ones of its copy, with the times at which they will be due.
    pub fn upcoming(&self) -> impl Iterator<Item = (ClaimId, Duration)> {
        let claims = &self.claims[self.best().unwrap_or_default()..];
        let of_one_copy = claims.iter().filter(move |(_, claim)| claim.owner == claims[0].1.owner);
        of_one_copy.scan(0, |ahead, (id, claim)| {
            Some((*id, self.due_for(claim, std::mem::replace(ahead, *ahead + claim.bytes))))
        })
    }

    /// When `claim` may go, if so many bytes are `ahead` of it.
    fn due_for(&self, claim: &Claim, ahead: u64) -> Duration {
        let free_at = self.busy_until + time_for(ahead, self.bytes_s);
        let in_a_burst = self.due(ahead + claim.bytes);
        match claim.is_paced {
            false => in_a_burst,
            true if self.paced_last != Some(claim.owner) => in_a_burst.min(free_at),
            true => in_a_burst.min(free_at.saturating_sub(time_for(claim.bytes, self.bytes_s))),
        }
    }

    fn due(&self, bytes: u64) -> Duration {
        (self.busy_until + time_for(bytes, self.bytes_s)).saturating_sub(self.burst)
    }

    fn best(&self) -> Option<usize> {
        let claims = || self.claims.iter().map(|(_, claim)| claim);
        let urgency = claims().map(|claim| claim.urgency).max()?;
        let rivals = claims().filter(|claim| claim.urgency == urgency);
        let earliest = rivals.filter_map(|claim| claim.deadline).min();
        claims().position(|claim| {
            claim.urgency == urgency && (claim.deadline.is_none() || claim.deadline == earliest)
        })
    }
}

fn time_for(bytes: u64, bytes_s: u64) -> Duration {
    Duration::from_nanos(bytes.saturating_mul(1_000_000_000).div_ceil(bytes_s))
}

/// Tells whether more than one host is sending to this one.
///
/// A lone sender whose link is no faster has already kept to this link's limit. Pacing its bytes
/// again would turn each moment in which the receiver is late to read them into lost rate.
#[derive(Debug)]
pub struct Crowding {
    memory: Duration,
    last: Option<(String, Duration)>,
    crowded_until: Duration,
}

impl Crowding {
    pub fn new(bytes_s: u64) -> Self {
        let bytes_s = bytes_s.max(1);
        // A sender is heard once for each batch.
        let batch = Layout::new(Some(bytes_s), 0, 1).batch_pages * PAGE_BYTES;
        let memory = time_for((20 * burst_bytes(bytes_s)).max(4 * batch as u64), bytes_s);
        Self { memory, last: None, crowded_until: Duration::ZERO }
    }

    /// Notes bytes from `sender`, and returns whether it has the link to itself.
    pub fn is_alone(&mut self, sender: &str, now: Duration) -> bool {
        match &mut self.last {
            Some((last, heard)) if last == sender => *heard = now,
            last => {
                if last.as_ref().is_some_and(|(_, heard)| now < *heard + self.memory) {
                    self.crowded_until = now + self.memory;
                }
                *last = Some((sender.into(), now));
            }
        }
        now >= self.crowded_until
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn claim(owner: u128, urgency: Urgency, deadline_s: Option<u64>) -> Claim {
        Claim {
            owner,
            urgency,
            deadline: deadline_s.map(Duration::from_secs),
            bytes: 8000,
            is_paced: false,
        }
    }

    /// The owners of the first slices, when each copy claims again as soon as it has gone.
    fn order(copies: &[Claim], slices: usize) -> Vec<u128> {
        let (mut schedule, mut now) = (Schedule::outgoing(1_000_000), Duration::ZERO);
        let mut ids: Vec<_> = copies.iter().map(|copy| schedule.claim(*copy)).collect();
        let mut owners = Vec::new();
        while owners.len() < slices {
            match schedule.turn(now) {
                Turn::Go(id) => {
                    let index = ids.iter().position(|other| *other == id).unwrap();
                    owners.push(copies[index].owner);
                    ids[index] = schedule.claim(copies[index]);
                }
                Turn::Wait(_, due) => now = due,
                Turn::Idle => unreachable!(),
            }
        }
        owners
    }

    #[test]
    fn the_earliest_deadline_gets_the_whole_link() {
        let copies = [claim(1, Urgency::Bulk, Some(9)), claim(2, Urgency::Bulk, Some(5))];
        assert_eq!(order(&copies, 4), [2; 4]);
    }

    #[test]
    fn a_final_pause_goes_before_everything() {
        let copies = [claim(1, Urgency::Tail, Some(1)), claim(2, Urgency::FinalPause, Some(5))];
        assert_eq!(order(&copies, 4), [2; 4]);
    }

    #[test]
    fn copies_that_share_take_turns_with_the_leader() {
        let deadlines = [None, Some(9), Some(5), None].into_iter().zip(1..);
        let copies: Vec<_> = deadlines.map(|(at, owner)| claim(owner, Urgency::Bulk, at)).collect();
        assert_eq!(order(&copies, 6), [1, 3, 4, 1, 3, 4]);
    }

    #[test]
    fn a_waiting_claim_follows_its_owners_urgency() {
        let mut schedule = Schedule::outgoing(1_000_000);
        schedule.claim(claim(1, Urgency::Bulk, Some(1)));
        let parked = schedule.claim(claim(2, Urgency::Parked, Some(2)));
        schedule.rerank(2, Urgency::Tail);
        assert_eq!(schedule.turn(Duration::ZERO), Turn::Go(parked));
    }

    #[test]
    fn small_frames_delay_a_waiting_claim_only_by_their_own_time() {
        let (mut schedule, ms) = (Schedule::incoming(1_000_000), Duration::from_millis);
        let id = schedule.claim(Claim { bytes: 1_000_000, ..claim(1, Urgency::Bulk, None) });
        (1..5).for_each(|beat| schedule.charge(1000, ms(200 * beat)));
        assert!(matches!(schedule.turn(ms(900)), Turn::Wait(..)));
        assert_eq!(schedule.turn(ms(1004)), Turn::Go(id));
    }

    #[test]
    fn a_second_sender_crowds_the_link_until_it_has_been_quiet_for_a_while() {
        let (mut crowding, ms) = (Crowding::new(1_000_000_000), Duration::from_millis);
        assert!(crowding.is_alone("a", ms(0)));
        assert!(!crowding.is_alone("b", ms(1)));
        assert!(!crowding.is_alone("a", ms(2)));
        assert!(!crowding.is_alone("a", ms(21)));
        assert!(crowding.is_alone("a", ms(22)));
    }

    proptest! {
        #[test]
        fn no_period_carries_more_than_the_rate_and_one_burst(
            bytes_s in 100_000u64..20_000_000_000,
            slices in prop::collection::vec((1u64..=75, 0u64..3000), 1..60),
        ) {
            let (mut schedule, mut now, mut gone) = (Schedule::outgoing(bytes_s), Duration::ZERO, vec![]);
            for (percent, idle_us) in slices {
                let bytes = burst_bytes(bytes_s) * percent / 100;
                now += Duration::from_micros(idle_us.saturating_sub(1500));
                schedule.claim(Claim { bytes, ..claim(1, Urgency::FinalPause, None) });
                while let Turn::Wait(_, due) = schedule.turn(now) {
                    now = due;
                }
                gone.push((now, bytes));
            }
            for (first, (from, _)) in gone.iter().enumerate() {
                let mut total = 0;
                for (until, bytes) in &gone[first..] {
                    total += bytes;
                    let at_the_rate = (*until - *from).as_secs_f64() * bytes_s as f64;
                    prop_assert!(total <= at_the_rate as u64 + burst_bytes(bytes_s));
                }
            }
        }
    }
}
