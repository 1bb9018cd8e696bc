//! A guest's command line, by which it is found again without a disk and without its help.

use std::io;
use std::os::fd::OwnedFd;

use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType};
use stillpoint_machine::Shape;

/// The first argument of a guest process.
pub const SUBCOMMAND: &str = "guest-process";

pub(crate) const SOCKET_PREFIX: &str = "stillpoint/guest/";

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
    pub fn to_args(&self) -> Vec<String> {
        let always = [
            self.cluster.clone(),
            self.host.clone(),
            self.shape.name.clone(),
            self.shape.id.to_string(),
            self.shape.vcpus.to_string(),
            self.shape.memory_bytes.to_string(),
            self.socket.to_string(),
        ];
        always.into_iter().chain(self.shape.machine.clone()).collect()
    }

    /// Whether a badge of so many arguments describes a real machine.
    pub fn names_machine(arguments: usize) -> bool {
        arguments == 8
    }

    pub fn from_args(args: &[impl AsRef<str>]) -> Option<Self> {
        let [cluster, host, name, id, vcpus, memory_bytes, socket, rest @ ..] = args else {
            return None;
        };
        let machine = match rest {
            [] => None,
            [machine] => Some(machine.as_ref().into()),
            _ => return None,
        };
        Some(Self {
            cluster: cluster.as_ref().into(),
            host: host.as_ref().into(),
            shape: Shape {
                id: id.as_ref().parse().ok()?,
                name: name.as_ref().into(),
                vcpus: vcpus.as_ref().parse().ok()?,
                memory_bytes: memory_bytes.as_ref().parse().ok()?,
                machine,
            },
            socket: socket.as_ref().parse().ok()?,
        })
    }

    /// The abstract socket on which the guest listens for its next daemon.
    pub fn socket_name(&self) -> String {
        format!("{SOCKET_PREFIX}{:x}", self.socket)
    }

    #[cfg(feature = "driver")]
    pub(crate) fn connect(&self) -> io::Result<OwnedFd> {
        connect_to(&self.socket_name())
    }

    /// The badge of a process of this user, if it is a guest and can be read. For labs and tests: a
    /// daemon must not take a failed read for absence.
    pub fn of_process(pid: u32) -> Option<Self> {
        let guest = crate::scan::inspect(pid).ok()??;
        guest.is_own().then_some(guest.badge)
    }

    pub(crate) fn belongs_to(&self, cluster: &str, host: Option<&str>) -> bool {
        self.cluster == cluster && host.is_none_or(|host| self.host == host)
    }
}

/// Connects to a guest's socket, which cuts off nobody. It never waits.
pub(crate) fn connect_to(name: &str) -> io::Result<OwnedFd> {
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let socket = rustix::net::socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)?;
    rustix::net::connect(&socket, &SocketAddrUnix::new_abstract_name(name.as_bytes())?)?;
    Ok(socket)
}
