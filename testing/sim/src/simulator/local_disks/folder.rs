//! A host's local folder. A power cut keeps any of the changes that were not synced, and its volume
//! may then be mounted late.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use async_trait::async_trait;
use parking_lot::Mutex;
use stillpoint_api::{INCOMING_SUFFIX, LEAVING_SUFFIX};
use stillpoint_host::{Birth, LocalFolder};

use crate::simulator::dice::{Dice, pass};
use crate::simulator::fleet::{Fleet, Node};
use crate::simulator::stage::note;

pub const DISK_BYTES: u64 = 64 << 20;

#[derive(Default)]
pub struct File {
    /// A note's.
    pub text: Vec<u8>,
    /// The last flushed write that a disk has, with all before it. Zero if it has only pieces.
    pub write: AtomicU64,
    /// Zero unless a daemon or a restore has made it.
    pub inode: u64,
}

type Entry = Option<(String, Arc<File>)>;

/// For each disk or note, what the device has, and then each change since.
#[derive(Default)]
pub struct Folder {
    entries: Mutex<BTreeMap<String, Vec<Entry>>>,
    /// What other files take.
    pub taken_bytes: AtomicU64,
    /// For so many more calls, the daemon finds an empty mount point.
    unmounted_for: AtomicU64,
    inodes: AtomicU64,
}

pub fn plain(name: &str) -> &str {
    name.trim_end_matches(INCOMING_SUFFIX).trim_end_matches(LEAVING_SUFFIX)
}

impl Folder {
    /// Under whichever name it has.
    pub fn find(&self, path: &str) -> Entry {
        self.entries.lock().get(plain(path))?.last()?.clone()
    }

    pub fn open(&self, name: &str) -> Option<Arc<File>> {
        self.find(name).filter(|(found, _)| found == name).map(|(_, file)| file)
    }

    pub fn names(&self) -> Vec<String> {
        self.entries.lock().values().filter_map(|it| Some(it.last()?.as_ref()?.0.clone())).collect()
    }

    /// Whether a power cut could leave a file of that name.
    pub fn may_keep(&self, name: &str) -> bool {
        let entries = self.entries.lock();
        entries.get(plain(name)).into_iter().flatten().flatten().any(|(it, _)| it == name)
    }

    pub fn put_durably(&self, name: &str, file: Arc<File>) {
        self.entries.lock().insert(plain(name).into(), vec![Some((name.into(), file))]);
    }

    /// Becomes what a snapshot of the volume `other` has, down to its inodes.
    #[cfg(test)]
    pub fn copy_from(&self, other: &Self) {
        self.fill_from(other, |inode| inode);
    }

    /// Becomes what a backup of `other` would restore, which makes each file anew.
    #[cfg(test)]
    pub fn restore_from(&self, other: &Self) {
        self.fill_from(other, |_| self.inodes.fetch_add(1, Relaxed) + 1);
    }

    #[cfg(test)]
    fn fill_from(&self, other: &Self, inode: impl Fn(u64) -> u64) {
        self.entries.lock().clear();
        for name in other.names() {
            let file = other.open(&name).expect("it was just listed");
            let (text, write) = (file.text.clone(), file.write.load(Relaxed).into());
            self.put_durably(&name, Arc::new(File { text, write, inode: inode(file.inode) }));
        }
    }

    pub fn remove_durably(&self, path: &str) {
        self.entries.lock().remove(path);
    }

    /// Returns whether that has undone anything.
    pub fn lose_power(&self, dice: &Dice) -> bool {
        if dice.percent(10) {
            self.unmounted_for.store(dice.range(1..20), Relaxed);
        }
        let mut has_lost = false;
        for changes in self.entries.lock().values_mut().filter(|changes| changes.len() > 1) {
            let kept = dice.range(0..changes.len());
            has_lost |= kept + 1 < changes.len();
            *changes = vec![changes[kept].clone()];
        }
        has_lost
    }

    fn set(&self, name: &str, file: Option<Arc<File>>) {
        let mut entries = self.entries.lock();
        let changes = entries.entry(plain(name).into()).or_insert_with(|| vec![None]);
        changes.push(file.map(|file| (name.into(), file)));
    }

    fn bytes_of(&self, name: &str) -> Option<u64> {
        self.open(name).map(|file| if file.write.load(Relaxed) > 0 { DISK_BYTES } else { 0 })
    }
}

/// A daemon's way to it.
pub struct Mount {
    pub fleet: Weak<Fleet>,
    pub host: String,
}

