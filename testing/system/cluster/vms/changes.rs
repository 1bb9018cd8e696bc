//! A stopped VM gets another size, and other disks.

use anyhow::ensure;
use stillpoint_api::{DiskFormat, Storage, VmDisk};

use super::power::{lab_with_vm, qemus_of, until_off};
use super::*;
use crate::vm_copies::{lab_for, linux};
use crate::vm_files::{idle_image, on_disk, path};

async fn listed_memory(api: &stillpoint_http::Client) -> anyhow::Result<Vec<u64>> {
    let guests = api.guests(Default::default()).await?.items;
    Ok(guests.iter().map(|guest| guest.memory_bytes >> 20).collect())
}

#[tokio::test]
async fn a_stopped_vm_gets_more_memory_and_disk_and_keeps_them_through_a_move_and_a_power_cut() {
    let Some(lab) = lab_for("a VM's change", |_| {}).await else { return };
    let mut vm = lab.define_vm("g", "data_mib=8 data_kib_s=256").unwrap();
    let (path, size, format) = ("g.data".into(), Some(unit("16MiB")), DiskFormat::Qcow2);
    vm.disks.push(VmDisk { path, size, format, storage: Storage::Local, ..VmDisk::default() });
    let first = vm.disks[0].path.clone();
    lab.create(linux(vm)).await;
    status_once(&lab, "g", |status| status.flushed > 2).await;
    lab.cli("guest set g --memory 160MiB").await.assert_fails(2, "shut it down first");
    lab.cli("guest shutdown g").await.done();
    let (before, history) = (until_off(&lab).await, lab.api.history("g").await.unwrap());
    for (flags, code, cause) in [
        ("--grow-disk g.data=8MiB --memory 160MiB".into(), 2, "cannot shrink"),
        (format!("--add-disk {first}.absent"), 2, "No such file"),
        ("--add-disk local:more,size=1MiB".into(), 2, "local disks can grow"),
        ("--memory 1TiB".into(), 3, "free"),
        ("--vcpus 65".into(), 2, "1 to 64"),
    ] {
        lab.cli(&format!("guest set g {flags} --label a=b")).await.assert_fails(code, cause);
    }
    let unchanged = lab.show("g").await;
    assert_eq!((&unchanged.vm, unchanged.memory_bytes), (&before.vm, before.memory_bytes));
    assert!(unchanged.rules.labels.is_empty());

    let set = format!(
        "guest set g --memory 160MiB --vcpus 2 --grow-disk g.data=32MiB --grow-disk {first}=2MiB \
         --add-disk {first}.new,size=4MiB --request-id once"
    );
    lab.cli(&set).await.done();
    lab.cli("guest set g --memory 192MiB").await.done();
    lab.cli(&set).await.done();
    lab.bounce(FaultKind::Kill, A).await;
    let changed = until_off(&lab).await;
    assert_eq!((changed.id, changed.epoch, changed.vcpus), (before.id, before.epoch, 2));
    assert_eq!(lab.api.history("g").await.unwrap().len(), history.len());
    assert_eq!(listed_memory(&lab.api).await.unwrap(), [192]);
    assert_eq!(std::fs::metadata(&first).unwrap().len(), 2 << 20);

    lab.assert_commits(&lab.api.migrate(unhurried("g", B)).await.unwrap().id).await;
    let header = std::fs::read(lab.local_folder(B).join("g.data")).unwrap();
    assert_eq!(header[24..32], (32u64 << 20).to_be_bytes());
    lab.assert_tidy().await;
    lab.bounce(FaultKind::PowerOff, B).await;
    assert_eq!(until_off(&lab).await.vm, changed.vm);
    lab.cli("guest start g").await.done();
    let orders = status_once(&lab, "g", |status| status.boots == 2).await.orders;
    let arguments = std::fs::read_to_string(format!("/proc/{}/cmdline", qemus_of(&lab).await[0]));
    assert!(arguments.unwrap().contains(&format!("-smp\x002\0-m\0{}B", 192 << 20)));
    for orders in [orders + 1, orders + 2] {
        lab.order_vm("g", "verify").unwrap();
        assert_eq!(status_once(&lab, "g", |status| status.orders == orders).await.errors, 0);
    }
}

