//! A member keeps its disk and its vote unless the disk is shown to be of no use.

use std::fs;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use rustix::process::Signal;
use stillpoint_etcd::{Etcd, EtcdConfig, FORMED_FILE};
use stillpoint_ledger::{Ledger, LedgerError, LedgerSource, Transaction, with_checksum};

use crate::cluster::*;
use crate::suite::{commit, next, put};

pub async fn write<const N: usize>(cluster: &Cluster<N>, key: &str, value: &str) {
    let source = Etcd::connect(&cluster.config()).unwrap();
    eventually(async || source.open().await.ok()?.commit(put(key, value)).await.ok()).await;
}

/// Asks again across a change of the incarnation.
pub async fn ask<T>(source: &Etcd, question: impl AsyncFn(&dyn Ledger) -> Option<T>) -> T {
    eventually(async || question(&*source.open().await.ok()?).await).await
}

pub async fn value(source: &Etcd, key: &str) -> String {
    let (entries, _) = ask(source, async |ledger| ledger.range(key).await.ok()).await;
    String::from_utf8_lossy(&entries[0].value).into()
}

/// Waits until just these serve, and returns how many members vote.
pub async fn voters_once_serving(source: &Etcd, names: &[&str]) -> usize {
    ask(source, async |ledger| {
        let members = ledger.members().await.ok()?;
        let serving = members.iter().filter(|member| member.is_serving);
        let voters = members.iter().filter(|member| member.is_voter).count();
        serving.map(|member| &member.name).eq(names).then_some(voters)
    })
    .await
}

pub async fn ledger_with_a_key<const N: usize>() -> (Cluster<N>, Etcd) {
    let cluster = Cluster::of_size().await;
    let source = Etcd::connect(&cluster.config()).unwrap();
    write(&cluster, "key", "the true value").await;
    (cluster, source)
}

fn has_set_aside(cluster: &Cluster, member: usize) -> bool {
    let mut folders = cluster.members[member].data_dir.read_dir().unwrap().flatten();
    folders.any(|folder| folder.file_name() != "etcd" && folder.path().join("mark").exists())
}

#[tokio::test]
async fn four_of_five_keep_their_disks_and_votes_after_a_power_cut() {
    let (mut cluster, source) = ledger_with_a_key::<5>().await;
    let marks = [0, 1, 2, 3].map(|member| cluster.mark_disk(member));
    cluster.kill_all();
    (0..3).for_each(|member| cluster.supervise(member));
    write(&cluster, "after", "").await;
    cluster.run(3).await;
    assert_eq!(voters_once_serving(&source, &["m0", "m1", "m2", "m3"]).await, 5);
    assert!(marks.iter().all(|mark| mark.exists()));
    cluster.kill(0);
    assert_eq!(value(&source, "key").await, "the true value");
}

#[tokio::test]
async fn one_of_five_rejoins_with_an_empty_disk_while_another_is_dead() {
    let (mut cluster, source) = ledger_with_a_key::<5>().await;
    cluster.kill(4);
    cluster.kill(3);
    fs::remove_dir_all(&cluster.members[3].data_dir).unwrap();
    cluster.run(3).await;
    assert_eq!(voters_once_serving(&source, &["m0", "m1", "m2", "m3"]).await, 5);
}

#[tokio::test]
async fn a_learner_that_has_died_makes_room_for_another() {
    let (mut cluster, source) = ledger_with_a_key::<5>().await;
    for member in [4, 3] {
        cluster.kill(member);
        fs::remove_dir_all(&cluster.members[member].data_dir).unwrap();
    }
    cluster.run(4).await;
    cluster.kill(4);
    cluster.run(3).await;
    assert_eq!(voters_once_serving(&source, &["m0", "m1", "m2", "m3"]).await, 4);
    cluster.run(4).await;
    assert_eq!(voters_once_serving(&source, &["m0", "m1", "m2", "m3", "m4"]).await, 5);
}

