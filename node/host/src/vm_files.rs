//! Checks that a VM's paths still lead to its own files.
//!
//! A file can be replaced while a VM has it open, and another can lie under a volume that is not
//! mounted yet. For the latter, the host remembers on which mount it has seen each shared folder.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use stillpoint_api::{Code, Problem, Result};
use stillpoint_machine::{Machine, Origin, Shape};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::Host;

const LOOK_EVERY: Duration = Duration::from_secs(30);
const ANSWERS_WITHIN: Duration = Duration::from_secs(10);

/// A folder that holds one of a VM's shared images.
pub struct SharedFolder {
    pub path: String,
    pub mount_point: String,
    /// The image has the VM's lock, or an operator has left their word in the folder.
    pub is_proven: bool,
}

/// Each call waits for the VMs' storage.
#[async_trait]
pub trait VmFiles: Send + Sync {
    /// It uses up any file named `word` in them.
    async fn shared_folders(&self, vm: &Shape, word: String) -> io::Result<Vec<SharedFolder>>;

    /// A disk whose path leads to another file than the one that this copy has open.
    async fn replaced_disk(&self, copy: &dyn Machine) -> io::Result<Option<String>>;

    async fn same_files(
        &self,
        paths: Vec<String>,
        others: Vec<String>,
    ) -> io::Result<Vec<(usize, usize)>>;
}

impl Host {
    fn vm_files(&self) -> Option<&dyn VmFiles> {
        Some(self.vms()?.files())
    }

    /// The file by which an operator tells this host that a folder is the right one.
    pub(crate) fn word_of_acceptance(&self) -> String {
        format!(".accept-{}", self.config.name)
    }

    /// Before a process opens them. The source's locks do this for a move.
    pub(crate) async fn check_shared_folders(&self, vm: &Shape, origin: &Origin) -> Result<()> {
        if matches!(origin, Origin::Incoming(_)) {
            return Ok(());
        }
        let is_new = matches!(origin, Origin::New { is_successor: false, .. });
        let folders = timeout(ANSWERS_WITHIN, self.note_shared_folders(vm)).await.ok();
        for SharedFolder { path, mount_point, .. } in self.answer_of_storage(folders)? {
            let noted = self.registry.lock().notes.mount_points.get(&path).cloned();
            // Whoever defines a VM means the volume that has been mounted there since.
            let is_meant = |noted: &String| is_new && mount_point.starts_with(noted);
            if let Some(noted) = noted.filter(|it| *it != mount_point && !is_meant(it)) {
                let detail = format!(
                    "{} last saw {path} on the volume at {noted}, and now on that at {mount_point}; \
                     mount the right one, or if this is it, make the file {path}/{}",
                    self.config.name,
                    self.word_of_acceptance()
                );
                return Err(Problem::new(Code::NoCapacity, detail));
            }
        }
        Ok(())
    }

    /// Remembers the mounts of those that are proven.
    pub(crate) async fn note_shared_folders(&self, vm: &Shape) -> io::Result<Vec<SharedFolder>> {
        let Some(files) = self.vm_files().filter(|_| vm.machine.is_some()) else {
            return Ok(Vec::new());
        };
        let folders = files.shared_folders(vm, self.word_of_acceptance()).await?;
        for SharedFolder { path, mount_point, .. } in folders.iter().filter(|it| it.is_proven) {
            if self.registry.lock().notes.mount_points.get(path) != Some(mount_point) {
                self.note(|notes| notes.mount_points.insert(path.clone(), mount_point.clone()));
            }
        }
        Ok(folders)
    }

    /// For VMs that an earlier daemon started, and those that have opened their files anew.
    pub(crate) async fn follow_shared_folders(self: Arc<Self>) {
        loop {
            let copies =
                Vec::from_iter(self.registry.lock().copies().map(|it| it.machine.shape().clone()));
            for vm in copies {
                let _ = self.note_shared_folders(&vm).await;
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// A move would remove a local disk's replacement unsent, and give the guest a read-only one's.
    pub(crate) async fn check_no_disk_is_replaced(&self, copy: &dyn Machine) -> Result<()> {
        let Some(files) = self.vm_files().filter(|_| copy.shape().machine.is_some()) else {
            return Ok(());
        };
        let replaced = self.answer_of_storage(Some(files.replaced_disk(copy).await))?;
        replaced.map_or(Ok(()), |path| {
            let detail = format!(
                "{path} is not the file that the VM started with; put that one back, or shut the \
                 VM down and start it"
            );
            Err(Problem::new(Code::Failed, detail))
        })
    }

    pub(crate) async fn find_same_files(
        &self,
        paths: Vec<String>,
        others: Vec<String>,
        deadline: Instant,
    ) -> Result<Vec<(usize, usize)>> {
        let Some(files) = self.vm_files() else { return Ok(Vec::new()) };
        self.answer_of_storage(timeout_at(deadline, files.same_files(paths, others)).await.ok())
    }

    fn answer_of_storage<T>(&self, answer: Option<io::Result<T>>) -> Result<T> {
        answer.unwrap_or_else(|| Err(io::Error::other("its storage hangs"))).map_err(|cause| {
            let detail = format!("{} cannot look at a VM's files: {cause}", self.config.name);
            Problem::new(Code::NoCapacity, detail)
        })
    }
}
