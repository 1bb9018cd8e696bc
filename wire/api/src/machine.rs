//! The definition of a real VM, and what a host offers to one.

mod bridge;
mod card;
mod cpu;
mod disk;
mod files;
mod hardware;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Component, Path};

use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

pub use self::bridge::BridgeState;
pub use self::card::DEFAULT_NETWORK;
pub use self::cpu::{Cpu, HOST_MODEL, is_same_flag};
pub use self::disk::{
    DiskFormat, INCOMING_SUFFIX, LEAVING_SUFFIX, MAX_DISK_BYTES, Storage, VmBase, VmDisk,
    birthmark, is_device,
};
pub use self::files::{FileUse, VmFile};
pub use self::hardware::*;
use crate::{Problem, Size};

const MAX_DISKS: usize = 32;
const MAX_NICS: usize = 8;
const MAX_PATH_BYTES: usize = 255;
/// Linux's own limit on x86.
/// Of a definition as JSON. With what its hosts add, it must fit one argument of a command line.
pub const MAX_DEFINITION_BYTES: usize = 96 << 10;
const MAX_CMDLINE_BYTES: usize = 2047;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum MachineKind {
    /// The stand-in: a process whose threads write memory.
    #[default]
    Synthetic,
    /// An x86-64 VM under QEMU.
    Qemu,
}

impl MachineKind {
    pub fn of(description: &Option<String>) -> Self {
        if description.is_some() { Self::Qemu } else { Self::Synthetic }
    }

    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// What runs a VM's vCPUs. A VM moves only between hosts that have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Accelerator {
    Kvm,
    /// QEMU's emulation.
    Tcg,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Firmware {
    #[default]
    Bios,
    Uefi,
}

/// A VM. Every path but a local one is absolute, and lies in a folder that its host allows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Vm {
    /// A Linux kernel. Without one, it boots from its first disk.
    pub kernel: Option<String>,
    pub initrd: Option<String>,
    /// The kernel's command line.
    pub cmdline: Option<String>,
    /// At most 32.
    pub disks: Vec<VmDisk>,
    #[serde(skip_serializing_if = "is_default")]
    pub firmware: Firmware,
    /// UEFI's store of variables. A missing raw file is made at the create. Without one, the
    /// variables last only for as long as the VM's memory does.
    #[serde(skip_serializing_if = "is_default")]
    pub nvram: Option<VmDisk>,
    /// At most 8.
    pub nics: Vec<VmNic>,
    /// A file to which its first serial port appends.
    pub serial_log: Option<String>,
    /// Such as `pc-q35-10.0` or `pc-i440fx-10.0`. By default the newest q35 that its first host has.
    pub machine_type: Option<String>,
    /// One of QEMU's CPU models, with any flags, such as `Westmere,+ssbd,-aes`. By default
    /// `Westmere`, if its first host has that. Under KVM, that host's `vendor=` is added. The model
    /// `baseline` becomes the best that every host which could take the VM offers, and `host-model`
    /// all that its first host has. That leaves out nested guests, unless `+vmx` or `+svm` follows.
    pub cpu: Option<String>,
    /// What its guest reads as the machine's UUID. By default it has none.
    #[serde(skip_serializing_if = "is_default")]
    pub uuid: Option<String>,
    /// By default its first host's.
    pub accelerator: Option<Accelerator>,
    /// Compare all of its memory on both hosts before a move commits, however long that takes. By
    /// default the source compares it with what it has sent.
    pub compare_memory: bool,
    /// Gives it a balloon device, through which its guest says what memory it has freed. Moves do
    /// not send that. By default it has one, if every host and controller knows the key.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub free_page_reporting: Option<bool>,
    /// Gives it the port of `qemu-guest-agent`, which then freezes its file systems for a backup.
    #[serde(skip_serializing_if = "is_default")]
    pub guest_agent: bool,
    /// Its board and its other devices. It gets this key once a disk or a card has a `device`, or it
    /// has more than 8 disks or 4 cards. A change merges into it, as RFC 7396 has it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hardware: Option<Hardware>,
    /// Names its local disks on every host. Stillpoint sets it at the create.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub disk_set: Option<String>,
    /// The identity of each block device and writable shared image, by path. It starts on no other.
    /// Stillpoint fills this in. A change to `{}` accepts the present ones, and the value `path`
    /// accepts whatever has that path.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub device_ids: Option<BTreeMap<String, String>>,
    /// How often it has been changed. Stillpoint counts that.
    #[serde(skip_serializing_if = "is_default")]
    pub edition: u32,
}

