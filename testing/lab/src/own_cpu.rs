//! The CPU that this process uses, and that its virtual machine loses to other tenants.

use std::time::{Duration, Instant};

use procfs::{CurrentSI, KernelStats};
use serde::Serialize;

use crate::Process;

/// A reading of both counters.
pub struct OwnCpu {
    at: Instant,
    used: Duration,
    stolen: Duration,
}

/// Means over a span of time.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Cores {
    pub used: f64,
    pub stolen: f64,
}

impl OwnCpu {
    pub fn read() -> Self {
        let stolen = KernelStats::current().ok().and_then(|it| it.total.steal_duration());
        let used = Process::find(std::process::id()).map(Process::cpu_time);
        Self {
            at: Instant::now(),
            used: used.unwrap_or_default(),
            stolen: stolen.unwrap_or_default(),
        }
    }

    pub fn cores_since(&self) -> Cores {
        let now = Self::read();
        let cores = |time: Duration| time.div_duration_f64(now.at - self.at);
        Cores {
            used: cores(now.used.saturating_sub(self.used)),
            stolen: cores(now.stolen.saturating_sub(self.stolen)),
        }
    }
}
