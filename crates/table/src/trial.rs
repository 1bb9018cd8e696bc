//! Plays one case on a lab of its own.

use std::fs::File;
use std::io::BufWriter;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use serde::Serialize;
use stillpoint_api::{Filter, GuestState, Migration, NewMigration, Outcome, Problem, Span};
use stillpoint_guest::{Meter, Witness};
use stillpoint_http::new_request_id;
use stillpoint_lab::{Cluster, LabConfig, Reached, Step};
use stillpoint_scenario::{Recorder, harm_of, persist_for};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::callers::Callers;
use crate::case::{Case, DESTINATION, RunState, SOURCE, Target};

const MOVER: &str = "mover";
const BYSTANDERS: [(&str, &str); 2] = [("on-source", SOURCE), ("on-destination", DESTINATION)];

const STALL_LIMIT_MS: f64 = 2000.0;

/// How long a healed cluster may take to finish what the fault interrupted.
const PATIENCE: Duration = Duration::from_secs(30);
const POLL_EVERY: Duration = Duration::from_millis(25);

#[derive(Clone, Copy)]
pub struct Timing {
    /// How long the fault lasts.
    pub duration: Duration,
    /// The migration's.
    pub deadline: Duration,
}

#[derive(Clone, Debug, Serialize)]
pub struct Finding {
    #[serde(flatten)]
    pub case: Case,
    /// Of the move that met the fault. Absent if the ledger forgot it.
    pub outcome: Option<Outcome>,
    pub lost: bool,
    /// The longest that the engine kept a vCPU back, by the guest's own meter, if it was running.
    pub stall_ms: Option<f64>,
    pub has_stall_limit: bool,
    /// From the end of the fault until nothing was left of the attempt.
    pub recovery_ms: Option<f64>,
    /// Empty in a good case.
    pub failures: Vec<String>,
}

/// Fails only if no case could be played on this machine, or with this build.
pub async fn play(case: Case, config: LabConfig, timing: Timing) -> Result<Finding> {
    let mut finding = Finding {
        case,
        outcome: None,
        lost: false,
        stall_ms: None,
        has_stall_limit: case.has_stall_limit(&config),
        recovery_ms: None,
        failures: Vec::new(),
    };
    let history_file = config.dir.join("history.jsonl");
    config.check()?;
    let cluster = match Cluster::start(config.clone()).await {
        Ok(cluster) => cluster,
        Err(error) if error.is::<Problem>() => return Err(error),
        Err(error) => return Ok(Finding { failures: vec![format!("{error:#}")], ..finding }),
    };
    let recorder = Recorder::new(cluster.client());
    let trial = Trial { case, timing, cluster: &cluster, recorder: &recorder };
    if let Err(error) = trial.run(&mut finding).await {
        finding.failures.push(format!("{error:#}"));
    }
    cluster.shutdown().await?;
    let history = recorder.finish(Witness::read_all(&cluster.witness_dir())?);
    finding.failures.extend(history.check().iter().map(ToString::to_string));
    if let Some(ms) = finding.stall_ms.filter(|ms| finding.has_stall_limit && *ms > STALL_LIMIT_MS)
    {
        finding.failures.push(format!("the guest stalled for {ms:.0} ms"));
    }
    history.write(BufWriter::new(File::create(history_file)?))?;
    Ok(finding)
}

struct Trial<'a> {
    case: Case,
    timing: Timing,
    cluster: &'a Cluster,
    recorder: &'a Recorder,
}

