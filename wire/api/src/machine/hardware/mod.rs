//! What a guest sees of its VM: the board, and each device with its address.

mod address;
mod change;
mod devices;
mod layout;
mod rules;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::address::{DriveAddress, PciAddress};
pub use self::change::DeviceEdits;
pub use self::devices::{
    AGENT_CHANNEL, Bus, CardDevice, CardModel, Device, DeviceModel, DiskBus, DiskDevice, VirtioMode,
};
use super::{Vm, is_default};

/// A VM's board and devices. Stillpoint gives each device an address if it has none, and adds the
/// controllers that they need.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Hardware {
    #[serde(skip_serializing_if = "is_default")]
    pub board: Board,
    /// Parts of the board that are turned on or off. The others are as its machine type has them.
    #[serde(skip_serializing_if = "is_default")]
    pub features: BTreeMap<Feature, bool>,
    /// By default its machine type chooses.
    #[serde(skip_serializing_if = "is_default")]
    pub topology: Option<Topology>,
    /// What it reads as the machine's DMI data.
    #[serde(skip_serializing_if = "is_default")]
    pub smbios: BTreeMap<SmbiosField, String>,
    /// At most 16, for SMBIOS table 11.
    #[serde(skip_serializing_if = "is_default")]
    pub oem_strings: Vec<String>,
    /// The Hyper-V interfaces that it offers to Windows.
    #[serde(skip_serializing_if = "is_default")]
    pub hyperv: BTreeSet<Enlightenment>,
    /// How often Windows tries a spinlock before it tells the hypervisor.
    #[serde(skip_serializing_if = "is_default")]
    pub hyperv_spinlocks: Option<u32>,
    /// All but its disks and cards. At most 96.
    #[serde(skip_serializing_if = "is_default")]
    pub devices: Vec<Device>,
    /// CD drives without a disc. At most 8.
    #[serde(skip_serializing_if = "is_default")]
    pub empty_drives: Vec<DiskDevice>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Board {
    /// That of a VM without `hardware`. It has the first serial port and a panic device, and neither
    /// SATA nor SMBus. The i440fx has no slots for hot plug.
    #[default]
    Lean,
    /// QEMU's own, as libvirt starts it. It has no serial port or panic device but those listed.
    Stock,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Feature {
    Acpi,
    Hpet,
    Vmport,
    Smm,
    Ps2,
    SuspendToRam,
    SuspendToDisk,
    /// The battery clock makes up for the ticks that its guest has missed.
    RtcCatchUp,
    /// The q35's own watchdog resets the VM.
    ChipsetWatchdog,
    /// UEFI that can enforce Secure Boot, which its variables turn on. It needs a q35.
    SecureBoot,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Topology {
    /// By default as many as its vCPUs fill. More leave empty places.
    #[serde(skip_serializing_if = "is_default")]
    pub sockets: Option<u16>,
    /// In a socket.
    pub dies: u16,
    /// In a die.
    pub cores: u16,
    /// In a core.
    pub threads: u16,
}

impl Default for Topology {
    fn default() -> Self {
        Self { sockets: None, dies: 1, cores: 1, threads: 1 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SmbiosField {
    BiosVendor,
    BiosVersion,
    BiosDate,
    BiosRelease,
    SystemManufacturer,
    SystemProduct,
    SystemVersion,
    SystemSerial,
    SystemSku,
    SystemFamily,
    BoardManufacturer,
    BoardProduct,
    BoardVersion,
    BoardSerial,
    BoardAsset,
    BoardLocation,
    ChassisManufacturer,
    ChassisVersion,
    ChassisSerial,
    ChassisAsset,
    ChassisSku,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Enlightenment {
    Time,
    Relaxed,
    Vapic,
    Vpindex,
    Runtime,
    Synic,
    Stimer,
    Reset,
    Frequencies,
    Tlbflush,
    Ipi,
}

impl Hardware {
    pub fn is_on(&self, feature: Feature) -> bool {
        self.features.get(&feature) == Some(&true)
    }

    fn has(&self, model: DeviceModel) -> bool {
        self.devices.iter().any(|device| device.model == model)
    }
}

/// Every other machine type that a host offers is a q35.
pub fn is_i440fx(machine_type: &str) -> bool {
    machine_type.starts_with("pc-i440fx-")
}

impl Vm {
    /// Through one its guest can have pages of its memory discarded.
    pub fn has_balloon(&self) -> bool {
        self.free_page_reporting == Some(true)
            || self.hardware.as_ref().is_some_and(|it| it.has(DeviceModel::Balloon))
    }

    pub fn is_i440fx(&self) -> bool {
        self.machine_type.as_deref().is_some_and(is_i440fx)
    }
}
