//! Gives a VM back the images that QEMU has lost.
//!
//! QEMU opens a qcow2 image anew each time it takes it. If that fails, it keeps a node without a driver.
//! The next try then succeeds, and every request of the guest's fails.

use std::collections::BTreeSet;
use std::io;

use serde_json::{Value, json};
use stillpoint_api::{DiskFormat, MAX_DISK_BYTES};

use crate::definition::drives;
use crate::definition::own_files::OwnFiles;
use crate::files::drive::Drive;
use crate::process::qmp::Qmp;

#[derive(Default)]
pub struct LostImages {
    /// QEMU may have failed to take its images.
    pub may_have_some: bool,
    /// The nodes that are gone. Their devices have stand-ins, on which no guest may run.
    detached: BTreeSet<String>,
}

fn stand_in_of(drive: &Drive) -> String {
    format!("{}-stand-in", drive.node)
}

fn attach(qmp: &mut Qmp, drive: &Drive, node: &Value) -> io::Result<bool> {
    let path = drive.device.as_deref().unwrap_or("/machine/system.flash1");
    Ok(qmp.ask("qom-set", json!({"path": path, "property": "drive", "value": node}))?.is_ok())
}

fn remove(qmp: &mut Qmp, node: &Value) -> io::Result<bool> {
    Ok(qmp.ask("blockdev-del", json!({"node-name": node}))?.is_ok())
}

/// Whether removing its node would lose nothing that QEMU has cached.
fn is_clean(qmp: &mut Qmp, drive: &Drive) -> io::Result<bool> {
    let release = json!({"node-name": drive.node, "active": false});
    if drive.disk.read_only || qmp.ask("blockdev-set-active", release)?.is_ok() {
        return Ok(true);
    }
    // Only a node without a driver has no size.
    let probe = json!({"node": drive.node, "name": "probe"});
    let has_driver = qmp.ask("block-dirty-bitmap-add", probe.clone())?.is_ok();
    qmp.ask("block-dirty-bitmap-remove", probe).map(|_| !has_driver)
}

impl LostImages {
    /// Returns whether the guest may run. The caller has the images' locks.
    pub fn mend(&mut self, qmp: &mut Qmp, files: &OwnFiles) -> io::Result<bool> {
        let mut drives =
            Vec::from_iter(files.drives.iter().filter(|it| it.disk.format == DiskFormat::Qcow2));
        // QEMU does not say which it has lost. A move seldom releases the local ones.
        drives.sort_by_key(|it| (!self.detached.contains(&it.node), it.disk.is_local()));
        let is_whole = |qmp: &mut Qmp| {
            qmp.ask("query-named-block-nodes", json!({"flat": true})).map(|it| it.is_ok())
        };
        for drive in &drives {
            if self.detached.is_empty() && is_whole(qmp)? {
                break;
            } else if !self.renew(qmp, drive, &drives::nodes(drive, files.locks.file_of(drive))?)? {
                return Ok(false);
            }
        }
        self.may_have_some = !drives.is_empty() && !is_whole(qmp)?;
        Ok(!self.may_have_some)
    }

    /// `nodes` are the image's own, and any that covers it. Returns whether its device has an image.
    fn renew(&mut self, qmp: &mut Qmp, drive: &Drive, nodes: &[Value]) -> io::Result<bool> {
        let (stand_in, names) =
            (json!(stand_in_of(drive)), nodes.iter().map(|it| &it["node-name"]));
        let top = names.clone().next_back().expect("a drive has a node");
        if !self.detached.contains(&drive.node) {
            if !is_clean(qmp, drive)? {
                return Ok(true);
            }
            let node = json!({"driver": "null-co", "node-name": stand_in, "size": MAX_DISK_BYTES});
            qmp.call("blockdev-add", node)?;
            if !attach(qmp, drive, &stand_in)? {
                // The guest has ejected the device.
                return remove(qmp, &stand_in);
            }
            self.detached.insert(drive.node.clone());
        }
        for name in names.rev() {
            // It is gone after an earlier try. If a backup still uses it, its name stays taken.
            remove(qmp, name)?;
        }
        for node in nodes {
            if qmp.ask("blockdev-add", node.clone())?.is_err() {
                return Ok(false);
            }
        }
        if !attach(qmp, drive, top)? {
            return Ok(false);
        }
        self.detached.remove(&drive.node);
        remove(qmp, &stand_in).map(|_| true)
    }
}
