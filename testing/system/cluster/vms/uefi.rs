//! UEFI's variables, which the firmware's own shell stores here.

use std::fs;

use anyhow::Context;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::{Value, json};
use stillpoint_api::{ConsoleCall, Firmware};

use super::power::qemus_of;
use super::*;
use crate::vm_copies::lab_for;
use crate::vm_files::{idle_image, path, vm};

async fn console(api: &Client, input: &str) -> String {
    let call = ConsoleCall { input: input.into(), ..ConsoleCall::default() };
    String::from_utf8_lossy(&api.console("g", call).await.unwrap().output).into()
}

/// An emulated firmware on a busy machine is slow.
async fn until_it_says(api: &Client, words: &str) {
    let wait = async {
        while !console(api, "").await.contains(words) {
            sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(5 * PATIENCE, wait).await.expect(words);
}

async fn boot(lab: &Lab, nvram: Value) {
    let disks = json!([{"path": idle_image(lab, "disk")}]);
    lab.create(vm("g", "128MiB", json!({"firmware": "uefi", "nvram": nvram, "disks": disks})))
        .await;
    until_it_says(&lab.api, "startup.nsh").await;
    console(&lab.api, " ").await;
    until_it_says(&lab.api, "Shell>").await;
}

/// Returns what the shell prints once it has read the value back.
async fn begin_to_store(api: &Client, digit: u8) -> String {
    let command = format!("setvar Kept{digit} -guid 0000000a-000b-000c-000d-00000000000e");
    let value = digit.to_string().repeat(2);
    console(api, &format!("{command} -nv -bs ={value}{value}\r{command}\r")).await;
    format!("{value} {value}")
}

async fn store(api: &Client, digit: u8) {
    until_it_says(api, &begin_to_store(api, digit).await).await;
}

fn has(file: impl AsRef<Path>, digit: u8) -> bool {
    let name = Vec::from_iter(format!("Kept{digit}").bytes().flat_map(|byte| [byte, 0]));
    fs::read(file).unwrap().windows(name.len()).any(|it| it == name)
}

async fn disk_error(lab: &Lab, after: u64) -> u64 {
    eventually("it is held", async || {
        let holds = lab.api.guest("g").await?.holds;
        let hold = holds.iter().find(|it| it.kind == HoldKind::DiskError && it.epoch > after);
        hold.map(|it| it.epoch).ok_or_else(|| anyhow::anyhow!("{holds:?}"))
    })
    .await
}

#[tokio::test]
async fn a_variable_that_is_stored_after_the_first_pass_of_a_move_is_kept() {
    let Some(lab) = lab_for("UEFI's variables", |_| {}).await else { return };
    boot(&lab, json!({"path": "g.vars", "storage": "local"})).await;
    let (id, reached) = lab.hold_at(Step::Copying, unhurried("g", B)).await;
    // Without its clearance, the stream goes on for as long as this test needs.
    let outage = lab.fault(FaultKind::Freeze, CONTROLLER).await;
    drop(reached);
    let source = lab.host_client(A).unwrap();
    eventually("pages have arrived", async || {
        let qemu = lab.guest_processes(Some(B)).pop().and_then(|it| it.children().pop());
        let pid = qemu.map_or(0, |qemu| qemu.pid() as i32);
        anyhow::ensure!(procfs::process::Process::new(pid)?.status()?.rssanon > Some(40 << 10));
        Ok(())
    })
    .await;
    for digit in 1..=4 {
        store(&source, digit).await;
    }
    lab.recover(outage).await;
    lab.assert_commits(&id).await;
    store(&lab.api, 5).await;
    let file = lab.local_folder(B).join("g.vars");
    eventually("the file has its name", async || Ok(fs::metadata(&file)?)).await;
    assert_eq!([1, 2, 3, 4, 5].map(|digit| has(&file, digit)), [true; 5]);
}

#[tokio::test]
async fn a_vm_is_held_until_its_nvram_has_a_variable_whose_write_failed() {
    let Some(lab) = lab_for("a failing nvram", |_| {}).await else { return };
    let file = path(&lab, "vars");
    boot(&lab, json!({"path": file})).await;
    let qemu = Pid::from_raw(qemus_of(&lab).await[0] as i32);
    let limit =
        |current| prlimit(qemu, Resource::Fsize, Rlimit { current, maximum: None }).unwrap();
    limit(Some(0));
    begin_to_store(&lab.api, 1).await;
    let first = disk_error(&lab, 0).await;
    lab.resume("g", first).await;
    let second = disk_error(&lab, first).await;
    limit(None);
    lab.resume("g", second).await;
    store(&lab.api, 2).await;
    assert_eq!([has(&file, 1), has(&file, 2)], [true, true]);
}

#[tokio::test]
async fn a_vm_that_is_rebooted_in_its_sleep_boots_anew() {
    let Some(lab) = lab_for("a sleeping UEFI VM", |_| {}).await else { return };
    let vm = Vm { firmware: Firmware::Uefi, ..lab.define_vm("g", "").unwrap() };
    lab.create(NewGuest { memory: unit("256MiB"), ..crate::vm_copies::linux(vm) }).await;
    status_once(&lab, "g", |_| true).await;
    lab.order_vm("g", "suspend").unwrap();
    let asleep = async || lab.api.guest("g").await?.suspended_at.context("it is awake");
    let epoch = eventually("it sleeps", asleep).await;
    lab.cli("guest reboot g").await.done();
    lab.wake("g", epoch).await;
    assert_eq!(status_once(&lab, "g", |now| now.boots + now.wakes > 1).await.boots, 2);
}

/// The size of the code that its QEMU has.
async fn code_bytes(lab: &Lab) -> u64 {
    let qemu = qemus_of(lab).await[0];
    let line = fs::read_to_string(format!("/proc/{qemu}/cmdline")).unwrap();
    let mut nodes = line.split('\0').flat_map(serde_json::from_str::<Value>);
    let code = nodes.find(|node| node["node-name"] == "uefi").unwrap();
    fs::metadata(code["filename"].as_str().unwrap().replace("self", &qemu.to_string()))
        .unwrap()
        .len()
}

#[tokio::test]
async fn a_start_takes_the_code_that_goes_with_a_replaced_store() {
    let Some(lab) = lab_for("a replaced nvram", |_| {}).await else { return };
    let (file, disks) = (path(&lab, "vars"), json!([{"path": idle_image(&lab, "disk")}]));
    let parts = json!({"firmware": "uefi", "nvram": {"path": file}, "disks": disks});
    lab.create(NewGuest { state: Some(GuestState::Stopped), ..vm("g", "128MiB", parts) }).await;
    super::power::until_off(&lab).await;
    if let Err(cause) = fs::copy("/usr/share/OVMF/OVMF_VARS.fd", &file) {
        return leave_out("a store of the older size", &cause);
    }
    lab.cli("guest start g").await.done();
    assert_eq!(code_bytes(&lab).await + fs::metadata(&file).unwrap().len(), 2 << 20);
}

/// On i440fx it has another address, as after an import.
#[tokio::test]
async fn a_disk_that_is_new_to_the_variables_is_tried_before_the_shell() {
    let Some(lab) = lab_for("UEFI's order of boots", |_| {}).await else { return };
    boot(&lab, json!({"path": path(&lab, "vars")})).await;
    lab.cli("guest shutdown g --force --timeout 1s").await.done();
    let log = path(&lab, "log");
    let change = json!({"machine_type": "pc-i440fx-10.0", "serial_log": log});
    lab.cli(&format!("guest set g --vm {change}")).await.done();
    lab.cli("guest start g").await.done();
    let first = async {
        loop {
            let text = String::from_utf8_lossy(&fs::read(&log).unwrap()).into_owned();
            let mut lines = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
            if let Some(line) = lines.find(|line| line.contains("BdsDxe")) {
                return line.to_owned();
            }
            sleep(Duration::from_millis(50)).await;
        }
    };
    let first = tokio::time::timeout(5 * PATIENCE, first).await.unwrap();
    assert!(first.contains("Pci(0x2,0x0)"), "{first}");
}

/// The firmware then rewrites its whole store, byte by byte. No sync comes without a write.
#[tokio::test]
async fn a_torn_variable_costs_the_next_boot_few_syncs() {
    const FIRST_VARIABLE: usize = 100;
    /// Twice what a first boot writes.
    const MOST_BYTES: u64 = 35_000 * 512;
    /// More than an idle QEMU makes in the test's patience, and over twice what this boot needs.
    const WAKE_UPS: (u64, u64) = (50_000, 20_000_000);
    let Some(lab) = lab_for("a torn variable", |_| {}).await else { return };
    let (file, mut store) =
        (path(&lab, "vars"), fs::read("/usr/share/OVMF/OVMF_VARS_4M.fd").unwrap());
    store[FIRST_VARIABLE] = 0xaa;
    fs::write(&file, store).unwrap();
    let disks = json!([{"path": idle_image(&lab, "disk")}]);
    let parts = json!({"firmware": "uefi", "nvram": {"path": file}, "disks": disks});
    lab.create(vm("g", "128MiB", parts)).await;
    let qemu = procfs::process::Process::new(qemus_of(&lab).await[0] as i32).unwrap();
    let mut went_on = (0, std::time::Instant::now());
    while !console(&lab.api, "").await.contains("startup.nsh") {
        let io = qemu.io().unwrap();
        // Each byte that it programs has QEMU's threads wake each other, at the machine's own pace.
        if io.syscw > went_on.0 + WAKE_UPS.0 {
            went_on = (io.syscw, std::time::Instant::now());
        }
        assert!(went_on.1.elapsed() < PATIENCE && io.syscw < WAKE_UPS.1, "the firmware is stuck");
        // `wchar` would also count those wake-ups.
        assert!(io.write_bytes < MOST_BYTES, "the boot waits for too many syncs");
        sleep(Duration::from_millis(50)).await;
    }
    if qemu.io().unwrap().write_bytes == 0 {
        stillpoint_qemu::probe::leave_out("a torn variable", &"its folder counts no writes");
    }
}

#[tokio::test]
async fn a_vm_with_a_shared_nvram_and_a_local_disk_moves_before_and_after_a_backup() {
    let Some(lab) = lab_for("a shared nvram", |_| {}).await else { return };
    let disk = format!("--disk local:root,size=1MiB --nvram {}", path(&lab, "nvram"));
    let create = "guest create g --machine qemu --vcpus 1 --memory 128MiB --firmware uefi";
    lab.cli(&format!("{create} --host {A} {disk}")).await.done();
    super::devices::move_to(&lab, B).await;
    super::backups::take(&lab, scratch().path()).await;
    super::devices::move_to(&lab, A).await;
    lab.assert_runs("g").await;
}
