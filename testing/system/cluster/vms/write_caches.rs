//! A guest that knows of no write cache sends no flushes, so each later QEMU must sync its writes.

use std::process::Command;

use super::backups::{shell, type_in};
use super::devices::{create, move_to};
use super::recovery::pledge_without;
use super::*;
use crate::vm_copies::lab_for;
use crate::vm_files::path;

/// Sets `$dev` to the guest's name for the disk of `$mib` MiB, and `$knob` to its cache's setting.
const FIND: &str = "for it in /sys/block/[sv]d?; do \
    [ $(cat $it/size) = $((mib * 2048)) ] && dev=${it##*/}; done; \
    knob=$(ls /sys/block/$dev/cache_type /sys/block/$dev/device/scsi_disk/*/cache_type 2>&-)";

/// Each is a qcow2 image with its size in MiB as its name.
pub async fn on_disk(lab: &Lab, mib: u32, command: &str) -> String {
    shell(lab, "g", &format!("mib={mib}; {FIND}; {command}")).await
}

pub async fn turn_cache_off(lab: &Lab, mib: u32) {
    let told = on_disk(lab, mib, "echo write through > $knob; cat $knob").await;
    assert_eq!(told, "write through");
}

/// Has the guest write a new cluster without a flush. Only a sync lets the image's tables show it.
pub async fn syncs(lab: &Lab, mib: u32, cluster: u32) -> bool {
    let write = format!(
        "dd if=/dev/zero bs=512 count=1 2>&- | tr '\\0' a \
         | dd of=/dev/$dev seek={} oflag=direct 2>&-; echo $?",
        cluster * 128
    );
    assert_eq!(on_disk(lab, mib, &write).await, "0");
    let mut read = Command::new("qemu-io");
    read.args(["-r", "-U", "-c", &format!("read -P 97 {} 512", cluster << 16)]);
    read.arg(path(lab, &mib.to_string())).output().unwrap().status.success()
}

/// A console that has not moved with its VM starts empty, and a shell waits for this line.
pub async fn greet(lab: &Lab) {
    type_in(lab, "g", "echo checker: ready").await;
}

async fn create_with(lab: &Lab, flags: &str, disks: &[(u32, &str)]) {
    let disk = |(mib, more): &(u32, &str)| {
        format!(" --disk qcow2:{},size={mib}MiB,{more}", path(lab, &mib.to_string()))
    };
    create(lab, &(flags.to_owned() + &String::from_iter(disks.iter().map(disk)))).await;
}

#[tokio::test]
async fn a_cache_that_is_off_stays_off_on_every_bus_in_moves_and_in_a_last_copy() {
    let Some(lab) = lab_for("a disk without a write cache", |_| {}).await else { return };
    let uncached = [(2, "bus=virtio"), (3, "bus=scsi"), (4, "bus=ide")];
    let others = [(5, "bus=ide,write_through=true"), (6, "bus=virtio"), (7, "bus=scsi")];
    create_with(&lab, "--machine-type pc-i440fx-10.0", &[uncached, others].concat()).await;
    for (mib, _) in uncached {
        turn_cache_off(&lab, mib).await;
    }
    let check = async |cluster| {
        let mut synced = Vec::new();
        for mib in 2..=7 {
            synced.extend(syncs(&lab, mib, cluster).await.then_some(mib));
        }
        assert_eq!(synced, [2, 3, 4, 5], "at step {cluster}");
    };
    check(1).await;
    for (cluster, host) in [(2, B), (3, A)] {
        move_to(&lab, host).await;
        check(cluster).await;
    }
    lab.recover(pledge_without(&lab, B).await).await;
    assert_eq!(lab.assert_runs("g").await.reboots, 0);
    greet(&lab).await;
    check(4).await;
}

#[tokio::test]
async fn a_cache_stays_off_behind_a_bridge_and_on_a_disk_that_has_only_ports() {
    for flags in ["--device root_port --device root_port", "--machine-type pc-i440fx-2.6"] {
        let Some(lab) = lab_for("a disk without a write cache", |_| {}).await else { return };
        create_with(&lab, flags, &[(2, "bus=virtio")]).await;
        turn_cache_off(&lab, 2).await;
        move_to(&lab, B).await;
        assert!(syncs(&lab, 2, 1).await, "{flags}");
    }
}

#[tokio::test]
async fn a_scsi_cache_that_is_turned_off_during_a_move_is_off_after_it() {
    let Some(lab) = lab_for("a disk without a write cache", |_| {}).await else { return };
    create_with(&lab, "", &[(2, "bus=scsi")]).await;
    assert!(!syncs(&lab, 2, 1).await);
    let order = NewMigration { deadline: Some(unit("10m")), ..unhurried("g", B) };
    let (id, reached) = lab.hold_at(Step::Copying, order).await;
    turn_cache_off(&lab, 2).await;
    drop(reached);
    if lab.landing_of(&id).await != Landed::Destination {
        move_to(&lab, B).await;
    }
    assert!(syncs(&lab, 2, 2).await);
}

#[tokio::test]
async fn a_move_keeps_the_lock_on_the_memory_of_system_management_mode() {
    let Some(lab) = lab_for("a chipset's lock", |_| {}).await else { return };
    create(&lab, "--feature smm").await;
    let register = "/sys/bus/pci/devices/0000:00:00.0/config bs=1 count=1";
    let write = |octal| format!("printf '\\{octal}' | dd of={register} seek=156 conv=notrunc 2>&-");
    let read = format!("dd if={register} skip=156 2>&- | od -An -tx1");
    for (octal, value, host) in [(377, "01", B), (2, "02", A)] {
        assert_eq!(shell(&lab, "g", &format!("{}; {read}", write(octal))).await, value);
        move_to(&lab, host).await;
        assert_eq!(shell(&lab, "g", &read).await, value);
    }
}