/// A network card, whose tap joins a bridge of the host, or is plugged in by the host's hook.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VmNic {
    /// A Linux bridge. Give this or `network`.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub bridge: String,
    /// One of the hosts' `vm_network`, into which their hook plugs the card.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub network: Option<String>,
    /// That network's id for the card. No two cards have the same.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub port: Option<String>,
    /// Anything else that the hook needs, in at most 1024 bytes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hook_data: Vec<String>,
    /// A virtio card tells its guest of it. The VM goes only to a bridge that carries as much.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mtu: Option<u16>,
    /// A virtio card's pairs of queues, from 1 to 64.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub queues: Option<u8>,
    /// By default one is made from the guest's id.
    #[serde(default)]
    pub mac: Option<String>,
    /// From 1 to 4094. The guest sees only this VLAN, untagged. A bridge must filter VLANs, and
    /// on a `network` it is the hook's job.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vlan: Option<u16>,
    /// Its PCI slot. By default the cards follow the disks, and a change that would shift them sets
    /// this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub slot: Option<u8>,
    /// Drops the frames that its guest sends from any address but `mac`. A new card gets that.
    /// Give false for a router, a bond or
    /// a guest with bridged containers. A card that is shown without the key has no filter.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mac_filter: Option<bool>,
    /// By default it is a virtio card without a ROM.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub device: Option<CardDevice>,
}

/// What a host can give to VMs.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema,
)]
#[serde(default)]
pub struct QemuOffer {
    /// Why it takes no VMs, such as a QEMU that is too old.
    pub unusable: Option<String>,
    pub version: String,
    pub accelerator: Option<Accelerator>,
    /// Why it emulates.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub no_kvm: Option<String>,
    /// Newest first, and q35 before i440fx.
    pub machine_types: Vec<String>,
    pub cpus: BTreeSet<String>,
    /// Those that can be added to a model.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub cpu_flags: BTreeSet<String>,
    /// The models that it can run once a few flags are turned off, each with those flags.
    #[serde(skip_serializing_if = "is_default")]
    pub partial_cpus: BTreeMap<String, String>,
    /// What the CPU `host-model` becomes here.
    #[serde(skip_serializing_if = "is_default")]
    pub host_model: Option<String>,
    /// The space that each card's boot ROM takes here.
    #[serde(skip_serializing_if = "is_default")]
    pub card_roms: BTreeMap<CardModel, Size>,
    /// Only under KVM, where a guest sees it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cpu_vendor: Option<String>,
    pub folders: Vec<String>,
    /// Where it keeps local disks.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub local_folder: Option<String>,
    pub bridges: BTreeSet<String>,
    /// Those into which its hook plugs cards.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub networks: BTreeSet<String>,
    /// By name.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub bridge_states: BTreeMap<String, BridgeState>,
    /// The block devices that VMs may have, and folders of them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub devices: Vec<String>,
    /// Always true. A controller of 0.6.0 keeps some VMs off a host without it.
    #[serde(skip_serializing_if = "is_default")]
    pub makes_disks: bool,
    #[serde(skip_serializing_if = "is_default")]
    pub has_uefi: bool,
    /// Always true. A controller of 0.6.0 keeps some VMs off a host without it.
    #[serde(skip_serializing_if = "is_default")]
    pub places_cards: bool,
    #[serde(skip_serializing_if = "is_default")]
    pub write_log: crate::WriteLog,
    /// Always true. A controller of 0.6.0 keeps some VMs off a host without it.
    #[serde(skip_serializing_if = "is_default")]
    pub reads_0_6: bool,
}