#[tokio::test]
async fn a_frozen_member_does_not_keep_the_others_from_serving() {
    let (mut cluster, source) = ledger_with_a_key::<3>().await;
    let mark = cluster.mark_disk(0);
    cluster.signal(0, Signal::STOP);
    for member in [1, 2] {
        cluster.kill(member);
    }
    (1..3).for_each(|member| cluster.supervise(member));
    assert_eq!(voters_once_serving(&source, &["m1", "m2"]).await, 3);
    // Longer than it takes to give up a disk whose log does not fit.
    tokio::time::sleep(std::time::Duration::from_secs(15)).await;
    let frozen = cluster.pid(0);
    cluster.signal(0, Signal::CONT);
    voters_once_serving(&source, &["m0", "m1", "m2"]).await;
    assert!(mark.exists() && cluster.pid(0) == frozen);
}

#[tokio::test]
async fn an_etcd_that_crashes_is_started_again_on_its_disk() {
    let (cluster, source) = ledger_with_a_key::<3>().await;
    let mark = cluster.mark_disk(0);
    // Go ends with 2 for the first, as it does for a panic.
    for signal in [Signal::ABORT, Signal::KILL, Signal::ABORT] {
        let before = cluster.pid(0);
        cluster.signal(0, signal);
        eventually(async || cluster.pid(0).filter(|pid| Some(*pid) != before)).await;
        voters_once_serving(&source, &["m0", "m1", "m2"]).await;
    }
    assert!(mark.exists());
}

#[tokio::test]
async fn a_disk_on_which_etcd_panics_is_set_aside() {
    let (mut cluster, source) = ledger_with_a_key::<3>().await;
    cluster.mark_disk(0);
    cluster.kill_all();
    let store = cluster.members[0].data_dir.join("etcd/member/snap/db");
    fs::File::options().write(true).open(store).unwrap().write_all_at(&[7; 8192], 0).unwrap();
    cluster.run_together();
    assert_eq!(voters_once_serving(&source, &["m0", "m1", "m2"]).await, 3);
    assert!(has_set_aside(&cluster, 0));
}

#[tokio::test]
async fn a_wrong_program_or_a_taken_port_costs_neither_disk_nor_vote() {
    let (mut cluster, source) = ledger_with_a_key::<3>().await;
    let mark = cluster.mark_disk(0);
    cluster.kill(0);
    let claims = |version| format!("[ $1 = --version ] && echo etcd Version: {version} && exit");
    let fails_on_its_disk = "case $2 in */etcd) exit 2; esac";
    for (program, complaint) in [
        (claims("3.3.25"), "install 3.4 or later"),
        (claims("3.5.2"), "can corrupt"),
        ("echo unsupported architecture; exit 1".into(), "unsupported architecture"),
        ("[ $1 = --version ] || exit 2".into(), "fails on an empty folder too"),
        (claims("3.99.0") + "\n" + fails_on_its_disk, "cannot join members that run"),
    ] {
        cluster.install(0, &program);
        let refusal = cluster.refusal(0).await;
        assert!(refusal.contains(complaint), "{refusal}");
    }
    cluster.install(0, "");
    let taken = std::net::TcpListener::bind(cluster.members[0].peer_listen).unwrap();
    assert!(cluster.refusal(0).await.contains("cannot listen"));
    drop(taken);
    assert_eq!(voters_once_serving(&source, &["m1", "m2"]).await, 3);
    cluster.run(0).await;
    voters_once_serving(&source, &["m0", "m1", "m2"]).await;
    assert!(mark.exists());
}

/// Stops the first member, and changes a value in its store. etcd has no checksum for that.
pub async fn falsify_first(cluster: &mut Cluster) {
    damage_first(cluster, "the true value", "the fake value").await;
}

