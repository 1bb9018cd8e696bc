//! Finds guest processes in `/proc`.
//!
//! A guest that is overlooked would be called lost. So a process is passed over only if it has ended
//! or its command line says otherwise, and any other failure is an error.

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

pub(crate) fn inspect(pid: u32) -> io::Result<Option<Found>> {
    let read = || {
        let user = fs::metadata(format!("/proc/{pid}"))?.uid();
        match fs::read(format!("/proc/{pid}/cmdline")) {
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

fn scan(cluster: &str, host: Option<&str>) -> io::Result<Vec<Found>> {
    let (mut guests, mut saw_itself) = (Vec::new(), false);
    for entry in fs::read_dir("/proc")? {
        let Some(pid) = entry?.file_name().to_str().and_then(|name| name.parse().ok()) else {
            continue;
        };
        saw_itself |= pid == std::process::id();
        guests.extend(inspect(pid)?.filter(|guest| guest.badge.belongs_to(cluster, host)));
    }
    if !saw_itself {
        return Err(io::Error::other("/proc does not list this process, so it may lack others"));
    }
    Ok(guests)
}

/// This user's guest processes of a cluster on this machine, or of one host. Frozen ones count.
pub fn own_guests(cluster: &str, host: Option<&str>) -> io::Result<Vec<Found>> {
    Ok(scan(cluster, host)?.into_iter().filter(Found::is_own).collect())
}

/// Other users' processes that act as this host's guests. Each user speaks only for its own.
pub fn guests_of_other_users(cluster: &str, host: &str) -> io::Result<Vec<Found>> {
    let mut guests = Vec::new();
    for guest in scan(cluster, Some(host))? {
        if !guest.is_own() && guest.listens()? {
            guests.push(guest);
        }
    }
    Ok(guests)
}

/// The pids of [`own_guests`], for labs and tests. Empty if `/proc` cannot be read.
pub fn find_guests(cluster: &str, host: Option<&str>) -> Vec<u32> {
    own_guests(cluster, host).unwrap_or_default().iter().map(|guest| guest.pid).collect()
}
