//! A start's tick is made before the VM boots, and counts only once it has.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stillpoint_handoff::disks::{DiskSet, Tenant};
use stillpoint_protocol::spawn;
use stillpoint_runstate::{RunState, State};
use tokio::time::{Instant, sleep};

use super::Rest;
use crate::Host;

const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// No command acts later than this after it was sent.
const ORDERED_WITHIN: Duration = Duration::from_secs(2);

/// A tick that the folder has, and that no run has followed yet.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct BootTick {
    pub tenant: Tenant,
    /// The VM's count of resets before that boot. None once the start has failed.
    pub reboots: Option<u64>,
    /// What the tick has been, if the start fails.
    pub rest: Option<Rest>,
}

impl Host {
    /// Counts the set's tick if the VM has booted, or may have since its process is gone. If the start
    /// `is_over` and has left it stopped, the tick will never count. Returns whether it is still open.
    pub(super) fn settle_boot(&self, set: DiskSet, state: Option<&State>, is_over: bool) -> bool {
        let mut registry = self.registry.lock();
        let notes = &mut registry.notes;
        let Some(&BootTick { tenant, reboots: Some(before), rest }) = notes.boot_ticks.get(&set)
        else {
            return false;
        };
        match state.filter(|it| it.generation == tenant.generation && it.reboots <= before) {
            Some(state) if is_over && state.run_state() == RunState::Stopped => {
                notes.boot_ticks.insert(set, BootTick { tenant, reboots: None, rest: None });
                rest.into_iter().for_each(|rest| rest.add_to(&mut notes.disk_rests, set));
            }
            Some(_) => return true,
            None => {
                notes.boot_ticks.remove(&set);
                notes.disk_ticks.insert(set, tenant);
                self.local_disks.measure_now.notify_one();
            }
        }
        self.notes_changed.notify_one();
        false
    }

    /// Ends once this tick is settled or replaced. A hold can put the boot off for any time.
    pub(super) fn follow_boot(&self, set: DiskSet, tenant: Tenant, last_order: Instant) {
        let this = self.shared();
        spawn(async move {
            let mut pause = FIRST_PAUSE;
            loop {
                let is_over = Instant::now() > last_order + ORDERED_WITHIN;
                let copy = this.registry.lock().addressee(tenant.guest).cloned();
                let state = match copy {
                    Some(copy) => this.refresh(&copy).await.ok(),
                    None => None,
                };
                let open = this.registry.lock().notes.boot_ticks.get(&set).map(|it| it.tenant);
                if open != Some(tenant) || !this.settle_boot(set, state.as_ref(), is_over) {
                    return;
                }
                sleep(pause).await;
                pause = (pause * 2).min(LONGEST_PAUSE);
            }
        });
    }

    pub(super) fn follow_the_last_daemons_boots(&self) {
        let ticks = Vec::from_iter(self.registry.lock().notes.boot_ticks.newest_first().copied());
        for (set, tick) in ticks.into_iter().filter(|(_, tick)| tick.reboots.is_some()) {
            self.follow_boot(set, tick.tenant, Instant::now());
        }
    }
}