async fn damage_first(cluster: &mut Cluster, old: &str, new: &str) {
    let store = cluster.members[0].data_dir.join("etcd/member/snap/db");
    let places = |bytes: &[u8], text: &str| -> Vec<_> {
        (0..bytes.len()).filter(|at| bytes[*at..].starts_with(text.as_bytes())).collect()
    };
    let until_stored = async |text| {
        eventually(async || places(&fs::read(&store).unwrap(), text).pop()).await;
    };
    // A commit writes its pages some time before they count, and the log would replace a value that
    // does not count yet. The next commit's pages show that it does.
    until_stored("the true value").await;
    write(cluster, "later", "a later value").await;
    until_stored("a later value").await;
    cluster.kill(0);
    let mut bytes = fs::read(&store).unwrap();
    for at in places(&bytes, old) {
        bytes[at..at + new.len()].copy_from_slice(new.as_bytes());
    }
    fs::write(&store, bytes).unwrap();
}

#[tokio::test]
async fn a_member_with_another_store_is_mended() {
    let (mut cluster, source) = ledger_with_a_key::<3>().await;
    let mark = cluster.mark_disk(0);
    falsify_first(&mut cluster).await;
    cluster.run(0).await;
    eventually(async || (!mark.exists()).then_some(())).await;
    assert_eq!(voters_once_serving(&source, &["m0", "m1", "m2"]).await, 3);
    assert!(has_set_aside(&cluster, 0));
}

#[tokio::test]
async fn a_value_that_rots_in_a_store_too_large_to_hash_is_found() {
    let (mut cluster, source) = ledger_with_a_key::<3>().await;
    let marks = ALL.map(|member| cluster.mark_disk(member));
    let large = "x".repeat(1_000_000);
    for _ in 0..20 {
        write(&cluster, "large", &large).await;
    }
    // The rotten key is on neither the first page nor the second.
    for part in 0..25 {
        let filler = |it| (format!("filler/{part}/{it}"), Some("x".into()));
        let fill =
            || Transaction { conditions: Vec::new(), writes: (0..100).map(filler).collect() };
        ask(&source, async |ledger| ledger.commit(fill()).await.ok()).await;
    }
    falsify_first(&mut cluster).await;
    cluster.run(0).await;
    eventually(async || (!marks[0].exists()).then_some(())).await;
    assert_eq!(voters_once_serving(&source, &["m0", "m1", "m2"]).await, 3);
    assert!(marks[1].exists() && marks[2].exists());
    assert_eq!(value(&source, "key").await, "the true value");
}

#[tokio::test]
async fn a_value_that_rots_in_a_large_store_is_not_read_before_it_is_found() {
    assert_damage_is_not_read("the true value", "the fake value").await;
}

#[tokio::test]
async fn a_key_that_has_vanished_from_a_large_store_is_not_read_as_absent() {
    assert_damage_is_not_read("/e/key", "/f/key").await;
}

#[tokio::test]
async fn a_rotted_value_without_a_checksum_is_not_read() {
    assert_is_read_whole("the true value", "true value", "fake value").await;
}

async fn assert_damage_is_not_read(old: &str, new: &str) {
    assert_is_read_whole(&summed(), old, new).await;
}

async fn assert_is_read_whole(text: &str, old: &str, new: &str) {
    let (mut cluster, _source) = ledger_with_a_key::<3>().await;
    write(&cluster, "key", text).await;
    let large = "x".repeat(1_000_000);
    for _ in 0..20 {
        write(&cluster, "large", &large).await;
    }
    damage_first(&mut cluster, old, new).await;
    cluster.run(0).await;
    // As in a store whose pass takes an hour.
    cluster.retire_supervisor(0);
    cluster.leader().await;
    let urls = cluster.config().urls[..1].to_vec();
    let source = Etcd::connect(&EtcdConfig { urls, ..cluster.config() }).unwrap();
    assert_eq!(value(&source, "key").await, text, "a rotted value was read");
}

fn summed() -> String {
    String::from_utf8(with_checksum("key", "the true value".into())).unwrap()
}

