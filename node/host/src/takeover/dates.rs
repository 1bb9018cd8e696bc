//! Tells whether libvirt has written an exported VM's images, for a supervisor that does not.
//!
//! The note need not outlast the machine's boot, since our copy does not.

use std::time::{Duration, SystemTime};

use stillpoint_api::Vm;
use tokio::time::timeout;

use super::driver::Driver;

pub const FILE: &str = "with-libvirt-dates";
/// The guest may be stopped meanwhile.
const LOOK_WITHIN: Duration = Duration::from_secs(1);

type Dates = Vec<Option<SystemTime>>;

impl Driver {
    /// A block device has none.
    async fn dates(&self) -> Dates {
        let vm = Vm::shown(&self.stored.guest.machine).unwrap_or_default();
        let folder = self.host.qemu().and_then(|it| it.local_folder.clone()).unwrap_or_default();
        let mut all = Vec::new();
        for disk in vm.drives().filter(|it| !it.read_only) {
            // NFS asks its server when a file is opened.
            let path = std::path::Path::new(&folder).join(&disk.path);
            let look = async { tokio::fs::File::open(path).await?.metadata().await };
            let facts = timeout(LOOK_WITHIN, look).await.ok().and_then(Result::ok);
            all.push(facts.filter(|it| it.is_file()).and_then(|it| it.modified().ok()));
        }
        all
    }

    /// Once our copy has sealed.
    pub(super) async fn note_dates(&self) {
        if self.is_ours_unwary {
            let _ = self.host.runtime_files.write(FILE, &self.dates().await);
        }
    }

    pub(super) async fn have_disks_been_written(&self) -> bool {
        let Some(noted) = self.host.runtime_files.recall::<Dates>(FILE) else { return false };
        let differ =
            |(then, now): (Option<_>, Option<_>)| then.zip(now).is_some_and(|(a, b)| a != b);
        noted.into_iter().zip(self.dates().await).any(differ)
    }
}
