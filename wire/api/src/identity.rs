//! What a VM's definition keeps of its disks' identities, in [`Vm::device_ids`].

use std::collections::BTreeMap;

use crate::{Vm, VmDisk, is_device};

/// The file that gives a folder of shared images its id.
pub const FOLDER_MARK: &str = ".stillpoint-id";
/// In place of an identity: an operator vouches for whatever has the path.
pub const TRUSTED_PATH: &str = "path";
/// Begins what release 0.5.1 has stored for a device without an identity. The rest names the machine.
pub const PLACEHOLDER_ID: &str = "none, ";

pub fn is_placeholder_id(id: &str) -> bool {
    id.starts_with(PLACEHOLDER_ID)
}

impl VmDisk {
    /// Each host may have its own copy of a read-only image, and a local disk has its note.
    pub fn has_identity(&self) -> bool {
        is_device(&self.path) || !self.read_only && !self.is_local()
    }
}

impl Vm {
    pub fn identified_disks(&self) -> impl Iterator<Item = &VmDisk> {
        self.drives().filter(|disk| disk.has_identity())
    }

    /// Whether its host is to fill in some of them as it opens the disks.
    pub fn lacks_device_ids(&self) -> bool {
        let lacks =
            |ids: &BTreeMap<_, _>| self.identified_disks().any(|it| !ids.contains_key(&it.path));
        self.device_ids.as_ref().is_some_and(lacks)
    }

    /// Whether `made` is this definition, but for the identities that its host has filled in.
    pub fn is_filled_in_as(&self, made: &Self) -> bool {
        let mut known = self.device_ids.iter().flatten();
        known.all(|(path, id)| made.device_ids.as_ref().and_then(|it| it.get(path)) == Some(id))
            && self.device_ids.is_some() == made.device_ids.is_some()
            && *made == Self { device_ids: made.device_ids.clone(), ..self.clone() }
    }

    /// Takes those that it lacks. Returns whether there were any.
    pub fn learn_ids(&mut self, found: &BTreeMap<String, String>) -> bool {
        let known = |path| self.device_ids.as_ref()?.get(path).filter(|id| !is_placeholder_id(id));
        let lacking = self.identified_disks().map(|it| &it.path).filter(|it| known(*it).is_none());
        let news = lacking.filter_map(|path| Some((path.clone(), found.get(path)?.clone())));
        let news = Vec::from_iter(news.filter(|(_, id)| !is_placeholder_id(id)));
        let is_news = !news.is_empty();
        if is_news {
            self.device_ids.get_or_insert_default().extend(news);
        }
        is_news
    }

    /// Drops those of other paths, and all for which `keeps` is false.
    pub fn retain_ids(&mut self, keeps: impl Fn(&str) -> bool) {
        let paths = Vec::from_iter(self.identified_disks().map(|it| it.path.clone()));
        self.device_ids
            .iter_mut()
            .for_each(|it| it.retain(|path, id| paths.contains(path) && keeps(id)));
        self.device_ids.take_if(|_| paths.is_empty());
    }
}
