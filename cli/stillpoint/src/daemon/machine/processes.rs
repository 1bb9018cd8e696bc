//! Other programs on this machine, as `/proc` shows them.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::io::Errno;

pub const PROC: &str = "/proc";

pub struct Process {
    pub pid: u32,
    folder: PathBuf,
}

pub fn all(proc: &Path) -> io::Result<Vec<Process>> {
    let mut processes = Vec::new();
    for entry in fs::read_dir(proc)? {
        let entry = entry?;
        let pid = entry.file_name().to_str().and_then(|name| name.parse().ok());
        processes.extend(pid.map(|pid| Process { pid, folder: entry.path() }));
    }
    processes.sort_by_key(|process| process.pid);
    Ok(processes)
}

impl Process {
    /// Unlike the command line, it is read without a lock on the process's memory.
    pub fn name(&self) -> io::Result<String> {
        Ok(self.read("comm")?.trim_end().into())
    }

    pub fn is_visible(&self) -> io::Result<bool> {
        Ok(!self.read("comm")?.is_empty())
    }

    /// That of an ended process has the pid 0, of which nothing can be read.
    pub fn parent(&self) -> io::Result<Self> {
        let pid = |line: &str| line.strip_prefix("PPid:")?.trim().parse().ok();
        let pid = self.read("status")?.lines().find_map(pid).unwrap_or(0);
        Ok(Self { pid, folder: self.folder.with_file_name(format!("{pid}")) })
    }

    /// Empty for a kernel thread, and once the process has ended.
    pub fn command_line(&self) -> io::Result<Vec<String>> {
        Ok(self.read("cmdline")?.split_terminator('\0').map(Into::into).collect())
    }

    /// Another user's `ns/net` cannot be read, but each namespace has files of its own under `net`.
    pub fn shares_our_network(&self) -> bool {
        let inode = |folder: &Path| Some(fs::metadata(folder.join("net/dev")).ok()?.ino());
        inode(&self.folder)
            .is_some_and(|its| Some(its) == inode(&self.folder.with_file_name("self")))
    }

    fn read(&self, file: &str) -> io::Result<String> {
        match fs::read(self.folder.join(file)) {
            Ok(bytes) => Ok(String::from_utf8_lossy(&bytes).into()),
            Err(error) => match Errno::from_io_error(&error) {
                // It has ended, or `hidepid` hides it.
                Some(Errno::NOENT | Errno::SRCH | Errno::ACCESS | Errno::PERM) => Ok(String::new()),
                _ => Err(error),
            },
        }
    }
}

/// A `/proc` with these command lines, whose pids count from 1. Real processes would be seen by the
/// hosts of other tests.
#[cfg(test)]
pub fn fake(command_lines: &[&str]) -> tempfile::TempDir {
    let proc = tempfile::tempdir().unwrap();
    let network = proc.path().join("self/net/dev");
    fs::create_dir_all(network.parent().unwrap()).unwrap();
    fs::write(&network, "").unwrap();
    for (line, pid) in command_lines.iter().zip(1..) {
        let folder = proc.path().join(format!("{pid}"));
        fs::create_dir_all(folder.join("net")).unwrap();
        fs::hard_link(&network, folder.join("net/dev")).unwrap();
        fs::write(folder.join("cmdline"), line.replace(' ', "\0")).unwrap();
        let name = line.split(' ').next().and_then(|program| program.rsplit('/').next());
        fs::write(folder.join("comm"), format!("{}\n", name.unwrap())).unwrap();
    }
    proc
}
