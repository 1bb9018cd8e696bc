//! The backups since which this QEMU knows every write.
//!
//! Each has a dirty bitmap of its name on every disk, which begins before its instant and is never
//! cleared or stored. So one that exists is complete, whatever became of any later backup.

use std::io;

use serde_json::json;

use super::errands::Errands;
use crate::files::drive::Drive;
use crate::files::image::CLUSTER_BYTES;

/// Each costs QEMU 2 MiB for a TiB of disk.
const KEPT: usize = 6;

/// The one that was last made or built on comes last.
#[derive(Default)]
pub struct Checkpoints(Vec<Checkpoint>);

struct Checkpoint {
    id: String,
    parent: Option<String>,
    /// Its chain has gone on without it: past its child, or anew from its parent.
    is_passed: bool,
}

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
        // An image that QEMU had to open anew has lost its bitmaps.
        let nodes = qemu.call("query-named-block-nodes", json!({"flat": true}))?;
        let has = |drive: &Drive, id: &str| {
            let node =
                nodes.as_array().into_iter().flatten().find(|it| it["node-name"] == drive.node);
            let bitmaps = node.and_then(|it| it["dirty-bitmaps"].as_array());
            bitmaps.into_iter().flatten().any(|it| it["name"] == id)
        };
        let broken = self.0.extract_if(.., |it| !drives.iter().all(|drive| has(drive, &it.id)));
        broken.for_each(|it| remove(&it.id));
        let built_on = self.0.extract_if(.., |it| Some(&it.id) == parent.as_ref()).next();
        let parent = parent.filter(|_| built_on.is_some());
        if let Some(built_on) = built_on {
            for other in &mut self.0 {
                other.is_passed |=
                    other.parent == parent || Some(&other.id) == built_on.parent.as_ref();
            }
            self.0.push(Checkpoint { is_passed: false, ..built_on });
        }
        self.0.push(Checkpoint { id: id.into(), parent: parent.clone(), is_passed: false });
        if self.0.len() > KEPT {
            let has_child =
                |it: &Checkpoint| self.0.iter().any(|other| other.parent.as_ref() == Some(&it.id));
            // The last two are in use.
            let others = || self.0[..KEPT - 1].iter();
            let spare = others().position(|it| it.is_passed).or(others().position(has_child));
            let spare = spare.unwrap_or(0);
            remove(&self.0.remove(spare).id);
        }
        Ok(parent)
    }
}
