//! A guest without an operating system, which runs even under a KVM that cannot boot one.

mod commands;

use std::fs;
use std::os::unix::fs::FileExt;
use std::process::Command;

use anyhow::ensure;
use futures_util::TryStreamExt;
use serde_json::json;

use crate::harness::*;
use crate::vm_copies::lab_for;
use crate::vm_files::{path, vm};

const DISK_PAGES: u32 = 2048;
const MOVES: usize = 12;

/// It checks what it has written to its memory, and what its disk has, by direct I/O.
fn bare_guest(lab: &Lab, cpu: &str) -> NewGuest {
    let source =
        format!("{}/../../testing/system/cluster/harness/bare_guest", env!("CARGO_MANIFEST_DIR"));
    let flags = "-m32 -O2 -ffreestanding -fno-pic -fno-stack-protector -mgeneral-regs-only \
        -nostdlib -static -Wl,--build-id=none";
    let [kernel, disk, log] = ["kernel", "disk", "log"].map(|name| path(lab, name));
    let mut cc = Command::new("cc");
    cc.args(flags.split(' ')).args([format!("-T{source}.ld"), format!("{source}.c")]);
    assert!(cc.args(["-o", &kernel]).status().unwrap().success());
    let page = |number: u32| [&number.to_le_bytes()[..], &[0; 4092]].concat();
    fs::write(&disk, Vec::from_iter((1..=DISK_PAGES).flat_map(page))).unwrap();
    let disks = json!([{"path": disk}]);
    vm("g", "16MiB", json!({"kernel": kernel, "disks": disks, "serial_log": log, "cpu": cpu}))
}

/// Returns once it has checked all its pages again.
async fn assert_has_every_write(lab: &Lab) {
    let printed = || fs::read_to_string(path(lab, "log")).unwrap();
    let before = printed().len();
    let laps = async {
        while printed().len() < before + 2 {
            sleep(std::time::Duration::from_millis(10)).await;
        }
    };
    // Such a KVM takes seconds for the firmware.
    tokio::time::timeout(5 * PATIENCE, laps).await.expect("the guest does not run");
    assert_eq!(printed().replace('.', ""), "", "the guest has lost writes");
}

fn emulate(config: &mut LabConfig) {
    config.env.push(("STILLPOINT_VM_ACCELERATOR", "tcg".into()));
}

/// Its hosts take every VM for too large to compare in a final pause.
fn emulate_large(config: &mut LabConfig) {
    emulate(config);
    config.env.push(("STILLPOINT_LAB_LARGE_VMS", "1".into()));
}

async fn move_to_and_fro(lab: &Lab, cpu: &str, expected: Comparison) {
    lab.create(bare_guest(lab, cpu)).await;
    assert_has_every_write(lab).await;
    for to in [B, A].into_iter().cycle().take(MOVES) {
        let id = lab.api.migrate(unhurried("g", to)).await.unwrap().id;
        lab.assert_commits(&id).await;
        eventually("it has been compared", async || {
            let found = lab.api.migration(&id).await?.progress.comparison;
            ensure!(found == Some(expected), "{found:?}");
            Ok(())
        })
        .await;
        assert_has_every_write(lab).await;
    }
    assert_eq!(lab.show("g").await.reboots, 0);
    for host in [A, B] {
        let log = lab.host(host).await.qemu.unwrap().write_log;
        assert_eq!((log.unproved, log.missed_in), (None, None));
    }
}

#[tokio::test]
async fn under_emulation_the_log_names_every_write_of_a_vcpu_and_of_direct_io() {
    let Some(lab) = lab_for("a bare guest's moves", emulate).await else { return };
    move_to_and_fro(&lab, "qemu64", Comparison::EqualBeforeHandoff).await;
}

