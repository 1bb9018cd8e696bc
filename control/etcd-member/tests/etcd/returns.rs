//! Members that come back at an awkward time, and stores that fill up.

use std::fs;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use rustix::process::Signal;
use stillpoint_etcd::{Etcd, FORMED_FILE};
use stillpoint_ledger::{Ledger, LedgerSource, Transaction};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::sleep;

use crate::cluster::*;
use crate::suite::put;
use crate::supervisor::*;

const NAMES: [&str; 3] = ["m0", "m1", "m2"];

/// Drops packets until it is opened: the kernel ignores callers of a port whose queue is full.
struct Gate {
    port: TcpListener,
    to: SocketAddr,
    _queued: Option<TcpStream>,
}

impl Gate {
    async fn new(at: SocketAddr, to: SocketAddr) -> Self {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_reuseaddr(true).unwrap();
        socket.bind(at).unwrap();
        let port = socket.listen(0).unwrap();
        // The members dial too, and one of them may have filled the queue first.
        let queued = tokio::time::timeout(Duration::from_secs(2), TcpStream::connect(at)).await;
        Self { port, to, _queued: queued.ok().map(Result::unwrap) }
    }

    async fn open(self) {
        while let Ok((mut near, _)) = self.port.accept().await {
            if let Ok(mut far) = TcpStream::connect(self.to).await {
                tokio::spawn(async move { copy_bidirectional(&mut near, &mut far).await });
            }
        }
    }
}

#[tokio::test]
async fn a_member_whose_network_comes_late_costs_no_incarnation() {
    let (mut cluster, source) = ledger_with_a_key::<3>().await;
    voters_once_serving(&source, &NAMES).await;
    cluster.kill(2);
    let ports = free_ports(cluster.members[2].listen.ip(), 5);
    let mut gates = vec![Gate::new(cluster.members[2].peer_listen, ports[4]).await];
    cluster.members[2].peer_listen = ports[4];
    for other in [0, 1] {
        let (client, peer) = (ports[2 * other], ports[2 * other + 1]);
        gates.push(Gate::new(client, cluster.members[other].listen).await);
        gates.push(Gate::new(peer, cluster.members[other].peer_listen).await);
        cluster.members[2].members[other] = format!("m{other}={client},{peer}").parse().unwrap();
    }
    voters_once_serving(&source, &["m0", "m1"]).await;
    let before = open(&source).await.incarnation();
    let note = cluster.members[2].data_dir.join("served-as");
    _ = fs::remove_file(&note);

    cluster.supervise(2);
    sleep(Duration::from_secs(3)).await;
    gates.into_iter().for_each(|gate| drop(tokio::spawn(gate.open())));
    voters_once_serving(&source, &NAMES).await;
    eventually(async || note.exists().then_some(())).await;
    write(&cluster, "after", "").await;
    assert_eq!(open(&source).await.incarnation(), before);
}

#[tokio::test]
async fn a_new_member_notes_that_it_has_run_before_it_changes_the_membership() {
    let (mut cluster, _) = ledger_with_a_key::<3>().await;
    let source = replace_last_machine(&mut cluster);
    // It then gets no further than the removal of its predecessor.
    let obstacle = cluster.members[2].data_dir.join("served-as");
    fs::create_dir_all(&obstacle).unwrap();
    cluster.supervise(2);
    ask(&source, async |ledger| (ledger.members().await.ok()?.len() == 2).then_some(())).await;
    cluster.kill_all();
    assert!(cluster.members[2].identity.join(FORMED_FILE).exists(), "it would found a cluster");
    fs::remove_dir(obstacle).unwrap();
    [2, 0, 1].into_iter().for_each(|member| cluster.supervise(member));
    assert_eq!(voters_once_serving(&source, &NAMES).await, 3);
}

#[tokio::test]
async fn a_learner_that_has_founded_a_cluster_of_its_own_rejoins() {
    let (mut cluster, _) = ledger_with_a_key::<3>().await;
    let source = replace_last_machine(&mut cluster);
    // It has been added, and its etcd never gets to run.
    cluster.install(2, "[ $1 = --version ] || kill -STOP $$");
    cluster.run(2).await;
    cluster.kill_all();
    fs::remove_file(cluster.members[2].identity.join(FORMED_FILE)).unwrap();
    cluster.install(2, "");
    cluster.run(2).await;
    (0..2).for_each(|member| cluster.supervise(member));
    assert_eq!(voters_once_serving(&source, &NAMES).await, 3);
    assert_eq!(value(&source, "key").await, "the true value");
}

