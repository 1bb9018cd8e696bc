//! The backups since which this QEMU knows every write.
//!
//! Each has a dirty bitmap of its name on every disk, which begins before its instant and is never
//! cleared or stored. So one that exists is complete, whatever became of any later backup.

use std::collections::VecDeque;
use std::io;

use serde_json::json;

use crate::disks::Drive;
use crate::disks::image::CLUSTER_BYTES;
use crate::runner::Errands;

/// Each costs QEMU 2 MiB for a TiB of disk.
const KEPT: usize = 4;

/// The one that was last made or built on comes last.
#[derive(Default)]
pub struct Checkpoints(VecDeque<String>);

impl Checkpoints {
    /// Returns `parent` if that is one.
    pub fn add(
        &mut self,
        (qemu, drives): (&Errands, &[Drive]),
        id: &str,
        parent: Option<String>,
    ) -> io::Result<Option<String>> {
        // It fails only for a bitmap that is not there.
        let remove = |name: &str| {
            for Drive { node, .. } in drives {
                _ = qemu.call("block-dirty-bitmap-remove", json!({"node": node, "name": name}));
            }
        };
        for Drive { node, .. } in drives {
            let bitmap = json!({"node": node, "name": id, "granularity": CLUSTER_BYTES});
            qemu.call("block-dirty-bitmap-add", bitmap).inspect_err(|_| remove(id))?;
        }
        let parent = parent.filter(|parent| self.0.contains(parent));
        self.0.retain(|other| Some(other) != parent.as_ref());
        self.0.extend(parent.clone().into_iter().chain([id.into()]));
        self.0.drain(..self.0.len().saturating_sub(KEPT)).for_each(|oldest| remove(&oldest));
        Ok(parent)
    }
}
