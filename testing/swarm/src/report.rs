//! The figures of a run. Those of the moves come from the hosts, not from the controllers.

use std::collections::BTreeMap;
use std::time::{SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use stillpoint_scenario::Spread;

use tokio::time::Instant;

use crate::host::State;

/// A failed controller's last orders have been acted on by then, and nobody has missed it yet.
const LAST_ORDERS_S: f64 = 1.5;

/// The runtime's clock, counted from 1970, so that the processes of one machine agree on it.
pub fn now_s() -> f64 {
    thread_local!(static ORIGIN: (SystemTime, Instant) = (SystemTime::now(), Instant::now()));
    let now = ORIGIN.with(|(wall, runtime)| *wall + runtime.elapsed());
    now.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64()
}

/// One attempt, as its source saw it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sending {
    pub to: String,
    pub began_s: f64,
    pub ended_s: f64,
    /// From the seal until the destination ran. None if it aborted.
    pub handoff_ms: Option<f64>,
}

#[derive(Serialize, Deserialize)]
pub struct HostLog {
    pub copies: usize,
    pub owned: usize,
    /// The sum of the ids of the guests that it owns.
    pub id_sum: u64,
    pub sent: Vec<Sending>,
    pub keeper: Option<String>,
    pub is_told: bool,
}

impl HostLog {
    pub fn of(state: &State) -> Self {
        Self {
            copies: state.copies.len(),
            owned: state.owned().count(),
            id_sum: state.owned().map(|copy| copy.guest.id.0 as u64).fold(0, u64::wrapping_add),
            sent: state.sent.clone(),
            keeper: state.keeper.clone(),
            is_told: state.is_told,
        }
    }

    /// From its controller's failure until it began a copy that another one must have ordered.
    pub fn takeover_s(&self, failed_s: f64) -> Option<f64> {
        let begins = self.sent.iter().map(|sending| sending.began_s - failed_s);
        begins.filter(|after_s| *after_s > LAST_ORDERS_S).reduce(f64::min)
    }

    /// The longest time for which it had guests left and sent none, once it had begun.
    pub fn longest_idle_s(&self) -> f64 {
        self.gaps_s().into_iter().fold(0.0, f64::max)
    }

    /// From the drain's request until its last copy ended.
    pub fn done_s(&self, asked_s: f64) -> Option<f64> {
        self.sent.iter().map(|sending| sending.ended_s - asked_s).reduce(f64::max)
    }

    /// For how long its link had been idle before each copy but the first.
    pub fn gaps_s(&self) -> Vec<f64> {
        let mut sent = self.sent.clone();
        sent.sort_by(|a, b| a.began_s.total_cmp(&b.began_s));
        let mut busy_until = sent.first().map_or(0.0, |first| first.began_s);
        let gaps = sent.iter().map(|sending| {
            let gap = sending.began_s - busy_until;
            busy_until = busy_until.max(sending.ended_s);
            gap
        });
        gaps.map(|gap| gap.max(0.0)).collect()
    }
}

/// The most copies that were being sent at one instant.
pub fn peak_in_flight<'a>(sent: impl Iterator<Item = &'a Sending>) -> i64 {
    stillpoint_scenario::most_at_once(sent.map(|sending| (sending.began_s, sending.ended_s)))
}

/// See [`Report::milestones_s`].
pub fn milestones_s<'a>(sent: impl Iterator<Item = &'a Sending>, asked_s: f64) -> [f64; 4] {
    let (mut begins, ends): (Vec<_>, Vec<_>) = sent.map(|it| (it.began_s, it.ended_s)).unzip();
    begins.sort_by(f64::total_cmp);
    let begun = |twentieths: usize| begins.get(begins.len() * twentieths / 20).copied();
    [begun(0), begun(1), begun(19), ends.into_iter().reduce(f64::max)]
        .map(|time| time.map_or(0.0, |time| time - asked_s))
}

#[derive(Default, Serialize)]
pub struct Report {
    /// Empty in a good run.
    pub failures: Vec<String>,
    pub hosts: u32,
    pub guests: usize,
    pub controllers: usize,
    /// Until every host and guest is in the ledger. The hosts start at a fixed pace.
    pub joining_s: f64,
    /// From then until every host has its share of the signed record.
    pub dealing_s: f64,
    /// Of all controllers together, while nothing moves.
    pub idle_cores: f64,
    /// With `--outage`: from each thaw until every host was up to stay.
    pub hosts_back_s: Option<f64>,
    pub controllers_back_s: Option<f64>,
    /// The most that one controller had then.
    pub outage_open_files: Option<usize>,
    pub dry_run_s: f64,
    pub list_guests_s: f64,

    /// From the request until every drained host is safe to reboot.
    pub drain_s: f64,
    #[serde(skip)]
    pub asked_s: f64,
    /// The time that the run's limits allow, and `drain_s` over that.
    pub floor_s: f64,
    pub ratio: f64,
    /// From the request until the first copy began, a twentieth and all but a twentieth had, and the last ended.
    pub milestones_s: [f64; 4],
    /// The most at once during a drain, by a census each second. All of them are alive.
    pub most_hosts_silent: usize,
    /// The most that one controller had at those times.
    pub most_open_files: usize,
    /// By the drain's own count, so also of one that has not finished.
    pub moved: usize,
    /// The longest time in which the polls saw that count stand still.
    pub longest_lull_s: f64,
    pub committed: usize,
    pub aborted: usize,
    pub moves_per_guest: f64,
    #[serde(flatten)]
    pub rollout: crate::rollout::Figures,
    pub migrations_a_second: f64,
    pub max_in_flight: u32,
    pub peak_in_flight: i64,
    /// From a source's seal until its destination runs: mostly the ledger's commit.
    pub handoff_ms: Spread,
    /// For each source: until its last copy ended, and how much of that lay between its copies.
    pub source_s: Spread,
    pub between_copies_s: Spread,
    /// The longest that a source with guests left sent nothing.
    pub longest_idle_s: f64,
    /// Over the failed controller's sources. It includes the wait for a copy that is under way.
    pub takeover_s: Spread,
    pub pauses: usize,
    pub pause_ms: Spread,
    pub pause_p99_ms_by_second: Vec<u32>,
    pub pause_refused: usize,
    pub pause_refusals: BTreeMap<String, usize>,
    /// Despite retries for 10 s.
    pub resumes_failed: usize,
    /// During the drain, heartbeats and pauses included.
    pub controller_cpu_ms_a_migration: f64,
    pub ledger_cpu_ms_a_migration: f64,
    pub hosts_cpu_ms_a_migration: f64,

    /// From starting a controller's process until it lists a guest.
    pub cold_start_s: f64,
    /// The most that any controller had resident at any time.
    pub controller_peak_mib: u64,
}
