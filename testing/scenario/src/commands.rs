//! `lab run`, `lab check` and `demo`.

use std::fs::File;
use std::io::{BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail};
use stillpoint_api::{MachineKind, Problem};
use stillpoint_checker::History;
use stillpoint_http::ClientConfig;
use stillpoint_lab::LedgerKind;
use stillpoint_os::interrupted;
use stillpoint_synthetic::Witness;
use tempfile::TempDir;

use crate::attached::Attached;
use crate::play::{Run, play, play_attached};
use crate::report::Verdict;
use crate::venue::Stage;
use crate::witness::executions;
use crate::{Narrator, Scenario};

/// The options that shape a lab.
#[derive(Clone, Debug, clap::Args)]
pub struct StageArgs {
    /// Where the controllers keep their records
    #[arg(long, value_enum, default_value_t)]
    ledger: LedgerKind,
    /// How many controllers to start; more than one needs etcd
    #[arg(long, value_name = "N", default_value_t = 1)]
    controllers: usize,
    /// Keep the lab's logs and data here [default: a temporary folder, kept if the run fails]
    #[arg(long)]
    dir: Option<PathBuf>,
}

#[derive(Clone, Debug, clap::Args)]
pub struct RunArgs {
    /// A TOML file, such as scenarios/night.toml
    scenario: PathBuf,
    /// Use this seed instead of the scenario's
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Save all that was sent and seen, for `lab check`
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Save when each move, copy and turn began and ended, as JSON
    #[arg(long, value_name = "FILE")]
    timeline: Option<PathBuf>,
    /// Play on the running, unused cluster that this client config names, and start none
    #[arg(long, value_name = "FILE", conflicts_with_all = ["ledger", "controllers", "dir"])]
    attach: Option<PathBuf>,
    /// The file in which you declare the faults that you cause in an attached cluster
    #[arg(long, value_name = "FILE", requires = "attach")]
    outside_faults: Option<PathBuf>,
    /// Begin the drain then, in seconds since 1970, so that you can schedule those faults
    #[arg(long, value_name = "SECONDS", requires = "attach", value_parser = wall_time)]
    drain_at: Option<SystemTime>,
    #[command(flatten)]
    stage: StageArgs,
}

#[derive(Clone, Debug, clap::Args)]
pub struct CheckArgs {
    /// A file that `lab run --history` wrote
    history: PathBuf,
    /// Add the vCPUs' records from other machines, as `lab witness` printed them
    #[arg(long, value_name = "FILE", num_args = 1..)]
    witness: Vec<PathBuf>,
}

#[derive(Clone, Debug, clap::Args)]
pub struct WitnessArgs {
    /// The witness folder of `lab up --witness`
    dir: PathBuf,
}

impl StageArgs {
    /// Plays until done or interrupted. A run that fails leaves its logs and history behind.
    pub(crate) async fn play(&self, scenario: &Scenario, narrator: &Narrator) -> Result<Run> {
        let mut scratch = None;
        let dir = match &self.dir {
            Some(dir) => dir.clone(),
            None => scratch.insert(TempDir::with_prefix("stillpoint-lab-")?).path().into(),
        };
        let Self { ledger, controllers, .. } = *self;
        let stage = Stage { dir, program: std::env::current_exe()?, ledger, controllers };
        let outcome = tokio::select! {
            outcome = play(scenario, &stage, narrator) => outcome,
            () = interrupted() => bail!("interrupted; the lab's processes have ended"),
        };
        let has_logs = stage.dir.read_dir().is_ok_and(|mut entries| entries.next().is_some());
        if has_logs && !outcome.as_ref().is_ok_and(|run| run.report.is_good()) {
            let dir = scratch.map_or(stage.dir, TempDir::keep);
            eprintln!("The lab's logs are in {}", dir.display());
            if let Ok(run) = &outcome {
                run.history.write(BufWriter::new(File::create(dir.join("history.jsonl"))?))?;
            }
        }
        outcome
    }
}

fn wall_time(seconds: &str) -> Result<SystemTime> {
    let since_1970 = Duration::try_from_secs_f64(seconds.parse()?)?;
    SystemTime::UNIX_EPOCH.checked_add(since_1970).context("that is too far ahead")
}

