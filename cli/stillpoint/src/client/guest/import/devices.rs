//! A domain's disks, cards and other devices. A disk or a card that cannot be kept is refused.

use roxmltree::Node;
use serde_json::json;
use stillpoint_api::{DiskCopy, DiskFormat, VmBase, VmDisk};

use super::domain::Reader;
use super::xml::{Refusal, at, attribute, child, children, name_of, number, tag};

/// Read below, or there only for the others' sake.
const KNOWN: &[&str] =
    &["disk", "interface", "serial", "console", "emulator", "controller", "panic"];
/// In any device.
const PLUMBING: [&str; 5] = ["source", "target", "address", "alias", "boot"];

fn file_of<'a>(node: Node<'a, '_>) -> Option<&'a str> {
    attribute(node, "source", "file").or(attribute(node, "source", "dev"))
}

fn bus_of<'a>(disk: Node<'a, '_>) -> Option<&'a str> {
    attribute(disk, "target", "bus").or_else(|| {
        match attribute(disk, "target", "dev")?.get(..2)? {
            "vd" => Some("virtio"),
            "sd" => Some("scsi"),
            "hd" => Some("ide"),
            other => Some(other),
        }
    })
}

impl Reader<'_> {
    pub fn devices(&mut self, devices: Node) -> Result<(), Refusal> {
        self.disks(devices)?;
        children(devices, "interface").try_for_each(|card| self.card(card))?;
        for (index, port) in children(devices, "serial").enumerate() {
            let kind = port.attribute("type").unwrap_or("pty");
            if index > 0 {
                self.lose("every serial port but the first");
                continue;
            } else if !["pty", "file"].contains(&kind) {
                self.lose(format!("{}: use `guest console`", tag(port)));
            }
            let file = attribute(port, "source", "path").filter(|_| kind == "file");
            file.or(attribute(port, "log", "file")).into_iter().for_each(|it| self.serial_log(it));
        }
        if children(devices, "console").any(|it| attribute(it, "target", "type") == Some("virtio"))
        {
            self.lose("its virtio console");
        }
        for device in
            devices.children().filter(|it| it.is_element() && !KNOWN.contains(&name_of(*it)))
        {
            if attribute(device, "target", "name") == Some("org.qemu.guest_agent.0") {
                self.vm.guest_agent = true;
            } else if device.attribute("type").or(device.attribute("model")) != Some("none") {
                let advice = if name_of(device) == "tpm" {
                    ": what it has sealed cannot be opened"
                } else {
                    ""
                };
                self.lose(format!("{}{advice}", tag(device)));
            }
        }
        if devices
            .descendants()
            .any(|it| name_of(it) == "address" && it.attribute("type") == Some("pci"))
        {
            self.lose("its devices' PCI addresses: a guest that names its cards by those must match their MAC addresses");
        }
        Ok(())
    }

    fn serial_log(&mut self, path: &str) {
        let path = self.choices.place(path);
        match self.allows(&path) {
            true => self.vm.serial_log = Some(path),
            false => self.lose(format!("the serial log {path}, which is in no host's --vm-folder")),
        }
    }

    /// The first boots.
    fn disks(&mut self, devices: Node) -> Result<(), Refusal> {
        let (mut disks, mut names) = (Vec::new(), Vec::new());
        for node in children(devices, "disk") {
            let name = attribute(node, "target", "dev").unwrap_or("a disk");
            let order = attribute(node, "boot", "order").map(|it| number(node, it)).transpose()?;
            let is_removable =
                node.attribute("device").is_some_and(|it| it == "cdrom" || it == "floppy");
            let is_empty = |it: Node| it.attributes().all(|it| it.name() == "startupPolicy");
            if is_removable && child(node, "source").is_none_or(is_empty) {
                self.lose(format!("the empty drive {name}"));
            } else {
                // libvirt keeps the order of the buses, and sorts by name within each.
                let bus = children(devices, "disk").position(|it| bus_of(it) == bus_of(node));
                let place = (is_removable, order.unwrap_or(u64::MAX), bus, name.len(), name);
                let disk = self.disk(node, name, is_removable)?;
                match self.owner_of(&disk).filter(|_| is_removable) {
                    Some(owner) => self.lose(format!("{} in {name}, which {owner} has", disk.path)),
                    None => disks.push((place, disk)),
                }
                names.push(name);
            }
        }
        if let Some((name, _)) = self.choices.backing.iter().find(|(it, _)| !names.contains(&&**it))
        {
            return Err(format!("--backing names {name}, and its disks are {}", names.join(", ")));
        }
        disks.sort_by_key(|(place, _)| *place);
        for (((_, order, .., name), _), letter) in disks.iter().zip('a'..='z') {
            if *order != u64::MAX && letter != 'a' {
                self.lose(format!("booting from {name}"));
            }
            if *name != format!("vd{letter}") {
                self.lose(format!("the name {name}: it becomes the virtio disk vd{letter}"));
            }
        }
        self.vm.disks = disks.into_iter().map(|(_, disk)| disk).collect();
        Ok(())
    }

    /// A local disk has one VM.
    fn owner_of(&self, disk: &VmDisk) -> Option<String> {
        let has = |it: &&DiskCopy| it.guest != self.name && it.paths.contains(&disk.path);
        self.choices.taken.iter().find(has).map(|it| it.guest.clone())
    }

    fn disk(&mut self, node: Node, name: &str, is_removable: bool) -> Result<VmDisk, Refusal> {
        let is_plain = node.attribute("type").is_none_or(|it| it == "file" || it == "block");
        let Some(path) = file_of(node).filter(|_| is_plain) else {
            let cause = format!(
                "{name} is {}, with no path; give it as a file or a block device",
                tag(node)
            );
            return Err(at(node, cause));
        };
        let is_obstacle = |it: &Node| {
            ["encryption", "shareable", "transient", "slices", "dataStore"].contains(&name_of(*it))
        };
        if let Some(obstacle) = node.descendants().find(is_obstacle) {
            return Err(at(
                obstacle,
                format!("{name} has {}, which no disk here can have", tag(obstacle)),
            ));
        }
        let mut disk = self.choices.disk(node, path, attribute(node, "driver", "type"))?;
        disk.read_only = is_removable || child(node, "readonly").is_some();
        let chain =
            std::iter::successors(child(node, "backingStore"), |it| child(*it, "backingStore"));
        for store in chain.filter(|it| child(*it, "source").is_some()) {
            let path =
                file_of(store).ok_or_else(|| at(store, format!("a base of {name} is no file")))?;
            let VmDisk { path, format, .. } =
                self.choices.disk(store, path, attribute(store, "format", "type"))?;
            disk.backing.push(VmBase { path, format });
        }
        let named = self.choices.bases_of(name);
        for base in named.strip_prefix(&disk.backing[..]).unwrap_or(&named) {
            let is_whole = disk.backing.last().is_some_and(|it| it.format == DiskFormat::Raw);
            if is_whole || disk.backing.iter().any(|it| it.path == base.path) {
                let chain = Vec::from_iter(disk.backing.iter().map(|it| &*it.path)).join(", ");
                let cause = format!("--backing {} cannot follow {name}'s bases {chain}", base.path);
                return Err(at(node, cause));
            }
            disk.backing.push(base.clone());
        }
        let known = [&PLUMBING[..], &["driver", "readonly", "backingStore"]].concat();
        self.lose_others(node, &format!(" of {name}"), &known);
        children(node, "source").for_each(|it| self.lose_others(it, &format!(" of {name}"), &[]));
        Ok(disk)
    }

    fn card(&mut self, node: Node) -> Result<(), Refusal> {
        let (mac, kind) = (attribute(node, "mac", "address"), node.attribute("type"));
        let name = format!("the card {}", mac.unwrap_or("without an address"));
        let source =
            ["network", "bridge", "dev"].into_iter().find_map(|it| attribute(node, "source", it));
        let chosen = self.choices.bridge.iter().find(|(old, _)| Some(&**old) == source.or(kind));
        let Some(bridge) = chosen.map(|(_, new)| &**new).or(attribute(node, "source", "bridge"))
        else {
            let old = source.or(kind).unwrap_or_default();
            return Err(at(
                node,
                format!("{name} is on no bridge; name one with --bridge {old}=BRIDGE"),
            ));
        };
        if let (Some(group), None) = (attribute(node, "source", "portgroup"), child(node, "vlan")) {
            let cause = format!(
                "{name} is in the portgroup {group}, which may have its VLAN; give the card that \
                 <vlan>, or remove the portgroup from the XML"
            );
            return Err(at(node, cause));
        }
        if child(node, "boot").is_some() {
            self.lose(format!("booting from {name}"));
        }
        let mut card = json!({"bridge": bridge, "mac": mac});
        // Under libvirt any other card may send from any address, as a router's does.
        let filter = attribute(node, "filterref", "filter").unwrap_or_default();
        if !["clean-traffic", "clean-traffic-gateway", "no-mac-spoofing"].contains(&filter) {
            card["mac_filter"] = false.into();
        }
        if let Some(vlan) = child(node, "vlan") {
            match Vec::from_iter(children(vlan, "tag"))[..] {
                [only] if vlan.attribute("trunk") != Some("yes") => {
                    card["vlan"] = number(only, only.attribute("id").unwrap_or_default())?.into();
                }
                _ => {
                    return Err(at(
                        vlan,
                        format!("{name} is a trunk, and a card here has one VLAN"),
                    ));
                }
            }
        }
        let card =
            serde_json::from_value(card).map_err(|cause| at(node, format!("{name}: {cause}")))?;
        self.vm.nics.push(card);
        if let Some(model) = attribute(node, "model", "type")
            .or(Some("rtl8139"))
            .filter(|it| !it.starts_with("virtio"))
        {
            self.lose(format!("the model {model} of {name}: it becomes virtio"));
        }
        let known = [&PLUMBING[..], &["mac", "model", "vlan"]].concat();
        self.lose_others(node, &format!(" of {name}"), &known);
        Ok(())
    }
}
