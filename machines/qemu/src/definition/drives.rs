//! Opens or makes a VM's images and their bases, and describes them to QEMU.

use std::fs::File;
use std::io::{self, Error, ErrorKind, Seek, SeekFrom};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileTypeExt;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use serde_json::{Value, json};
use stillpoint_api::{
    DiskBus, DiskFormat, INCOMING_SUFFIX, LEAVING_SUFFIX, Size, VmDisk, birthmark, is_device,
};
use stillpoint_machine::PAGE_BYTES;
use stillpoint_priority::Role;
use stillpoint_supervisor::server::thread;

use super::own_files::OwnFiles;
use super::{Arrival, firmware};
use crate::files::bases::Base;
use crate::files::drive::Drive;
use crate::files::editions::NOT_THE_SOURCES;
use crate::files::inspection::check_image;
use crate::files::locks::{self, Use};
use crate::files::{self, Access, Draft, Policy, devices, image, name_of};

pub const NVRAM_NODE: &str = "nvram";

pub struct Opener<'a> {
    pub guest: u128,
    pub arrival: Arrival,
    pub policy: &'a Policy,
    pub has_secure_boot: bool,
    /// Gets what streams must know of each image.
    pub own: &'a mut OwnFiles,
}

/// A move writes a local disk even if its guest may not.
pub fn access_to(disk: &VmDisk) -> Access {
    if disk.read_only && !disk.is_local() { Access::Read } else { Access::Write }
}

impl Opener<'_> {
    /// `index` is its place among the disks. The firmware's variables have none.
    pub fn open(&mut self, disk: &VmDisk, index: Option<usize>) -> io::Result<Drive> {
        let bases = self.open_bases(disk)?;
        let is_incoming = self.arrival == Arrival::Incoming;
        let file = if is_incoming && disk.is_local() {
            // What it holds is the stream's business.
            files::open(self.policy, &(disk.path.clone() + INCOMING_SUFFIX), Access::Write)?
        } else if is_device(&disk.path) {
            let file = devices::open(self.policy, &disk.path, access_to(disk))?;
            check_image(disk, &file, self.arrival == Arrival::Alone).map(|()| file)?
        } else {
            let file = self.open_or_make(disk, &bases, index.is_none())?;
            check_image(disk, &file, self.arrival == Arrival::Alone).map(|()| file)?
        };
        let is_written = access_to(disk) == Access::Write;
        let usage = if is_written { Use::Write } else { Use::Read };
        let has_other_copy = locks::mark(&file, self.guest, usage)?;
        for other in devices::overlapping(&file) {
            locks::look(&other, self.guest, usage)?;
        }
        match (is_written, disk.is_local()) {
            // It is judged when the stream says what the source has.
            _ if is_device(&disk.path) => {
                self.own.editions.add(&disk.path, &file)?;
                self.own.writable.is_undated |= is_written;
            }
            (false, _) => self.own.editions.add(&disk.path, &file)?,
            (_, false) if is_incoming && !has_other_copy => Err(Error::other(NOT_THE_SOURCES))?,
            (_, true) if is_incoming && has_other_copy => {
                Err(Error::other("another copy of the VM still has it open"))?;
            }
            _ => self.own.writable.add(&disk.path, &file, disk.format)?,
        }
        let node = index.map_or(NVRAM_NODE.into(), |index| format!("disk{index}"));
        let device = index.map(|index| format!("drive{index}"));
        let drive = Drive::new(disk.clone(), file, node, device, bases);
        self.own.luggage.disks.extend(disk.is_local().then(|| drive.clone()));
        Ok(drive)
    }

    fn open_bases(&mut self, disk: &VmDisk) -> io::Result<Vec<Arc<Base>>> {
        let mut bases = Vec::new();
        for (depth, named) in (1..).zip(&disk.backing) {
            let is_clone = depth < disk.backing.len();
            let (guest, policy, file) = (self.guest, self.policy.clone(), Default::default());
            let new = Base { named: named.clone(), is_clone, guest, policy, file };
            let base =
                self.own.luggage.bases.entry(named.path.clone()).or_insert(new.into()).clone();
            if base.named != *named || base.is_clone != is_clone {
                return Err(base.blame(Error::other("the VM names it in two ways")));
            } else if self.arrival != Arrival::Incoming && base.file.get().is_none() {
                self.open_base(&base).map_err(|cause| base.blame(cause))?;
            }
            bases.push(base);
        }
        Ok(bases)
    }

    fn open_base(&self, base: &Arc<Base>) -> io::Result<()> {
        base.open()?;
        if (base.named.format, self.arrival) == (DiskFormat::Raw, Arrival::Alone) {
            image::check_is_raw(base.opened()?)?;
        }
        if base.named.is_local() {
            // Its first move then need not wait for this.
            let base = base.clone();
            drop(thread("helper").spawn(move || (Role::Bulk.assume(), base.digest())));
        }
        Ok(())
    }

    fn open_or_make(&self, disk: &VmDisk, bases: &[Arc<Base>], is_nvram: bool) -> io::Result<File> {
        let open = || files::open(self.policy, &disk.path, access_to(disk));
        let may_make = self.arrival == Arrival::Alone && (is_nvram || disk.size.is_some());
        match open() {
            Err(cause) if cause.kind() == ErrorKind::NotFound && may_make => {}
            Err(_) if self.arrival == Arrival::Stopped && disk.is_local() => {
                return self.open_renamed(disk).map_or_else(open, Ok);
            }
            opened => return opened,
        }
        let mut draft = Draft::new(self.policy, &disk.path)?;
        match (disk.size, disk.format) {
            (Some(Size(bytes)), format) => {
                image::empty(&draft.file, format, bytes, Base::nearest(bases))?;
            }
            (None, DiskFormat::Raw) => {
                _ = io::copy(&mut firmware::blank_store(self.has_secure_boot)?, &mut draft.file)?
            }
            (None, DiskFormat::Qcow2) => return open(),
        }
        let seconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs().saturating_sub(1);
        // Without it, a create that fails only leaves the file.
        let _ = draft.file.set_modified(UNIX_EPOCH + Duration::new(seconds, birthmark(self.guest)));
        draft.publish().and_then(|_| open())
    }

    /// Only the file that has this copy's mark, so never a stale one.
    fn open_renamed(&self, disk: &VmDisk) -> Option<File> {
        let open = |suffix| files::open(self.policy, &(disk.path.clone() + suffix), Access::Write);
        let mut files = [INCOMING_SUFFIX, LEAVING_SUFFIX].into_iter().flat_map(open);
        files.find(|file| locks::look(file, self.guest, Use::Write).unwrap_or(false))
    }
}

