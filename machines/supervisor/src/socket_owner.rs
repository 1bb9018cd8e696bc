//! Asks the kernel whose a listening socket is, without connecting to it.

use std::io;

use rustix::net::{
    AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink, recv, send, socket_with,
};

/// These are from `linux/sock_diag.h` and `linux/unix_diag.h`.
const BY_FAMILY: u16 = 20;
const LISTENING: u32 = 1 << 10;
const SHOW_NAME_AND_USER: u32 = 0x41;
const NAME: u16 = 0;
const USER: u16 = 7;
/// A netlink header, and a `unix_diag_msg`.
const HEAD_BYTES: usize = 32;

fn request() -> [u8; 40] {
    let mut request = [0; 40];
    let mut put = |at: usize, field: &[u8]| request[at..][..field.len()].copy_from_slice(field);
    put(0, &40u32.to_ne_bytes());
    put(4, &BY_FAMILY.to_ne_bytes());
    put(6, &((libc::NLM_F_REQUEST | libc::NLM_F_DUMP) as u16).to_ne_bytes());
    put(16, &[libc::AF_UNIX as u8]);
    put(20, &LISTENING.to_ne_bytes());
    put(28, &SHOW_NAME_AND_USER.to_ne_bytes());
    request
}

fn attribute(mut all: &[u8], wanted: u16) -> Option<&[u8]> {
    loop {
        let [a, b, c, d] = *all.first_chunk()?;
        let length = usize::from(u16::from_ne_bytes([a, b]));
        let value = all.get(4..length)?;
        if u16::from_ne_bytes([c, d]) == wanted {
            return Some(value);
        }
        all = all.get(length.next_multiple_of(4)..)?;
    }
}

/// The user who listens under this abstract name, if the kernel says.
pub(crate) fn owner_of(name: &str) -> io::Result<Option<u32>> {
    let (family, flags) = (AddressFamily::NETLINK, SocketFlags::CLOEXEC);
    let socket = socket_with(family, SocketType::DGRAM, flags, Some(netlink::SOCK_DIAG))?;
    send(&socket, &request(), SendFlags::empty())?;
    let (address, mut buffer) = ([b"\0", name.as_bytes()].concat(), vec![0; 32 << 10]);
    loop {
        let (length, _) = recv(&socket, &mut buffer[..], RecvFlags::empty())?;
        let mut messages = &buffer[..length];
        while let Some(&[a, b, c, d, e, f]) = messages.first_chunk() {
            let length = u32::from_ne_bytes([a, b, c, d]) as usize;
            let is_socket = u16::from_ne_bytes([e, f]) == BY_FAMILY;
            // Any other message ends the list.
            let Some(facts) = messages.get(HEAD_BYTES..length).filter(|_| is_socket) else {
                return Ok(None);
            };
            if attribute(facts, NAME) == Some(&address) {
                return Ok(attribute(facts, USER)
                    .and_then(|it| it.try_into().ok())
                    .map(u32::from_ne_bytes));
            }
            messages = messages.get(length.next_multiple_of(4)..).unwrap_or_default();
        }
    }
}
