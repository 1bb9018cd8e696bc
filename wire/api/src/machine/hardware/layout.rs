//! Gives every device a place, and adds the controllers that they need.

use std::ops::RangeInclusive;

use super::{
    AGENT_CHANNEL, Board, Bus, Device, DeviceModel, DiskBus, DiskDevice, DriveAddress, Hardware,
    PciAddress,
};
use crate::Vm;

/// A VM with more has `hardware`.
const PLAIN_DISKS: usize = 8;
const PLAIN_CARDS: usize = 4;
pub(super) const SATA_PORTS: u8 = 6;

impl Vm {
    /// Whether its definition must hold its addresses. The others have theirs from their order.
    pub fn needs_layout(&self) -> bool {
        self.hardware.is_some()
            || self.disks.len() > PLAIN_DISKS
            || self.nics.len() > PLAIN_CARDS
            || self.disks.iter().any(|disk| disk.device.is_some())
            || self.nics.iter().any(|nic| nic.device.is_some())
    }

    /// The same machine, with `hardware` and with every device in its place. One for which there is
    /// no room stays without.
    ///
    /// A VM without `hardware` must get the slots that QEMU would give: the first free ones, for its
    /// disks, its cards, its balloon and its agent's port in turn.
    pub fn laid_out(mut self) -> Self {
        for nic in &mut self.nics {
            let card = nic.device.get_or_insert_default();
            card.address = card.address.or(nic.slot.take().map(|slot| PciAddress::new(0, slot)));
        }
        self.disks.iter_mut().for_each(|disk| _ = disk.device.get_or_insert_default());
        let mut hardware = self.hardware.take().unwrap_or_default();
        self.add_switched_devices(&mut hardware);
        self.place_drives(&mut hardware);
        self.add_controllers(&mut hardware);
        number_ports(&mut hardware);
        self.hardware = Some(hardware);
        self.place_on_pci();
        self
    }

    /// Has the disks of a VM that is laid out boot in turn, unless some device has a rank.
    pub fn with_boot_order(mut self) -> Self {
        let empty = self.hardware.iter().flat_map(|it| &it.empty_drives);
        let disks = self.disks.iter().flat_map(|it| &it.device).chain(empty);
        let cards = self.nics.iter().flat_map(|it| it.device.as_ref()?.boot);
        if disks.flat_map(|it| it.boot).chain(cards).next().is_none() {
            let disks = self.disks.iter_mut().flat_map(|disk| &mut disk.device);
            (1..).zip(disks).for_each(|(rank, disk)| disk.boot = Some(rank));
        }
        self
    }

    fn add_switched_devices(&self, hardware: &mut Hardware) {
        if self.free_page_reporting == Some(true) && !hardware.has(DeviceModel::Balloon) {
            hardware.devices.push(Device::new(DeviceModel::Balloon));
        }
        if self.guest_agent && !hardware.devices.iter().any(Device::is_agents) {
            let is_for_others = |it: &Device| it.model.plugs_into() == Bus::VirtioSerial;
            let is_alone = !hardware.devices.iter().any(is_for_others);
            if is_alone && !hardware.has(DeviceModel::VirtioSerial) {
                let ports = Some(2);
                hardware.devices.push(Device { ports, ..Device::new(DeviceModel::VirtioSerial) });
            }
            let name = Some(AGENT_CHANNEL.into());
            hardware.devices.push(Device { name, ..Device::new(DeviceModel::Channel) });
        }
    }

    fn place_drives(&mut self, hardware: &mut Hardware) {
        let disks = self.disks.iter_mut().flat_map(|disk| &mut disk.device);
        let mut drives = Vec::from_iter(disks.chain(&mut hardware.empty_drives));
        let mut taken = Vec::from_iter(drives.iter().flat_map(|it| Some((it.bus, it.unit?))));
        for drive in drives.iter_mut().filter(|drive| drive.unit.is_none()) {
            let (controllers, targets, units) = match drive.bus {
                DiskBus::Virtio => continue,
                DiskBus::Scsi => (1, 1, u8::MAX),
                DiskBus::Sata => (u8::MAX, 1, SATA_PORTS),
                DiskBus::Ide => (1, 2, 2),
            };
            let mut all = (0..controllers).flat_map(|controller| {
                let on = move |target| (0..units).map(move |unit| (controller, target, unit));
                (0..targets).flat_map(on)
            });
            drive.unit = all.find_map(|(controller, target, unit)| {
                let place = DriveAddress { controller, target, unit };
                (!taken.contains(&(drive.bus, place))).then_some(place)
            });
            taken.extend(drive.unit.map(|place| (drive.bus, place)));
        }
    }

    fn add_controllers(&self, hardware: &mut Hardware) {
        for place in 0..hardware.devices.len() {
            let Device { model, index: None, .. } = hardware.devices[place] else { continue };
            let free = |bus| (0..=u8::MAX).find(|index| !self.has_bus(hardware, bus, *index));
            hardware.devices[place].index = model.offers().and_then(free);
        }
        let disks = self.disks.iter().flat_map(|disk| &disk.device);
        let of_drive = |drive: &DiskDevice| match (drive.bus, drive.unit?.controller) {
            (DiskBus::Scsi, index) => Some((DeviceModel::VirtioScsi, index)),
            (DiskBus::Sata, index) => Some((DeviceModel::Ahci, index)),
            _ => None,
        };
        let of_device = |device: &Device| match device.model.plugs_into() {
            Bus::Usb => Some((DeviceModel::Xhci, device.controller)),
            Bus::VirtioSerial => Some((DeviceModel::VirtioSerial, device.controller)),
            _ => None,
        };
        let drives = disks.chain(&hardware.empty_drives).filter_map(of_drive);
        let needed = Vec::from_iter(drives.chain(hardware.devices.iter().filter_map(of_device)));
        for (model, index) in needed {
            if model.offers().is_some_and(|bus| !self.has_bus(hardware, bus, index)) {
                hardware.devices.push(Device { index: Some(index), ..Device::new(model) });
            }
        }
    }