#[tokio::test]
async fn a_value_that_is_damaged_on_every_member_is_neither_read_nor_watched() {
    let cluster = Cluster::start().await;
    let ledger = cluster.open().await;
    let mut changes = ledger.watch(commit(&*ledger, put("key", &summed())).await);
    commit(&*ledger, put("key", &summed().replace("true", "fake"))).await;
    while let Ok(change) = next(&mut changes).await.unwrap() {
        assert_eq!(change.writes, []);
    }
    let is_damaged = |error| matches!(error, LedgerError::Damaged(key) if key == "key");
    eventually(async || is_damaged(ledger.range("").await.unwrap_err()).then_some(())).await;
    commit(&*ledger, put("key", &summed())).await;
    assert_eq!(ledger.range("").await.unwrap().0[0].value, summed());
}

#[tokio::test]
async fn a_member_that_is_not_configured_serves_while_it_runs_with_the_same_store() {
    let (mut cluster, _source) = ledger_with_a_key::<3>().await;
    let urls = cluster.config().urls[1..].to_vec();
    let source = Etcd::connect(&EtcdConfig { urls, ..cluster.config() }).unwrap();
    assert_eq!(voters_once_serving(&source, &["m0", "m1", "m2"]).await, 3);
    let unlisted = async || {
        let members = ask(&source, async |ledger| ledger.members().await.ok()).await;
        members.iter().map(|member| member.is_unlisted).eq([true, false, false]).then_some(())
    };
    eventually(unlisted).await;
    falsify_first(&mut cluster).await;
    assert_eq!(voters_once_serving(&source, &["m1", "m2"]).await, 3);
    cluster.run(0).await;
    cluster.retire_supervisor(0);
    eventually(async || cluster.health(0).await.filter(|health| health.can_serve())).await;
    for _ in 0..10 {
        let members = ask(&source, async |ledger| ledger.members().await.ok()).await;
        assert!(!members[0].is_serving, "a member with another store counts");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

#[tokio::test]
async fn a_member_with_another_store_is_not_used_even_as_leader() {
    let (mut cluster, source) = ledger_with_a_key::<3>().await;
    falsify_first(&mut cluster).await;
    cluster.run(0).await;
    cluster.retire_supervisor(0);
    while let leader @ 1.. = cluster.leader().await {
        cluster.signal(leader, Signal::STOP);
        let leads = async |member| cluster.health(member).await.is_some_and(|it| it.is_leader);
        eventually(async || (leads(0).await || leads(3 - leader).await).then_some(())).await;
        cluster.signal(leader, Signal::CONT);
    }
    for source in [source, Etcd::connect(&cluster.config()).unwrap()] {
        assert_eq!(value(&source, "key").await, "the true value");
        assert_eq!(voters_once_serving(&source, &["m1", "m2"]).await, 3);
    }
}

#[tokio::test]
async fn a_member_with_another_store_is_not_used_although_it_is_the_only_one_configured() {
    let (mut cluster, _source) = ledger_with_a_key::<3>().await;
    falsify_first(&mut cluster).await;
    cluster.run(0).await;
    cluster.retire_supervisor(0);
    cluster.leader().await;
    let only = |member: usize, times| {
        let urls = vec![cluster.config().urls[member].clone(); times];
        Etcd::connect(&EtcdConfig { urls, ..cluster.config() }).unwrap()
    };
    let is_refused = async |source: Etcd| {
        let names_the_cause = async || {
            let Err(refusal) = source.open().await else {
                panic!("it was used, and gave {:?}", value(&source, "key").await)
            };
            refusal.to_string().contains("another store").then_some(())
        };
        eventually(names_the_cause).await;
    };
    tokio::join!(is_refused(only(0, 1)), is_refused(only(0, 2)));
    assert_eq!(value(&only(1, 1), "key").await, "the true value");
}

#[tokio::test]
async fn a_member_is_not_used_while_the_others_are_too_slow_to_compare_it_with() {
    let (mut cluster, _) = ledger_with_a_key::<3>().await;
    falsify_first(&mut cluster).await;
    cluster.run(0).await;
    cluster.retire_supervisor(0);
    cluster.leader().await;
    // The others keep it serving, but never answer this controller.
    let ip = cluster.members[0].listen.ip();
    let silent = [(); 2].map(|()| std::net::TcpListener::bind((ip, 0)).unwrap());
    let mut config = cluster.config();
    for (url, port) in config.urls[1..].iter_mut().zip(&silent) {
        *url = format!("https://{}", port.local_addr().unwrap());
    }
    let source = Etcd::connect(&config).unwrap();
    eventually(async || match source.open().await {
        Ok(_) => panic!("it was used, and gave {:?}", value(&source, "key").await),
        Err(error) => error.to_string().contains("matched with a majority").then_some(()),
    })
    .await;
}

/// Returns a controller that knows the new address. The new member has yet to be started.
pub fn replace_last_machine(cluster: &mut Cluster) -> Etcd {
    replace_machine(cluster, 2)
}

fn replace_machine(cluster: &mut Cluster, member: usize) -> Etcd {
    cluster.kill(member);
    let old = cluster.members[member].clone();
    let [data_dir, identity] = ["data", "identity"]
        .map(|it| cluster.scratch(&format!("{it}-{member}-{}", old.listen.port())));
    copy_folder(&old.identity, &identity);
    fs::remove_file(identity.join(FORMED_FILE)).unwrap();
    let ports = free_ports(old.listen.ip(), 2);
    let new = &mut cluster.members[member];
    (new.listen, new.peer_listen) = (ports[0], ports[1]);
    (new.identity, new.data_dir) = (identity, data_dir);
    new.members[member] = format!("m{member}={},{}", ports[0], ports[1]).parse().unwrap();
    let urls = cluster.members.iter().map(|member| format!("https://{}", member.listen)).collect();
    Etcd::connect(&EtcdConfig { urls, ..cluster.config() }).unwrap()
}

#[tokio::test]
async fn a_member_mends_its_disk_after_both_others_were_replaced() {
    let (mut cluster, _) = ledger_with_a_key::<3>().await;
    for member in [2, 1] {
        let source = replace_machine(&mut cluster, member);
        cluster.run(member).await;
        assert_eq!(voters_once_serving(&source, &["m0", "m1", "m2"]).await, 3);
        // Its supervisor writes this anew each time that it has asked the others.
        let note = cluster.members[0].data_dir.join("served-as");
        for _ in 0..3 {
            fs::remove_file(&note).unwrap();
            eventually(async || note.exists().then_some(())).await;
        }
    }
    let mark = cluster.mark_disk(0);
    cluster.signal(0, Signal::STOP);
    let store = cluster.members[0].data_dir.join("etcd/member/snap/db");
    fs::File::options().write(true).open(store).unwrap().write_all_at(&[7; 8192], 0).unwrap();
    cluster.signal(0, Signal::KILL);
    eventually(async || (!mark.exists()).then_some(())).await;
}

#[tokio::test]
async fn a_machine_is_replaced_by_one_with_a_new_address() {
    let (mut cluster, _) = ledger_with_a_key::<3>().await;
    let source = replace_last_machine(&mut cluster);
    cluster.run(2).await;
    assert_eq!(voters_once_serving(&source, &["m0", "m1", "m2"]).await, 3);

    // A member whose config file still has the old address finds the new machine.
    cluster.kill(0);
    fs::remove_dir_all(&cluster.members[0].data_dir).unwrap();
    cluster.run(0).await;
    assert_eq!(voters_once_serving(&source, &["m0", "m1", "m2"]).await, 3);
    assert_eq!(value(&source, "key").await, "the true value");
}

#[tokio::test]
async fn a_machine_that_was_replaced_stays_out() {
    let (mut cluster, source) = ledger_with_a_key::<3>().await;
    // To the others, this is the old machine coming back: same name, another address, has served.
    cluster.kill(2);
    let old = &mut cluster.members[2];
    let ports = free_ports(old.listen.ip(), 2);
    (old.listen, old.peer_listen) = (ports[0], ports[1]);
    old.members[2] = format!("m2={},{}", ports[0], ports[1]).parse().unwrap();
    assert!(cluster.refusal(2).await.contains("has been replaced"));
    assert_eq!(voters_once_serving(&source, &["m0", "m1"]).await, 3);
}
