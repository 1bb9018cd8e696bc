//! What only matters for a domain whose stream the VM is to load.

use stillpoint_api::{Board, Bus, DeviceModel, PciAddress, Size};

use crate::write::{INCOMING, LEAN, QEMUS_NAMESPACE};
use crate::xml::{Element, Unread};
use crate::{LossKind, Reader, Refusal};

/// QEMU's options that give a guest no device, and change none.
const HARMLESS_OPTIONS: &str =
    "D chardev d fw_cfg gdb incoming mon monitor msg name overcommit pidfile qmp smbios trace vnc";

/// Of a virtio device. Each changes what the guest has agreed on with it.
const RING_SETTINGS: [&str; 6] =
    ["ats", "iommu", "packed", "page_per_vq", "rss", "rss_hash_report"];

/// The first that may have given the guest a device, with its value.
fn telling_option(words: &[&str]) -> Option<String> {
    let is_harmless = |name: &str| HARMLESS_OPTIONS.split(' ').any(|it| it == name);
    let is_option = |word: &str| word.starts_with('-');
    (0..words.len()).map(|at| &words[at..]).find_map(|rest| {
        let (option, value) = (rest[0], rest.get(1).filter(|it| !is_option(it)));
        let is_telling = is_option(option) && !is_harmless(option.trim_start_matches('-'));
        is_telling.then(|| value.map_or(option.into(), |value| format!("{option} {value}")))
    })
}

/// Whether the guest has had it as a device or as memory, and would find it gone.
fn is_in_stream(Unread(node, attribute): &Unread) -> bool {
    let is_device = node.ancestors().nth(1).is_some_and(|it| it.name() == "devices");
    match (node.name(), attribute) {
        ("driver", Some((key, value))) => RING_SETTINGS.contains(key) && *value == "on",
        ("link", _) => node.peek("state") == Some("down"),
        (name, None) => is_device && name != "graphics" || name == "maxMemory",
        _ => false,
    }
}

/// A `<driver>` of which nothing was read stands for its setting of the rings, if it has one.
fn narrowed(Unread(node, attribute): Unread) -> Unread {
    let is_on = |key: &&str| node.name() == "driver" && node.peek(key) == Some("on");
    Unread(node, attribute.or_else(|| Some((RING_SETTINGS.into_iter().find(is_on)?, "on"))))
}

impl Reader<'_> {
    /// For a loss that no running guest can bear.
    pub fn replace(&mut self, kind: LossKind, what: impl Into<String>) {
        let what = what.into();
        self.replaced.push(what.clone());
        self.lose(kind, what);
    }

    /// Names all that has not been read.
    pub fn lose_rest(&mut self, domain: Element) -> Result<(), Refusal> {
        for unread in domain.unread().into_iter().map(narrowed) {
            let (is_in_stream, loss) = (is_in_stream(&unread), crate::Loss::from(unread));
            match is_in_stream {
                true => self.replace(loss.kind, loss.what),
                false => self.lose(loss.kind, loss.what),
            }
        }
        let of_cpu = self.losses.iter().filter(|it| it.kind == LossKind::Processor);
        let all = Vec::from_iter(self.replaced.iter().chain(of_cpu.map(|it| &it.what)).cloned());
        match self.choices.is_live && !all.is_empty() {
            true => Err(format!("a running guest cannot lose {}", all.join("; nor "))),
            false => Ok(()),
        }
    }

    /// Reads what [`write_domain`](crate::write_domain) has passed on to QEMU. A running guest
    /// cannot lose the devices that others' options have made.
    pub fn own_options(&mut self, domain: Element) {
        let within = |node: Element<'_>, name| node.foreign_children(QEMUS_NAMESPACE, name).count();
        for list in domain.foreign_children(QEMUS_NAMESPACE, "commandline") {
            let values = list.foreign_children(QEMUS_NAMESPACE, "arg").map(|it| it.peek("value"));
            let values = Vec::from_iter(values.map(Option::unwrap_or_default));
            let is_own = values.chunks(2).all(|pair| pair == LEAN || pair == INCOMING);
            let after_lean = values.strip_prefix(&LEAN).inspect(|_| self.become_lean());
            if is_own && within(list, "arg") == list.elements().count() {
                list.ignore();
            } else if let Some(option) = telling_option(after_lean.unwrap_or(&values)) {
                self.replaced.push(format!("{option} in {}", list.tag()));
            }
        }
        for list in domain.foreign_children(QEMUS_NAMESPACE, "override") {
            let frontends = list.elements().flat_map(Element::elements);
            if frontends.flat_map(Element::elements).all(|it| it.peek("name") == Some("romsize")) {
                list.ignore();
            } else {
                self.replaced.push(format!("what {} has changed", list.tag()));
            }
        }
    }

    /// That board has these two devices by itself.
    fn become_lean(&mut self) {
        self.hardware.board = Board::Lean;
        self.hardware.devices.retain(|it| match it.model {
            DeviceModel::Serial => it.port != Some(0),
            model => model != DeviceModel::Pvpanic,
        });
    }

    /// The space that the running QEMU gives to a card's ROM, whose file may have been replaced since.
    pub fn rom_in_use(&self, card: PciAddress) -> Option<Size> {
        let (mut place, mut path) = (card, String::new());
        // QEMU names it by the way from the root bus, which has no circle.
        for _ in 0..=self.hardware.devices.len() {
            path = format!(":{:02x}.{}{path}", place.slot, place.function);
            let Some(bridge) = self.hardware.controller(Bus::Pci, place.bus) else { break };
            place = bridge.address?;
        }
        let lines = self.choices.blocks.as_ref()?.lines().map(str::trim_start);
        let name = format!("0000:00{path}/");
        let mut words = lines.filter(|it| it.starts_with(&name)).flat_map(str::split_whitespace);
        let length = words.by_ref().filter_map(|it| it.strip_prefix("0x")).nth(1)?;
        u64::from_str_radix(length, 16).ok().map(Size)
    }
}
