//! Many seeds, on many threads.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use super::Records;

/// A seed takes milliseconds. One that takes this long is in a loop that never yields. The seconds
/// are waited one by one, so that a campaign can be stopped and continued.
const HUNG_AFTER_S: usize = 60;

#[derive(Default)]
pub struct Campaign {
    pub seeds: u64,
    pub elapsed: Duration,
    /// Each failed seed's first failure.
    pub failures: BTreeMap<u64, String>,
    /// How many seeds reached each case.
    pub marks: BTreeMap<String, u64>,
    open_for: Vec<Duration>,
}

/// Plays `seeds`, and starts no more once `most_failures` have failed.
pub fn run_seeds(
    play: fn(u64, bool) -> Records,
    seeds: Range<u64>,
    threads: usize,
    most_failures: usize,
) -> Campaign {
    let (started, mut campaign) = (Instant::now(), Campaign::default());
    let (seeds, (report, reports)) = (Arc::new(Mutex::new(seeds)), channel());
    for _ in 0..threads {
        let (seeds, report) = (seeds.clone(), report.clone());
        thread::spawn(move || {
            while let Some(seed) = seeds.lock().ok().and_then(|mut seeds| seeds.next()) {
                report.send((seed, None)).ok()?;
                report.send((seed, Some(play(seed, false)))).ok()?;
            }
            Some(())
        });
    }
    drop(report);

    let mut playing = BTreeSet::new();
    while campaign.failures.len() < most_failures {
        let mut waits = (0..HUNG_AFTER_S).map(|_| reports.recv_timeout(Duration::from_secs(1)));
        let report = waits.find(|it| !matches!(it, Err(RecvTimeoutError::Timeout)));
        match report.and_then(Result::ok) {
            Some((seed, None)) => drop(playing.insert(seed)),
            Some((seed, Some(records))) => {
                playing.remove(&seed);
                campaign.add(seed, records);
            }
            None => {
                campaign
                    .failures
                    .extend(playing.iter().map(|seed| (*seed, "it never returned".into())));
                break;
            }
        }
    }
    Campaign { elapsed: started.elapsed(), ..campaign }
}

impl Campaign {
    fn add(&mut self, seed: u64, records: Records) {
        self.seeds += 1;
        self.open_for.extend(records.open_for.into_iter().map(Duration::from_nanos));
        self.failures.extend(records.failures.into_iter().take(1).map(|failure| (seed, failure)));
        for case in records.marks {
            *self.marks.entry(case).or_default() += 1;
        }
    }
}

impl fmt::Display for Campaign {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (case, seeds) in &self.marks {
            writeln!(f, "{seeds:8} {case}")?;
        }
        let mut times = self.open_for.clone();
        times.sort();
        if let Some(last) = times.len().checked_sub(1) {
            let [p50, p99, p999, most] = [500, 990, 999, 1000].map(|it| times[last * it / 1000]);
            let figures = format!("p50 {p50:?}, p99 {p99:?}, p99.9 {p999:?}, at most {most:?}");
            writeln!(f, "{:8} attempts were cleared and open: {figures}", times.len())?;
        }
        for (seed, failure) in &self.failures {
            writeln!(f, "seed {seed}: {failure}")?;
        }
        write!(f, "{} seeds in {:.1?}, {} failed", self.seeds, self.elapsed, self.failures.len())
    }
}
