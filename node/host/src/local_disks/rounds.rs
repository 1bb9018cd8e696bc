//! Ticks for VMs that run. One at rest gets none, so that a copy of its folder stays current.
//!
//! Each VM owes a tick in each round, and pays as soon as it is seen to run. The host's notes say
//! which ones run, since the next daemon may find that they have stopped or died meanwhile.

use std::collections::BTreeMap;
use std::mem::replace;
use std::sync::Arc;
use std::time::Duration;

use stillpoint_handoff::disks::{DiskSet, Tenant, Tenants};
use stillpoint_machine::Status;
use stillpoint_protocol::{LocalDisks, spawn};
use tokio::time::{Instant, sleep};

use super::Files;
use crate::Host;
use crate::copy::GuestCopy;

/// Each round is a write of the host's record in the ledger. With two looks, it is five minutes.
const TICK_EVERY: Duration = Duration::from_secs(290);
const LOOK_EVERY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Watch {
    pub owes_tick: bool,
    /// A frozen process, or a folder that hangs, holds up only its own VM.
    is_looking: bool,
    /// The VM's count, if it was at rest at the last look.
    rested_at: Option<Vec<u64>>,
}

impl Host {
    pub(crate) async fn tick_while_vms_run(self: Arc<Self>) {
        self.follow_the_last_daemons_boots();
        let ran = self.registry.lock().notes.disks_in_use.clone();
        self.local_disks.unseen_runs.lock().extend(ran.newest_first().copied());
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
            let unseen = self.local_disks.unseen_runs.lock().clone();
            self.forget_runs(|set| !copies.contains_key(&set) && !unseen.contains_key(&set));
            let all = Vec::from_iter(self.local_disks.all.lock().values().cloned());
            for files in all {
                let (copy, unseen) = (copies.get(&files.set), unseen.get(&files.set));
                let watch = &mut files.known.lock().watch;
                watch.owes_tick = copy.is_some() && (watch.owes_tick || is_round);
                if (copy.is_some() || unseen.is_some()) && !replace(&mut watch.is_looking, true) {
                    spawn(self.clone().look(files.clone(), copy.cloned(), unseen.copied()));
                }
            }
            sleep(LOOK_EVERY).await;
        }
    }

    async fn look(
        self: Arc<Self>,
        files: Arc<Files>,
        copy: Option<Arc<GuestCopy>>,
        unseen: Option<Tenant>,
    ) {
        let is_dated = match unseen {
            Some(tenant) => self.date_unseen_run(&files, tenant).await,
            None => true,
        };
        if let Some(copy) = copy.filter(|_| is_dated)
            && let Ok(status) = copy.machine.status().await
        {
            self.date_run(&files, &copy, status).await;
        }
        files.known.lock().watch.is_looking = false;
    }

    /// False if the folder is missing, failing or busy.
    async fn date_unseen_run(&self, files: &Arc<Files>, tenant: Tenant) -> bool {
        let own = tenant.at_least(self.last_tick(files.set));
        // A successor has dated the files itself, and its ticks must stay in the notes.
        let count = |tenants: &mut Tenants| {
            (tenants.last_started() == Some(own.guest)).then(|| tenants.half_tick(own))?
        };
        let Ok(ticked) = files.write_tick(count).await else { return false };
        ticked.into_iter().for_each(|tenant| self.count_tick(files, tenant));
        self.local_disks.unseen_runs.lock().remove(&files.set);
        true
    }

    async fn date_run(&self, files: &Files, copy: &GuestCopy, Status { state, steps, .. }: Status) {
        if !state.tenure.has_right() {
            return;
        }
        let runs = !state.is_off() && !state.is_at_rest();
        // A shutdown has had its tick, and a copy may follow it at once.
        match runs && state.pending_shutdown().is_none() {
            true => {
                self.note_run(files.set, Tenant::new(copy.machine.shape().id, state.generation))
            }
            false => self.forget_runs(|set| set == files.set),
        }
        let is_due = {
            let watch = &mut files.known.lock().watch;
            let has_run_between_looks = watch.rested_at.as_ref().is_some_and(|it| *it != steps);
            watch.rested_at = (!runs).then_some(steps);
            watch.owes_tick && (runs || has_run_between_looks)
        };
        if is_due {
            self.tick(copy, &state, None).await;
        }
    }

    /// It runs, or is about to.
    pub(super) fn note_run(&self, set: DiskSet, tenant: Tenant) {
        if self.registry.lock().notes.disks_in_use.get(&set) != Some(&tenant) {
            self.note(|notes| notes.disks_in_use.insert(set, tenant));
        }
    }

    pub(super) fn forget_runs(&self, is_over: impl Fn(DiskSet) -> bool) {
        let in_use = self.registry.lock().notes.disks_in_use.clone();
        for (set, _) in in_use.newest_first().filter(|(set, _)| is_over(*set)) {
            self.note(|notes| notes.disks_in_use.remove(set));
        }
    }
}
