//! A domain as a whole: its size, its machine type and what it boots.

use roxmltree::{Document, ParsingOptions};
use stillpoint_api::{
    Board, DeviceModel, Feature, Firmware, Hardware, MachineKind, NewGuest, PciAddress, QemuOffer,
    Size, Vm, is_i440fx,
};

use crate::xml::{Element, Marks};
use crate::{Choices, Imported, LossKind, Reader, Refusal};

const MIB: u64 = 1 << 20;
/// The largest domain that could be taken has a few thousand.
const MOST_NODES: u32 = 20_000;
/// The parser calls itself for each level.
const MOST_LEVELS: usize = 64;

/// `offers` are those of the hosts that might take it.
pub fn translate(xml: &str, choices: &Choices, offers: &[QemuOffer]) -> Result<Imported, Refusal> {
    // Only a declaration must come first. The lines keep their numbers otherwise.
    let xml = Some(xml.trim_start()).filter(|it| it.starts_with("<?xml")).unwrap_or(xml);
    check_depth(xml)?;
    let options = ParsingOptions { nodes_limit: MOST_NODES, ..ParsingOptions::default() };
    let document = Document::parse_with_options(xml, options)
        .map_err(|cause| format!("it is not well-formed XML: {cause}"))?;
    let marks = Marks::default();
    let domain = Element::root(document.root_element(), &marks);
    check_state(domain, choices.is_live)?;
    let needed = |name| match Vec::from_iter(domain.children(name))[..] {
        [only] => Ok(only),
        [] => Err(format!("the domain has no <{name}>")),
        [_, second, ..] => Err(second.refusal(format!("the domain has a second <{name}>"))),
    };
    let name = choices.name.clone().or(needed("name")?.text()).unwrap_or_default();
    let (os, devices) = (needed("os")?, needed("devices")?);
    let hardware = Hardware { board: Board::Stock, ..Hardware::default() };
    let (vm, losses, replaced) = Default::default();
    let mut reader =
        Reader { choices, offers, name, vm, hardware, is_i440fx: false, losses, replaced };
    reader.vm.uuid = domain.text_of("uuid").map(|it| with_hyphens(&it));
    let memory = reader.memory(domain, needed("memory")?)?;
    reader.machine_type(os)?;
    reader.firmware(os)?;
    let vcpus = reader.processor(domain)?;
    reader.board(domain, os)?;
    reader.devices(devices)?;
    reader.disks(devices)?;
    devices.children("interface").try_for_each(|card| reader.card(card))?;
    reader.boot(os);
    reader.events(domain);
    domain.ignore_children(&["resource", "seclabel", "iothreads", "iothreadids"]);
    reader.own_options(domain);
    reader.lose_rest(domain)?;
    let Reader { name, vm, hardware, mut losses, .. } = reader;
    losses.sort_by_key(|loss| loss.kind);
    let vm = Some(with_plain_addresses(Vm { hardware: Some(hardware), ..vm }));
    let guest = NewGuest { machine: MachineKind::Qemu, vm, ..NewGuest::new("any", vcpus, memory) };
    guest.check().map_err(|problem| problem.detail)?;
    Ok(Imported { guest: NewGuest { name, ..guest }, losses })
}

/// It counts every tag that might open an element, and only those that surely close one.
fn check_depth(xml: &str) -> Result<(), Refusal> {
    let (mut depth, mut rest) = (0usize, xml);
    while let Some((_, tag)) = rest.split_once('<') {
        let skipped = [("!--", "-->"), ("![CDATA[", "]]>"), ("?", "?>")];
        rest = tag;
        if let Some((start, end)) = skipped.iter().find(|(start, _)| tag.starts_with(start)) {
            rest = tag[start.len()..].split_once(end).map_or("", |(_, after)| after);
        } else if tag.starts_with('/') {
            depth = depth.saturating_sub(1);
        } else {
            let mut quote = None;
            let is_end = |letter| {
                quote = match quote {
                    None => ['"', '\''].contains(&letter).then_some(letter),
                    open => open.filter(|open| *open != letter),
                };
                quote.is_none() && letter == '>'
            };
            depth += usize::from(!tag.find(is_end).is_some_and(|end| tag[..end].ends_with('/')));
        }
        if depth > MOST_LEVELS {
            return Err(format!("it nests more than {MOST_LEVELS} elements, as no domain does"));
        }
    }
    Ok(())
}