/// Release 0.4.0 refuses a key that it does not know, even with its default.
fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// Whether it can be one of QEMU's or the kernel's names, and so nothing else on a command line.
pub fn is_plain_name(name: &str, max_bytes: usize) -> bool {
    (1..=max_bytes).contains(&name.len())
        && name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
}

fn is_unicast_mac(mac: &str) -> bool {
    let byte = |part: &str| {
        let is_hex = part.len() == 2 && part.bytes().all(|digit| digit.is_ascii_hexdigit());
        u8::from_str_radix(part, 16).ok().filter(|_| is_hex)
    };
    let bytes: Option<Vec<u8>> = mac.split(':').map(byte).collect();
    bytes.is_some_and(|bytes| bytes.len() == 6 && bytes[0] & 1 == 0 && bytes != [0; 6])
}

fn is_uuid(text: &str) -> bool {
    text.split('-').map(str::len).eq([8, 4, 4, 4, 12])
        && text.bytes().all(|byte| byte == b'-' || byte.is_ascii_hexdigit())
}

fn check_path(path: &str) -> Result<(), Problem> {
    let is_direct = Path::new(path).components().all(|part| part != Component::ParentDir);
    if path.starts_with('/') && is_direct && path.len() <= MAX_PATH_BYTES && !path.contains('\0') {
        return Ok(());
    }
    Err(Problem::invalid(format!(
        "a VM's path is absolute, has no \"..\" and at most {MAX_PATH_BYTES} bytes, unlike {path:?}"
    )))
}

/// Reads a reply's VM as [`Vm::shown`] does, since part of a definition is another machine.
pub(crate) fn read_shown<'a, D: Deserializer<'a>, T: From<Vm>>(
    input: D,
) -> Result<Option<T>, D::Error> {
    Ok(Vm::deserialize(serde_json::Value::deserialize(input)?).ok().map(T::from))
}

impl Vm {
    /// The machine's description, which the engine stores and carries unread.
    pub fn describe(&self) -> String {
        serde_json::to_string(self).expect("a VM has only string keys")
    }

    pub fn described_by(description: &str) -> Result<Self, Problem> {
        serde_json::from_str(description).map_err(|cause| {
            Problem::invalid(format!("the VM's definition is unreadable: {cause}"))
        })
    }

    /// None for the stand-in, and for a VM that only a later release can read.
    pub fn shown(description: &Option<String>) -> Option<Self> {
        Self::described_by(description.as_ref()?).ok()
    }

    /// Whether `made` is what became of this definition.
    pub fn is_origin_of(&self, made: &Self, id: u128) -> bool {
        let cpu = made.cpu.as_deref().and_then(Cpu::parse).unwrap_or_default();
        let offer = QemuOffer {
            machine_types: made.machine_type.iter().cloned().collect(),
            accelerator: made.accelerator,
            cpus: [cpu.model.into()].into(),
            cpu_vendor: cpu.vendor.map(Into::into),
            ..Default::default()
        };
        let (disk_set, device_ids) = (made.disk_set.clone(), made.device_ids.clone());
        let mut asked = Self { disk_set, device_ids, edition: made.edition, ..self.clone() };
        asked.cpu = asked.cpu.and_then(|text| match Cpu::is_host_model(&text) {
            true => made.cpu.clone(),
            false => Some(Cpu::with_model(&text, cpu.model)),
        });
        asked.free_page_reporting = self.free_page_reporting.or(made.free_page_reporting);
        for (card, made) in asked.nics.iter_mut().zip(&made.nics) {
            card.mac_filter = card.mac_filter.or(made.mac_filter);
        }
        asked.completed(id, &offer) == *made
    }

