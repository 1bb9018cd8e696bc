//! Moves a VM's local disks and the bases of its clones, within its stream.
//!
//! The source's supervisor learns from QEMU's dirty bitmaps what it owes, and reads that from a local
//! export. The destination's writes it into an export of its own QEMU. NBD never crosses the network,
//! and no write of the guest's waits for the link.
//!
//! ```text
//! source                                          destination
//!   Idle ─────────────────────────────────────►
//!        ◄──────────────────────────────────────── a receipt: which files it has
//!   Manifest, missing bases, the preface ─────►    sizes its files, starts a QEMU on them
//!   extents ──────────────────────────────────►    a receipt for each Flush
//!   extents, and memory in turn ──────────────►
//!   the guest stops; extents, End, devices ───►    flushes, and compares digests
//! ```

mod backlog;
pub mod bases;
pub mod blocks;
pub mod compressed;
pub mod exports;
mod frames;
pub mod image;
mod lander;
mod line;
pub mod nbd;
mod pace;
pub mod receiver;
pub mod sender;
mod tracker;

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::sync::Arc;

use stillpoint_api::VmDisk;

use self::bases::Base;
pub use self::frames::Receipt;
pub use self::tracker::Accounts;

/// One of a VM's own images.
#[derive(Clone, Debug)]
pub struct Drive {
    pub disk: VmDisk,
    pub file: Arc<File>,
    /// QEMU's name for the image.
    pub node: String,
    /// That of its virtio device. The firmware's variables have none.
    pub device: Option<String>,
    /// Nearest first.
    pub bases: Vec<Arc<Base>>,
}

impl Drive {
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
