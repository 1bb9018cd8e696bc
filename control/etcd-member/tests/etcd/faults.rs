//! Members that die, freeze and forget.

use std::cell::Cell;
use std::fs;
use std::time::Duration;

use rustix::process::Signal;
use stillpoint_etcd::{Etcd, EtcdConfig, FORMED_FILE};
use stillpoint_ledger::{Ledger, LedgerError, LedgerSource, Revision};
use tokio::time::sleep;

use crate::cluster::*;
use crate::suite::{self, commit, next, put, read};

/// Writes ever higher numbers while `faults` runs. Then checks that one watch saw every write that
/// was acknowledged, in order, in the same incarnation.
async fn under_load(ledger: &dyn Ledger, faults: impl AsyncFnOnce(&Progress)) {
    let mut watch = ledger.watch(commit(ledger, put("load", "start")).await);
    let (progress, is_over) = (Progress::default(), Cell::new(false));
    let writer = async {
        let mut acknowledged = Vec::new();
        for number in (0..).map(|number: u64| number.to_string()).take_while(|_| !is_over.get()) {
            match ledger.commit(put("load", &number)).await {
                Ok(revision) => {
                    acknowledged.push((revision.unwrap(), number));
                    progress.0.set(acknowledged.len());
                }
                Err(LedgerError::Unavailable(_)) => {}
                Err(error) => panic!("{error}"),
            }
            sleep(Duration::from_millis(5)).await;
        }
        commit(ledger, put("load", "end")).await;
        acknowledged
    };
    let watcher = async {
        let mut seen: Vec<(Revision, String)> = Vec::new();
        while seen.last().is_none_or(|(_, value)| value != "end") {
            let change = next(&mut watch).await.unwrap().unwrap();
            let value = change.writes.first().and_then(|(_, value)| value.as_deref());
            seen.push((change.revision, String::from_utf8_lossy(value.unwrap_or(b"")).into()));
        }
        seen
    };
    let faults = async {
        faults(&progress).await;
        progress.continues().await;
        is_over.set(true);
    };
    let (acknowledged, seen, ()) = tokio::join!(writer, watcher, faults);
    assert!(seen.windows(2).all(|pair| pair[0].0 + 1 == pair[1].0));
    assert!(acknowledged.iter().all(|write| seen.binary_search(write).is_ok()));
}

#[derive(Default)]
struct Progress(Cell<usize>);

impl Progress {
    async fn continues(&self) {
        let before = self.0.get();
        eventually(async || (self.0.get() > before + 10).then_some(())).await;
    }
}

#[tokio::test]
async fn writes_and_watches_outlast_a_frozen_and_a_killed_leader() {
    let mut cluster = Cluster::start().await;
    under_load(&*cluster.open().await, async |progress| {
        let leader = cluster.leader().await;
        cluster.signal(leader, Signal::STOP);
        progress.continues().await;
        cluster.signal(leader, Signal::CONT);
        let leader = cluster.leader().await;
        cluster.kill(leader);
        progress.continues().await;
    })
    .await;
}

#[tokio::test]
async fn a_new_leader_shows_as_a_new_term() {
    let mut cluster = Cluster::start().await;
    let ledger = cluster.open().await;
    commit(&*ledger, put("key", "value")).await;
    let before = ledger.term();
    assert!(before > Some(0));
    let leader = cluster.leader().await;
    cluster.kill(leader);
    eventually(async || ledger.revision().await.ok()).await;
    assert!(ledger.term() > before);
}

#[tokio::test]
async fn a_member_with_an_old_or_empty_disk_catches_up() {
    let mut cluster = Cluster::start().await;
    let ledger = cluster.open().await;
    let (old_disk, disks) = (cluster.scratch("old"), cluster.members.clone().map(|m| m.data_dir));
    cluster.signal(0, Signal::STOP);
    copy_folder(&disks[0], &old_disk);
    cluster.signal(0, Signal::CONT);
    eventually(async || ledger.commit(put("recent", "kept")).await.ok()).await;
    under_load(&*ledger, async |progress| {
        cluster.kill(0);
        copy_folder(&old_disk, &disks[0]);
        cluster.run(0).await;
        cluster.leader().await;
        cluster.kill(1);
        fs::remove_dir_all(&disks[1]).unwrap();
        cluster.run(1).await;
        cluster.leader().await;
        // From here on only the two that forgot are left.
        progress.continues().await;
        sleep(Duration::from_secs(1)).await;
        cluster.kill(2);
    })
    .await;
    assert_eq!(read(&*ledger, "recent").await.unwrap().value, "kept");
}

