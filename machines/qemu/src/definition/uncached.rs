//! The disks whose guests count on each write being synced, and so send no flushes.

use stillpoint_api::DiskBus;

use crate::files::drive::Drive;

#[derive(Clone, Debug, Default)]
pub struct Uncached {
    /// Of their devices.
    pub ids: Vec<String>,
    /// The QEMU that the guest comes from was not asked in its last stop, so other disks may be too.
    pub is_guess: bool,
}

pub fn bus_of(drive: &Drive) -> DiskBus {
    drive.disk.device.as_ref().map_or(DiskBus::Virtio, |it| it.bus)
}

/// Whether the guest can write it, and finds it with a cache at first.
pub fn starts_cached(drive: &Drive) -> bool {
    let is_write_through = drive.disk.device.as_ref().is_some_and(|it| it.write_through);
    !drive.is_nvram() && !drive.disk.read_only && !is_write_through
}

fn is_cached_scsi(drive: &Drive) -> bool {
    bus_of(drive) == DiskBus::Scsi && starts_cached(drive)
}

impl Uncached {
    /// Only a SCSI disk's setting is in no stream. So each one that `may_be` uncached syncs.
    pub fn guess(drives: &[Drive], may_be: impl Fn(&Drive) -> bool) -> Self {
        let doubted = drives.iter().filter(|it| is_cached_scsi(it) && may_be(it));
        Self { ids: doubted.flat_map(|it| it.device.clone()).collect(), is_guess: true }
    }

    /// Release 0.6.0 has `told` nothing.
    pub fn from_told(told: Option<Vec<String>>, drives: &[Drive]) -> Self {
        told.map_or_else(|| Self::guess(drives, |_| true), |ids| Self { ids, is_guess: false })
    }

    pub fn told(&self) -> Option<Vec<String>> {
        (!self.is_guess).then(|| self.ids.clone())
    }

    pub fn has(&self, drive: &Drive) -> bool {
        drive.device.as_ref().is_some_and(|id| self.ids.contains(id))
    }

    /// Only its guest can change a SCSI disk's setting once QEMU has started.
    pub fn must_start_so(&self, drive: &Drive) -> bool {
        self.has(drive) && is_cached_scsi(drive)
    }
}
