//! Measures both ledgers on this machine: `cargo run --release -p stillpoint-etcd --example ledgers`.

#[allow(dead_code)]
#[path = "../tests/etcd/cluster.rs"]
mod cluster;

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::{join_all, try_join_all};
use rustix::process::Signal;
use stillpoint_ledger::*;
use tokio::time::{sleep, timeout};

use crate::cluster::Cluster;

const VALUE: Bytes = Bytes::from_static(&[7; 256]);
const RUN_FOR: Duration = Duration::from_secs(2);
const FLEET_KEYS: usize = 640_080;

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let dir = tempfile::tempdir()?;
    let embedded = Embedded::at(dir.path().join("ledger.redb"));
    let ledger = embedded.open().await?;
    commits("embedded", &ledger).await?;
    fill(&*ledger).await?;
    cold_start("embedded", embedded.open()).await?;

    let mut cluster = Cluster::start().await;
    let ledger = cluster.open().await;
    commits("etcd", &ledger).await?;
    for _ in 0..2 {
        let leader = cluster.leader().await;
        cluster.signal(leader, Signal::STOP);
        println!("etcd: a commit succeeds {:.0?} after the leader freezes", outage(&*ledger).await);
        cluster.signal(leader, Signal::CONT);
        let leader = cluster.leader().await;
        cluster.kill(leader);
        println!("etcd: a commit succeeds {:.0?} after the leader dies", outage(&*ledger).await);
        let restarted = Instant::now();
        cluster.run(leader).await;
        cluster.leader().await;
        println!("etcd: that member votes again {:.1?} after its restart", restarted.elapsed());
        sleep(Duration::from_secs(1)).await;
    }
    fill(&*ledger).await?;
    cold_start("etcd", async { Ok(cluster.open().await) }).await
}

/// Each writer swaps a key of its own, while one watch follows them all.
async fn commits(name: &str, ledger: &Arc<dyn Ledger>) -> anyhow::Result<()> {
    for writers in [1, 16, 256, 4096] {
        let start = ledger.commit(Transaction::default()).await?.unwrap_or_default();
        let mut watch = ledger.watch(start);
        let watcher = tokio::spawn(async move {
            let is_last = |change: Change| change.writes.iter().any(|(key, _)| key == "end");
            while !is_last(watch.next().await.expect("it ends with an error")?) {}
            Ok::<_, LedgerError>(())
        });
        let began = Instant::now();
        let swaps =
            (0..writers).map(|writer| swap(ledger.clone(), format!("{writers}/{writer}"), began));
        let mut times = Vec::new();
        for each in join_all(swaps.map(tokio::spawn)).await {
            times.extend(each??);
        }
        let (rate, ended) = (times.len() as f64 / began.elapsed().as_secs_f64(), Instant::now());
        ledger.commit(puts(["end".into()])).await?;
        watcher.await??;
        times.sort();
        let [p50, p99] = [50, 99].map(|percent| times[times.len() * percent / 100]);
        println!(
            "{name}: {writers} writers, {rate:.0}/s, p50 {p50:.2?}, p99 {p99:.2?}, watch behind by {:.0?}",
            ended.elapsed()
        );
    }
    Ok(())
}

async fn swap(ledger: Arc<dyn Ledger>, key: String, began: Instant) -> Result<Vec<Duration>> {
    let (mut revision, mut times) = (0, Vec::new());
    while began.elapsed() < RUN_FOR {
        let sent = Instant::now();
        let swap = Transaction { conditions: vec![(key.clone(), revision)], ..puts([key.clone()]) };
        revision = ledger.commit(swap).await?.expect("nobody else writes this key");
        times.push(sent.elapsed());
    }
    Ok(times)
}

fn puts(keys: impl IntoIterator<Item = String>) -> Transaction {
    let writes = keys.into_iter().map(|key| (key, Some(VALUE))).collect();
    Transaction { conditions: Vec::new(), writes }
}

async fn outage(ledger: &dyn Ledger) -> Duration {
    let began = Instant::now();
    while !matches!(timeout(RUN_FOR, ledger.commit(Transaction::default())).await, Ok(Ok(_))) {
        sleep(Duration::from_millis(10)).await;
    }
    began.elapsed()
}

async fn fill(ledger: &dyn Ledger) -> Result<()> {
    let key = |_| format!("fleet/{:032x}", rand::random::<u128>());
    for _ in 0..FLEET_KEYS / MAX_OPERATIONS / 6 {
        try_join_all((0..6).map(|_| ledger.commit(puts((0..MAX_OPERATIONS).map(key))))).await?;
    }
    Ok(())
}

async fn cold_start(
    name: &str,
    open: impl Future<Output = Result<Arc<dyn Ledger>>>,
) -> anyhow::Result<()> {
    let began = Instant::now();
    let (entries, _) = open.await?.range("fleet/").await?;
    println!("{name}: opened and read {} entries in {:.2?}", entries.len(), began.elapsed());
    Ok(())
}
