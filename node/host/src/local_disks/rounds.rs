//! Keeps each note up with its VM: a tick in each round while that is on, and the end of its run.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use stillpoint_handoff::GuestId;
use stillpoint_handoff::disks::Tenant;
use stillpoint_protocol::{FilesAre, LocalDisks, spawn};
use stillpoint_runstate::{RunState, State};
use tokio::sync::OwnedMutexGuard;
use tokio::time::{Instant, sleep, timeout};

use super::files::{Files, Known};
use crate::Host;
use crate::copy::GuestCopy;

/// Each round is a write of the host's record in the ledger. With two looks, it is five minutes.
const TICK_EVERY: Duration = Duration::from_secs(290);
const LOOK_EVERY: Duration = Duration::from_secs(5);
/// A sick folder must not keep a VM from being shown.
const NOTED_WITHIN: Duration = Duration::from_secs(1);

impl Host {
    pub(crate) async fn tick_while_vms_run(self: Arc<Self>) {
        self.follow_the_last_daemons_boots();
        let mut round = Instant::now();
        loop {
            let is_round = round <= Instant::now();
            if is_round {
                round = Instant::now() + TICK_EVERY;
            }
            let copies = Vec::from_iter(self.registry.lock().copies().cloned());
            let copies = BTreeMap::from_iter(copies.into_iter().filter_map(|copy| {
                Some((LocalDisks::set_of(&copy.machine.shape().machine)?, copy))
            }));
            let all = Vec::from_iter(self.local_disks.all.lock().values().cloned());
            for files in all {
                let copy = copies.get(&files.set);
                files.known.lock().owes_tick |= is_round && copy.is_some();
                self.begin_look(files, copy.cloned());
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// A frozen process, or a folder that hangs, holds up only its own VM.
    pub(super) fn begin_look(&self, files: Arc<Files>, copy: Option<Arc<GuestCopy>>) {
        if (copy.is_some() || !files.known.lock().label.in_use.is_empty())
            && let Ok(turn) = files.turn.clone().try_lock_owned()
        {
            spawn(self.shared().look(files, copy, turn));
        }
    }

    /// Whoever learns that a VM has stopped may copy its folder at once, and that copy must stay current.
    pub(crate) async fn note_stop(&self, guest: GuestId) {
        let copy = self.registry.lock().addressee(guest).cloned();
        let files = copy.as_ref().and_then(|copy| self.files_of(copy.machine.shape()));
        let Some(files) = files else { return };
        let noted = async {
            let turn = files.turn.clone().lock_owned().await;
            if !files.known.lock().label.in_use.is_empty() {
                spawn(self.shared().look(files.clone(), copy, turn));
                drop(files.turn.lock().await);
            }
        };
        let _ = timeout(NOTED_WITHIN, noted).await;
    }

    async fn look(
        self: Arc<Self>,
        files: Arc<Files>,
        copy: Option<Arc<GuestCopy>>,
        _turn: OwnedMutexGuard<()>,
    ) {
        let Some(copy) = copy else { return self.end_run(&files, None).await };
        let status = copy.machine.status().await;
        let Some(state) = status.ok().map(|it| it.state).filter(|it| it.tenure.has_right()) else {
            return;
        };
        if state.is_off() {
            return self.end_run(&files, Some((&copy, &state))).await;
        }
        let (owes_tick, is_noted) = {
            let known = files.known.lock();
            (known.owes_tick, known.is_noted_in_use())
        };
        if owes_tick || !is_noted && self.has_its_files_open(&copy).await {
            self.tick(&copy, &state, None).await;
        }
    }

    /// Whether the note says that its VM runs, unless that is for a start which has not booted.
    pub(super) fn has_open_run(&self, files: &Files) -> bool {
        let unused = self.registry.lock().notes.boot_ticks.get(&files.set).map(|it| it.tenant);
        let label = &files.known.lock().label;
        !label.in_use.is_empty() && unused.is_none_or(|it| label.tenants.of(it.guest) != Some(it))
    }

    /// Notes that the VM is off, or has no process, if these are the files on which it ran. From then on
    /// they may be copied or replaced. The caller has their turn.
    pub(super) async fn end_run(&self, files: &Arc<Files>, vm: Option<(&GuestCopy, &State)>) {
        let state = vm.map(|(_, state)| state);
        let is_over = |known: &Known| match state {
            Some(state) => state.run_state() == RunState::Stopped,
            None => !known.is_in_use() && known.state_of_names() == FilesAre::Whole,
        };
        let is_open = |known: &Known| !known.label.in_use.is_empty() && is_over(known);
        if !is_open(&files.known.lock())
            || self.settle_boot(files.set, state, false)
            || files.read_anew().await.is_err()
        {
            return;
        }
        let has_run = self.has_open_run(files);
        let own = vm.map(|(copy, state)| self.tenant_of(copy, state, files));
        let latest = own.or(self.last_tick(files.set));
        let mut ticked = None::<Tenant>;
        let end = |known: &mut Known| {
            let last = known.label.tenants.last_started().and_then(|it| known.label.tenants.of(it));
            let is_behind = latest.is_some_and(|it| known.label.tenants.predate(files.set, it));
            if !is_open(known) || is_behind || has_run && !known.is_noted_in_use() {
                return false;
            }
            // A copy from the run may still be put back file by file, the note first.
            ticked = last
                .filter(|it| has_run && known.label.tenants.last() == Some(*it))
                .and_then(|it| known.label.tenants.half_tick(it));
            known.set_in_use(false)
        };
        if files.amend_note(end).await.is_ok() {
            ticked.into_iter().for_each(|tenant| self.count_tick(files, tenant));
            self.local_disks.measure_now.notify_one();
        }
    }
}