#[tokio::test]
async fn a_create_and_a_change_of_disks_can_be_repeated_after_that_change() {
    let Some(lab) = lab_for("repeats after a change", |_| {}).await else { return };
    let (root, added) = (idle_image(&lab, "root"), idle_image(&lab, "added"));
    let create = |memory: &str| {
        format!(
            "guest create g --machine qemu --vcpus 1 --memory {memory} --state stopped \
             --disk {root} --request-id make"
        )
    };
    lab.cli(&create("32MiB")).await.done();
    let mut disks = lab.show("g").await.vm.unwrap().disks;
    disks.push(VmDisk { path: added.clone(), ..VmDisk::default() });
    let add = |disk: &str| format!("guest set g --add-disk {disk} --request-id add");
    lab.cli(&add(&added)).await.done();
    lab.cli(&add(&added)).await.done();
    lab.cli(&add(&path(&lab, "other"))).await.assert_fails(2, "used before");
    lab.cli(&create("32MiB")).await.done();
    lab.cli(&create("48MiB")).await.assert_fails(2, "used before");
    assert_eq!(lab.show("g").await.vm.unwrap().disks, disks);

    // Nothing says any more what the first create asked for.
    lab.bounce(FaultKind::Wipe, CONTROLLER).await;
    eventually("the id is refused", async || {
        let ran = lab.cli(&create("48MiB")).await;
        assert_ne!(ran.code, 0, "another VM passes for made");
        ensure!(ran.stderr.contains("too_old"), "{ran:?}");
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_ledger_that_goes_back_to_before_a_change_learns_it_from_the_host() {
    let Some(lab) = lab_with_vm("").await else { return };
    lab.cli("guest shutdown g").await.done();
    let (folder, data) = (scratch(), lab.node(CONTROLLER).unwrap().data_dir);
    let copy = async |from: &Path, to: &Path| {
        let away = lab.fault(FaultKind::Kill, CONTROLLER).await;
        let mut cp = std::process::Command::new("cp");
        assert!(cp.arg("-aT").args([from, to]).status().unwrap().success());
        lab.recover(away).await;
    };
    copy(&data, folder.path()).await;
    eventually("it is changed", async || {
        let ran = lab.cli("guest set g --memory 160MiB").await;
        ensure!(listed_memory(&lab.api).await? == [160], "{ran:?}");
        Ok(())
    })
    .await;
    copy(folder.path(), &data).await;
    eventually("the ledger knows", async || {
        ensure!(listed_memory(&lab.api).await? == [160]);
        Ok(())
    })
    .await;
    lab.assert_commits(&lab.api.migrate(unhurried("g", B)).await.unwrap().id).await;
    assert_eq!(lab.show("g").await.memory_bytes, 160 << 20);
}

async fn create_stopped(lab: &Lab, name: &str) {
    let guest = on_disk(name, &idle_image(lab, name), false, None);
    lab.create(NewGuest { state: Some(GuestState::Stopped), ..guest }).await;
}

#[tokio::test]
async fn a_change_outlives_its_host_and_the_ledger_although_a_carrier_has_missed_it() {
    let Some(lab) = lab_for("a VM's change", |_| {}).await else { return };
    // A create waits for only one carrier, which must be the one that misses the change.
    let other = lab.fault(FaultKind::Kill, B).await;
    create_stopped(&lab, "g").await;
    lab.recover(other).await;
    let absent = lab.fault(FaultKind::Kill, C).await;
    lab.cli("guest set g --memory 32MiB").await.done();
    let informed = lab.fault(FaultKind::Kill, B).await;
    let wiped = lab.fault(FaultKind::Wipe, CONTROLLER).await;
    lab.fault(FaultKind::PowerOff, A).await;
    lab.undo(wiped).await.unwrap();
    for (carrier, memory) in [(absent, 16), (informed, 32)] {
        lab.undo(carrier).await.unwrap();
        eventually("the ledger has the latest that it was given", async || {
            // One host of three cannot vouch for older tokens, and two can.
            let listed = match memory {
                16 => listed_memory(&lab.with_a_new_token().await).await?,
                _ => listed_memory(&lab.api).await?,
            };
            ensure!(listed == [memory], "{listed:?}");
            Ok(())
        })
        .await;
    }
}

#[tokio::test]
async fn of_two_changes_at_once_only_one_gets_the_last_vcpus_and_that_is_logged() {
    let Some(lab) = lab_for("a VM's change", |_| {}).await else { return };
    create_stopped(&lab, "g").await;
    create_stopped(&lab, "h").await;
    lab.cli(&format!("host set {A} --vcpus 4")).await.done();
    let absent = format!("guest set g --vcpus 3 --add-disk {}", path(&lab, "absent"));
    lab.cli(&absent).await.assert_fails(2, "No such file");
    let both = tokio::join!(lab.cli("guest set g --vcpus 3"), lab.cli("guest set h --vcpus 3"));
    let (won, lost) = if both.0.code == 0 { both } else { (both.1, both.0) };
    won.done();
    lost.assert_fails(3, "no_capacity");
    let query = EventQuery { kind: Some("guest_changed".into()), ..EventQuery::default() };
    let [logged] = &lab.api.events(&query).await.unwrap().events[..] else { panic!("not once") };
    assert_eq!(Some(&logged.actor), lab.api.own_token().await.unwrap().name.as_ref());
    assert!(logged.detail.as_ref().unwrap().contains("3 vCPUs"), "{logged:?}");
}

#[tokio::test]
async fn no_create_or_change_takes_the_disk_of_a_vm_whose_host_is_off() {
    let Some(lab) = lab_for("a VM's change", |_| {}).await else { return };
    create_stopped(&lab, "g").await;
    lab.fault(FaultKind::PowerOff, A).await;
    let (host, state, disk) = (Some(B.into()), Some(GuestState::Stopped), path(&lab, "g"));
    let on = |disk: &str| NewGuest { host: host.clone(), state, ..on_disk("h", disk, false, None) };
    refused(lab.api.create_guest(on(&disk)).await, Code::NoCapacity);
    lab.create(on(&idle_image(&lab, "h"))).await;
    lab.cli(&format!("guest set h --add-disk read-only:{disk}")).await.assert_fails(3, "delete g");
}
