//! One controller on a ledger that it shares with the record of an older one.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::stream::BoxStream;
use stillpoint_api::Problem;
use stillpoint_ledger::{
    self as ledger, Backup, Change, Condition, Entry, Ledger, LedgerSource, Memory, Revision,
    Transaction,
};
use stillpoint_protocol::{
    Entropy, GuestFacts, HostFacts, Network, Peer, Release, SigningKey, Stream,
};
use stillpoint_state::records::{GuestRecord, Life};
use tokio::time::sleep;

use super::*;
use crate::ControllerConfig;

const SECOND: Duration = Duration::from_secs(1);

/// Its hosts answer no other call.
struct HostsRemember(&'static str);

#[async_trait]
impl Network for HostsRemember {
    async fn call(&self, _: &Peer, request: Bytes, _: Duration) -> Result<Bytes> {
        match request.starts_with(br#"{"controllers""#) {
            true => Ok(format!(r#"{{"Ok": {}}}"#, self.0).into()),
            false => Err(Problem::unsent("refused")),
        }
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

    async fn list_host(&self, release: Option<Release>) {
        let facts = HostFacts { address: "a:1".into(), release, ..HostFacts::default() };
        let record = serde_json::json!({
            "facts": facts, "boot": 1, "silent": false, "audited": Incarnation(0), "keeper": null
        });
        self.write("host/a", &record.to_string()).await;
    }

    async fn run_older_for(&self, seconds: u32) {
        for _ in 0..seconds * 2 {
            self.write("member/old", r#"{"boot":1}"#).await;
            sleep(SECOND / 2).await;
        }
    }

    async fn start(self: &Arc<Self>, upgrade: Upgrade, has_had_hosts: bool) -> Arc<Controller> {
        let mut config = ControllerConfig::new("new", SigningKey::insecure(0));
        (config.upgrade, config.known_hosts.has_had_any) = (upgrade, has_had_hosts);
        let network = Arc::new(HostsRemember(r#"["new", "old"]"#));
        Controller::start(config, network, self.clone(), Entropy::seeded(0).into()).await
    }

    async fn is_upgraded_after(&self, wait: Duration, controller: &Controller) -> bool {
        sleep(wait).await;
        let is_upgraded = controller.store.view().is_upgraded();
        assert_eq!(self.has_shut_out.load(Relaxed), is_upgraded);
        is_upgraded
    }
}

#[tokio::test(start_paused = true)]
async fn an_empty_ledger_is_upgraded_at_once_only_in_a_new_cluster() {
    for (upgrade, has_had_hosts, at_once, later) in [
        (Upgrade::Auto, false, true, true),
        (Upgrade::Auto, true, false, true),
        (Upgrade::Never, false, false, false),
    ] {
        let cluster = Arc::<Cluster>::default();
        let new = cluster.start(upgrade, has_had_hosts).await;
        assert_eq!(cluster.is_upgraded_after(SECOND / 100, &new).await, at_once);
        assert_eq!(cluster.is_upgraded_after(WAIT_FOR_UNSEEN * 2, &new).await, later);
    }
}

#[tokio::test(start_paused = true)]
async fn an_older_controller_that_is_down_is_waited_for_until_it_returns_upgraded() {
    let cluster = Cluster::of_0_4_0().await;
    let new = cluster.start(Upgrade::Auto, true).await;
    assert!(!cluster.is_upgraded_after(WAIT_FOR_UNSEEN / 2, &new).await);
    assert!(new.store.view().check_upgraded("this").unwrap_err().retryable);
    cluster.run_older_for(2).await;
    assert!(!cluster.is_upgraded_after(SECOND * 3600, &new).await);
    let refusal = new.store.view().check_upgraded("this").unwrap_err();
    assert!(!refusal.retryable && refusal.detail.contains("at old."), "{refusal}");
    cluster.write("member/old", r#"{"boot":2,"format":3}"#).await;
    assert!(cluster.is_upgraded_after(SECOND, &new).await);
}

#[tokio::test(start_paused = true)]
async fn an_operator_can_give_up_on_an_older_controller_but_not_while_it_runs() {
    let cluster = Cluster::of_0_4_0().await;
    cluster.run_older_for(1).await;
    let new = cluster.start(Upgrade::Now, true).await;
    cluster.run_older_for(60).await;
    assert!(!cluster.is_upgraded_after(Duration::ZERO, &new).await);
    assert!(cluster.is_upgraded_after(SECOND * 5, &new).await);
}

#[tokio::test(start_paused = true)]
async fn a_ledger_that_is_lost_or_rolled_back_is_upgraded_again_at_once() {
    let cluster = Cluster::of_0_4_0().await;
    cluster.run_older_for(1).await;
    let new = cluster.start(Upgrade::Auto, true).await;
    sleep(WAIT_FOR_UNSEEN).await;
    let mixed = cluster.memory.backup();
    cluster.write("member/old", r#"{"boot":2,"format":3}"#).await;
    assert!(cluster.is_upgraded_after(SECOND * 2, &new).await);
    for backup in [mixed, Backup::default()] {
        cluster.has_shut_out.store(false, Relaxed);
        cluster.memory.restore(backup);
        assert!(cluster.is_upgraded_after(SECOND, &new).await);
    }
}

#[tokio::test(start_paused = true)]
async fn an_older_controller_that_went_down_before_the_first_upgrade_is_waited_for() {
    let cluster = Cluster::of_0_4_0().await;
    cluster.run_older_for(2).await;
    // As another of its release does, once it misses it.
    let removal = Transaction { conditions: Vec::new(), writes: vec![("member/old".into(), None)] };
    cluster.memory.open().await.unwrap().commit(removal).await.unwrap();
    let new = cluster.start(Upgrade::Auto, true).await;
    for (release, awaited) in [(None, "every host"), (Some(Release::CURRENT), "at old.")] {
        cluster.list_host(release).await;
        let is_upgraded = cluster.is_upgraded_after(WAIT_FOR_UNSEEN * 2, &new).await;
        assert!(!is_upgraded, "the controller that is down has been shut out");
        let refusal = new.store.view().check_upgraded("this").unwrap_err();
        assert!(!refusal.retryable && refusal.detail.contains(awaited), "{refusal}");
    }
    cluster.write("member/old", r#"{"boot":2,"format":3}"#).await;
    assert!(cluster.is_upgraded_after(SECOND, &new).await);
}

#[tokio::test(start_paused = true)]
async fn a_lost_guest_that_no_host_carries_is_doubted_on_a_disk_from_before_the_upgrade() {
    let (cluster, id) = (Cluster::of_0_4_0().await, stillpoint_handoff::GuestId(1));
    let facts = serde_json::json!({"id": id, "name": "g", "vcpus": 1, "memory_bytes": 4096});
    let facts: GuestFacts = serde_json::from_value(facts).unwrap();
    let lost = serde_json::to_string(&GuestRecord::new(facts, "a".into(), 0, Life::Lost)).unwrap();
    cluster.write(&Key::Guest(id).to_string(), &lost).await;
    let old_disk = cluster.memory.backup();
    let new = cluster.start(Upgrade::Auto, true).await;
    let is_doubted = || new.store.view().guests[&id].maybe_deleted;
    assert!(cluster.is_upgraded_after(WAIT_FOR_UNSEEN * 2, &new).await && !is_doubted());

    // 0.3.0 may have deleted it after that copy, and dropped the record without a trace.
    cluster.memory.restore(old_disk);
    assert!(cluster.is_upgraded_after(WAIT_FOR_UNSEEN * 2, &new).await);
    assert!(is_doubted(), "a guest that may have been deleted is listed as simply lost");
    assert!(!new.store.view().is_gathering());
}
