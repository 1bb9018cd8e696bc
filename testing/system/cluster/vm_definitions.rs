//! VMs whose definitions are near their limit in bytes.

use std::fs::File;

use serde_json::json;

use crate::harness::*;
use crate::recovery::{lose_in_a_move, recover};
use crate::vm_copies::lab_for;
use crate::vm_files::{path, vm};

/// Each disk adds about 4 KiB, since JSON takes six bytes for a control character.
fn clones(lab: &Lab, count: u32) -> NewGuest {
    let long = |name: &str| path(lab, &format!("{name}{}", "\u{1}".repeat(130)));
    let mut backing = Vec::new();
    for number in 0..4 {
        let base = long(&format!("base-{number}"));
        if !std::fs::exists(&base).unwrap() {
            let mut create = std::process::Command::new("qemu-img");
            create.args(["create", "-qf", "qcow2"]);
            if number > 0 {
                create.args(["-F", "qcow2", "-b", &long(&format!("base-{}", number - 1))]);
            }
            assert!(create.args([&base, "1M"]).status().unwrap().success());
        }
        backing.insert(0, json!({"path": base, "format": "qcow2"}));
    }
    let disk = |number| {
        let path = long(&format!("disk-{number}"));
        json!({"path": path, "format": "qcow2", "size": "1MiB", "backing": backing})
    };
    vm("g", "32MiB", json!({"disks": Vec::from_iter((0..count).map(disk))}))
}

#[tokio::test]
async fn a_definition_past_the_limit_is_refused_and_one_below_it_is_recovered_from_a_last_copy() {
    let Some(lab) = lab_for("a large definition", |_| {}).await else { return };
    let refusal = refused(lab.api.create_guest(clones(&lab, 32)).await, Code::Invalid);
    assert!(refusal.detail.contains("at most 98304 bytes"), "{refusal}");

    let created = lab.create(clones(&lab, 18)).await;
    assert!(created.vm.unwrap().describe().len() > 64 << 10);
    lose_in_a_move(&lab).await;
    recover(&lab, Recover::default()).await.unwrap();
    lab.assert_at("g", A, GuestState::Running).await;
}

#[tokio::test]
async fn the_backup_of_a_vm_with_a_large_definition_is_restored() {
    let Some(lab) = lab_for("a large definition", |_| {}).await else { return };
    let disk = |number: u32| {
        let path = path(&lab, &format!("disk-{number}"));
        File::create(&path).unwrap().set_len(1 << 20).unwrap();
        json!({"path": path})
    };
    lab.create(vm("g", "32MiB", json!({"disks": Vec::from_iter((0..32).map(disk))}))).await;
    let (dir, place) = (scratch(), path(&lab, &"\u{1}".repeat(90)));
    std::fs::create_dir(&place).unwrap();
    let folder = dir.path().display();
    lab.cli(&format!("backup take g {folder}")).await.done();
    let restore = format!("backup restore {folder} --host {B} --name copy --disks-in {place}");
    lab.cli(&restore).await.done();
    assert!(lab.show("copy").await.vm.unwrap().describe().len() > 16 << 10);
}
