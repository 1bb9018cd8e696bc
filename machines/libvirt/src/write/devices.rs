//! A VM's controllers, and its devices other than disks and cards.

use stillpoint_api::{Board, Bus, Device, DeviceModel, Feature, VirtioMode};

use super::tag::{Tag, on_or_off, tag};
use super::{Writer, io_thread};

pub fn virtio_model(mode: VirtioMode) -> &'static str {
    match mode {
        VirtioMode::Auto => "virtio",
        VirtioMode::Transitional => "virtio-transitional",
        VirtioMode::Modern => "virtio-non-transitional",
    }
}

fn controller(kind: &str, model: &str) -> Tag {
    tag("controller").set("type", kind).set("model", model)
}

impl Writer<'_> {
    pub fn devices(&self) -> Vec<Tag> {
        let is_lean = self.hardware.board == Board::Lean;
        let built_in = [
            Device { port: Some(0), ..Device::new(DeviceModel::Serial) },
            Device::new(DeviceModel::Pvpanic),
        ];
        let devices = built_in.iter().filter(|_| is_lean).chain(&self.hardware.devices);
        let mut all = Vec::from_iter(devices.filter_map(|it| self.device(it)));
        // libvirt would add these.
        let has =
            |is_it: fn(DeviceModel) -> bool| self.hardware.devices.iter().any(|it| is_it(it.model));
        if !has(|model| model.offers() == Some(Bus::Usb)) {
            all.push(controller("usb", "none"));
        }
        if !has(|model| model == DeviceModel::Balloon) {
            all.push(tag("memballoon").set("model", "none"));
        }
        if self.vm.is_i440fx() {
            let slots = tag("target").maybe("hotplug", is_lean.then_some("off"));
            all.push(controller("pci", "pci-root").set("index", 0).filled(slots));
        } else if self.hardware.features.get(&Feature::ChipsetWatchdog) == Some(&false) {
            all.push(tag("watchdog").set("model", "itco").set("action", "none"));
        }
        all
    }

    /// None for one that is no device to libvirt.
    fn device(&self, device: &Device) -> Option<Tag> {
        use DeviceModel::*;
        let Device { model, index, port, .. } = *device;
        let virtio = virtio_model(device.virtio);
        let chassis = device.chassis.or(index);
        let root_port = |name| {
            let target = tag("target").maybe("chassis", chassis).maybe("port", port.or(index));
            let target = target.maybe("hotplug", device.hotplug.map(on_or_off));
            controller("pci", "pcie-root-port").child(tag("model").set("name", name)).child(target)
        };
        let companion = |number: u8| {
            let master = tag("master").set("startport", port.unwrap_or(2 * (number - 1)));
            let own = controller("usb", &format!("ich9-uhci{number}"));
            own.set("index", device.controller).child(master)
        };
        let input = |kind, bus| tag("input").set("type", kind).set("bus", bus);
        let video = |model: Tag| tag("video").child(model.set("primary", "yes"));
        let display = |kind| tag("model").set("type", kind);
        let target = tag("target").set("type", "virtio");
        let element = match model {
            RootPort => root_port("pcie-root-port"),
            Ioh3420 => root_port("ioh3420"),
            PciBridge => {
                controller("pci", "pci-bridge").child(tag("target").maybe("chassisNr", chassis))
            }
            PcieToPciBridge => controller("pci", "pcie-to-pci-bridge"),
            DmiToPciBridge => controller("pci", "dmi-to-pci-bridge"),
            VirtioScsi => {
                let driver = tag("driver").maybe("queues", device.queues);
                controller("scsi", if virtio == "virtio" { "virtio-scsi" } else { virtio })
                    .filled(driver.maybe("iothread", io_thread(device.io_thread)))
            }
            Ahci => tag("controller").set("type", "sata"),
            VirtioSerial => (controller("virtio-serial", virtio))
                .maybe("ports", device.ports)
                .maybe("vectors", device.vectors),
            Xhci => controller("usb", "qemu-xhci").maybe("ports", device.ports),
            NecXhci => controller("usb", "nec-xhci").maybe("ports", device.ports),
            Piix3Uhci => controller("usb", "piix3-uhci"),
            Ich9Ehci => controller("usb", "ich9-ehci1"),
            Ich9Uhci1 => companion(1),
            Ich9Uhci2 => companion(2),
            Ich9Uhci3 => companion(3),
            UsbHub => tag("hub").set("type", "usb"),
            UsbTablet => input("tablet", "usb"),
            UsbMouse => input("mouse", "usb"),
            UsbKeyboard => input("keyboard", "usb"),
            UsbRedirection => tag("redirdev").set("bus", "usb").set("type", "null"),
            VirtioTablet => input("tablet", "virtio"),
            VirtioMouse => input("mouse", "virtio"),
            VirtioKeyboard => input("keyboard", "virtio"),
            Vga => video(display("vga").maybe("vram", device.memory.map(|it| it.0 >> 10))),
            Cirrus => video(display("cirrus")),
            VirtioVga => video(display("virtio").maybe("heads", device.heads)),
            Ich6Sound => tag("sound").set("model", "ich6"),
            Ich9Sound => tag("sound").set("model", "ich9"),
            Balloon => (tag("memballoon").set("model", virtio))
                .maybe("autodeflate", device.deflate_on_oom.then_some("on"))
                .maybe("freePageReporting", self.vm.free_page_reporting.map(on_or_off)),
            Rng => {
                let rate = tag("rate").maybe("bytes", device.max_bytes);
                let rng = tag("rng").set("model", virtio);
                let rng = rng.filled(rate.maybe("period", device.period_ms));
                rng.child(tag("backend").set("model", "builtin"))
            }
            Watchdog => tag("watchdog").set("model", "i6300esb").set("action", "reset"),
            Serial => {
                let is_console = port == Some(0);
                let log = self.vm.serial_log.as_ref().filter(|_| is_console);
                (tag("serial").set("type", if is_console { "pty" } else { "null" }))
                    .children(log.map(|path| tag("log").set("file", path).set("append", "on")))
                    .child(tag("target").set("type", "isa-serial").maybe("port", port))
            }
            Channel => {
                let is_agents = device.is_agents() && self.vm.guest_agent;
                (tag("channel").set("type", if is_agents { "unix" } else { "null" }))
                    .child(target.maybe("name", device.name.as_ref()))
            }
            Console => tag("console").set("type", "null").child(target),
            Pvpanic => tag("panic").set("model", "isa"),
            Vmcoreinfo | GenerationId => return None,
        };
        let address = |kind| tag("address").set("type", kind);
        let address = match model.plugs_into() {
            Bus::Usb => {
                address("usb").set("bus", device.controller).maybe("port", device.usb_port.as_ref())
            }
            Bus::VirtioSerial => (address("virtio-serial").set("controller", device.controller))
                .set("bus", 0)
                .maybe("port", port),
            _ => return Some(element.maybe("index", index).at(device.address)),
        };
        Some(element.child(address))
    }
}
