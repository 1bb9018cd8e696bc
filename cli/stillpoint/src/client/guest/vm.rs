//! The flags that define a real VM, and its rows in `guest show`.

use clap::Args;
use stillpoint_api::{Accelerator, DiskFormat, MachineKind, Vm, VmDisk, VmNic, variant};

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
    /// An image on shared storage, raw unless it says qcow2. Repeat it for several
    #[arg(long, value_name = "[qcow2:][read-only:]PATH", value_parser = disk)]
    disk: Vec<VmDisk>,
    /// A network card on a bridge of the hosts. Repeat it for several
    #[arg(long, value_name = "BRIDGE[=MAC]", value_parser = nic)]
    nic: Vec<VmNic>,
    /// A file to which its first serial port appends
    #[arg(long, value_name = "PATH")]
    serial_log: Option<String>,
    /// Such as pc-q35-10.0 [default: the newest that its first host has]
    #[arg(long, value_name = "TYPE")]
    machine_type: Option<String>,
    /// One of QEMU's CPU models, with any flags: Westmere,+ssbd,-aes [default: Westmere]
    #[arg(long, value_name = "MODEL")]
    cpu: Option<String>,
    /// kvm or tcg [default: its first host's]
    #[arg(long, value_parser = variant::<Accelerator>)]
    accelerator: Option<Accelerator>,
    /// Compare all its memory on both hosts before each move commits, in the blackout
    #[arg(long)]
    compare_memory: bool,
}

fn disk(text: &str) -> Result<VmDisk, String> {
    let (words, path) = text.split_at(text.find('/').unwrap_or(0));
    let mut disk = VmDisk { path: path.into(), format: DiskFormat::Raw, read_only: false };
    for word in words.split_terminator(':') {
        match word {
            "read-only" => disk.read_only = true,
            _ => disk.format = variant(word).map_err(|_| "its path must be absolute")?,
        }
    }
    Ok(disk)
}

fn nic(text: &str) -> Result<VmNic, String> {
    let (bridge, mac) = text.split_once('=').map_or((text, None), |(it, mac)| (it, Some(mac)));
    Ok(VmNic { bridge: bridge.into(), mac: mac.map(Into::into) })
}

impl VmFlags {
    pub fn into_request(self) -> (MachineKind, Option<Vm>) {
        let vm = Vm {
            kernel: self.kernel,
            initrd: self.initrd,
            cmdline: self.cmdline,
            disks: self.disk,
            nics: self.nic,
            serial_log: self.serial_log,
            machine_type: self.machine_type,
            cpu: self.cpu,
            accelerator: self.accelerator,
            compare_memory: self.compare_memory,
        };
        (self.machine, Some(vm).filter(|vm| *vm != Vm::default()))
    }
}

pub fn add_vm(facts: &mut Table, vm: &Vm) {
    let (kind, cpu) = (or_dash(vm.machine_type.as_ref()), or_dash(vm.cpu.as_ref()));
    facts.row(&[&"machine", &format!("qemu, {kind}, {cpu}, {}", word(&vm.accelerator))]);
    let texts = [&vm.kernel, &vm.initrd, &vm.cmdline, &vm.serial_log];
    for (key, text) in ["kernel", "initrd", "cmdline", "serial log"].iter().zip(texts) {
        text.iter().for_each(|text| _ = facts.row(&[key, text]));
    }
    for VmDisk { path, format, read_only } in &vm.disks {
        let access = if *read_only { ", read-only" } else { "" };
        facts.row(&[&"disk", &format!("{path}, {}{access}", word(format))]);
    }
    for VmNic { bridge, mac } in &vm.nics {
        facts.row(&[&"nic", &format!("{} on {bridge}", or_dash(mac.as_ref()))]);
    }
}
