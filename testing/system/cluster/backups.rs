//! Snapshots as a backup job uses them: fetched, and restored as new guests.

use std::os::unix::fs::PermissionsExt;

use futures_util::TryStreamExt;

use crate::harness::*;

#[tokio::test]
async fn a_snapshot_taken_during_a_move_is_fetched_whole_and_restored() {
    let lab = Lab::with(|config| config.link = unit("100Mbit")).await;
    lab.create(full("vm", "16MiB")).await;
    let migration = lab.start_copying(moving("vm", B)).await;
    let snapshot = lab.api.take_snapshot("vm", Once::default()).await.unwrap();
    lab.assert_commits(&migration).await;

    let dir = scratch();
    let fetch = format!("snapshot fetch {} --output vm.snapshot", snapshot.id);
    run(lab.command(&fetch).current_dir(&dir)).await.done();
    let (copy, original) = (dir.path().join("vm.snapshot"), std::fs::read(&snapshot.path).unwrap());
    assert!(std::fs::read(&copy).unwrap() == original);
    for file in [copy, snapshot.path.into()] {
        assert_eq!(file.metadata().unwrap().permissions().mode() & 0o077, 0, "{file:?}");
    }

    lab.cli(&format!("snapshot restore {} --name twin --state paused", snapshot.id)).await.done();
    assert_eq!(lab.checksum("twin").await, snapshot.checksum);
    lab.resume("twin", lab.show("twin").await.holds[0].epoch).await;
    lab.assert_runs("twin").await;
}

#[tokio::test]
async fn a_repeated_restore_finds_its_guest_without_the_snapshot_or_its_host() {
    let lab = Lab::start().await;
    lab.create(small("vm")).await;
    let snapshot = lab.api.take_snapshot("vm", Once::default()).await.unwrap();
    let restore = async |name: &str, request_id: &str| {
        let (name, request_id) = (name.into(), Some(request_id.into()));
        let restored = lab.api.restore(&snapshot.id, Restore { name, state: None, request_id });
        restored.await.map(|guest| (guest.id, guest.host))
    };
    let (id, _) = restore("twin", "first").await.unwrap();
    let later = lab.api.take_snapshot("vm", Once::default()).await.unwrap();
    let same = Restore { name: "twin".into(), state: None, request_id: Some("first".into()) };
    refused(lab.api.restore(&later.id, same).await, Code::Invalid);
    lab.api.delete_snapshot(&snapshot.id).await.unwrap();
    assert_eq!(restore("twin", "first").await.unwrap(), (id.clone(), A.into()));
    refused(restore("other", "first").await, Code::Invalid);
    refused(restore("other", "second").await, Code::NotFound);

    lab.move_to("twin", B).await;
    let _down = lab.fault(FaultKind::Kill, A).await;
    assert_eq!(restore("twin", "first").await.unwrap(), (id, B.into()));
}

#[tokio::test]
async fn a_host_serves_a_whole_backup_with_no_controller() {
    let lab = Lab::start().await;
    lab.create(small("vm")).await;
    let _down = lab.fault(FaultKind::Kill, CONTROLLER).await;
    let host = lab.host_client(A).unwrap();
    let snapshot = host.take_snapshot("vm", Once::default()).await.unwrap();
    let chunks: Vec<_> =
        host.snapshot_file(&snapshot.id).await.unwrap().try_collect().await.unwrap();
    assert!(chunks.concat() == std::fs::read(&snapshot.path).unwrap());
    host.delete_snapshot(&snapshot.id).await.unwrap();
    for id in [&snapshot.id, "../notes.json"] {
        refused(host.snapshot_file(id).await.map(drop), Code::NotFound);
    }
}

#[tokio::test]
async fn a_file_that_is_cut_short_is_never_taken_for_a_backup() {
    let lab = Lab::start().await;
    lab.create(full("vm", "8MiB")).await;
    let snapshot = lab.api.take_snapshot("vm", Once::default()).await.unwrap();
    let file = std::fs::File::options().write(true).open(&snapshot.path).unwrap();
    file.set_len(snapshot.file_bytes / 2).unwrap();
    let dir = scratch();
    let fetch = format!("snapshot fetch {} --output vm.snapshot", snapshot.id);
    let fetched = run(lab.command(&fetch).current_dir(&dir)).await;
    assert!(fetched.code != 0 && fetched.stderr.contains("was not written"), "{fetched:?}");
    assert_eq!(dir.path().read_dir().unwrap().count(), 0);
    lab.cli(&format!("snapshot restore {} --name twin", snapshot.id))
        .await
        .assert_fails(2, "short");
    refused(lab.api.guest("twin").await, Code::NotFound);
}

#[tokio::test]
async fn a_fetched_file_is_restored_on_another_host_after_its_own_has_died() {
    let lab = Lab::start().await;
    lab.create(small("vm")).await;
    let snapshot = lab.api.take_snapshot("vm", Once::default()).await.unwrap();
    let id = format!("{B}.vm.1");
    let file = lab.node(B).unwrap().data_dir.join(format!("{id}.snapshot"));
    run(lab.command(&format!("snapshot fetch {} --output", snapshot.id)).arg(file)).await.done();
    let _dead = lab.fault(FaultKind::PowerOff, A).await;
    lab.bounce(FaultKind::Kill, B).await;

    lab.cli(&format!("snapshot restore {id} --name twin --state suspended")).await.done();
    assert_eq!(lab.checksum("twin").await, snapshot.checksum);
}

#[tokio::test]
async fn the_documented_backup_keeps_a_snapshot_that_it_could_not_fetch() {
    let page = include_str!("../../../docs/backup.md").split("## With the CLI").nth(1).unwrap();
    let (_, recipe) = page.split("```").nth(1).unwrap().split_once('\n').unwrap();
    let (lab, dir) = (Lab::start().await, scratch());
    lab.create(small("web")).await;
    std::os::unix::fs::symlink("/dev/full", dir.path().join("web.snapshot")).unwrap();
    // The only use of jq is to pick the id.
    let tools = format!(
        "stillpoint() {{ {PROGRAM} \"$@\"; }}; jq() {{ grep -o '{A}[.][0-9a-f]*[.][0-9]*' | sed -n 1p; }}"
    );
    let mut job = tokio::process::Command::new("bash");
    job.args(["-c", &format!("{tools}\n{recipe}")]).env("STILLPOINT_CONFIG", lab.lab_file());
    let ran = patiently("the job", job.current_dir(&dir).output()).await.unwrap();
    assert!(String::from_utf8_lossy(&ran.stderr).contains("was not written"), "{ran:?}");
    assert!(!ran.status.success(), "{ran:?}");
    assert_eq!(lab.api.snapshots(Filter::default()).await.unwrap().items.len(), 1);
}
