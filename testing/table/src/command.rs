//! `stillpoint lab table`.

use std::io::Write;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, anyhow, ensure};
use clap::ValueEnum;
use futures_util::{StreamExt, TryStreamExt, stream};
use itertools::{Itertools, iproduct};
use stillpoint_api::{MachineKind, Problem, Span};
use stillpoint_lab::{DiskKind, FaultKind, LabConfig, LedgerKind, Needs, Step, TestGuest};
use stillpoint_os::interrupted;
use tempfile::TempDir;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::case::{Case, Fault, Kind, Row, RunState, STEPS, Target};
use crate::finding::Finding;
use crate::report::Report;
use crate::trial::{self, Timing};
use crate::{rows, vm};

const STAGINGS: usize = 8;

#[derive(Clone, Debug, clap::Args)]
pub struct TableArgs {
    /// Only these steps: copying, final_pause, sealed, verified, given, committed
    #[arg(long, value_delimiter = ',', value_parser = stillpoint_api::variant::<Step>)]
    step: Vec<Step>,
    /// Only single faults, on these nodes
    #[arg(long, value_delimiter = ',')]
    node: Vec<Target>,
    /// Only single faults, of these kinds
    #[arg(long, value_delimiter = ',', value_parser = Kind::parse)]
    fault: Vec<Kind>,
    /// Pair each single fault with each of these
    #[arg(long, value_name = "NODE:FAULT", value_delimiter = ',', value_parser = Fault::parse)]
    with: Vec<Fault>,
    /// Only the table's own pairs of faults
    #[arg(long, conflicts_with_all = ["node", "fault", "with"])]
    pairs: bool,
    /// Only these run states [default: all for single faults, and running for pairs]
    #[arg(long, value_delimiter = ',')]
    state: Vec<RunState>,
    /// What the guest that moves runs on: synthetic or qemu
    #[arg(long, default_value = "synthetic", value_parser = stillpoint_api::variant::<MachineKind>)]
    machine: MachineKind,
    /// Move a VM with a data disk of each of these kinds; a power cut then drops unsynced writes
    #[arg(long, value_delimiter = ',', conflicts_with = "machine")]
    disk: Vec<DiskKind>,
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
    /// How many cases to play at once [default: two a core, one on etcd, or one to two cores for qemu]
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

    fn rows(&self) -> Vec<Row> {
        let mut singles = rows::singles(self.ledger);
        if !self.fault.is_empty() {
            let usual = singles.iter().map(|fault| fault.node).dedup().collect_vec();
            let chosen = iproduct!(chosen_or(&self.node, &usual), &self.fault);
            singles = chosen.map(|(&node, &kind)| Fault { node, kind }).collect();
        }
        singles.retain(|fault| self.node.is_empty() || self.node.contains(&fault.node));
        let alone = singles.iter().map(|&first| Row { first, with: None });
        if self.pairs {
            rows::pairs(self.ledger)
        } else if !self.with.is_empty() {
            let paired = iproduct!(&singles, &self.with).filter(|(first, with)| first != with);
            paired.map(|(&first, &with)| Row { first, with: Some(with) }).collect()
        } else if self.node.is_empty() && self.fault.is_empty() {
            alone.chain(rows::pairs(self.ledger)).collect()
        } else {
            alone.collect()
        }
    }

    fn machine(&self) -> MachineKind {
        if self.disk.is_empty() { self.machine } else { MachineKind::Qemu }
    }

    fn cases(&self) -> Vec<Case> {
        let (mut cases, disks) = (Vec::new(), self.disk.iter().copied().map(Some).collect_vec());
        for (row, &step) in iproduct!(self.rows(), chosen_or(&self.step, &STEPS)) {
            let usual =
                if row.with.is_some() { &[RunState::Running] } else { RunState::value_variants() };
            if row.faults().all(|fault| fault.makes_sense_at(step)) {
                let kinds = iproduct!(chosen_or(&self.state, usual), chosen_or(&disks, &[None]));
                let machine = self.machine();
                cases.extend(kinds.map(|(&state, &disk)| Case { step, row, state, machine, disk }));
            }
        }
        cases.retain(|case| case.has_local_disk() || !case.spoils_a_folder());
        cases
    }