fn check_state(root: Element, is_live: bool) -> Result<(), Refusal> {
    let is_running = root.attribute("id").is_some_and(|id| id != "-1");
    match (root.name(), root.attribute("type")) {
        ("domain", Some("kvm" | "qemu")) if is_running == is_live => Ok(()),
        ("domain", Some("kvm" | "qemu")) if is_live => Err("the domain is not running".into()),
        ("domain", Some("kvm" | "qemu")) | ("domstatus", _) => Err(
            "the domain was still running when this was saved; shut it down, and save its XML again".into(),
        ),
        ("domain", _) => Err(format!("{} is not of the type kvm or qemu", root.tag())),
        _ => Err(format!("it has {} where a <domain> should be", root.tag())),
    }
}

/// libvirt takes one without them, too.
pub fn with_hyphens(uuid: &str) -> String {
    let mut digits = uuid.replace('-', "");
    if digits.len() == 32 && digits.is_ascii() {
        [20, 16, 12, 8].into_iter().for_each(|at| digits.insert(at, '-'));
    }
    digits
}

/// A slot with further functions needs no mark to say so.
fn with_plain_addresses(mut vm: Vm) -> Vm {
    let further = Vec::from_iter(vm.pci_addresses().filter(|it| it.function > 0));
    let disks = vm.disks.iter_mut().flat_map(|it| it.device.as_mut()?.address.as_mut());
    let cards = vm.nics.iter_mut().flat_map(|it| it.device.as_mut()?.address.as_mut());
    let devices = vm.hardware.iter_mut().flat_map(|it| &mut it.devices);
    for address in disks.chain(cards).chain(devices.flat_map(|it| &mut it.address)) {
        let is_sibling = |it: &PciAddress| address.function == 0 && it.shares_slot_with(address);
        address.is_multifunction &= !further.iter().any(is_sibling);
    }
    vm
}

fn size(node: Element) -> Result<u64, Refusal> {
    let unit = node.attribute("unit").unwrap_or("KiB").to_ascii_lowercase();
    let power = |letter| "kmgtpe".find(letter).map(|place| place as u32 + 1);
    let factor = match (unit.as_str(), unit.chars().next().and_then(power), unit.get(1..)) {
        ("b" | "byte" | "bytes", ..) => 1,
        (_, Some(power), Some("" | "ib")) => 1024u64.pow(power),
        (_, Some(power), Some("b")) => 1000u64.pow(power),
        _ => return Err(node.refusal(format!("{unit:?} is no unit of memory"))),
    };
    let bytes = node.parse::<u64>(&node.text().unwrap_or_default())?.checked_mul(factor);
    let bytes = bytes.and_then(|it| it.checked_next_multiple_of(MIB));
    bytes.ok_or_else(|| node.refusal("that is too much"))
}

