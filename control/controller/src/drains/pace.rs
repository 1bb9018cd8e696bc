//! Finds the hosts and uplinks that carry far less than they should.
//!
//! A host says itself that it stalls. A slow copy does not say which end is at fault, so at first
//! only its source avoids that destination. If the source is faster elsewhere, the destination is
//! slow for all. If it is as slow to two others, the source is. Every controller reads the same
//! attempts in the ledger, and so finds the same.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stillpoint_handoff::Side;
use stillpoint_ledger::Revision;
use stillpoint_protocol::RunningCopy;
use stillpoint_state::records::AttemptRecord;
use stillpoint_state::view::{HostEntry, Stored, View};
use tokio::time::Instant;

use super::arrivals::Arrivals;
use super::dead_ends::DeadEnds;
use super::stalling::Stalling;

/// A shorter copy says more of a moment than of its path.
const SHORTEST: Duration = Duration::from_secs(1);

/// A copy is slow if it gets under this share of what its path should carry, and crawls under that.
const SLOW_SHARE: u64 = 2;
const CRAWLING_SHARE: u64 = 4;

/// Links are often said to be faster than their hosts, so more than this must have been seen.
const BELIEVED_BYTES_S: u64 = 125_000_000;

/// A source that is slow to so many destinations is slow itself.
const TRIALS: usize = 3;

/// Then the link gets another chance.
const REMEMBERED: Duration = Duration::from_secs(120);

/// A slow destination may get no copy that could clear it. So it is tried again after this, and
/// after twice as long each time that it is still slow.
const FIRST_PROBATION: Duration = Duration::from_secs(10);
const LONGEST_PROBATION: Duration = Duration::from_secs(640);

#[derive(Default)]
pub struct Pace {
    /// The best that each source has reached.
    best: Rates,
    /// For each source, the destinations to which it has been slow.
    suspects: BTreeMap<String, Rates>,
    sources: Rates,
    destinations: Rates,
    /// Into each rack.
    uplinks: Rates,
    arrivals: Arrivals,
    stalling: Stalling,
    pub dead_ends: DeadEnds,
}

#[derive(Default)]
struct Rates(BTreeMap<String, Rate>);

#[derive(Clone, Copy)]
struct Rate {
    bytes_s: u64,
    seen: Instant,
    lasts: Duration,
    /// When it was first noted.
    since: Revision,
}

impl Rates {
    fn of(&self, name: &str, now: Instant) -> Option<Rate> {
        self.0.get(name).copied().filter(|rate| now < rate.seen + rate.lasts)
    }

    fn all(&self, now: Instant) -> impl Iterator<Item = (&String, &Rate)> {
        self.0.iter().filter(move |(_, rate)| now < rate.seen + rate.lasts)
    }

    fn note(&mut self, name: &str, bytes_s: u64, view: &View, now: Instant) {
        let since = self.of(name, now).map_or(view.revision, |old| old.since);
        self.0.insert(name.to_owned(), Rate { bytes_s, seen: now, lasts: REMEMBERED, since });
    }

    fn put_on_probation(&mut self, name: &str, bytes_s: u64, view: &View, now: Instant) {
        let (lasts, since) = match self.0.get(name) {
            Some(old) if now < old.seen + old.lasts => (old.lasts, old.since),
            Some(old) => (LONGEST_PROBATION.min(old.lasts * 2), view.revision),
            None => (FIRST_PROBATION, view.revision),
        };
        self.0.insert(name.to_owned(), Rate { bytes_s, seen: now, lasts, since });
    }

    fn forget_the_past(&mut self, now: Instant) {
        self.0.retain(|_, rate| now < rate.seen + REMEMBERED.max(rate.lasts * 2));
    }
}

