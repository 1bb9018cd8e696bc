//! A domain's disks. One whose data cannot be kept is refused.

use stillpoint_api::{DiskBus, DiskCopy, DiskDevice, DiskFormat, DriveAddress, VmBase, VmDisk};

use crate::devices::virtio_mode;
use crate::xml::Element;
use crate::{LossKind, Reader, Refusal};

fn file_of<'a>(node: Element<'a>) -> Option<&'a str> {
    let source = node.child("source")?;
    source.ignore_attributes(&["index", "startupPolicy"]);
    source.ignore_children(&["seclabel"]);
    source.attribute("file").or(source.attribute("dev"))
}

/// What libvirt calls a SCSI drive.
pub fn usual_alias(DriveAddress { controller, target, unit }: DriveAddress) -> String {
    format!("scsi{controller}-0-{target}-{unit}")
}

fn name_of<'a>(disk: Element<'a>) -> &'a str {
    disk.attribute_of("target", "dev").unwrap_or("a disk")
}

fn bus_of<'a>(disk: Element<'a>) -> &'a str {
    disk.attribute_of("target", "bus").unwrap_or(match name_of(disk).get(..2) {
        Some("sd") => "scsi",
        Some("hd") => "ide",
        Some("fd") => "fdc",
        _ => "virtio",
    })
}

