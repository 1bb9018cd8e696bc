//! Reads and changes network interfaces, over rtnetlink. `/sys` may show another namespace's.

use std::io::{Error, ErrorKind, Result};

use rustix::io::retry_on_intr;
use rustix::net::{
    AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, recv, send, socket_with,
};

const IFLA_BR_FORWARD_DELAY: u16 = 1;
const IFLA_BR_VLAN_FILTERING: u16 = 7;
const IFLA_BR_VLAN_DEFAULT_PVID: u16 = 39;
const IFLA_BRIDGE_VLAN_INFO: u16 = 2;
/// Untagged frames belong to it, and its own leave untagged.
const PVID_AND_UNTAGGED: u16 = 2 | 4;
const IFLA_BRPORT_STATE: u16 = 1;

/// Of an `nlmsghdr`, and of an `ifinfomsg` too.
const HEADER_BYTES: usize = 16;
const MOST_TRIES: usize = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Port {
    #[default]
    Disabled,
    Blocked,
    /// Spanning tree is listening or learning.
    Opening,
    Forwarding,
}

#[derive(Clone, Debug, Default)]
pub struct Link {
    pub index: u32,
    pub name: String,
    /// Empty for a real card.
    pub kind: String,
    pub is_up: bool,
    pub mtu: u32,
    /// A veth into another namespace, as a container's is.
    pub leaves_namespace: bool,
    pub master: Option<u32>,
    pub port: Port,
    /// A bridge's, in hundredths of a second.
    pub forward_delay: u32,
    pub filters_vlans: bool,
    /// The VLAN that a bridge gives to new ports, or 0.
    pub default_vlan: u16,
}

pub fn all() -> Result<Vec<Link>> {
    let dump = || request(libc::RTM_GETLINK, libc::NLM_F_DUMP, &[0; HEADER_BYTES]);
    let whole = (1..MOST_TRIES).find_map(|_| dump().ok()).map_or_else(dump, Ok)?;
    whole.iter().map(|message| parse(message).ok_or(ErrorKind::InvalidData.into())).collect()
}

/// Brings it up as a port. It keeps its MTU, since a new bridge may not have its own yet.
pub fn attach(tap: &Link, bridge: &Link) -> Result<()> {
    set(tap, libc::IFF_UP as u32, libc::IFLA_MASTER, bridge.index)
}

/// Also turns those flags on.
pub fn set(link: &Link, flags: u32, attribute: u16, value: u32) -> Result<()> {
    let mut body = [0, link.index, flags, flags].map(u32::to_ne_bytes).concat();
    body.extend([8, attribute].map(u16::to_ne_bytes).concat());
    body.extend(value.to_ne_bytes());
    request(libc::RTM_SETLINK, libc::NLM_F_ACK, &body).map(drop)
}

pub fn take_down(link: &Link) -> Result<()> {
    let body = [0, link.index, 0, libc::IFF_UP as u32].map(u32::to_ne_bytes).concat();
    request(libc::RTM_SETLINK, libc::NLM_F_ACK, &body).map(drop)
}

pub fn add_untagged_vlan(port: &Link, vlan: u16) -> Result<()> {
    change_vlan(libc::RTM_SETLINK, port, PVID_AND_UNTAGGED, vlan)
}

pub fn remove_vlan(port: &Link, vlan: u16) -> Result<()> {
    change_vlan(libc::RTM_DELLINK, port, 0, vlan)
}

fn change_vlan(kind: u16, port: &Link, flags: u16, vlan: u16) -> Result<()> {
    let mut body = [libc::AF_BRIDGE as u32, port.index, 0, 0].map(u32::to_ne_bytes).concat();
    let nested = [12, libc::IFLA_AF_SPEC, 8, IFLA_BRIDGE_VLAN_INFO, flags, vlan];
    body.extend(nested.map(u16::to_ne_bytes).concat());
    request(kind, libc::NLM_F_ACK, &body).map(drop)
}

