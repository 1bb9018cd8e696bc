//! A write cache that is off stays off in a takeover, or the takeover is refused.

use super::takeover::PLAIN;
use super::*;
use crate::vms::write_caches::{greet, on_disk, syncs, turn_cache_off};

#[tokio::test]
async fn a_cache_that_is_off_stays_off_in_an_import_and_in_an_export() {
    let Some(rig) = Rig::start().await else { return };
    let lab = &rig.lab;
    let disks = [(2, "vdb", "virtio"), (3, "sda", "scsi"), (4, "hda", "ide"), (5, "sdb", "scsi")];
    let mut devices = "<devices><controller type='scsi' model='virtio-scsi'/>".to_owned();
    for (mib, name, bus) in disks {
        sh(&format!("qemu-img create -q -f qcow2 {}/{mib} {mib}M", rig.folder));
        devices += &format!(
            "<disk type='file'><driver type='qcow2' cache='none'/><source file='FOLDER/{mib}'/>\
             <target dev='{name}' bus='{bus}'/></disk>"
        );
    }
    rig.boot(&PLAIN.replace("q35", "pc").replace("<devices>", &devices)).await;
    let import = format!("guest import --live g --host {A}");
    let take_over = async || {
        lab.cli(&import).await.done();
        until("libvirt lets go", || takeover::domains().is_empty()).await;
        greet(lab).await;
    };
    take_over().await;
    turn_cache_off(lab, 4).await;
    for mib in [2, 3] {
        turn_cache_off(lab, mib).await;
        let export = lab.cli("guest export --live g").await;
        assert!(export.code != 0 && export.stderr.contains("write cache off"), "{export:?}");
        on_disk(lab, mib, "echo write back > $knob").await;
    }
    // Only this console takes input, so the guest goes on by itself once its first disk grows.
    let later = "(while [ $(cat /sys/block/$dev/size) = 2048 ]; do sleep 0.1; done; \
        for it in /sys/block/vdb /sys/class/scsi_disk/*:0:0:0; do \
        echo write through > $it/cache_type; done) >/out 2>&1 &";
    on_disk(lab, 1, later).await;
    lab.cli("guest export --live g").await.done();
    let uncached =
        || sh("virsh qemu-monitor-command g --hmp info block").matches("writethrough").count();
    assert_eq!(uncached(), 1);
    sh("virsh blockresize g vda 9MiB");
    until("the guest turns them off", || uncached() == 3).await;
    take_over().await;
    for (mib, ..) in disks {
        assert_eq!(syncs(lab, mib, 1).await, mib != 5, "the disk of {mib} MiB");
    }
}
