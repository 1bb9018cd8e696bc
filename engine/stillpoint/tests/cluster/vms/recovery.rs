//! Booting a lost VM afresh.

use std::fs;
use std::os::unix::fs::FileExt;

use crate::afresh::afresh;
use crate::harness::*;
use crate::recovery::recover;
use crate::vm_copies::lab_for;
use crate::vm_files::{idle_image, on_disk};

#[tokio::test]
async fn what_a_vm_has_written_to_a_raw_disk_does_not_block_its_recovery() {
    let Some(lab) = lab_for("a VM's recovery", |_| {}).await else { return };
    let disk = idle_image(&lab, "disk");
    lab.create(on_disk("g", &disk, false, None)).await;
    fs::File::options().write(true).open(&disk).unwrap().write_all_at(b"QFI\xfb", 0).unwrap();
    lab.fault(FaultKind::KillGuest, A).await;
    lab.assert_lost("g").await;
    recover(&lab, afresh("again")).await.expect("its own data has blocked it");

    lab.api.delete_guest("g").await.unwrap();
    let mistake = lab.api.create_guest(on_disk("new", &disk, false, None)).await;
    assert!(refused(mistake, Code::NoCapacity).detail.contains("not raw"));
}
