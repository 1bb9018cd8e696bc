//! Drives a trial VM's virtio device from outside, by its legacy interface, so that the VM needs
//! no guest that can.

use std::io::{Error, Result};

use serde_json::json;
use stillpoint_machine::{PAGE_BYTES, PageNumber};

use crate::process::blocks::AllMemory;
use crate::process::qmp::Qmp;

pub const BLOCK: u32 = 0x1001_1af4;
pub const BALLOON: u32 = 0x1002_1af4;

const PCI_ADDRESS: u16 = 0xcf8;
const PCI_DATA: u16 = 0xcfc;
const PORTS_AND_DMA: u32 = 0b101;
const DRIVER_IS_READY: u32 = 0b111;
const HAS_NEXT: u16 = 1;
const IS_FILLED: u16 = 2;
const DESCRIPTOR_BYTES: usize = 16;

/// A part of a request.
pub struct Buffer {
    pub page: PageNumber,
    pub bytes: u32,
    pub is_filled_by_device: bool,
}

/// A device's first queue, which takes up to three pages. It has one request at a time.
pub struct Queue {
    port: u16,
    page: PageNumber,
    length: usize,
    offered: u16,
}

fn monitor(qmp: &mut Qmp, line: String) -> Result<String> {
    let answer = qmp.call("human-monitor-command", json!({"command-line": line}))?;
    Ok(answer.as_str().unwrap_or_default().into())
}

/// `size` is `b`, `h` or `w`.
fn output(qmp: &mut Qmp, size: char, port: u16, value: u32) -> Result<()> {
    monitor(qmp, format!("o /{size} {port} {value}")).map(drop)
}

fn input(qmp: &mut Qmp, size: char, port: u16) -> Result<u32> {
    let answer = monitor(qmp, format!("i /{size} {port}"))?;
    let value = answer.trim().rsplit_once("0x").and_then(|it| u32::from_str_radix(it.1, 16).ok());
    value.ok_or_else(|| Error::other(format!("QEMU says: {answer}")))
}

fn select(qmp: &mut Qmp, slot: u32, register: u32) -> Result<()> {
    output(qmp, 'w', PCI_ADDRESS, 1 << 31 | slot << 11 | register)
}

fn slot_of(qmp: &mut Qmp, device: u32) -> Result<u32> {
    for slot in 1..32 {
        select(qmp, slot, 0)?;
        if input(qmp, 'w', PCI_DATA)? == device {
            return Ok(slot);
        }
    }
    Err(Error::other("QEMU has no virtio device with the legacy interface"))
}

impl Queue {
    /// Gives the `device` its ports from `port` on, and a queue at `page`.
    pub fn open(qmp: &mut Qmp, device: u32, port: u16, page: PageNumber) -> Result<Self> {
        let slot = slot_of(qmp, device)?;
        for (register, value) in [(0x10, port.into()), (4, PORTS_AND_DMA)] {
            select(qmp, slot, register)?;
            output(qmp, 'w', PCI_DATA, value)?;
        }
        let length = input(qmp, 'h', port + 12)? as usize;
        if length * DESCRIPTOR_BYTES > PAGE_BYTES {
            return Err(Error::other("QEMU's virtio queue is longer than expected"));
        }
        output(qmp, 'w', port + 8, page)?;
        output(qmp, 'b', port + 18, DRIVER_IS_READY)?;
        Ok(Self { port, page, length, offered: 0 })
    }

    /// Those with the descriptors and the ring of offers. The ring of answers follows.
    fn own_pages(&self) -> PageNumber {
        (self.length * (DESCRIPTOR_BYTES + 2) + 6).div_ceil(PAGE_BYTES) as PageNumber
    }

    pub fn submit(&mut self, qmp: &mut Qmp, memory: &AllMemory, request: &[Buffer]) -> Result<()> {
        let mut bytes = Vec::new();
        for (next, buffer) in (1u16..).zip(request) {
            let link = if usize::from(next) < request.len() { HAS_NEXT } else { 0 };
            let flags = link | if buffer.is_filled_by_device { IS_FILLED } else { 0 };
            bytes.extend((u64::from(buffer.page) * PAGE_BYTES as u64).to_le_bytes());
            bytes.extend(buffer.bytes.to_le_bytes());
            bytes.extend([flags, next].map(u16::to_le_bytes).as_flattened());
        }
        // Every entry of the ring names the first descriptor.
        self.offered += 1;
        bytes.resize(self.length * DESCRIPTOR_BYTES + 2, 0);
        bytes.extend(self.offered.to_le_bytes());
        bytes.resize(self.own_pages() as usize * PAGE_BYTES, 0);
        memory.write(&Vec::from_iter(self.page..self.page + self.own_pages()), &bytes)?;
        output(qmp, 'h', self.port + 16, 0)
    }

    pub fn is_served(&self, memory: &AllMemory) -> Result<bool> {
        let mut answers = [0; PAGE_BYTES];
        memory.read(&[self.page + self.own_pages()], &mut answers)?;
        Ok(answers[2..4] == self.offered.to_le_bytes())
    }
}
