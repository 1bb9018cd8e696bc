//! A VM's open images.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::sync::Arc;

use stillpoint_api::VmDisk;

use super::bases::Base;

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

pub fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "the stream of the VM's disks is damaged")
}
