//! Where one guest goes. Only a sample of the hosts is weighed, unless none of those will do.

use std::collections::BTreeSet;

use crate::evacuate::{Plan, Step};
use crate::fleet::{Fleet, Standing};
use crate::refusal::Refusal;

/// Weighed from the top of each index, and from each list.
const FROM_AN_INDEX: usize = 6;
const FROM_A_LIST: usize = 64;

/// Tried for a guest that the sample has no place for.
pub(crate) const LAST_RESORT: usize = 2048;

/// A destination whose link has under this share of the source's link is slow.
const SLOW_SHARE: u64 = 3;

/// So is one that was found slow, unless the source is within this share of its rate.
const AS_SLOW: f64 = 0.75;

/// What a drain says of destinations.
#[derive(Clone, Debug, Default, Hash)]
pub struct Terms {
    pub preferred: BTreeSet<usize>,
    pub avoided: BTreeSet<usize>,
    /// Taken only if no other will do.
    pub shunned: BTreeSet<usize>,
    /// Taken only if no shunned one will do either, or for a guest that is desperate.
    pub last_resort: BTreeSet<usize>,
}

/// What decides between hosts that are otherwise as good.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Fit {
    /// A link that the source has to itself, and so the shortest night.
    Idlest,
    /// The most room, which spreads each size over all links.
    Loosest,
    /// The least room, which keeps large holes for large guests.
    Tightest,
}

impl Fleet {
    pub(crate) fn is_allowed(&self, host: usize, terms: &Terms) -> bool {
        self.hosts[host].standing != Standing::Closed && !terms.avoided.contains(&host)
    }

    /// Zero if nothing speaks against the host.
    fn dislike(&self, guest: usize, host: usize, terms: &Terms) -> u8 {
        let guest = &self.guests[guest];
        let is_suspect = guest.suspects.contains(&host);
        let is_near_one = self.leaves_rack(guest.host, host)
            && !self.rack_mates(host).is_empty()
            && guest.suspects.iter().any(|it| !self.leaves_rack(*it, host));
        let is_shunned = terms.shunned.contains(&host) || guest.shuns.contains(&host);
        let is_shunned = u8::from(is_shunned || is_suspect || is_near_one);
        let is_last = u8::from(terms.last_resort.contains(&host));
        let is_older = self.hosts[host].is_outdated && !self.hosts[guest.host].is_outdated;
        let worse =
            if guest.is_desperate { 2 * is_shunned + is_last } else { 2 * is_last + is_shunned };
        4 * worse + 2 * u8::from(is_suspect) + u8::from(is_older)
    }

    /// `earlier` are the steps that its source has so far, and `rest` the bytes that it has left.
    pub(crate) fn choose(
        &self,
        guest: usize,
        terms: &Terms,
        fit: Fit,
        earlier: &[Step],
        rest: u64,
    ) -> Option<usize> {
        let (from, bytes) = (self.guests[guest].host, self.guests[guest].bytes);
        let mut own: Vec<(usize, u64)> = Vec::new();
        for step in earlier.iter().rev().take(FROM_A_LIST) {
            match own.iter_mut().find(|(host, _)| *host == step.to) {
                Some((_, sum)) => *sum += self.guests[step.guest].wire_bytes(),
                None => own.push((step.to, self.guests[step.guest].wire_bytes())),
            }
        }
        // Its earlier moves take turns with these at its own link, so they crowd nobody.
        let sent = self.residents[from].iter().take(FROM_A_LIST).map(|it| &self.guests[*it]);
        let sent =
            Vec::from_iter(sent.filter_map(|it| Some((it.bound_for?, it.bytes + it.disks.bytes))));
        let source_rate = self.hosts[from].slow_bytes_s;
        let so_far = || own.iter().chain(&sent);
        let all_bytes = rest + so_far().map(|(_, bytes)| bytes).sum::<u64>();
        let has_a_slow_one = so_far().any(|(host, _)| self.hosts[*host].slow_bytes_s.is_some());
        let rank = |index: usize| {
            let host = &self.hosts[index];
            let own_bytes = own.iter().find(|(other, _)| *other == index).map(|(_, sum)| *sum);
            let dislike = self.dislike(guest, index, terms);
            let rate = host.slow_bytes_s.unwrap_or(self.path_bytes_s(index, index)).max(1);
            let crawls = rate < source_rate.unwrap_or(self.path_bytes_s(from, from)) / SLOW_SHARE;
            let was_found_slow = host.slow_bytes_s.is_some();
            let is_slower = source_rate.is_none_or(|own| (rate as f64) < own as f64 * AS_SLOW);
            let is_slow = crawls || was_found_slow && is_slower;
            let link_ms = || {
                let ours = so_far().filter(|(to, _)| *to == index).map(|(_, bytes)| bytes).sum();
                let is_shared = host.inbound_bytes > ours;
                // Sources that all used each slow host a little would only get in each other's way.
                let is_anothers = was_found_slow && ours == 0 && (is_shared || has_a_slow_one);
                let bytes = if is_anothers { all_bytes } else { self.guests[guest].wire_bytes() };
                match is_shared || is_slow {
                    true => (host.inbound_bytes + bytes) as f64 * 1e3 / rate as f64,
                    false => 0.0,
                }
            };
            let (busy, room) = match fit {
                Fit::Idlest if own_bytes.is_some() && !is_slow => (link_ms().ceil() as u64, 0),
                Fit::Idlest => {
                    let delay_ms = link_ms() + self.uplink_delay(from, index, rest) * 1e3;
                    (delay_ms.ceil() as u64, u64::MAX - host.free_bytes)
                }
                Fit::Loosest => (0, u64::MAX - host.free_bytes),
                Fit::Tightest => (0, host.free_bytes),
            };
            let is_lax = fit != Fit::Tightest;
            let is_other = is_lax && !terms.preferred.contains(&index);
            // A slow host is no better for being in the rack, nor a crawling one for being patched.
            let is_slow_mate = was_found_slow && is_slow && !self.rack_mates(from).is_empty();
            let leaves = is_lax && (self.leaves_rack(from, index) || is_slow_mate);
            let waits = host.is_waiting() || is_lax && was_found_slow && crawls;
            let busy = (busy, is_lax && was_found_slow);
            // One that takes the whole rest is worth changing to only at the start.
            let is_short = fit == Fit::Idlest && own.is_empty() && host.free_bytes < rest;
            let is_apart = fit == Fit::Idlest && room > 0 && host.keeper != self.hosts[from].keeper;
            (dislike, is_other, waits, leaves, busy, is_short, is_apart, room, index)
        };
        let best_of = |hosts: &mut dyn Iterator<Item = usize>| {
            let mut best = None;
            for host in hosts.filter(|host| *host != from && self.has_room(*host, bytes, terms)) {
                let rank = rank(host);
                if best.is_none_or(|best| rank < best) && self.check(guest, host).is_ok() {
                    best = Some(rank);
                }
            }
            best
        };
        // No other host can beat a link of its own that has nothing against it.
        let kept = best_of(&mut own.iter().map(|(host, _)| *host)).filter(|_| fit == Fit::Idlest);
        if let Some((0, is_other, false, false, (0, _), _, _, 0, host)) = kept
            && is_other == terms.preferred.is_empty()
        {
            return Some(host);
        }
        let sampled =
            own.iter().chain(&sent).map(|(host, _)| *host).chain(self.sample(guest, terms, fit));
        match best_of(&mut { sampled }) {
            Some((0, .., host)) => Some(host),
            sampled => {
                let wider = best_of(&mut self.all_with_room(guest));
                wider.into_iter().chain(sampled).min().map(|(.., host)| host)
            }
        }
    }