/// What one copy has measured, beside what it should have. All are in bytes a second.
pub struct Reading<'v> {
    from: &'v HostEntry,
    to: &'v HostEntry,
    bytes_s: u64,
    is_long: bool,
    /// How many the source is sending. They may share whatever holds this one back.
    pub copies: u64,
    /// Between healthy hosts, and from this source as it is.
    healthy: u64,
    pub expected: u64,
    /// What each link carried in all, if the other sources on it got as much. An uplink that another
    /// copy has crossed well meanwhile explains nothing, and is left out.
    link: u64,
    outward: u64,
    inward: Option<(&'v str, u64)>,
}

impl Reading<'_> {
    fn most(&self) -> u64 {
        self.link.max(self.outward).max(self.inward.map_or(0, |(_, carried)| carried))
    }

    fn is_slow(&self) -> bool {
        self.is_long && self.most().saturating_mul(self.copies) < self.expected / SLOW_SHARE
    }

    pub fn crawls(&self) -> bool {
        self.is_slow() && self.most() < self.expected / CRAWLING_SHARE
    }

    fn went_well(&self) -> bool {
        self.bytes_s >= self.healthy / SLOW_SHARE
    }
}

impl Pace {
    pub fn read<'v>(
        &self,
        view: &'v View,
        record: &'v Stored<AttemptRecord>,
        copy: RunningCopy,
        now: Instant,
    ) -> Option<Reading<'v>> {
        let (ticket, bytes_s) = (record.ticket(), copy.path_bytes_s.max(1));
        let (from, to) = (view.hosts.get(&ticket.from)?, view.hosts.get(&ticket.to)?);
        let best = self.best.of(&from.name, now).map_or(0, |best| best.bytes_s).max(bytes_s);
        let healthy =
            view.path_bytes_s(from, to).unwrap_or(u64::MAX).min(best.max(BELIEVED_BYTES_S));
        // A host that waits for cores loses more than that time: it also works less efficiently.
        let awake = from.lost_percent().map(|lost| healthy / 200 * u64::from(100 - lost));
        let own = awake.into_iter().chain(self.sent_bytes_s(from, now));

        let in_all = |others: &mut dyn Iterator<Item = &'v AttemptRecord>, ended: &[&String]| {
            let sending =
                others.filter(|it| it.decision.is_in_flight()).map(|it| &it.ticket().from);
            let mut sources = BTreeSet::from_iter(ended.iter().copied());
            sending.chain([&from.name]).for_each(|name| _ = sources.insert(name));
            bytes_s.saturating_mul(sources.len() as u64)
        };
        let arriving = view.attempts_of(to).filter(|it| it.ticket().to == to.name);
        let ended = Vec::from_iter(self.arrivals.sources_since(&to.name, record.since));
        let link = in_all(&mut arriving.map(|it| &it.record), &ended);
        let (mut outward, mut inward) = (0, None);
        for (rack, side) in view.racks_between(&from.name, &to.name) {
            let mut crossing = view.crossing(rack, side).map(|id| &view.attempts[&id].record);
            match side {
                _ if bytes_s < healthy / SLOW_SHARE
                    && self.arrivals.crossed_well_since(rack, side, record.since) => {}
                Side::Source => outward = in_all(&mut crossing, &[]),
                Side::Destination => inward = Some((rack, in_all(&mut crossing, &[]))),
            }
        }
        let (is_long, expected) = (copy.time() >= SHORTEST, own.fold(healthy, u64::min));
        let others = view.attempts_of(from).filter(|it| it.decision.is_in_flight());
        let others =
            others.map(|it| it.ticket()).filter(|it| it.from == from.name && *it != ticket);
        let copies = 1 + others.count() as u64;
        Some(Reading {
            from,
            to,
            bytes_s,
            is_long,
            copies,
            healthy,
            expected,
            link,
            outward,
            inward,
        })
    }

    /// Whether the other controllers should hear of a copy before it ends.
    pub fn is_news(&self, reading: &Reading, now: Instant) -> bool {
        let has_suspects = || self.suspects_of(&reading.from.name, now).next().is_some();
        reading.is_slow() || reading.is_long && reading.went_well() && has_suspects()
    }

    /// By its recorded figures, which can outlast what was concluded from them.
    pub fn was_slow(&self, view: &View, record: &Stored<AttemptRecord>, now: Instant) -> bool {
        let copy =
            record.progress.as_ref().and_then(|it| RunningCopy::of(record.ticket().attempt, it));
        copy.and_then(|copy| self.read(view, record, copy, now)).is_some_and(|it| it.is_slow())
    }

    /// An attempt may be noted while it runs, at its verdict, and when it settles.
    pub fn note(
        &mut self,
        view: &View,
        record: &Stored<AttemptRecord>,
        now: Instant,
    ) -> Option<()> {
        let copy = RunningCopy::of(record.ticket().attempt, record.progress.as_ref()?)?;
        // What an aborted one sent in a moment may only have filled buffers.
        let reading =
            self.read(view, record, copy, now).filter(|it| it.is_long || record.has_moved())?;
        let Reading { from, to, bytes_s, .. } = reading;
        let best = self.best.of(&from.name, now).map_or(0, |best| best.bytes_s);
        self.best.note(&from.name, best.max(bytes_s), view, now);
        self.arrivals.note(view, record, reading.went_well(), now);
        if reading.went_well() {
            self.sources.0.remove(&from.name);
        }
        if reading.most() >= reading.healthy / SLOW_SHARE {
            self.destinations.0.remove(&to.name);
            self.suspects.get_mut(&from.name).map(|suspects| suspects.0.remove(&to.name));
        }
        self.note_uplink(view, &reading, now);
        if reading.went_well() {
            self.blame_suspects(view, &from.name, now);
        }
        if to.lost_percent().is_some() {
            if reading.expected == reading.healthy {
                let share = reading.most() as f64 / reading.healthy.max(1) as f64;
                self.stalling.note(view, to, share, reading.copies);
            }
        } else if reading.is_slow() {
            self.suspect(view, &reading, now);
        }
        Some(())
    }

    fn note_uplink(&mut self, view: &View, reading: &Reading, now: Instant) {
        let Reading { to, is_long, expected, link, outward, inward, .. } = *reading;
        let Some((rack, carried)) = inward.filter(|_| is_long) else { return };
        let is_crowded = carried > link && carried >= outward && link < expected / SLOW_SHARE;
        if is_crowded && to.lost_percent().is_none() {
            self.uplinks.note(rack, carried, view, now);
        // Once fewer cross it, they say only that it carries at least so much.
        } else if self.uplinks.of(rack, now).is_some_and(|old| old.bytes_s < carried)
            && !reading.is_slow()
        {
            self.uplinks.0.remove(rack);
        }
    }

    /// For a source that has been fast elsewhere. One copy cannot tell a slow
    /// host from a slow uplink, so it counts against both.
    fn blame_suspects(&mut self, view: &View, from: &str, now: Instant) {
        let Some(suspects) = self.suspects.remove(from) else { return };
        for (name, rate) in suspects.all(now) {
            if self.arrivals.went_well_since(name, rate.seen) || view.stalling.contains(name) {
                continue;
            }
            self.destinations.put_on_probation(name, rate.bytes_s, view, now);
            for (rack, side) in view.racks_between(from, name) {
                if side == Side::Destination
                    && !self.arrivals.crossed_well_since(rack, side, rate.seen)
                {
                    self.uplinks.note(rack, rate.bytes_s, view, now);
                }
            }
        }
    }

    fn suspect(&mut self, view: &View, reading: &Reading, now: Instant) {
        let Reading { from, to, copies, .. } = *reading;
        let link = reading.link.saturating_mul(copies);
        if self.destinations.of(&to.name, now).is_some() {
            return self.destinations.put_on_probation(&to.name, link, view, now);
        }
        let suspects = self.suspects.entry(from.name.clone()).or_default();
        suspects.note(&to.name, link, view, now);
        if suspects.all(now).count() >= TRIALS {
            self.suspects.remove(&from.name);
            self.sources.note(&from.name, reading.bytes_s.saturating_mul(copies), view, now);
        }
    }

    /// Call it when the host's record has changed.
    pub fn note_host(&mut self, host: &HostEntry) {
        self.stalling.note_host(host);
        // Its stalls explain the rate, which must not outlast them.
        if host.lost_percent().is_some() {
            self.destinations.0.remove(&host.name);
        }
    }

    /// What it takes in, if that was found far below what it should.
    pub fn received_bytes_s(&self, host: &HostEntry, now: Instant) -> Option<u64> {
        self.destinations.of(&host.name, now).map(|rate| rate.bytes_s)
    }

    /// The same for what it sends.
    pub fn sent_bytes_s(&self, host: &HostEntry, now: Instant) -> Option<u64> {
        self.sources.of(&host.name, now).map(|rate| rate.bytes_s)
    }

    /// As it was measured, if that is far below what it is said to be.
    pub fn link_bytes_s(&self, host: &HostEntry, now: Instant) -> Option<u64> {
        self.received_bytes_s(host, now).or(host.link_bytes_s())
    }

    /// The rate to expect of a host that stalls, or has been found slow in its present part.
    pub fn slow_bytes_s(&self, host: &HostEntry, now: Instant) -> Option<u64> {
        let measured = match host.drain() {
            Some(_) => self.sent_bytes_s(host, now),
            None => self.received_bytes_s(host, now),
        };
        measured.into_iter().chain(self.stalling.bytes_s(host)).min()
    }

    /// Those that copies have shown to be slow.
    pub fn slow_hosts(&self, now: Instant) -> impl Iterator<Item = &String> {
        self.destinations.all(now).chain(self.sources.all(now)).map(|(name, _)| name)
    }

    pub fn suspects_of(&self, source: &str, now: Instant) -> impl Iterator<Item = (&String, u64)> {
        let suspects = self.suspects.get(source).into_iter().flat_map(move |it| it.all(now));
        suspects.map(|(name, rate)| (name, rate.bytes_s))
    }

    /// Whether anything may be slow at all.
    pub fn has_findings(&self, view: &View) -> bool {
        let counts = [self.sources.0.len(), self.destinations.0.len(), self.suspects.len()];
        counts != [0; 3] || !view.stalling.is_empty()
    }

    /// Into a rack, if that was found slow or crowded.
    pub fn inflow_bytes_s(&self, rack: &str, now: Instant) -> Option<u64> {
        self.uplinks.of(rack, now).map(|rate| rate.bytes_s)
    }

    /// When the destination was last found worse for this source than it had been planned as.
    pub fn host_slow_since(
        &self,
        view: &View,
        from: &str,
        to: &str,
        now: Instant,
    ) -> Option<Revision> {
        let suspected = self.suspects.get(from).and_then(|it| it.of(to, now));
        let rates = suspected.into_iter().chain(self.destinations.of(to, now));
        rates.map(|rate| rate.since).chain(self.stalling.since(view, from, to)).max()
    }

    /// The same for the whole path.
    pub fn slow_since(&self, view: &View, from: &str, to: &str, now: Instant) -> Option<Revision> {
        let racks = (!self.uplinks.0.is_empty()).then(|| view.racks_between(from, to));
        let entered = racks.into_iter().flatten().filter(|(_, side)| *side == Side::Destination);
        let uplink = entered.filter_map(|(rack, _)| self.uplinks.of(rack, now));
        uplink.map(|rate| rate.since).chain(self.host_slow_since(view, from, to, now)).max()
    }

    pub fn forget_the_past(&mut self, now: Instant) {
        let all = [&mut self.best, &mut self.sources, &mut self.destinations, &mut self.uplinks];
        all.into_iter().chain(self.suspects.values_mut()).for_each(|it| it.forget_the_past(now));
        self.suspects.retain(|_, suspects| !suspects.0.is_empty());
        self.arrivals.retain(|seen| now < seen + REMEMBERED);
    }
}
