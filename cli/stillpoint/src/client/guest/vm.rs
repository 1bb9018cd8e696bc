//! The flags that define a real VM, and its rows in `guest show`.

use clap::Args;
use stillpoint_api::{
    Accelerator, Device, DiskBus, DiskDevice, DiskFormat, Firmware, MachineKind, Storage, Vm,
    VmBase, VmDisk, VmNic, variant,
};

use super::hardware::{self, BoardFlags, options_of, with_option};
use super::nic;
use crate::client::or_dash;
use crate::terminal::{Table, word};

#[derive(Args)]
pub struct VmFlags {
    /// synthetic, the stand-in; or qemu, a real VM that the flags below define
    #[arg(long, value_parser = variant::<MachineKind>, default_value = "synthetic")]
    machine: MachineKind,
    /// A Linux kernel, by its path on the hosts [default: boot from the first disk]
    #[arg(long, value_name = "PATH")]
    kernel: Option<String>,
    /// The kernel's initial RAM disk
    #[arg(long, value_name = "PATH")]
    initrd: Option<String>,
    /// The kernel's command line
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    cmdline: Option<String>,
    /// An image, raw unless it says qcow2. A local one is in its host's --local-folder, and moves
    /// with the VM. Add ,size=SIZE to make it, and ,backing=[qcow2:]PATH for each base of a clone.
    /// It also takes ,serial=TEXT and the keys of its device, such as ,bus=scsi. Repeat it for several
    #[arg(long, value_name = "[local:][qcow2:][read-only:][cdrom:]PATH", value_parser = disk)]
    disk: Vec<VmDisk>,
    /// bios or uefi
    #[arg(long, value_parser = variant::<Firmware>, default_value = "bios")]
    firmware: Firmware,
    /// UEFI's store of variables, which is made if it is missing
    #[arg(long, value_name = "[local:]PATH", value_parser = disk)]
    nvram: Option<VmDisk>,
    /// A network card on a bridge of the hosts, or one that their hook plugs in. It takes ,vlan=N
    /// ,mtu=N ,queues=N ,mac_filter=off and the keys of its device, such as ,model=e1000. A hook's
    /// also takes ,port=ID and ,data=TEXT. Repeat it for several
    #[arg(long, value_name = "BRIDGE|hook[:NETWORK][=MAC][,KEY=VALUE...]", value_parser = nic::parse)]
    nic: Vec<VmNic>,
    /// A file to which its first serial port appends
    #[arg(long, value_name = "PATH")]
    serial_log: Option<String>,
    /// Such as pc-q35-10.0 or pc-i440fx-10.0 [default: the newest q35 that its first host has]
    #[arg(long, value_name = "TYPE")]
    machine_type: Option<String>,
    /// One of QEMU's CPU models, baseline or host-model, with any flags: Westmere,+ssbd,-aes [default: Westmere]
    #[arg(long, value_name = "MODEL")]
    cpu: Option<String>,
    /// What its guest reads as the machine's UUID
    #[arg(long)]
    uuid: Option<String>,
    /// kvm or tcg [default: its first host's]
    #[arg(long, value_parser = variant::<Accelerator>)]
    accelerator: Option<Accelerator>,
    /// Compare all its memory on both hosts before each move commits, in the blackout
    #[arg(long)]
    compare_memory: bool,
    /// Let its guest say what memory it has freed, which moves then do not send [default: true, once
    /// no host or controller runs release 0.4.0]
    #[arg(long, value_name = "BOOL")]
    free_page_reporting: Option<bool>,
    /// Give it the port of qemu-guest-agent, which freezes its file systems for a backup
    #[arg(long)]
    guest_agent: bool,
    /// Another device, such as rng, usb_tablet or vga,address=00:0a.0. Repeat it for several
    #[arg(long, value_name = "MODEL[,KEY=VALUE...]", value_parser = hardware::device)]
    device: Vec<Device>,
    #[command(flatten)]
    board: BoardFlags,
}

const DISK_OPTIONS: &str = "size backing serial bus address unit boot virtio queues queue_size \
    io_thread write_through logical_block_size physical_block_size wwn rotation_rate scsi_id vendor \
    product";