    /// Whether other choices might have had another outcome: a refusal is not proved, or the plan,
    /// which is applied, must make room or leaves none for another guest like one of its own.
    pub fn is_tight(&self, outcome: Result<&Plan, &Vec<Refusal>>, terms: &Terms) -> bool {
        let has_spare = |step: &Step| {
            let mut hosts = [step.to].into_iter().chain(self.all_with_room(step.guest));
            hosts.any(|host| self.is_allowed(host, terms) && self.check(step.guest, host).is_ok())
        };
        match outcome {
            Ok(plan) => !plan.steps.iter().all(|step| step.from == plan.host && has_spare(step)),
            Err(refusals) => !refusals.iter().all(Refusal::is_proved),
        }
    }

    fn has_room(&self, host: usize, bytes: u64, terms: &Terms) -> bool {
        self.hosts[host].free_bytes >= bytes && self.is_allowed(host, terms)
    }

    fn sample(&self, guest: usize, terms: &Terms, fit: Fit) -> impl Iterator<Item = usize> {
        let (from, bytes) = (self.guests[guest].host, self.guests[guest].bytes);
        let usable = move |host: &usize| self.has_room(*host, bytes, terms);
        // Each source enters a list at a place of its own, so that they do not all meet.
        let mates = self.rack_mates(from);
        let (before, after) = mates.split_at(mates.partition_point(|host| *host < from));
        let mates = after.iter().chain(before).copied().take(LAST_RESORT).filter(usable);
        let start = from.wrapping_mul(0x9e37_79b9) % self.hosts.len();
        let preferred = terms.preferred.range(start..).chain(terms.preferred.range(..start));
        let preferred = preferred.copied().take(LAST_RESORT).filter(usable);
        let indexed = [false, true].into_iter().flat_map(move |waits| {
            let mut by_room = self.by_room.range((waits, bytes, 0)..=(waits, u64::MAX, usize::MAX));
            let by_room = std::iter::from_fn(move || match fit {
                Fit::Tightest => by_room.next(),
                _ => by_room.next_back(),
            });
            let [by_load, slow] = [false, true].map(|is_slow| {
                let kind = (waits, is_slow);
                let idlest = self.by_load.range((kind, 0, std::cmp::Reverse(u64::MAX), 0, 0)..);
                let idlest = idlest.take_while(move |(its, ..)| *its == kind);
                idlest.map(|(.., host)| *host).take(FROM_A_LIST).filter(usable)
            });
            let by_room = by_room.map(|(.., host)| *host).take(FROM_A_LIST).filter(usable);
            let is_beside = move |host: &usize| self.hosts[*host].keeper == self.hosts[from].keeper;
            let beside = by_load.clone().find(is_beside);
            let by_load = by_load.take(FROM_AN_INDEX).chain(slow.take(FROM_AN_INDEX));
            by_room.take(FROM_AN_INDEX).chain(by_load).chain(beside)
        });
        mates.take(FROM_A_LIST).chain(preferred.take(FROM_A_LIST)).chain(indexed)
    }

    fn all_with_room(&self, guest: usize) -> Box<dyn Iterator<Item = usize> + '_> {
        if let Some(labelled) = self.labelled_for(guest) {
            return Box::new(labelled.iter().copied());
        }
        let bytes = self.guests[guest].bytes;
        let ranges = [false, true]
            .map(|waits| self.by_room.range((waits, bytes, 0)..=(waits, u64::MAX, usize::MAX)));
        Box::new(ranges.into_iter().flatten().map(|(.., host)| *host))
    }
}
