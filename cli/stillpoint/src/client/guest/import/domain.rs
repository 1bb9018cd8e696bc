//! What a domain's XML says of the machine itself.

use clap::Args;
use roxmltree::{Document, Node};
use stillpoint_api::{
    Accelerator, DiskCopy, Firmware, MachineKind, NewGuest, QemuOffer, Size, Storage, Vm, VmBase,
    VmDisk,
};

use super::xml::{
    Refusal, at, attribute, child, children, name_of, number, others, tag, text, text_of,
};
use crate::client::guest::vm::base;

const MIB: u64 = 1 << 20;
/// Read below, or without effect on the guest.
const KNOWN: &[&str] = &[
    "name",
    "uuid",
    "memory",
    "currentMemory",
    "vcpu",
    "os",
    "features",
    "cpu",
    "clock",
    "devices",
    "on_poweroff",
    "on_reboot",
    "on_crash",
    "resource",
];

/// What the XML cannot say.
#[derive(Args, Default)]
pub struct Choices {
    /// Its name here [default: the domain's]
    #[arg(long)]
    pub name: Option<String>,
    /// Its files in OLD are now in NEW. With local: or local:FOLDER they are in the host's
    /// --local-folder, and move with the VM. May be repeated
    #[arg(long, value_name = "OLD=NEW", value_parser = pair)]
    pub map: Vec<(String, String)>,
    /// The bridge for one of libvirt's networks, or in place of another bridge. May be repeated
    #[arg(long, value_name = "NETWORK=BRIDGE", value_parser = pair)]
    pub bridge: Vec<(String, String)>,
    /// A base of a disk, such as vda, below those that the XML names. Repeat it, nearest first
    #[arg(long, value_name = "DISK=[qcow2:]PATH", value_parser = pair)]
    pub backing: Vec<(String, String)>,
    /// The local disks that its host has already.
    #[arg(skip)]
    pub taken: Vec<DiskCopy>,
}

fn pair(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('=').map(|(key, value)| (key.into(), value.into())).ok_or("it has no '='")
}

impl Choices {
    /// A local one is relative.
    pub fn place(&self, path: &str) -> String {
        let moved = self.map.iter().filter_map(|(old, new)| {
            let rest = std::path::Path::new(path).strip_prefix(old).ok()?;
            let mut to = std::path::PathBuf::from(new.strip_prefix("local:").unwrap_or(new));
            to.extend(rest);
            Some((old.len(), to.display().to_string()))
        });
        moved.max().map_or(path.into(), |(_, to)| to)
    }

    pub fn disk(&self, node: Node, path: &str, format: Option<&str>) -> Result<VmDisk, Refusal> {
        if !path.starts_with('/') {
            return Err(at(node, format!("{path:?} is not an absolute path")));
        }
        let format = format.unwrap_or("raw");
        let unknown = |_| at(node, format!("{path} is {format}; convert it to raw or qcow2"));
        let (format, path) = (stillpoint_api::variant(format).map_err(unknown)?, self.place(path));
        let storage = if path.starts_with('/') { Storage::Shared } else { Storage::Local };
        Ok(VmDisk { path, format, storage, ..VmDisk::default() })
    }

    pub fn bases_of(&self, disk: &str) -> Vec<VmBase> {
        let named = self.backing.iter().filter(|(of, _)| of == disk).map(|(_, it)| base(it));
        named.map(|it| VmBase { path: self.place(&it.path), ..it }).collect()
    }
}

pub struct Imported {
    pub guest: NewGuest,
    pub losses: Vec<String>,
}

pub struct Reader<'a> {
    pub choices: &'a Choices,
    offers: &'a [QemuOffer],
    pub name: String,
    pub vm: Vm,
    pub losses: Vec<String>,
}

pub fn translate(xml: &str, choices: &Choices, offers: &[QemuOffer]) -> Result<Imported, Refusal> {
    // Only a declaration must come first. The lines keep their numbers otherwise.
    let xml = Some(xml.trim_start()).filter(|it| it.starts_with("<?xml")).unwrap_or(xml);
    let document =
        Document::parse(xml).map_err(|cause| format!("it is not well-formed XML: {cause}"))?;
    let domain = document.root_element();
    check_is_off(domain)?;
    let needed = |name| match Vec::from_iter(children(domain, name))[..] {
        [only] => Ok(only),
        [] => Err(format!("the domain has no <{name}>")),
        [_, second, ..] => Err(at(second, format!("the domain has a second <{name}>"))),
    };
    let name = choices.name.clone().or(text(needed("name")?)).unwrap_or_default();
    let mut reader = Reader { choices, offers, name, vm: Vm::default(), losses: Vec::new() };
    let (vcpus, memory) = (reader.vcpus(domain)?, reader.memory(domain, needed("memory")?)?);
    reader.vm.uuid = text_of(domain, "uuid").map(|it| with_hyphens(&it));
    reader.boot(needed("os")?)?;
    reader.processor(domain);
    reader.devices(needed("devices")?)?;
    reader.note_the_rest(domain);
    let Reader { name, vm, losses, .. } = reader;
    let bare = NewGuest::new(name, vcpus, memory);
    Ok(Imported { guest: NewGuest { machine: MachineKind::Qemu, vm: Some(vm), ..bare }, losses })
}

