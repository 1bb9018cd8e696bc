//! Finds out which etcd member has made a connection.
//!
//! Stillpoint's own nodes dial from their own address. etcd cannot be told to, so its connections
//! all come from 127.0.0.1 and must be traced to the process that has the socket.

use std::fs::File;
use std::io::{Read, Write};
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, LazyLock};

use procfs::process::FDTarget;
use rustix::net::netlink::SOCK_DIAG;
use rustix::net::{AddressFamily, SocketFlags, SocketType, socket_with};

use crate::Process;
use crate::daemon::Daemon;

static HAS_SOCK_DIAG: LazyLock<bool> = LazyLock::new(|| {
    let find_own_socket = || {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let stream = TcpStream::connect(listener.local_addr()?)?;
        look_up_inode(stream.local_addr()?, stream.peer_addr()?)
    };
    find_own_socket().is_ok()
});

/// The lab's etcd members.
pub struct Diallers(pub Vec<Arc<Daemon>>);

impl Diallers {
    /// The address of the member that has connected `from` one address `to` another.
    ///
    /// A miss must be cheap: etcd gives up on slow connections and dials again, so misses come in
    /// crowds just when tracing is slow.
    pub fn trace(&self, from: SocketAddr, to: SocketAddr) -> Option<IpAddr> {
        let find = if *HAS_SOCK_DIAG { look_up_inode } else { search_for_inode };
        let inode = find(from, to).ok()??;
        let owns = |member: &&Arc<Daemon>| {
            member.family().into_iter().any(|process| has_socket(process, inode))
        };
        self.0.iter().find(owns).map(|member| member.address.ip())
    }
}

/// Asks the kernel for one socket, as in sock_diag(7).
fn look_up_inode(from: SocketAddr, to: SocketAddr) -> anyhow::Result<Option<u64>> {
    const SOCK_DIAG_BY_FAMILY: u16 = 20;
    const REQUEST_BYTES: u32 = 72;
    const INODE_AT: usize = 84;
    let (SocketAddr::V4(from), SocketAddr::V4(to)) = (from, to) else { return Ok(None) };
    let request: [&[u8]; _] = [
        // nlmsghdr, with NLM_F_REQUEST
        &REQUEST_BYTES.to_ne_bytes(),
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &1u16.to_ne_bytes(),
        &[0; 8],
        // inet_diag_req_v2: AF_INET, IPPROTO_TCP, in any state
        &[2, 6, 0, 0, 0xff, 0xff, 0xff, 0xff],
        // inet_diag_sockid, on any interface and with no cookie
        &from.port().to_be_bytes(),
        &to.port().to_be_bytes(),
        &from.ip().octets(),
        &[0; 12],
        &to.ip().octets(),
        &[0; 16],
        &[0xff; 8],
    ];
    let (family, flags) = (AddressFamily::NETLINK, SocketFlags::CLOEXEC | SocketFlags::NONBLOCK);
    let mut kernel = File::from(socket_with(family, SocketType::DGRAM, flags, Some(SOCK_DIAG))?);
    kernel.write_all(&request.concat())?;
    let mut reply = [0; 512];
    let length = kernel.read(&mut reply)?;
    anyhow::ensure!(length >= INODE_AT + 4 && reply[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes());
    Ok(reply[INODE_AT..].first_chunk().map(|inode| u32::from_ne_bytes(*inode).into()))
}

/// For kernels without sock_diag. It walks every socket of the machine, which is too slow for many
/// labs at once.
fn search_for_inode(from: SocketAddr, to: SocketAddr) -> anyhow::Result<Option<u64>> {
    let mut sockets = procfs::net::tcp()?.into_iter();
    Ok(sockets.find(|it| (it.local_address, it.remote_address) == (from, to)).map(|it| it.inode))
}

fn has_socket(process: Process, inode: u64) -> bool {
    let files = procfs::process::Process::new(process.pid() as i32).and_then(|it| it.fd());
    let mut files = files.into_iter().flatten().flatten();
    files.any(|file| matches!(file.target, FDTarget::Socket(socket) if socket == inode))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_ways_find_this_processs_socket() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let to = listener.local_addr().unwrap();
        let stream = TcpStream::connect(to).unwrap();
        let from = stream.local_addr().unwrap();
        let inode = rustix::fs::fstat(&stream).unwrap().st_ino;
        assert_eq!(search_for_inode(from, to).unwrap(), Some(inode));
        assert!(!*HAS_SOCK_DIAG || look_up_inode(from, to).unwrap() == Some(inode));
        assert!(has_socket(Process::find(std::process::id()).unwrap(), inode));
    }
}