/// Stops all members, and copies the disks of the first two. Returns what puts those back.
pub async fn copy_two(cluster: &mut Cluster) -> impl Fn() + use<> {
    let pair = |it: usize| (cluster.members[it].data_dir.clone(), cluster.scratch(NAMES[it]));
    let pairs = [0, 1].map(pair);
    cluster.kill_all();
    pairs.iter().for_each(|(disk, copy)| copy_folder(disk, copy));
    cluster.run_all().await;
    move || pairs.iter().for_each(|(disk, copy)| copy_folder(copy, disk))
}

#[tokio::test]
async fn a_new_member_rejoins_others_that_were_restored_from_before_it_came() {
    let (mut cluster, _) = ledger_with_a_key::<3>().await;
    let restore = copy_two(&mut cluster).await;
    let source = replace_last_machine(&mut cluster);
    cluster.run(2).await;
    voters_once_serving(&source, &NAMES).await;
    let note = cluster.members[2].data_dir.join("served-as");
    eventually(async || note.exists().then_some(())).await;
    cluster.kill_all();
    restore();
    (0..2).for_each(|member| cluster.supervise(member));
    voters_once_serving(&source, &["m0", "m1"]).await;
    cluster.run(2).await;
    assert_eq!(voters_once_serving(&source, &NAMES).await, 3);
}

#[tokio::test]
async fn a_member_that_was_replaced_stays_out_of_an_empty_ledger() {
    let (mut cluster, _) = ledger_with_a_key::<3>().await;
    let old = cluster.members[2].clone();
    let note = old.data_dir.join("served-as");
    eventually(async || note.exists().then_some(())).await;
    let source = replace_last_machine(&mut cluster);
    cluster.kill_all();
    // It has served for longer than the new ledger will.
    let id = fs::read_to_string(&note).unwrap().split(' ').next().unwrap().to_owned();
    fs::write(&note, format!("{id} 100 100000 0\n")).unwrap();
    for member in [0, 1] {
        cluster.members[member].members = cluster.members[2].members.clone();
        fs::remove_dir_all(&cluster.members[member].data_dir).unwrap();
        fs::remove_file(cluster.members[member].identity.join(FORMED_FILE)).unwrap();
    }
    cluster.run_all().await;
    cluster.kill(2);
    voters_once_serving(&source, &["m0", "m1"]).await;

    let successor = std::mem::replace(&mut cluster.members[2], old);
    assert!(cluster.refusal(2).await.contains("has been replaced"));
    cluster.members[2] = successor;
    cluster.run(2).await;
    assert_eq!(voters_once_serving(&source, &NAMES).await, 3);
}

#[tokio::test]
async fn a_member_makes_way_for_two_whose_disks_are_from_an_earlier_membership() {
    let (mut cluster, source) = ledger_with_a_key::<3>().await;
    let restore = copy_two(&mut cluster).await;
    for member in [0, 1] {
        cluster.kill(member);
        fs::remove_dir_all(&cluster.members[member].data_dir).unwrap();
        cluster.run(member).await;
        voters_once_serving(&source, &NAMES).await;
    }
    (0..2).for_each(|member| cluster.kill(member));
    restore();
    (0..2).for_each(|member| cluster.supervise(member));
    assert_eq!(value(&source, "key").await, "the true value");
    assert_eq!(voters_once_serving(&source, &NAMES).await, 3);
}

/// Leaves the first two stopped, on disks from a history that the third's has branched off from.
async fn two_restored_from_another_branch() -> (Cluster, Etcd) {
    let (mut cluster, source) = ledger_with_a_key::<3>().await;
    let pair = |it: usize, tag| {
        (cluster.members[it].data_dir.clone(), cluster.scratch(&format!("{tag}-{it}")))
    };
    let (root, branch) = (ALL.map(|it| pair(it, "root")), [0, 1].map(|it| pair(it, "branch")));
    // So that the notes have all marks so far.
    for note in root.iter().map(|(disk, _)| disk.join("served-as")) {
        fs::remove_file(&note).unwrap();
        eventually(async || note.exists().then_some(())).await;
    }
    cluster.kill_all();
    root.iter().for_each(|(disk, copy)| copy_folder(disk, copy));
    // A start without a majority leaves a mark of its own.
    let branch_off = async |cluster: &mut Cluster, writes| {
        let notes = root.each_ref().map(|(disk, copy)| {
            copy_folder(copy, disk);
            disk.join("served-as")
        });
        let note = |member: usize| {
            let text = fs::read_to_string(&notes[member]).unwrap();
            let [_, _, revision, marks] = Vec::from_iter(text.split_whitespace())[..] else {
                panic!("{text}")
            };
            (revision.parse::<u64>().unwrap(), marks.to_owned())
        };
        let before = ALL.map(|member| note(member).1);
        cluster.run_all().await;
        let is_marked = |member| !before.contains(&note(member).1);
        eventually(async || ALL.into_iter().all(is_marked).then_some(())).await;
        for _ in 0..writes {
            ask(&source, async |ledger| ledger.commit(put("filler", "")).await.ok()).await;
        }
    };
    branch_off(&mut cluster, 0).await;
    cluster.kill_all();
    branch.iter().for_each(|(disk, copy)| copy_folder(disk, copy));
    branch_off(&mut cluster, 50).await;
    voters_once_serving(&source, &NAMES).await;
    (0..2).for_each(|member| cluster.kill(member));
    branch.iter().for_each(|(disk, copy)| copy_folder(copy, disk));
    (cluster, source)
}

