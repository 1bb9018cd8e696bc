//! What each of the storm's calls does, from when it is due until it has cleaned up.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use stillpoint_api::{Code, Result};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::schedule::{Due, Kind};
use super::{ON_TIME, Tally};
use crate::Recorder;
use crate::population::Member;
use crate::retry::{may_pass, persist};

/// What the runtime's timer adds to a sleep, on average.
const TIMER_SLACK: Duration = Duration::from_micros(500);

/// A look that takes longer is dropped, so that it does not stretch the hold.
const LOOK_WITHIN: Duration = Duration::from_millis(100);

/// A resume or wake that has been accepted.
#[derive(Clone, Copy)]
struct Used {
    guest: usize,
    kind: Kind,
    epoch: u64,
}

pub struct Caller {
    names: Vec<String>,
    recorders: Vec<Recorder>,
    /// Whether the hosts' disks are on this machine.
    files_are_local: bool,
    /// Each guest's last resume and last wake.
    used: Vec<Mutex<[Option<Used>; 2]>>,
    /// For each guest: held by the one errand that may retry.
    retrying: Vec<tokio::sync::Mutex<()>>,
    last_used: watch::Sender<Option<Used>>,
    pub tally: Mutex<Tally>,
    /// Holds end now, however long they were to last.
    pub winding_down: CancellationToken,
    pub give_up: CancellationToken,
}

/// One scheduled call, with all that follows from it.
struct Errand<'a> {
    caller: &'a Caller,
    recorder: &'a Recorder,
    guest: &'a str,
    number: usize,
    due: Due,
    due_at: Instant,
}

impl Caller {
    pub fn new(members: &[Member], recorders: Vec<Recorder>, files_are_local: bool) -> Self {
        Self {
            names: members.iter().map(|member| member.name().into()).collect(),
            used: members.iter().map(|_| Mutex::default()).collect(),
            retrying: members.iter().map(|_| Default::default()).collect(),
            recorders,
            files_are_local,
            last_used: Default::default(),
            tally: Mutex::default(),
            winding_down: CancellationToken::new(),
            give_up: CancellationToken::new(),
        }
    }

    pub async fn serve(self: Arc<Self>, number: usize, due: Due, due_at: Instant) {
        if due_at.elapsed() <= ON_TIME {
            self.tally.lock().load.entry(due.kind).or_default().1 += 1;
        }
        let recorder = &self.recorders[number % self.recorders.len()];
        let guest = &self.names[due.guest];
        let errand = Errand { caller: &self, recorder, guest, number, due, due_at };
        // The history has every outcome, so a failure only ends the errand.
        _ = match due.kind {
            Kind::Pause => errand.pause().await,
            Kind::Suspend => Box::pin(errand.suspend()).await,
            Kind::Snapshot => Box::pin(errand.snapshot()).await,
            Kind::LateResume => Box::pin(errand.resume_late()).await,
        };
    }
}

