//! A domain's controllers, and its devices other than disks and cards.

use stillpoint_api::{Bus, Device, DeviceModel, Feature, Size, VirtioMode};

use crate::xml::Element;
use crate::{LossKind, Reader, Refusal};

type Read = Result<Option<Device>, Refusal>;
type Kind<'a> = fn(&mut Reader<'a>, Element) -> Read;

/// None if it is not one of virtio's.
pub fn virtio_mode(model: Option<&str>) -> Option<VirtioMode> {
    match model? {
        "virtio" | "virtio-scsi" => Some(VirtioMode::Auto),
        "virtio-transitional" => Some(VirtioMode::Transitional),
        "virtio-non-transitional" => Some(VirtioMode::Modern),
        _ => None,
    }
}

fn plain(model: DeviceModel) -> Read {
    Ok(Some(Device::new(model)))
}

/// For a part of the chipset, or the word that there is no such device.
fn nothing(node: Element) -> Read {
    node.ignore();
    Ok(None)
}

impl<'a> Reader<'a> {
    /// In libvirt's order, which the guest's ACPI tables follow.
    pub fn devices(&mut self, devices: Element) -> Result<(), Refusal> {
        devices.ignore_children(&["emulator"]);
        devices
            .children("audio")
            .for_each(|it| _ = it.allow("type", &["none", "spice"]).then(|| it.ignore()));
        self.vm.free_page_reporting = Some(false);
        let kinds: [(&str, Kind<'a>); 13] = [
            ("controller", Self::controller),
            ("hub", |_, _| plain(DeviceModel::UsbHub)),
            ("serial", Self::serial),
            ("channel", Self::channel),
            ("console", Self::console),
            ("input", Self::input),
            ("video", Self::video),
            ("sound", Self::sound),
            ("watchdog", Self::watchdog),
            ("redirdev", Self::redirection),
            ("memballoon", Self::balloon),
            ("rng", Self::rng),
            ("panic", Self::panic),
        ];
        for (name, read) in kinds {
            for node in devices.children(name) {
                let Some(device) = read(self, node)? else { continue };
                self.hardware.devices.push(placed(device, node)?);
            }
        }
        Ok(())
    }

    fn lose_device(&mut self, kind: LossKind, node: Element) -> Read {
        self.replace(kind, node.tag());
        nothing(node)
    }

    fn controller(&mut self, node: Element) -> Read {
        use DeviceModel::*;
        let (kind, name) = (node.attribute("type").unwrap_or_default(), node.attribute("model"));
        let index = node.number("index")?;
        let is_first = index.unwrap_or(0) == 0;
        let mut stand_in = |model, words| {
            self.replace(LossKind::Devices, format!("{}: it becomes {words}", node.tag()));
            model
        };
        let model = match (kind, name.unwrap_or_default()) {
            ("pci", "pci-root" | "pcie-root") => {
                node.ignore_children(&["alias"]);
                return Ok(None);
            }
            ("pci", "pcie-root-port") if node.attribute_of("model", "name") == Some("ioh3420") => {
                Ioh3420
            }
            ("pci", "pcie-root-port") => RootPort,
            ("pci", "pci-bridge") => PciBridge,
            ("pci", "pcie-to-pci-bridge") => PcieToPciBridge,
            ("pci", "dmi-to-pci-bridge") => DmiToPciBridge,
            ("pci", _) => {
                return Err(
                    node.refusal(format!("{} is a bus that no VM here can have", node.tag()))
                );
            }
            ("usb", "none") => return nothing(node),
            ("usb", "qemu-xhci") => Xhci,
            ("usb", "nec-xhci") => NecXhci,
            ("usb", "piix3-uhci" | "") => Piix3Uhci,
            ("usb", "ich9-ehci1") => Ich9Ehci,
            ("usb", "ich9-uhci1") => Ich9Uhci1,
            ("usb", "ich9-uhci2") => Ich9Uhci2,
            ("usb", "ich9-uhci3") => Ich9Uhci3,
            ("usb", _) => stand_in(Xhci, "an xHCI"),
            ("scsi", _) if virtio_mode(name).is_some() => VirtioScsi,
            ("scsi", _) => stand_in(VirtioScsi, "virtio-scsi"),
            ("virtio-serial", _) => VirtioSerial,
            ("sata", _) if !is_first || self.is_i440fx => Ahci,
            ("sata", _) => return nothing(node),
            ("ide" | "fdc", _) if is_first && self.is_i440fx => return nothing(node),
            _ => return self.lose_device(LossKind::Devices, node),
        };
        let mut device = Device { index, ..Device::new(model) };
        match model {
            RootPort | Ioh3420 => {
                device.chassis = node.number_of("target", "chassis")?;
                device.port = node.number_of("target", "port")?;
                device.hotplug = node.child("target").and_then(|it| it.switch("hotplug"));
            }
            PciBridge => device.chassis = node.number_of("target", "chassisNr")?,
            VirtioScsi => {
                device.virtio = virtio_mode(name).unwrap_or_default();
                device.queues = node.number_of("driver", "queues")?;
                device.io_thread = node.number_of("driver", "iothread")?;
            }
            VirtioSerial => {
                device.virtio = virtio_mode(name).unwrap_or_default();
                (device.ports, device.vectors) = (node.number("ports")?, node.number("vectors")?);
            }
            Xhci | NecXhci => device.ports = node.number("ports")?,
            Ich9Uhci1 | Ich9Uhci2 | Ich9Uhci3 => {
                device.controller = device.index.take().unwrap_or(0);
                device.port = node.number_of("master", "startport")?;
            }
            _ => {}
        }
        if model.offers() == Some(Bus::Pci) {
            node.attribute_of("model", "name");
            device.chassis.take_if(|it| Some(*it) == index);
        }
        Ok(Some(device))
    }

    /// Nothing of the host's is behind a port here, but for the console, its log and the agent.
    fn lose_backend(&mut self, node: Element, name: &str) {
        let kind = match node.attribute("type").unwrap_or("pty") {
            "pty" | "null" | "vc" => None,
            "spicevmc" | "spiceport" | "qemu-vdagent" => Some(LossKind::Display),
            _ => Some(LossKind::Devices),
        };
        if let Some(kind) = kind {
            self.lose(kind, format!("the host's end of {name}, {}", node.tag()));
        }
        node.ignore_attributes(&["tty"]);
        node.ignore_children(&["source", "protocol"]);
    }

    fn serial(&mut self, node: Element) -> Read {
        let target = node.child("target");
        if target
            .and_then(|it| it.attribute("type"))
            .is_some_and(|it| !["isa-serial", "serial"].contains(&it))
        {
            return self.lose_device(LossKind::Devices, node);
        }
        target.inspect(|it| it.ignore_children(&["model"]));
        let earlier = self.hardware.devices.iter().filter(|it| it.model == DeviceModel::Serial);
        let port = node.number_of("target", "port")?.or(u8::try_from(earlier.count()).ok());
        if port == Some(0) && node.allow("type", &["file"]) {
            node.attribute_of("source", "path").inspect(|path| self.serial_log(path));
            node.ignore_children(&["source"]);
        } else {
            self.lose_backend(node, &format!("the serial port {}", port.unwrap_or_default()));
        }
        if let Some(log) =
            node.child("log").filter(|_| port == Some(0) && self.vm.serial_log.is_none())
        {
            log.attribute("file").inspect(|path| self.serial_log(path));
            log.ignore();
        }
        Ok(Some(Device { port, ..Device::new(DeviceModel::Serial) }))
    }

    fn serial_log(&mut self, path: &str) {
        let path = self.choices.place(path);
        let mut folders = self.offers.iter().flat_map(|offer| &offer.folders);
        if folders.any(|folder| std::path::Path::new(&path).starts_with(folder)) {
            self.vm.serial_log = Some(path);
        } else {
            let what = format!("the serial log {path}, which is in no host's --vm-folder");
            self.lose(LossKind::Unnoticed, what);
        }
    }

    fn channel(&mut self, node: Element) -> Read {
        if node.attribute_of("target", "type") != Some("virtio") {
            return self.lose_device(LossKind::Devices, node);
        }
        node.attribute_of("target", "state");
        let spices = (node.attribute("type") == Some("spicevmc")).then_some("com.redhat.spice.0");
        let name = node.attribute_of("target", "name").or(spices);
        let device = Device { name: name.map(Into::into), ..Device::new(DeviceModel::Channel) };
        if device.is_agents() {
            self.vm.guest_agent = true;
            node.ignore_children(&["source"]);
        } else {
            self.lose_backend(node, &format!("the channel {}", name.unwrap_or("without a name")));
        }
        Ok(Some(device))
    }

    /// One that is not virtio's is the first serial port again.
    fn console(&mut self, node: Element) -> Read {
        if node.attribute_of("target", "type") == Some("virtio") {
            node.attribute_of("target", "port");
            self.lose(LossKind::Devices, "the host's end of its virtio console");
            node.ignore_attributes(&["type", "tty"]);
            node.ignore_children(&["source", "protocol", "log"]);
            plain(DeviceModel::Console)
        } else if self.hardware.devices.iter().any(|it| it.model == DeviceModel::Serial) {
            nothing(node)
        } else {
            self.serial(node)
        }
    }

    fn input(&mut self, node: Element) -> Read {
        use DeviceModel::*;
        let kind = node.attribute("type").unwrap_or_default();
        let usual = if kind == "tablet" { "usb" } else { "ps2" };
        plain(match (node.attribute("bus").unwrap_or(usual), kind) {
            ("ps2", "mouse" | "keyboard") => return nothing(node),
            ("usb", "tablet") => UsbTablet,
            ("usb", "mouse") => UsbMouse,
            ("usb", "keyboard") => UsbKeyboard,
            ("virtio", "tablet") => VirtioTablet,
            ("virtio", "mouse") => VirtioMouse,
            ("virtio", "keyboard") => VirtioKeyboard,
            _ => return self.lose_device(LossKind::Devices, node),
        })
    }

    fn video(&mut self, node: Element) -> Read {
        use DeviceModel::*;
        let Some(model) = node.child("model") else { return plain(Cirrus) };
        let kind = model.attribute("type").unwrap_or("cirrus");
        if kind == "none" {
            return nothing(node);
        } else if self
            .hardware
            .devices
            .iter()
            .any(|it| matches!(it.model, Vga | Cirrus | VirtioVga))
        {
            self.replace(LossKind::Display, "every display but the first");
            return nothing(node);
        }
        model.ignore_attributes(&["primary"]);
        let (kib, heads) = (model.number::<u32>("vram")?, model.number("heads")?);
        match kind {
            "vga" => Ok(Some(Device {
                memory: kib.map(|it| Size(u64::from(it) << 10)),
                ..Device::new(Vga)
            })),
            "virtio" => Ok(Some(Device { heads, ..Device::new(VirtioVga) })),
            "cirrus" => plain(Cirrus),
            _ => {
                self.replace(
                    LossKind::Display,
                    format!("the display {kind}: it becomes a plain VGA"),
                );
                model.ignore();
                plain(Vga)
            }
        }
    }

    fn sound(&mut self, node: Element) -> Read {
        node.ignore_children(&["audio"]);
        node.child("codec").inspect(|it| _ = it.allow("type", &["duplex"]));
        match node.attribute("model") {
            Some("ich6") => plain(DeviceModel::Ich6Sound),
            Some("ich9") => plain(DeviceModel::Ich9Sound),
            _ => self.lose_device(LossKind::Devices, node),
        }
    }

    fn watchdog(&mut self, node: Element) -> Read {
        let (model, action) =
            (node.attribute("model"), node.attribute("action").unwrap_or("reset"));
        if model == Some("itco") && !self.is_i440fx && ["reset", "none"].contains(&action) {
            self.hardware.features.insert(Feature::ChipsetWatchdog, action == "reset");
            nothing(node)
        } else if (model, action) == (Some("i6300esb"), "reset") {
            plain(DeviceModel::Watchdog)
        } else {
            let what = format!("{}, whose action is {action}", node.tag());
            match model {
                Some("itco") => self.lose(LossKind::Devices, what),
                _ => self.replace(LossKind::Devices, what),
            }
            nothing(node)
        }
    }

    fn redirection(&mut self, node: Element) -> Read {
        node.allow("bus", &["usb"]);
        self.lose_backend(node, "a port for USB redirection");
        plain(DeviceModel::UsbRedirection)
    }

    fn balloon(&mut self, node: Element) -> Read {
        let virtio = match node.attribute("model") {
            Some("none") => return nothing(node),
            model => virtio_mode(model),
        };
        let Some(virtio) = virtio else { return self.lose_device(LossKind::Devices, node) };
        node.ignore_children(&["stats"]);
        self.vm.free_page_reporting = Some(node.switch("freePageReporting") == Some(true));
        let deflate_on_oom = node.switch("autodeflate") == Some(true);
        Ok(Some(Device { virtio, deflate_on_oom, ..Device::new(DeviceModel::Balloon) }))
    }

    /// Its bytes come from the host's kernel, whatever the XML names.
    fn rng(&mut self, node: Element) -> Read {
        let Some(virtio) = virtio_mode(node.attribute("model")) else {
            return self.lose_device(LossKind::Devices, node);
        };
        if let Some(backend) = node.child("backend") {
            let is_kernels =
                backend.text().is_none_or(|it| it == "/dev/urandom" || it == "/dev/random");
            if !is_kernels || backend.attribute("model") == Some("egd") {
                self.lose(LossKind::Unnoticed, "the source of its <rng>: it gets the kernel's");
            }
            backend.ignore();
        }
        let max_bytes = node.number_of("rate", "bytes")?;
        let period_ms = node.number_of("rate", "period")?.or(max_bytes.map(|_| 1000));
        Ok(Some(Device { virtio, max_bytes, period_ms, ..Device::new(DeviceModel::Rng) }))
    }

    fn panic(&mut self, node: Element) -> Read {
        match node.attribute("model") {
            None | Some("isa") => plain(DeviceModel::Pvpanic),
            _ => self.lose_device(LossKind::Devices, node),
        }
    }
}

fn placed(mut device: Device, node: Element) -> Result<Device, Refusal> {
    node.ignore_children(&["alias"]);
    match device.model.plugs_into() {
        Bus::Pci => device.address = node.pci_address()?,
        Bus::Usb => {
            node.allow("type", &["usb"]);
            if let Some(address) = node.address("usb") {
                device.controller = address.number("bus")?.unwrap_or(0);
                device.usb_port = address.attribute("port").map(Into::into);
            }
        }
        Bus::VirtioSerial => {
            if let Some(address) = node.address("virtio-serial") {
                address.allow("bus", &["0"]);
                device.controller = address.number("controller")?.unwrap_or(0);
                device.port = address.number("port")?;
            }
        }
        _ => {
            node.address("isa").inspect(|it| _ = it.allow("iobase", &["0x505"]));
        }
    }
    Ok(device)
}