#[tokio::test]
async fn without_a_majority_a_member_with_a_disk_starts_and_one_without_waits() {
    let mut cluster = Cluster::start().await;
    let ledger = cluster.open().await;
    commit(&*ledger, put("key", "kept")).await;
    // Time to vouch for the connections to all three.
    sleep(Duration::from_secs(1)).await;
    cluster.kill(0);
    cluster.kill(1);
    fs::remove_dir_all(&cluster.members[0].data_dir).unwrap();
    cluster.supervise(0);
    sleep(Duration::from_secs(3)).await;
    assert_eq!(cluster.pid(0), None);
    cluster.run(1).await;
    cluster.leader().await;
    // Nobody could vouch for the disk that voted, although one connection has stood throughout.
    eventually(async || {
        matches!(ledger.range("key").await, Err(LedgerError::Reincarnated)).then_some(())
    })
    .await;
    assert_eq!(read(&*cluster.open().await, "key").await.unwrap().value, "kept");
}

#[tokio::test]
async fn a_restored_or_emptied_cluster_is_a_new_incarnation() {
    let mut cluster = Cluster::start().await;
    let source = Etcd::connect(&cluster.config()).unwrap();
    let old = open(&source).await;
    commit(&*old, put("key", "backed up")).await;
    let disks = cluster.members.clone().map(|member| member.data_dir);
    let backups = ALL.map(|member| cluster.scratch(&format!("backup-{member}")));
    ALL.into_iter().for_each(|member| cluster.signal(member, Signal::STOP));
    ALL.into_iter().for_each(|member| copy_folder(&disks[member], &backups[member]));
    ALL.into_iter().for_each(|member| cluster.signal(member, Signal::CONT));
    let forgotten = eventually(async || old.commit(put("key", "forgotten")).await.ok()?).await;

    // The backup has the same cluster id, member ids and incarnation.
    cluster.kill_all();
    ALL.into_iter().for_each(|member| copy_folder(&backups[member], &disks[member]));
    cluster.run_all().await;
    let (new, newcomer) = tokio::join!(open(&source), cluster.open());
    assert_eq!(new.incarnation(), newcomer.incarnation());
    assert_eq!(read(&*new, "key").await.unwrap().value, "backed up");
    suite::the_old_incarnation_is_shut_out(&*old, old.watch(forgotten + 1000), &*new).await;

    let watch = new.watch(new.range("").await.unwrap().1);
    for member in ALL {
        cluster.kill(member);
        fs::remove_dir_all(&disks[member]).unwrap();
        fs::remove_file(cluster.members[member].identity.join(FORMED_FILE)).unwrap();
    }
    cluster.run_all().await;
    let empty = open(&source).await;
    assert_eq!(empty.range("").await.unwrap().0, []);
    suite::the_old_incarnation_is_shut_out(&*new, watch, &*empty).await;
}