fn check_is_off(root: Node) -> Result<(), Refusal> {
    let has_id = root.attribute("id").is_some_and(|id| id != "-1");
    match (name_of(root), root.attribute("type")) {
        ("domain", Some("kvm" | "qemu")) if !has_id => Ok(()),
        ("domain", Some("kvm" | "qemu")) | ("domstatus", _) => Err(
            "the domain was still running when this was saved; shut it down, and save its XML again".into(),
        ),
        ("domain", _) => Err(format!("{} is not of the type kvm or qemu", tag(root))),
        _ => Err(format!("it has {} where a <domain> should be", tag(root))),
    }
}

/// libvirt takes one without them, too.
fn with_hyphens(uuid: &str) -> String {
    let mut digits = uuid.replace('-', "");
    if digits.len() == 32 && digits.is_ascii() {
        [20, 16, 12, 8].into_iter().for_each(|at| digits.insert(at, '-'));
    }
    digits
}

fn size(node: Node) -> Result<u64, Refusal> {
    let unit = node.attribute("unit").unwrap_or("KiB").to_ascii_lowercase();
    let power = |letter| "kmgtpe".find(letter).map(|place| place as u32 + 1);
    let factor = match (unit.as_str(), unit.chars().next().and_then(power), unit.get(1..)) {
        ("b" | "byte" | "bytes", ..) => 1,
        (_, Some(power), Some("" | "ib")) => 1024u64.pow(power),
        (_, Some(power), Some("b")) => 1000u64.pow(power),
        _ => return Err(at(node, format!("{unit:?} is no unit of memory"))),
    };
    let bytes = number(node, &text(node).unwrap_or_default())?.checked_mul(factor);
    bytes
        .and_then(|it| it.checked_next_multiple_of(MIB))
        .ok_or_else(|| at(node, "that is too much"))
}

