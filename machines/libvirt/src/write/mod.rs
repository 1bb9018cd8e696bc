//! Writes a VM's definition as a libvirt domain, with the same hardware at the same addresses.
//!
//! It needs nothing of the domain that the VM may have been, so it works on any host.

mod board;
mod cards;
mod devices;
mod disks;
mod tag;

use std::collections::BTreeMap;

use stillpoint_api::{Accelerator, Board, DeviceModel, DiskBus, Hardware, Vm};

use self::tag::{Tag, tag};
use crate::Refusal;
use crate::domain::with_hyphens;

/// Of the elements by which libvirt passes an option on to QEMU.
pub(crate) const QEMUS_NAMESPACE: &str = "http://libvirt.org/schemas/domain/qemu/1.0";
pub(crate) const INCOMING: [&str; 2] = ["-incoming", "defer"];
/// libvirt has no words of its own for a lean q35.
pub(crate) const LEAN: [&str; 2] = ["-machine", "sata=off,smbus=off"];

pub struct Leaving<'a> {
    pub name: &'a str,
    /// The guest's. It becomes the UUID of a VM that has none.
    pub id: u128,
    pub vcpus: u16,
    pub memory_bytes: u64,
    /// It has been [completed](Vm::completed).
    pub vm: &'a Vm,
    /// Those of its images' disks, by their paths.
    pub sizes: &'a BTreeMap<String, u64>,
    /// How far its guest keeps the battery clock ahead of UTC.
    pub clock_offset_s: i32,
}

pub struct Written {
    pub name: String,
    pub uuid: [u8; 16],
    /// Of a domain whose QEMU waits for the VM's stream.
    pub incoming: String,
    /// Of the domain that later boots.
    pub defined: String,
}

/// A refusal names what libvirt cannot be given.
pub fn write_domain(leaving: &Leaving) -> Result<Written, Refusal> {
    let mut vm = leaving.vm.clone().laid_out().with_boot_order();
    spare_first_sata(&mut vm);
    let hardware = vm.hardware.clone().unwrap_or_default();
    let own = vm.uuid.as_ref().and_then(|it| u128::from_str_radix(&it.replace('-', ""), 16).ok());
    let number = own.unwrap_or(leaving.id);
    let uuid = with_hyphens(&format!("{number:032x}"));
    let writer = Writer { vm: &vm, hardware: &hardware, uuid: &uuid, sizes: leaving.sizes };
    let kind = if vm.accelerator == Some(Accelerator::Kvm) { "kvm" } else { "qemu" };
    let devices = tag("devices").children(writer.disks()?).children(writer.cards()?);
    let domain = (tag("domain").set("type", kind).set("xmlns:qemu", QEMUS_NAMESPACE))
        .child(tag("name").text(leaving.name))
        .child(tag("uuid").text(&uuid))
        .child(tag("memory").set("unit", "KiB").text(leaving.memory_bytes >> 10))
        .children(writer.board(leaving.vcpus)?)
        .child(devices.children(writer.devices()));
    let is_lean_q35 = hardware.board == Board::Lean && !vm.is_i440fx();
    let with = |arguments: &[&str], clock_offset_s| {
        let all = LEAN.iter().filter(|_| is_lean_q35).chain(arguments);
        let all = all.map(|it| tag("qemu:arg").set("value", it));
        domain
            .clone()
            .child(writer.clock(clock_offset_s))
            .filled(tag("qemu:commandline").children(all))
    };
    Ok(Written {
        name: leaving.name.into(),
        uuid: number.to_be_bytes(),
        // The stream has the clock's offset.
        incoming: with(&INCOMING, 0).filled(writer.rom_sizes()).to_string(),
        defined: with(&[], leaving.clock_offset_s).to_string(),
    })
}

/// To libvirt, a q35's first SATA controller is the chipset's, which a lean one lacks.
fn spare_first_sata(vm: &mut Vm) {
    let is_q35 = !vm.is_i440fx();
    let Some(hardware) = vm.hardware.as_mut().filter(|it| is_q35 && it.board == Board::Lean) else {
        return;
    };
    if hardware.devices.iter().any(|it| it.model == DeviceModel::Ahci && it.index == Some(0)) {
        let controllers = hardware.devices.iter_mut().filter(|it| it.model == DeviceModel::Ahci);
        let drives = vm.disks.iter_mut().flat_map(|it| &mut it.device);
        let drives = drives.chain(&mut hardware.empty_drives).filter(|it| it.bus == DiskBus::Sata);
        let numbers = drives.flat_map(|it| &mut it.unit).map(|it| &mut it.controller);
        numbers.chain(controllers.flat_map(|it| &mut it.index)).for_each(|it| *it += 1);
    }
}

/// Of a VM that is laid out.
struct Writer<'a> {
    vm: &'a Vm,
    hardware: &'a Hardware,
    uuid: &'a str,
    sizes: &'a BTreeMap<String, u64>,
}

/// libvirt counts them from 1.
fn io_thread(number: Option<u8>) -> Option<u8> {
    number.map(|it| it.max(1))
}

fn boot(order: Option<u8>) -> Tag {
    tag("boot").maybe("order", order)
}
