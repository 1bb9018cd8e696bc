//! Reaches the registers of a stopped VM's PCI devices, by the ports that its guest uses.

use std::io;

use serde_json::{Value, json};

use crate::process::qmp::Qmp;

const ADDRESS_PORT: u32 = 0xcf8;
const DATA_PORT: u32 = 0xcfc;
const ENABLED: u32 = 1 << 31;

/// Where a device's registers begin.
#[derive(Clone, Copy)]
pub struct Place(u32);

pub const HOST_BRIDGE: Place = Place(ENABLED);

pub struct Device {
    pub id: String,
    pub place: Place,
    /// The first of its own ports, if the guest has given it any.
    pub ports: Option<u32>,
}

/// Those behind a bridge that the guest has not set up are missing.
pub fn list(qmp: &mut Qmp) -> io::Result<Vec<Device>> {
    fn add(found: &mut Vec<Device>, bus: &Value) {
        for device in bus["devices"].as_array().into_iter().flatten() {
            let part = |key: &str, shift: u32| (device[key].as_u64().unwrap_or(0) as u32) << shift;
            let place = Place(ENABLED | part("bus", 16) | part("slot", 11) | part("function", 8));
            let mut regions = device["regions"].as_array().into_iter().flatten();
            let ports = regions.find(|it| it["type"] == "io").and_then(|it| it["address"].as_u64());
            let ports = ports.and_then(|it| u16::try_from(it).ok()).map(u32::from);
            found.push(Device {
                id: device["qdev_id"].as_str().unwrap_or("").into(),
                place,
                ports,
            });
            add(found, &device["pci_bridge"]);
        }
    }
    let (buses, mut found) = (qmp.call("query-pci", json!({}))?, Vec::new());
    buses.as_array().into_iter().flatten().for_each(|bus| add(&mut found, bus));
    Ok(found)
}

/// The guest may have been stopped between its two steps, so this puts its address back.
pub fn use_ports<T>(
    qmp: &mut Qmp,
    work: impl FnOnce(&mut Ports) -> io::Result<T>,
) -> io::Result<T> {
    let mut ports = Ports(qmp);
    let address = ports.input(ADDRESS_PORT)?;
    let done = work(&mut ports)?;
    ports.tell(format!("o /w {ADDRESS_PORT} {address}")).map(|_| done)
}

pub struct Ports<'a>(&'a mut Qmp);

impl Ports<'_> {
    pub fn read(&mut self, device: Place, register: u32) -> io::Result<u32> {
        self.point(device, register)?;
        self.input(DATA_PORT)
    }

    pub fn write(&mut self, device: Place, register: u32, word: u32) -> io::Result<()> {
        self.point(device, register)?;
        self.tell(format!("o /w {DATA_PORT} {word}")).map(drop)
    }

    /// `register` is the first of its word.
    pub fn write_byte(&mut self, device: Place, register: u32, byte: u8) -> io::Result<()> {
        self.point(device, register)?;
        self.output(DATA_PORT, byte)
    }

    pub fn output(&mut self, port: u32, byte: u8) -> io::Result<()> {
        self.tell(format!("o /b {port} {byte}")).map(drop)
    }

    fn point(&mut self, Place(device): Place, register: u32) -> io::Result<()> {
        self.tell(format!("o /w {ADDRESS_PORT} {}", device | register)).map(drop)
    }

    fn input(&mut self, port: u32) -> io::Result<u32> {
        let answer = self.tell(format!("i /w {port}"))?;
        let digits = answer.as_str().and_then(|it| it.trim().rsplit("0x").next());
        let word = digits.and_then(|it| u32::from_str_radix(it, 16).ok());
        word.ok_or_else(|| io::Error::other(format!("QEMU reads a port as {answer}")))
    }

    fn tell(&mut self, line: String) -> io::Result<Value> {
        self.0.call("human-monitor-command", json!({"command-line": line}))
    }
}
