//! Listens, connects and sets options.

use std::ffi::c_int;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsRawFd, RawFd};

use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::names::NAMES;

/// The kernel lowers this to `net.core.somaxconn`.
const BACKLOG: u32 = 16_384;

/// Has room for all the clients of a dead controller, who come at once.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = socket_for(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Connects to `HOST:PORT`. Each `turn` starts at another of the name's addresses, in case one of
/// them is silent.
pub async fn connect_tcp(from: IpAddr, address: &str, turn: usize) -> io::Result<TcpStream> {
    let addresses = NAMES.resolve(address).await?;
    let mut failure = io::Error::other("its name has no address");
    for to in addresses.iter().cycle().skip(turn).take(addresses.len()) {
        match async { dialler(from, *to)?.connect(*to).await }.await {
            Ok(tcp) => return Ok(tcp),
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

/// Dials from the node's own address where that can work, so that its traffic keeps to the network
/// on which it listens.
pub(crate) fn dialler(from: IpAddr, to: SocketAddr) -> io::Result<TcpSocket> {
    let socket = socket_for(to)?;
    let can_reach =
        from.is_ipv4() == to.is_ipv4() && (to.ip().is_loopback() || !from.is_loopback());
    if can_reach && !from.is_unspecified() {
        // Otherwise `bind` reserves a port for this connection alone, and a controller runs out.
        set_option(&socket, libc::IPPROTO_IP, libc::IP_BIND_ADDRESS_NO_PORT, 1)?;
        socket.bind(SocketAddr::new(from, 0))?;
    }
    Ok(socket)
}

fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}

/// For the options that neither rustix nor socket2 has.
#[allow(unsafe_code)]
pub(crate) fn set_option<T: Copy>(
    socket: &impl AsRawFd,
    level: c_int,
    option: c_int,
    value: T,
) -> io::Result<()> {
    let (place, length) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the socket is open, and the kernel reads `length` bytes at `place`, which is `value`.
    match unsafe { libc::setsockopt(socket.as_raw_fd(), level, option, place, length) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// How long ago the kernel took in the connection's latest bytes, whether or not they were read.
pub fn since_last_bytes(socket: RawFd) -> std::time::Duration {
    std::time::Duration::from_millis(tcp_info(socket).tcpi_last_data_recv.into())
}

#[allow(unsafe_code)]
pub(crate) fn tcp_info(socket: RawFd) -> libc::tcp_info {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` holds only integers, so zeros are valid, and the kernel writes at most
    // `length` bytes of it. A failure leaves the zeros.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let place = (&raw mut info).cast();
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, place, &mut length);
        info
    }
}