#[tokio::test]
async fn under_kvm_the_log_names_every_write_of_a_vcpu_and_of_direct_io() {
    // Most machines for tests have none, so `STILLPOINT_NEED_QEMU` does not ask for it.
    if let Err(cause) = fs::File::options().read(true).write(true).open("/dev/kvm") {
        let words = format!("left out: moves under KVM, since /dev/kvm does not open: {cause}\n");
        return std::io::Write::write_all(&mut std::io::stderr(), words.as_bytes()).unwrap();
    }
    let kvm = |config: &mut LabConfig| config.env.push(("STILLPOINT_VM_ACCELERATOR", "kvm".into()));
    let Some(lab) = lab_for("moves under KVM", kvm).await else { return };
    let offer = lab.host(A).await.qemu.unwrap();
    assert_eq!((offer.accelerator, offer.unusable), (Some(Accelerator::Kvm), None));
    // Every KVM can give this model, and the firmware needs the flag.
    move_to_and_fro(&lab, "base,+tsc", Comparison::EqualBeforeHandoff).await;
}

#[tokio::test]
async fn under_emulation_the_log_alone_names_every_write_of_a_large_vm() {
    let Some(lab) = lab_for("a large guest's moves", emulate_large).await else { return };
    move_to_and_fro(&lab, "qemu64", Comparison::EqualAfterHandoff).await;
}

#[tokio::test]
async fn a_vm_that_has_lost_a_write_is_held_until_an_operator_decides() {
    let Some(lab) = lab_for("a lost write", emulate_large).await else { return };
    lab.create(bare_guest(&lab, "qemu64")).await;
    assert_has_every_write(&lab).await;
    let qemu = lab.guest_processes(Some(A))[0].children()[0].pid();
    let maps = procfs::process::Process::new(qemu as i32).unwrap().maps().unwrap();
    let (ram, _) = maps.iter().map(|it| it.address).find(|it| it.1 - it.0 == 16 << 20).unwrap();
    let (id, reached) = lab.hold_at(Step::Sealed, unhurried("g", B)).await;
    let memory = fs::File::options().write(true).open(format!("/proc/{qemu}/mem")).unwrap();
    memory.write_all_at(b"too late", ram + (15 << 20)).unwrap();
    drop(reached);
    eventually("the alarms are raised", async || {
        ensure!(lab.api.migration(&id).await?.progress.comparison == Some(Comparison::Differed));
        ensure!(lab.host(A).await.problems.iter().any(|it| it.detail.contains(&id)));
        let pieces: Vec<_> = lab.api.metrics().await?.try_collect().await?;
        ensure!(String::from_utf8(pieces.concat())?.contains("{result=\"differed\"} 1"));
        Ok(())
    })
    .await;
    assert!(lab.cli("events --kind memory_differed").await.done().contains("lost writes"));
    assert!(lab.cli("guest show g").await.done().contains("guest reboot g"));
    let held = lab.assert_at("g", B, GuestState::Paused).await;
    lab.resume("g", held.holds[0].epoch).await;
    assert_has_every_write(&lab).await;

    lab.bounce(FaultKind::Kill, A).await;
    lab.move_to("g", A).await;
    assert!(lab.cli("drain host-0 --dry-run").await.done().contains("reads all the memory of g"));
    let again = lab.move_to("g", B).await;
    assert_eq!(again.progress.comparison, Some(Comparison::EqualBeforeHandoff));
}

#[tokio::test]
async fn the_next_daemon_compares_a_source_that_has_left() {
    let Some(lab) = lab_for("a comparison by the next daemon", emulate_large).await else { return };
    lab.create(bare_guest(&lab, "qemu64")).await;
    let (id, reached) = lab.hold_at(Step::Committed, unhurried("g", B)).await;
    let outage = lab.fault(FaultKind::Kill, A).await;
    drop(reached);
    assert_has_every_write(&lab).await;
    lab.recover(outage).await;
    eventually("it has been compared", async || {
        let found = lab.api.migration(&id).await?.progress.comparison;
        ensure!(found == Some(Comparison::EqualAfterHandoff), "{found:?}");
        Ok(())
    })
    .await;
    lab.assert_tidy().await;
}
