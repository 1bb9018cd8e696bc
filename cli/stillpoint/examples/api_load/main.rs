//! Times pauses through the API, alone and while a controller on few cores is flooded.
//!
//! ```text
//! cargo build --release --bins --example api_load
//! target/release/examples/api_load target/release/stillpoint
//! ```

mod flood;

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, prlimit};
use rustix::thread::{CpuSet, Pid, sched_setaffinity};
use stillpoint_api::{Limit, NewGuest, Problem, Size, Span, word};
use stillpoint_http::{Client, Pause, Resume};
use stillpoint_lab::{Cluster, LabConfig, Process, Role};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::flood::{Flood, VICTIM};

const GUESTS: usize = 64;
const PAUSE: Limit<Span> = Limit(Some(Span(Duration::from_secs(5))));

#[derive(Parser)]
struct Args {
    /// The stillpoint binary
    program: PathBuf,
    /// Pauses a second, each followed by its resume
    #[arg(long, default_value_t = 500)]
    rate: u32,
    #[arg(long, default_value_t = 6)]
    seconds: u32,
    /// The cores that the controller may use
    #[arg(long, default_value_t = 2)]
    cores: usize,
    /// The most that the controller may allocate, with its threads' stacks. Past it, it dies
    #[arg(long, default_value = "512MiB")]
    memory_cap: Size,
    /// By default, each in turn
    #[arg(long)]
    flood: Vec<Flood>,
}

/// How long calls took, and how they ended.
#[derive(Default)]
struct Tally {
    times: Vec<Duration>,
    outcomes: BTreeMap<String, u32>,
}

impl Tally {
    fn add(&mut self, took: Duration, outcome: String) {
        self.times.push(took);
        *self.outcomes.entry(outcome).or_default() += 1;
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut times = self.times.clone();
        times.sort();
        let Some(last) = times.len().checked_sub(1) else { return write!(f, "none") };
        let [p50, p99, max] = [50, 99, 100].map(|rank| times[last * rank / 100]);
        write!(f, "p50 {p50:.1?} p99 {p99:.1?} max {max:.1?} {:?}", self.outcomes)
    }
}

fn outcome<T>(answer: Result<T, Problem>) -> String {
    answer.map_or_else(|problem| word(&problem.code), |_| "ok".into())
}

#[tokio::main]
async fn main() -> Result<()> {
    let (args, all_cores) = (Args::parse(), std::thread::available_parallelism()?.get());
    ensure!(args.cores < all_cores, "the clients need cores of their own");
    for flood in if args.flood.is_empty() { Flood::value_variants() } else { &args.flood } {
        let dir = tempfile::tempdir()?;
        let config = LabConfig { hosts: 8, ..LabConfig::new(dir.path(), &args.program) };
        // The controller then starts as many threads as it would on so small a machine.
        pin(std::process::id(), 0..args.cores)?;
        let cluster = Cluster::start(config).await?;
        let hosts = cluster.nodes().into_iter().filter(|node| node.role == Role::Host);
        for pid in hosts.filter_map(|host| host.pid).chain([std::process::id()]) {
            pin(pid, args.cores..all_cores)?;
        }
        let line = measure(&cluster, &args, *flood).await;
        cluster.shutdown().await?;
        println!("{flood:?}: {}", line?);
    }
    Ok(())
}

fn pin(pid: u32, cores: Range<usize>) -> Result<()> {
    let mut set = CpuSet::new();
    cores.for_each(|core| set.set(core));
    for thread in procfs::process::Process::new(pid as i32)?.tasks()? {
        _ = sched_setaffinity(Pid::from_raw(thread?.tid), &set);
    }
    Ok(())
}

async fn measure(cluster: &Cluster, args: &Args, flood: Flood) -> Result<String> {
    let client = cluster.client();
    for name in (0..GUESTS).map(|number| format!("vm-{number}")).chain([VICTIM.into()]) {
        client.create_guest(NewGuest::new(name, 2, Size(1 << 20))).await?;
    }
    let pid = cluster.node("controller-0")?.pid.context("the controller has exited")?;
    let cap = Some(args.memory_cap.0);
    prlimit(Pid::from_raw(pid as i32), Resource::Data, Rlimit { current: cap, maximum: cap })?;

    let flooded = Arc::<Mutex<Tally>>::default();
    let flooding = flood.start(cluster.client_config(), &flooded)?;
    sleep(Duration::from_secs(1)).await;
    *flooded.lock() = Tally::default();
    let (began, mut pauses) = (Instant::now(), JoinSet::new());
    for number in 0..args.rate * args.seconds {
        let due = began + Duration::from_secs(1) * number / args.rate;
        sleep_until(due).await;
        pauses.spawn(pause_and_resume(client.clone(), number as usize % GUESTS, due));
    }
    let flooded = std::mem::take(&mut *flooded.lock());

    let mut paused = Tally::default();
    pauses
        .join_all()
        .await
        .into_iter()
        .for_each(|(took, answer)| paused.add(took, outcome(answer)));
    flooding.shutdown_background();
    let peak = Process::find(pid).and_then(Process::peak_mib).context("the controller has died")?;
    Ok(format!("controller {peak} MiB\n  pauses {paused}\n  flood  {flooded}"))
}

/// The pause is timed from when it was due.
async fn pause_and_resume(
    client: Client,
    guest: usize,
    due: Instant,
) -> (Duration, Result<(), Problem>) {
    let guest = format!("vm-{guest}");
    let paused = client.pause(&guest, Pause::lasting(PAUSE)).await;
    let took = due.elapsed();
    match paused {
        Ok(paused) => (took, client.resume(&guest, Resume::of(&paused)).await.map(drop)),
        Err(problem) => (took, Err(problem)),
    }
}
