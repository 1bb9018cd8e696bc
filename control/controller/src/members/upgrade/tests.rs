//! One controller on a ledger that it shares with the record of an older one.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::stream::BoxStream;
use stillpoint_api::Problem;
use stillpoint_ledger::{
    self as ledger, Backup, Change, Condition, Entry, Ledger, LedgerSource, Memory, Revision,
    Transaction,
};
use stillpoint_protocol::{Entropy, GuestFacts, HostFacts, Network, Peer, SigningKey, Stream};
use stillpoint_state::records::{GuestRecord, Life};
use tokio::time::{sleep, timeout};

use super::*;
use crate::{ControllerConfig, until_older_controller_is_found};

const OF_0_5_1: &str = r#"{"boot":1,"format":3,"release":[0,5,1]}"#;
const OF_0_6_0: &str = r#"{"boot":1,"format":3,"release":[0,6,0]}"#;
const SECOND: Duration = Duration::from_secs(1);

struct NoHosts;

#[async_trait]
impl Network for NoHosts {
    async fn call(&self, _: &Peer, _: Bytes, _: Duration) -> Result<Bytes> {
        Err(Problem::unsent("refused"))
    }

    async fn open_stream(&self, _: &Peer) -> std::io::Result<Box<dyn Stream>> {
        Err(std::io::ErrorKind::Unsupported.into())
    }

    fn stream_bytes(&self) -> u64 {
        0
    }
}

#[derive(Default)]
struct Cluster {
    memory: Memory,
    has_shut_out: Arc<AtomicBool>,
}

struct Shared(Arc<dyn Ledger>, Arc<AtomicBool>);

#[async_trait]
impl LedgerSource for Cluster {
    async fn open(&self) -> ledger::Result<Arc<dyn Ledger>> {
        Ok(Arc::new(Shared(self.memory.open().await?, self.has_shut_out.clone())))
    }
}

#[async_trait]
impl Ledger for Shared {
    fn incarnation(&self) -> Incarnation {
        self.0.incarnation()
    }

    async fn range(&self, prefix: &str) -> ledger::Result<(Vec<Entry>, Revision)> {
        self.0.range(prefix).await
    }

    async fn commit(&self, transaction: Transaction) -> ledger::Result<Option<Revision>> {
        self.0.commit(transaction).await
    }

    fn watch(&self, revision: Revision) -> BoxStream<'static, ledger::Result<Change>> {
        self.0.watch(revision)
    }

    async fn shut_out_older(&self) -> ledger::Result<()> {
        self.1.store(true, Relaxed);
        Ok(())
    }

    fn condition(&self) -> Condition {
        Condition { members: 3, usable: 3, ..Condition::default() }
    }
}

