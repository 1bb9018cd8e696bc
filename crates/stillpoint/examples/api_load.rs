//! Times pauses through the API, alone and while a controller on few cores is flooded.
//!
//! ```text
//! cargo build --release --bins --example api_load
//! target/release/examples/api_load target/release/stillpoint
//! ```

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Parser, ValueEnum};
use rustix::thread::{CpuSet, Pid, sched_setaffinity};
use stillpoint_api::{Filter, Limit, NewGuest, Problem, Size, Span};
use stillpoint_http::access::{Claims, Scope, Signer};
use stillpoint_http::{Client, ClientConfig, Pause, Resume, word};
use stillpoint_lab::{Cluster, LabConfig};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

const GUESTS: usize = 64;
const FLOOD_CLIENTS: usize = 16;
const PAUSE: Limit<Span> = Limit(Some(Span(Duration::from_secs(5))));

#[derive(Parser)]
struct Args {
    /// The stillpoint binary
    program: PathBuf,
    /// Pauses a second, each followed by its resume
    #[arg(long, default_value_t = 500)]
    rate: u32,
    #[arg(long, default_value_t = 4)]
    seconds: u32,
    /// The cores that the controller may use
    #[arg(long, default_value_t = 2)]
    cores: usize,
    /// Calls that a flood keeps open at once
    #[arg(long, default_value_t = 20_000)]
    callers: usize,
    /// By default, each in turn
    #[arg(long)]
    flood: Vec<Flood>,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Flood {
    None,
    /// Reads of one guest.
    Shows,
    /// Lists of all guests.
    Lists,
    /// Calls with a wrong token.
    Strangers,
    /// Pauses of one guest, which nobody resumes.
    Holds,
}

#[tokio::main]
async fn main() -> Result<()> {
    let args = Args::parse();
    for flood in if args.flood.is_empty() { Flood::value_variants() } else { &args.flood } {
        let dir = tempfile::tempdir()?;
        let config = LabConfig { hosts: 8, ..LabConfig::new(dir.path(), &args.program) };
        let cluster = Cluster::start(config).await?;
        let line = measure(&cluster, &args, *flood).await;
        cluster.shutdown().await?;
        println!("{flood:?}: {}", line?);
    }
    Ok(())
}

async fn measure(cluster: &Cluster, args: &Args, flood: Flood) -> Result<String> {
    let client = cluster.client();
    for number in 0..=GUESTS {
        client.create_guest(NewGuest::new(format!("vm-{number}"), 2, Size(1 << 20))).await?;
    }
    let pid = cluster.node("controller-0")?.pid.context("the controller has exited")?;
    let controller = procfs::process::Process::new(pid as i32)?;
    let mut cores = CpuSet::new();
    (0..args.cores).for_each(|core| cores.set(core));
    for thread in controller.tasks()? {
        _ = sched_setaffinity(Pid::from_raw(thread?.tid), &cores);
    }

    let flooded = Arc::new(AtomicU64::new(0));
    let flooding = start(flood, cluster.client_config(), args.callers, &flooded)?;
    sleep(Duration::from_secs(1)).await;
    flooded.store(0, Ordering::Relaxed);
    let (began, mut pauses) = (Instant::now(), JoinSet::new());
    for number in 0..args.rate * args.seconds {
        let due = began + Duration::from_secs(1) * number / args.rate;
        sleep_until(due).await;
        pauses.spawn(pause_and_resume(client.clone(), number as usize % GUESTS, due));
    }
    let flood_rate = flooded.load(Ordering::Relaxed) / u64::from(args.seconds);

    let (mut times, mut outcomes) = (Vec::new(), BTreeMap::<_, u32>::new());
    for (took, outcome) in pauses.join_all().await {
        times.push(took);
        *outcomes.entry(outcome.map_or_else(|no| word(&no.code), |()| "ok".into())).or_default() +=
            1;
    }
    flooding.shutdown_background();
    times.sort();
    let [p50, p99, max] = [50, 99, 100].map(|rank| times[(times.len() - 1) * rank / 100]);
    let peak_mib = controller.status()?.vmhwm.unwrap_or_default() / 1024;
    Ok(format!(
        "pause p50 {p50:.1?} p99 {p99:.1?} max {max:.1?} {outcomes:?}; \
         flood {flood_rate}/s; controller {peak_mib} MiB"
    ))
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

/// A flood never backs off. It has threads of its own, so that it delays pauses only at the server.
fn start(
    flood: Flood,
    config: &ClientConfig,
    callers: usize,
    calls: &Arc<AtomicU64>,
) -> Result<Runtime> {
    let runtime = Builder::new_multi_thread().worker_threads(8).enable_all().build()?;
    let token = match flood {
        Flood::Strangers => Signer::generate().sign(&Claims::new("stranger", Scope::Admin, None)),
        _ => config.token.clone(),
    };
    for _ in 0..FLOOD_CLIENTS {
        let client = Client::new(&ClientConfig { token: token.clone(), ..config.clone() })?;
        for _ in 0..callers / FLOOD_CLIENTS {
            runtime.spawn(keep_calling(flood, client.clone(), calls.clone()));
        }
    }
    Ok(runtime)
}

async fn keep_calling(flood: Flood, client: Client, calls: Arc<AtomicU64>) {
    let guest = format!("vm-{GUESTS}");
    loop {
        match flood {
            Flood::None => return,
            Flood::Shows | Flood::Strangers => drop(client.guest(&guest).await),
            Flood::Lists => drop(client.guests(Filter::default()).await),
            Flood::Holds => drop(client.pause(&guest, Pause::lasting(PAUSE)).await),
        }
        calls.fetch_add(1, Ordering::Relaxed);
        tokio::task::yield_now().await;
    }
}
