//! Checks that a VM's paths still lead to its own files.
//!
//! A file can be replaced while a VM has it open, and another can lie under a volume that is not
//! mounted yet. A disk's identity shows the latter. But not every image has one, and a copied folder has
//! the same, so the host also remembers on which mount it has seen each folder, and at which age.

mod ages;

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use stillpoint_api::{Code, Problem, Result, Vm};
use stillpoint_machine::{Machine, Origin, Shape};
use stillpoint_protocol::{BaseReport, spawn};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::Host;
use crate::disk_ids::DiskIds;
use crate::registry::Registry;

const LOOK_EVERY: Duration = Duration::from_secs(30);
pub(crate) const ANSWERS_WITHIN: Duration = Duration::from_secs(10);

/// For a look at a VM's folders.
#[derive(Clone, Copy, PartialEq)]
enum Occasion {
    /// Somebody waits for it, so it writes only for an operator's word.
    Check,
    Use,
    Arrival,
}

/// A folder that holds one of a VM's images.
pub struct ImageFolder {
    pub path: String,
    pub mount_point: String,
    pub is_local: bool,
    pub is_written: bool,
    /// The image has the VM's.
    pub has_lock: bool,
    /// An operator has left their word in it.
    pub is_accepted: bool,
}

/// Each call waits for the VMs' storage.
#[async_trait]
pub trait VmFiles: Send + Sync {
    /// It uses up any file named `word` in them.
    async fn image_folders(&self, vm: &Shape, word: String) -> io::Result<Vec<ImageFolder>>;

    /// A key that only a copy at the same path shares, and a count that rises while the host has a VM
    /// there. A copy of its files has no count, and a folder without a mark has neither.
    async fn age_of(
        &self,
        folder: String,
        host: String,
    ) -> io::Result<Option<(String, Option<u64>)>>;

    /// If it has that key, and at least that count or an operator's word. Returns a durable count.
    async fn advance_age(
        &self,
        folder: &ImageFolder,
        host: String,
        known: (String, u64),
    ) -> io::Result<u64>;

    /// A disk whose path leads to another file than the one that this copy has open.
    async fn replaced_disk(&self, copy: &dyn Machine) -> io::Result<Option<String>>;

    /// How many more bytes its local disks take on a destination, which has nothing compressed.
    async fn growth_in_a_move(&self, vm: &Shape) -> io::Result<u64>;

    /// Those of its definition, and of any other disk that it has open here.
    async fn disk_ids(&self, vm: &Shape) -> io::Result<DiskIds>;

    /// Why one of the VM's paths does not lead to the disk that its definition names.
    async fn foreign_disk(&self, vm: Vm) -> io::Result<Option<String>>;

    /// Fails unless the VM could have the very files that this process of libvirt's has open.
    async fn check_those_of_domain(&self, vm: Vm, their_qemu: u32) -> io::Result<()>;

    /// Fails unless each path leads to the file that this supervisor has open. Returns the size
    /// of each disk, by its path.
    async fn check_those_for_domain(
        &self,
        vm: Vm,
        supervisor: u32,
    ) -> io::Result<BTreeMap<String, u64>>;

    /// Those that moves have brought to the local folder.
    async fn brought_bases(&self) -> io::Result<Vec<BaseReport>>;

    async fn look_at_base(&self, path: String) -> io::Result<Option<BaseReport>>;

    /// From then on it is neither listed nor removed.
    async fn disown_base(&self, path: String) -> io::Result<()>;

    /// It fails if a VM has the file, or that has changed.
    async fn remove_base(&self, base: BaseReport) -> io::Result<()>;

    async fn identify_images(&self, paths: Vec<String>) -> io::Result<Vec<Vec<String>>>;

    async fn same_files(
        &self,
        paths: Vec<String>,
        others: Vec<String>,
    ) -> io::Result<Vec<(usize, usize)>>;
}

impl ImageFolder {
    /// Whether its volume has been mounted over the one at `other`.
    fn lies_over(&self, other: &str) -> bool {
        Path::new(&self.mount_point).starts_with(other)
    }
}

impl Host {
    pub(crate) fn vm_files(&self) -> Option<&dyn VmFiles> {
        Some(self.vms()?.files())
    }

    /// The file by which an operator tells this host that a folder is the right one.
    pub(crate) fn word_of_acceptance(&self) -> String {
        format!(".accept-{}", self.config.name)
    }

    /// The mount point on which the host has known the folder, if that is not its present one.
    fn former_mount_of(&self, folder: &ImageFolder) -> Option<String> {
        let known = &self.registry.lock().notes.mount_points;
        let is_missing =
            |it: &&String| Path::new(&folder.path).starts_with(it) && !folder.lies_over(it);
        let above = || known.newest_first().map(|(_, mount_point)| mount_point).find(is_missing);
        known.get(&folder.path).or_else(above).filter(|it| **it != folder.mount_point).cloned()
    }

