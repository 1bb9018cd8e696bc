//! A guest's command line, by which it is found again without a disk and without its help.

use std::os::unix::fs::MetadataExt;
use std::{fs, io};

use stillpoint_machine::Shape;

/// The first argument of a guest process.
pub const SUBCOMMAND: &str = "guest-process";

/// Says whose guest a process is. Later builds must go on reading this form.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Badge {
    pub cluster: String,
    pub host: String,
    pub shape: Shape,
    /// Random, so that nobody can take the socket's name beforehand.
    pub socket: u64,
}

impl Badge {
    /// The arguments that follow [`SUBCOMMAND`].
    pub fn to_args(&self) -> [String; 7] {
        [
            self.cluster.clone(),
            self.host.clone(),
            self.shape.name.clone(),
            self.shape.id.to_string(),
            self.shape.vcpus.to_string(),
            self.shape.memory_bytes.to_string(),
            self.socket.to_string(),
        ]
    }

    pub fn from_args(args: &[impl AsRef<str>]) -> Option<Self> {
        let [cluster, host, name, id, vcpus, memory_bytes, socket] = args else { return None };
        Some(Self {
            cluster: cluster.as_ref().into(),
            host: host.as_ref().into(),
            shape: Shape {
                id: id.as_ref().parse().ok()?,
                name: name.as_ref().into(),
                vcpus: vcpus.as_ref().parse().ok()?,
                memory_bytes: memory_bytes.as_ref().parse().ok()?,
            },
            socket: socket.as_ref().parse().ok()?,
        })
    }

    /// The abstract socket on which the guest listens for its next daemon.
    pub fn socket_name(&self) -> String {
        format!("stillpoint/guest/{:x}", self.socket)
    }

    /// The badge of a process of this user, if it is a guest.
    pub fn of_process(pid: u32) -> Option<Self> {
        let command_line = fs::read_to_string(format!("/proc/{pid}/cmdline")).ok()?;
        let words: Vec<&str> = command_line.split_terminator('\0').collect();
        let [_program, SUBCOMMAND, args @ ..] = words.as_slice() else { return None };
        let owner = fs::metadata(format!("/proc/{pid}")).ok()?.uid();
        Self::from_args(args).filter(|_| owner == rustix::process::geteuid().as_raw())
    }

    pub(crate) fn belongs_to(&self, cluster: &str, host: Option<&str>) -> bool {
        self.cluster == cluster && host.is_none_or(|host| self.host == host)
    }
}

pub(crate) fn scan(cluster: &str, host: Option<&str>) -> io::Result<Vec<u32>> {
    let mut pids = Vec::new();
    for entry in fs::read_dir("/proc")? {
        let pid = entry?.file_name().to_str().and_then(|name| name.parse().ok());
        pids.extend(pid.filter(|pid| {
            Badge::of_process(*pid).is_some_and(|badge| badge.belongs_to(cluster, host))
        }));
    }
    Ok(pids)
}

/// The pids of a cluster's guest processes on this machine, or of one host's. Frozen ones count.
/// Empty if `/proc` cannot be read.
pub fn find_guests(cluster: &str, host: Option<&str>) -> Vec<u32> {
    scan(cluster, host).unwrap_or_default()
}