impl Reader<'_> {
    pub fn lose(&mut self, what: impl Into<String>) {
        let what = what.into();
        self.losses.extend((!self.losses.contains(&what)).then_some(what));
    }

    pub fn lose_others(&mut self, node: Node, of: &str, known: &[&str]) {
        others(node, known).into_iter().for_each(|tag| self.lose(format!("{tag}{of}")));
    }

    pub fn allows(&self, path: &str) -> bool {
        let mut folders = self.offers.iter().flat_map(|offer| &offer.folders);
        folders.any(|folder| std::path::Path::new(path).starts_with(folder))
    }

    fn vcpus(&mut self, domain: Node) -> Result<u16, Refusal> {
        let Some(node) = child(domain, "vcpu") else { return Ok(1) };
        let most = number(node, &text(node).unwrap_or_default())?;
        let now = node.attribute("current").map_or(Ok(most), |it| number(node, it))?;
        if now != most {
            self.lose(format!("room to plug in up to {most} vCPUs"));
        }
        if let Some(set) = node.attribute("cpuset") {
            self.lose(format!("the pinning of its vCPUs to {set}"));
        }
        now.try_into().map_err(|_| at(node, "that is too many"))
    }

    fn memory(&mut self, domain: Node, node: Node) -> Result<Size, Refusal> {
        let all = size(node)?;
        if let Some(now) =
            child(domain, "currentMemory").map(size).transpose()?.filter(|it| *it < all)
        {
            self.lose(format!("the balloon that left it {}: it gets all {}", Size(now), Size(all)));
        }
        Ok(Size(all))
    }

    fn boot(&mut self, os: Node) -> Result<(), Refusal> {
        if let Some(arch) =
            attribute(os, "type", "arch").filter(|it| !["x86_64", "i686"].contains(it))
        {
            return Err(at(os, format!("the domain is for {arch}, and only x86 runs here")));
        }
        let machine = attribute(os, "type", "machine").unwrap_or("pc");
        let mut types = self.offers.iter().flat_map(|offer| &offer.machine_types);
        let family = if machine.contains("q35") { "pc-q35-" } else { "pc-i440fx-" };
        let same = types.clone().find(|it| *it == machine);
        self.vm.machine_type = same.or_else(|| types.find(|it| it.starts_with(family))).cloned();
        if same.is_none() && !(["pc", "q35"].contains(&machine) && self.vm.machine_type.is_some()) {
            let other = self.vm.machine_type.clone().unwrap_or("the default".into());
            self.lose(format!("the machine type {machine}, which no host has: it gets {other}"));
        }
        let place = |name| text_of(os, name).map(|path| self.choices.place(&path));
        (self.vm.kernel, self.vm.initrd) = (place("kernel"), place("initrd"));
        self.vm.cmdline = text_of(os, "cmdline");
        let devices = children(os, "boot").flat_map(|it| it.attribute("dev"));
        for (place, device) in devices.enumerate().filter(|(_, it)| *it != "hd") {
            self.lose(format!("booting from {device}{}", if place == 0 { " first" } else { "" }));
        }
        self.lose_others(
            os,
            " in <os>",
            &["type", "kernel", "initrd", "cmdline", "boot", "loader", "nvram", "firmware"],
        );
        self.firmware(os)
    }

    fn firmware(&mut self, os: Node) -> Result<(), Refusal> {
        let loader = text_of(os, "loader");
        let file = loader.as_deref().and_then(|it| it.rsplit('/').next()).unwrap_or_default();
        let is_named = |parts: &[&str]| parts.iter().any(|it| file.to_lowercase().contains(it));
        if os.attribute("firmware") != Some("efi")
            && !is_named(&["ovmf", "edk2"])
            && attribute(os, "loader", "type") != Some("pflash")
        {
            loader
                .into_iter()
                .for_each(|path| self.lose(format!("the firmware {path}: it gets SeaBIOS")));
            return Ok(());
        }
        self.vm.firmware = Firmware::Uefi;
        let mut features = child(os, "firmware").into_iter().flat_map(|it| children(it, "feature"));
        let is_secure = |it: Node| {
            (it.attribute("name"), it.attribute("enabled")) == (Some("secure-boot"), Some("yes"))
        };
        if attribute(os, "loader", "secure") == Some("yes")
            || features.any(is_secure)
            || is_named(&[".ms.", "-ms", "secboot", "secure", "snakeoil"])
        {
            self.lose("Secure Boot");
        }
        if let Some(path) = loader.filter(|path| !path.starts_with("/usr/share/OVMF/OVMF_CODE")) {
            self.lose(format!("the firmware {path}: it gets Debian's OVMF"));
        }
        let store = child(os, "nvram").and_then(|node| {
            Some((node, text(node).or(attribute(node, "source", "file").map(Into::into))?))
        });
        match store {
            Some((node, path)) => {
                self.vm.nvram = Some(self.choices.disk(node, &path, node.attribute("format"))?)
            }
            None => self.lose("UEFI's variables, for which the XML names no file"),
        }
        Ok(())
    }

    fn processor(&mut self, domain: Node) {
        let wanted = if domain.attribute("type") == Some("kvm") {
            Accelerator::Kvm
        } else {
            Accelerator::Tcg
        };
        if self.offers.iter().any(|offer| offer.accelerator == Some(wanted)) {
            self.vm.accelerator = Some(wanted);
        } else if wanted == Accelerator::Kvm {
            self.lose("KVM, which no host has: it is emulated");
        }
        let Some(cpu) = child(domain, "cpu") else { return };
        self.lose_others(cpu, " in <cpu>", &["model", "feature"]);
        let model =
            text_of(cpu, "model").filter(|_| cpu.attribute("mode").is_none_or(|it| it == "custom"));
        let flags = children(cpu, "feature").filter_map(|feature| {
            let is_off = matches!(feature.attribute("policy"), Some("disable" | "forbid"));
            // libvirt's spelling.
            let name = feature.attribute("name")?.replace("pclmuldq", "pclmulqdq");
            Some(format!("{}{name}", if is_off { '-' } else { '+' }))
        });
        let is_offered = |text: &String| {
            let vm = Vm { cpu: Some(text.clone()), ..Vm::default() };
            self.offers.iter().any(|offer| vm.obstacle(Some(offer)).is_none())
        };
        let Some(mut kept) = model.clone().filter(is_offered) else {
            let what =
                model.map_or(tag(cpu), |model| format!("the CPU model {model}, which no host has"));
            return self.lose(format!("{what}: it gets the default model"));
        };
        // QEMU refuses even to turn off a flag that it does not know.
        let (offered, lacking): (Vec<_>, Vec<_>) =
            flags.partition(|flag| is_offered(&format!("{kept},+{}", &flag[1..])));
        offered.iter().for_each(|flag| kept += &format!(",{flag}"));
        lacking
            .iter()
            .for_each(|flag| self.lose(format!("the CPU flag {flag}, which no host has")));
        self.vm.cpu = Some(kept);
    }

    fn note_the_rest(&mut self, domain: Node) {
        if let Some(offset) = attribute(domain, "clock", "offset").filter(|it| *it != "utc") {
            self.lose(format!("the clock's offset {offset}: it is in UTC until the guest sets it"));
        }
        child(domain, "clock").into_iter().for_each(|it| self.lose_others(it, " in <clock>", &[]));
        for features in children(domain, "features") {
            self.lose_others(features, " in <features>", &["acpi", "apic", "pae"]);
        }
        for (event, usual) in
            [("on_poweroff", "destroy"), ("on_reboot", "restart"), ("on_crash", "destroy")]
        {
            if let Some(action) = text_of(domain, event).filter(|it| it != usual) {
                self.lose(format!("<{event}> {action}"));
            }
        }
        self.lose_others(domain, "", KNOWN);
        super::attributes::unread(domain).into_iter().for_each(|it| self.lose(it));
    }
}
