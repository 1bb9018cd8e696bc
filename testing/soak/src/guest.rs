//! A guest without memory, and the books that its actors and vCPUs keep on each other.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::mpsc::Sender;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use stillpoint_runstate::{Answer, Authority, Epoch, Refusal, RunControl};

/// The time within which a stop must be answered.
pub const BUDGET: Duration = Duration::from_secs(2);
/// Small, so that it stays in the cache and wraps all the time.
const RECEIPT_WINDOW: usize = 64;

pub struct Guest {
    pub control: RunControl,
    pub steps: Vec<Steps>,
    /// Stops that have been answered, and that their owners have not yet asked to end.
    pub holds: AtomicU32,
    pub suspensions: AtomicU32,
    /// The vCPUs in guest code, by their own count.
    pub executing: AtomicU32,
    /// The stamps of this round's reboots, and how many resets ran for them.
    pub reboots: Mutex<BTreeSet<Epoch>>,
    pub resets: AtomicU64,
    /// Whether vCPUs may reboot the guest now.
    pub in_round: RwLock<bool>,
    pub finished: AtomicBool,
    failures: Sender<String>,
}

#[derive(Default)]
#[repr(align(64))]
pub struct Steps(pub AtomicU64);

impl Guest {
    pub fn new(vcpus: usize, failures: Sender<String>) -> Self {
        Self {
            control: RunControl::new(Authority::owner().with_receipt_window(RECEIPT_WINDOW)),
            steps: (0..vcpus).map(|_| Steps::default()).collect(),
            holds: 0.into(),
            suspensions: 0.into(),
            executing: 0.into(),
            reboots: Mutex::default(),
            resets: 0.into(),
            in_round: false.into(),
            finished: false.into(),
            failures,
        }
    }

    pub fn fail(&self, what: impl std::fmt::Display) {
        // Only the first failure is read.
        let _ = self.failures.send(format!("{what}, on a guest of {} vCPUs", self.steps.len()));
    }

    pub fn note_reboot(&self, answer: Result<Answer, Refusal>) {
        match answer {
            Ok(Answer::Accepted { epoch, .. }) => drop(self.reboots.lock().insert(epoch)),
            Err(Refusal::SwitchingOver | Refusal::VcpuUnresponsive) => {}
            other => self.fail(format_args!("a reboot was answered {other:?}")),
        }
    }

    pub fn step_counts(&self) -> Vec<u64> {
        self.steps.iter().map(|steps| steps.0.load(SeqCst)).collect()
    }
}