/// A comma that begins no known option is part of a path.
pub fn disk(text: &str) -> Result<VmDisk, String> {
    let (mut disk, mut rest) = (VmDisk::default(), text);
    let last_option =
        |text: &str| DISK_OPTIONS.split(' ').flat_map(|key| text.rfind(&format!(",{key}="))).max();
    while let Some(at) = last_option(rest) {
        let option = &rest[at + 1..];
        match option.split_once('=').unwrap_or_default() {
            ("size", size) => disk.size = Some(size.parse()?),
            ("backing", base) => disk.backing.insert(0, self::base(base)),
            ("serial", serial) => disk.serial = Some(serial.into()),
            _ => disk.device = Some(with_option(&disk.device.unwrap_or_default(), option)?),
        }
        rest = &rest[..at];
    }
    while let Some((word, path)) = rest.split_once(':').filter(|it| !it.0.contains('/')) {
        match word {
            "read-only" => disk.read_only = true,
            "cdrom" => {
                let drive = disk.device.unwrap_or_default();
                let bus = if drive.bus == DiskBus::Virtio { DiskBus::Sata } else { drive.bus };
                (disk.read_only, disk.device) =
                    (true, Some(DiskDevice { cdrom: true, bus, ..drive }));
            }
            "local" => disk.storage = Storage::Local,
            _ => {
                let unknown = |_| format!("{word:?} is not local, raw, qcow2, read-only or cdrom");
                disk.format = variant(word).map_err(unknown)?;
            }
        }
        rest = path;
    }
    Ok(VmDisk { path: rest.into(), ..disk })
}

pub fn base(text: &str) -> VmBase {
    let named = text.split_once(':').and_then(|(word, path)| Some((variant(word).ok()?, path)));
    let (format, path) = named.unwrap_or((DiskFormat::Raw, text));
    VmBase { path: path.into(), format }
}

fn describe(disk: &VmDisk) -> String {
    let mut words = vec![disk.path.clone(), word(&disk.format)];
    words.extend(disk.is_local().then(|| "local".into()));
    words.extend(disk.read_only.then(|| "read-only".into()));
    words.extend(disk.size.map(|size| size.to_string()));
    words.extend(disk.backing.iter().map(|base| format!("on {}", base.path)));
    words.extend(disk.serial.iter().map(|serial| format!("serial={serial}")));
    words.extend(options_of(&disk.device));
    words.join(", ")
}

impl VmFlags {
    pub fn into_request(self) -> (MachineKind, Option<Vm>) {
        let vm = Vm {
            disk_set: None,
            device_ids: None,
            edition: 0,
            kernel: self.kernel,
            initrd: self.initrd,
            cmdline: self.cmdline,
            disks: self.disk,
            firmware: self.firmware,
            nvram: self.nvram,
            nics: self.nic,
            serial_log: self.serial_log,
            machine_type: self.machine_type,
            cpu: self.cpu,
            uuid: self.uuid,
            accelerator: self.accelerator,
            compare_memory: self.compare_memory,
            free_page_reporting: self.free_page_reporting,
            guest_agent: self.guest_agent,
            hardware: self.board.with(self.device),
        };
        (self.machine, Some(vm).filter(|vm| *vm != Vm::default()))
    }
}

pub fn add_vm(facts: &mut Table, vm: &Vm) {
    let (kind, cpu) = (or_dash(vm.machine_type.as_ref()), or_dash(vm.cpu.as_ref()));
    facts.row(&[&"machine", &format!("qemu, {kind}, {cpu}, {}", word(&vm.accelerator))]);
    let texts = [&vm.kernel, &vm.initrd, &vm.cmdline, &vm.serial_log, &vm.uuid];
    for (key, text) in ["kernel", "initrd", "cmdline", "serial log", "uuid"].iter().zip(texts) {
        text.iter().for_each(|text| _ = facts.row(&[key, text]));
    }
    for disk in &vm.disks {
        facts.row(&[&"disk", &describe(disk)]);
    }
    if vm.guest_agent {
        facts.row(&[&"guest agent", &"has a port"]);
    }
    if vm.firmware == Firmware::Uefi {
        facts.row(&[&"uefi's nvram", &or_dash(vm.nvram.as_ref().map(describe))]);
    }
    for card in &vm.nics {
        facts.row(&[&"nic", &nic::describe(card)]);
    }
    vm.hardware.iter().for_each(|it| hardware::add_hardware(facts, it));
}
