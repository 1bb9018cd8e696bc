//! Keeps what a host says of its QEMU true: it is tried again while it fails, and after a patch.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use stillpoint_api::QemuOffer;
use stillpoint_os::off_thread;
use stillpoint_qemu::definition::Policy;
use stillpoint_qemu::probe;
use tokio::sync::{Mutex, watch};
use tokio::time::sleep;

use super::vms::real_folders;

const FIRST_REST: Duration = Duration::from_secs(2);
const LONGEST_REST: Duration = Duration::from_secs(60);
const LOOK_AT_MOUNTS_EVERY: Duration = Duration::from_secs(2);

/// What one trial has found.
#[derive(Clone)]
pub struct Trial {
    /// As the settings name it. A patch may install it, or point a link at another.
    wanted: PathBuf,
    pub policy: Policy,
    pub offer: Arc<QemuOffer>,
    /// Where the folders of VMs lead.
    folders: Vec<PathBuf>,
}

impl Trial {
    /// It blocks for as long as QEMU takes.
    pub fn run(wanted: PathBuf, mut policy: Policy, folders: Vec<PathBuf>) -> Self {
        policy.program = probe::locate(&wanted);
        let offer = probe::offer(&policy);
        policy.version = offer.version.clone();
        Self { wanted, policy, offer: offer.into(), folders }
    }

    pub fn log(&self) {
        let QemuOffer { unusable, version, accelerator, no_kvm, .. } = &*self.offer;
        match unusable {
            Some(cause) => tracing::warn!(cause, "this host takes no VMs"),
            None => tracing::info!(version, ?accelerator, no_kvm, "this host takes VMs"),
        }
        if let Some(cause) = &self.offer.write_log.unproved {
            tracing::warn!(cause, "no log of writes is proved, so final pauses read all of a VM");
        }
    }

    fn settings(&self) -> Option<String> {
        serde_json::to_string(&self.policy).ok()
    }
}

pub struct QemuWatch {
    last: watch::Sender<Trial>,
    /// For VMs' supervisors.
    settings: watch::Sender<Option<String>>,
    mounts: watch::Sender<BTreeSet<String>>,
    trying: Mutex<()>,
}

impl QemuWatch {
    pub fn start(first: Trial) -> Arc<Self> {
        let this = Arc::new(Self {
            settings: watch::Sender::new(first.settings()),
            last: watch::Sender::new(first),
            mounts: watch::Sender::default(),
            trying: Mutex::default(),
        });
        this.look_at_mounts();
        tokio::spawn(this.clone().retry());
        tokio::spawn(this.clone().follow_mounts());
        this
    }

    pub fn offer(&self) -> Arc<QemuOffer> {
        self.last.borrow().offer.clone()
    }

    pub fn settings(&self) -> watch::Receiver<Option<String>> {
        self.settings.subscribe()
    }

    pub fn mounts(&self) -> BTreeSet<String> {
        self.mounts.borrow().clone()
    }

    /// A trial outlives a caller that gives up, so that no two QEMUs are tried at once.
    pub async fn try_again(self: &Arc<Self>) {
        drop(tokio::spawn(self.clone().try_alone()).await);
    }

    async fn try_alone(self: Arc<Self>) {
        let _alone = self.trying.lock().await;
        let Trial { wanted, policy, offer, .. } = self.last.borrow().clone();
        let run = move || -> std::io::Result<_> {
            let folders = real_folders(&policy)?;
            Ok(Trial::run(wanted, policy, folders))
        };
        match off_thread(run).await {
            Ok(trial) => {
                if trial.offer != offer {
                    trial.log();
                }
                self.settings.send_replace(trial.settings());
                self.last.send_replace(trial);
                self.look_at_mounts();
            }
            Err(cause) => tracing::warn!(%cause, "cannot try QEMU"),
        }
    }

    async fn retry(self: Arc<Self>) {
        let (mut trials, mut rest) = (self.last.subscribe(), FIRST_REST);
        loop {
            if self.offer().unusable.is_none() {
                drop(trials.wait_for(|it| it.offer.unusable.is_some()).await);
                rest = FIRST_REST;
            }
            sleep(rest).await;
            rest = LONGEST_REST.min(rest * 2);
            if self.offer().unusable.is_some() {
                self.try_again().await;
            }
        }
    }

    async fn follow_mounts(self: Arc<Self>) {
        loop {
            sleep(LOOK_AT_MOUNTS_EVERY).await;
            self.look_at_mounts();
        }
    }

    /// The kernel's table has them without a word from the storage.
    fn look_at_mounts(&self) {
        if let Ok(table) = std::fs::read("/proc/self/mountinfo") {
            let mounts = mounts_of(&String::from_utf8_lossy(&table), &self.last.borrow().folders);
            self.mounts.send_replace(mounts);
        }
    }
}

/// The mount point that each folder lies under, but for the root.
fn mounts_of(table: &str, folders: &[PathBuf]) -> BTreeSet<String> {
    let points = table.lines().filter_map(|line| line.split(' ').nth(4));
    let points = Vec::from_iter(points.map(|point| point.replace("\\040", " ")));
    let nearest = |folder: &PathBuf| {
        points.iter().filter(|it| folder.starts_with(Path::new(it))).max_by_key(|it| it.len())
    };
    folders.iter().filter_map(nearest).filter(|point| *point != "/").cloned().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_has_the_nearest_mount_above_it() {
        let table = "1 0 8:1 / / rw - ext4 /dev/sda1 rw\n\
                     2 1 8:2 / /srv rw - ext4 /dev/sda2 rw\n\
                     3 2 0:9 / /srv/all\\040vms rw - nfs4 filer:/vms rw\n";
        let of = |folder: &str| Vec::from_iter(mounts_of(table, &[folder.into()]));
        assert_eq!(of("/srv/all vms/web"), ["/srv/all vms"]);
        assert_eq!(of("/srv/all vms2"), ["/srv"]);
        assert!(of("/var/vms").is_empty());
    }
}