fn node(file: &File, format: DiskFormat, access: Access, backing: Value) -> Value {
    let is_device = file.metadata().is_ok_and(|it| it.file_type().is_block_device());
    let mut node = json!({
        "driver": format,
        "read-only": access == Access::Read,
        // Another host's cache must not hide a write.
        "cache": {"direct": true},
        "file": {"driver": if is_device { "host_device" } else { "file" }, "filename": name_of(file)},
    });
    if format == DiskFormat::Qcow2 {
        node["backing"] = backing;
    }
    node
}

/// The name under which QEMU uses this descriptor itself, and does not open its file anew.
pub fn set_of(file: &File) -> String {
    format!("/dev/fdset/{}", file.as_raw_fd())
}

/// QEMU's node for the image and its bases, and any that covers it. The supervisor may have it `locked`.
pub fn nodes(drive: &Drive, locked: Option<&File>) -> io::Result<Vec<Value>> {
    let Drive { disk, file, node: name, bases, .. } = drive;
    let mut backing = Value::Null;
    for base in bases.iter().rev() {
        backing = node(base.opened()?, base.named.format, Access::Read, backing);
    }
    let mut top = node(file, disk.format, access_to(disk), backing);
    // The device offers discards in any case, so the guest's hardware is the same.
    (top["node-name"], top["discard"]) = (json!(name), json!("unmap"));
    // For direct I/O, QEMU learns the alignment from an image's first block. If that is a hole it
    // assumes a page, and refuses an image that ends within one.
    if disk.format == DiskFormat::Raw && file.metadata()?.len() % PAGE_BYTES as u64 != 0 {
        match drive.is_cached() {
            true => top["cache"]["direct"] = json!(false),
            false => top["discard"] = json!("ignore"),
        }
    }
    // QEMU would find a volume grown when it takes it back, and leave its bitmaps too short.
    if disk.format == DiskFormat::Raw && !disk.is_local() && !drive.is_nvram() {
        top["size"] = json!((&**file).seek(SeekFrom::End(0))?.next_multiple_of(512));
    }
    // A move has QEMU list the whole image, one slice of its tables after the other. Past 256 GiB
    // it would cut them into pages, and so wait for the disk 16 times as often.
    if disk.format == DiskFormat::Qcow2
        && disk.is_local()
        && let Some(bytes) = image::cluster_bytes(file)
    {
        top["l2-cache-entry-size"] = json!(bytes.min(image::CLUSTER_BYTES));
    }
    if let Some(file) = locked {
        (top["file"]["filename"], top["file"]["locking"]) = (json!(set_of(file)), json!("off"));
        if disk.format == DiskFormat::Qcow2 {
            // Or a copy that takes the image back unasked would repair it under the other.
            top["lazy-refcounts"] = json!(false);
        }
    } else if drive.is_lent() {
        top["file"]["filename"] = json!(set_of(file));
    }
    let cover = (disk.read_only && disk.is_local()).then(|| {
        let own = format!("{name}-read-only");
        json!({"driver": "raw", "node-name": own, "read-only": true, "file": name})
    });
    Ok([top].into_iter().chain(cover).collect())
}

/// QEMU's arguments for those nodes, and for the device, which `seen_as` begins.
pub fn arguments(
    drive: &Drive,
    seen_as: Option<String>,
    locked: Option<&File>,
) -> io::Result<Vec<String>> {
    let (Drive { disk, device, .. }, nodes) = (drive, nodes(drive, locked)?);
    let lent = locked.map(|file| ["-add-fd".into(), format!("fd={0},set={0}", file.as_raw_fd())]);
    let mut args = Vec::from_iter(lent.into_iter().flatten());
    args.extend(nodes.iter().flat_map(|node| ["-blockdev".into(), node.to_string()]));
    let guests = nodes.last().and_then(|it| it["node-name"].as_str()).unwrap_or_default();
    if let Some((id, seen_as)) = device.as_ref().zip(seen_as) {
        // A disk that fails stops the guest, which is better than a guest that loses a write.
        // But no wait makes a read-only disk take one.
        let werror = if disk.read_only { "report" } else { "stop" };
        // QEMU dies if it retries a CD's read on SATA. So the guest is told, and the runner holds it.
        let is_sata_cd = disk.device.as_ref().is_some_and(|it| it.cdrom && it.bus == DiskBus::Sata);
        let rerror = if is_sata_cd { "report" } else { "stop" };
        let device = format!("{seen_as},id={id},drive={guests},werror={werror},rerror={rerror}");
        args.extend(["-device".into(), device]);
    }
    Ok(args)
}