/// Starts the first two. Whether the third's log then spoils theirs depends on the terms in both.
async fn check_that_two_start_without_the_third(cluster: &mut Cluster) {
    let third = cluster.pid(2);
    (0..2).for_each(|member| cluster.supervise(member));
    eventually(async || cluster.pid(0).or(cluster.pid(1))).await;
    assert_ne!(cluster.pid(2), third, "a member runs beside one of another branch");
}

#[tokio::test]
async fn a_member_makes_way_for_two_whose_disks_are_from_another_branch() {
    let (mut cluster, source) = two_restored_from_another_branch().await;
    let marks = [0, 1].map(|member| cluster.mark_disk(member));
    check_that_two_start_without_the_third(&mut cluster).await;
    assert_eq!(voters_once_serving(&source, &NAMES).await, 3);
    assert_eq!(value(&source, "key").await, "the true value");
    assert!(marks.iter().all(|mark| mark.exists()));
}

#[tokio::test]
async fn a_member_of_another_branch_that_never_makes_way_does_not_delay_the_others_for_long() {
    let (mut cluster, _source) = two_restored_from_another_branch().await;
    cluster.retire_supervisor(2);
    let began = std::time::Instant::now();
    (0..2).for_each(|member| cluster.supervise(member));
    eventually(async || cluster.pid(0).or(cluster.pid(1))).await;
    let waited = began.elapsed();
    assert!(waited.as_secs() < 15, "a majority that agrees has waited for {waited:?}");
}

#[tokio::test]
async fn members_of_two_branches_that_start_together_keep_the_disks_of_the_majority() {
    let (mut cluster, source) = two_restored_from_another_branch().await;
    cluster.kill(2);
    let marks = ALL.map(|member| cluster.mark_disk(member));
    cluster.run_together();
    eventually(async || (!marks[2].exists()).then_some(())).await;
    assert_eq!(voters_once_serving(&source, &NAMES).await, 3);
    assert!(marks[0].exists() && marks[1].exists());
}

#[tokio::test]
async fn a_member_that_has_restarted_makes_way_for_two_whose_disks_are_from_another_branch() {
    let (mut cluster, source) = two_restored_from_another_branch().await;
    // It then answers no client until it has had a majority.
    cluster.kill(2);
    cluster.run(2).await;
    check_that_two_start_without_the_third(&mut cluster).await;
    assert_eq!(voters_once_serving(&source, &NAMES).await, 3);
}

/// etcd 3.4 holds no other transaction of the ledger to its quota.
fn deletion() -> Transaction {
    Transaction { conditions: Vec::new(), writes: vec![("filler".into(), None)] }
}

/// Fills the store of a lone member with old values, while its supervisor is away.
async fn full_store() -> (Cluster<1>, Arc<dyn Ledger>) {
    let mut cluster = Cluster::<1>::of_size().await;
    cluster.kill(0);
    cluster.install(0, "set -- \"$@\" --quota-backend-bytes=4194304");
    cluster.run_all().await;
    let ledger = cluster.open().await;
    write(&cluster, "key", "the true value").await;
    assert!(!ledger.condition().has_alarm);
    cluster.retire_supervisor(0);
    let is_full = |error: stillpoint_ledger::LedgerError| error.to_string().contains("space");
    let fill = async || {
        _ = ledger.commit(put("filler", &"x".repeat(200_000))).await;
        ledger.commit(deletion()).await.err()
    };
    eventually(async || is_full(fill().await?).then_some(())).await;
    (cluster, ledger)
}

