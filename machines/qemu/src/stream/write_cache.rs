//! Keeps a disk's write cache off in the QEMU that loads its VM, which would turn it on.
//!
//! Each bus needs its own way. See `journal/state-that-the-stream-drops.md`.

use std::io;

use serde_json::{Value, json};
use stillpoint_api::DiskBus;

use super::pci::{self, Device, Ports};
use super::sections;
use crate::definition::own_files::OwnFiles;
use crate::definition::uncached::{Uncached, bus_of, starts_cached};
use crate::files::drive::{Drive, PERIPHERALS};
use crate::process::qmp::Qmp;

/// Places in a virtio disk's configuration. QEMU ignores a write to the first.
const CAPACITY: u32 = 0;
const WRITEBACK: u32 = 32;

fn is_written(drive: &&Drive) -> bool {
    !drive.is_nvram() && !drive.disk.read_only
}

/// What the guest counts on now.
pub fn ask(qmp: &mut Qmp, drives: &[Drive]) -> io::Result<Uncached> {
    if !drives.iter().any(|it| is_written(&it)) {
        return Ok(Uncached::default());
    }
    let Ok(blocks) = qmp.ask("query-block", json!({}))? else {
        return Ok(Uncached::guess(drives, |_| true));
    };
    let mut ids = Vec::new();
    for drive in drives.iter().filter(|it| is_written(it) && lacks_cache(&blocks, it)) {
        if bus_of(drive) != DiskBus::Virtio || has_switch(qmp, drive)? {
            ids.extend(drive.device.clone());
        }
    }
    Ok(Uncached { ids, is_guess: false })
}

fn lacks_cache(blocks: &Value, drive: &Drive) -> bool {
    let id = |block: &Value| {
        let path = block["qdev"].as_str()?;
        path.trim_start_matches(PERIPHERALS).split('/').next().map(String::from)
    };
    let block = blocks.as_array().into_iter().flatten().find(|it| id(it) == drive.device);
    block.is_some_and(|it| it["inserted"]["cache"]["writeback"] == false)
}

/// For a driver without it, such as a BIOS's, any QEMU sets the cache rightly as it runs the guest.
fn has_switch(qmp: &mut Qmp, drive: &Drive) -> io::Result<bool> {
    let status = qmp.ask("x-query-virtio-status", json!({"path": drive.requester()}))?;
    let features = status.map(|it| it["guest-features"].to_string());
    Ok(features.ok().is_none_or(|it| it.contains("VIRTIO_BLK_F_CONFIG_WCE")))
}

/// For a reader that only loads the stream: libvirt's QEMU, or a host of 0.6.0.
pub fn check_needs_no_help(files: &OwnFiles) -> Result<(), String> {
    let uncached = files.uncached.lock();
    let is_at_risk = |drive: &&Drive| {
        let may_be_off = uncached.is_guess || uncached.has(drive);
        let is_mended = matches!(bus_of(drive), DiskBus::Ide | DiskBus::Sata);
        may_be_off && !is_mended && starts_cached(drive)
    };
    files.drives.iter().find(is_at_risk).map_or(Ok(()), |drive| {
        Err(format!(
            "the disk {} has its write cache off, and libvirt or a host of 0.6.0 would turn it on \
             unknown to the guest; turn it on in the guest, or upgrade that host",
            drive.disk.path
        ))
    })
}

/// An ATA disk tells its guest the setting in word 85 of its identity. The QEMU that loads that
/// takes it from byte 85, which is padding after the model's name.
pub fn mend_ata(devices: &mut [u8]) {
    /// The flag that an identity follows, and the first word of a disk's.
    const BEGINS: &[u8] = b"\0\0\0\x01\x40\0";
    /// Words 82 and 83.
    const OFFERS: &[u8] = b"\x21\x40\0\x74";
    const CACHES: u8 = 1 << 5;
    for piece in sections::of_ata(devices) {
        let piece = &mut devices[piece];
        for at in Vec::from_iter(sections::places(piece, 0, BEGINS)) {
            let identity = piece[at + 4..].first_chunk_mut::<512>();
            if let Some(identity) = identity.filter(|it| it[2 * 82..].starts_with(OFFERS)) {
                identity[85] = identity[85] & !CACHES | identity[2 * 85] & CACHES;
            }
        }
    }
}