impl Trial<'_> {
    async fn run(&self, finding: &mut Finding) -> Result<()> {
        let Self { case, cluster, recorder, .. } = *self;
        let bystanders = BYSTANDERS.map(|(name, host)| RunState::Stormed.guest(name, host));
        let guests: Vec<_> =
            bystanders.into_iter().chain([case.state.guest(MOVER, SOURCE)]).collect();
        for guest in &guests {
            recorder.create(guest.clone()).await?;
            recorder.sum(&guest.name).await?;
        }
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
        let names = || guests.iter().map(|guest| guest.name.as_str());
        let pestered = names().filter(|name| *name != MOVER || case.state != RunState::Running);
        let disturbed = async {
            let _stops_the_others = stop.drop_guard_ref();
            self.disturb_a_move(finding).await
        };
        let (disturbed, pestered, ()) = tokio::join!(
            disturbed,
            try_join_all(pestered.map(|guest| callers.pester(guest))),
            self.watch_migrations(&stop),
        );
        disturbed.and(pestered)?;

        let subjects: Vec<_> = names().map(|name| (name, true)).collect();
        for guest in recorder.inspect(&subjects).await.into_iter().flatten() {
            let first = guests.iter().find(|first| first.name == guest.name);
            let state = first.and_then(|first| first.state);
            ensure!(Some(guest.state) == state, "{} ended {:?}", guest.name, guest.state);
        }
        Ok(())
    }

    async fn disturb_a_move(&self, finding: &mut Finding) -> Result<()> {
        let Self { case, cluster, recorder, timing } = *self;
        let ledger = cluster.ledger_node().await?;
        let (id, reached) = self.hold_a_move().await?;
        let node = match case.node {
            Target::Source => SOURCE.into(),
            Target::Destination => DESTINATION.into(),
            Target::Controller => cluster.controller_of(match case.step {
                Step::Copying | Step::FinalPause => SOURCE,
                Step::Sealed | Step::Verified | Step::Given | Step::Committed => DESTINATION,
            })?,
            Target::Ledger => ledger,
        };
        let mark = recorder.fault_begins(&node, harm_of(case.fault, cluster.node(&node)?.role));
        let fault = cluster.inject(case.fault, &node).await?;
        drop(reached);
        sleep(timing.duration).await;
        cluster.undo(fault).await?;
        recorder.fault_ended(mark);

        let healed = Instant::now();
        cluster.ready().await?;
        self.until_tidy().await?;
        finding.recovery_ms = Some(healed.elapsed().as_secs_f64() * 1e3);
        finding.outcome = recorder.migration(&id).await.ok().and_then(|it| it.outcome);
        let mover = persist_for(PATIENCE, || recorder.look(MOVER)).await?;
        finding.lost = mover.state == GuestState::Lost;
        if finding.lost {
            return Ok(());
        }
        if case.state.runs() {
            let meter: Meter = persist_for(PATIENCE, || recorder.client().meter(MOVER)).await?;
            finding.stall_ms = Some(meter.longest_stall_ms);
        }
        self.move_again().await.context("the guest cannot move after the fault")
    }

    async fn hold_a_move(&self) -> Result<(String, Reached)> {
        let trap = self.cluster.trap(self.case.step, |_| true)?;
        let id = self.start_move(Some(Span(self.timing.deadline))).await?;
        let aborted = async {
            loop {
                let now = self.recorder.migration(&id).await;
                if now.as_ref().is_ok_and(|now| now.outcome == Some(Outcome::Aborted)) {
                    break now.ok().and_then(|now| now.reason).unwrap_or_default();
                }
                sleep(POLL_EVERY).await;
            }
        };
        let reached = tokio::select! {
            reached = trap.sprung() => reached,
            reason = aborted => bail!("the move aborted before its step: {reason}"),
            () = sleep(self.timing.deadline + PATIENCE) => bail!("the move never reached its step"),
        };
        Ok((id, reached))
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
        let Migration { activated, reason, .. } = self.recorder.migration(&id).await?;
        ensure!(activated, "{}", reason.unwrap_or_default());
        Ok(())
    }

    async fn watch_migrations(&self, stop: &CancellationToken) {
        while !stop.is_cancelled() {
            let _ = self.recorder.migrations(Filter::default()).await;
            sleep(POLL_EVERY).await;
        }
    }

    async fn until_tidy(&self) -> Result<()> {
        let give_up = Instant::now() + self.timing.deadline + PATIENCE;
        loop {
            match self.cluster.check_tidy().await {
                Err(_) if Instant::now() < give_up => sleep(POLL_EVERY).await,
                outcome => return outcome.context("the attempt never ends"),
            }
        }
    }
}
