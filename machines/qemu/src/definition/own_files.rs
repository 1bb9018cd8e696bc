//! The files that one copy of a VM has open.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use parking_lot::Mutex;

use super::uncached::Uncached;
use crate::files::drive::Luggage;
use crate::files::editions::{Editions, Writable};

const MOST_DIGESTED_BYTES: u64 = 256 << 20;
/// Without a display's pictures.
const LONGEST_STATE: u64 = 32 << 20;
const PIECE_BYTES: usize = 256 << 10;

/// Sealed copies of the kernel, the initrd and UEFI's code, in that order, as far as the VM has them.
pub type BootFiles = Vec<Arc<File>>;

/// The files that this copy reads.
#[derive(Clone, Debug, Default)]
pub struct OwnFiles {
    pub machine_type: String,
    /// Of the host's processor, under KVM. A definition from release 0.4.0 does not name it.
    pub vendor: Option<String>,
    pub boot: BootFiles,
    pub boot_digest: Option<[u8; 32]>,
    /// Why QEMU could not start with those under their paths. It then has none.
    pub complaint: Option<String>,
    pub editions: Editions,
    pub writable: Writable,
    pub luggage: Luggage,
    pub locks: Arc<crate::files::image_locks::ImageLocks>,
    pub drives: Vec<crate::files::drive::Drive>,
    pub agent: Option<std::sync::Arc<crate::definition::channel::Channel>>,
    /// The stream is for a file with memory, which goes only with the writable disks as they are.
    pub names_writable: bool,
    /// Of a display whose pictures are part of its device's state.
    pub picture_bytes: u64,
    /// As the guest last had them here, or has brought them along. A QEMU that starts follows it.
    pub uncached: Arc<Mutex<Uncached>>,
}

impl OwnFiles {
    /// Its streams then have no preface.
    pub fn is_empty(&self) -> bool {
        self.boot.is_empty()
            && self.editions.is_empty()
            && self.luggage.is_empty()
            && !self.names_writable
            && self.vendor.is_none()
    }

    /// Of all its devices.
    pub fn longest_state(&self) -> u64 {
        LONGEST_STATE + self.picture_bytes
    }

    /// Takes what a stream has `told`. Returns whether that needs a QEMU which has yet to start.
    pub fn take_uncached(&self, told: Uncached) -> bool {
        let needs_start = self.drives.iter().any(|drive| told.must_start_so(drive));
        *self.uncached.lock() = told;
        needs_start
    }

    pub fn nvram(&self) -> Option<&crate::files::drive::Drive> {
        self.drives.iter().find(|drive| drive.device.is_none())
    }

    pub fn shared_writable_drives(&self) -> Vec<crate::files::drive::Drive> {
        self.drives.iter().filter(|it| !it.disk.is_local() && !it.disk.read_only).cloned().collect()
    }

    /// A move compares bases by their content instead.
    pub fn editions_with_bases(&self) -> io::Result<Editions> {
        let mut editions = self.editions.clone();
        for (path, base) in &self.luggage.bases {
            editions.add(path, base.opened()?)?;
        }
        Ok(editions)
    }

    pub fn require_vendor(&self, guests: Option<&str>) -> Result<(), String> {
        match guests.zip(self.vendor.as_deref()) {
            Some((guests, own)) if guests != own => Err(format!(
                "the VM has run on a processor of {guests}, and this host has one of {own}"
            )),
            _ => Ok(()),
        }
    }

    /// Call it while QEMU starts, which takes longer unless the files are too large for a digest.
    pub fn digest_boot(&mut self) {
        self.boot_digest = self.digest_boot_files();
    }

    fn digest_boot_files(&self) -> Option<[u8; 32]> {
        let (mut hasher, mut piece) = (blake3::Hasher::new(), vec![0; PIECE_BYTES]);
        for file in &self.boot {
            let bytes = file.metadata().ok()?.len();
            if hasher.count() + bytes > MOST_DIGESTED_BYTES {
                return None;
            }
            for at in (0..bytes).step_by(PIECE_BYTES) {
                let piece = &mut piece[..PIECE_BYTES.min((bytes - at) as usize)];
                file.read_exact_at(piece, at).ok()?;
                hasher.update(piece);
            }
            // Padding keeps the next file on the fast path.
            piece.fill(0);
            hasher.update(&piece[..(bytes.next_multiple_of(PIECE_BYTES as u64) - bytes) as usize]);
        }
        for file in &self.boot {
            hasher.update(&file.metadata().ok()?.len().to_le_bytes());
        }
        (!self.boot.is_empty()).then(|| hasher.finalize().into())
    }

    pub fn boots_alike(&self, other: &BootFiles) -> io::Result<bool> {
        let (mut our_piece, mut their_piece) = (vec![0; PIECE_BYTES], vec![0; PIECE_BYTES]);
        for (ours, theirs) in self.boot.iter().zip(other).filter(|it| !Arc::ptr_eq(it.0, it.1)) {
            let bytes = ours.metadata()?.len();
            if theirs.metadata()?.len() != bytes {
                return Ok(false);
            }
            for at in (0..bytes).step_by(PIECE_BYTES) {
                let length = PIECE_BYTES.min((bytes - at) as usize);
                ours.read_exact_at(&mut our_piece[..length], at)?;
                theirs.read_exact_at(&mut their_piece[..length], at)?;
                if our_piece[..length] != their_piece[..length] {
                    return Ok(false);
                }
            }
        }
        Ok(self.boot.len() == other.len())
    }
}