/// Once QEMU has loaded the devices. The inner error says that the guest must not run in it.
pub fn restore(qmp: &mut Qmp, files: &OwnFiles) -> io::Result<Result<(), String>> {
    let (drives, uncached) = (&files.drives, files.uncached.lock().clone());
    let is_due = |drive: &&Drive| {
        let may_be_off = uncached.is_guess || uncached.has(drive);
        may_be_off && bus_of(drive) == DiskBus::Virtio && starts_cached(drive)
    };
    let due = Vec::from_iter(drives.iter().filter(is_due).flat_map(|it| it.device.as_ref()));
    if !due.is_empty() {
        // After any write, QEMU follows the configuration that the guest has last seen or written.
        // The stream has that.
        let place = if uncached.is_guess { CAPACITY } else { WRITEBACK };
        let mut disks = pci::list(qmp)?.into_iter().filter(|it| due.contains(&&it.id));
        pci::use_ports(qmp, |ports| disks.try_for_each(|disk| clear_byte(ports, &disk, place)))?;
    }
    if !drives.iter().any(|drive| uncached.has(drive)) {
        return Ok(Ok(()));
    }
    let blocks = qmp.ask("query-block", json!({}))?.unwrap_or_default();
    let cached = drives.iter().find(|drive| uncached.has(drive) && !lacks_cache(&blocks, drive));
    Ok(cached.map_or(Ok(()), |drive| {
        Err(format!(
            "the guest has just turned off the write cache of {}, and it would be on here; try again",
            drive.disk.path
        ))
    }))
}

/// Writes a zero to that place of a virtio disk's configuration.
fn clear_byte(ports: &mut Ports, disk: &Device, place: u32) -> io::Result<()> {
    const FIRST_CAPABILITY: u32 = 0x34;
    const MOST_CAPABILITIES: usize = 48;
    const VENDORS: u8 = 9;
    const CONFIGURATION: u8 = 4;
    const WINDOW: u8 = 5;
    /// In a capability.
    const BAR: u32 = 4;
    const OFFSET: u32 = 8;
    const LENGTH: u32 = 12;
    const DATA: u32 = 16;
    let (device, mut configuration, mut window) = (disk.place, None, None);
    let mut at = ports.read(device, FIRST_CAPABILITY)? & 0xfc;
    for _ in 0..MOST_CAPABILITIES {
        if at == 0 || configuration.and(window).is_some() {
            break;
        }
        let [id, next, _, kind] = ports.read(device, at)?.to_le_bytes();
        match (id, kind) {
            (VENDORS, CONFIGURATION) => configuration = Some(at),
            (VENDORS, WINDOW) => window = Some(at),
            _ => {}
        }
        at = u32::from(next & 0xfc);
    }
    let Some((configuration, window)) = configuration.zip(window) else {
        // The oldest machine types have only ports. The configuration begins at one of these two,
        // and the write that misses is ignored.
        let mut both = disk.ports.iter().flat_map(|first| [first + 20, first + 24]);
        let place = if place == CAPACITY { 4 } else { place };
        return both.try_for_each(|start| ports.output(start + place, 0));
    };
    let bar = ports.read(device, configuration + BAR)? & 0xff;
    let offset = ports.read(device, configuration + OFFSET)? + place;
    let mut guests = Vec::new();
    for (register, word) in [(BAR, bar), (OFFSET, offset), (LENGTH, 1)] {
        guests.push((register, ports.read(device, window + register)?));
        ports.write(device, window + register, word)?;
    }
    ports.write(device, window + DATA, 0)?;
    guests.into_iter().try_for_each(|(register, word)| ports.write(device, window + register, word))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_identity_is_mended_and_a_guests_copy_of_one_is_not() {
        let drive = |word_85: u8, byte_85: u8| {
            let mut identity = [0; 512];
            identity[164..171].copy_from_slice(&[0x21, 0x40, 0, 0x74, 0, 0x40, word_85]);
            (identity[0], identity[85]) = (0x40, byte_85);
            [&[0, 0, 0, 1][..], &identity].concat()
        };
        let buffer = [&b"\x05\x13ide_drive/pio_state"[..], &[0; 8], &drive(1, b' '), &[0; 131_000]];
        let state = |off, on| {
            let body = [drive(1, off), buffer.concat(), drive(0x21, on)].concat();
            sections::join(&[("0000:00:1f.2/ich9_ahci", &body)])
        };
        let mut mended = state(b' ', 0);
        mend_ata(&mut mended);
        assert!(mended == state(0, b' '));
    }
}