/// Three faults at once: one member lags, one is dead, and the third is needed with its old disk.
#[tokio::test]
async fn a_vote_from_an_old_disk_ends_the_incarnation() {
    let mut cluster = Cluster::start().await;
    let leader = cluster.leader().await;
    let (witness, forgetter) = ((leader + 1) % 3, (leader + 2) % 3);
    let source = Etcd::connect(&cluster.config()).unwrap();
    let old = open(&source).await;
    sleep(Duration::from_secs(1)).await;
    let (disk, backup) = (cluster.members[forgetter].data_dir.clone(), cluster.scratch("backup"));
    cluster.signal(witness, Signal::STOP);
    copy_folder(&disk, &backup);
    // More than the frozen member's sockets hold, so that it cannot learn of them all.
    for _ in 0..30 {
        eventually(async || old.commit(put("key", &"x".repeat(1_000_000))).await.ok()).await;
    }
    cluster.kill(leader);
    cluster.kill(forgetter);
    cluster.signal(witness, Signal::CONT);
    copy_folder(&backup, &disk);
    cluster.run(forgetter).await;
    eventually(async || match old.range("key").await {
        Ok(_) => panic!("a ledger that lost writes went on in the same incarnation"),
        Err(error) => matches!(error, LedgerError::Reincarnated).then_some(()),
    })
    .await;
    assert_ne!(open(&source).await.incarnation(), old.incarnation());
}

/// Copies each disk ten writes after the one before, kills every member, and puts the copies back.
async fn restore_disks_of_three_ages(cluster: &mut Cluster, oldest_first: [usize; 3]) {
    let ledger = cluster.open().await;
    let disks = cluster.members.clone().map(|member| member.data_dir);
    let backups = ALL.map(|member| cluster.scratch(&format!("backup-{member}")));
    for member in oldest_first {
        for number in 0..10 {
            let write = || put(&format!("before-{member}-{number}"), "");
            eventually(async || ledger.commit(write()).await.ok()).await;
        }
        // For it to apply them.
        sleep(Duration::from_millis(300)).await;
        cluster.signal(member, Signal::STOP);
        copy_folder(&disks[member], &backups[member]);
        cluster.signal(member, Signal::CONT);
    }
    cluster.kill_all();
    ALL.into_iter().for_each(|member| copy_folder(&backups[member], &disks[member]));
}

/// Goes on across a new incarnation, which the mending of a member begins.
async fn write_thirty(cluster: &Cluster) {
    let source = Etcd::connect(&cluster.config()).unwrap();
    for number in 0..30 {
        let write = || put(&format!("after-{number}"), "");
        eventually(async || source.open().await.ok()?.commit(write()).await.ok()).await;
    }
}

async fn assert_one_store(cluster: &Cluster) {
    cluster.leader().await;
    let mut stores = Vec::new();
    for url in cluster.config().urls {
        let config = EtcdConfig { urls: vec![url], ..cluster.config() };
        let source = Etcd::connect(&config).unwrap();
        let read = async || open(&source).await.range("").await.ok();
        let (entries, _) = eventually(read).await;
        stores.push(entries.into_iter().map(|entry| entry.key).collect::<Vec<_>>());
    }
    assert!(stores[0] == stores[1] && stores[1] == stores[2], "{stores:?}");
}

#[tokio::test]
async fn a_newer_disk_that_joins_two_older_ones_is_replaced() {
    let mut cluster = Cluster::start().await;
    restore_disks_of_three_ages(&mut cluster, ALL).await;
    cluster.run(0).await;
    cluster.run(1).await;
    write_thirty(&cluster).await;
    cluster.run(2).await;
    assert_one_store(&cluster).await;
}

#[tokio::test]
async fn disks_of_three_ages_that_start_together_end_as_one_store() {
    for oldest_first in [[0, 1, 2], [2, 1, 0]] {
        let mut cluster = Cluster::start().await;
        restore_disks_of_three_ages(&mut cluster, oldest_first).await;
        cluster.run_together();
        write_thirty(&cluster).await;
        assert_one_store(&cluster).await;
    }
}

/// Has the first two members overtake the third in terms and revisions, from older copies of their
/// disks. Returns once they serve without it.
async fn restore_two_and_overtake(cluster: &mut Cluster) {
    let disks = cluster.members.clone().map(|member| member.data_dir);
    let backups = [0, 1].map(|member| cluster.scratch(&format!("backup-{member}")));
    cluster.kill_all();
    (0..2).for_each(|member| copy_folder(&disks[member], &backups[member]));
    cluster.run_all().await;
    let source = Etcd::connect(&cluster.config()).unwrap();
    let write = async || source.open().await.ok()?.commit(put("forgotten", "")).await.ok()?;
    let forgotten = eventually(write).await;
    let noted = || -> Option<Revision> {
        fs::read_to_string(disks[2].join("served-as")).ok()?.split(' ').nth(2)?.parse().ok()
    };
    eventually(async || noted().filter(|noted| *noted >= forgotten)).await;
    cluster.kill_all();
    (0..2).for_each(|member| copy_folder(&backups[member], &disks[member]));
    for _ in 0..4 {
        (0..2).for_each(|member| cluster.kill(member));
        cluster.run(0).await;
        cluster.run(1).await;
        write_thirty(cluster).await;
    }
}