#[tokio::test]
async fn a_store_that_is_full_of_old_values_is_made_to_take_writes_again() {
    let (mut cluster, _) = full_store().await;
    let source = Etcd::connect(&cluster.config()).unwrap();
    cluster.kill(0);
    cluster.run(0).await;
    write(&cluster, "after", "").await;
    eventually(async || source.open().await.ok()?.commit(deletion()).await.ok()).await;
    assert_eq!(value(&source, "key").await, "the true value");
}

#[tokio::test]
async fn controllers_see_the_alarm_of_a_full_store() {
    let (_cluster, ledger) = full_store().await;
    eventually(async || ledger.condition().has_alarm.then_some(())).await;
}

#[tokio::test]
async fn a_controller_that_starts_under_a_space_alarm_does_what_the_others_can() {
    let (cluster, running) = full_store().await;
    // Only some versions of etcd let the ledger's writes through.
    if running.commit(put("before", "")).await.is_ok() {
        drop(running);
        write(&cluster, "after", "").await;
    }
}

#[tokio::test]
async fn a_new_machine_at_an_old_address_that_takes_itself_for_a_founder_casts_doubt() {
    let (mut cluster, _) = ledger_with_a_key::<3>().await;
    let leader = cluster.leader().await;
    let (frozen, replaced) = ((leader + 1) % 3, (leader + 2) % 3);
    let note = cluster.members[replaced].data_dir.join("served-as");
    let marks = async || Some(fs::read_to_string(&note).ok()?.split(' ').next_back()?.to_owned());
    let before = eventually(marks).await;
    cluster.retire_supervisor(frozen);
    cluster.signal(frozen, Signal::STOP);
    cluster.kill(leader);
    cluster.kill(replaced);
    fs::remove_dir_all(&cluster.members[replaced].data_dir).unwrap();
    fs::remove_file(cluster.members[replaced].identity.join(FORMED_FILE)).unwrap();
    cluster.run(replaced).await;
    // By then its etcd has given up asking the others whether it has run before.
    let log = cluster.members[replaced].data_dir.join("etcd/member/wal");
    eventually(async || log.exists().then_some(())).await;
    cluster.signal(frozen, Signal::CONT);
    eventually(async || marks().await.filter(|marks| *marks != before)).await;
}

#[tokio::test]
async fn a_watch_that_etcd_refuses_is_named_as_the_trouble() {
    let mut cluster = Cluster::<1>::of_size().await;
    cluster.kill(0);
    cluster.install(0, "set -- \"$@\" --enable-grpc-gateway=true");
    cluster.run_all().await;
    let ledger = cluster.open().await;
    // From "stillpoint" up to "stillpoinu".
    let own_keys = r#""permType": 2, "key": "c3RpbGxwb2ludA==", "range_end": "c3RpbGxwb2ludQ==""#;
    for (call, body) in [
        ("role/add", r#""name": "root""#),
        ("user/add", r#""name": "root", "password": "unused""#),
        ("user/grant", r#""user": "root", "role": "root""#),
        ("role/add", r#""name": "narrow""#),
        ("role/grant", &format!(r#""name": "narrow", "perm": {{{own_keys}}}"#)),
        ("user/add", r#""name": "controller", "password": "unused""#),
        ("user/grant", r#""user": "controller", "role": "narrow""#),
        ("enable", ""),
    ] {
        let reply = cluster.curl(0, &format!("v3/auth/{call}"), &["-d", &format!("{{{body}}}")]);
        assert!(reply.starts_with(r#"{"header""#), "{call}: {reply}");
    }
    let mut watch = ledger.watch(ledger.revision().await.unwrap());
    let is_named =
        async || ledger.condition().trouble.filter(|it| it.contains("permission denied"));
    tokio::select! {
        change = watch.next() => panic!("the watch gave {change:?}"),
        trouble = eventually(is_named) => assert!(trouble.contains("watch"), "{trouble}"),
    }
}

#[tokio::test]
async fn the_space_alarm_of_a_member_that_is_gone_ends() {
    let mut cluster = Cluster::<1>::of_size().await;
    cluster.kill(0);
    cluster.install(0, "set -- \"$@\" --enable-grpc-gateway=true");
    cluster.run_all().await;
    let alarms = |body| cluster.curl(0, "v3/maintenance/alarm", &["-d", body]);
    let raised = alarms(r#"{"action": "ACTIVATE", "memberID": "7", "alarm": "NOSPACE"}"#);
    assert!(raised.contains("NOSPACE"), "{raised}");
    let has_ended = |list: String| {
        list.starts_with('{') && !list.contains("error") && !list.contains("NOSPACE")
    };
    eventually(async || has_ended(alarms("{}")).then_some(())).await;
}