    /// Whether the chipset itself has it.
    pub(super) fn has_own_bus(&self, hardware: &Hardware, bus: Bus, index: u8) -> bool {
        let has_sata = hardware.board == Board::Stock && !self.is_i440fx();
        index == 0 && (bus == Bus::Pci || bus == Bus::Sata && has_sata)
    }

    fn has_bus(&self, hardware: &Hardware, bus: Bus, index: u8) -> bool {
        self.has_own_bus(hardware, bus, index) || hardware.controller(bus, index).is_some()
    }

    /// Of all its PCI devices that have one.
    pub fn pci_addresses(&self) -> impl Iterator<Item = PciAddress> {
        let disks = self.disks.iter().flat_map(|it| it.device.as_ref()?.address);
        let cards = self.nics.iter().flat_map(|it| it.device.as_ref()?.address);
        let devices = self.hardware.iter().flat_map(|it| &it.devices).flat_map(|it| it.address);
        disks.chain(cards).chain(devices)
    }

    /// Those that a device may take. None if there is no such bus.
    pub(super) fn slots_of(&self, hardware: &Hardware, bus: u8) -> Option<RangeInclusive<u8>> {
        if bus == 0 {
            return Some(if self.is_i440fx() { 2..=31 } else { 1..=30 });
        }
        Some(match hardware.controller(Bus::Pci, bus)?.model {
            DeviceModel::RootPort | DeviceModel::Ioh3420 => 0..=0,
            DeviceModel::DmiToPciBridge => 0..=31,
            _ => 1..=31,
        })
    }

    fn place_on_pci(&mut self) {
        let mut taken = Vec::from_iter(self.pci_addresses());
        let Some(mut hardware) = self.hardware.take() else { return };
        for place in 0..self.disks.len() {
            let lacks = |it: &DiskDevice| it.bus == DiskBus::Virtio && it.address.is_none();
            if let Some(mut disk) = self.disks[place].device.take_if(|it| lacks(it)) {
                disk.address = self.take_slot(&mut hardware, &mut taken, true);
                self.disks[place].device = Some(disk);
            }
        }
        for place in 0..self.nics.len() {
            if let Some(mut card) = self.nics[place].device.take_if(|it| it.address.is_none()) {
                card.address = self.take_slot(&mut hardware, &mut taken, true);
                self.nics[place].device = Some(card);
            }
        }
        for place in 0..hardware.devices.len() {
            let Device { model, address: None, .. } = hardware.devices[place] else { continue };
            if model.plugs_into() == Bus::Pci {
                hardware.devices[place].address = self.take_slot(&mut hardware, &mut taken, false);
            }
        }
        self.hardware = Some(hardware);
    }

    /// The last free slot of the root bus goes to a bridge, which has more.
    fn take_slot(
        &self,
        hardware: &mut Hardware,
        taken: &mut Vec<PciAddress>,
        wants_root_port: bool,
    ) -> Option<PciAddress> {
        let free_on = |bus| {
            let all = self.slots_of(hardware, bus).into_iter().flatten();
            let all = all.map(move |slot| PciAddress::new(bus, slot));
            all.filter(|new| !taken.iter().any(|it| it.shares_slot_with(new)))
        };
        let behind = |is_wanted: &dyn Fn(DeviceModel) -> bool| {
            let bridges = hardware.devices.iter().filter(|it| is_wanted(it.model));
            bridges.flat_map(|it| it.index).flat_map(free_on).next()
        };
        let on_root = Vec::from_iter(free_on(0).take(2));
        let free = behind(&|model| wants_root_port && model.is_root_port())
            .or(on_root.first().copied().filter(|_| on_root.len() > 1))
            .or_else(|| behind(&|model| model == DeviceModel::PciBridge));
        let address = match free {
            Some(address) => address,
            None => {
                let index = (1..=u8::MAX).find(|it| !self.has_bus(hardware, Bus::Pci, *it))?;
                let (address, bridge) = (*on_root.first()?, Device::new(DeviceModel::PciBridge));
                hardware.devices.push(Device {
                    address: Some(address),
                    index: Some(index),
                    ..bridge
                });
                taken.push(address);
                PciAddress::new(index, 1)
            }
        };
        taken.push(address);
        Some(address)
    }
}

/// As QEMU would: only a console may have a virtio_serial's first port.
fn number_ports(hardware: &mut Hardware) {
    for place in 0..hardware.devices.len() {
        let Device { model, controller, port: None, .. } = hardware.devices[place] else {
            continue;
        };
        let first = match model {
            DeviceModel::Serial => u8::from(hardware.board == Board::Lean),
            DeviceModel::Console => 0,
            DeviceModel::Channel => 1,
            _ => continue,
        };
        let has = |it: &Device, port| {
            it.model.plugs_into() == model.plugs_into()
                && (it.controller, it.port) == (controller, Some(port))
        };
        let is_free = |port: &u8| !hardware.devices.iter().any(|it| has(it, *port));
        hardware.devices[place].port = (first..=u8::MAX).find(is_free);
    }
}

impl Hardware {
    pub fn controller(&self, bus: Bus, index: u8) -> Option<&Device> {
        self.devices.iter().find(|it| it.model.offers() == Some(bus) && it.index == Some(index))
    }
}
