//! A stopped VM starts from its present definition and files, and not from what its last QEMU had.

use std::fs;

use serde_json::json;

use super::*;
use crate::vm_copies::lab_for;
use crate::vm_files::{idle_image, on_disk, vm};

fn stopped(guest: NewGuest) -> NewGuest {
    NewGuest { state: Some(GuestState::Stopped), ..guest }
}

async fn try_to_move(lab: &Lab, to: &str) -> Ran {
    lab.cli(&format!("migrate g --to {to} --max-blackout 20s")).await
}

#[tokio::test]
async fn a_stopped_vm_neither_starts_nor_moves_with_a_folder_from_an_earlier_stay() {
    let Some(lab) = lab_for("a folder that goes back", |_| {}).await else { return };
    let disks = json!([{"path": "g.raw", "storage": "local", "size": "1MiB"}]);
    lab.create(stopped(vm("g", "16MiB", json!({"disks": disks})))).await;
    let (folder, old, current) = (lab.local_folder(A), scratch(), scratch());
    let copy = |from: &Path, to: &Path| {
        let mut cp = std::process::Command::new("cp");
        assert!(cp.arg("-aT").args([from, to]).status().unwrap().success());
    };
    copy(&folder, old.path());
    for host in [B, A] {
        try_to_move(&lab, host).await.done();
        lab.assert_tidy().await;
    }
    eventually("the disk has its name", async || Ok(fs::metadata(folder.join("g.raw"))?)).await;
    let away = lab.fault(FaultKind::Freeze, A).await;
    copy(&folder, current.path());
    copy(old.path(), &folder);
    lab.recover(away).await;
    for command in ["start", "reboot"] {
        lab.cli(&format!("guest {command} g")).await.assert_fails(3, "is older than");
    }
    try_to_move(&lab, C).await.assert_fails(1, "is older than");
    copy(current.path(), &folder);
    lab.cli("guest start g").await.done();
}

#[tokio::test]
async fn a_disk_that_is_taken_from_a_stopped_vm_is_free_for_another() {
    let Some(lab) = lab_for("a removed disk", |_| {}).await else { return };
    let [own, spare] = ["own", "spare"].map(|name| idle_image(&lab, name));
    lab.create(stopped(vm("g", "16MiB", json!({"disks": [{"path": own}, {"path": spare}]})))).await;
    lab.cli(&format!("guest set g --remove-disk {spare}")).await.done();
    lab.create(on_disk("h", &spare, false, None)).await;
}
