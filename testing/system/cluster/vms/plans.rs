//! Dry runs, deadlines and windows, for VMs whose needs are more than their memory.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use anyhow::ensure;
use serde_json::{Value, json};

use super::*;
use crate::vm_copies::lab_for;
use crate::vm_files::{idle_image, vm};

fn image(path: &str) -> Value {
    json!({"path": path, "storage": "local", "format": "qcow2", "size": "8MiB"})
}

fn clone_of(base: &str, size: &str) -> NewGuest {
    let mut disk = image("g.qcow2");
    (disk["backing"], disk["size"]) = (json!([{"path": base}]), size.into());
    vm("g", "16MiB", json!({"disks": [disk]}))
}

fn stopped(lab: &Lab, memory: &str, compare_memory: bool) -> NewGuest {
    let disks = json!([{"path": idle_image(lab, "disk")}]);
    let guest = vm("g", memory, json!({"disks": disks, "compare_memory": compare_memory}));
    NewGuest { state: Some(GuestState::Stopped), ..guest }
}

async fn dry_run(lab: &Lab) -> Drain {
    let order = NewDrain { hosts: vec![A.into()], dry_run: true, ..NewDrain::default() };
    lab.api.start_drain(order).await.unwrap()
}

async fn assert_dry_run_names(lab: &Lab, cause: &str) {
    let blockers = dry_run(lab).await.blockers;
    assert!(blockers.iter().any(|it| it.reason.contains(cause)), "{cause}: {blockers:?}");
}

#[tokio::test]
async fn a_dry_run_names_the_local_files_that_would_stop_a_move() {
    let Some(lab) = lab_for("a dry run", |config| config.hosts = 2).await else { return };
    let [here, there] = [A, B].map(|host| lab.local_folder(host));
    fs::write(here.join("base"), [1; 4096]).unwrap();
    lab.create(NewGuest { state: Some(GuestState::Stopped), ..clone_of("base", "8MiB") }).await;
    for name in ["g.qcow2", "base"] {
        fs::write(there.join(name), [2; 4096]).unwrap();
        assert_dry_run_names(&lab, name).await;
        fs::remove_file(there.join(name)).unwrap();
    }
    fs::write(there.join("base"), [1; 4096]).unwrap();
    assert_eq!(dry_run(&lab).await.blockers, []);
    let mut snapshot = Command::new("qemu-img");
    assert!(
        snapshot
            .args(["snapshot", "-c", "s"])
            .arg(here.join("g.qcow2"))
            .status()
            .unwrap()
            .success()
    );
    assert_dry_run_names(&lab, "internal snapshots").await;
}

#[tokio::test]
async fn a_dry_run_only_doubts_a_file_that_a_hook_may_bring() {
    let folder = tempfile::tempdir().unwrap();
    let hook = folder.path().join("hook");
    fs::write(&hook, "#!/bin/sh\n").unwrap();
    fs::set_permissions(&hook, fs::Permissions::from_mode(0o700)).unwrap();
    let name = |config: &mut LabConfig| config.env.push(("STILLPOINT_VM_HOOK", hook.into()));
    let Some(lab) = lab_for("a dry run", name).await else { return };
    let guest = lab.create(stopped(&lab, "16MiB", false)).await;
    fs::remove_file(&guest.vm.unwrap().disks[0].path).unwrap();
    let found = dry_run(&lab).await;
    assert!(found.blockers.is_empty() && found.doubts.concat().contains("hook"), "{found:?}");
}

