//! How long a plan takes beside the others that need its seats, destinations and uplinks.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::domains::Domains;
use crate::evacuate::Plan;
use crate::fleet::Fleet;
use crate::links::ASSUMED_BYTES_S;

/// A rollout's limits on what happens at once.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct AtOnce {
    pub hosts: Option<u32>,
    pub canary: Option<u32>,
    /// Whether turns must leave room for the guests of a host that dies.
    pub leaves_room: bool,
    pub moves: Option<u32>,
    pub per_destination: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Shared {
    Seats,
    Destination(usize),
    OutOfRack(usize),
    IntoRack(usize),
}

#[derive(Clone, Debug, Default, Hash)]
pub struct Backlog {
    pub(crate) at_once: AtOnce,
    pub(crate) domains: Domains,
    /// How long a rehearsal waits once its canaries are back.
    pub(crate) soak: Option<Duration>,
    pub(crate) now: Duration,
    /// When each has carried all that it was given.
    free_at: BTreeMap<Shared, Duration>,
}

impl Backlog {
    fn wait_for(&self, shared: Shared) -> Duration {
        self.free_at.get(&shared).map_or(Duration::ZERO, |at| at.saturating_sub(self.now))
    }
}

impl Fleet {
    pub fn limit(&mut self, at_once: AtOnce) {
        self.backlog.at_once = at_once;
    }

    pub fn spread_over(&mut self, domains: Domains) {
        self.backlog.domains = domains;
    }

    pub fn soak_for(&mut self, soak: Option<Duration>) {
        self.backlog.soak = soak;
    }

    /// A copy that is under way or planned, and that later turns must share with.
    pub fn queue_copy(&mut self, from: usize, to: usize, bytes: u64) {
        for (shared, time) in self.claims(from, to, bytes) {
            let free_at = self.backlog.now + self.backlog.wait_for(shared) + time;
            self.backlog.free_at.insert(shared, free_at);
        }
    }

    pub fn queue(&mut self, plan: &Plan) {
        for step in &plan.steps {
            self.queue_copy(step.from, step.to, self.guests[step.guest].wire_bytes());
        }
    }

    /// Until the busiest of what the plan shares has carried its copies too.
    pub(crate) fn time_beside_others(&self, plan: &Plan) -> Duration {
        let mut ends = BTreeMap::new();
        for step in &plan.steps {
            for (shared, time) in
                self.claims(step.from, step.to, self.guests[step.guest].wire_bytes())
            {
                *ends.entry(shared).or_insert_with(|| self.backlog.wait_for(shared)) += time;
            }
        }
        ends.into_values().fold(plan.time, Duration::max)
    }

    /// For how long a copy would fill each thing that it shares.
    fn claims(
        &self,
        from: usize,
        to: usize,
        bytes: u64,
    ) -> impl Iterator<Item = (Shared, Duration)> + use<> {
        let (path, at_once) = (self.path_bytes_s(from, to), self.backlog.at_once);
        let times = |count: u32| path.saturating_mul(count.into());
        let link = self.hosts[to].link_bytes_s.unwrap_or(ASSUMED_BYTES_S.max(path));
        let link = at_once.per_destination.map_or(link, |count| link.min(times(count)));
        let uplink = |host| self.uplink_of(host).filter(|_| self.leaves_rack(from, to));
        let rates = [
            at_once.moves.map(|count| (Shared::Seats, times(count))),
            Some((Shared::Destination(to), link)),
            uplink(from).map(|(rack, rate)| (Shared::OutOfRack(rack), rate)),
            uplink(to).map(|(rack, rate)| (Shared::IntoRack(rack), rate)),
        ];
        let time = move |rate| Duration::from_micros(micros(bytes, rate));
        rates.into_iter().flatten().map(move |(shared, rate)| (shared, time(rate)))
    }
}

/// Sums of these do not overflow.
pub(crate) fn micros(bytes: u64, bytes_s: u64) -> u64 {
    (u128::from(bytes) * 1_000_000 / u128::from(bytes_s.max(1))).clamp(1, 1 << 44) as u64
}
