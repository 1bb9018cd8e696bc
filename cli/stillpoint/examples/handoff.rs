//! Measures what the ledger adds to a blackout: at rest, saturated, and while its leader dies.
//!
//! `cargo build --release && cargo run --release --example handoff`
//!
//! Small, quiet guests move back and forth, so that a blackout is little but the handoff.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use stillpoint_api::{NewGuest, NewMigration, Outcome, Phase, Size};
use stillpoint_etcd::{Etcd, EtcdConfig};
use stillpoint_http::Client;
use stillpoint_lab::{Cluster, FaultKind, LabConfig, LedgerKind, Role};
use stillpoint_ledger::{LedgerSource, Transaction};
use stillpoint_synthetic::Meter;
use tokio::task::JoinSet;
use tokio::time::sleep;

const GUESTS: usize = 8;
const RUN_FOR: Duration = Duration::from_secs(4);
const LEADER_DEATHS: usize = 4;
const LOAD_CLIENTS: usize = 8;
const WRITERS_A_CLIENT: usize = 256;

#[derive(Default)]
struct Tally {
    blackouts_ms: Vec<f64>,
    /// From the seal until the source hears that the guest runs.
    handoffs_ms: Vec<f64>,
    longest_stall_ms: f64,
    aborted: usize,
}

#[tokio::main]
async fn main() -> Result<()> {
    for (ledger, controllers) in [(LedgerKind::Embedded, 1), (LedgerKind::Etcd, 3)] {
        let dir = tempfile::tempdir()?;
        let program = std::env::current_exe()?.with_file_name("../stillpoint");
        let config =
            LabConfig { hosts: 4, ledger, controllers, ..LabConfig::new(dir.path(), program) };
        let cluster = Cluster::start(config).await?;
        let client = cluster.client();
        for guest in 0..GUESTS {
            client.create_guest(NewGuest::new(format!("guest-{guest}"), 2, Size(4 << 20))).await?;
        }
        report(&format!("{ledger:?}, alone"), vec![keep_moving(&client, "guest-0".into()).await?]);
        report(&format!("{ledger:?}, at rest"), shuffle(&client).await?);
        if ledger == LedgerKind::Etcd {
            let load = saturate(&cluster).await?;
            report("Etcd, saturated", shuffle(&client).await?);
            drop(load);
            let mut tallies = Vec::new();
            for _ in 0..LEADER_DEATHS {
                tallies.extend(tokio::try_join!(shuffle(&client), kill_leader(&cluster))?.0);
                cluster.ready().await?;
            }
            report("Etcd, its leader dying", tallies);
        }
        cluster.shutdown().await?;
    }
    Ok(())
}

async fn shuffle(client: &Client) -> Result<Vec<Tally>> {
    try_join_all((0..GUESTS).map(|guest| keep_moving(client, format!("guest-{guest}")))).await
}

async fn keep_moving(client: &Client, guest: String) -> Result<Tally> {
    let (began, mut tally) = (Instant::now(), Tally::default());
    client.restart_meter::<Meter>(&guest).await?;
    while began.elapsed() < RUN_FOR {
        let mut seen =
            client.migrate(NewMigration { guest: guest.clone(), ..Default::default() }).await;
        while let Ok(migration) = &seen
            && migration.progress.phase != Phase::Done
        {
            sleep(Duration::from_millis(5)).await;
            seen = client.migration(&migration.id).await.or(seen);
        }
        match seen {
            Ok(migration) => {
                tally.aborted += usize::from(migration.outcome == Some(Outcome::Aborted));
                tally.handoffs_ms.extend(migration.progress.blackout_parts.map(|it| it.handoff_ms));
            }
            Err(_) => sleep(Duration::from_millis(20)).await,
        }
        if let Ok(meter) = client.restart_meter::<Meter>(&guest).await {
            tally.blackouts_ms.extend(meter.blackouts_ms.into_iter().flatten());
            tally.longest_stall_ms = tally.longest_stall_ms.max(meter.longest_stall_ms);
        }
    }
    Ok(tally)
}

/// Writes to the same etcd, under another cluster's keys, until the result is dropped.
async fn saturate(cluster: &Cluster) -> Result<JoinSet<()>> {
    let controller = cluster.nodes().into_iter().find(|node| node.role == Role::Controller);
    let argv = controller.context("the lab has no controller")?.argv;
    let flag = |name| argv.iter().skip_while(|word| *word != name).nth(1).context(name);
    let mut writers = JoinSet::new();
    for client in 0..LOAD_CLIENTS {
        let etcd = Etcd::connect(&EtcdConfig {
            urls: flag("--ledger")?.split(',').map(str::to_owned).collect(),
            identity: PathBuf::from(flag("--identity")?),
            cluster_id: format!("load-{client}"),
            from: None,
            history: EtcdConfig::DEFAULT_HISTORY,
        })?;
        let ledger = etcd.open().await?;
        for writer in 0..WRITERS_A_CLIENT {
            let (ledger, writes) =
                (ledger.clone(), vec![(writer.to_string(), Some(vec![7; 256].into()))]);
            writers.spawn(async move {
                loop {
                    let _ = ledger
                        .commit(Transaction { conditions: Vec::new(), writes: writes.clone() })
                        .await;
                    tokio::task::yield_now().await;
                }
            });
        }
    }
    Ok(writers)
}

async fn kill_leader(cluster: &Cluster) -> Result<()> {
    sleep(RUN_FOR / 4).await;
    let fault = cluster.inject(FaultKind::Kill, &cluster.ledger_node().await?).await?;
    sleep(RUN_FOR / 2).await;
    cluster.undo(fault).await
}

fn report(case: &str, tallies: Vec<Tally>) {
    let aborted: usize = tallies.iter().map(|tally| tally.aborted).sum();
    let stall = tallies.iter().map(|tally| tally.longest_stall_ms).fold(0.0, f64::max);
    let moves: usize = tallies.iter().map(|tally| tally.blackouts_ms.len()).sum();
    let blackout = spread(tallies.iter().flat_map(|tally| &tally.blackouts_ms));
    let handoff = spread(tallies.iter().flat_map(|tally| &tally.handoffs_ms));
    println!(
        "{case}: {moves} moves, {aborted} aborted; blackout {blackout}; handoff {handoff}; longest stall {stall:.1} ms"
    );
}

fn spread<'a>(times: impl Iterator<Item = &'a f64>) -> String {
    let mut times: Vec<f64> = times.copied().collect();
    times.sort_by(f64::total_cmp);
    let [p50, p99] =
        [50, 99].map(|percent| times.get(times.len() * percent / 100).copied().unwrap_or(f64::NAN));
    format!("p50 {p50:.2}, p99 {p99:.2}")
}
