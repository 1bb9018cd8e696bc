//! Drains of small, nearly full fleets, against the best schedule that exhaustive search finds.
//! The planner and the choice of steps are the real ones, and only the wires are a model.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::time::Duration;

use stillpoint_protocol::Entropy;
use stillpoint_state::records::AttemptRecord;

use super::*;
use crate::drains::setbacks::Setbacks;

/// More take the search gigabytes.
const MAX_GUESTS: usize = 10;

/// Sizes are in GiB, and every link carries one a second.
#[derive(Debug)]
struct Small {
    memories: Vec<u64>,
    /// Each one's host and size.
    guests: Vec<(usize, u64)>,
    /// The first so many hosts.
    drained: usize,
    deadline: Duration,
}

/// Where each guest is, and the copies under way: the seconds left, the guest and its destination.
type Moment = (Vec<usize>, BTreeSet<(u64, usize, usize)>);

impl Small {
    /// The hosts that stay are unequal, and would end 90 to 98% full.
    fn random(seed: u64) -> Self {
        let dice = Entropy::seeded(seed);
        let within = |low: u64, high: u64| low + dice.draw::<u64>() % (high - low + 1);
        let hosts = within(3, 5) as usize;
        let drained = within(1, hosts as u64 - 2) as usize;
        let memories = Vec::from_iter((0..hosts).map(|_| 16 * within(2, 5)));
        let mut left = memories[drained..].iter().sum::<u64>() * within(90, 98) / 100;
        let (mut free, mut guests) = (memories.clone(), Vec::new());
        while left > 0 {
            let host = within(0, hosts as u64 - 1) as usize;
            let size = within(4, 32).min(left).min(free[host]);
            (left, free[host]) = (left - size, free[host] - size);
            guests.extend((size > 0).then_some((host, size)));
        }
        // The first is too short for two of the largest on one link.
        let largest = guests.iter().map(|(_, size)| *size).max().unwrap();
        let deadline = Duration::from_secs(largest * [3, 40][within(0, 1) as usize]) / 2;
        Self { memories, guests, drained, deadline }
    }

    fn start(&self) -> Vec<usize> {
        self.guests.iter().map(|(host, _)| *host).collect()
    }

    /// Over all schedules of single moves, in which a link carries one copy each way at a time.
    fn best_seconds(&self) -> Option<u64> {
        let size = |guest: usize| self.guests[guest].1;
        let at_least = |(places, copies): &Moment| {
            let time =
                |guest| copies.iter().find(|it| it.1 == guest).map_or(size(guest), |it| it.0);
            let on = |host| (0..places.len()).filter(move |guest| places[*guest] == host);
            (0..self.drained).map(|host| on(host).map(time).sum::<u64>()).max().unwrap()
        };
        let mut seen = BTreeSet::new();
        let mut frontier = BinaryHeap::from([(Reverse(0), 0, (self.start(), BTreeSet::new()))]);
        while let Some((_, now, moment)) = frontier.pop() {
            if at_least(&moment) == 0 {
                return Some(now);
            } else if !seen.insert(moment.clone()) {
                continue;
            }
            let (places, copies) = &moment;
            let mut go = |now, next| frontier.push((Reverse(now + at_least(&next)), now, next));
            if let Some(&(wait, guest, to)) = copies.first() {
                let rest = copies.iter().skip(1).map(|it| (it.0 - wait, it.1, it.2));
                let mut places = places.clone();
                places[guest] = to;
                go(now + wait, (places, rest.collect()));
            }
            for to in self.drained..self.memories.len() {
                let used: u64 = (0..places.len()).filter(|it| places[*it] == to).map(size).sum();
                for (guest, from) in places.iter().enumerate().filter(|(_, from)| **from != to) {
                    let is_busy = copies.iter().any(|it| places[it.1] == *from || it.2 == to);
                    if !is_busy && used + size(guest) <= self.memories[to] {
                        let copies = copies.iter().copied().chain([(size(guest), guest, to)]);
                        go(now, (places.clone(), copies.collect()));
                    }
                }
            }
        }
        None
    }

