//! Finds the destinations and uplinks that carry far less than they should, and the sources that send nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stillpoint_handoff::Side;
use stillpoint_ledger::Revision;
use stillpoint_state::records::AttemptRecord;
use stillpoint_state::view::{HostEntry, Stored, View};
use tokio::time::Instant;

use super::dead_ends::DeadEnds;

/// A shorter copy says more of a moment than of its path.
const SHORTEST: Duration = Duration::from_secs(1);

/// Of what its path is known to carry, a copy gets less on a slow link, and on a crowded uplink.
const SLOW_SHARE: u64 = 4;
const CROWDED_SHARE: u64 = 2;

/// Links are often said to be faster than their hosts, so more than this must have been seen.
const BELIEVED_BYTES_S: u64 = 125_000_000;

/// Then the link gets another chance.
const REMEMBERED: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct Pace {
    /// The best that each source has reached.
    sources: Rates,
    hosts: Rates,
    /// Into each rack.
    uplinks: Rates,
    pub dead_ends: DeadEnds,
}

#[derive(Default)]
struct Rates(BTreeMap<String, Rate>);

#[derive(Clone, Copy)]
struct Rate {
    bytes_s: u64,
    seen: Instant,
    /// When it was first noted.
    since: Revision,
}

impl Rates {
    fn of(&self, name: &str, now: Instant) -> Option<Rate> {
        self.0.get(name).copied().filter(|rate| now < rate.seen + REMEMBERED)
    }

    fn note(&mut self, name: &str, bytes_s: Option<u64>, view: &View, now: Instant) {
        let since = self.of(name, now).map_or(view.revision, |old| old.since);
        match bytes_s {
            Some(bytes_s) => self.0.insert(name.to_owned(), Rate { bytes_s, seen: now, since }),
            None => self.0.remove(name),
        };
    }
}

impl Pace {
    /// One copy cannot tell a slow host from a slow uplink, so it counts against both.
    pub fn note_end(
        &mut self,
        view: &View,
        record: &Stored<AttemptRecord>,
        now: Instant,
    ) -> Option<()> {
        self.dead_ends.note_end(view, record, now);
        let (ticket, progress) = (record.ticket(), record.progress.as_ref()?);
        let (from, to) = (view.hosts.get(&ticket.from)?, view.hosts.get(&ticket.to)?);
        let bytes_s = progress.path_bytes_s?.max(1);
        let is_long = progress.sent_bytes / bytes_s >= SHORTEST.as_secs();
        let best = self.sources.of(&from.name, now).map_or(0, |best| best.bytes_s).max(bytes_s);
        self.sources.note(&from.name, Some(best), view, now);
        let expected =
            view.path_bytes_s(from, to).unwrap_or(u64::MAX).min(best.max(BELIEVED_BYTES_S));

        // What a link carried in all, if the other sources on it got as much.
        let in_all = |others: &mut dyn Iterator<Item = &AttemptRecord>| {
            let sources =
                others.filter(|it| it.decision.is_in_flight()).map(|it| &it.ticket().from);
            bytes_s.saturating_mul(BTreeSet::from_iter(sources.chain([&from.name])).len() as u64)
        };
        let arriving = view.attempts_of(to).filter(|it| it.ticket().to == to.name);
        let link = in_all(&mut arriving.map(|it| &it.record));
        let (mut outward, mut inward) = (0, None);
        for (rack, side) in view.racks_between(&from.name, &to.name) {
            let carried =
                in_all(&mut view.crossing(rack, side).map(|id| &view.attempts[&id].record));
            match side {
                Side::Source => outward = carried,
                Side::Destination => inward = Some((rack, carried)),
            }
        }
        let most = link.max(outward).max(inward.map_or(0, |(_, carried)| carried));
        let is_slow = most < expected / SLOW_SHARE;
        if is_long || !is_slow {
            self.hosts.note(&to.name, is_slow.then_some(link), view, now);
        }
        let (rack, carried) = inward.filter(|_| is_long)?;
        let is_crowded = carried > link && carried >= outward && link < expected / CROWDED_SHARE;
        let old = self.uplinks.of(rack, now).map(|old| old.bytes_s);
        // Once fewer cross it, they say only that it carries at least so much.
        if is_slow || is_crowded || old.is_some_and(|old| old < carried) {
            self.uplinks.note(rack, (is_slow || is_crowded).then_some(carried), view, now);
        }
        Some(())
    }

    /// As it was measured, if that is far below what it is said to be.
    pub fn link_bytes_s(&self, host: &HostEntry, now: Instant) -> Option<u64> {
        self.hosts.of(&host.name, now).map(|rate| rate.bytes_s).or(host.link_bytes_s())
    }

    pub fn slow_hosts(&self, now: Instant) -> impl Iterator<Item = &String> {
        self.hosts.0.keys().filter(move |name| self.hosts.of(name, now).is_some())
    }

    /// Into a rack, if that was found slow or crowded.
    pub fn inflow_bytes_s(&self, rack: &str, now: Instant) -> Option<u64> {
        self.uplinks.of(rack, now).map(|rate| rate.bytes_s)
    }

    /// When the path was last found worse than it had been planned as.
    pub fn slow_since(&self, view: &View, from: &str, to: &str, now: Instant) -> Option<Revision> {
        let racks = (!self.uplinks.0.is_empty()).then(|| view.racks_between(from, to));
        let entered = racks.into_iter().flatten().filter(|(_, side)| *side == Side::Destination);
        let uplink = entered.filter_map(|(rack, _)| self.uplinks.of(rack, now));
        uplink.chain(self.hosts.of(to, now)).map(|rate| rate.since).max()
    }

    pub fn forget_the_past(&mut self, now: Instant) {
        for rates in [&mut self.sources, &mut self.hosts, &mut self.uplinks] {
            rates.0.retain(|_, rate| now < rate.seen + REMEMBERED);
        }
    }
}
