//! Members whose pasts differ: in the size of their files, or in the ids that they have had.

use std::fs;

use crate::cluster::*;
use crate::returns::copy_two;
use crate::supervisor::*;

const NAMES: [&str; 3] = ["m0", "m1", "m2"];

#[tokio::test]
async fn a_value_that_rots_on_the_only_member_with_a_large_file_is_found() {
    let (mut cluster, source) = ledger_with_a_key::<3>().await;
    cluster.kill_all();
    (1..3).for_each(|it| cluster.install(it, "set -- \"$@\" --enable-grpc-gateway=true"));
    cluster.run_all().await;
    let marks = ALL.map(|member| cluster.mark_disk(member));
    let large = "x".repeat(1_000_000);
    for value in [&*large; 20].into_iter().chain([""]) {
        write(&cluster, "large", value).await;
    }
    let revision = ask(&source, async |ledger| ledger.revision().await.ok()).await;
    let compaction = format!(r#"{{"revision": {revision}, "physical": true}}"#);
    cluster.curl(1, "v3/kv/compaction", &["-d", &compaction]);
    for member in 1..3 {
        let file = cluster.members[member].data_dir.join("etcd/member/snap/db");
        let shrink = async || {
            cluster.curl(member, "v3/maintenance/defragment", &["-d", "{}"]);
            (file.metadata().ok()?.len() < 8 << 20).then_some(())
        };
        eventually(shrink).await;
    }
    falsify_first(&mut cluster).await;
    cluster.run(0).await;
    eventually(async || (!marks[0].exists()).then_some(())).await;
    assert_eq!(voters_once_serving(&source, &NAMES).await, 3);
    assert!(marks[1].exists() && marks[2].exists());
}

#[tokio::test]
async fn a_new_member_rejoins_others_that_know_its_predecessor_by_an_earlier_id() {
    let (mut cluster, source) = ledger_with_a_key::<3>().await;
    let restore = copy_two(&mut cluster).await;
    cluster.kill(2);
    fs::remove_dir_all(&cluster.members[2].data_dir).unwrap();
    cluster.run(2).await;
    voters_once_serving(&source, &NAMES).await;
    for _ in 0..20 {
        write(&cluster, "later", "").await;
    }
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
async fn a_new_member_rejoins_others_that_are_restored_from_before_two_replacements() {
    let (mut cluster, mut source) = ledger_with_a_key::<3>().await;
    let restore = copy_two(&mut cluster).await;
    for _ in 0..2 {
        for _ in 0..20 {
            write(&cluster, "later", "").await;
        }
        source = replace_last_machine(&mut cluster);
        cluster.run(2).await;
        voters_once_serving(&source, &NAMES).await;
        let note = cluster.members[2].data_dir.join("served-as");
        eventually(async || note.exists().then_some(())).await;
    }
    cluster.kill_all();
    restore();
    (0..2).for_each(|member| cluster.supervise(member));
    voters_once_serving(&source, &["m0", "m1"]).await;
    cluster.run(2).await;
    assert_eq!(voters_once_serving(&source, &NAMES).await, 3);
}

#[tokio::test]
async fn a_member_that_died_under_its_space_alarm_is_replaced_and_the_alarm_ends() {
    let (mut cluster, _) = ledger_with_a_key::<3>().await;
    cluster.kill_all();
    (0..3).for_each(|it| cluster.install(it, "set -- \"$@\" --enable-grpc-gateway=true"));
    cluster.run_all().await;
    let status = cluster.curl(2, "v3/maintenance/status", &["-d", "{}"]);
    let id = status.split("member_id\":\"").nth(1).unwrap().split('"').next().unwrap();
    let source = replace_last_machine(&mut cluster);
    let raise = format!(r#"{{"action": "ACTIVATE", "memberID": "{id}", "alarm": "NOSPACE"}}"#);
    let raise = || cluster.curl(0, "v3/maintenance/alarm", &["-d", &raise]);
    eventually(async || raise().contains("NOSPACE").then_some(())).await;
    cluster.run(2).await;
    assert_eq!(voters_once_serving(&source, &NAMES).await, 3);
    let has_none = |status: String| status.contains("header") && !status.contains("NOSPACE");
    let status = || cluster.curl(0, "v3/maintenance/status", &["-d", "{}"]);
    eventually(async || has_none(status()).then_some(())).await;
}

#[tokio::test]
async fn a_replaced_member_stays_out_of_an_empty_ledger_that_has_its_predecessors_address() {
    let (mut cluster, first_source) = ledger_with_a_key::<3>().await;
    let successor = cluster.members[2].clone();
    let source = replace_last_machine(&mut cluster);
    cluster.run(2).await;
    voters_once_serving(&source, &NAMES).await;
    let [note, predecessors] =
        ["served-as", "replaced"].map(|it| cluster.members[2].data_dir.join(it));
    eventually(async || note.exists().then_some(())).await;
    cluster.kill_all();
    // It has served for longer than the new ledger will.
    let id = fs::read_to_string(&note).unwrap().split(' ').next().unwrap().to_owned();
    fs::write(&note, format!("{id} 100 100000 0\n")).unwrap();

    let replaced = std::mem::replace(&mut cluster.members[2], successor);
    for member in &cluster.members {
        fs::remove_dir_all(&member.data_dir).unwrap();
        fs::remove_file(member.identity.join(stillpoint_etcd::FORMED_FILE)).unwrap();
    }
    cluster.run_all().await;
    eventually(async || cluster.members[0].data_dir.join("served-as").exists().then_some(())).await;
    cluster.kill(2);
    voters_once_serving(&first_source, &["m0", "m1"]).await;
    cluster.members[2] = replaced;
    cluster.supervise(2);
    // It forgets those when it finds itself replaced.
    eventually(async || (cluster.pid(2).is_some() || !predecessors.exists()).then_some(())).await;
    assert!(cluster.pid(2).is_none(), "it has taken its successor's seat");
}

/// `journal/limit-etcd-can-forget.md`
#[tokio::test]
#[should_panic(expected = "an acknowledged write is lost")]
async fn a_write_outlasts_an_old_disk_beside_a_dead_member_and_one_that_lags() {
    let (mut cluster, source) = ledger_with_a_key::<3>().await;
    let (disk, copy) = (cluster.members[1].data_dir.clone(), cluster.scratch("old"));
    cluster.kill_all();
    copy_folder(&disk, &copy);
    (0..2).for_each(|member| cluster.supervise(member));
    write(&cluster, "key", "a later value").await;
    cluster.kill_all();
    copy_folder(&copy, &disk);
    (1..3).for_each(|member| cluster.supervise(member));
    assert_eq!(value(&source, "key").await, "a later value", "an acknowledged write is lost");
}
