//! The devices that a VM may have, and the keys that each takes.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{DriveAddress, PciAddress, is_default};
use crate::Size;

/// The name of the channel on which `qemu-guest-agent` listens.
pub const AGENT_CHANNEL: &str = "org.qemu.guest_agent.0";

/// Any device but a disk or a network card. Each model takes only the keys that name it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Device {
    pub model: DeviceModel,
    /// Of a PCI device, as `BUS:SLOT.FUNCTION` in hex. The bus is 0 or a bridge's `index`. A final `+`
    /// marks a slot as multifunction that has no other function.
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(value_type = Option<String>)]
    pub address: Option<PciAddress>,
    /// The number by which others name a bridge or a controller.
    #[serde(default, skip_serializing_if = "is_default")]
    pub index: Option<u8>,
    /// The `index` of the controller of a USB device, a companion, a channel or a console.
    #[serde(default, skip_serializing_if = "is_default")]
    pub controller: u8,
    /// The number of a root port, a serial port, a channel or a console, or a companion's first port.
    #[serde(default, skip_serializing_if = "is_default")]
    pub port: Option<u8>,
    /// A USB device's port, after those of its hubs, such as `1.2`. By default the first free one.
    #[serde(default, skip_serializing_if = "is_default")]
    pub usb_port: Option<String>,
    /// Of a root port or a PCI bridge. By default its `index`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub chassis: Option<u8>,
    /// Whether a root port lets the guest unplug its device.
    #[serde(default, skip_serializing_if = "is_default")]
    pub hotplug: Option<bool>,
    /// How many an xHCI or a virtio_serial has.
    #[serde(default, skip_serializing_if = "is_default")]
    pub ports: Option<u8>,
    /// The interrupts of a virtio_serial.
    #[serde(default, skip_serializing_if = "is_default")]
    pub vectors: Option<u8>,
    /// Of a virtio_scsi. By default one for each vCPU.
    #[serde(default, skip_serializing_if = "is_default")]
    pub queues: Option<u8>,
    /// The thread that libvirt gives a virtio_scsi after an export. Stillpoint starts none.
    #[serde(default, skip_serializing_if = "is_default")]
    pub io_thread: Option<u8>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub virtio: VirtioMode,
    /// Of a vga.
    #[serde(default, skip_serializing_if = "is_default")]
    pub memory: Option<Size>,
    /// The screens of a virtio_vga.
    #[serde(default, skip_serializing_if = "is_default")]
    pub heads: Option<u8>,
    /// Of a channel. Only that of `qemu-guest-agent` leads anywhere.
    #[serde(default, skip_serializing_if = "is_default")]
    pub name: Option<String>,
    /// The value of a generation_id.
    #[serde(default, skip_serializing_if = "is_default")]
    pub uuid: Option<String>,
    /// Of a balloon.
    #[serde(default, skip_serializing_if = "is_default")]
    pub deflate_on_oom: bool,
    /// An rng gives no more in each `period_ms`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub max_bytes: Option<u32>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub period_ms: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DeviceModel {
    RootPort,
    /// Intel's root port.
    Ioh3420,
    PciBridge,
    PcieToPciBridge,
    DmiToPciBridge,
    VirtioScsi,
    Ahci,
    VirtioSerial,
    Xhci,
    NecXhci,
    Piix3Uhci,
    Ich9Ehci,
    /// The companions of an ich9_ehci.
    Ich9Uhci1,
    Ich9Uhci2,
    Ich9Uhci3,
    UsbHub,
    UsbTablet,
    UsbMouse,
    UsbKeyboard,
    /// A port for a viewer's USB device, which stays empty.
    UsbRedirection,
    VirtioTablet,
    VirtioMouse,
    VirtioKeyboard,
    Vga,
    Cirrus,
    VirtioVga,
    Ich6Sound,
    Ich9Sound,
    Balloon,
    Rng,
    /// An i6300esb, which resets the VM.
    Watchdog,
    /// An ISA port. The first is the VM's console, and the others lead nowhere.
    Serial,
    Channel,
    /// A virtio console, which leads nowhere.
    Console,
    Pvpanic,
    Vmcoreinfo,
    GenerationId,
}