    async fn play_all(&self, trials: &TaskTracker) -> Result<Vec<Finding>> {
        let cores = std::thread::available_parallelism()?.get();
        let is_vm = self.machine() == MachineKind::Qemu;
        let usual = match self.ledger {
            _ if is_vm => cores.div_ceil(2),
            LedgerKind::Etcd => cores,
            _ => 2 * cores,
        };
        let jobs = self.jobs.map_or(usual, NonZeroUsize::get);
        let program = std::env::current_exe()?;
        let guest = is_vm.then(|| TestGuest::find(&program)).transpose()?;
        let parent = self.dir.clone().unwrap_or_else(std::env::temp_dir);
        std::fs::create_dir_all(&parent)?;
        let cases = self.cases();
        ensure!(
            !cases.is_empty(),
            Problem::invalid("no such fault can hit that node at that step")
        );
        eprintln!("Playing {} cases, {jobs} at a time", cases.len());
        let played = stream::iter(cases).enumerate().map(async |(index, case)| {
            self.stage(case, guest.as_ref(), &parent, trials).await.map(|finding| (index, finding))
        });
        let mut findings: Vec<_> = played.buffer_unordered(jobs).try_collect().await?;
        findings.sort_by_key(|(index, _)| *index);
        Ok(findings.into_iter().map(|(_, finding)| finding).collect())
    }

    /// Plays the case until its faults strike in time. A failure is never played again.
    async fn stage(
        &self,
        case: Case,
        test_guest: Option<&TestGuest>,
        parent: &Path,
        trials: &TaskTracker,
    ) -> Result<Finding> {
        for _ in 0..STAGINGS {
            let finding = self.play(case, test_guest.cloned(), parent, trials).await?;
            if !finding.is_unstaged || !finding.failures.is_empty() {
                return Ok(finding);
            }
        }
        let failure = "the machine is too busy for its faults to strike within the blackout limit";
        eprintln!("FAILED {}: {failure}", case.options());
        Ok(Finding { failures: vec![failure.into()], ..Finding::new(case) })
    }

    async fn play(
        &self,
        case: Case,
        test_guest: Option<TestGuest>,
        parent: &Path,
        trials: &TaskTracker,
    ) -> Result<Finding> {
        let dir = TempDir::with_prefix_in(format!("stillpoint-{case}-"), parent)?;
        let config = LabConfig {
            ledger: self.ledger,
            controllers: self.controllers,
            network: Some(Default::default()),
            fallible_syncs: case.row.has(Kind::Lab(FaultKind::FailSyncs)),
            volatile_writes: case.disk.is_some(),
            steps: true,
            witness: true,
            guests: Needs::guest(2, if test_guest.is_some() { vm::MEMORY.0 } else { 8 << 20 }) * 4,
            test_guest,
            ..LabConfig::new(dir.path(), std::env::current_exe()?)
        };
        let timing = Timing { duration: self.duration.0, deadline: self.deadline.0 };
        let trial = async move || {
            let finding = trial::play(case, config, timing).await?;
            if let Some(failure) = finding.failures.first() {
                let (options, logs) = (case.options(), dir.keep());
                eprintln!("FAILED {options}: {failure}\n  Its logs are in {}", logs.display());
            }
            Ok(finding)
        };
        // A runtime of its own, so that one lab's wait for the disk never delays another's callers.
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let abandoned = CancellationToken::new();
        let _ends_the_trial = abandoned.clone().drop_guard();
        let played =
            trials.spawn_blocking(move || runtime.block_on(abandoned.run_until_cancelled(trial())));
        played.await?.context("interrupted")?
    }
}
