//! What a version-1 guest process saves, in postcard. Never change these types.

use serde::{Deserialize, Serialize};
use stillpoint_supervisor::v1::Parcel;

#[derive(Serialize, Deserialize)]
pub struct SavedGuest {
    authority: Parcel,
    recipe: Recipe,
    vcpus: Vec<SavedVcpu>,
    reboot_timer: RebootTimer,
    gauges: SavedGauges,
}

#[derive(Serialize, Deserialize)]
pub struct SavedVcpus {
    recipe: Recipe,
    steps: Vec<u64>,
}

#[derive(Serialize, Deserialize)]
struct Recipe {
    workload: String,
    default_seed: u64,
}

#[derive(Serialize, Deserialize)]
struct SavedVcpu {
    steps: u64,
    writes: u64,
    throttled_since: Option<u64>,
    pace: Allowance,
}

#[derive(Serialize, Deserialize)]
struct Allowance {
    level: f64,
    counted_until_ns: u64,
}

#[derive(Serialize, Deserialize)]
struct RebootTimer {
    asked: u64,
    last_due_ns: u64,
}

#[derive(Serialize, Deserialize)]
struct SavedGauges {
    boot_id: String,
    timeline: Timeline,
    origin: Origin,
    progress: Progress,
    longest_throttle_ns: u64,
    copy_cpu_ns: u64,
}

#[derive(Serialize, Deserialize)]
struct Timeline {
    phase: Phase,
    counted_until_ns: u64,
    running_ns: u64,
    stalled_ns: u64,
    this_stall_ns: u64,
    moved: Option<bool>,
    longest_stall_ns: u64,
    blackouts_ns: Vec<Option<u64>>,
}

#[derive(Serialize, Deserialize)]
enum Phase {
    Running,
    Closing,
    Stalled,
    Held,
}

#[derive(Serialize, Deserialize)]
struct Origin {
    counts: Counts,
    meant_ns: u64,
}

#[derive(Serialize, Deserialize)]
struct Counts {
    writes: u64,
    reboots_due: u64,
    reboots: u64,
}

#[derive(Serialize, Deserialize)]
struct Progress {
    next_sample_ns: u64,
    totals: Vec<u64>,
    fewest_writes: Option<u64>,
}
