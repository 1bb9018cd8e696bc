//! Freed memory, the older chipset, a baseline processor and block devices.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::process::Command;

use anyhow::ensure;
use rustix::fs::{Mode, OFlags};

use super::*;
use crate::vm_copies::{lab_for, linux};
use crate::vm_files::{on_disk, path};

async fn moved(lab: &Lab, guest: &str, to: &str) -> Migration {
    lab.assert_commits(&lab.api.migrate(unhurried(guest, to)).await.unwrap().id).await
}

/// Returns once it has filled and freed so much.
async fn use_memory(lab: &Lab, mib: u64) {
    let orders = status_once(lab, "g", |_| true).await.orders;
    for (number, order) in [(1, format!("use {mib}")), (2, "nothing".into())] {
        lab.order_vm("g", &order).unwrap();
        status_once(lab, "g", |now| now.orders == orders + number).await;
    }
}

/// A guest reports only whole blocks of 2 MiB, so some stays.
async fn until_it_is_given_back(lab: &Lab, mib: u64) {
    let qemu = lab.guest_processes(Some(A))[0].children()[0].pid();
    eventually("its host has the memory back", async || {
        let status = procfs::process::Process::new(qemu as i32)?.status()?;
        let freed = (status.vmhwm.unwrap() - status.vmrss.unwrap()) >> 10;
        ensure!(freed >= mib - 48, "{freed} MiB");
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn memory_that_a_guest_has_freed_is_not_sent() {
    let mut sent = Vec::new();
    for free_page_reporting in [Some(false), None] {
        let Some(lab) = lab_for("freed memory", |_| {}).await else { return };
        let vm = Vm { free_page_reporting, ..lab.define_vm("g", "").unwrap() };
        lab.create(NewGuest { memory: unit("512MiB"), ..linux(vm) }).await;
        use_memory(&lab, 384).await;
        if free_page_reporting.is_none() {
            until_it_is_given_back(&lab, 384).await;
        }
        let Progress { sent_bytes, compared_bytes, .. } = moved(&lab, "g", B).await.progress;
        assert_eq!(compared_bytes, Some(512 << 20));
        sent.push(sent_bytes);
    }
    assert!(3 * sent[1] < sent[0], "{sent:?}");
}

#[tokio::test]
async fn memory_that_is_freed_after_it_was_sent_arrives_as_zeros() {
    free_memory_in_a_move(false).await;
}

#[tokio::test]
async fn freed_memory_has_one_checksum_under_a_hold_across_a_move() {
    free_memory_in_a_move(true).await;
}

async fn free_memory_in_a_move(is_held: bool) {
    for compare_memory in [true, false] {
        let Some(lab) = lab_for("memory that is freed in a move", |_| {}).await else { return };
        let vm = Vm { compare_memory, ..lab.define_vm("g", "").unwrap() };
        lab.create(NewGuest { memory: unit("384MiB"), ..linux(vm) }).await;
        status_once(&lab, "g", |_| true).await;
        let (id, reached) = lab.hold_at(Step::Copying, unhurried("g", B)).await;
        // Without its clearance, the stream goes on for as long as this test needs.
        let outage = lab.fault(FaultKind::Freeze, CONTROLLER).await;
        drop(reached);
        use_memory(&lab, 192).await;
        until_it_is_given_back(&lab, 192).await;
        let source = lab.host_client(A).unwrap();
        let mut held = None;
        if is_held {
            let hold = source.pause("g", forever()).await.unwrap();
            held = Some((hold, source.checksum("g").await.unwrap()));
        }
        lab.recover(outage).await;
        assert_eq!(lab.assert_commits(&id).await.progress.compared_bytes, Some(384 << 20));
        if let Some((hold, before)) = held {
            assert_eq!(lab.api.checksum("g").await.unwrap().memory, before.memory);
            lab.resume("g", hold.epoch).await;
        }
        use_memory(&lab, 192).await;
        assert_eq!(lab.vm_status("g").unwrap().errors, 0);
    }
}

#[tokio::test]
async fn an_i440fx_with_the_baseline_cpu_moves_and_reboots() {
    let Some(lab) = lab_for("an i440fx", |_| {}).await else { return };
    let (machine_type, cpu) = (Some("pc-i440fx-10.0".into()), Some("baseline".into()));
    let made = lab.create(linux(Vm { machine_type, cpu, ..lab.define_vm("g", "").unwrap() })).await;
    let cpu = made.vm.unwrap().cpu.unwrap();
    assert!(lab.host(B).await.qemu.unwrap().cpus.contains(&cpu) && cpu != "qemu64", "{cpu}");
    status_once(&lab, "g", |_| true).await;
    moved(&lab, "g", B).await;
    lab.order_vm("g", "reboot").unwrap();
    status_once(&lab, "g", |now| now.boots == 2).await;
    moved(&lab, "g", A).await;
    let before = lab.vm_status("g").unwrap().writes;
    assert_eq!(status_once(&lab, "g", |now| now.writes > before + 1000).await.errors, 0);
    assert_eq!(lab.show("g").await.reboots, 1, "its firmware has asked for another reset");
}

pub struct Loop(pub String);

impl Loop {
    /// None for a user who may not make one.
    pub fn over(file: &Path) -> Option<Self> {
        Self::with(file, "--partscan")
    }

    pub fn with(file: &Path, flags: &str) -> Option<Self> {
        let made = Command::new("losetup")
            .args(["--find", "--show"])
            .args(flags.split(' '))
            .arg(file)
            .output()
            .ok();
        let made = made.filter(|it| it.status.success()).map(|it| it.stdout);
        if made.is_none() {
            _ = writeln!(std::io::stderr(), "left out: a block device, since losetup fails");
        }
        made.map(|name| Self(String::from_utf8(name).unwrap().trim().into()))
    }
}

impl Drop for Loop {
    fn drop(&mut self) {
        _ = Command::new("losetup").args(["--detach", &self.0]).status();
    }
}

#[tokio::test]
async fn a_device_and_its_partition_have_one_vm() {
    let file = tempfile::NamedTempFile::new().unwrap();
    file.as_file().set_len(16 << 20).unwrap();
    let Some(device) = Loop::over(file.path()) else { return };
    let names = tempfile::Builder::new().prefix("stillpoint-test").tempdir_in("/dev").unwrap();
    for (number, start) in [("1", "2048"), ("2", "8192")] {
        let added = Command::new("addpart").args([&device.0, number, start, "4096"]).status();
        assert!(added.unwrap().success());
    }
    let [whole, first, second] = [("whole", ""), ("first", "p1"), ("second", "p2")].map(|it| {
        let name = names.path().join(it.0).display().to_string();
        std::os::unix::fs::symlink(format!("{}{}", device.0, it.1), &name).unwrap();
        on_disk(it.0, &name, false, None)
    });
    let allow =
        |config: &mut LabConfig| config.env.push(("STILLPOINT_VM_DEVICE", names.path().into()));
    let Some(lab) = lab_for("a device's partition", allow).await else { return };
    let assert_taken = async |new: &NewGuest| {
        let refusal = refused(lab.api.create_guest(new.clone()).await, Code::NoCapacity);
        assert!(refusal.detail.contains("another VM is using it"), "{refusal}");
    };
    lab.create(whole.clone()).await;
    assert_taken(&first).await;
    lab.cli("guest delete whole").await.done();
    lab.create(first).await;
    lab.create(second).await;
    assert_taken(&whole).await;
}

#[tokio::test]
async fn a_block_device_has_one_vm_which_moves_only_where_its_name_leads_to_the_same() {
    let folder = tempfile::tempdir().unwrap();
    let names = tempfile::Builder::new().prefix("stillpoint-test").tempdir_in("/dev");
    let [Some(own), Some(other)] = ["own", "other"].map(|name| {
        File::create(folder.path().join(name)).unwrap().set_len(16 << 20).unwrap();
        Loop::over(&folder.path().join(name))
    }) else {
        return;
    };
    // As a volume manager makes them.
    let names = names.unwrap();
    let name = names.path().join("data").display().to_string();
    let lead_to = |device: &str| {
        _ = fs::remove_file(&name);
        std::os::unix::fs::symlink(device, &name).unwrap();
    };
    let allow =
        |config: &mut LabConfig| config.env.push(("STILLPOINT_VM_DEVICE", names.path().into()));
    let Some(lab) = lab_for("a block device", allow).await else { return };
    let refusal = async |disk: &str, code| {
        refused(lab.api.create_guest(on_disk("h", disk, false, None)).await, code).detail
    };
    assert!(refusal(&own.0, Code::NoCapacity).await.contains("no --vm-device"));
    lead_to(&path(&lab, "."));
    assert!(refusal(&name, Code::NoCapacity).await.contains("not a block device"));
    lead_to(&own.0);
    // As a mount holds it.
    let mounted = rustix::fs::open(&own.0, OFlags::EXCL | OFlags::CLOEXEC, Mode::empty()).unwrap();
    assert!(refusal(&name, Code::NoCapacity).await.contains("has it mounted"));
    drop(mounted);

    let mut vm = lab.define_vm("g", "data_mib=8 data_kib_s=512").unwrap();
    vm.disks.push(VmDisk { path: name.clone(), ..VmDisk::default() });
    lab.create(linux(vm)).await;
    status_once(&lab, "g", |now| now.flushed > 5).await;
    assert!(refusal(&name, Code::AlreadyExists).await.contains("g already has the device"));
    // As on another host, no lock shows through it.
    let (twin, number) = (format!("{name}-again"), fs::metadata(&own.0).unwrap().rdev());
    let kind = rustix::fs::FileType::BlockDevice;
    rustix::fs::mknodat(rustix::fs::CWD, &twin, kind, Mode::RWXU, number).unwrap();
    assert!(refusal(&twin, Code::NoCapacity).await.contains(&own.0));
    moved(&lab, "g", B).await;
    lab.order_vm("g", "verify").unwrap();
    assert_eq!(status_once(&lab, "g", |now| now.verified == 1).await.errors, 0);

    lead_to(&other.0);
    let elsewhere = lab.cli(&format!("migrate g --to {A} --max-blackout 20s")).await;
    elsewhere.assert_fails(1, "is not the file that the VM started with");
    assert_eq!(fs::metadata(folder.path().join("other")).unwrap().blocks(), 0);
    let mut first = [0; 1 << 20];
    File::open(&own.0).unwrap().read_exact_at(&mut first, 0).unwrap();
    assert!(first.iter().any(|byte| *byte != 0), "nothing has reached the device");
}

/// Two devices, and one name that may lead to either.
struct Namesakes {
    devices: [Loop; 2],
    names: tempfile::TempDir,
    _files: tempfile::TempDir,
}

impl Namesakes {
    async fn with_lab() -> Option<(Self, Lab)> {
        let files = tempfile::tempdir().unwrap();
        let [own, other] = ["own", "other"].map(|name| {
            File::create(files.path().join(name)).unwrap().set_len(16 << 20).unwrap();
            Loop::over(&files.path().join(name))
        });
        let devices = [own?, other?];
        let names = tempfile::Builder::new().prefix("stillpoint-test").tempdir_in("/dev").unwrap();
        let allow =
            |config: &mut LabConfig| config.env.push(("STILLPOINT_VM_DEVICE", names.path().into()));
        let lab = lab_for("a VM's own device", allow).await?;
        Some((Self { devices, names, _files: files }, lab))
    }

    /// Returns the name.
    fn lead_to(&self, device: usize) -> String {
        let name = self.names.path().join("data");
        _ = fs::remove_file(&name);
        std::os::unix::fs::symlink(&self.devices[device].0, &name).unwrap();
        name.display().to_string()
    }
}

const ANOTHER_DEVICE: &str = "is not the VM's own device";

#[tokio::test]
async fn a_lost_vm_boots_only_from_its_own_block_device() {
    let Some((namesakes, lab)) = Namesakes::with_lab().await else { return };
    let new = on_disk("g", &namesakes.lead_to(0), false, None);
    let new = NewGuest { request_id: Some("first".into()), ..new };
    let made = lab.create(new.clone()).await;
    assert_eq!(lab.api.create_guest(new).await.unwrap().id, made.id);
    lab.bounce(FaultKind::PowerOff, A).await;
    lab.assert_lost("g").await;
    namesakes.lead_to(1);
    let elsewhere = super::claims::boot_afresh(&lab, "g", super::claims::on_host(B)).await;
    let refusal = elsewhere.expect_err("it has booted from another device");
    assert!(refusal.detail.contains(ANOTHER_DEVICE), "{refusal}");
    namesakes.lead_to(0);
    super::claims::boot_afresh(&lab, "g", super::claims::on_host(B)).await.unwrap();
    moved(&lab, "g", A).await;
}

#[tokio::test]
async fn an_added_device_is_replaced_only_on_the_operators_word() {
    let Some((namesakes, lab)) = Namesakes::with_lab().await else { return };
    let guest = on_disk("g", &crate::vm_files::idle_image(&lab, "disk"), false, None);
    lab.create(NewGuest { state: Some(GuestState::Stopped), ..guest }).await;
    lab.cli(&format!("guest set g --add-disk {}", namesakes.lead_to(0))).await.done();
    moved(&lab, "g", B).await;
    namesakes.lead_to(1);
    lab.cli("guest start g").await.assert_fails(1, ANOTHER_DEVICE);
    lab.cli(r#"guest set g --label took=other --vm {"device_ids":{}}"#).await.done();
    lab.cli("guest start g").await.done();
    assert_eq!(lab.show("g").await.rules.labels["took"], "other");
    lab.cli("guest shutdown g --force --timeout 0s").await.done();
    namesakes.lead_to(0);
    lab.cli("guest start g").await.assert_fails(1, ANOTHER_DEVICE);
}

#[tokio::test]
async fn a_snapshot_is_restored_with_the_identities_of_its_devices() {
    let Some((namesakes, lab)) = Namesakes::with_lab().await else { return };
    lab.create(on_disk("g", &namesakes.lead_to(0), true, None)).await;
    let snapshot = lab.api.take_snapshot("g", Once::default()).await.unwrap();
    lab.cli("guest delete g").await.done();
    lab.cli(&format!("snapshot restore {} --name twin", snapshot.id)).await.done();
    lab.cli("guest shutdown twin --force --timeout 0s").await.done();
    namesakes.lead_to(1);
    lab.cli("guest start twin").await.assert_fails(1, ANOTHER_DEVICE);
}