/// What a device is plugged into, or offers to others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bus {
    Pci,
    Usb,
    Scsi,
    Sata,
    VirtioSerial,
    Board,
}

impl DeviceModel {
    pub fn plugs_into(self) -> Bus {
        use DeviceModel::*;
        match self {
            UsbHub | UsbTablet | UsbMouse | UsbKeyboard | UsbRedirection => Bus::Usb,
            Channel | Console => Bus::VirtioSerial,
            Serial | Pvpanic | Vmcoreinfo | GenerationId => Bus::Board,
            _ => Bus::Pci,
        }
    }

    pub fn offers(self) -> Option<Bus> {
        use DeviceModel::*;
        match self {
            RootPort | Ioh3420 | PciBridge | PcieToPciBridge | DmiToPciBridge => Some(Bus::Pci),
            VirtioScsi => Some(Bus::Scsi),
            Ahci => Some(Bus::Sata),
            VirtioSerial => Some(Bus::VirtioSerial),
            Xhci | NecXhci | Piix3Uhci | Ich9Ehci => Some(Bus::Usb),
            _ => None,
        }
    }

    pub fn is_root_port(self) -> bool {
        matches!(self, Self::RootPort | Self::Ioh3420)
    }

    pub fn is_companion(self) -> bool {
        matches!(self, Self::Ich9Uhci1 | Self::Ich9Uhci2 | Self::Ich9Uhci3)
    }

    /// Whether a device of this model may have that key.
    pub(super) fn takes(self, key: &str) -> bool {
        use DeviceModel::*;
        let own: &[&str] = match self {
            RootPort => &["port", "chassis", "hotplug"],
            Ioh3420 => &["port", "chassis"],
            PciBridge => &["chassis"],
            VirtioScsi => &["queues", "io_thread", "virtio"],
            VirtioSerial => &["ports", "vectors", "virtio"],
            Xhci | NecXhci => &["ports"],
            Ich9Uhci1 | Ich9Uhci2 | Ich9Uhci3 => &["controller", "port"],
            UsbHub | UsbTablet | UsbMouse | UsbKeyboard | UsbRedirection => {
                &["controller", "usb_port"]
            }
            Vga => &["memory"],
            VirtioVga => &["heads"],
            Balloon => &["deflate_on_oom", "virtio"],
            Rng => &["max_bytes", "period_ms", "virtio"],
            Serial => &["port"],
            Channel => &["controller", "port", "name"],
            Console => &["controller", "port"],
            GenerationId => &["uuid"],
            _ => &[],
        };
        match key {
            "model" => true,
            "address" => self.plugs_into() == Bus::Pci,
            "index" => self.offers().is_some(),
            _ => own.contains(&key),
        }
    }
}

impl Device {
    /// What a display has besides the VM's RAM, with its pictures.
    pub fn video_bytes(&self) -> u64 {
        match self.model {
            DeviceModel::Vga | DeviceModel::Cirrus | DeviceModel::VirtioVga => {
                self.memory.map_or(16 << 20, |it| it.0) + self.picture_bytes()
            }
            _ => 0,
        }
    }

    /// The most that QEMU keeps of a guest's pictures, in the device's own state.
    pub fn picture_bytes(&self) -> u64 {
        if self.model == DeviceModel::VirtioVga { 256 << 20 } else { 0 }
    }

    pub fn new(model: DeviceModel) -> Self {
        serde_json::from_value(serde_json::json!({"model": model})).expect("it needs no other key")
    }

    pub fn is_agents(&self) -> bool {
        self.name.as_deref() == Some(AGENT_CHANNEL)
    }
}

/// Which of virtio's interfaces a device has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum VirtioMode {
    /// Modern behind a root port, and otherwise transitional.
    #[default]
    Auto,
    Transitional,
    Modern,
}

