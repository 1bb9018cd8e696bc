//! A real QEMU as it is launched, on a host that the probe has found usable.

use std::fs;
use std::io::{BufRead, BufReader, Seek, SeekFrom, Write};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;

use rustix::process::Signal;
use serde_json::json;
use stillpoint_api::Vm;
use stillpoint_machine::Shape;

use crate::definition::Arrival;
use crate::files::Policy;
use crate::probe;
use crate::process::launch::start;
use crate::process::qmp::Qmp;

const UUID: &str = "4c4c4544-0042-4a10-8054-b4c04f564d31";

/// With its folder and its host's settings. None without QEMU.
fn small_vm(test: &str) -> Option<(tempfile::TempDir, Shape, String)> {
    let folder = tempfile::tempdir().unwrap();
    let program = probe::locate(Path::new(probe::PROGRAM));
    let policy = Policy { program, folders: vec![folder.path().into()], ..Policy::default() };
    let offer = probe::offer(&policy);
    if let Some(cause) = offer.unusable {
        probe::leave_out(test, &cause);
        return None;
    }
    let (disk, log) = (folder.path().join("disk"), folder.path().join("log"));
    fs::write(&disk, vec![1; 1 << 20]).unwrap();
    let vm = json!({"disks": [{"path": disk}], "serial_log": log, "uuid": UUID});
    let vm = serde_json::from_value::<Vm>(vm).unwrap().completed(1, &offer);
    let (id, machine) = (format!("{:032x}", 1).parse().unwrap(), Some(vm.describe()));
    let shape = Shape { id, name: "g".into(), vcpus: 1, memory_bytes: 32 << 20, machine };
    Some((folder, shape, json!(policy).to_string()))
}

#[test]
fn qemu_starts_stopped_and_confined_and_ends_with_its_supervisor() {
    let Some((_folder, shape, settings)) = small_vm("QEMU's start") else { return };
    let supervise = move || {
        let mut qemu = start(&shape, &settings, Arrival::Alone, None, false).unwrap();
        _ = write!(qemu.monitor, r#"{{"execute":"qmp_capabilities"}}{{"execute":"query-status"}}"#);
        let answer = BufReader::new(&qemu.monitor).lines().map_while(Result::ok).nth(2);
        assert!(answer.is_some_and(|it| it.contains("prelaunch")), "{}", qemu.last_words());
        let status = fs::read_to_string(format!("/proc/{}/status", qemu.child.id())).unwrap();
        for line in ["CapPrm:\t0000000000000000", "NoNewPrivs:\t1", "Seccomp:\t2"] {
            assert!(status.contains(line), "{status}");
        }
        qemu
    };
    let mut qemu = std::thread::spawn(supervise).join().unwrap();
    assert_eq!(qemu.child.wait().unwrap().signal(), Some(Signal::KILL.as_raw()));
}

/// The kernel reports a failed write once to each open file, and the flush before a stop ignores it.
#[test]
fn the_flush_before_a_stop_opens_each_disk_for_itself() {
    let Some((_folder, shape, settings)) = small_vm("the flush before a stop") else { return };
    let mut qemu = start(&shape, &settings, Arrival::Alone, None, false).unwrap();
    let position_after = |bytes| qemu.opened.writable_disks().unwrap()[0].seek(bytes).unwrap();
    position_after(SeekFrom::Start(4096));
    assert_eq!(position_after(SeekFrom::Current(0)), 0);
    qemu.child.kill().unwrap();
    qemu.child.wait().unwrap();
}

#[test]
fn a_vm_has_the_uuid_that_it_was_given() {
    let Some((_folder, shape, settings)) = small_vm("a uuid") else { return };
    let mut qemu = start(&shape, &settings, Arrival::Alone, None, false).unwrap();
    let mut qmp = Qmp::greet(qemu.monitor.try_clone().unwrap()).unwrap();
    assert_eq!(qmp.call("query-uuid", json!({})).unwrap()["UUID"], UUID);
    qemu.child.kill().and_then(|()| qemu.child.wait()).unwrap();
}

/// One that the guest can write must be in QEMU's dirty log, or be mended as the flash is.
#[test]
fn every_block_of_a_vms_memory_has_a_known_fate_in_a_move() {
    let logged = ["pc.ram", "pc.rom"];
    let read_only = ["pc.bios", "system.flash0"];
    let Some((_folder, mut shape, settings)) = small_vm("QEMU's blocks") else { return };
    let plain = Vm::shown(&shape.machine).unwrap();
    for machine_type in [plain.machine_type.clone(), Some("pc-i440fx-10.0".into())] {
        for firmware in [Default::default(), stillpoint_api::Firmware::Uefi] {
            let machine_type = machine_type.clone();
            let vm = Vm { machine_type, firmware, guest_agent: true, ..plain.clone() };
            shape.machine = Some(Vm { free_page_reporting: Some(true), ..vm }.describe());
            let mut qemu = start(&shape, &settings, Arrival::Alone, None, false).unwrap();
            let mut qmp = Qmp::greet(qemu.monitor.try_clone().unwrap()).unwrap();
            let mut blocks = crate::process::memory::blocks(&mut qmp).unwrap();
            qemu.child.kill().and_then(|()| qemu.child.wait()).unwrap();
            assert_eq!(
                blocks.remove(crate::process::flash::BLOCK).is_some(),
                qemu.opened.has_flash()
            );
            for name in blocks.keys().map(String::as_str) {
                let is_rom = read_only.contains(&name) || name.starts_with("/rom@");
                assert!(is_rom || logged.contains(&name), "{name}");
            }
        }
    }
}

#[test]
fn a_uefi_variable_is_durable_when_it_is_confirmed() {
    let Some((folder, mut shape, settings)) = small_vm("a durable variable") else { return };
    let nvram = serde_json::from_value(json!({"path": folder.path().join("vars")})).unwrap();
    let (firmware, plain) = (stillpoint_api::Firmware::Uefi, Vm::shown(&shape.machine).unwrap());
    shape.machine = Some(Vm { firmware, nvram, ..plain }.describe());
    let mut qemu = start(&shape, &settings, Arrival::Alone, None, false).unwrap();
    let mut qmp = Qmp::greet(qemu.monitor.try_clone().unwrap()).unwrap();
    let blocks = qmp.call("query-block", json!({})).unwrap();
    qemu.child.kill().and_then(|()| qemu.child.wait()).unwrap();
    let mut blocks = blocks.as_array().unwrap().iter();
    let flash = blocks.find(|it| it["qdev"] == "/machine/system.flash1").unwrap();
    let is_cached = &flash["inserted"]["cache"]["writeback"];
    assert_eq!(is_cached, false, "it is confirmed before its sync");
}

#[test]
fn a_discard_gives_space_back() {
    let Some((folder, shape, settings)) = small_vm("a discard") else { return };
    let mut qemu = start(&shape, &settings, Arrival::Alone, None, false).unwrap();
    let mut qmp = Qmp::greet(qemu.monitor.try_clone().unwrap()).unwrap();
    let device = qmp.call("query-block", json!({})).unwrap()[0]["qdev"].take();
    let discard = json!({"command-line": format!(r#"qemu-io -d {device} "discard 0 1M""#)});
    qmp.call("human-monitor-command", discard).unwrap();
    qemu.child.kill().and_then(|()| qemu.child.wait()).unwrap();
    assert!(fs::metadata(folder.path().join("disk")).unwrap().blocks() < 1024);
}
