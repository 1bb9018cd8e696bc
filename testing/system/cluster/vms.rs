//! What an operator does with real VMs.

mod backup_folders;
mod backup_limits;
pub mod backups;
mod bare_guest;
mod changed_storage;
mod changes;
mod claims;
mod clock;
mod console;
mod devices;
mod disk_faults;
mod failed_requests;
mod failing_storage;
mod faults;
mod hardware;
mod hook;
mod hook_calls;
mod images;
pub mod import;
mod interrupted_changes;
mod late_mounts;
mod late_seals;
pub mod libvirt;
mod limits;
mod links;
mod local_disks;
mod memory;
mod patches;
mod plans;
mod power;
mod reboots;
mod recovery;
mod released;
mod starts;
mod stays;
mod uefi;
mod used_ids;
mod write_caches;

use std::path::Path;
use std::time::Duration;

use stillpoint_lab::{TestGuest, VmStatus};
use stillpoint_qemu::probe::leave_out;

use crate::harness::*;

/// An emulated guest on a busy machine is slow.
pub async fn status_once(lab: &Lab, guest: &str, wanted: impl Fn(VmStatus) -> bool) -> VmStatus {
    let wait = async {
        loop {
            match lab.vm_status(guest) {
                Ok(status) if wanted(status) => return status,
                _ => sleep(Duration::from_millis(50)).await,
            }
        }
    };
    let status = tokio::time::timeout(5 * PATIENCE, wait).await;
    status.unwrap_or_else(|_| panic!("{:?}", std::fs::read_to_string(lab.log_of_vm(guest))))
}

#[tokio::test]
async fn an_administrator_defines_a_vm_within_the_hosts_folders_and_a_drain_moves_it() {
    let guest = match TestGuest::find(Path::new(PROGRAM)) {
        Ok(guest) => guest,
        Err(cause) => return leave_out("an operator's VM", &cause),
    };
    let lab = Lab::with(|config| config.test_guest = Some(guest)).await;
    let vm = lab.define_vm("web", "").unwrap();
    let disk = &vm.disks[0].path;
    let command = |name: &str, disk: &str, more: &[&str]| {
        let line = format!("guest create {name} --machine qemu --vcpus 1 --memory 128MiB");
        let mut command = lab.command(&line);
        let texts = [&vm.kernel, &vm.initrd, &vm.cmdline];
        for (flag, text) in ["--kernel", "--initrd", "--cmdline"].into_iter().zip(texts) {
            command.arg(flag).args(text);
        }
        command.args(["--disk", disk, "--compare-memory"]).args(more);
        command
    };
    let key = lab.lab_file().display().to_string();
    for (disk, more, code, cause) in [
        (&key, &[][..], 3, "has no --vm-folder that holds"),
        (&format!("{disk}.absent"), &[], 3, "No such file"),
        (&format!("qcow2:{disk}"), &[], 2, "not a qcow2 image"),
        (disk, &["--nic", "br0"], 3, "has no --vm-bridge br0"),
        (disk, &["--cpu", "no-such-cpu"], 3, "cannot run the CPU model"),
        (disk, &["--machine-type", "pc-q35-99.0"], 3, "lacks the machine type"),
        (disk, &["--cpu", "qemu64,level=1"], 2, "without options"),
        (disk, &["--cpu", "qemu64,+no-such"], 3, "lacks the CPU flag"),
        (disk, &["--fill", "0.5"], 2, "only the stand-in has a workload"),
    ] {
        run(&mut command("web", disk, more)).await.assert_fails(code, cause);
    }

    let log = vm.serial_log.as_deref().unwrap();
    let more =
        ["--host", A, "--request-id", "once", "--serial-log", log, "--cpu", "Nehalem,+aes,-popcnt"];
    let created = run(&mut command("web", disk, &more)).await;
    assert_eq!(run(&mut command("web", disk, &more)).await.done(), created.done());
    run(&mut command("twin", disk, &[])).await.assert_fails(3, "another VM is using it");
    let defined = lab.show("web").await.vm.unwrap();
    assert!(defined.machine_type.is_some() && defined.accelerator.is_some(), "{defined:?}");
    assert!(lab.cli("guest show web").await.done().contains(disk));
    status_once(&lab, "web", |_| true).await;
    assert!(std::fs::read_to_string(log).unwrap().contains("checker: ready"));

    let (hosts, max_blackout) = (vec![A.into()], Some(unit("20s")));
    let drain = NewDrain { hosts, max_blackout, ..NewDrain::default() };
    lab.wait_for_drain(&lab.api.start_drain(drain).await.unwrap().id, DrainState::Done).await;
    let moved = lab.show("web").await;
    assert_eq!((moved.moves, moved.vm), (1, Some(defined)));
    let before = status_once(&lab, "web", |_| true).await;
    let after = status_once(&lab, "web", |now| now.writes > before.writes + 256).await;
    assert_eq!((after.boots, after.errors), (1, 0));
}

#[tokio::test]
async fn without_qemu_a_host_and_the_demo_say_what_to_install() {
    let (folder, qemu) = (scratch(), "/no/qemu");
    let lab = Lab::with(|config| {
        config.vm_folders.push(folder.path().into());
        config.env.push(("STILLPOINT_QEMU", qemu.into()));
    })
    .await;
    let mut create = lab.command("guest create web --machine qemu --kernel");
    run(create.arg(folder.path().join("linux"))).await.assert_fails(3, "bookworm-backports");
    lab.create(small("stand-in")).await;

    let mut demo = stillpoint("demo --machine qemu");
    let demo = run(demo.env("STILLPOINT_QEMU", qemu).env("STILLPOINT_TEST_GUEST", qemu)).await;
    demo.assert_fails(1, "bookworm-backports");
    demo.assert_fails(1, "testing/guest/build");
}