impl Reader<'_> {
    fn memory(&mut self, domain: Element, node: Element) -> Result<Size, Refusal> {
        let all = Size(size(node)?);
        node.ignore_attributes(&["dumpCore"]);
        let now = domain.child("currentMemory").map(size).transpose()?.map(Size);
        if let Some(now) = now.filter(|now| now.0 < all.0) {
            self.lose(
                LossKind::Limits,
                format!("the balloon that left it {now}: it gets all {all}"),
            );
        }
        Ok(all)
    }

    fn machine_type(&mut self, os: Element) -> Result<(), Refusal> {
        let arch = os.attribute_of("type", "arch");
        if let Some(arch) = arch.filter(|it| !["x86_64", "i686"].contains(it)) {
            return Err(os.refusal(format!("the domain is for {arch}, and only x86 runs here")));
        }
        let machine = os.attribute_of("type", "machine").unwrap_or("pc");
        self.is_i440fx = !machine.contains("q35");
        let mut types = self.offers.iter().flat_map(|offer| &offer.machine_types);
        let same = types.clone().find(|it| *it == machine);
        let near = same.or_else(|| types.find(|it| is_i440fx(it) == self.is_i440fx));
        let Some(near) = near.cloned() else {
            // The create then says what each host lacks.
            let unversioned = if self.is_i440fx { "pc-i440fx-10.0" } else { "pc-q35-10.0" };
            let is_of_family = is_i440fx(machine) || machine.starts_with("pc-q35-");
            self.vm.machine_type = Some(if is_of_family { machine } else { unversioned }.into());
            return Ok(());
        };
        if same.is_none() && !["pc", "q35"].contains(&machine) {
            let what = format!("the machine type {machine}, which no host has: it gets {near}");
            self.replace(LossKind::Board, what);
        }
        self.vm.machine_type = Some(near);
        Ok(())
    }

    fn firmware(&mut self, os: Element) -> Result<(), Refusal> {
        let loader = os.child("loader");
        let path = loader.and_then(Element::text);
        let file = path.as_deref().and_then(|it| it.rsplit('/').next()).unwrap_or_default();
        let is_named = |parts: &[&str]| parts.iter().any(|it| file.to_lowercase().contains(it));
        let is_flash = os.attribute_of("loader", "type") == Some("pflash");
        loader.inspect(|it| it.ignore_attributes(&["readonly", "format"]));
        if os.attribute("firmware") != Some("efi") && !is_named(&["ovmf", "edk2"]) && !is_flash {
            if let Some(path) = path {
                self.lose(LossKind::Board, format!("the firmware {path}: it gets SeaBIOS"));
            }
            return Ok(());
        }
        self.vm.firmware = Firmware::Uefi;
        let mut features = os.child("firmware").into_iter().flat_map(|it| it.children("feature"));
        let is_secure = |it: Element| {
            it.attribute("name") == Some("secure-boot") && it.switch("enabled") == Some(true)
        };
        let is_secure = (loader.and_then(|it| it.switch("secure")) == Some(true))
            | features.any(is_secure)
            | is_named(&[".ms.", "-ms", "secboot", "secure", "snakeoil"]);
        os.ignore_children(&["firmware"]);
        if is_secure && self.is_i440fx {
            self.replace(LossKind::Board, "Secure Boot, which needs a q35");
        } else if is_secure {
            self.hardware.features.insert(Feature::SecureBoot, true);
        }
        if let Some(path) = path.filter(|path| !path.starts_with("/usr/share/OVMF/OVMF_CODE")) {
            self.lose(LossKind::Board, format!("the firmware {path}: it gets Debian's OVMF"));
        }
        let store = os.child("nvram").and_then(|node| {
            node.ignore_attributes(&["template", "templateFormat", "format"]);
            node.allow("type", &["file"]);
            Some((node, node.text().or(node.attribute_of("source", "file").map(Into::into))?))
        });
        match store {
            Some((node, path)) => {
                self.vm.nvram = Some(self.choices.disk(node, &path, node.attribute("format"))?);
            }
            None => self.lose(LossKind::Board, "UEFI's variables, for which the XML names no file"),
        }
        Ok(())
    }

    /// Each `<boot dev>` stands for the first device of its kind, unless the devices have their own.
    fn boot(&mut self, os: Element) {
        let place = |name| os.text_of(name).map(|path| self.choices.place(&path));
        (self.vm.kernel, self.vm.initrd) = (place("kernel"), place("initrd"));
        self.vm.cmdline = os.text_of("cmdline");
        let mut kinds = Vec::from_iter(os.children("boot").flat_map(|it| it.attribute("dev")));
        let disks = self.vm.disks.iter_mut().flat_map(|it| &mut it.device);
        let drives = disks.chain(&mut self.hardware.empty_drives);
        let drives = drives.map(|it| (if it.cdrom { "cdrom" } else { "hd" }, &mut it.boot));
        let cards = self.vm.nics.iter_mut().flat_map(|it| &mut it.device);
        let mut all = Vec::from_iter(drives.chain(cards.map(|it| ("network", &mut it.boot))));
        if all.iter().any(|(_, rank)| rank.is_some()) {
            return;
        }
        kinds.extend(kinds.is_empty().then_some("hd"));
        for (rank, kind) in (1..=u8::MAX).zip(kinds) {
            all.iter_mut().find(|it| it.0 == kind).map(|(_, first)| first.get_or_insert(rank));
        }
    }

    fn events(&mut self, domain: Element) {
        let can_crash = self.hardware.devices.iter().any(|it| it.model == DeviceModel::Pvpanic);
        for (event, usual, can_happen) in [
            ("on_poweroff", "destroy", true),
            ("on_reboot", "restart", true),
            ("on_crash", "destroy", can_crash),
        ] {
            if let Some(action) = domain.text_of(event).filter(|it| can_happen && it != usual) {
                self.lose(LossKind::Other, format!("<{event}> {action}"));
            }
        }
    }
}
