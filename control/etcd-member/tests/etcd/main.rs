//! The ledger on three real etcd members. etcd is fetched if it is missing, and nothing is skipped.

mod cluster;
mod faults;
mod remnants;
mod returns;
#[path = "../../../ledger/tests/conformance/suite.rs"]
mod suite;
mod supervisor;

use std::time::Duration;

use cluster::*;
use stillpoint_etcd::{Etcd, EtcdConfig, provision};
use stillpoint_ledger::LedgerError;
use suite::{commit, next, put, read};

#[tokio::test]
async fn conforms() {
    let cluster = Cluster::start().await;
    suite::run(cluster.open().await).await;
}

#[tokio::test]
async fn controllers_share_an_incarnation_and_clusters_share_nothing() {
    let cluster = Cluster::start().await;
    let (first, second) = tokio::join!(cluster.open(), cluster.open());
    commit(&*first, put("key", "ours")).await;
    drop(first);
    let third = cluster.open().await;
    assert_eq!(second.incarnation(), third.incarnation());

    let config = EtcdConfig { cluster_id: "other".into(), ..cluster.config() };
    let other = open(&Etcd::connect(&config).unwrap()).await;
    let mut watch = third.watch(third.range("").await.unwrap().1);
    let revision = commit(&*other, put("key", "theirs")).await;
    assert_eq!(read(&*third, "key").await.unwrap().value, "ours");
    while let Some(change) = next(&mut watch).await.map(Result::unwrap) {
        assert_eq!(change.writes, []);
        if change.revision == revision {
            break;
        }
    }
}

#[tokio::test]
async fn shutting_out_older_controllers_ends_no_incarnation_and_no_watch() {
    let cluster = Cluster::start().await;
    let (first, second) = tokio::join!(cluster.open(), cluster.open());
    let mut watch = second.watch(commit(&*second, put("key", "before")).await);
    first.shut_out_older().await.unwrap();
    let revision = commit(&*second, put("key", "after")).await;
    while next(&mut watch).await.unwrap().unwrap().revision < revision {}
    assert_eq!(read(&*first, "key").await.unwrap().value, "after");
    assert_eq!(cluster.open().await.incarnation(), first.incarnation());
}

#[tokio::test]
async fn members_are_listed_with_their_machines_and_health() {
    let mut cluster = Cluster::start().await;
    let ledger = cluster.open().await;
    let serving = async || {
        let mut members = ledger.members().await.ok()?;
        members.retain(|member| member.is_serving);
        Some(members.into_iter().map(|member| member.name).collect::<Vec<_>>())
    };
    eventually(async || serving().await.filter(|names| names == &["m0", "m1", "m2"])).await;
    cluster.kill(1);
    assert!(serving().await.is_none_or(|names| !names.contains(&"m1".into())));
    eventually(async || serving().await.filter(|names| names == &["m0", "m2"])).await;
    let dead = &ledger.members().await.unwrap()[1];
    assert!(dead.is_voter);
    assert_eq!(dead.addresses, [cluster.members[1].listen.ip().to_string()]);
}

#[tokio::test]
async fn old_changes_are_compacted_and_entries_stay() {
    let cluster = Cluster::start().await;
    let config = EtcdConfig { history: Duration::from_secs(1), ..cluster.config() };
    let ledger = open(&Etcd::connect(&config).unwrap()).await;
    let old = commit(&*ledger, put("key", "1")).await;
    commit(&*ledger, put("key", "2")).await;
    eventually(async || next(&mut ledger.watch(old)).await.unwrap().err()).await;
    suite::a_compacted_watch_ends(&*ledger, old).await;
    assert_eq!(read(&*ledger, "key").await.unwrap().value, "2");
}

#[tokio::test]
async fn a_watch_that_is_dropped_ends_in_etcd() {
    const WATCHES: u32 = 30;
    let cluster = Cluster::start().await;
    let ledger = cluster.open().await;
    let before = commit(&*ledger, put("key", "1")).await;
    commit(&*ledger, put("key", "2")).await;
    for _ in 0..WATCHES {
        next(&mut ledger.watch(before)).await.unwrap().unwrap();
    }
    let watchers = |member| {
        let metrics = cluster.metrics(member);
        let line =
            metrics.lines().find_map(|it| it.strip_prefix("etcd_debugging_mvcc_watcher_total "));
        line.unwrap().parse::<u32>().unwrap()
    };
    eventually(async || ((0..3).map(watchers).sum::<u32>() < WATCHES / 2).then_some(())).await;
}

#[tokio::test]
async fn a_wrong_url_or_authority_is_named() {
    let cluster = Cluster::start().await;
    for url in ["http://127.0.0.1:2379", "127.0.0.1:2379", "https://127.0.0.1", "https://a:1/b"] {
        let config = EtcdConfig { urls: vec![url.into()], ..cluster.config() };
        let error = Etcd::connect(&config).err().unwrap();
        assert!(error.to_string().contains("looks like https://HOST:PORT"), "{error}");
    }
    let config = EtcdConfig { identity: cluster.scratch("stranger"), ..cluster.config() };
    assert!(Etcd::connect(&config).err().unwrap().to_string().contains("stranger/etcd/ca.pem"));

    // The stranger trusts the members, so that it is they who must refuse.
    provision([&config.identity], None::<(&str, _)>).unwrap();
    std::fs::copy(cluster.scratch("etcd/ca.pem"), cluster.scratch("stranger/etcd/ca.pem")).unwrap();
    let refused = stillpoint_ledger::LedgerSource::open(&Etcd::connect(&config).unwrap()).await;
    let error = refused.err().unwrap();
    assert!(matches!(&error, LedgerError::Unavailable(why) if why.contains("alert")), "{error}");
}