#[tokio::test]
async fn a_newer_disk_is_set_aside_before_it_can_vote() {
    let mut cluster = Cluster::start().await;
    restore_two_and_overtake(&mut cluster).await;
    let (mark, started) = (cluster.mark_disk(2), cluster.scratch("started"));
    cluster.install(2, &format!("[ $1 != --version ] && [ -e {mark:?} ] && touch {started:?}"));
    cluster.run(2).await;
    assert_one_store(&cluster).await;
    assert!(!started.exists() && !mark.exists());
    let mut kept = cluster.members[2].data_dir.read_dir().unwrap().flatten();
    assert!(kept.any(|folder| folder.path().join("mark").exists()));
}

#[tokio::test]
async fn a_disk_that_is_newer_only_by_elections_is_replaced() {
    let mut cluster = Cluster::start().await;
    let disks = cluster.members.clone().map(|member| member.data_dir);
    let backups = [0, 1].map(|member| cluster.scratch(&format!("backup-{member}")));
    cluster.kill_all();
    (0..2).for_each(|member| copy_folder(&disks[member], &backups[member]));
    cluster.run_all().await;
    cluster.kill_all();
    (0..2).for_each(|member| copy_folder(&backups[member], &disks[member]));
    let mark = cluster.mark_disk(2);
    // As for a disk that has gone ahead only since its note was written.
    _ = fs::remove_file(disks[2].join("served-as"));
    // The others' term and log overtake its own.
    for _ in 0..3 {
        (0..2).for_each(|member| cluster.kill(member));
        cluster.run(0).await;
        cluster.run(1).await;
        write_thirty(&cluster).await;
    }
    // It starts from that disk before it is found out, which must cost no write.
    let ledger = cluster.open().await;
    eventually(async || ledger.commit(put("before", "kept")).await.ok()).await;
    cluster.run(2).await;
    // Nor may a controller use it before that disk is gone.
    let source = Etcd::connect(&cluster.config()).unwrap();
    let is_used = async || {
        let members = source.open().await.ok()?.members().await.ok()?;
        members.iter().any(|member| member.name == "m2" && member.is_serving).then_some(())
    };
    eventually(is_used).await;
    assert!(!mark.exists());
    write_thirty(&cluster).await;
    assert_one_store(&cluster).await;
    assert_eq!(read(&*cluster.open().await, "before").await.unwrap().value, "kept");
}

#[tokio::test]
async fn a_disk_that_is_only_behind_is_kept_even_past_a_compaction() {
    for history in [EtcdConfig::DEFAULT_HISTORY, Duration::from_millis(200)] {
        let mut cluster = Cluster::start().await;
        let source = Etcd::connect(&EtcdConfig { history, ..cluster.config() }).unwrap();
        let _stays_connected = open(&source).await;
        write_thirty(&cluster).await;
        let mark = cluster.mark_disk(0);
        cluster.kill(0);
        write_thirty(&cluster).await;
        sleep(Duration::from_secs(1)).await;
        cluster.run(0).await;
        assert_one_store(&cluster).await;
        assert!(mark.exists(), "{history:?}");
    }
}

