//! Finds guest processes in `/proc`.
//!
//! A guest that is overlooked would be called lost. So a process is passed over only if it has ended
//! or its command line says otherwise, and any other failure is an error.

use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::{fs, io};

use rustix::io::Errno;

use crate::{Badge, SUBCOMMAND};

/// A process with a guest's command line.
#[derive(Debug)]
pub struct Found {
    pub pid: u32,
    pub user: u32,
    pub badge: Badge,
}

fn this_user() -> u32 {
    rustix::process::geteuid().as_raw()
}

impl Found {
    pub(crate) fn is_own(&self) -> bool {
        self.user == this_user()
    }

    /// A set-user-id program can be given any command line, but not made to listen.
    fn listens(&self) -> io::Result<bool> {
        let socket = match self.badge.connect() {
            Ok(socket) => socket,
            Err(error) => {
                let is_refused = [Errno::CONNREFUSED, Errno::AGAIN].map(Some);
                return if is_refused.contains(&Errno::from_io_error(&error)) {
                    Ok(false)
                } else {
                    Err(error)
                };
            }
        };
        let peer = rustix::net::sockopt::socket_peercred(socket)?;
        Ok((peer.pid.as_raw_pid() as u32, peer.uid.as_raw()) == (self.pid, self.user))
    }
}

/// `fs::read` would begin with 32 bytes, and each read must lock the process's memory map.
fn command_line_of(pid: u32) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(4096);
    fs::File::open(format!("/proc/{pid}/cmdline"))?.take(u64::MAX).read_to_end(&mut bytes)?;
    Ok(bytes)
}

pub(crate) fn inspect(pid: u32) -> io::Result<Option<Found>> {
    inspect_of(pid, |_| true)
}

fn inspect_of(pid: u32, is_wanted: impl Fn(u32) -> bool) -> io::Result<Option<Found>> {
    let read = || {
        let user = fs::metadata(format!("/proc/{pid}"))?.uid();
        if !is_wanted(user) {
            return Ok((user, Vec::new()));
        }
        match command_line_of(pid) {
            // `hidepid`, or a security module, may hide other users' processes.
            Err(error)
                if error.kind() == io::ErrorKind::PermissionDenied && user != this_user() =>
            {
                Ok((user, Vec::new()))
            }
            read => Ok((user, read?)),
        }
    };
    let (user, command_line) = match read() {
        Ok(read) => read,
        Err(error) => {
            return match Errno::from_io_error(&error) {
                Some(Errno::NOENT | Errno::SRCH) => Ok(None),
                _ => Err(io::Error::new(error.kind(), format!("/proc/{pid}: {error}"))),
            };
        }
    };
    let command_line = String::from_utf8_lossy(&command_line);
    let words: Vec<&str> = command_line.split_terminator('\0').collect();
    let [_program, SUBCOMMAND, args @ ..] = words.as_slice() else { return Ok(None) };
    Ok(Badge::from_args(args).map(|badge| Found { pid, user, badge }))
}

/// The guests of this user, or else of all others.
fn scan(cluster: &str, host: Option<&str>, own: bool) -> io::Result<Vec<Found>> {
    let (mut guests, mut saw_itself, us) = (Vec::new(), false, this_user());
    for entry in fs::read_dir("/proc")? {
        let Some(pid) = entry?.file_name().to_str().and_then(|name| name.parse().ok()) else {
            continue;
        };
        saw_itself |= pid == std::process::id();
        let found = inspect_of(pid, |user| (user == us) == own)?;
        guests.extend(found.filter(|guest| guest.badge.belongs_to(cluster, host)));
    }
    if !saw_itself {
        return Err(io::Error::other("/proc does not list this process, so it may lack others"));
    }
    Ok(guests)
}

/// This user's guest processes of a cluster on this machine, or of one host. Frozen ones count.
pub fn own_guests(cluster: &str, host: Option<&str>) -> io::Result<Vec<Found>> {
    scan(cluster, host, true)
}

/// Other users' processes that act as this host's guests. Each user speaks only for its own.
pub fn guests_of_other_users(cluster: &str, host: &str) -> io::Result<Vec<Found>> {
    let mut guests = Vec::new();
    for guest in scan(cluster, Some(host), false)? {
        if guest.listens()? {
            guests.push(guest);
        }
    }
    Ok(guests)
}

/// The pids of [`own_guests`], for labs and tests. Empty if `/proc` cannot be read.
pub fn find_guests(cluster: &str, host: Option<&str>) -> Vec<u32> {
    own_guests(cluster, host).unwrap_or_default().iter().map(|guest| guest.pid).collect()
}
