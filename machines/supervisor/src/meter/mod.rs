//! What a guest measures about itself.

mod gauges;
mod progress;
mod timeline;

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::gauges::{Counts, Gauges, Instants, SavedGauges};

/// The window of [`Meter::fewest_writes`].
pub const PROGRESS_WINDOW: Duration = Duration::from_millis(250);

/// A guest's own figures since it started or its meter was restarted, on whatever hosts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Meter {
    /// The writes a second that the workload asks for. Absent for `max`.
    pub asked_writes_per_s: Option<f64>,
    /// The time for which the gate was open, or closed by a migration alone. Outside holds,
    /// suspension and resets are left out.
    pub meant_to_run_s: f64,
    /// How much of that the engine kept all vCPUs back: in final pauses, and by a VM's throttle.
    #[serde(default)]
    pub stopped_s: f64,
    /// Page writes of the workload, without those of resets.
    pub writes: u64,
    /// How many of its own reboots fell due.
    pub reboots_due: u64,
    /// How many resets ran, whoever asked.
    pub reboots: u64,
    /// One for each move of the running guest, from closing the gate on the source to opening it on
    /// the destination. Absent if the two share no clock. Only the last 1,024 are kept.
    pub blackouts_ms: Vec<Option<f64>>,
    /// The longest single time for which the engine kept a vCPU back: a blackout, an aborted final
    /// pause, or throttle naps with no write between them. Where two hosts share no clock, the time
    /// between seal and arrival is missing from this and from `meant_to_run_s`.
    pub longest_stall_ms: f64,
    /// The fewest writes in any [`PROGRESS_WINDOW`] of the time meant to run, in steps of 10 ms.
    /// Absent until there has been that much.
    pub fewest_writes: Option<u64>,
    /// CPU time of the guest's processes that went into copying: lanes, the dirty log, and all that
    /// a destination did before it was complete. A destination that was discarded is missing.
    pub copy_cpu_s: f64,
}
