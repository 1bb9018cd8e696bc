//! A VM's network cards.

use stillpoint_api::{DEFAULT_NETWORK, VmNic, word};

use super::devices::virtio_model;
use super::tag::{Tag, tag};
use super::{Writer, boot};
use crate::Refusal;

fn alias(index: usize) -> String {
    format!("ua-card{index}")
}

impl Writer<'_> {
    pub fn cards(&self) -> Result<Vec<Tag>, Refusal> {
        self.vm.nics.iter().enumerate().map(|(index, nic)| card(nic, index)).collect()
    }

    /// The stream has each ROM in the space that it had, whatever this host's file needs.
    pub fn rom_sizes(&self) -> Tag {
        let size = |(index, nic): (usize, &VmNic)| {
            let property = tag("qemu:property").set("name", "romsize").set("type", "unsigned");
            let property = property.set("value", nic.device.as_ref()?.rom?.0);
            let device = tag("qemu:device").set("alias", alias(index));
            Some(device.child(tag("qemu:frontend").child(property)))
        };
        tag("qemu:override").children(self.vm.nics.iter().enumerate().filter_map(size))
    }
}

fn card(nic: &VmNic, index: usize) -> Result<Tag, Refusal> {
    // The import makes an Open vSwitch bridge a network of that name, and any bare tap `default`.
    if nic.network.as_deref() == Some(DEFAULT_NETWORK) || !nic.hook_data.is_empty() {
        return Err(format!(
            "only the host's hook can plug in the card {}; libvirt takes a bridge, or a network \
             without hook_data that is named after its Open vSwitch bridge",
            nic.mac.as_deref().unwrap_or_default()
        ));
    }
    let mac = nic.mac.as_deref().unwrap_or_default();
    if nic.is_hooks() && nic.mac_filter == Some(true) {
        return Err(format!("libvirt has no MAC filter on Open vSwitch, which the card {mac} has"));
    }
    let device = nic.device.clone().unwrap_or_default();
    let model =
        if nic.is_virtio() { virtio_model(device.virtio).into() } else { word(&device.model) };
    // vhost may offer the guest other features than it has had.
    let driver = tag("driver").set("name", "qemu").maybe("queues", nic.queues.filter(|it| *it > 1));
    let port = tag("virtualport").set("type", "openvswitch");
    let port = port.filled(tag("parameters").maybe("interfaceid", nic.port.as_ref()));
    let filter = (nic.mac_filter == Some(true)).then_some("no-mac-spoofing");
    Ok((tag("interface").set("type", "bridge"))
        .child(tag("mac").maybe("address", nic.mac.as_ref()))
        .child(tag("source").set("bridge", nic.attachment()))
        .children(nic.is_hooks().then_some(port))
        .filled(tag("vlan").filled(tag("tag").maybe("id", nic.vlan)))
        .child(tag("model").set("type", model))
        .children(nic.is_virtio().then(|| driver.maybe("rx_queue_size", device.rx_queue_size)))
        .filled(tag("mtu").maybe("size", nic.mtu))
        .filled(tag("filterref").maybe("filter", filter))
        .filled(tag("rom").maybe("enabled", device.rom.is_none().then_some("no")))
        .filled(boot(device.boot))
        .child(tag("alias").set("name", alias(index)))
        .at(device.address))
}
