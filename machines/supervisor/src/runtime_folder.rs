//! A host's private folder in memory, which outlives its daemon but not a reboot.
//!
//! Only root can make a folder under `/run`, and anybody can take a predictable name under
//! `/dev/shm`. So the name ends in a random number, and the folder is known by its owner.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use twox_hash::XxHash3_64;

const PARENT: &str = "/dev/shm";
/// A daemon that has just been killed may need this long to let go of its lock.
const LOCK_WAIT: Duration = Duration::from_secs(1);

/// Locked for as long as this value lives. The kernel lets go when the daemon dies.
pub struct RuntimeFolder {
    path: PathBuf,
    prefix: String,
    lock: Mutex<File>,
}

/// The cluster has a hash of its own, so that the folders of all its hosts can be found.
fn prefix(cluster: &str, host: Option<&str>) -> String {
    let hash = |text: &str| format!("{:016x}", XxHash3_64::oneshot(text.as_bytes()));
    format!("stillpoint-{}{}", hash(cluster), host.map(hash).unwrap_or_default())
}

fn own_folders(prefix: &str) -> io::Result<Vec<PathBuf>> {
    let mut folders = Vec::new();
    for entry in fs::read_dir(PARENT)? {
        let entry = entry?;
        if !entry.file_name().as_encoded_bytes().starts_with(prefix.as_bytes()) {
            continue;
        }
        match entry.metadata() {
            Ok(found) if found.is_dir() && found.uid() == rustix::process::geteuid().as_raw() => {
                folders.push(entry.path());
            }
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    folders.sort();
    Ok(folders)
}

impl RuntimeFolder {
    /// Fails if another daemon of this host and user lives on this machine.
    pub fn lock(cluster: &str, host: &str) -> io::Result<Self> {
        let (prefix, deadline) = (prefix(cluster, Some(host)), Instant::now() + LOCK_WAIT);
        let explain = |cause: io::Error| {
            io::Error::new(cause.kind(), format!("cannot keep a folder in {PARENT}: {cause}"))
        };
        loop {
            match Self::try_lock(&prefix).map_err(explain)? {
                Some(folder) => return Ok(folder),
                None if Instant::now() < deadline => std::thread::sleep(Duration::from_millis(10)),
                None => {
                    let cause = format!("another daemon of host {host} is running on this machine");
                    return Err(io::Error::new(ErrorKind::AddrInUse, cause));
                }
            }
        }
    }

    /// Two daemons that start together may each make a folder. So the winner is the one that locks
    /// them all, and it keeps the one that is in use.
    fn try_lock(prefix: &str) -> io::Result<Option<Self>> {
        let mut paths = own_folders(prefix)?;
        if paths.is_empty() {
            paths.push(format!("{PARENT}/{prefix}-{:016x}", rand::random::<u64>()).into());
            DirBuilder::new().mode(0o700).create(&paths[0])?;
        }
        let mut folders = Vec::new();
        for path in &paths {
            let lock = match File::open(path) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                opened => opened?,
            };
            match lock.try_lock() {
                Ok(()) => folders.push(Self {
                    path: path.clone(),
                    prefix: prefix.into(),
                    lock: lock.into(),
                }),
                Err(TryLockError::WouldBlock) => return Ok(None),
                Err(TryLockError::Error(error)) => return Err(error),
            }
        }
        if own_folders(prefix)? != paths {
            return Ok(None);
        }
        let mut in_use = 0;
        for (index, path) in paths.iter().enumerate() {
            if fs::read_dir(path)?.next().transpose()?.is_some() {
                in_use = index;
            }
        }
        let kept = folders.swap_remove(in_use);
        folders.iter().try_for_each(|spare| fs::remove_dir(&spare.path))?;
        Ok(Some(kept))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Makes the folder again if it has been removed, unless another daemon or user came first.
    pub fn remake(&self) -> io::Result<()> {
        let mut lock = self.lock.lock();
        if self.path.exists() || !own_folders(&self.prefix)?.is_empty() {
            return Ok(());
        }
        DirBuilder::new().mode(0o700).create(&self.path)?;
        let folder = File::open(&self.path)?;
        folder.try_lock()?;
        *lock = folder;
        Ok(())
    }
}

/// Removes the runtime folders of a cluster's hosts on this machine, or of one host, as a reboot
/// would. Their daemons and guests must be dead.
pub fn remove_runtime_folders(cluster: &str, host: Option<&str>) -> io::Result<()> {
    for path in own_folders(&prefix(cluster, host))? {
        match fs::remove_dir_all(path) {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Cluster(String);

    impl Cluster {
        fn new() -> Self {
            Self(format!("test-{:x}", rand::random::<u64>()))
        }

        fn lock(&self, host: &str) -> io::Result<RuntimeFolder> {
            RuntimeFolder::lock(&self.0, host)
        }

        fn name(&self, ending: &str) -> String {
            format!("{PARENT}/{}-{ending}", prefix(&self.0, Some("a")))
        }
    }

    impl Drop for Cluster {
        fn drop(&mut self) {
            remove_runtime_folders(&self.0, None).unwrap();
        }
    }

    #[test]
    fn the_next_daemon_finds_what_the_last_one_left_until_a_reboot() {
        let cluster = Cluster::new();
        let (first, neighbour) = (cluster.lock("a").unwrap(), cluster.lock("b").unwrap());
        assert_eq!(fs::metadata(first.path()).unwrap().mode() & 0o777, 0o700);
        let mark = first.path().join("mark");
        fs::write(&mark, "").unwrap();
        drop(first);
        // As a daemon leaves that lost a race and died.
        fs::create_dir(cluster.name("0")).unwrap();
        assert_eq!(cluster.lock("a").unwrap().path().join("mark"), mark);

        remove_runtime_folders(&cluster.0, Some("a")).unwrap();
        assert_eq!(fs::read_dir(cluster.lock("a").unwrap().path()).unwrap().count(), 0);
        assert!(neighbour.path().exists());
    }

    #[test]
    fn of_daemons_that_start_together_exactly_one_gets_the_lock() {
        let (cluster, start) = (Cluster::new(), std::sync::Barrier::new(8));
        let outcomes: Vec<_> = std::thread::scope(|scope| {
            let daemon = || scope.spawn(|| (start.wait(), cluster.lock("a")).1);
            [(); 8].map(|()| daemon()).map(|daemon| daemon.join().unwrap()).into()
        });
        assert_eq!(outcomes.iter().filter(|outcome| outcome.is_ok()).count(), 1);
    }

    #[test]
    fn a_link_with_the_folders_name_is_not_followed() {
        let cluster = Cluster::new();
        let (other, link) = (cluster.lock("b").unwrap(), cluster.name("0"));
        std::os::unix::fs::symlink(other.path(), &link).unwrap();
        let ours = cluster.lock("a");
        fs::remove_file(&link).unwrap();
        assert_ne!(ours.unwrap().path(), Path::new(&link));
    }
}