/// The bodies of the kernel's answers.
pub fn request(kind: u16, flags: i32, body: &[u8]) -> Result<Vec<Vec<u8>>> {
    let socket = socket_with(AddressFamily::NETLINK, SocketType::RAW, SocketFlags::CLOEXEC, None)?;
    let length = ((HEADER_BYTES + body.len()) as u32).to_ne_bytes();
    let flags = ((libc::NLM_F_REQUEST | flags) as u16).to_ne_bytes();
    let message = [&length[..], &kind.to_ne_bytes(), &flags, &[0; 8], body].concat();
    send(&socket, &message, SendFlags::empty())?;

    let (mut answers, mut buffer) = (Vec::new(), vec![0; 32 << 10]);
    loop {
        let (length, _) = retry_on_intr(|| recv(&socket, &mut buffer[..], RecvFlags::empty()))?;
        let mut rest = &buffer[..length];
        while !rest.is_empty() {
            let (kind, flags, body) = next_message(&mut rest).ok_or(ErrorKind::InvalidData)?;
            if flags & libc::NLM_F_DUMP_INTR != 0 {
                return Err(Error::other("the interfaces changed while they were listed"));
            }
            if matches!(kind, libc::NLMSG_DONE | libc::NLMSG_ERROR) {
                return match word(body, 0).unwrap_or(0) as i32 {
                    0 => Ok(answers),
                    code => Err(Error::from_raw_os_error(-code)),
                };
            }
            answers.push(body.to_vec());
        }
    }
}

fn next_message<'a>(rest: &mut &'a [u8]) -> Option<(i32, i32, &'a [u8])> {
    let (length, kind, flags) = (word(rest, 0)? as usize, half(rest, 4)?, half(rest, 6)?);
    let body = rest.get(HEADER_BYTES..length)?;
    *rest = rest.get(length.next_multiple_of(4)..).unwrap_or_default();
    Some((kind.into(), flags.into(), body))
}

fn parse(message: &[u8]) -> Option<Link> {
    use libc::{IFLA_INFO_DATA, IFLA_INFO_KIND, IFLA_INFO_SLAVE_DATA, IFLA_LINKINFO};
    let attributes = message.get(HEADER_BYTES..)?;
    let find = |path: &[u16]| path.iter().try_fold(attributes, |all, kind| attribute(all, *kind));
    let number = |path: &[u16]| word(find(path)?, 0);
    let text =
        |path: &[u16]| Some(String::from_utf8_lossy(find(path)?).trim_matches('\0').to_owned());
    let kind = text(&[IFLA_LINKINFO, IFLA_INFO_KIND]).unwrap_or_default();
    let of_bridge = |attribute| find(&[IFLA_LINKINFO, IFLA_INFO_DATA, attribute]);
    Some(Link {
        filters_vlans: kind == "bridge" && of_bridge(IFLA_BR_VLAN_FILTERING) == Some(&[1]),
        default_vlan: of_bridge(IFLA_BR_VLAN_DEFAULT_PVID).and_then(|it| half(it, 0)).unwrap_or(0),
        index: word(message, 4)?,
        name: text(&[libc::IFLA_IFNAME])?,
        mtu: number(&[libc::IFLA_MTU]).unwrap_or(0),
        leaves_namespace: kind == "veth" && find(&[libc::IFLA_LINK_NETNSID]).is_some(),
        kind,
        is_up: word(message, 8)? & libc::IFF_UP as u32 != 0,
        master: number(&[libc::IFLA_MASTER]),
        port: match find(&[IFLA_LINKINFO, IFLA_INFO_SLAVE_DATA, IFLA_BRPORT_STATE]) {
            Some([1 | 2]) => Port::Opening,
            Some([3]) => Port::Forwarding,
            Some([4]) => Port::Blocked,
            _ => Port::Disabled,
        },
        forward_delay: number(&[IFLA_LINKINFO, IFLA_INFO_DATA, IFLA_BR_FORWARD_DELAY]).unwrap_or(0),
    })
}

fn attribute(mut rest: &[u8], wanted: u16) -> Option<&[u8]> {
    loop {
        let (length, kind) = (usize::from(half(rest, 0)?), half(rest, 2)?);
        let value = rest.get(4..length)?;
        if kind & libc::NLA_TYPE_MASK as u16 == wanted {
            return Some(value);
        }
        rest = rest.get(length.next_multiple_of(4)..)?;
    }
}

fn word(bytes: &[u8], at: usize) -> Option<u32> {
    Some(u32::from_ne_bytes(*bytes.get(at..)?.first_chunk()?))
}

fn half(bytes: &[u8], at: usize) -> Option<u16> {
    Some(u16::from_ne_bytes(*bytes.get(at..)?.first_chunk()?))
}
