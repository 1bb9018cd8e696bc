//! A VM's disks, each with all its bases, so that libvirt follows no image's header.

use stillpoint_api::{
    DiskBus, DiskDevice, DiskFormat, DriveAddress, VirtioMode, VmDisk, is_device, word,
};

use super::devices::virtio_model;
use super::tag::{Tag, tag};
use super::{Writer, boot, io_thread};
use crate::Refusal;

pub fn check_is_shared(disk: &VmDisk) -> Result<(), Refusal> {
    let base = disk.backing.iter().find(|it| it.is_local()).map(|it| &it.path);
    match disk.is_local().then_some(&disk.path).or(base) {
        Some(path) => Err(format!("libvirt cannot be given {path}, which is in a local folder")),
        None => Ok(()),
    }
}

/// Like `vda`, and `vdaa` after `vdz`.
fn name_of(prefix: &str, place: usize) -> String {
    let letter = |number: usize| char::from(b'a' + number as u8);
    let first = (place / 26).checked_sub(1).map(letter);
    prefix.chars().chain(first).chain([letter(place % 26)]).collect()
}

fn prefix_of(drive: &DiskDevice) -> &'static str {
    match drive.bus {
        DiskBus::Virtio => "vd",
        DiskBus::Ide => "hd",
        DiskBus::Scsi | DiskBus::Sata => "sd",
    }
}

fn with_source(element: Tag, path: &str) -> Tag {
    let (kind, key) = if is_device(path) { ("block", "dev") } else { ("file", "file") };
    element.set("type", kind).child(tag("source").set(key, path))
}

impl Writer<'_> {
    pub fn disks(&self) -> Result<Vec<Tag>, Refusal> {
        let filled = self.vm.disks.iter().flat_map(|it| Some((it.device.as_ref()?, Some(it))));
        let all =
            Vec::from_iter(filled.chain(self.hardware.empty_drives.iter().map(|it| (it, None))));
        let named = all.iter().enumerate().map(|(place, (drive, image))| {
            let earlier = all[..place].iter().filter(|it| prefix_of(it.0) == prefix_of(drive));
            // QEMU may refuse direct writes to a raw image that ends within a page.
            let raw = image.filter(|it| it.format == DiskFormat::Raw && !it.read_only);
            let is_cached =
                raw.and_then(|it| self.sizes.get(&it.path)).is_some_and(|it| it % 4096 != 0);
            disk(drive, *image, &name_of(prefix_of(drive), earlier.count()), is_cached)
        });
        named.collect()
    }
}

fn disk(
    drive: &DiskDevice,
    image: Option<&VmDisk>,
    name: &str,
    is_cached: bool,
) -> Result<Tag, Refusal> {
    let mut disk = tag("disk").set("device", if drive.cdrom { "cdrom" } else { "disk" });
    let mut driver = tag("driver").set("name", "qemu");
    if let Some(image) = image {
        check_is_shared(image)?;
        let bases = image.backing.iter().rfold(tag("backingStore"), |below, base| {
            let format = tag("format").set("type", word(&base.format));
            with_source(tag("backingStore"), &base.path).child(format).child(below)
        });
        disk = with_source(disk, &image.path).child(bases);
        let cache = match (is_cached, drive.write_through) {
            (false, false) => "none",
            (false, true) => "directsync",
            (true, false) => "writeback",
            (true, true) => "writethrough",
        };
        driver = driver.set("type", word(&image.format)).set("cache", cache);
        if !image.read_only {
            driver = driver.set("discard", "unmap").set("error_policy", "stop");
        }
    }
    let serial = image.and_then(|it| it.serial.as_ref());
    let driver = driver.maybe("queues", drive.queues).maybe("queue_size", drive.queue_size);
    let target = tag("target").set("dev", name).set("bus", word(&drive.bus));
    let sizes = tag("blockio").maybe("logical_block_size", drive.logical_block_size);
    let unit = drive.unit.map(|DriveAddress { controller, target, unit }| {
        let key = if drive.bus == DiskBus::Ide { "bus" } else { "target" };
        let address = tag("address").set("type", "drive").set("controller", controller);
        address.set(key, target).set("unit", unit)
    });
    Ok(disk
        .maybe("model", (drive.virtio != VirtioMode::Auto).then(|| virtio_model(drive.virtio)))
        .child(driver.maybe("iothread", io_thread(drive.io_thread)))
        .child(target.maybe("rotation_rate", drive.rotation_rate))
        .children(image.is_none_or(|it| it.read_only).then(|| tag("readonly")))
        .filled(sizes.maybe("physical_block_size", drive.physical_block_size))
        .note("serial", serial)
        .note("wwn", drive.wwn.as_ref())
        .note("vendor", drive.vendor.as_ref())
        .note("product", drive.product.as_ref())
        .filled(tag("alias").maybe("name", alias_of(drive, serial, name)?))
        .filled(boot(drive.boot))
        .children(unit)
        .at(drive.address))
}

/// libvirt calls a SCSI disk by its serial number, or else by its alias.
fn alias_of<'a>(
    drive: &'a DiskDevice,
    serial: Option<&String>,
    name: &str,
) -> Result<Option<&'a str>, Refusal> {
    let alias = drive.scsi_id.as_ref().and_then(|it| it.strip_prefix("drive-"));
    let usual = drive.unit.map(crate::disks::usual_alias);
    match (serial, alias) {
        _ if drive.bus != DiskBus::Scsi => Ok(None),
        (Some(_), _) if drive.scsi_id.is_none() || drive.scsi_id.as_ref() == serial => Ok(None),
        (None, Some(alias)) if alias.starts_with("ua-") => Ok(Some(alias)),
        (None, Some(_)) if alias == usual.as_deref() => Ok(None),
        _ => Err(format!("libvirt would give the SCSI drive {name} another name in its guest")),
    }
}
