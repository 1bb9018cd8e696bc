//! Keeps a stopped VM, which opens its images by name, from those under a volume that has gone.

use std::collections::BTreeMap;
use std::path::PathBuf;

use stillpoint_api::{Vm, is_device};

use super::Policy;
use super::whereabouts::mount_point_of;

/// The mount point of each of a VM's images.
#[derive(Debug, Default)]
pub struct Volumes(pub(crate) BTreeMap<String, PathBuf>);

impl Volumes {
    pub fn of(vm: &Vm, policy: &Policy) -> Self {
        let paths = vm.drives().map(|disk| &disk.path).chain(vm.bases().map(|base| &base.path));
        let local = policy.local_folder.clone().unwrap_or_default();
        let locate = |path: &String| Some((path.clone(), mount_point_of(&local.join(path))?));
        Self(paths.filter(|path| !is_device(path)).filter_map(locate).collect())
    }

    /// One that has been mounted since is the operator's choice.
    pub fn require_all_of(&self, earlier: &Self) -> Result<(), String> {
        for (path, now) in &self.0 {
            if let Some(gone) = earlier.0.get(path).filter(|it| *it != now && it.starts_with(now)) {
                return Err(format!(
                    "{path} was on the volume at {}; mount that, or delete the VM and create it again",
                    gone.display()
                ));
            }
        }
        Ok(())
    }
}
