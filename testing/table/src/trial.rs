//! Plays one case on a lab of its own.

use std::cell::RefCell;
use std::fs::File;
use std::io::BufWriter;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use stillpoint_api::{
    Code, DEFAULT_MAX_BLACKOUT, Guest, GuestState, MachineKind, Migration, NewMigration, Outcome,
    Problem, Span,
};
use stillpoint_checker::Landed;
use stillpoint_http::new_request_id;
use stillpoint_lab::{Cluster, LabConfig, Reached, Step, Trap};
use stillpoint_scenario::{Recorder, persist_for};
use stillpoint_synthetic::{Meter, Witness, monotonic_ns};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::callers::Callers;
use crate::case::{Case, DESTINATION, Kind, MOVER, RunState, SOURCE, Target};
use crate::expectation::{Cost, Expectation};
use crate::finding::{Finding, longest_gap_ms};
use crate::saboteur::Saboteur;
use crate::watch::{Sightings, watch};
use crate::{disks, recovery, vm};

const BYSTANDERS: [(&str, &str, Target); 2] =
    [("on-source", SOURCE, Target::Source), ("on-destination", DESTINATION, Target::Destination)];

/// How long a healed cluster may take to finish what the fault interrupted.
pub const PATIENCE: Duration = Duration::from_secs(30);
/// A host reports a saved copy with its next heartbeat.
const RESCUE_SHOWS_WITHIN: Duration = Duration::from_secs(5);
const POLL_EVERY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub struct Timing {
    /// How long the fault lasts.
    pub duration: Duration,
    /// The migration's.
    pub deadline: Duration,
}

/// Fails only if no case could be played on this machine, or with this build.
pub async fn play(case: Case, config: LabConfig, timing: Timing) -> Result<Finding> {
    let mut finding = Finding::new(case);
    config.check()?;
    let cluster = match Cluster::start(config.clone()).await {
        Ok(cluster) => cluster,
        Err(error) if error.is::<Problem>() || error.is::<stillpoint_lab::NoNetwork>() => {
            return Err(error);
        }
        Err(error) => return Ok(Finding { failures: vec![format!("{error:#}")], ..finding }),
    };
    let recorder = Recorder::new(cluster.client());
    let expected = Expectation { case, ledger: config.ledger, is_overdue: false };
    let trial = Trial {
        case,
        expected,
        timing,
        cluster: &cluster,
        recorder: &recorder,
        seen: RefCell::default(),
    };
    let mover = trial.run(&mut finding).await;
    let history = recorder.finish(Witness::read_all(&cluster.witness_dir())?);
    finding.failures.extend(history.check().iter().map(ToString::to_string));
    let ending = async { examine(&cluster, &mover?, expected, finding.cost()).await }.await;
    finding.failures.extend(ending.err().map(|error| format!("{error:#}")));
    finding.switch = cluster.take_switch_stats();
    cluster.shutdown().await?;
    history.write(BufWriter::new(File::create(config.dir.join("history.jsonl"))?))?;
    Ok(finding)
}

/// Brings the guest back if that can be done, and looks inside a VM.
async fn examine(
    cluster: &Cluster,
    mover: &Guest,
    expected: Expectation,
    cost: Cost,
) -> Result<()> {
    let case = expected.case;
    let survivor = disks::survivor_in_doubt(case).filter(|_| cost > Cost::Kept);
    if survivor.is_some() {
        disks::check_stays_down(cluster).await?;
    }
    match cost {
        Cost::Kept => {}
        Cost::Saved => {
            recovery::bring_back(cluster, mover, case.state, expected.ledger_forgets(), survivor)
                .await?
        }
        Cost::Lost if case.disk.is_some() && survivor.is_none() => {
            disks::boot_afresh(cluster).await?
        }
        Cost::Lost => return Ok(()),
    }
    if case.machine == MachineKind::Qemu {
        vm::examine(cluster, case.state, cost).await?;
    }
    match case.disk {
        Some(_) => disks::examine(cluster, case).await,
        None => Ok(()),
    }
}

/// Tries until it succeeds, or fails with the last error.
pub async fn eventually<T>(attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
    let give_up = Instant::now() + PATIENCE;
    loop {
        match attempt().await {
            Err(_) if Instant::now() < give_up => sleep(POLL_EVERY).await,
            outcome => return outcome,
        }
    }
}

fn ms(time: Duration) -> f64 {
    time.as_secs_f64() * 1e3
}

struct Trial<'a> {
    case: Case,
    expected: Expectation,
    timing: Timing,
    cluster: &'a Cluster,
    recorder: &'a Recorder,
    seen: RefCell<Sightings>,
}

