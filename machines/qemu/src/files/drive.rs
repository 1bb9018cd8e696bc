//! A VM's open images.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::sync::Arc;

use parking_lot::Mutex;
use stillpoint_api::{DiskBus, DiskFormat, VmDisk};
use stillpoint_machine::PAGE_BYTES;

use super::bases::Base;
use super::name_of;

/// Where QEMU keeps the devices that have ids.
pub const PERIPHERALS: &str = "/machine/peripheral/";

/// One of a VM's own images.
#[derive(Clone, Debug)]
pub struct Drive {
    pub disk: VmDisk,
    pub file: Arc<File>,
    /// QEMU's name for the image.
    pub node: String,
    /// That of its device. The firmware's variables have none.
    pub device: Option<String>,
    /// Nearest first.
    pub bases: Vec<Arc<Base>>,
    /// Why a flush has failed. The kernel tells each open file only once.
    failed_flush: Arc<Mutex<Option<String>>>,
}

impl Drive {
    pub fn new(
        disk: VmDisk,
        file: File,
        node: String,
        device: Option<String>,
        bases: Vec<Arc<Base>>,
    ) -> Self {
        Self { disk, file: file.into(), node, device, bases, failed_flush: Arc::default() }
    }

    /// Once it has failed it always does, since the kernel may have dropped what it could not write.
    pub fn flush(&self) -> io::Result<()> {
        // Held meanwhile, or another flush could succeed before the failure is noted.
        let mut failure = self.failed_flush.lock();
        if let Err(cause) = self.file.sync_data() {
            failure.get_or_insert(cause.to_string());
        }
        self.refusal_for(&failure)
    }

    /// It does not wait for a flush that is under way.
    pub fn check_no_flush_has_failed(&self) -> io::Result<()> {
        self.failed_flush.try_lock().map_or(Ok(()), |failure| self.refusal_for(&failure))
    }

    fn refusal_for(&self, failure: &Option<String>) -> io::Result<()> {
        let Some(cause) = failure else { return Ok(()) };
        let advice = "so it may lack writes; stop the VM before you move it";
        Err(self.blame(io::Error::other(format!("a flush has failed ({cause}), {advice}"))))
    }

    pub fn blame(&self, cause: io::Error) -> io::Error {
        io::Error::new(cause.kind(), format!("the disk {}: {cause}", self.disk.path))
    }
}

/// What a move carries or compares, besides memory.
#[derive(Clone, Debug, Default)]
pub struct Luggage {
    pub disks: Vec<Drive>,
    /// By their paths in the definition.
    pub bases: BTreeMap<String, Arc<Base>>,
}

impl Luggage {
    /// The VM's stream then has no frames.
    pub fn is_empty(&self) -> bool {
        self.disks.is_empty() && self.bases.is_empty()
    }
}

pub fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "the stream of the VM's disks is damaged")
}

impl Drive {
    /// QEMU's path of the part of its device that makes the requests.
    pub fn requester(&self) -> Option<String> {
        let is_virtio = self.disk.device.as_ref().is_none_or(|it| it.bus == DiskBus::Virtio);
        let part = if is_virtio { "/virtio-backend" } else { "" };
        Some(format!("{PERIPHERALS}{}{part}", self.device.as_ref()?))
    }

    /// Whether QEMU writes it through the kernel's cache, which drops what it cannot write.
    pub fn is_cached(&self) -> bool {
        let is_odd = || self.file.metadata().is_ok_and(|it| it.len() % PAGE_BYTES as u64 != 0);
        self.disk.is_local() && self.disk.format == DiskFormat::Raw && is_odd()
    }

    /// Whether a move would hide a failed flush from the guest.
    pub fn needs_sound_flushes(&self) -> bool {
        !self.disk.read_only && (!self.disk.is_local() || self.is_cached())
    }

    pub fn is_nvram(&self) -> bool {
        self.device.is_none()
    }

    /// Whether QEMU is given it open even if the supervisor has no lock on it. The trap must know
    /// the number of an `nvram`. One of an odd size may not bear direct I/O.
    pub fn is_lent(&self) -> bool {
        let is_even = self.file.metadata().is_ok_and(|it| it.len() % PAGE_BYTES as u64 == 0);
        self.is_nvram() && (is_even || self.disk.format == DiskFormat::Qcow2)
    }

    pub fn open_to_lend(&self) -> io::Result<File> {
        File::options()
            .read(true)
            .write(true)
            .custom_flags(libc::O_DIRECT)
            .open(name_of(&self.file))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flush_that_has_failed_for_one_caller_fails_for_the_next() {
        // The kernel refuses to flush it.
        let sick = File::open("/dev/null").unwrap();
        let backups = Drive::new(VmDisk::default(), sick, String::new(), None, Vec::new());
        let moves = Drive { file: tempfile::tempfile().unwrap().into(), ..backups.clone() };
        moves.flush().unwrap();
        backups.flush().unwrap_err();
        assert!(moves.flush().unwrap_err().to_string().contains("Invalid argument"));
    }
}
