//! Finds guest processes in `/proc`.
//!
//! A guest that is overlooked would be called lost. So a process is passed over only if it has ended
//! or its command line says otherwise, and any other failure is an error.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::sync::{Mutex, PoisonError};
use std::{fs, io};

use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};

use crate::badge::{SOCKET_PREFIX, connect_to};
use crate::socket_owner::owner_of;
use crate::{Badge, SUBCOMMAND};

/// The kernel lists them a page at a time, and can skip one if another closes in between.
const READS_OF_SOCKETS: usize = 3;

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
        let itself = Listener::Process { pid: self.pid, user: self.user };
        Ok(listener_of(&self.badge.socket_name())? == itself)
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
fn scan(is_wanted: impl Fn(&Badge) -> bool, own: bool) -> io::Result<Vec<Found>> {
    let (mut guests, mut saw_itself, mut saw_init) = (Vec::new(), false, false);
    let (us, mut seen) = (this_user(), BTreeSet::new());
    for entry in fs::read_dir("/proc")? {
        let Some(pid) = entry?.file_name().to_str().and_then(|name| name.parse().ok()) else {
            continue;
        };
        saw_itself |= pid == std::process::id();
        saw_init |= pid == 1;
        let found = inspect_of(pid, |user| (user == us) == own)?;
        seen.extend(found.iter().map(|guest| guest.badge.socket_name()));
        guests.extend(found.filter(|guest| is_wanted(&guest.badge)));
    }
    if !saw_itself {
        return Err(io::Error::other("/proc does not list this process, so it may lack others"));
    }
    // Only `hidepid` keeps init from the list.
    if own && !saw_init {
        require_none_hidden(&seen)?;
    }
    Ok(guests)
}

/// `hidepid` also hides this user's processes that have more capabilities than this one. It does
/// not hide their sockets.
fn require_none_hidden(seen: &BTreeSet<String>) -> io::Result<()> {
    /// The sockets and pids of the last look's guests, which count until they are seen to be gone.
    static HIDDEN: Mutex<BTreeMap<String, u32>> = Mutex::new(BTreeMap::new());
    let mut hidden = HIDDEN.lock().unwrap_or_else(PoisonError::into_inner);
    let mut names = BTreeSet::from_iter(hidden.keys().cloned());
    for _ in 0..READS_OF_SOCKETS {
        names.extend(listed_sockets()?);
    }
    for name in names {
        let pid = match listener_of(&name)? {
            Listener::Process { pid, user } if user == this_user() && pid != 0 => Some(pid),
            Listener::Full if is_unseen_guests(&name, seen) => {
                return Err(io::Error::other(format!(
                    "/proc's hidepid hides the frozen guest process that listens at @{name}"
                )));
            }
            Listener::Full => hidden.get(&name).copied(),
            _ => None,
        };
        match pid {
            Some(pid) if inspect(pid)?.is_none() && is_alive(pid) => hidden.insert(name, pid),
            _ => hidden.remove(&name),
        };
    }
    let Some(pid) = hidden.values().next() else { return Ok(()) };
    Err(io::Error::other(format!(
        "/proc's hidepid hides guest process {pid}, which has capabilities that this \
         process lacks; give it those of the daemon that started the guest"
    )))
}

/// Any user can listen under such a name.
fn is_unseen_guests(socket: &str, seen: &BTreeSet<String>) -> bool {
    !seen.contains(socket) && owner_of(socket).is_ok_and(|owner| owner == Some(this_user()))
}

fn listed_sockets() -> io::Result<Vec<String>> {
    let sockets = fs::read("/proc/self/net/unix")?;
    let sockets = String::from_utf8_lossy(&sockets);
    let names = sockets.lines().filter_map(|line| line.rsplit_once(" @")).map(|(_, name)| name);
    Ok(names.filter(|name| name.starts_with(SOCKET_PREFIX)).map(Into::into).collect())
}

fn is_alive(pid: u32) -> bool {
    Pid::from_raw(pid as i32).is_some_and(|pid| test_kill_process(pid) != Err(Errno::SRCH))
}

/// Who is behind a socket.
#[derive(PartialEq)]
enum Listener {
    Nobody,
    /// Its queue takes no more connections, so it cannot be asked.
    Full,
    /// The pid is 0 in another namespace.
    Process {
        pid: u32,
        user: u32,
    },
}

fn listener_of(name: &str) -> io::Result<Listener> {
    let socket = match connect_to(name) {
        Ok(socket) => socket,
        Err(error) => {
            return match Errno::from_io_error(&error) {
                Some(Errno::CONNREFUSED) => Ok(Listener::Nobody),
                Some(Errno::AGAIN) => Ok(Listener::Full),
                _ => Err(error),
            };
        }
    };
    let (mut peer, mut length) =
        (libc::ucred { pid: 0, uid: 0, gid: 0 }, size_of::<libc::ucred>() as _);
    #[allow(unsafe_code)]
    // SAFETY: `peer` has room for `length` bytes. rustix cannot represent a pid of 0.
    let got = unsafe {
        let into = (&raw mut peer).cast();
        libc::getsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_PEERCRED, into, &mut length)
    };
    if got == 0 {
        Ok(Listener::Process { pid: peer.pid as u32, user: peer.uid })
    } else {
        Err(io::Error::last_os_error())
    }
}

/// This user's guest processes of a cluster on this machine, or of one host. Frozen ones count.
pub fn own_guests(cluster: &str, host: Option<&str>) -> io::Result<Vec<Found>> {
    scan(|badge| badge.belongs_to(cluster, host), true)
}

/// This user's guest processes of any cluster.
pub fn all_own_guests() -> io::Result<Vec<Found>> {
    scan(|_| true, true)
}

/// Other users' processes that act as this host's guests. Each user speaks only for its own.
pub fn guests_of_other_users(cluster: &str, host: &str) -> io::Result<Vec<Found>> {
    let mut guests = Vec::new();
    for guest in scan(|badge| badge.belongs_to(cluster, Some(host)), false)? {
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
