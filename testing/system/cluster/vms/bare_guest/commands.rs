//! Crosses each bus and kind of disk command with each act that stops a VM or drains its disks.
//!
//! Every row does every act for one round. `STILLPOINT_ROUNDS` asks for more.

use std::fs;
use std::process::Command;
use std::time::Duration;

use anyhow::ensure;
use serde_json::json;
use stillpoint_api::ConsoleCall;

use crate::harness::*;
use crate::vm_copies::lab_for;
use crate::vm_files::{path, vm};
use crate::vms::backups::take;

const CD_SECTORS: u32 = 4096;
const PAUSES_A_ROUND: u32 = 8;

#[derive(Clone, Copy, Debug)]
enum Act {
    Pauses,
    Move,
    /// It is cancelled in its final pause.
    AbortedMove,
    /// A snapshot of a VM with a CD, and a backup of any other.
    Save,
    RebootUnderAHold,
}

const ACTS: [Act; 6] =
    [Act::Pauses, Act::Move, Act::AbortedMove, Act::Save, Act::Move, Act::RebootUnderAHold];

/// `bus` and `kind` are the names in `disk_guest.c`.
#[derive(Clone, Copy)]
struct Row {
    bus: &'static str,
    kind: &'static str,
    is_local: bool,
    accelerator: &'static str,
}

impl Row {
    fn has_cd(&self) -> bool {
        self.kind.starts_with("CD")
    }

    fn guest(&self, lab: &Lab) -> NewGuest {
        let harness =
            format!("{}/../../testing/system/cluster/harness", env!("CARGO_MANIFEST_DIR"));
        let flags = "-m32 -O2 -ffreestanding -fno-pic -fno-stack-protector -mgeneral-regs-only \
            -nostdlib -static -Wl,--build-id=none";
        let (mut cc, kernel) = (Command::new("cc"), path(lab, "kernel"));
        cc.args(flags.split(' '))
            .args([format!("-DBUS={}", self.bus), format!("-DKIND={}", self.kind)]);
        cc.args([format!("-T{harness}/bare_guest.ld"), format!("{harness}/disk_guest.c")]);
        assert!(cc.args(["-o", &kernel]).status().unwrap().success());

        let named = if self.is_local { "disk".into() } else { path(lab, "disk") };
        let sector = |number: u32| [&number.to_le_bytes()[..], &[0; 2044]].concat();
        let content = Vec::from_iter((1..=CD_SECTORS).flat_map(sector));
        fs::write(lab.local_folder(A).join(&named), content).unwrap();
        let device = json!({"bus": self.bus.to_lowercase(), "cdrom": self.has_cd()});
        let mut disk = json!({"path": named, "read_only": self.has_cd(), "device": device});
        if self.is_local {
            disk["storage"] = json!("local");
        }
        let machine_type = if self.bus == "SATA" { "pc-q35-10.0" } else { "pc-i440fx-10.0" };
        // Every KVM can give that model, and the firmware needs the flag.
        let cpu = if self.accelerator == "kvm" { "base,+tsc" } else { "qemu64" };
        let defined = json!({
            "kernel": kernel, "disks": [disk], "machine_type": machine_type, "cpu": cpu,
            "compare_memory": true,
        });
        vm("g", "16MiB", defined)
    }

    async fn cross(self) {
        let accelerate = |config: &mut LabConfig| {
            config.env.push(("STILLPOINT_VM_ACCELERATOR", self.accelerator.into()));
        };
        let Some(lab) = lab_for("a disk's commands", accelerate).await else { return };
        lab.create(self.guest(&lab)).await;
        let mut printed = assert_goes_on(&lab, "g", Some(0), "its boot").await;
        let rounds = std::env::var("STILLPOINT_ROUNDS").map_or(1, |it| it.parse().unwrap());
        for act in ACTS.repeat(rounds) {
            self.perform(&lab, act).await;
            printed = assert_goes_on(&lab, "g", Some(printed), &format!("{act:?}")).await;
        }
    }