/// How a guest sees a disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct DiskDevice {
    #[serde(skip_serializing_if = "is_default")]
    pub bus: DiskBus,
    /// A CD drive, which is read-only and on any bus but virtio.
    #[serde(skip_serializing_if = "is_default")]
    pub cdrom: bool,
    /// The PCI address of a virtio disk.
    #[serde(skip_serializing_if = "is_default")]
    #[schema(value_type = Option<String>)]
    pub address: Option<PciAddress>,
    /// Where any other is, as `CONTROLLER:TARGET:UNIT`. IDE has the targets and units 0 and 1. SATA
    /// has the target 0, and its six ports as units.
    #[serde(skip_serializing_if = "is_default")]
    #[schema(value_type = Option<String>)]
    pub unit: Option<DriveAddress>,
    /// Its place in the order of booting, from 1. If no device has one, the disks boot in turn.
    #[serde(skip_serializing_if = "is_default")]
    pub boot: Option<u8>,
    #[serde(skip_serializing_if = "is_default")]
    pub virtio: VirtioMode,
    /// Of a virtio disk. By default one for each vCPU.
    #[serde(skip_serializing_if = "is_default")]
    pub queues: Option<u8>,
    #[serde(skip_serializing_if = "is_default")]
    pub queue_size: Option<u16>,
    /// The thread that libvirt gives a virtio disk after an export. Stillpoint starts none.
    #[serde(skip_serializing_if = "is_default")]
    pub io_thread: Option<u8>,
    /// It has no write cache, so every write is flushed.
    #[serde(skip_serializing_if = "is_default")]
    pub write_through: bool,
    #[serde(skip_serializing_if = "is_default")]
    pub logical_block_size: Option<u32>,
    #[serde(skip_serializing_if = "is_default")]
    pub physical_block_size: Option<u32>,
    /// The world-wide name of any but a virtio disk, as 16 hex digits.
    #[serde(skip_serializing_if = "is_default")]
    pub wwn: Option<String>,
    /// Of any but a virtio disk. 1 means an SSD.
    #[serde(skip_serializing_if = "is_default")]
    pub rotation_rate: Option<u16>,
    /// What a SCSI disk is called in `/dev/disk/by-id`. By default its serial number.
    #[serde(skip_serializing_if = "is_default")]
    pub scsi_id: Option<String>,
    /// Of a SCSI disk.
    #[serde(skip_serializing_if = "is_default")]
    pub vendor: Option<String>,
    /// Of a SCSI disk.
    #[serde(skip_serializing_if = "is_default")]
    pub product: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DiskBus {
    #[default]
    Virtio,
    /// Behind a virtio_scsi.
    Scsi,
    Sata,
    /// Only the i440fx has it.
    Ide,
}

impl DiskDevice {
    /// Whether a disk on its bus may have that key.
    pub(super) fn takes(&self, key: &str) -> bool {
        match key {
            "address" | "virtio" | "queues" | "queue_size" | "io_thread" => {
                self.bus == DiskBus::Virtio
            }
            "unit" | "cdrom" | "wwn" => self.bus != DiskBus::Virtio,
            "rotation_rate" => self.bus != DiskBus::Virtio && !self.cdrom,
            "scsi_id" | "vendor" | "product" => self.bus == DiskBus::Scsi,
            _ => true,
        }
    }
}

/// How a guest sees a network card.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct CardDevice {
    #[serde(skip_serializing_if = "is_default")]
    pub model: CardModel,
    #[serde(skip_serializing_if = "is_default")]
    #[schema(value_type = Option<String>)]
    pub address: Option<PciAddress>,
    /// Gives it the host's ROM for booting from the network, in so much space. That is a power of
    /// two, and stays the same on hosts whose ROMs differ.
    #[serde(skip_serializing_if = "is_default")]
    pub rom: Option<Size>,
    /// Its place in the order of booting, from 1.
    #[serde(skip_serializing_if = "is_default")]
    pub boot: Option<u8>,
    #[serde(skip_serializing_if = "is_default")]
    pub virtio: VirtioMode,
    /// Of a virtio card.
    #[serde(skip_serializing_if = "is_default")]
    pub rx_queue_size: Option<u16>,
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum CardModel {
    #[default]
    Virtio,
    E1000,
    E1000e,
    Rtl8139,
}

impl CardDevice {
    pub(super) fn takes(&self, key: &str) -> bool {
        self.model == CardModel::Virtio || !["virtio", "rx_queue_size"].contains(&key)
    }
}