async fn restore_two_behind_a_running_third(cluster: &mut Cluster, elections: usize) {
    let disks = cluster.members.clone().map(|member| member.data_dir);
    let backups = [0, 1].map(|member| cluster.scratch(&format!("backup-{member}")));
    write_thirty(cluster).await;
    for member in [0, 1] {
        cluster.signal(member, Signal::STOP);
        copy_folder(&disks[member], &backups[member]);
        cluster.signal(member, Signal::CONT);
    }
    for _ in 0..elections {
        cluster.kill(0);
        cluster.run(0).await;
        cluster.leader().await;
    }
    write_thirty(cluster).await;
    cluster.signal(2, Signal::STOP);
    for member in [0, 1] {
        cluster.kill(member);
        copy_folder(&backups[member], &disks[member]);
    }
    (0..2).for_each(|member| cluster.supervise(member));
    let ledger = cluster.open().await;
    eventually(async || ledger.commit(put("restored", "")).await.ok()).await;
    cluster.signal(2, Signal::CONT);
    sleep(Duration::from_secs(2)).await;
}

/// Its later term lets it unseat their leader, and no start of its own comes in between.
#[tokio::test]
async fn a_member_that_runs_on_while_the_others_are_restored_ends_with_their_store() {
    for elections in [0, 3] {
        let mut cluster = Cluster::start().await;
        restore_two_behind_a_running_third(&mut cluster, elections).await;
        write_thirty(&cluster).await;
        assert_one_store(&cluster).await;
    }
}

#[tokio::test]
async fn no_member_is_suspected_under_writes_and_compactions() {
    let mut cluster = Cluster::start().await;
    let config = EtcdConfig { history: Duration::from_millis(100), ..cluster.config() };
    let source = Etcd::connect(&config).unwrap();
    let ledger = open(&source).await;
    let marks = ALL.map(|member| cluster.mark_disk(member));
    let churn = async |writer: u32| {
        for number in 0u32.. {
            let mut write = put(&format!("key-{writer}-{}", number % 7), "value");
            write.writes[0].1.take_if(|_| number % 3 == 0);
            assert!(!matches!(ledger.commit(write).await, Err(LedgerError::Reincarnated)));
        }
    };
    // Each restart has the member's supervisor and this controller hash every store.
    let restarts = async {
        for member in ALL.repeat(4) {
            cluster.kill(member);
            cluster.run(member).await;
            let all_serve =
                async || ledger.members().await.ok()?.iter().all(|it| it.is_serving).then_some(());
            eventually(all_serve).await;
        }
    };
    tokio::select! {
        _ = futures_util::future::join_all((0..16).map(churn)) => unreachable!(),
        () = restarts => assert!(marks.iter().all(|mark| mark.exists())),
    }
}

/// Such a store is never hashed whole, which would stop all writes.
#[tokio::test]
async fn a_large_store_is_compared_without_hashing_it() {
    let mut cluster = Cluster::start().await;
    let source = Etcd::connect(&cluster.config()).unwrap();
    for number in 0..20 {
        let write = || put(&format!("large-{number}"), &"x".repeat(1_000_000));
        eventually(async || source.open().await.ok()?.commit(write()).await.ok()).await;
    }
    drop(source);
    restore_two_behind_a_running_third(&mut cluster, 0).await;
    write_thirty(&cluster).await;
    assert_one_store(&cluster).await;
    // The first two were started after the store had grown.
    for member in [0, 1] {
        let metrics = cluster.metrics(member);
        assert!(metrics.contains("\netcd_mvcc_hash_rev_duration_seconds_count 0\n"), "{metrics}");
    }
}

#[tokio::test]
async fn a_leader_that_was_paused_gets_no_read_until_a_majority_has_answered_it() {
    let cluster = Cluster::start().await;
    let (ledger, leader) = (cluster.open().await, cluster.leader().await);
    ALL.into_iter().for_each(|member| cluster.signal(member, Signal::STOP));
    eventually(async || (ledger.condition().usable == 0).then_some(())).await;
    cluster.signal(leader, Signal::CONT);
    // It takes itself for the leader for an election's time.
    while cluster.health(leader).await.is_none_or(|health| health.is_leader) {
        assert_eq!(ledger.condition().usable, 0);
        sleep(Duration::from_millis(20)).await;
    }
    ALL.into_iter().for_each(|member| cluster.signal(member, Signal::CONT));
    eventually(async || (ledger.condition().usable == 3).then_some(())).await;
}