    async fn perform(&self, lab: &Lab, act: Act) {
        let other = if lab.show("g").await.host == A { B } else { A };
        match act {
            Act::Pauses => {
                for _ in 0..PAUSES_A_ROUND {
                    let hold = pause(lab).await;
                    let at_first = self.contents(lab).await;
                    sleep(Duration::from_millis(20)).await;
                    assert!(self.contents(lab).await == at_first, "it has changed under a hold");
                    lab.resume("g", hold).await;
                    assert_goes_on(lab, "g", None, "a pause").await;
                }
            }
            Act::Move => {
                // Only a guest that is always found amid a command for an IDE CD is refused.
                for tries_left in (0..20).rev() {
                    let ran = lab.cli(&format!("migrate g --to {other} --max-blackout 20s")).await;
                    if tries_left == 0 || !format!("{ran:?}").contains("its IDE CD") {
                        ran.done();
                        break;
                    }
                }
            }
            Act::AbortedMove => {
                let (id, reached) = lab.hold_at(Step::FinalPause, unhurried("g", other)).await;
                lab.api.cancel_migration(&id).await.unwrap();
                drop(reached);
                lab.assert_aborts(&id).await;
            }
            // A snapshot of a VM with a local disk has no place to be restored beside it.
            Act::Save if self.has_cd() && self.is_local => {}
            Act::Save if self.has_cd() => {
                let take = async || Ok(lab.api.take_snapshot("g", Once::default()).await?);
                let twin = Restore { name: "twin".into(), state: None, request_id: None };
                lab.api.restore(&eventually("it stops", take).await.id, twin).await.unwrap();
                assert_goes_on(lab, "twin", None, "a restore").await;
                lab.api.delete_guest("twin").await.unwrap();
            }
            Act::Save => drop(take(lab, scratch().path()).await),
            Act::RebootUnderAHold => {
                let hold = pause(lab).await;
                lab.cli("guest reboot g").await.done();
                lab.resume("g", hold).await;
            }
        }
    }

    /// Of its memory, and of its disk.
    async fn contents(&self, lab: &Lab) -> (impl PartialEq, Vec<u8>) {
        let guest = lab.show("g").await;
        let disk = lab.local_folder(&guest.host).join(&guest.vm.unwrap().disks[0].path);
        let disk = if self.has_cd() { Vec::new() } else { fs::read(disk).unwrap() };
        (lab.checksum("g").await, disk)
    }
}

/// On busy cores a pause may be refused, which must do no harm either.
async fn pause(lab: &Lab) -> u64 {
    eventually("a pause is granted", async || Ok(lab.api.pause("g", forever()).await?.epoch)).await
}

/// Returns how much it has printed, once it has ended two more laps. It has had no fault `since` then.
async fn assert_goes_on(lab: &Lab, guest: &str, since: Option<u64>, after: &str) -> u64 {
    let (mut printed, mut laps) = (since, None);
    let watch = async {
        while laps < Some(2) {
            let call = ConsoleCall { after: printed, ..ConsoleCall::default() };
            let read = eventually("its console answers", async || {
                let read = lab.api.console(guest, call.clone()).await;
                ensure!(read.is_ok(), "{read:?}");
                Ok(read?)
            });
            let read = read.await;
            let text = String::from_utf8_lossy(&read.output);
            assert!(!text.contains(['E', 'X']), "after {after}: {}", text.replace('.', ""));
            laps = Some(laps.map_or(0, |laps| laps + text.matches('.').count()));
            printed = Some(read.next);
            sleep(Duration::from_millis(5)).await;
        }
    };
    // Some KVMs take seconds for the firmware.
    let watched = tokio::time::timeout(5 * PATIENCE, watch).await;
    watched.unwrap_or_else(|_| panic!("the guest hangs after {after}"));
    printed.unwrap()
}

macro_rules! rows {
    ($($name:ident: $bus:ident, $kind:ident, $place:ident;)*) => {$(
        #[tokio::test]
        async fn $name() {
            let (bus, kind) = (stringify!($bus), stringify!($kind));
            Row { bus, kind, is_local: stringify!($place) == "local", accelerator: "tcg" }.cross().await;
        }
    )*};
}

