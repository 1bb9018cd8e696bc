//! When each of the storm's calls is due, and whom it is for. It follows from the seed alone.

use std::time::Duration;

use rand::RngExt;
use rand::seq::SliceRandom;
use rand_distr::{Distribution, Exp1, Zipf};

use crate::format::{MAX_SNAPSHOT_BYTES, Storm};
use crate::population::Member;
use crate::seed::{Dice, Purpose, stream};

/// A look costs about as much as a pause, so only some holds are looked under.
const MAX_PROBED_SHARE: f64 = 0.25;
const MAX_PROBES_PER_SECOND: f64 = 200.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Pause,
    Suspend,
    Snapshot,
    LateResume,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Due {
    /// From the start of the storm.
    pub at: Duration,
    pub kind: Kind,
    /// An index into the population.
    pub guest: usize,
    pub hold_for: Duration,
    /// Whether to read the step counts at both ends of the hold.
    pub probed: bool,
}

/// The calls of one kind. Each falls at a random point of its own slot, so that a short run gets
/// the asked-for rate and calls still bunch.
struct Series {
    kind: Kind,
    rate: f64,
    slot: u64,
    /// The most called first.
    guests: Vec<usize>,
    ranks: Zipf<f64>,
    dice: Dice,
}

pub struct Schedule {
    upcoming: Vec<(Due, Series)>,
    mean_hold: Duration,
    probed_share: f64,
}

impl Series {
    fn next(&mut self, mean_hold: Duration, probed_share: f64) -> Due {
        let at = (self.slot as f64 + self.dice.random::<f64>()) / self.rate;
        self.slot += 1;
        let rank = self.ranks.sample(&mut self.dice) as usize;
        Due {
            at: Duration::try_from_secs_f64(at).unwrap_or(Duration::MAX),
            kind: self.kind,
            guest: self.guests[rank.clamp(1, self.guests.len()) - 1],
            hold_for: mean_hold.mul_f64(Exp1.sample(&mut self.dice)),
            probed: self.dice.random_bool(probed_share),
        }
    }
}

impl Schedule {
    pub fn new(storm: &Storm, members: &[Member], seed: u64) -> Self {
        let mut ranking: Vec<usize> = (0..members.len()).collect();
        ranking.shuffle(&mut stream(seed, Purpose::Ranking));
        let mean_hold = storm.hold_for.0;
        let probed_share =
            MAX_PROBED_SHARE.min(MAX_PROBES_PER_SECOND / (storm.pause + storm.suspend));
        let series = [
            (Kind::Pause, storm.pause, Purpose::Pauses),
            (Kind::Suspend, storm.suspend, Purpose::Suspends),
            (Kind::Snapshot, storm.snapshot, Purpose::Snapshots),
            (Kind::LateResume, storm.late_resume, Purpose::LateResumes),
        ];
        let start = |(kind, rate, purpose)| {
            let mut guests = ranking.clone();
            if kind == Kind::Snapshot {
                guests.retain(|guest| members[*guest].spec.memory.0 <= MAX_SNAPSHOT_BYTES);
                guests.retain(|guest| members[*guest].spec.vm.is_none());
            }
            let ranks = Zipf::new(guests.len() as f64, storm.skew).ok()?;
            let mut series =
                Series { kind, rate, slot: 0, guests, ranks, dice: stream(seed, purpose) };
            Some((series.next(mean_hold, probed_share), series))
        };
        let upcoming = series.into_iter().filter(|it| it.1 > 0.0).filter_map(start).collect();
        Self { upcoming, mean_hold, probed_share }
    }
}

impl Iterator for Schedule {
    type Item = Due;

    fn next(&mut self) -> Option<Due> {
        let (due, series) = self.upcoming.iter_mut().min_by_key(|(due, _)| due.at)?;
        Some(std::mem::replace(due, series.next(self.mean_hold, self.probed_share)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Scenario;

    fn ten_seconds(seed: u64) -> (Vec<Member>, Vec<Due>) {
        let scenario: Scenario = include_str!("../../../../scenarios/night.toml").parse().unwrap();
        let members = scenario.population();
        let schedule = Schedule::new(&scenario.storm(), &members, seed);
        (members, schedule.take_while(|due| due.at.as_secs() < 10).collect())
    }

    #[test]
    fn each_kind_comes_at_its_rate_and_in_order() {
        let (members, calls) = ten_seconds(1);
        let of = |kind| calls.iter().filter(move |due| due.kind == kind);
        let counts =
            [Kind::Pause, Kind::Suspend, Kind::Snapshot, Kind::LateResume].map(|it| of(it).count());
        assert_eq!(counts, [1000, 50, 10, 100]);
        assert!(calls.is_sorted_by_key(|due| due.at));
        assert!(
            of(Kind::Snapshot).all(|due| members[due.guest].spec.memory.0 <= MAX_SNAPSHOT_BYTES)
        );
        let mean_hold = of(Kind::Pause).map(|due| due.hold_for).sum::<Duration>() / 1000;
        assert!((18..22).contains(&mean_hold.as_millis()), "{mean_hold:?}");
    }

    #[test]
    fn the_seed_alone_decides_and_the_first_rank_gets_its_zipf_share() {
        let (members, calls) = ten_seconds(1);
        assert_eq!(calls, ten_seconds(1).1);
        assert_ne!(calls, ten_seconds(2).1);
        let most =
            (0..members.len()).map(|it| calls.iter().filter(|due| due.guest == it).count()).max();
        // One over the 45th harmonic number.
        let share = most.unwrap() as f64 / calls.len() as f64;
        assert!((share - 0.2275).abs() < 0.04, "{share}");
    }
}
