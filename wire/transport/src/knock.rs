//! Finds out whether a machine is alive, whatever has become of its daemon. An error is a doubt.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::timeout;

use crate::names::NAMES;
use crate::tcp::{dialler, set_option};

/// Nothing listens there, so a kernel refuses it even while its daemon's listen queue is full.
const CLOSED_PORT: u16 = 0;

/// The type and code by which the last hop says that nobody has the address.
const HOST_UNREACHABLE: (u8, u8) = (3, 1);
const ADDRESS_UNREACHABLE_V6: (u8, u8) = (1, 3);

/// Whether a kernel answers at any of the name's addresses.
pub(crate) async fn knock(from: IpAddr, address: &str, patience: Duration) -> io::Result<bool> {
    let addresses = timeout(patience, NAMES.resolve(address)).await??;
    // On loopback, the closed port would only show that this very machine is alive.
    let closed = addresses.iter().map(SocketAddr::ip).filter(|ip| !ip.is_loopback());
    let doors = addresses.iter().copied().chain(closed.map(|ip| (ip, CLOSED_PORT).into()));
    knock_at_all(from, doors.collect(), patience).await
}

async fn knock_at_all(
    from: IpAddr,
    doors: Vec<SocketAddr>,
    patience: Duration,
) -> io::Result<bool> {
    let knock = |to| async move { (to, timeout(patience, knock_at(from, to)).await) };
    let (mut knocks, mut outcome) =
        (FuturesUnordered::from_iter(doors.into_iter().map(knock)), Ok(false));
    while let Some((to, answer)) = knocks.next().await {
        match answer {
            Ok(Ok(true)) => return Ok(true),
            // Many networks bar the closed port, whether the machine is alive or not.
            Ok(Err(doubt)) if to.port() != CLOSED_PORT => outcome = Err(doubt),
            _ => {}
        }
    }
    outcome
}

async fn knock_at(from: IpAddr, to: SocketAddr) -> io::Result<bool> {
    use io::ErrorKind::{ConnectionRefused, ConnectionReset, TimedOut};
    let socket = dialler(from, to)?;
    let (level, option, nobody) = match to {
        SocketAddr::V4(_) => (libc::IPPROTO_IP, libc::IP_RECVERR, HOST_UNREACHABLE),
        SocketAddr::V6(_) => (libc::IPPROTO_IPV6, libc::IPV6_RECVERR, ADDRESS_UNREACHABLE_V6),
    };
    set_option(&socket, level, option, 1)?;
    // A connect that fails closes its socket.
    let kept = socket.as_fd().try_clone_to_owned()?;
    let Err(error) = socket.connect(to).await else { return Ok(true) };
    // A firewall's "prohibited" and a dead neighbour give the same error number.
    match (error.kind(), last_icmp(&kept)) {
        (ConnectionRefused | ConnectionReset, _) => Ok(true),
        (_, Some(icmp)) if icmp.sender == to.ip() => Ok(true),
        (_, Some(icmp)) if icmp.kind == nobody => Ok(false),
        (TimedOut, None) => Ok(false),
        _ => Err(error),
    }
}

struct Icmp {
    /// Its type and code.
    kind: (u8, u8),
    sender: IpAddr,
}

/// The message that has ended the socket's connect, if one has.
#[allow(unsafe_code)]
fn last_icmp(socket: &OwnedFd) -> Option<Icmp> {
    #[repr(C)]
    struct Control {
        header: libc::cmsghdr,
        error: libc::sock_extended_err,
        sender: Sender,
    }
    #[repr(C)]
    union Sender {
        v4: libc::sockaddr_in,
        v6: libc::sockaddr_in6,
    }
    // SAFETY: both structures hold only integers and pointers, for which zeros and whatever the kernel
    // writes are valid. It writes at most `msg_controllen` bytes to `control`.
    unsafe {
        let (mut control, mut message): (Control, libc::msghdr) = std::mem::zeroed();
        message.msg_control = (&raw mut control).cast();
        message.msg_controllen = size_of::<Control>() as _;
        if libc::recvmsg(socket.as_raw_fd(), &mut message, libc::MSG_ERRQUEUE) < 0 {
            return None;
        }
        let sender = match control.sender.v4.sin_family.into() {
            libc::AF_INET => control.sender.v4.sin_addr.s_addr.to_ne_bytes().into(),
            libc::AF_INET6 => control.sender.v6.sin6_addr.s6_addr.into(),
            _ => return None,
        };
        Some(Icmp { kind: (control.error.ee_type, control.error.ee_code), sender })
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use tokio::net::{TcpSocket, TcpStream};

    use super::*;

    #[tokio::test]
    async fn a_machine_with_a_full_listen_queue_answers_at_the_closed_port() {
        let (own, socket) = (IpAddr::from(Ipv4Addr::LOCALHOST), TcpSocket::new_v4().unwrap());
        socket.bind((own, 0).into()).unwrap();
        let hung = socket.listen(0).unwrap();
        let door = hung.local_addr().unwrap();
        let _waiting = TcpStream::connect(door).await.unwrap();
        while knock_at_all(own, vec![door], Duration::from_millis(200)).await.unwrap() {}
        let doors = vec![door, (own, CLOSED_PORT).into()];
        assert!(knock_at_all(own, doors, Duration::from_secs(60)).await.unwrap());
    }

    /// Runs itself again in a network of its own.
    #[tokio::test]
    async fn a_firewalls_rejection_is_an_answer_and_a_missing_neighbour_is_none() {
        const NETWORK: &str = "ip link set lo up; ip link add near type veth peer name far
            ip address add 192.0.2.1/24 dev near; ip link set near up; ip link set far up
            ip route add prohibit 192.0.2.3
            nft 'add table ip wall; add chain ip wall in { type filter hook input priority 0; }
                add rule ip wall in ip daddr 127.0.0.2 reject with icmp type admin-prohibited'";
        if std::env::var_os("HAS_OWN_NETWORK").is_none() {
            let mut again = std::process::Command::new("unshare");
            again.args([
                "-rn",
                "sh",
                "-ec",
                &format!("PATH=$PATH:/usr/sbin; {NETWORK}; exec \"$0\" \"$1\""),
            ]);
            again.arg(std::env::current_exe().unwrap()).arg("a_firewalls_rejection_is_an_answer");
            return assert!(again.env("HAS_OWN_NETWORK", "1").status().unwrap().success());
        }
        let knock = |address| knock(Ipv4Addr::UNSPECIFIED.into(), address, Duration::from_secs(60));
        assert!(knock("127.0.0.2:7401").await.unwrap());
        assert!(!knock("192.0.2.2:7401").await.unwrap());
        knock("192.0.2.3:7401").await.expect_err("a ban on the way leaves a doubt");
    }
}