    /// Before a process opens them. In a move, the source's locks do this for the shared ones.
    pub(crate) async fn check_image_folders(&self, vm: &Shape, origin: &Origin) -> Result<()> {
        let is_move = matches!(origin, Origin::Incoming(_));
        if !is_move {
            self.check_noted_ids(vm).await?;
        }
        if is_move && !Vm::shown(&vm.machine).is_some_and(|vm| vm.files().any(|it| it.is_local())) {
            return Ok(());
        }
        let is_new = matches!(origin, Origin::New { is_successor: false, .. });
        let folders =
            timeout(ANSWERS_WITHIN, self.note_image_folders(vm, Occasion::Check)).await.ok();
        let folders = self.answer_of_storage(folders)?;
        for (folder, flaw) in folders.iter().filter(|it| it.0.is_local || !is_move) {
            self.refuse_for_age(folder, *flaw)?;
            // Whoever defines a VM means the volume that has been mounted there since.
            let is_meant = |former: &String| is_new && folder.lies_over(former);
            if let Some(former) = self.former_mount_of(folder).filter(|it| !is_meant(it)) {
                let ImageFolder { path, mount_point, .. } = folder;
                let detail = format!(
                    "{} last saw {path} on the volume at {former}, and now on that at {mount_point}; \
                     mount the right one, or if this is it, make the file {path}/{}",
                    self.config.name,
                    self.word_of_acceptance()
                );
                return Err(Problem::new(Code::NoCapacity, detail));
            }
        }
        Ok(())
    }

    /// For a stopped VM, whose process checks the mounts by itself.
    pub(crate) async fn check_ages(&self, vm: &Shape, deadline: Instant) -> Result<()> {
        let folders = timeout_at(deadline, self.note_image_folders(vm, Occasion::Check)).await;
        let folders = folders.map_err(|_| Problem::unsent("the VM's storage does not answer"))?;
        let folders = self.answer_of_storage(Some(folders))?;
        folders.iter().try_for_each(|(folder, flaw)| self.refuse_for_age(folder, *flaw))
    }

    /// Once a process has opened them. A start is answered only when no power cut can make the host
    /// forget them, unless its disk is sick. A move does not wait.
    pub(crate) async fn remember_image_folders(&self, vm: Shape, has_moved_in: bool) {
        let (this, (done, noted)) = (self.shared(), oneshot::channel());
        let occasion = if has_moved_in { Occasion::Arrival } else { Occasion::Use };
        spawn(async move { done.send(this.note_image_folders(&vm, occasion).await) });
        let stored = async {
            let folders = noted.await.ok()?.ok()?;
            let ages = self.registry.lock().notes.folder_ages.clone();
            let is_stored = |Registry { notes, stored_notes: stored, .. }: &Registry| {
                let has = |path| stored.mount_points.get(path) == notes.mount_points.get(path);
                let has_age =
                    |(key, count): &(String, u64)| stored.folder_ages.get(key) >= Some(count);
                stored.local_mark == notes.local_mark
                    && folders.iter().all(|it| has(&it.0.path))
                    && ages.newest_first().take(folders.len()).all(has_age)
            };
            self.until(|registry| is_stored(registry).then_some(())).await;
            Some(())
        };
        if !has_moved_in {
            let _ = timeout(ANSWERS_WITHIN.saturating_sub(self.disk_lag()), stored).await;
        }
    }

    /// Remembers the mounts of those that are proven. That a volume has gone for good takes an
    /// operator's word, or a VM that has moved in onto shared files. Each comes with any flaw in its age.
    async fn note_image_folders(
        &self,
        vm: &Shape,
        occasion: Occasion,
    ) -> io::Result<Vec<(ImageFolder, Option<&'static str>)>> {
        let Some(files) = self.vm_files().filter(|_| vm.machine.is_some()) else {
            return Ok(Vec::new());
        };
        let has_moved_in = occasion == Occasion::Arrival;
        let folders = files.image_folders(vm, self.word_of_acceptance()).await?;
        for folder @ ImageFolder { path, mount_point, .. } in &folders {
            let gone = self.former_mount_of(folder).filter(|it| !folder.lies_over(it));
            let is_proven = folder.is_accepted
                || folder.has_lock && (gone.is_none() || has_moved_in && !folder.is_local);
            if is_proven && self.registry.lock().notes.mount_points.get(path) != Some(mount_point) {
                self.note(|notes| {
                    let known = &mut notes.mount_points;
                    let void = known.newest_first().filter(|it| Some(&it.1) == gone.as_ref());
                    Vec::from_iter(void.cloned()).iter().for_each(|(path, _)| known.remove(path));
                    known.insert(path.clone(), mount_point.clone());
                });
            }
        }
        let mut judged = Vec::new();
        for folder in folders {
            let flaw = self.follow_age(files, &folder, occasion != Occasion::Check).await?;
            judged.push((folder, flaw));
        }
        Ok(judged)
    }

    /// For VMs that an earlier daemon started, and those that have opened their files anew.
    pub(crate) async fn follow_image_folders(self: Arc<Self>) {
        loop {
            let copies =
                Vec::from_iter(self.registry.lock().copies().map(|it| it.machine.shape().clone()));
            for vm in &copies {
                let _ = self.note_image_folders(vm, Occasion::Use).await;
                self.measure_growth(vm).await;
            }
            sleep(LOOK_EVERY).await;
        }
    }

    pub(crate) async fn find_identities(
        &self,
        paths: Vec<String>,
        deadline: Instant,
    ) -> Result<Vec<Vec<String>>> {
        let Some(files) = self.vm_files() else { return Ok(Vec::new()) };
        self.answer_of_storage(timeout_at(deadline, files.identify_images(paths)).await.ok())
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

    pub(crate) fn answer_of_storage<T>(&self, answer: Option<io::Result<T>>) -> Result<T> {
        answer.unwrap_or_else(|| Err(io::Error::other("its storage hangs"))).map_err(|cause| {
            let detail = format!("{} cannot look at a VM's files: {cause}", self.config.name);
            Problem::new(Code::NoCapacity, detail)
        })
    }
}