impl Mount {
    /// A change may land although it fails, and a fault may strike just before or after it.
    async fn call<T>(
        &self,
        change: Option<(&str, &str)>,
        act: impl FnOnce(&Fleet, &Node, &Folder) -> io::Result<T>,
    ) -> io::Result<T> {
        let fleet = self.fleet.upgrade().ok_or(ErrorKind::NotConnected)?;
        let (stage, node) = (&fleet.stage, fleet.host(&self.host));
        let fail_by_chance = || match node.disk.troubles.fails(stage) {
            true => Err(io::Error::other("input/output error")),
            false => Ok(()),
        };
        if let Some((verb, _)) = change.filter(|_| stage.strikes(fleet.profile.step_faults / 5)) {
            stage.mark(format_args!("local disks: a fault at a {verb}"));
            let hit = stage.dice.pick(&[node, node, &stage.dice.pick(&fleet.hosts)]).clone();
            fleet.strike(&hit, stage.dice.millis(2));
        }
        node.disk.troubles.delay(stage).await;
        fail_by_chance()?;
        let folder = &node.computer.local_folder;
        if folder.unmounted_for.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1)).is_ok() {
            stage.mark("local disks: a folder reads empty");
            return match change {
                None | Some(("sync", _)) => act(&fleet, node, &Folder::default()),
                Some(_) => Err(ErrorKind::PermissionDenied.into()),
            };
        }
        let outcome = act(&fleet, node, folder)?;
        if let Some((verb, name)) = change {
            note!(stage, "{}: {verb} {name}", node.name);
            pass(stage.dice.millis(1)).await;
            fail_by_chance()?;
        }
        Ok(outcome)
    }
}

fn check_room(node: &Node) -> io::Result<()> {
    if node.disk.troubles.is_full() { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
}

#[async_trait]
impl LocalFolder for Mount {
    async fn list(&self, within: &str) -> io::Result<Vec<String>> {
        let name_of = |path: &String| Some(path.strip_prefix(within)?.strip_prefix('/')?.into());
        self.call(None, |_, _, folder| Ok(folder.names().iter().filter_map(name_of).collect()))
            .await
    }

    async fn read(&self, path: &str) -> io::Result<Option<Vec<u8>>> {
        self.call(None, |_, _, folder| Ok(folder.open(path).map(|file| file.text.clone()))).await
    }

    async fn measure(&self, paths: Vec<String>) -> io::Result<Vec<Option<u64>>> {
        self.call(None, |_, _, folder| Ok(paths.iter().map(|it| folder.bytes_of(it)).collect()))
            .await
    }

    async fn births(&self, paths: Vec<String>) -> io::Result<Vec<Option<Birth>>> {
        let birth = |file: Arc<File>| Birth { inode: file.inode, since_1970: None };
        self.call(None, |_, _, folder| {
            Ok(paths.iter().map(|it| folder.open(it).map(birth)).collect())
        })
        .await
    }

    async fn last_write(&self, path: &str) -> io::Result<Option<Birth>> {
        Ok(self.births(vec![path.into()]).await?.remove(0))
    }

    async fn has_subfolder(&self, folder: &str) -> io::Result<bool> {
        Ok(!self.list(folder).await?.is_empty())
    }

    /// Only VMs make files here.
    async fn has_birthmark(&self, path: &str, _: u32) -> io::Result<bool> {
        self.call(None, |_, _, folder| Ok(folder.open(path).is_some())).await
    }

    async fn free_bytes(&self) -> io::Result<u64> {
        let free = |_: &Fleet, _: &Node, folder: &Folder| {
            let used: u64 = folder.names().iter().filter_map(|it| folder.bytes_of(it)).sum();
            Ok((64 * DISK_BYTES).saturating_sub(used + folder.taken_bytes.load(Relaxed)))
        };
        self.call(None, free).await
    }

    async fn write(&self, path: &str, text: Vec<u8>) -> io::Result<()> {
        let file = Arc::new(File { text, ..File::default() });
        let write = |_: &Fleet, node: &Node, folder: &Folder| {
            check_room(node).map(|()| folder.set(path, Some(file)))
        };
        self.call(Some(("write", path)), write).await
    }

    async fn create(&self, path: &str) -> io::Result<()> {
        let create = |_: &Fleet, node: &Node, folder: &Folder| match folder.find(path) {
            Some(_) => Err(ErrorKind::AlreadyExists.into()),
            None => {
                let file =
                    File { inode: folder.inodes.fetch_add(1, Relaxed) + 1, ..File::default() };
                check_room(node).map(|()| folder.set(path, Some(file.into())))
            }
        };
        self.call(Some(("create", path)), create).await
    }

    async fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let rename = |_: &Fleet, _: &Node, folder: &Folder| {
            folder.set(to, Some(folder.open(from).ok_or(ErrorKind::NotFound)?));
            Ok(())
        };
        self.call(Some(("rename", to)), rename).await
    }

    async fn remove(&self, path: &str) -> io::Result<()> {
        let remove = |fleet: &Fleet, node: &Node, folder: &Folder| {
            folder.open(path).ok_or(ErrorKind::NotFound)?;
            fleet.truth.disks.judge_removal(fleet, node, plain(path));
            folder.set(path, None);
            Ok(())
        };
        self.call(Some(("removal", path)), remove).await
    }

    async fn sync(&self, paths: Vec<String>) -> io::Result<()> {
        let sync = |_: &Fleet, _: &Node, folder: &Folder| {
            for (name, changes) in folder.entries.lock().iter_mut() {
                if paths.iter().any(|path| Path::new(path).parent() == Path::new(name).parent()) {
                    changes.drain(..changes.len() - 1);
                }
            }
            Ok(())
        };
        self.call(Some(("sync", "")), sync).await
    }
}