pub(crate) fn exit_code(good: bool) -> ExitCode {
    if good { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

pub(crate) fn print(
    json: bool,
    value: &impl serde::Serialize,
    text: impl std::fmt::Display,
) -> Result<()> {
    let mut output = std::io::stdout().lock();
    match json {
        true => writeln!(output, "{}", serde_json::to_string_pretty(value)?)?,
        false => write!(output, "{text}")?,
    }
    Ok(())
}

impl RunArgs {
    pub async fn run(self, json: bool) -> Result<ExitCode> {
        let mut scenario = Scenario::load(&self.scenario)?;
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        // Opened now, so that a bad path does not waste a run, and emptied only afterwards.
        for (what, path) in [("history", &self.history), ("timeline", &self.timeline)] {
            let Some(path) = path else { continue };
            File::options().create(true).append(true).open(path).map_err(|cause| {
                Problem::invalid(format!("cannot write the {what} {}: {cause}", path.display()))
            })?;
        }
        // Whoever causes outside faults needs to hear when the drain begins.
        let narrator =
            if json && self.attach.is_none() { Narrator::silent() } else { Narrator::aloud() };
        let Run { report, history, timeline } = match &self.attach {
            Some(config) => {
                let cluster = Attached {
                    access: ClientConfig::load(config)?,
                    faults_file: self.outside_faults,
                    drain_at: self.drain_at,
                };
                play_attached(&scenario, &cluster, &narrator).await?
            }
            None => self.stage.play(&scenario, &narrator).await?,
        };
        narrator.say("");
        print(json, &report, &report)?;
        if let Some(path) = &self.history {
            File::create(path)
                .and_then(|file| history.write(BufWriter::new(file)))
                .with_context(|| format!("cannot write the history {}", path.display()))?;
        }
        if let Some(path) = &self.timeline {
            std::fs::write(path, serde_json::to_vec(&timeline)?)
                .with_context(|| format!("cannot write the timeline {}", path.display()))?;
        }
        Ok(exit_code(report.is_good()))
    }
}

impl CheckArgs {
    pub fn run(self, json: bool) -> Result<ExitCode> {
        let refuse = |cause: &dyn std::fmt::Display| {
            Problem::invalid(format!("the history {}: {cause}", self.history.display()))
        };
        let file = File::open(&self.history).map_err(|cause| refuse(&cause))?;
        let mut history = History::read(BufReader::new(file)).map_err(|cause| refuse(&cause))?;
        let mut witnesses = Vec::new();
        for path in &self.witness {
            witnesses.extend(read_witnesses(path).map_err(|cause| {
                Problem::invalid(format!("the witness file {}: {cause}", path.display()))
            })?);
        }
        history.events.extend(executions(witnesses, &history.events));
        let (broken, events) = (history.check(), history.events.len());
        let value = serde_json::json!({ "promises_broken": broken, "events": events });
        print(json, &value, format_args!("Checked {events} events.\n{}", Verdict(&broken)))?;
        Ok(exit_code(broken.is_empty()))
    }
}

fn read_witnesses(path: &Path) -> Result<Vec<Witness>> {
    let values = serde_json::Deserializer::from_reader(BufReader::new(File::open(path)?));
    Ok(values.into_iter().collect::<Result<_, _>>()?)
}

impl WitnessArgs {
    pub fn run(self) -> Result<()> {
        let witnesses = Witness::read_all(&self.dir).map_err(|cause| {
            Problem::invalid(format!("the witness folder {}: {cause}", self.dir.display()))
        })?;
        let mut output = BufWriter::new(std::io::stdout().lock());
        for witness in witnesses {
            // They are most of its size, and say nothing to a client on another clock.
            serde_json::to_writer(&mut output, &Witness { stretches: Vec::new(), ..witness })?;
            writeln!(output)?;
        }
        Ok(output.flush()?)
    }
}

/// A small drain under a storm.
pub async fn demo(machine: MachineKind, json: bool) -> Result<ExitCode> {
    let (scenario, story) = match machine {
        MachineKind::Synthetic => (
            include_str!("demo.toml"),
            "Two hosts are about to be emptied by live migration. Meanwhile their guests write memory\n\
             and reboot, operators pause them 200 times a second, and sleepers must stay asleep.\n",
        ),
        MachineKind::Qemu => (
            include_str!("demo-qemu.toml"),
            "Two hosts are about to be emptied of Linux VMs. Meanwhile those check their own memory\n\
             and disks, some reboot, and operators pause them 20 times a second.\n",
        ),
    };
    let scenario: Scenario = scenario.parse()?;
    let narrator = if json { Narrator::silent() } else { Narrator::aloud() };
    narrator.say(story);
    let stage = StageArgs { ledger: LedgerKind::Embedded, controllers: 1, dir: None };
    let Run { report, .. } = stage.play(&scenario, &narrator).await?;
    narrator.say("");
    print(json, &report, &report)?;
    narrator.say("\nFor a cluster of your own to try: stillpoint lab up --dir lab --hosts 3");
    Ok(exit_code(report.is_good()))
}
