//! What a soak did.

use std::fmt;

use serde::Serialize;

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Tally {
    /// Callers' pauses that were granted.
    pub pauses: u64,
    /// Resumes that ended one.
    pub resumes: u64,
    /// Of the pauses, those that found the gate open and closed it.
    pub pauses_that_stopped_the_guest: u64,
    /// Pauses and the few other stops that found a vCPU inside guest code and waited for it.
    pub stops_that_found_a_vcpu_executing: u64,
    /// Stops that were refused because a vCPU did not leave in time.
    pub stops_refused: u64,
    pub slowest_stop_ms: f64,
    pub holds_left_to_lapse: u64,
    pub suspensions: u64,
    pub snapshots: u64,
    pub migration_holds: u64,
    pub resets: u64,
    pub stale_calls_refused: u64,
    /// Each ended with a check that every vCPU runs again.
    pub rounds: u64,
    pub guests: u64,
}

impl Tally {
    pub fn operations(&self) -> u64 {
        self.pauses + self.resumes
    }

    pub(crate) fn add(&mut self, more: &Self) {
        self.pauses += more.pauses;
        self.resumes += more.resumes;
        self.pauses_that_stopped_the_guest += more.pauses_that_stopped_the_guest;
        self.stops_that_found_a_vcpu_executing += more.stops_that_found_a_vcpu_executing;
        self.stops_refused += more.stops_refused;
        self.slowest_stop_ms = self.slowest_stop_ms.max(more.slowest_stop_ms);
        self.holds_left_to_lapse += more.holds_left_to_lapse;
        self.suspensions += more.suspensions;
        self.snapshots += more.snapshots;
        self.migration_holds += more.migration_holds;
        self.resets += more.resets;
        self.stale_calls_refused += more.stale_calls_refused;
        self.rounds += more.rounds;
        self.guests += more.guests;
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The first thing that went wrong.
    pub failure: Option<String>,
    pub operations: u64,
    pub seconds: f64,
    #[serde(flatten)]
    pub tally: Tally,
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { failure, operations, seconds, tally } = self;
        writeln!(f, "{operations:>13} pauses and resumes in {seconds:.1} s")?;
        for (count, what) in [
            (tally.pauses_that_stopped_the_guest, "pauses stopped a running guest"),
            (tally.stops_that_found_a_vcpu_executing, "stops found a vCPU executing"),
            (tally.holds_left_to_lapse, "holds were left to lapse"),
            (tally.suspensions, "suspensions"),
            (tally.snapshots, "snapshot holds"),
            (tally.migration_holds, "migration holds"),
            (tally.resets, "resets"),
            (tally.stale_calls_refused, "stale resumes and wakes were refused"),
            (tally.stops_refused, "stops were refused for a slow vCPU"),
            (tally.rounds, "rounds ended with every vCPU running"),
            (tally.guests, "guests of 2 to 64 vCPUs"),
        ] {
            writeln!(f, "{count:>13} {what}")?;
        }
        writeln!(f, "{:>13.1} ms for the slowest stop", tally.slowest_stop_ms)?;
        match failure {
            Some(failure) => writeln!(f, "FAILED: {failure}"),
            None => writeln!(f, "No hang, no step under a hold, no sleeper woken."),
        }
    }
}