rows! {
    no_act_harms_a_long_read_of_a_sata_cd: SATA, CD_BY_DMA, shared;
    no_act_harms_a_long_read_of_an_ide_cd: IDE, CD_BY_DMA, shared;
    no_act_harms_a_long_read_of_a_scsi_cd: SCSI, CD_BY_DMA, shared;
    no_act_harms_a_read_of_a_sata_cd_without_dma: SATA, CD_BY_PIO, shared;
    no_act_harms_a_read_of_a_local_sata_cd_without_dma: SATA, CD_BY_PIO, local;
    no_act_harms_a_read_of_an_ide_cd_without_dma: IDE, CD_BY_PIO, shared;
    no_act_harms_a_trim_on_sata: SATA, DISCARDS, shared;
    no_act_harms_a_trim_on_ide: IDE, DISCARDS, local;
    no_act_harms_an_unmap_on_scsi: SCSI, DISCARDS, shared;
    no_act_harms_discards_on_virtio: VIRTIO, DISCARDS, local;
    no_act_harms_a_write_same_on_scsi: SCSI, WRITE_SAME, local;
    no_act_harms_writes_with_fua_on_scsi: SCSI, FUA_WRITES, shared;
    no_act_harms_queued_writes_on_sata: SATA, QUEUED_WRITES, local;
    no_act_harms_queued_writes_on_virtio: VIRTIO, QUEUED_WRITES, shared;
    no_act_harms_a_long_write_on_ide: IDE, LONG_WRITE, shared;
}

#[tokio::test]
async fn under_kvm_no_act_harms_a_trim() {
    // Most machines for tests have none, so `STILLPOINT_NEED_QEMU` does not ask for it.
    if let Err(cause) = fs::File::options().read(true).write(true).open("/dev/kvm") {
        let words = format!("left out: a trim under KVM, since /dev/kvm does not open: {cause}\n");
        return std::io::Write::write_all(&mut std::io::stderr(), words.as_bytes()).unwrap();
    }
    Row { bus: "SATA", kind: "DISCARDS", is_local: true, accelerator: "kvm" }.cross().await;
}

/// Such a thread loses an interrupt in one stop of hundreds, which no quick test would see.
#[tokio::test]
async fn no_io_thread_is_started_for_a_definition_that_asks_for_one() {
    let Some(lab) = lab_for("a VM's I/O threads", |_| {}).await else { return };
    let disk = crate::vm_files::idle_image(&lab, "disk");
    let flags = format!("--device virtio_scsi,io_thread=1 --disk {disk},io_thread=2");
    lab.cli(&format!("guest create g --machine qemu --memory 16MiB --host {A} {flags}"))
        .await
        .done();
    lab.assert_runs("g").await;
    let qemu = lab.guest_processes(Some(A))[0].children()[0].pid();
    assert!(!fs::read_to_string(format!("/proc/{qemu}/cmdline")).unwrap().contains("iothread"));
}

#[tokio::test]
async fn a_vm_amid_a_command_for_its_ide_cd_is_paused_but_neither_moved_nor_saved() {
    let emulate = |it: &mut LabConfig| it.env.push(("STILLPOINT_VM_ACCELERATOR", "tcg".into()));
    let Some(lab) = lab_for("an unfinished command", emulate).await else { return };
    let row = Row { bus: "IDE", kind: "CD_LEFT_UNREAD", is_local: false, accelerator: "tcg" };
    lab.create(row.guest(&lab)).await;
    eventually("it has begun the command", async || {
        ensure!(lab.api.console("g", ConsoleCall::default()).await?.output.contains(&b'U'));
        Ok(())
    })
    .await;
    let ended = lab.assert_aborts(&lab.api.migrate(unhurried("g", B)).await.unwrap().id).await;
    assert!(ended.reason.as_ref().unwrap().contains("its IDE CD"), "{ended:?}");
    pause(&lab).await;
    let refusal = lab.api.take_snapshot("g", Once::default()).await.unwrap_err();
    assert!(refusal.detail.contains("its IDE CD"), "{refusal}");
}
