//! Ticks for VMs that run. One at rest gets none, so that a copy of its folder stays current.
//!
//! Each VM owes a tick in each round, and pays as soon as it is seen to run. The host's notes say
//! which ones run, since the next daemon may find that they have stopped or died meanwhile.

use std::collections::BTreeMap;
use std::mem::replace;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stillpoint_handoff::disks::{DiskSet, Tenant, Tenants};
use stillpoint_machine::Status;
use stillpoint_protocol::{LocalDisks, spawn};
use stillpoint_runstate::{HoldKind, State};
use tokio::time::{Instant, sleep, timeout};

use super::Files;
use crate::Host;
use crate::copy::GuestCopy;

/// Each round is a write of the host's record in the ledger. With two looks, it is five minutes.
const TICK_EVERY: Duration = Duration::from_secs(290);
const LOOK_EVERY: Duration = Duration::from_secs(5);
/// While a VM shuts down, since its folder may be copied and its host rebooted at once.
pub const LOOK_SOON: Duration = Duration::from_millis(100);

/// A VM that was running at the last look.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Run {
    pub tenant: Tenant,
    /// On the VM's clock, at or before its last tick.
    pub ticked_at: Option<Duration>,
}

impl Run {
    /// Whether the VM has stopped before it owed another tick.
    fn has_ended_in_time(self, state: &State) -> bool {
        let stop = state.hold_of(HoldKind::PowerOff).map(|hold| hold.since);
        state.generation == self.tenant.generation
            && stop.zip(self.ticked_at).is_some_and(|(stop, tick)| stop < tick + TICK_EVERY)
    }
}

#[derive(Default)]
pub struct Watch {
    owes_tick: bool,
    /// A frozen process, or a folder that hangs, holds up only its own VM.
    is_looking: bool,
    /// When the folder last got a date, if this daemon knows.
    dated_at: Option<Instant>,
    /// The VM's count, if it was at rest at the last look.
    rested_at: Option<Vec<u64>>,
}

impl Watch {
    pub fn note_tick(&mut self) {
        (self.owes_tick, self.dated_at) = (false, Some(Instant::now()));
    }

    fn age_of_date(&mut self) -> Option<Duration> {
        // One that has had no tick and owes none has come here since the last look.
        self.dated_at = self.dated_at.or((!self.owes_tick).then(Instant::now));
        self.dated_at.map(|at| at.elapsed())
    }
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
                let copy = copies.get(&files.set);
                {
                    let watch = &mut files.known.lock().watch;
                    watch.owes_tick = copy.is_some() && (watch.owes_tick || is_round);
                }
                self.begin_look(files, copy.cloned());
            }
            sleep(LOOK_EVERY).await;
        }
    }

    pub(super) fn begin_look(&self, files: Arc<Files>, copy: Option<Arc<GuestCopy>>) {
        let unseen = self.local_disks.unseen_runs.lock().get(&files.set).copied();
        if (copy.is_some() || unseen.is_some())
            && !replace(&mut files.known.lock().watch.is_looking, true)
        {
            spawn(self.shared().look(files, copy, unseen));
        }
    }

    async fn look(
        self: Arc<Self>,
        files: Arc<Files>,
        copy: Option<Arc<GuestCopy>>,
        unseen: Option<Run>,
    ) {
        let is_dated = match unseen {
            Some(run) => self.date_unseen_run(&files, copy.as_deref(), run).await,
            None => true,
        };
        while let Some(copy) = copy.as_ref().filter(|_| is_dated)
            && let Ok(status) = copy.machine.status().await
            && self.date_run(&files, copy, status).await
        {
            sleep(LOOK_SOON).await;
        }
        files.known.lock().watch.is_looking = false;
    }

    /// False if the folder is missing, failing or busy.
    async fn date_unseen_run(
        &self,
        files: &Arc<Files>,
        copy: Option<&GuestCopy>,
        run: Run,
    ) -> bool {
        if let Some(copy) = copy.filter(|it| it.machine.shape().id == run.tenant.guest)
            && let Ok(Ok(status)) = timeout(LOOK_EVERY, copy.machine.status()).await
            && run.has_ended_in_time(&status.state)
        {
            self.local_disks.unseen_runs.lock().remove(&files.set);
            return true;
        }
        let own = run.tenant.at_least(self.last_tick(files.set));
        // A successor has dated the files itself, and its ticks must stay in the notes.
        let count = |tenants: &mut Tenants| {
            (tenants.last_started() == Some(own.guest)).then(|| tenants.half_tick(own))?
        };
        let Ok(ticked) = files.write_tick(count).await else { return false };
        ticked.into_iter().for_each(|tenant| self.count_tick(files, tenant));
        self.local_disks.unseen_runs.lock().remove(&files.set);
        true
    }

    /// The date that the files would have, if a start had not come before their half tick.
    pub(super) fn past_unseen_run(&self, set: DiskSet, date: Tenant) -> Tenant {
        let run = self.local_disks.unseen_runs.lock().get(&set).map(|run| run.tenant);
        let is_due = run == Some(Tenant::new(date.guest, date.generation));
        is_due.then(|| Tenants::only(date).half_tick(date)).flatten().unwrap_or(date)
    }

    /// Returns whether the VM is about to stop.
    async fn date_run(&self, files: &Files, copy: &GuestCopy, status: Status) -> bool {
        let Status { state, steps, .. } = status;
        if !state.tenure.has_right() {
            return false;
        }
        let runs = !state.is_off() && !state.is_at_rest();
        match runs {
            true => {
                let tenant = Tenant::new(copy.machine.shape().id, state.generation);
                let age = files.known.lock().watch.age_of_date();
                let ticked_at = age.map(|age| state.clock.saturating_sub(age));
                self.note_run(files.set, Run { tenant, ticked_at });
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
        runs && state.pending_shutdown().is_some()
    }

    /// It runs, or is about to.
    pub(super) fn note_run(&self, set: DiskSet, run: Run) {
        let noted = self.registry.lock().notes.disks_in_use.get(&set).copied();
        let is_news =
            |it: Run| it.tenant != run.tenant || it.ticked_at.is_none() && run.ticked_at.is_some();
        if noted.is_none_or(is_news) {
            self.note(|notes| notes.disks_in_use.insert(set, run));
        }
    }

    fn forget_runs(&self, is_over: impl Fn(DiskSet) -> bool) {
        let in_use = self.registry.lock().notes.disks_in_use.clone();
        for (set, _) in in_use.newest_first().filter(|(set, _)| is_over(*set)) {
            self.note(|notes| notes.disks_in_use.remove(set));
        }
    }
}
