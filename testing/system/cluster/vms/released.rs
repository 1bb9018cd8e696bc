//! What release 0.5.0 has backed up is restored. `released/record-backups` made the files.

use std::fs;

use super::backups::qemu_img;
use crate::harness::*;
use crate::vm_copies::lab_for;

fn unpacked() -> tempfile::TempDir {
    let archive =
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/system/released/0.5.0/backups.tar.gz");
    let (dir, mut tar) = (scratch(), std::process::Command::new("tar"));
    assert!(tar.args(["-xzf", archive]).current_dir(&dir).status().unwrap().success());
    dir
}

#[tokio::test]
async fn a_chain_of_backups_verifies_and_restores() {
    let Some(lab) = lab_for("a released backup", |_| {}).await else { return };
    let dir = unpacked();
    let folder = dir.path().join("backups");
    run(lab.command("backup verify .").current_dir(&folder)).await.done();
    // This machine's QEMU may be older than the one that ran the VM.
    let flags = r#"--disks-in . --state stopped --vm {"machine_type":null}"#;
    run(lab.command(&format!("backup restore . --host {B} {flags}")).current_dir(&folder))
        .await
        .done();

    let files = fs::read_dir(&folder).unwrap().map(|it| it.unwrap().path());
    let latest = files.filter(|it| it.extension().is_some_and(|it| it == "qcow2")).max().unwrap();
    let restored = lab.local_folder(B).join(&lab.show("web").await.vm.unwrap().disks[0].path);
    qemu_img("compare -U", &[&latest, &restored]).await;
    lab.cli("guest start web").await.done();
}

#[tokio::test]
async fn a_snapshot_restores() {
    let (lab, dir) = (Lab::start().await, unpacked());
    let recorded = fs::read(dir.path().join("snapshot.json")).unwrap();
    let recorded: serde_json::Value = serde_json::from_slice(&recorded).unwrap();
    let id = format!("{B}.plain.1");
    let file = lab.node(B).unwrap().data_dir.join(format!("{id}.snapshot"));
    fs::copy(dir.path().join("plain.snapshot"), file).unwrap();
    lab.bounce(FaultKind::Kill, B).await;
    lab.cli(&format!("snapshot restore {id} --name twin --state suspended")).await.done();
    assert_eq!(serde_json::json!(lab.checksum("twin").await), recorded["checksum"]);
}
