//! When the guest reboots itself.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stillpoint_runstate::{Authority, Order};

use crate::workload::Program;
use stillpoint_supervisor::clock::nanos;

/// Goes by running time, and travels with the guest.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RebootTimer {
    /// How many reboots have been asked for.
    pub asked: u64,
    last_due_ns: u64,
}

impl RebootTimer {
    /// Asks for the reboots that are due, and returns the running time until the next. One that is
    /// refused, because this copy is sealed, stays due: the copy that gets the right asks again.
    pub fn tick(
        &mut self,
        program: &Program,
        running_ns: u64,
        authority: &mut Authority,
    ) -> Option<Duration> {
        /// After a long freeze, this many share one reset, and the schedule starts afresh.
        const MOST_AT_ONCE: usize = 1000;
        for _ in 0..MOST_AT_ONCE {
            let due_ns =
                self.last_due_ns.saturating_add(nanos(program.time_to_reboot(self.asked)?));
            if due_ns > running_ns {
                return Some(Duration::from_nanos(due_ns - running_ns));
            }
            authority.order(&Order::Reboot).ok()?;
            *self = Self { asked: self.asked.wrapping_add(1), last_due_ns: due_ns };
        }
        self.last_due_ns = running_ns;
        Some(Duration::ZERO)
    }
}
