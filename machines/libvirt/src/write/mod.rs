//! Writes a VM's definition as a libvirt domain, with the same hardware at the same addresses.
//!
//! It needs nothing of the domain that the VM may have been, so it works on any host.

mod board;
mod cards;
mod devices;
mod disks;
mod tag;

use stillpoint_api::{Accelerator, Board, Hardware, Vm};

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
    let vm = leaving.vm.clone().laid_out().with_boot_order();
    let hardware = vm.hardware.clone().unwrap_or_default();
    let own = vm.uuid.as_ref().and_then(|it| u128::from_str_radix(&it.replace('-', ""), 16).ok());
    let number = own.unwrap_or(leaving.id);
    let uuid = with_hyphens(&format!("{number:032x}"));
    let writer = Writer { vm: &vm, hardware: &hardware, uuid: &uuid };
    let kind = if vm.accelerator == Some(Accelerator::Kvm) { "kvm" } else { "qemu" };
    let devices = tag("devices").children(writer.disks()?).children(writer.cards()?);
    let domain = (tag("domain").set("type", kind).set("xmlns:qemu", QEMUS_NAMESPACE))
        .child(tag("name").text(leaving.name))
        .child(tag("uuid").text(&uuid))
        .child(tag("memory").set("unit", "KiB").text(leaving.memory_bytes >> 10))
        .children(writer.board(leaving.vcpus)?)
        .child(devices.children(writer.devices()));
    let is_lean_q35 = hardware.board == Board::Lean && !vm.is_i440fx();
    let with = |arguments: &[&str]| {
        let all = LEAN.iter().filter(|_| is_lean_q35).chain(arguments);
        let all = all.map(|it| tag("qemu:arg").set("value", it));
        domain.clone().filled(tag("qemu:commandline").children(all))
    };
    Ok(Written {
        name: leaving.name.into(),
        uuid: number.to_be_bytes(),
        incoming: with(&INCOMING).filled(writer.rom_sizes()).to_string(),
        defined: with(&[]).to_string(),
    })
}

/// Of a VM that is laid out.
struct Writer<'a> {
    vm: &'a Vm,
    hardware: &'a Hardware,
    uuid: &'a str,
}

/// libvirt counts them from 1.
fn io_thread(number: Option<u8>) -> Option<u8> {
    number.map(|it| it.max(1))
}

fn boot(order: Option<u8>) -> Tag {
    tag("boot").maybe("order", order)
}
