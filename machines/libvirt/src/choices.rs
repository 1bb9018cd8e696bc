//! What a domain's XML cannot say.

use std::path::{Path, PathBuf};

use stillpoint_api::{DiskCopy, Storage, VmBase, VmDisk, variant};

use crate::Refusal;
use crate::xml::Element;

#[derive(Default)]
pub struct Choices {
    /// By default the domain's.
    pub name: Option<String>,
    /// The files in the first folder are now in the second, which may begin with `local:`.
    pub map: Vec<(String, String)>,
    /// The bridge for one of libvirt's networks, or in place of another bridge.
    pub bridge: Vec<(String, String)>,
    /// The bases of a disk, such as `vda`, below those that the XML names. Nearest first.
    pub backing: Vec<(String, VmBase)>,
    /// In place of the domain's own.
    pub cpu: Option<String>,
    /// The local disks that its host has already.
    pub taken: Vec<DiskCopy>,
    /// The XML is a running domain's, and the VM is to load that domain's stream.
    pub is_live: bool,
    /// Its QEMU's answer to `info ramblock`.
    pub blocks: Option<String>,
}

impl Choices {
    /// A local one is relative.
    pub(crate) fn place(&self, path: &str) -> String {
        let moved = self.map.iter().filter_map(|(old, new)| {
            let rest = Path::new(path).strip_prefix(old).ok()?;
            let mut to = PathBuf::from(new.strip_prefix("local:").unwrap_or(new));
            to.extend(rest);
            Some((old.len(), to.display().to_string()))
        });
        moved.max().map_or(path.into(), |(_, to)| to)
    }

    pub(crate) fn disk(
        &self,
        node: Element,
        path: &str,
        format: Option<&str>,
    ) -> Result<VmDisk, Refusal> {
        if !path.starts_with('/') {
            return Err(node.refusal(format!("{path:?} is not an absolute path")));
        }
        let format = format.unwrap_or("raw");
        let unknown = |_| node.refusal(format!("{path} is {format}; convert it to raw or qcow2"));
        let (format, path) = (variant(format).map_err(unknown)?, self.place(path));
        let storage = if path.starts_with('/') { Storage::Shared } else { Storage::Local };
        Ok(VmDisk { path, format, storage, ..VmDisk::default() })
    }

    pub(crate) fn bases_of(&self, disk: &str) -> Vec<VmBase> {
        let named = self.backing.iter().filter(|(of, _)| of == disk);
        named.map(|(_, it)| VmBase { path: self.place(&it.path), format: it.format }).collect()
    }
}
