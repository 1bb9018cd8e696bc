//! The lab's folder, which only one lab uses at a time.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use stillpoint_api::Problem;

use crate::LabFile;

const LOCK: &str = "lab.lock";
const LAB_FILE: &str = "lab.json";
const FILES: [&str; 2] = [LAB_FILE, "ca.pem"];
const FOLDERS: [&str; 7] =
    [crate::power::FOLDER, "identity", "data", "logs", "witness", "test-vms", "local-disks"];

/// A lab that was just killed keeps the lock until its processes are gone.
const LOCK_WAIT: Duration = Duration::from_secs(2);

/// Enough for 25,000 copies of guests.
const WITNESS_ROOM: u64 = 1 << 30;

pub struct Folder {
    root: PathBuf,
    lock: File,
}

impl Folder {
    /// Locks `dir` and clears what an earlier lab left there. Touches nothing else.
    pub async fn take(dir: &Path) -> Result<Self> {
        let unusable = || format!("cannot use {} as the lab's folder", dir.display());
        fs::create_dir_all(dir).with_context(unusable)?;
        let root = dir.canonicalize().with_context(unusable)?;
        if root.to_str().is_none() {
            bail!(Problem::invalid("the path of a lab's folder must be UTF-8"));
        }
        let taken = FILES.iter().chain(&FOLDERS).find(|name| root.join(name).exists());
        if let Some(name) = taken.filter(|_| !root.join(LOCK).exists()) {
            bail!(Problem::invalid(format!(
                "{} is not a lab's folder, and the lab would replace its {name:?}",
                root.display()
            )));
        }
        let lock = File::options().create(true).append(true).open(root.join(LOCK));
        let folder = Self { lock: lock.with_context(unusable)?, root };
        folder.wait_for_lock().await?;
        folder.clear().with_context(unusable)?;
        Ok(folder)
    }

    async fn wait_for_lock(&self) -> Result<()> {
        let deadline = Instant::now() + LOCK_WAIT;
        loop {
            match self.lock.try_lock() {
                Ok(()) => return Ok(()),
                Err(TryLockError::Error(error)) => return Err(error.into()),
                Err(TryLockError::WouldBlock) if Instant::now() > deadline => {
                    bail!("another lab is running in {}", self.root.display())
                }
                Err(TryLockError::WouldBlock) => {
                    tokio::time::sleep(Duration::from_millis(20)).await;
                }
            }
        }
    }

    fn clear(&self) -> io::Result<()> {
        for name in FILES {
            unless_missing(fs::remove_file(self.root.join(name)))?;
        }
        for name in FOLDERS {
            remove_folder(&self.root.join(name))?;
            fs::DirBuilder::new().mode(0o700).create(self.root.join(name))?;
        }
        Ok(())
    }

    /// Another handle on the lock, which lasts until every handle is closed.
    pub fn share_lock(&self) -> io::Result<File> {
        self.lock.try_clone()
    }

    pub fn lab_file(&self) -> PathBuf {
        self.root.join(LAB_FILE)
    }

    pub fn ca(&self) -> PathBuf {
        self.root.join("ca.pem")
    }

    pub fn identities(&self) -> PathBuf {
        self.root.join("identity")
    }

    pub fn power(&self) -> PathBuf {
        self.root.join(crate::power::FOLDER)
    }

    pub fn all_data(&self) -> PathBuf {
        self.root.join("data")
    }

    pub fn data(&self, node: &str) -> PathBuf {
        self.all_data().join(node)
    }

    pub fn log(&self, node: &str) -> PathBuf {
        self.root.join("logs").join(format!("{node}.log"))
    }

    /// The disks and serial logs of VMs that run the test guest.
    pub fn vms(&self) -> PathBuf {
        self.root.join("test-vms")
    }

    pub fn local_disks(&self, host: &str) -> PathBuf {
        self.root.join("local-disks").join(host)
    }

    pub fn witness(&self) -> PathBuf {
        self.root.join("witness")
    }

    /// Moves the witness folder to memory if there is room, and leaves a link to it. vCPUs write
    /// there inside the gate, where waiting for a disk would delay a pause.
    pub fn keep_witnesses_in(&self, memory: &Path) -> io::Result<()> {
        let free = memory.parent().and_then(|mount| rustix::fs::statvfs(mount).ok());
        if free.is_some_and(|free| free.f_bavail * free.f_frsize >= WITNESS_ROOM)
            && fs::DirBuilder::new().mode(0o700).create(memory).is_ok()
        {
            fs::remove_dir(self.witness())?;
            std::os::unix::fs::symlink(memory, self.witness())?;
        }
        Ok(())
    }

    /// Readers see the whole file or none. It holds the token, so only its owner can read it.
    /// It is not synced: a restart publishes it while callers are being timed.
    pub fn publish(&self, lab: &LabFile) -> Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(&self.root)?;
        file.write_all(&serde_json::to_vec_pretty(lab)?)?;
        file.persist(self.lab_file())?;
        Ok(())
    }
}

/// Removes `lab.json`, which would tell a script that the next lab in this folder is ready.
pub fn unpublish(all_data: &Path) -> io::Result<()> {
    unless_missing(fs::remove_file(all_data.with_file_name(LAB_FILE)))
}

/// Most of an etcd member's disk is 128 MiB of zeros.
pub async fn copy_sparsely(from: &Path, to: &Path) -> Result<()> {
    let mut copy = tokio::process::Command::new("cp");
    let output = copy.args(["-aT", "--sparse=always"]).args([from, to]).output().await?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}

pub fn remove_folder(folder: &Path) -> io::Result<()> {
    unless_missing(fs::remove_dir_all(folder))
}

fn unless_missing(removal: io::Result<()>) -> io::Result<()> {
    removal.or_else(|error| match error.kind() {
        io::ErrorKind::NotFound => Ok(()),
        _ => Err(error),
    })
}