    /// Every image that is the VM's own.
    pub fn drives(&self) -> impl Iterator<Item = &VmDisk> {
        self.disks.iter().chain(&self.nvram)
    }

    /// Those that move with it.
    pub fn local_disks(&self) -> impl Iterator<Item = &VmDisk> {
        self.drives().filter(|disk| disk.is_local())
    }

    /// The paths of the disks that are block devices.
    pub fn devices(&self) -> impl Iterator<Item = &String> {
        self.disks.iter().map(|disk| &disk.path).filter(|path| is_device(path))
    }

    /// One that two disks share comes twice.
    pub fn bases(&self) -> impl Iterator<Item = &VmBase> {
        self.drives().flat_map(|disk| &disk.backing)
    }

    pub fn local_bases(&self) -> impl Iterator<Item = &VmBase> {
        self.bases().filter(|base| base.is_local())
    }

    /// Whether its memory goes only with its disks as they are now. A move writes every local one.
    pub fn writes_disks(&self) -> bool {
        self.drives().any(|disk| !disk.read_only || disk.is_local())
    }

    /// The files outside the local folder, without the bases.
    fn paths(&self) -> impl Iterator<Item = &String> {
        let disks = self.drives().filter(|disk| !disk.is_local()).map(|disk| &disk.path);
        self.kernel.iter().chain(&self.initrd).chain(disks).chain(&self.serial_log)
    }

    /// Only for what enters the cluster, since an older VM may be larger.
    pub fn check_size(&self) -> Result<(), Problem> {
        let bytes = self.describe().len();
        if bytes > MAX_DEFINITION_BYTES {
            return Err(Problem::invalid(format!(
                "a VM's definition has at most {MAX_DEFINITION_BYTES} bytes as JSON, and this has {bytes}"
            )));
        }
        Ok(())
    }

    pub fn check(&self) -> Result<(), Problem> {
        self.paths().try_for_each(|path| check_path(path))?;
        self.drives().try_for_each(VmDisk::check)?;
        self.nics.iter().try_for_each(VmNic::check)?;
        let bases: BTreeSet<_> = self.bases().map(|base| &base.path).collect();
        let local = self.local_disks().map(|disk| &disk.path);
        let files: Vec<_> = self.paths().chain(local).chain(bases).collect();
        let distinct: BTreeSet<_> = files.iter().map(Path::new).collect();
        let is_text = |text: &String| text.len() <= MAX_CMDLINE_BYTES && !text.contains('\0');
        let mut macs = self.nics.iter().flat_map(|nic| &nic.mac);
        let slots = self.nics.iter().flat_map(|nic| nic.slot);
        let slots: BTreeSet<_> = slots.filter(|slot| (1..=30).contains(slot)).collect();
        let rules = [
            (self.kernel.is_some() || !self.disks.is_empty(), "a VM needs a kernel or a disk"),
            (
                self.kernel.is_some() || (self.initrd.is_none() && self.cmdline.is_none()),
                "initrd and cmdline need a kernel",
            ),
            (self.cmdline.iter().all(is_text), "cmdline has at most 2047 bytes, and no NUL"),
            (self.disks.len() <= MAX_DISKS, "a VM has at most 32 disks"),
            (
                self.nvram.is_none() || self.firmware == Firmware::Uefi,
                "nvram needs the firmware uefi",
            ),
            (
                self.nvram
                    .iter()
                    .all(|it| !it.read_only && it.backing.is_empty() && it.size.is_none()),
                "nvram is not read-only, and has neither backing nor a size",
            ),
            (
                self.nvram.iter().all(|it| !is_device(&it.path))
                    && self.disks.iter().all(|it| !is_device(&it.path) || it.size.is_none()),
                "a block device is no nvram, and has no size but its own",
            ),
            (
                files.iter().all(|it| !Path::new(it).ends_with(crate::FOLDER_MARK)),
                "the name .stillpoint-id is that of a folder's mark",
            ),
            (self.nics.len() <= MAX_NICS, "a VM has at most 8 network cards"),
            (distinct.len() == files.len(), "a VM cannot use one file twice"),
            (
                self.machine_type.iter().all(|name| is_plain_name(name, 63)),
                "machine_type is a plain name, without options",
            ),
            (
                self.cpu.iter().all(|text| Cpu::parse(text).is_some()),
                "cpu is a model and its flags, like Westmere,+ssbd,-aes, without options",
            ),
            (
                self.uuid.iter().all(|it| is_uuid(it)),
                "a uuid is like 4c4c4544-0042-4a10-8054-b4c04f564d31",
            ),
            (
                self.nics.iter().flat_map(|nic| nic.vlan).all(|vlan| (1..=4094).contains(&vlan)),
                "a vlan is from 1 to 4094",
            ),
            (
                self.nics.iter().all(|nic| nic.slot.is_none()) || slots.len() == self.nics.len(),
                "each card has a slot of its own from 1 to 30, or none has any",
            ),
            (macs.all(|mac| is_unicast_mac(mac)), "a mac is unicast, like 52:54:00:12:34:56"),
        ];
        let broken = rules.iter().find(|(kept, _)| !kept);
        broken.map_or_else(|| self.check_hardware(), |(_, rule)| Err(Problem::invalid(rule)))
    }

