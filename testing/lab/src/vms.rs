//! Real VMs in a lab, which run the Linux guest of `testing/guest`.

use std::collections::HashMap;
use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use stillpoint_api::{Vm, VmDisk};
use stillpoint_qemu::definition::Policy;
use stillpoint_qemu::probe;

use crate::Cluster;

const FOLDER_VARIABLE: &str = "STILLPOINT_TEST_GUEST";
/// An emulated guest on a busy machine must not take its clock for broken.
const CMDLINE: &str = "console=ttyS0 quiet mitigations=off no_timer_check tsc=reliable";
const DISK_BYTES: u64 = 1 << 20;
const BLOCK_BYTES: usize = 4096;

/// What the guest's kernel needs for itself.
pub const VM_KERNEL_BYTES: u64 = 112 << 20;

/// The built guest, on a machine whose QEMU can run it.
#[derive(Clone, Debug)]
pub struct TestGuest {
    pub(crate) folder: PathBuf,
}

/// What a guest has counted. `writes` and `wakes` start again at each boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VmStatus {
    pub boots: u64,
    pub wakes: u64,
    pub orders: u64,
    pub writes: u64,
    /// Pages and blocks that did not hold what it had written.
    pub errors: u64,
    /// Writes to its second disk, and checks of them.
    pub flushed: u64,
    pub verified: u64,
}

#[repr(align(4096))]
struct Block([u8; BLOCK_BYTES]);

impl TestGuest {
    /// Looks in the `target` folder that `program` was built in. An error says what to install.
    pub fn find(program: &Path) -> Result<Self> {
        let qemu = std::env::var_os("STILLPOINT_QEMU").unwrap_or(probe::PROGRAM.into());
        let policy = Policy { program: probe::locate(qemu.as_ref()), ..Policy::default() };
        let mut lacks = Vec::from_iter(probe::offer(&policy).unusable);
        let beside = || program.ancestors().nth(2).unwrap_or(program).join("guest");
        let folder = std::env::var_os(FOLDER_VARIABLE).map_or_else(beside, PathBuf::from);
        if !folder.join("vmlinuz").exists() {
            lacks.push(format!(
                "the test guest is not in {}; run testing/guest/build in the source tree, or set \
                 {FOLDER_VARIABLE} to the folder that it made",
                folder.display()
            ));
        }
        ensure!(lacks.is_empty(), "{}", lacks.join("; and "));
        Ok(Self { folder: folder.canonicalize()? })
    }
}

impl Cluster {
    /// A VM with a new disk and a serial log, whose memory is compared in each move. `settings` are
    /// the guest's, such as `check_mib=8`.
    pub fn define_vm(&self, name: &str, settings: &str) -> Result<Vm> {
        let guest = self.config.test_guest.as_ref().context("this lab has no test guest")?;
        let text = |path: PathBuf| path.display().to_string();
        let disk = self.folder.vms().join(format!("{name}.disk"));
        File::create_new(&disk)?.set_len(DISK_BYTES)?;
        Ok(Vm {
            kernel: Some(text(guest.folder.join("vmlinuz"))),
            initrd: Some(text(guest.folder.join("initrd"))),
            cmdline: Some(format!("{CMDLINE} {settings}")),
            disks: vec![VmDisk { path: text(disk), ..VmDisk::default() }],
            serial_log: Some(text(self.log_of_vm(name))),
            compare_memory: true,
            ..Vm::default()
        })
    }

    /// Where that host keeps the disks that move with their VM.
    pub fn local_folder(&self, host: &str) -> PathBuf {
        self.folder.local_disks(host)
    }

    pub fn log_of_vm(&self, name: &str) -> PathBuf {
        self.folder.vms().join(format!("{name}.log"))
    }

    /// What the guest last wrote to its disk. It fails until the guest has booted once.
    pub fn vm_status(&self, name: &str) -> Result<VmStatus> {
        let mut block = Block([0; BLOCK_BYTES]);
        self.disk_of(name)?.read_exact_at(&mut block.0, 0)?;
        let text = String::from_utf8_lossy(&block.0);
        let counts: HashMap<_, _> =
            text.split_whitespace().filter_map(|pair| pair.split_once('=')).collect();
        let count = |key| -> Result<u64> {
            Ok(counts.get(key).with_context(|| format!("{name} has not booted"))?.parse()?)
        };
        Ok(VmStatus {
            boots: count("boots")?,
            flushed: count("flushed").unwrap_or(0),
            verified: count("verified").unwrap_or(0),
            wakes: count("wakes")?,
            orders: count("orders")?,
            writes: count("writes")?,
            errors: count("errors")?,
        })
    }

    /// Leaves an order such as `reboot` on the disk of a guest that has taken all earlier ones.
    pub fn order_vm(&self, name: &str, order: &str) -> Result<()> {
        let line = format!("{} {order}", self.vm_status(name)?.orders + 1);
        let mut block = Block([0; BLOCK_BYTES]);
        block.0[..line.len()].copy_from_slice(line.as_bytes());
        Ok(self.disk_of(name)?.write_all_at(&block.0, BLOCK_BYTES as u64)?)
    }

    /// Past the page cache, as QEMU goes.
    fn disk_of(&self, name: &str) -> std::io::Result<File> {
        let path = self.folder.vms().join(format!("{name}.disk"));
        File::options().read(true).write(true).custom_flags(libc::O_DIRECT).open(path)
    }
}
