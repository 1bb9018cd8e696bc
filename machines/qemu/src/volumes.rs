//! Keeps a stopped VM, which opens its images by name, from those under a volume that has gone.

use std::collections::BTreeMap;
use std::path::PathBuf;

use stillpoint_api::{Vm, is_device};

use crate::definition::Policy;
use crate::whereabouts::mount_point_of;

/// The mount point of each of a VM's images.
#[derive(Debug, Default)]
pub struct Volumes(BTreeMap<String, PathBuf>);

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

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::definition::{Arrival, open, open_after};

    #[test]
    fn a_stopped_vm_opens_no_image_under_a_volume_that_has_gone() {
        let folder = tempfile::tempdir().unwrap();
        let pool = folder.path().canonicalize().unwrap();
        let disks = json!([{"path": pool.join("disk"), "size": "1MiB"}]);
        let vm = json!({"disks": disks, "machine_type": "q35", "accelerator": "tcg"});
        let vm = serde_json::from_value::<Vm>(vm).unwrap().completed(1, &Default::default());
        let policy = Policy { folders: vec![pool.clone()], ..Policy::default() };
        let mut last = open(&vm, 1, Arrival::Alone, &policy).unwrap();
        let start = |last: &_| open_after(&vm, (1, "g"), Arrival::Stopped, &policy, Some(last));
        start(&last).unwrap();
        // As if the folder had been a mount point then.
        *last.volumes.0.get_mut(&vm.disks[0].path).unwrap() = pool;
        assert!(start(&last).unwrap_err().contains("mount that"));
    }
}