impl Errand<'_> {
    fn request(&self, verb: &str) -> String {
        format!("{verb}-{}", self.number)
    }

    /// After a first try, a guest's errands take turns. Thousands can be waiting for one that is out
    /// of reach, and their retries would swamp the calls that are due.
    async fn persist<T, F: Future<Output = Result<T>>>(
        &self,
        mut call: impl FnMut() -> F,
    ) -> Result<T> {
        let Caller { retrying, give_up, .. } = self.caller;
        let problem = match Box::pin(call()).await {
            Err(problem) if may_pass(&problem) => problem,
            outcome => return outcome,
        };
        let turn = give_up.run_until_cancelled(retrying[self.due.guest].lock()).await;
        let _turn = turn.ok_or(problem)?;
        Box::pin(persist(give_up.cancelled(), call)).await
    }

    /// Takes a first refusal as final, but repeats a request that may have acted.
    async fn resolve<T, F: Future<Output = Result<T>>>(&self, call: impl Fn() -> F) -> Result<T> {
        match call().await {
            Err(problem) if problem.outcome_unknown() => self.persist(call).await,
            outcome => outcome,
        }
    }

    async fn pause(&self) -> Result<()> {
        let Self { recorder, guest, .. } = *self;
        let request = self.request("pause");
        let outcome = Box::pin(recorder.pause(guest, &request, None)).await;
        let took_ms = self.due_at.elapsed().as_secs_f64() * 1e3;
        {
            let mut tally = self.caller.tally.lock();
            tally.pause_ms.push(took_ms);
            match &outcome {
                Ok(paused) if paused.was_executing => tally.pause_executing_ms.push(took_ms),
                Ok(_) => {}
                Err(problem) => tally.note_refusal(problem),
            }
        }
        match outcome {
            Ok(paused) => self.hold(paused.epoch).await,
            Err(problem) if problem.outcome_unknown() => {
                let cancel = self.request("cancel");
                self.persist(|| recorder.cancel_pause(guest, &cancel, &request)).await.map(drop)
            }
            Err(problem) => Err(problem),
        }
    }

    async fn suspend(&self) -> Result<()> {
        let request = self.request("suspend");
        let accepted = self.resolve(|| self.recorder.suspend(self.guest, &request)).await?;
        self.hold(accepted.epoch).await
    }

    /// Keeps a pause or suspension for its time, and ends it.
    async fn hold(&self, epoch: u64) -> Result<()> {
        let Due { guest, kind, hold_for, probed, .. } = self.due;
        let wait = tokio::time::sleep(hold_for.saturating_sub(TIMER_SLACK));
        let look = || Box::pin(tokio::time::timeout(LOOK_WITHIN, self.recorder.look(self.guest)));
        let looked = probed && look().await.is_ok_and(|look| look.is_ok());
        self.caller.winding_down.run_until_cancelled(wait).await;
        if looked {
            _ = look().await;
        }
        let (used, request) = (Used { guest, kind, epoch }, self.request("end"));
        self.persist(|| self.release(used, &request)).await?;
        self.caller.used[guest].lock()[usize::from(kind == Kind::Suspend)] = Some(used);
        self.caller.last_used.send_replace(Some(used));
        Ok(())
    }

    async fn release(&self, Used { guest, kind, epoch }: Used, request: &str) -> Result<()> {
        let guest = &self.caller.names[guest];
        match kind {
            Kind::Suspend => self.recorder.wake(guest, request, epoch).await.map(drop),
            _ => self.recorder.resume(guest, request, epoch).await.map(drop),
        }
    }

    /// Repeats one of the guest's own, or else the last of any guest, waiting for the first.
    async fn resume_late(&self) -> Result<()> {
        let mut own = *self.caller.used[self.due.guest].lock();
        own.rotate_left(self.number % 2);
        let used = match own[0].or(own[1]) {
            Some(used) => Some(used),
            None => {
                let mut last = self.caller.last_used.subscribe();
                let first = async { *last.wait_for(Option::is_some).await.ok()? };
                self.caller.winding_down.run_until_cancelled(first).await.flatten()
            }
        };
        let Some(used) = used else { return Ok(()) };
        self.release(used, &self.request("late")).await
    }

    async fn snapshot(&self) -> Result<()> {
        let Self { recorder, guest, .. } = *self;
        let request = self.request("snapshot");
        let snapshot = self.resolve(|| recorder.snapshot(guest, &request)).await?;
        if crate::snapshot::check(recorder, &snapshot, self.caller.files_are_local).await {
            self.caller.tally.lock().snapshots_checked += 1;
        }
        self.persist(|| async {
            match recorder.client().delete_snapshot(&snapshot.id).await {
                // It went with its host's disk, or an earlier try deleted it.
                Err(problem) if problem.code == Code::NotFound => Ok(()),
                outcome => outcome,
            }
        })
        .await
    }
}
