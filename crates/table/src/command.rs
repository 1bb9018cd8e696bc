//! `stillpoint lab table`.

use std::io::Write;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, anyhow};
use clap::ValueEnum;
use futures_util::{StreamExt, TryStreamExt, stream};
use itertools::iproduct;
use stillpoint_api::Span;
use stillpoint_lab::{FaultKind, LabConfig, LedgerKind, Needs, Step};
use stillpoint_os::interrupted;
use tempfile::TempDir;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::case::{Case, RunState, STEPS, Target};
use crate::report::Report;
use crate::trial::{self, Finding, Timing};

#[derive(Clone, Debug, clap::Args)]
pub struct TableArgs {
    /// Only these steps: copying, final_pause, sealed, verified, committed
    #[arg(long, value_delimiter = ',', value_parser = stillpoint_api::variant::<Step>)]
    step: Vec<Step>,
    /// Only these nodes
    #[arg(long, value_delimiter = ',')]
    node: Vec<Target>,
    /// The faults to play
    #[arg(long, value_delimiter = ',', default_value = "kill,power_off,freeze,partition")]
    fault: Vec<FaultKind>,
    /// Only these run states
    #[arg(long, value_delimiter = ',')]
    state: Vec<RunState>,
    /// How long each fault lasts
    #[arg(long, default_value = "5s")]
    duration: Span,
    /// The deadline of the move that meets the fault
    #[arg(long, default_value = "4s")]
    deadline: Span,
    /// Where the controllers keep their records
    #[arg(long, value_enum, default_value_t)]
    ledger: LedgerKind,
    /// How many controllers each lab has; more than one needs etcd
    #[arg(long, value_name = "N", default_value_t = 1)]
    controllers: usize,
    /// How many cases to play at once [default: half the cores, and at least 2]
    #[arg(long, value_name = "N")]
    jobs: Option<NonZeroUsize>,
    /// Where to keep the logs and history of failed cases [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
}

fn chosen_or<'a, T>(chosen: &'a [T], all: &'a [T]) -> &'a [T] {
    if chosen.is_empty() { all } else { chosen }
}

impl TableArgs {
    pub async fn run(self, json: bool) -> Result<ExitCode> {
        let trials = TaskTracker::new();
        let findings = tokio::select! {
            findings = self.play_all(&trials) => findings,
            () = interrupted() => Err(anyhow!("interrupted; the labs' processes have ended")),
        };
        trials.close();
        trials.wait().await;
        let report = Report::new(findings?);
        match json {
            true => writeln!(std::io::stdout(), "{}", serde_json::to_string_pretty(&report)?)?,
            false => write!(std::io::stdout(), "{report}")?,
        }
        Ok(if report.failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    fn cases(&self) -> Vec<Case> {
        iproduct!(
            chosen_or(&self.node, Target::value_variants()),
            &self.fault,
            chosen_or(&self.step, &STEPS),
            chosen_or(&self.state, RunState::value_variants())
        )
        .map(|(&node, &fault, &step, &state)| Case { step, node, fault, state })
        .collect()
    }

    async fn play_all(&self, trials: &TaskTracker) -> Result<Vec<Finding>> {
        let cores = std::thread::available_parallelism()?.get();
        let jobs = self.jobs.map_or((cores / 2).max(2), NonZeroUsize::get);
        let parent = self.dir.clone().unwrap_or_else(std::env::temp_dir);
        std::fs::create_dir_all(&parent)?;
        let cases = self.cases();
        eprintln!("Playing {} cases, {jobs} at a time", cases.len());
        let played = stream::iter(cases).enumerate().map(async |(index, case)| {
            self.play(case, &parent, trials).await.map(|finding| (index, finding))
        });
        let mut findings: Vec<_> = played.buffer_unordered(jobs).try_collect().await?;
        findings.sort_by_key(|(index, _)| *index);
        Ok(findings.into_iter().map(|(_, finding)| finding).collect())
    }

    async fn play(&self, case: Case, parent: &Path, trials: &TaskTracker) -> Result<Finding> {
        let dir = TempDir::with_prefix_in(format!("stillpoint-{case}-"), parent)?;
        let config = LabConfig {
            ledger: self.ledger,
            controllers: self.controllers,
            network: Some(Default::default()),
            steps: true,
            witness: true,
            guests: Needs::guest(2, 8 << 20) * 4,
            ..LabConfig::new(dir.path(), std::env::current_exe()?)
        };
        let timing = Timing { duration: self.duration.0, deadline: self.deadline.0 };
        let trial = async move {
            let finding = trial::play(case, config, timing).await?;
            if let Some(failure) = finding.failures.first() {
                eprintln!("FAILED {case}: {failure}\n  Its logs are in {}", dir.keep().display());
            }
            Ok(finding)
        };
        // A runtime of its own, so that one lab's wait for the disk never delays another's callers.
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let abandoned = CancellationToken::new();
        let _ends_the_trial = abandoned.clone().drop_guard();
        let played =
            trials.spawn_blocking(move || runtime.block_on(abandoned.run_until_cancelled(trial)));
        played.await?.context("interrupted")?
    }
}