    /// Fixes all that was left open, so that it is the same machine on every later host.
    pub fn completed(mut self, id: u128, offer: &QemuOffer) -> Self {
        self.machine_type = self.machine_type.or(offer.machine_types.first().cloned());
        self.accelerator = self.accelerator.or(offer.accelerator);
        self.cpu = Some(Cpu::completed(self.cpu.as_deref(), offer));
        self.free_page_reporting.take_if(|is_on| !*is_on);
        let [a, b, c, d, e, ..] = (id as u64 ^ (id >> 64) as u64).to_be_bytes();
        for (index, nic) in self.nics.iter_mut().enumerate() {
            // Unicast and locally administered.
            let first = index << 4 | 2;
            let mac = format!("{first:02x}:{a:02x}:{b:02x}:{c:02x}:{d:02x}:{e:02x}");
            nic.mac.get_or_insert(mac);
            nic.mac_filter.take_if(|is_on| !*is_on);
        }
        if self.needs_layout() { self.laid_out() } else { self }
    }

    /// Replaces the CPU model `baseline` with the best that all these hosts have.
    pub fn with_baseline<'a>(mut self, offers: impl Iterator<Item = &'a QemuOffer>) -> Self {
        if let Some(text) = self.cpu.as_deref().filter(|text| Cpu::is_baseline(text)) {
            let able = offers.filter(|offer| self.obstacle(Some(offer)).is_none());
            self.cpu = Some(Cpu::with_model(text, Cpu::best_of(&Vec::from_iter(able))));
        }
        self
    }

    /// Why a host cannot run it. It reads on from the host's name.
    pub fn obstacle(&self, offer: Option<&QemuOffer>) -> Option<String> {
        let Some(offer) = offer else {
            return Some("runs no VMs, since it was given no --vm-folder".into());
        };
        if let Some(cause) = &offer.unusable {
            return Some(format!("runs no VMs: {cause}"));
        }
        let version = &offer.version;
        if let Some(kind) =
            self.machine_type.as_ref().filter(|it| !offer.machine_types.contains(it))
        {
            return Some(format!("has QEMU {version}, which lacks the machine type {kind}"));
        }
        match self.accelerator.filter(|own| Some(*own) != offer.accelerator) {
            Some(Accelerator::Kvm) => return Some("has no KVM, which the VM needs".into()),
            Some(Accelerator::Tcg) => return Some("uses KVM, and the VM is emulated".into()),
            None => {}
        }
        let cpu = Cpu::completed(self.cpu.as_deref(), offer);
        let unknown = || Some(format!("cannot run the CPU {cpu}"));
        if let Some(lack) = Cpu::parse(&cpu).map_or_else(unknown, |cpu| cpu.obstacle(offer)) {
            return Some(lack);
        }
        let is_allowed =
            |path: &str| offer.folders.iter().any(|it| Path::new(path).starts_with(it));
        if self.firmware == Firmware::Uefi && !offer.has_uefi {
            return Some("has no UEFI firmware; install the package ovmf".into());
        }
        let has_local_files = self.local_disks().count() + self.local_bases().count() > 0;
        if has_local_files && offer.local_folder.is_none() {
            return Some("has no --local-folder".into());
        }
        let bases = self.bases().filter(|base| !base.is_local()).map(|base| &base.path);
        let devices = Vec::from_iter(self.devices());
        let has_device =
            |path: &str| offer.devices.iter().any(|it| Path::new(path).starts_with(it));
        if let Some(path) = devices.iter().find(|path| !has_device(path)) {
            return Some(format!("has no --vm-device that holds {path}"));
        }
        let mut files = self.paths().filter(|path| !devices.contains(path)).chain(bases);
        if let Some(path) = files.find(|path| !is_allowed(path)) {
            return Some(format!("has no --vm-folder that holds {path}"));
        }
        self.nics.iter().find_map(|nic| nic.lack(offer))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn vm(mut more: Value) -> Vm {
        more.as_object_mut().unwrap().entry("kernel").or_insert("/vms/linux".into());
        serde_json::from_value(more).unwrap()
    }

    #[test]
    fn a_definition_that_could_mean_something_else_is_refused() {
        let nic = |mac| json!({"nics": [{"bridge": "br0", "mac": mac}]});
        let local = |path| json!({"disks": [{"path": path, "storage": "local"}]});
        let clone = |format, base| json!({"disks": [{"path": "/vms/a", "format": format, "backing": [{"path": base}]}]});
        for (bad, words) in [
            (local("/vms/disk"), "relative"),
            (local("a/../../disk"), "relative"),
            (local("disk.incoming"), "relative"),
            (clone("raw", "base"), "format qcow2"),
            (clone("qcow2", "../base"), "relative"),
            (clone("qcow2", "/vms/a"), "twice"),
            (json!({"disks": [{"path": "/vms/a", "size": "1kB"}]}), "multiple of 4KiB"),
            (json!({"kernel": null}), "a kernel or a disk"),
            (json!({"kernel": "linux"}), "absolute"),
            (json!({"kernel": "/vms/../etc/shadow"}), "absolute"),
            (json!({"serial_log": "/vms//linux"}), "twice"),
            (json!({"cpu": "qemu64,level=1"}), "without options"),
            (json!({"cpu": "qemu64,+avx=on"}), "without options"),
            (json!({"cpu": "qemu64,,+avx"}), "without options"),
            (json!({"machine_type": "-help"}), "without options"),
            (json!({"nics": [{"bridge": "br0,script=x"}]}), "bridge's name"),
            (json!({"uuid": "4c4c4544-0042-4a10-8054-b4c04f564d3,"}), "a uuid"),
            (json!({"nics": [{"bridge": "br0", "vlan": 4095}]}), "1 to 4094"),
            (json!({"disks": [{"path": "/dev/vg/a", "size": "1GiB"}]}), "no size but its own"),
            (json!({"nics": [{"bridge": "br0", "slot": 31}]}), "a slot of its own"),
            (nic("53:54:00:12:34:56"), "unicast"),
            (nic("52:54:00:12:34:+6"), "unicast"),
        ] {
            let detail = vm(bad.clone()).check().unwrap_err().detail;
            assert!(detail.contains(words), "{bad}: {detail}");
        }
        let made = vm(json!({"nics": [{"bridge": "a"}, {"bridge": "b"}]}))
            .completed(7, &QemuOffer::default());
        made.check().unwrap();
        assert_ne!(made.nics[0].mac, made.nics[1].mac);
    }

    #[test]
    fn a_reply_is_read_without_a_vm_that_has_a_later_releases_field() {
        let read = |vm: Value| {
            let snapshot = json!({
                "id": "a.1.0", "guest_id": "1", "guest": "g", "host": "a", "epoch": 0,
                "checksum": "", "vcpus": 1, "memory_bytes": 1, "file_bytes": 1, "path": "/a",
                "vm": vm,
            });
            serde_json::from_value::<crate::Snapshot>(snapshot).unwrap().vm
        };
        assert_eq!(read(json!({"kernel": "/vms/linux"})), Some(vm(json!({})).into()));
        assert_eq!(read(json!({"kernel": "/vms/linux", "added_later": 7})), None);
        assert_eq!(read(json!({"disks": [{"path": "/vms/disk", "added_later": 7}]})), None);
    }

    fn kvm_host(vendor: &str, flags: &[&str]) -> QemuOffer {
        let offer = json!({
            "accelerator": "kvm", "cpus": ["qemu64", "Nehalem", "Westmere", "EPYC"],
            "cpu_flags": flags, "cpu_vendor": vendor, "folders": ["/vms"],
        });
        serde_json::from_value(offer).unwrap()
    }

    #[test]
    fn a_vm_gets_a_current_processor_and_under_kvm_stays_with_its_vendor() {
        let (intel, amd) = (kvm_host("GenuineIntel", &["aes"]), kvm_host("AuthenticAMD", &["aes"]));
        let (asked, other) = (vm(json!({})), vm(json!({"cpu": "EPYC"})));
        let made = asked.clone().completed(1, &intel);
        assert_eq!(made.cpu.as_deref(), Some("Westmere,vendor=GenuineIntel"));
        made.check().unwrap();
        assert_eq!(made.clone().completed(1, &amd), made);
        assert_eq!((made.obstacle(Some(&intel)), asked.obstacle(Some(&amd))), (None, None));
        assert!(made.obstacle(Some(&amd)).unwrap().contains("AuthenticAMD"));

        assert!(asked.is_origin_of(&made, 1) && !other.is_origin_of(&made, 1));
        assert!(!asked.is_origin_of(&other.completed(1, &amd), 1));
        assert!(asked.is_origin_of(&vm(json!({"cpu": "qemu64"})), 1), "as 0.4.0 made it");
    }

    #[test]
    fn a_vm_goes_only_where_its_flags_are() {
        let vm = vm(json!({"cpu": "qemu64,+md_clear,sse4_2=on,-hle,rtm=off"}));
        vm.check().unwrap();
        let lack = |flags| vm.obstacle(Some(&kvm_host("GenuineIntel", flags)));
        assert_eq!(lack(&["md-clear", "sse4.2"]), None);
        assert!(lack(&["md-clear"]).unwrap().contains("lacks the CPU flag sse4_2"));
        assert!(lack(&[]).unwrap().contains("takes no CPU flags"));
    }

    #[test]
    fn a_host_is_told_what_it_lacks() {
        let offer = QemuOffer {
            version: "10.0.2".into(),
            accelerator: Some(Accelerator::Tcg),
            machine_types: vec!["pc-q35-10.0".into()],
            cpus: ["qemu64".into()].into(),
            folders: vec!["/vms".into()],
            ..QemuOffer::default()
        };
        assert_eq!(vm(json!({})).obstacle(Some(&offer)), None);
        for (more, words) in [
            (json!({"machine_type": "pc-q35-10.1"}), "lacks the machine type"),
            (json!({"cpu": "EPYC"}), "CPU model EPYC"),
            (json!({"accelerator": "kvm"}), "no KVM"),
            (json!({"disks": [{"path": "/vms2/disk"}]}), "holds /vms2/disk"),
            (json!({"nics": [{"bridge": "br0"}]}), "--vm-bridge br0"),
        ] {
            assert!(vm(more).obstacle(Some(&offer)).unwrap().contains(words), "{words}");
        }
    }
}
