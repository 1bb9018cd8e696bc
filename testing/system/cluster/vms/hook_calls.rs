//! The order of a hook's calls, and what they name, through changes, successors and a sick log.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use anyhow::ensure;
use serde_json::json;
use tempfile::TempDir;

use super::*;
use crate::vm_copies::lab_for;
use crate::vm_files::{on_disk, path, vm};

/// Maps each volume by making its file. Its cleanup is slow, and it waits while a `gate` exists.
const HOOK: &str = r#"#!/bin/sh
[ $1 = prepare ] || sleep 1
while [ -e "${0%/*}/gate" ]; do touch "${0%/*}/waits"; sleep 0.05; done
for volume in $(echo "$STILLPOINT_VM" | grep -o '/[^"]*\.vol'); do
    if [ $1 = prepare ]; then truncate -s '>1M' $volume; else rm -f $volume; fi
done
echo $1 >>"${0%/*}/calls"
"#;

pub async fn lab_with_hook() -> Option<(Lab, TempDir)> {
    let folder = tempfile::tempdir().unwrap();
    let program = folder.path().join("hook");
    fs::write(&program, HOOK).unwrap();
    fs::set_permissions(&program, fs::Permissions::from_mode(0o700)).unwrap();
    let name = |config: &mut LabConfig| config.env.push(("STILLPOINT_VM_HOOK", program.into()));
    Some((lab_for("a hook's calls", name).await?, folder))
}

async fn until_mapped(lab: &Lab, expected: [bool; 2]) {
    eventually("just those volumes are mapped", async || {
        let mapped = ["root.vol", "data.vol"].map(|name| Path::new(&path(lab, name)).exists());
        ensure!(mapped == expected, "{mapped:?}");
        Ok(())
    })
    .await;
}

async fn create_stopped(lab: &Lab, volumes: &[&str]) {
    let disks = Vec::from_iter(volumes.iter().map(|name| json!({"path": path(lab, name)})));
    let guest = vm("g", "16MiB", json!({"disks": disks}));
    lab.create(NewGuest { state: Some(GuestState::Stopped), ..guest }).await;
}

#[tokio::test]
async fn a_change_maps_the_volume_that_it_adds_and_unmaps_the_one_that_it_removes() {
    let Some((lab, _hook)) = lab_with_hook().await else { return };
    create_stopped(&lab, &["root.vol"]).await;
    lab.cli(&format!("guest set g --add-disk {}", path(&lab, "data.vol"))).await.done();
    lab.cli(&format!("guest set g --remove-disk {}", path(&lab, "root.vol"))).await.done();
    until_mapped(&lab, [false, true]).await;
}

#[tokio::test]
async fn the_last_cleanup_names_a_volume_whose_removal_was_refused() {
    let Some((lab, _hook)) = lab_with_hook().await else { return };
    create_stopped(&lab, &["root.vol", "data.vol"]).await;
    let (root, data) = (path(&lab, "root.vol"), path(&lab, "data.vol"));
    let change = format!("guest set g --remove-disk {data} --grow-disk {root}=512KiB");
    lab.cli(&change).await.assert_fails(2, "cannot shrink");
    lab.api.delete_guest("g").await.unwrap();
    until_mapped(&lab, [false, false]).await;
}

#[tokio::test]
async fn a_prepare_waits_for_another_vms_cleanup_of_the_same_volume() {
    let Some((lab, hook)) = lab_with_hook().await else { return };
    create_stopped(&lab, &["root.vol"]).await;
    lab.api.delete_guest("g").await.unwrap();
    lab.create(on_disk("h", &path(&lab, "root.vol"), false, None)).await;
    let calls = fs::read_to_string(hook.path().join("calls")).unwrap();
    assert_eq!(calls, "prepare\ncleanup\nprepare\n");
}

#[tokio::test]
async fn a_hook_is_called_although_its_log_fails_or_hangs() {
    for hangs in [false, true] {
        let Some((lab, _hook)) = lab_with_hook().await else { return };
        create_stopped(&lab, &["root.vol"]).await;
        let log = lab.node(A).unwrap().data_dir.join("vm-hook.log");
        fs::remove_file(&log).unwrap();
        match hangs {
            true => rustix::fs::mkfifoat(rustix::fs::CWD, &log, rustix::fs::Mode::RWXU).unwrap(),
            false => fs::create_dir(&log).unwrap(),
        }
        lab.cli("guest start g").await.done();
        lab.api.delete_guest("g").await.unwrap();
        until_mapped(&lab, [false, false]).await;
        // Frees those that still wait for it.
        drop(fs::File::options().read(true).write(true).open(log));
    }
}

#[tokio::test]
async fn a_cleanup_follows_although_its_keeper_was_killed_too() {
    let Some((lab, _hook)) = lab_with_hook().await else { return };
    lab.create(on_disk("g", &path(&lab, "root.vol"), false, None)).await;
    let supervisor = lab.process_of("g").await;
    let children = supervisor.children();
    supervisor.signal(rustix::process::Signal::STOP);
    children.iter().chain([&supervisor]).for_each(|it| it.signal(rustix::process::Signal::KILL));
    until_mapped(&lab, [false, false]).await;
}