impl Cluster {
    async fn of_0_4_0() -> Arc<Self> {
        let cluster = Arc::<Self>::default();
        cluster.write("format", r#"{"version":2}"#).await;
        cluster
    }

    async fn write(&self, key: &str, value: &str) {
        let writes = vec![(key.to_owned(), Some(value.to_owned().into()))];
        let transaction = Transaction { conditions: Vec::new(), writes };
        self.memory.open().await.unwrap().commit(transaction).await.unwrap();
    }

    async fn run_older_for(&self, seconds: u32) {
        self.run_for(seconds, r#"{"boot":1}"#).await;
    }

    async fn run_for(&self, seconds: u32, record: &str) {
        for _ in 0..seconds * 2 {
            self.write("member/old", record).await;
            sleep(SECOND / 2).await;
        }
    }

    async fn start(self: &Arc<Self>) -> Arc<Controller> {
        let mut config = ControllerConfig::new("new", SigningKey::insecure(0));
        config.known_hosts.has_had_any = true;
        Controller::start(config, Arc::new(NoHosts), self.clone(), Entropy::seeded(0).into()).await
    }

    async fn is_upgraded_after(&self, wait: Duration, controller: &Controller) -> bool {
        sleep(wait).await;
        let is_upgraded = controller.store.view().is_upgraded();
        assert_eq!(self.has_shut_out.load(Relaxed), is_upgraded);
        is_upgraded
    }
}

#[tokio::test(start_paused = true)]
async fn an_empty_or_older_ledger_is_upgraded_at_once() {
    for cluster in [Arc::default(), Cluster::of_0_4_0().await] {
        let new = cluster.start().await;
        assert!(cluster.is_upgraded_after(SECOND / 100, &new).await);
    }
}

#[tokio::test(start_paused = true)]
async fn an_older_controller_keeps_the_format_only_while_it_runs() {
    let cluster = Cluster::of_0_4_0().await;
    cluster.run_older_for(1).await;
    let new = cluster.start().await;
    cluster.run_older_for(60).await;
    assert!(!cluster.is_upgraded_after(Duration::ZERO, &new).await);
    let refusal = new.store.view().check_upgraded("this").unwrap_err();
    assert!(!refusal.retryable && refusal.detail.contains("at old;"), "{refusal}");
    assert!(cluster.is_upgraded_after(SECOND * 5, &new).await);
}

#[tokio::test(start_paused = true)]
async fn a_controller_of_0_6_0_is_shut_out_once_it_has_been_down() {
    let cluster = Arc::<Cluster>::default();
    cluster.write("format", r#"{"version":3}"#).await;
    cluster.write("member/old", OF_0_6_0).await;
    let new = cluster.start().await;
    let standing =
        || (new.store.view().format.as_ref().unwrap().version, cluster.has_shut_out.load(Relaxed));
    cluster.run_for(60, OF_0_6_0).await;
    assert_eq!(standing(), (3, false));
    sleep(SECOND * 5).await;
    assert_eq!(standing(), (4, true));
}

#[tokio::test(start_paused = true)]
async fn a_controller_gives_way_to_one_of_0_5_1_but_not_of_0_6_0() {
    for (record, gives_way) in [(OF_0_5_1, true), (OF_0_6_0, false)] {
        let cluster = Arc::<Cluster>::default();
        cluster.run_for(1, record).await;
        let found = timeout(SECOND * 20, until_older_controller_is_found(cluster.start().await));
        let (found, ()) = tokio::join!(found, cluster.run_for(10, record));
        assert_eq!(found.is_ok(), gives_way);
    }
}

#[tokio::test(start_paused = true)]
async fn a_ledger_that_is_lost_or_rolled_back_is_upgraded_again_at_once() {
    let cluster = Cluster::of_0_4_0().await;
    let older = cluster.memory.backup();
    let new = cluster.start().await;
    assert!(cluster.is_upgraded_after(SECOND * 2, &new).await);
    for backup in [older, Backup::default()] {
        cluster.has_shut_out.store(false, Relaxed);
        cluster.memory.restore(backup);
        assert!(cluster.is_upgraded_after(SECOND, &new).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_disk_of_0_3_opens_at_the_upgrade_and_is_refused_if_it_comes_back_later() {
    let (cluster, id) = (Cluster::of_0_4_0().await, stillpoint_handoff::GuestId(1));
    let facts = serde_json::json!({"id": id, "name": "g", "vcpus": 1, "memory_bytes": 4096});
    let facts: GuestFacts = serde_json::from_value(facts).unwrap();
    let lost = serde_json::to_string(&GuestRecord::new(facts, "a".into(), 0, Life::Lost)).unwrap();
    cluster.write(&Key::Guest(id).to_string(), &lost).await;
    let host = serde_json::json!({
        "facts": HostFacts::default(), "boot": 1, "silent": true, "audited": Incarnation(0), "keeper": null
    });
    cluster.write("host/a", &host.to_string()).await;
    let old_disk = cluster.memory.backup();
    let new = cluster.start().await;
    assert!(cluster.is_upgraded_after(SECOND * 60, &new).await);
    assert_eq!(new.store.view().guests[&id].life, Life::Lost);

    // 0.3.0 may have deleted it after that copy, and dropped the record without a trace.
    cluster.memory.restore(old_disk);
    sleep(SECOND * 60).await;
    let refusal = new.store.check_loaded().expect_err("the old disk is in use").detail;
    assert!(refusal.contains("before the cluster's upgrade"), "{refusal}");
    assert!(new.store.view().guests.get(&id).is_none());

    cluster.memory.restore(Backup::default());
    assert!(cluster.is_upgraded_after(SECOND * 5, &new).await);
}

#[tokio::test(start_paused = true)]
async fn a_controller_gives_way_only_to_an_older_one_that_was_running_first() {
    for (idle_s, runs_s, gives_way) in [(0, 10, true), (0, 0, false), (10, 100, false)] {
        let cluster = Cluster::of_0_4_0().await;
        cluster.run_older_for(1).await;
        let found = timeout(SECOND * 200, until_older_controller_is_found(cluster.start().await));
        let older = async {
            sleep(SECOND * idle_s).await;
            cluster.run_older_for(runs_s).await;
        };
        let (found, ()) = tokio::join!(found, older);
        assert_eq!(found.is_ok_and(|it| it.detail.contains("at old runs")), gives_way);
    }
}