impl Reader<'_> {
    pub fn disks(&mut self, devices: Element) -> Result<(), Refusal> {
        let mut nodes = Vec::from_iter(devices.children("disk"));
        // libvirt keeps the order of the buses, and sorts by name within each.
        let buses = Vec::from_iter(nodes.iter().copied().map(bus_of));
        nodes.sort_by_cached_key(|node| {
            let (bus, name) = (bus_of(*node), name_of(*node));
            (buses.iter().position(|it| *it == bus), name.len(), name)
        });
        let names = Vec::from_iter(nodes.iter().copied().map(name_of));
        if let Some((name, _)) = self.choices.backing.iter().find(|it| !names.contains(&&*it.0)) {
            return Err(format!("--backing names {name}, and its disks are {}", names.join(", ")));
        }
        nodes.into_iter().try_for_each(|node| self.disk(node))
    }

    fn disk(&mut self, node: Element) -> Result<(), Refusal> {
        let name = name_of(node);
        let is_removable = matches!(node.attribute("device"), Some("cdrom" | "floppy"));
        let is_plain = node.attribute("type").is_none_or(|it| it == "file" || it == "block");
        let is_empty =
            is_removable && file_of(node).is_none() && (is_plain || node.child("source").is_none());
        let mut image = (!is_empty).then(|| self.image(node, is_plain)).transpose()?;
        if let Some((disk, owner)) = image.as_ref().and_then(|it| Some((it, self.owner_of(it)?)))
            && is_removable
        {
            self.lose(LossKind::Devices, format!("{} in {name}, which {owner} has", disk.path));
            image = None;
        }
        let read_only = node.child("readonly").is_some() || is_removable;
        let serial = node.text_of("serial");
        let device = self.drive(node, serial.is_some())?;
        self.note_caching(node);
        match image {
            Some(disk) => {
                self.vm.disks.push(VmDisk { read_only, serial, device: Some(device), ..disk })
            }
            None if device.cdrom => self.hardware.empty_drives.push(device),
            None => {}
        }
        Ok(())
    }

    /// A local disk has one VM.
    fn owner_of(&self, disk: &VmDisk) -> Option<String> {
        let has = |it: &&DiskCopy| it.guest != self.name && it.paths.contains(&disk.path);
        self.choices.taken.iter().find(has).map(|it| it.guest.clone())
    }

    fn image(&self, node: Element, is_plain: bool) -> Result<VmDisk, Refusal> {
        let name = name_of(node);
        let Some(path) = file_of(node).filter(|_| is_plain) else {
            let cause = "with no path; give it as a file or a block device";
            return Err(node.refusal(format!("{name} is {}, {cause}", node.tag())));
        };
        let obstacles = ["encryption", "shareable", "transient", "slices", "dataStore", "mirror"];
        if let Some(obstacle) = node.find_within(&obstacles) {
            let cause = format!("{name} has {}, which no disk here can have", obstacle.tag());
            return Err(obstacle.refusal(cause));
        }
        let mut disk = self.choices.disk(node, path, node.attribute_of("driver", "type"))?;
        let chain =
            std::iter::successors(node.child("backingStore"), |it| it.child("backingStore"));
        for store in chain.filter(|it| it.child("source").is_some()) {
            store.ignore_attributes(&["type", "index"]);
            let no_file = || store.refusal(format!("a base of {name} is no file"));
            let (path, format) =
                (file_of(store).ok_or_else(no_file)?, store.attribute_of("format", "type"));
            let VmDisk { path, format, .. } = self.choices.disk(store, path, format)?;
            disk.backing.push(VmBase { path, format });
        }
        let named = self.choices.bases_of(name);
        for base in named.strip_prefix(&disk.backing[..]).unwrap_or(&named) {
            let is_whole = disk.backing.last().is_some_and(|it| it.format == DiskFormat::Raw);
            if is_whole || disk.backing.iter().any(|it| it.path == base.path) {
                let chain = Vec::from_iter(disk.backing.iter().map(|it| &*it.path)).join(", ");
                let cause = format!("--backing {} cannot follow {name}'s bases {chain}", base.path);
                return Err(node.refusal(cause));
            }
            disk.backing.push(base.clone());
        }
        Ok(disk)
    }

    fn drive(&mut self, node: Element, has_serial: bool) -> Result<DiskDevice, Refusal> {
        let (name, kind) = (name_of(node), node.attribute("device").unwrap_or("disk"));
        node.ignore_attributes(&["snapshot"]);
        node.child("target").inspect(|it| _ = it.allow("tray", &["closed"]));
        let cache = node.attribute_of("driver", "cache");
        let mut drive = DiskDevice {
            cdrom: kind == "cdrom",
            boot: node.number_of("boot", "order")?,
            write_through: matches!(cache, Some("writethrough" | "directsync")),
            logical_block_size: node.number_of("blockio", "logical_block_size")?,
            physical_block_size: node.number_of("blockio", "physical_block_size")?,
            ..DiskDevice::default()
        };
        if kind == "lun" {
            self.replace(
                LossKind::Devices,
                format!("the SCSI commands of {name}: it becomes a plain disk"),
            );
        }
        let alias = node.attribute_of("alias", "name");
        drive.bus = match bus_of(node) {
            "virtio" if !drive.cdrom => DiskBus::Virtio,
            "scsi" => DiskBus::Scsi,
            "sata" => DiskBus::Sata,
            "ide" if self.is_i440fx => DiskBus::Ide,
            other => {
                let (bus, new) =
                    if drive.cdrom { (DiskBus::Sata, "SATA") } else { (DiskBus::Virtio, "virtio") };
                self.replace(
                    LossKind::Devices,
                    format!("the bus {other} of {name}: it is put on {new}"),
                );
                node.ignore_children(&["address"]);
                return Ok(DiskDevice { bus, ..drive });
            }
        };
        if drive.bus == DiskBus::Virtio {
            drive.address = node.pci_address()?;
            drive.virtio = virtio_mode(node.attribute("model")).unwrap_or_default();
            drive.queues = node.number_of("driver", "queues")?;
            drive.queue_size = node.number_of("driver", "queue_size")?;
            drive.io_thread = node.number_of("driver", "iothread")?;
            return Ok(drive);
        }
        if let Some(address) = node.address("drive") {
            let part = |name| address.number(name).map(Option::unwrap_or_default);
            let (used, unused) =
                if drive.bus == DiskBus::Ide { ("bus", "target") } else { ("target", "bus") };
            address.allow(unused, &["0"]);
            let (controller, target, unit) = (part("controller")?, part(used)?, part("unit")?);
            drive.unit = Some(DriveAddress { controller, target, unit });
        }
        drive.wwn = node.text_of("wwn").map(|it| it.trim_start_matches("0x").into());
        drive.rotation_rate = node.number_of("target", "rotation_rate")?;
        if drive.bus == DiskBus::Scsi {
            (drive.vendor, drive.product) = (node.text_of("vendor"), node.text_of("product"));
            // Without a serial number, libvirt calls it by its alias.
            let usual = drive.unit.map(usual_alias);
            let alias = alias.map(String::from).or(usual).filter(|_| !has_serial);
            drive.scsi_id = alias.map(|alias| format!("drive-{alias}"));
        }
        Ok(drive)
    }

    /// Every disk here has direct I/O, takes discards, and pauses its VM on an error.
    fn note_caching(&mut self, node: Element) {
        let Some(driver) = node.child("driver") else { return };
        driver.ignore_attributes(&["name", "type", "io"]);
        for (key, own) in [
            ("cache", "none"),
            ("discard", "unmap"),
            ("detect_zeroes", "off"),
            ("copy_on_read", "off"),
            ("error_policy", "stop"),
            ("rerror_policy", "stop"),
        ] {
            if let Some(value) =
                driver.attribute(key).filter(|it| *it != own && *it != "directsync")
            {
                self.lose(
                    LossKind::Unnoticed,
                    format!("<driver {key}='{value}'> of {}", name_of(node)),
                );
            }
        }
    }
}
