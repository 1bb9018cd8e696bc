//! Keeps the firmware's lock on the memory of its system management mode, on a q35.
//!
//! The chipset takes the lock only once it has been asked whether it has one. QEMU 10.0 does not
//! move that fact, and so clears the lock as it loads it.

use std::io;

use super::pci::{self, HOST_BRIDGE};
use super::sections;
use crate::process::qmp::Qmp;

const REGISTER: u32 = 0x9c;
const QUESTION: u8 = 0xff;
/// A version comes first.
const REGISTERS_AT: usize = 4;

pub fn has_been_asked(devices: &[u8]) -> bool {
    let bridges = sections::bodies(devices, &["mch"]);
    let register = bridges.first().and_then(|it| devices[it.clone()].get(place()));
    register.is_some_and(|it| *it != 0)
}

fn place() -> usize {
    REGISTERS_AT + REGISTER as usize
}

/// Before QEMU loads the devices.
pub fn ask(qmp: &mut Qmp) -> io::Result<()> {
    pci::use_ports(qmp, |ports| ports.write_byte(HOST_BRIDGE, REGISTER, QUESTION))
}