    /// A source sends its oldest copy, and those to one destination share that link evenly.
    async fn drain(&self) -> Result<f64, Vec<String>> {
        let names = &["a", "b", "c", "d", "e"][..self.memories.len()];
        let mut fleet =
            Fleet::new(&Vec::from_iter(names.iter().copied().zip(self.memories.clone())));
        self.guests.iter().for_each(|(host, size)| _ = fleet.add_guest(names[*host], *size));
        let (sources, deadline) = (&names[..self.drained], Some(self.deadline));
        fleet.drain(sources, DrainRecord { deadline, ..DrainRecord::default() });
        let (began, mut copies) = (Instant::now(), Vec::<(Attempt, f64, Instant)>::new());
        loop {
            let mut blockers = Vec::new();
            let mut asking = Vec::from(sources);
            // As the mover does: idle links first, and then the source with the most left.
            while let Some(source) = asking.iter().copied().min_by_key(|name| {
                (fleet.host(name).outbound, Reverse(fleet.host(name).used_bytes))
            }) {
                assert!(sources.iter().any(|_| fleet.try_plan(&Setbacks::default())), "{self:?}");
                match fleet.step(source, &Setbacks::default()) {
                    Ok(attempt) => {
                        let limit = |it: &mut AttemptRecord| {
                            it.terms.iter_mut().for_each(|terms| terms.deadline = self.deadline)
                        };
                        fleet.edit(|edit| amend(edit, &attempt, 0, limit)).unwrap();
                        let size = (attempt.guest.memory_bytes / GIB) as f64;
                        copies.push((attempt, size, Instant::now()));
                    }
                    Err(reasons) => {
                        blockers.extend(reasons);
                        asking.retain(|name| *name != source);
                    }
                }
            }
            if sources.iter().all(|name| fleet.host(name).is_vacant()) {
                return Ok(began.elapsed().as_secs_f64());
            }
            let ticket = |at: usize| &copies[at].0.ticket;
            let is_first = |at: &usize| (0..*at).all(|it| ticket(it).from != ticket(*at).from);
            let sending = Vec::from_iter((0..copies.len()).filter(is_first));
            let sharers = |at| sending.iter().filter(|it| ticket(**it).to == ticket(at).to).count();
            let shares = Vec::from_iter(sending.iter().map(|at| (*at, sharers(*at) as f64)));
            let ends = shares.iter().map(|(at, sharers)| copies[*at].1 * sharers);
            let wait = ends.reduce(f64::min).ok_or(blockers)?;
            tokio::time::advance(Duration::from_secs_f64(wait)).await;
            shares.iter().for_each(|(at, sharers)| copies[*at].1 -= wait / sharers);
            for (attempt, _, recorded) in copies.extract_if(.., |(_, left, _)| *left < 1e-6) {
                assert!(recorded.elapsed() <= self.deadline, "a move would abort in {self:?}");
                fleet.complete(&attempt);
            }
        }
    }
}

/// `FLEETS=FIRST..END` tries other seeds, and `--nocapture` shows the figures.
#[tokio::test(start_paused = true)]
async fn a_drain_is_within_a_quarter_of_the_best_and_refuses_only_what_cannot_be_done() {
    let seeds = std::env::var("FLEETS").unwrap_or("0..300".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let (mut ratios, mut refused, mut misses) = (Vec::new(), 0, Vec::new());
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let small = Small::random(seed);
        if small.guests.len() > MAX_GUESTS {
            continue;
        }
        let (took, best) = (small.drain().await, small.best_seconds());
        let is_good = match (&took, best) {
            (Ok(took), Some(best)) => {
                ratios.push(if best == 0 { 1.0 } else { took / best as f64 });
                *took <= best as f64 * 1.25 + 1e-3
            }
            (Err(blockers), None) => {
                refused += 1;
                !blockers.is_empty()
            }
            _ => false,
        };
        misses.extend((!is_good).then(|| format!("{seed}: {took:?} against {best:?}, {small:?}")));
    }
    let (count, worst) = (ratios.len(), ratios.iter().copied().fold(0.0, f64::max));
    let mean = ratios.iter().sum::<f64>() / count as f64;
    println!(
        "{count} drained, at {mean:.3} of the best and {worst:.3} at worst; {refused} refused"
    );
    assert!(misses.is_empty(), "{} misses:\n{}", misses.len(), misses.join("\n"));
}