impl Trial<'_> {
    /// Returns the moving guest as it was made.
    async fn run(&self, finding: &mut Finding) -> Result<Guest> {
        let Self { case, cluster, recorder, .. } = *self;
        let create = async |state: RunState, name, host| {
            let guest = recorder.create(state.guest(name, host)).await?;
            recorder.sum(name).await.map(|()| guest)
        };
        for (name, host, _) in BYSTANDERS {
            create(RunState::Stormed, name, host).await?;
        }
        let mover = match case.machine {
            MachineKind::Synthetic => create(case.state, MOVER, SOURCE).await?,
            MachineKind::Qemu => vm::boot(cluster, recorder, case).await?,
        };
        if !case.state.runs() {
            // Beside its first stop, which never lapses, one with a time to live must travel too.
            recorder.pause(MOVER, &new_request_id(), Some(Duration::from_secs(3600))).await?;
        }

        let mut routes = vec![recorder.clone()];
        for host in [SOURCE, DESTINATION] {
            routes.push(recorder.through(cluster.host_client(host)?));
        }
        let (patience, stop) = (self.timing.duration + PATIENCE, CancellationToken::new());
        let callers = Callers { recorder, routes, patience, stop: stop.clone() };
        let bystanders = BYSTANDERS.map(|(name, _, host)| (name, case.row.cuts_power_of(host)));
        let moving = (case.state != RunState::Running).then_some((MOVER, self.may_vanish()));
        let pestered = bystanders.into_iter().chain(moving);
        let forgets = self.expected.ledger_forgets();
        let disturbed = async {
            let _stops_the_others = stop.drop_guard_ref();
            self.disturb_a_move(&mover, finding).await
        };
        let (disturbed, pestered, _) = tokio::join!(
            disturbed,
            try_join_all(
                pestered.map(|(guest, may_die)| callers.pester(guest, may_die && forgets))
            ),
            stop.run_until_cancelled(watch(recorder, &self.seen)),
        );
        disturbed.and(pestered)?;

        let living = bystanders.into_iter().chain([(MOVER, finding.cost() > Cost::Kept)]);
        let subjects: Vec<_> =
            living.filter(|(_, is_dead)| !is_dead).map(|(name, _)| (name, true)).collect();
        for (guest, (name, _)) in recorder.inspect(&subjects).await.into_iter().zip(&subjects) {
            let first =
                if *name == MOVER { case.state } else { RunState::Stormed }.guest(name, "").state;
            let last = guest.map(|guest| guest.state);
            ensure!(last == first, "{name} ended {:?}", last.unwrap_or(GuestState::Lost));
        }
        Ok(mover)
    }

    fn may_vanish(&self) -> bool {
        let at_worst = Expectation { is_overdue: true, ..self.expected };
        self.expected.ledger_forgets() && at_worst.may_cost().is_some()
    }

    async fn disturb_a_move(&self, mover: &Guest, finding: &mut Finding) -> Result<()> {
        let Self { case, cluster, recorder, timing, .. } = *self;
        let mut saboteurs = Saboteur::all(cluster, recorder, &self.expected).await?;
        let since_ns = monotonic_ns();
        let (due, reached) = self.hold_a_move(&mut saboteurs).await?;
        let at_step = Instant::now();
        try_join_all(saboteurs.iter_mut().map(Saboteur::begin)).await?;
        drop(reached);
        let held = at_step.elapsed();
        finding.held_ms = ms(held);
        let expected = Expectation { is_overdue: held > DEFAULT_MAX_BLACKOUT / 2, ..self.expected };
        sleep(timing.duration).await;
        Saboteur::end(saboteurs).await?;

        let healed = Instant::now();
        cluster.ready().await?;
        self.until_tidy().await?;
        finding.recovery_ms = Some(ms(healed.elapsed()));
        let is_recorded = self.await_record().await;
        finding.landed = Some(self.whereabouts(&expected).await?);
        if case.spoils_a_folder() && finding.landed == Some(Landed::Destination) {
            disks::retry_failed_flush(cluster).await?;
        }
        if case.state.runs() && finding.cost() == Cost::Kept {
            let meter: Meter = persist_for(PATIENCE, || recorder.client().meter(MOVER)).await?;
            finding.stall_ms = Some(meter.longest_stall_ms);
        }
        let copies = Witness::read_guest(
            &cluster.witness_dir(),
            mover.id.parse().ok().context("a bad id")?,
        )?;
        if case.state == RunState::Running {
            finding.stall_ms = finding.stall_ms.map(|ms| ms.max(longest_gap_ms(&copies, since_ns)));
        }
        self.note_times(finding, at_step, due);
        finding.judge_costs(&expected);
        finding.judge_reports(&self.seen.borrow(), &copies);
        is_recorded?;
        if finding.cost() != Cost::Saved {
            ensure!(
                recorder.client().recover(MOVER, Default::default()).await.is_err(),
                "a guest that was not saved was recovered"
            );
        }
        if finding.cost() == Cost::Kept && !case.row.has(Kind::Retire) {
            self.move_again().await.context("the guest cannot move after the fault")?;
        }
        Ok(())
    }

    fn note_times(&self, finding: &mut Finding, at_step: Instant, due: Instant) {
        let seen = self.seen.borrow();
        finding.outcome = seen.migration.as_ref().and_then(|migration| migration.outcome);
        let Some((decided, elapsed_s)) = seen.decided else { return };
        finding.open_ms = Some(ms(decided - at_step));
        // Each is a lower bound. A ledger that is out of reach cannot be seen to be undecided.
        let admitted = Duration::from_secs_f64(elapsed_s).saturating_sub(self.timing.deadline);
        // One that was rebuilt has forgotten when the move began, so only the sighting is left.
        let is_rebuilt = self.expected.ledger_forgets() && self.expected.may_be_late().is_some();
        let open_until = if is_rebuilt { Some(decided) } else { seen.last_undecided };
        let late = admitted.max(open_until.map_or(Duration::ZERO, |time| time - due));
        finding.late_ms = (!late.is_zero()).then(|| ms(late));
    }

    async fn whereabouts(&self, expected: &Expectation) -> Result<Landed> {
        let (since, said_lost) = (Instant::now(), self.seen.borrow().landings == [Landed::Lost]);
        let may_be_lost = matches!(expected.may_cost(), Some((Cost::Lost, _)));
        let look = async || match self.recorder.look(MOVER).await {
            Ok(guest) if guest.state != GuestState::Lost && guest.host == SOURCE => {
                Ok(Landed::Source)
            }
            Ok(guest) if guest.state != GuestState::Lost => Ok(Landed::Destination),
            Ok(guest) if guest.rescued.is_some() => Ok(Landed::Saved),
            Ok(_) if said_lost || since.elapsed() > RESCUE_SHOWS_WITHIN => Ok(Landed::Lost),
            Ok(_) => bail!("it is lost, and may yet be shown as saved"),
            Err(problem) if problem.code == Code::NotFound && may_be_lost && self.may_vanish() => {
                Ok(Landed::Lost)
            }
            Err(problem) => Err(problem.into()),
        };
        eventually(look).await.context("the guest cannot be found")
    }

    /// Only a ledger that forgot may never say where the guest landed.
    async fn await_record(&self) -> Result<()> {
        let id = self.seen.borrow().id.clone();
        let look = async || match (Instant::now(), self.recorder.migration(&id).await) {
            (asked, Ok(migration)) => {
                let (landed, reason) = (migration.landed, migration.reason.clone());
                self.seen.borrow_mut().note(migration, asked);
                ensure!(landed.is_some(), "the move never says where its guest landed: {reason:?}");
                Ok(())
            }
            (_, Err(problem))
                if problem.code == Code::NotFound && self.expected.ledger_forgets() =>
            {
                Ok(())
            }
            (_, Err(problem)) => Err(problem.into()),
        };
        eventually(look).await
    }

    /// Returns with a time by which the move's deadline has passed.
    async fn hold_a_move(&self, saboteurs: &mut [Saboteur<'_>]) -> Result<(Instant, Reached)> {
        let first = self.cluster.trap(Step::Copying, |_| true)?;
        let is_first = self.case.step == Step::Copying;
        if is_first {
            try_join_all(saboteurs.iter_mut().map(Saboteur::keep_disk)).await?;
        }
        let id = self.start_move(Some(Span(self.timing.deadline))).await?;
        let due = Instant::now() + self.timing.deadline;
        self.seen.borrow_mut().id = id.clone();
        let copying = self.spring(first, &id).await?;
        try_join_all(saboteurs.iter_mut().map(Saboteur::find_copies)).await?;
        if is_first {
            return Ok((due, copying));
        }
        // An old disk does the most harm if it has the attempt, and not yet its clearance.
        try_join_all(saboteurs.iter_mut().map(Saboteur::keep_disk)).await?;
        let trap = self.cluster.trap(self.case.step, |_| true)?;
        drop(copying);
        Ok((due, self.spring(trap, &id).await?))
    }

    async fn spring(&self, trap: Trap, id: &str) -> Result<Reached> {
        let aborted = eventually(async || match self.recorder.migration(id).await? {
            Migration { outcome: Some(Outcome::Aborted), reason, .. } => {
                Ok(reason.unwrap_or_default())
            }
            _ => bail!("the move never reached its step"),
        });
        tokio::select! {
            reached = trap.sprung() => Ok(reached),
            reason = aborted => bail!("the move aborted before its step: {}", reason?),
        }
    }

    async fn start_move(&self, deadline: Option<Span>) -> Result<String> {
        let request_id = Some(new_request_id());
        let migration =
            NewMigration { guest: MOVER.into(), deadline, request_id, ..NewMigration::default() };
        let started = persist_for(PATIENCE, || self.recorder.client().migrate(migration.clone()));
        Ok(started.await?.id)
    }

    async fn move_again(&self) -> Result<()> {
        let id = self.start_move(None).await?;
        self.until_tidy().await?;
        let Migration { activated, reason, .. } =
            persist_for(PATIENCE, || self.recorder.migration(&id)).await?;
        ensure!(activated, "{}", reason.unwrap_or_default());
        Ok(())
    }

    async fn until_tidy(&self) -> Result<()> {
        eventually(async || self.cluster.check_tidy().await).await.context("the attempt never ends")
    }
}
