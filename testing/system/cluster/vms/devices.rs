//! A VM's devices, as an operator asks for them and as its guest sees them.

use std::collections::BTreeSet;

use super::backups::{shell, take, type_in};
use super::*;
use crate::vm_copies::{lab_for, linux};
use crate::vm_files::path;

const END: &str = "inventory ends";

/// Its guest then prints its [`inventory`] as it boots. It starts its other vCPUs only once it has set
/// up its devices, since QEMU 10.0's emulation can abort if one runs while another remaps them.
pub fn with_drivers(vm: Vm) -> Vm {
    let cmdline = vm.cmdline.map(|text| text + " maxcpus=1");
    Vm { initrd: vm.initrd.map(|path| path + "-devices"), cmdline, ..vm }
}

fn log_of(lab: &Lab) -> String {
    String::from_utf8_lossy(&std::fs::read(lab.log_of_vm("g")).unwrap_or_default())
        .replace('\r', "")
}

/// The one with that number in its log, from 1.
pub async fn inventory(lab: &Lab, number: usize) -> String {
    let wait = async {
        loop {
            let log = log_of(lab);
            let part = log.split("inventory begins\n").nth(number);
            if let Some((lines, _)) = part.and_then(|it| it.split_once(END)) {
                return lines.to_owned();
            }
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(5 * PATIENCE, wait).await.unwrap_or_else(|_| panic!("{}", log_of(lab)))
}

pub async fn inventory_now(lab: &Lab) -> String {
    let earlier = log_of(lab).matches(END).count();
    type_in(lab, "g", "/inventory").await;
    inventory(lab, earlier + 1).await
}

pub fn assert_alike(now: &str, before: &str) {
    let (new, old) = (BTreeSet::from_iter(now.lines()), BTreeSet::from_iter(before.lines()));
    let (gained, lost) =
        (Vec::from_iter(new.difference(&old)), Vec::from_iter(old.difference(&new)));
    assert!(now == before, "it has gained {gained:#?}\nand lost {lost:#?}");
}

pub async fn move_to(lab: &Lab, host: &str) {
    lab.assert_commits(&lab.api.migrate(unhurried("g", host)).await.unwrap().id).await;
}

/// It has the test guest's own disk, and what these flags give it.
pub async fn create(lab: &Lab, flags: &str) {
    let vm = with_drivers(lab.define_vm("g", "shell=1").unwrap());
    let mut create =
        lab.command(&format!("guest create g --machine qemu --memory 192MiB --host {A}"));
    let texts = [&vm.kernel, &vm.initrd, &vm.cmdline, &vm.serial_log];
    for (flag, text) in ["--kernel", "--initrd", "--cmdline", "--serial-log"].into_iter().zip(texts)
    {
        create.arg(flag).args(text);
    }
    create.args(["--compare-memory", "--disk", &vm.disks[0].path]).args(flags.split_whitespace());
    run(&mut create).await.done();
}

#[tokio::test]
async fn local_disks_on_every_bus_move_and_are_restored_with_their_serial_numbers() {
    let Some(lab) = lab_for("a VM's buses", |_| {}).await else { return };
    std::fs::write(lab.local_folder(A).join("seed.iso"), [7; 1 << 20]).unwrap();
    let flags = "--vcpus 2 --machine-type pc-i440fx-10.0 --cpu host-model --topology cores=2 \
        --smbios system_serial=A17 --device virtio_scsi,queues=2,io_thread=1 --device vga \
        --device usb_tablet --disk local:qcow2:a,size=16MiB,serial=on-scsi,bus=scsi \
        --disk local:b,size=16MiB,serial=on-ide,bus=ide --disk local:cdrom:seed.iso,bus=ide \
        --disk local:qcow2:c,size=16MiB,serial=on-virtio,io_thread=1,queues=1";
    create(&lab, flags).await;
    let seen = inventory(&lab, 1).await;
    for words in ["on-scsi", "on-ide", "on-virtio", "QEMU DVD-ROM", "product_serial:A17"] {
        assert!(seen.contains(words), "no {words} in {seen}");
    }
    assert!(!seen.contains(" svm") && !seen.contains(" vmx"), "{seen}");
    let shown = lab.cli("guest show g").await;
    assert!(shown.done().contains("serial=on-scsi, bus=scsi, unit=0:0:0"), "{shown:?}");

    let disks = "sda sdb vdb";
    let write = "dd if=/dev/urandom of=/dev/$d bs=64k count=16 oflag=direct 2>&-";
    let read = format!(
        "for d in {disks} sr0; do dd if=/dev/$d bs=1M count=1 iflag=direct 2>&-; done | md5sum"
    );
    let written = shell(&lab, "g", &format!("for d in {disks}; do {write}; done; {read}")).await;
    move_to(&lab, B).await;
    assert_alike(&inventory_now(&lab).await, &seen);
    assert_eq!(shell(&lab, "g", &read).await, written);

    let folder = scratch();
    take(&lab, folder.path()).await;
    assert_eq!(shell(&lab, "g", &read).await, written);
    lab.cli("guest delete g").await.done();
    lab.cli(&format!("backup restore {} --host {A} --disks-in .", folder.path().display()))
        .await
        .done();
    assert_alike(&inventory(&lab, 3).await, &seen);
    assert_eq!(shell(&lab, "g", &read).await, written);
}

#[tokio::test]
async fn a_plain_vm_grows_to_32_disks_and_what_it_had_stays_in_place() {
    let Some(lab) = lab_for("a VM's many disks", |_| {}).await else { return };
    create(&lab, "--vcpus 1 --guest-agent").await;
    assert_eq!(lab.show("g").await.vm.unwrap().hardware, None);
    let plain = inventory(&lab, 1).await;
    lab.cli("guest shutdown g --force --timeout 0s").await.done();
    let disk =
        |it| format!(" --add-disk {},size=1MiB,serial=number-{it}", path(&lab, &format!("{it}")));
    let set = format!("guest set g --add-device rng{}", String::from_iter((2..=32).map(disk)));
    lab.cli(&set).await.done();
    lab.cli(&format!("guest set g{}", disk(33))).await.assert_fails(2, "at most 32 disks");
    lab.cli("guest start g").await.done();
    let seen = inventory(&lab, 2).await;
    assert_eq!(
        seen.lines().filter(|it| it.starts_with("disk ") && it.contains("number-")).count(),
        31
    );
    // Without the firmware's windows for them, which the new devices shift.
    for line in plain.lines().filter(|it| it.starts_with("pci ")) {
        assert!(seen.contains(line.rsplitn(3, ' ').last().unwrap()), "no {line} in {seen}");
    }
    move_to(&lab, B).await;
    assert_alike(&inventory_now(&lab).await, &seen);
}

#[tokio::test]
async fn a_snapshot_of_a_vm_with_a_display_has_its_video_memory() {
    let Some(lab) = lab_for("a VM's display", |_| {}).await else { return };
    let vm = with_drivers(lab.define_vm("g", "shell=1").unwrap());
    let hardware = serde_json::json!({"devices": [{"model": "vga"}, {"model": "usb_tablet"}]});
    let hardware = serde_json::from_value(hardware).unwrap();
    let vm = Vm { disks: Vec::new(), serial_log: None, hardware, ..vm };
    lab.create(NewGuest { memory: unit("192MiB"), ..linux(vm) }).await;
    // The kernel keeps the text of its console there.
    let (write, read) = ("echo drawn >/dev/tty0", "grep -o drawn /dev/vcs");
    assert_eq!(shell(&lab, "g", &format!("{write}; {read}")).await, "drawn");
    move_to(&lab, B).await;
    let snapshot = lab.api.take_snapshot("g", Once::default()).await.unwrap();
    lab.cli(&format!("snapshot restore {} --name twin", snapshot.id)).await.done();
    type_in(&lab, "twin", &format!("echo it\" has \"$({read})")).await;
    assert_eq!(super::backups::await_line(&lab, "twin", "it has").await, "drawn");
}