#[tokio::test]
async fn a_clones_deadline_has_time_for_its_base() {
    let slow = |config: &mut LabConfig| config.link = unit("100KiB/s");
    let Some(lab) = lab_for("a clone's deadline", slow).await else { return };
    fs::write(lab.local_folder(A).join("base"), vec![1; 30_000 << 10]).unwrap();
    lab.create(clone_of("base", "32MiB")).await;
    lab.create(vm("plain", "16MiB", json!({"disks": [image("plain.qcow2")]}))).await;
    let for_memory = lab.api.migrate(moving("plain", C)).await.unwrap().deadline_s;
    eventually("the deadline allows for the base", async || {
        let migration = lab.api.migrate(moving("g", B)).await?;
        lab.api.cancel_migration(&migration.id).await?;
        ensure!(migration.deadline_s > 2.0 * for_memory, "{migration:?}");
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_stopped_vm_moves_whatever_the_blackout_limit() {
    let Some(lab) = lab_for("a stopped VM", |_| {}).await else { return };
    lab.create(stopped(&lab, "64MiB", true)).await;
    let order = NewMigration { max_blackout: Some(unit("1ms")), ..moving("g", B) };
    let moved = lab.assert_commits(&lab.api.migrate(order).await.unwrap().id).await;
    assert!(!moved.progress.overran, "{moved:?}");
}

#[tokio::test]
async fn a_forecast_leaves_out_a_stopped_vms_memory() {
    let slow = |config: &mut LabConfig| config.link = unit("100KiB/s");
    let Some(lab) = lab_for("a forecast", slow).await else { return };
    lab.create(stopped(&lab, "128MiB", false)).await;
    let until_forecast = async |is_short: bool| {
        eventually("it counts only memory that is sent", async || {
            let found = dry_run(&lab).await;
            ensure!((found.time_left_s.unwrap() < 300.0) == is_short, "{found:?}");
            Ok(())
        })
        .await
    };
    until_forecast(true).await;
    lab.cli("guest start g").await.done();
    until_forecast(false).await;
    lab.cli("guest shutdown g --force --timeout 0s").await.done();
    until_forecast(true).await;
    let until = Some(Until::Text("5m".into()));
    let id = lab.roll(NewRollout { until, ..crate::rollouts::rolling(&[A]) }).await;
    assert_eq!(lab.patch_next(&id).await, A);
}

#[tokio::test]
async fn a_clone_that_has_zeroed_its_disk_moves_at_once() {
    let Some(lab) = lab_for("a clone", |_| {}).await else { return };
    let edit = |host: &str, commands: Vec<String>| {
        let mut tool = Command::new("qemu-io");
        tool.args(commands.iter().flat_map(|it| ["-c", it])).args(["-t", "unsafe"]);
        let ran = tool.arg(lab.local_folder(host).join("g.qcow2")).output().unwrap();
        assert!(ran.status.success() && ran.stdout.is_empty(), "{ran:?}");
    };
    fs::write(lab.local_folder(A).join("base"), vec![1; 1 << 20]).unwrap();
    lab.create(NewGuest { state: Some(GuestState::Stopped), ..clone_of("base", "512GiB") }).await;
    let discards = (0..512).map(|at| format!("discard -q {at}G 1G"));
    edit(A, discards.chain(["write -q -P 7 1016k 16k".into()]).collect());
    let order = NewMigration { deadline: Some(unit("20s")), ..moving("g", B) };
    lab.assert_commits(&lab.api.migrate(order).await.unwrap().id).await;
    super::power::until_off(&lab).await;
    edit(B, vec!["read -q -P 0 0 1016k".into(), "read -q -P 7 1016k 16k".into()]);
}

#[tokio::test]
async fn a_rebalances_dry_run_names_a_file_that_would_stop_a_move() {
    let small = |config: &mut LabConfig| (config.hosts, config.host_memory) = (2, unit("64MiB"));
    let Some(lab) = lab_for("a dry run", small).await else { return };
    for name in ["g", "h"] {
        let guest = vm(name, "16MiB", json!({"disks": [image(name)]}));
        lab.create(NewGuest { state: Some(GuestState::Stopped), ..guest }).await;
    }
    let line = format!("rebalance {A} {B} --dry-run");
    lab.cli(&line).await.done();
    for name in ["g", "h"] {
        fs::write(lab.local_folder(B).join(name), [2; 4096]).unwrap();
    }
    let ran = lab.cli(&line).await;
    ran.assert_fails(1, "would give up");
    assert!(ran.stdout.contains(&format!("{B} would refuse")), "{ran:?}");
}
