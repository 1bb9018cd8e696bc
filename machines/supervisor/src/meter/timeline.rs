//! Divides a guest's life into running, stalled by the engine, and held by anyone else.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use stillpoint_runstate::{Admission, HoldKind, State};

const BLACKOUTS_KEPT: usize = 1024;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Phase {
    Running,
    /// The gate is closed and a stop waits for the vCPUs. Whose stop it is shows next.
    Closing,
    Stalled,
    #[default]
    Held,
}

impl Phase {
    fn of(state: &State, admission: Admission) -> Self {
        // A pending reset would run but for the migration, so it does not excuse a blackout.
        let only_migration = state.suspended_at.is_none()
            && state.holds.iter().all(|h| matches!(h.kind, HoldKind::Migration | HoldKind::Reboot));
        match admission {
            Admission::Open => Self::Running,
            Admission::Reset => Self::Held,
            Admission::Closed if state.admission() != Admission::Closed => Self::Closing,
            Admission::Closed if only_migration => Self::Stalled,
            Admission::Closed => Self::Held,
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline {
    phase: Phase,
    /// On the monotonic clock.
    counted_until_ns: u64,
    pub running_ns: u64,
    pub stalled_ns: u64,
    this_stall_ns: u64,
    /// Set if the guest has moved during this stall: whether the two hosts share a clock.
    moved: Option<bool>,
    pub longest_stall_ns: u64,
    pub blackouts_ns: VecDeque<Option<u64>>,
}

impl Timeline {
    pub fn is_running(&self) -> bool {
        self.phase == Phase::Running
    }

    pub fn meant_ns(&self) -> u64 {
        self.running_ns.saturating_add(self.stalled_ns)
    }

    pub fn advance(&mut self, now_ns: u64) {
        let elapsed = now_ns.saturating_sub(std::mem::replace(&mut self.counted_until_ns, now_ns));
        match self.phase {
            Phase::Running => self.running_ns = self.running_ns.saturating_add(elapsed),
            Phase::Stalled => {
                self.stalled_ns = self.stalled_ns.saturating_add(elapsed);
                self.this_stall_ns = self.this_stall_ns.saturating_add(elapsed);
                self.longest_stall_ns = self.longest_stall_ns.max(self.this_stall_ns);
            }
            Phase::Closing | Phase::Held => {}
        }
    }

    /// The gate is about to admit `admission`.
    pub fn observe(&mut self, state: &State, admission: Admission, now_ns: u64) {
        let next = Phase::of(state, admission);
        if (self.phase, next) == (Phase::Closing, Phase::Stalled) {
            self.phase = Phase::Stalled;
        }
        self.advance(now_ns);
        self.phase = next;
        if next != Phase::Stalled {
            let stall = std::mem::take(&mut self.this_stall_ns);
            if let Some(same_clock) = self.moved.take() {
                if self.blackouts_ns.len() >= BLACKOUTS_KEPT {
                    self.blackouts_ns.pop_front();
                }
                self.blackouts_ns.push_back(same_clock.then_some(stall));
            }
        }
    }

    /// Goes on from where the source left it.
    pub fn arrive(&mut self, same_clock: bool, now_ns: u64) {
        self.moved = (self.phase == Phase::Stalled).then_some(same_clock);
        if !same_clock {
            self.counted_until_ns = now_ns;
        }
    }
}
