//! Makes a card's tap. It lasts as long as its descriptors, so no crash leaves one behind.
#![allow(unsafe_code)]

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{Error, Result};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};

use rustix::net::{AddressFamily, SocketFlags, SocketType, netdevice, socket_with};
use stillpoint_api::VmNic;

use super::{Interfaces, mac_filter};

pub(super) const HOOKS_PREFIX: &str = "sp-";
const SIOCBRADDIF: libc::Ioctl = 0x89a2;

/// Returns its queues, and needs `CAP_NET_ADMIN`. The tap is up and [muted](mute).
pub fn make(card: &VmNic) -> Result<Vec<OwnedFd>> {
    // A switch may remember a port by its name, and must not take another VM's tap for that.
    let unique = || format!("{HOOKS_PREFIX}{:012x}", RandomState::new().hash_one(()) >> 16);
    let mut request = request_for(&if card.is_hooks() { unique() } else { "stillpoint%d".into() });
    let several = if card.queue_count() > 1 { libc::IFF_MULTI_QUEUE } else { 0 };
    let flags = libc::IFF_TAP | libc::IFF_NO_PI | libc::IFF_VNET_HDR | several;
    request.ifr_ifru.ifru_flags = flags as i16;
    let mut queues = Vec::<OwnedFd>::new();
    for _ in 0..card.queue_count() {
        let queue = File::options().read(true).write(true).open("/dev/net/tun")?;
        // The first call fills in the name, by which the others join.
        call(&queue, libc::TUNSETIFF, &mut request)?;
        mute(&queue)?;
        queues.push(queue.into());
    }
    let name = name_of(&queues[0])?;

    let socket = control_socket()?;
    let index = netdevice::name_to_index(&socket, &name)?;
    card.only_sender().map_or(Ok(()), |mac| mac_filter::allow_only(index, mac))?;
    // A bridge takes the lowest address of its ports, and must not change it whenever a VM moves.
    // So every tap has the highest. A guest whose host routes for it then keeps its gateway's too.
    let mut address = libc::sockaddr { sa_family: libc::ARPHRD_ETHER, sa_data: [0xff_u8 as _; 14] };
    address.sa_data[0] = 0xfe_u8 as _;
    request.ifr_ifru.ifru_hwaddr = address;
    call(&socket, libc::SIOCSIFHWADDR, &mut request)?;

    if !card.is_hooks() {
        // It also takes the lowest MTU, so only the guest is told of its card's.
        let mut joining = request_for(&card.bridge);
        call(&socket, libc::SIOCGIFMTU, &mut joining)?;
        request.ifr_ifru = joining.ifr_ifru;
        call(&socket, libc::SIOCSIFMTU, &mut request)?;

        joining.ifr_ifru.ifru_ifindex = index as i32;
        call(&socket, SIOCBRADDIF, &mut joining)?;
        if let Some(vlan) = card.vlan {
            Interfaces::read()?.confine(&name, &card.bridge, vlan)?;
        }
    } else if let Some(mtu) = card.mtu {
        request.ifr_ifru.ifru_mtu = mtu.into();
        call(&socket, libc::SIOCSIFMTU, &mut request)?;
    }
    set_flags(&name, libc::IFF_UP).map(|()| queues)
}

/// Needs `CAP_NET_ADMIN`.
pub fn take_down(name: &str) -> Result<()> {
    set_flags(name, 0)
}

fn set_flags(name: &str, flags: i32) -> Result<()> {
    let mut request = request_for(name);
    request.ifr_ifru.ifru_flags = (flags | libc::IFF_BROADCAST | libc::IFF_MULTICAST) as i16;
    call(control_socket()?, libc::SIOCSIFFLAGS, &mut request)
}

fn control_socket() -> Result<OwnedFd> {
    Ok(socket_with(AddressFamily::UNIX, SocketType::DGRAM, SocketFlags::CLOEXEC, None)?)
}

/// A QEMU detaches the queues that its guest does not use, and the next aborts if it finds them so.
pub fn attach_queue(queue: impl AsFd) {
    let mut request = request_for("");
    request.ifr_ifru.ifru_flags = libc::IFF_ATTACH_QUEUE as i16;
    // It fails for one that is attached.
    let _ = call(queue, libc::TUNSETQUEUE, &mut request);
}

/// Drops the frames that wait for the guest, and those that come until [`unmute`]. A tap would keep
/// a thousand, which a guest that moves here has already had, and one that boots should not believe.
pub fn mute(tap: impl AsFd) -> Result<()> {
    // Only frames to the address of zeroes pass, which no card has.
    set_receive_filter(&tap, 1)?;
    rustix::io::ioctl_fionbio(&tap, true)?;
    // What does not fit of a frame is dropped.
    while rustix::io::read(&tap, &mut [0; 64]).is_ok() {}
    Ok(())
}

pub fn unmute(tap: impl AsFd) -> Result<()> {
    set_receive_filter(tap, 0)
}

/// With no address, every frame passes. It needs no capability.
fn set_receive_filter(tap: impl AsFd, addresses: u16) -> Result<()> {
    let filter = [0, addresses.min(1), 0, 0, 0];
    // SAFETY: it is a `tun_filter`: flags, a count, and room for that many addresses.
    match unsafe { libc::ioctl(tap.as_fd().as_raw_fd(), libc::TUNSETTXFILTER, filter.as_ptr()) } {
        -1 => Err(Error::last_os_error()),
        _ => Ok(()),
    }
}

pub fn name_of(tap: impl AsFd) -> Result<String> {
    let mut request = request_for("");
    call(tap, libc::TUNGETIFF, &mut request)?;
    let bytes = request.ifr_name.iter().take_while(|byte| **byte != 0);
    Ok(bytes.map(|byte| char::from(*byte as u8)).collect())
}

fn request_for(name: &str) -> libc::ifreq {
    // SAFETY: an `ifreq` is plain data, for which zeroes are valid.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    let places = request.ifr_name.iter_mut().take(libc::IFNAMSIZ - 1);
    places.zip(name.bytes()).for_each(|(place, byte)| *place = byte as _);
    request
}

fn call(file: impl AsFd, command: libc::Ioctl, request: &mut libc::ifreq) -> Result<()> {
    // SAFETY: each command of this module takes an `ifreq`, which outlives the call.
    match unsafe { libc::ioctl(file.as_fd().as_raw_fd(), command, request as *mut libc::ifreq) } {
        -1 => Err(Error::last_os_error()),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    fn on_bridge(bridge: &str, vlan: Option<u16>, sender: Option<&str>) -> Result<OwnedFd> {
        let (bridge, mac) = (bridge.into(), sender.map(Into::into));
        Ok(make(&VmNic { bridge, vlan, mac, mac_filter: Some(true), ..VmNic::default() })?
            .remove(0))
    }

    fn sh(line: &str) -> String {
        let output = Command::new("sh").args(["-ec", line]).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    /// False outside a network of its own, once the test has passed within one.
    fn is_inside(test: &str) -> bool {
        const INSIDE: &str = "STILLPOINT_IN_OWN_NETWORK";
        let is_inside = std::env::var_os(INSIDE).is_some();
        if !is_inside {
            let tests = std::env::current_exe().unwrap();
            let report = sh(&format!("{INSIDE}=1 unshare --map-root-user --net {tests:?} {test}"));
            assert!(report.contains("1 passed"), "{report}");
        }
        is_inside
    }

    #[test]
    fn a_tap_leaves_its_bridge_its_mtu() {
        if is_inside("a_tap_leaves_its_bridge") {
            sh("ip link add br0 type bridge; ip link add up0 mtu 9000 master br0 type veth");
            let _tap = on_bridge("br0", None, None).unwrap();
            assert!(sh("ip link show br0").contains("mtu 9000"), "the bridge's MTU has changed");
        }
    }

    #[test]
    fn a_muted_tap_keeps_no_frames() {
        if !is_inside("a_muted_tap_keeps_no_frames") {
            return;
        }
        sh("ip link add br0 up type bridge; ip address add 10.9.0.1/24 dev br0");
        let tap = on_bridge("br0", None, None).unwrap();
        let sender = std::net::UdpSocket::bind("10.9.0.1:0").unwrap();
        sender.set_broadcast(true).unwrap();
        let send = |text: &str| _ = sender.send_to(text.as_bytes(), "10.9.0.255:9").unwrap();
        // The last bytes of each datagram that waits.
        let waiting = || {
            let mut frame = [0; 2048];
            let read = || rustix::io::read(&tap, &mut frame).ok().map(|end| frame[..end].to_vec());
            let frames = std::iter::from_fn(read).filter(|frame| frame.ends_with(b"!"));
            Vec::from_iter(frames.map(|frame| frame[frame.len() - 2]))
        };
        unmute(&tap).unwrap();
        // A new port takes a moment to forward.
        while waiting().is_empty() {
            send("b!");
        }
        send("c!");
        mute(&tap).unwrap();
        send("d!");
        unmute(&tap).unwrap();
        send("e!");
        assert_eq!(waiting(), b"e");
    }

    #[test]
    fn a_tag_hides_no_forged_address() {
        if !is_inside("a_tag_hides_no_forged_address") {
            return;
        }
        sh("ip link add br0 up type bridge");
        let tap = on_bridge("br0", None, Some("52:54:00:00:00:AB")).unwrap();
        let send = |last: u8, tags: &[u8]| {
            let (header, sender) = ([0; 10], [0x52, 0x54, 0, 0, 0, last]);
            let frame = [&header[..], &[0xff; 6], &sender, tags, &[0x88, 0xb5], &[0; 46]].concat();
            rustix::io::write(&tap, &frame).unwrap();
        };
        for tags in [&[][..], &[0x81, 0, 0, 20], &[0x88, 0xa8, 0, 20, 0x81, 0, 0, 30]] {
            sh("ip link set br0 type bridge fdb_flush");
            // A new port takes a moment to forward.
            while !sh("bridge fdb show br br0").contains("52:54:00:00:00:ab") {
                send(0xac, tags);
                send(0xab, tags);
            }
            assert!(!sh("bridge fdb show br br0").contains("52:54:00:00:00:ac"), "{tags:?}");
        }
    }

    /// A kernel that cannot filter VLANs shows only the refusal.
    #[test]
    fn a_tap_has_only_its_own_vlan_even_when_it_is_put_back() {
        if !is_inside("a_tap_has_only_its_own_vlan") {
            return;
        }
        sh("ip link add br0 up type bridge");
        let refusal = on_bridge("br0", Some(20), None).unwrap_err().to_string();
        assert!(refusal.contains("vlan_filtering"), "{refusal}");
        if sh("ip link set br0 type bridge vlan_filtering 1 || echo lacks").contains("lacks") {
            return;
        }
        let tap = on_bridge("br0", Some(20), None).unwrap();
        let name = name_of(&tap).unwrap();
        let vlans = || sh(&format!("bridge -json vlan show dev {name}"));
        let own = r#""vlans":[{"vlan":20,"flags":["PVID","Egress Untagged"]}]"#;
        assert!(vlans().contains(own), "{}", vlans());
        sh(&format!("ip link set {name} nomaster"));
        let interfaces = Interfaces::read().unwrap();
        let index = interfaces.taps_of(std::process::id()).unwrap()[0];
        let uplinks = crate::network::Uplinks::Named([].into());
        assert!(interfaces.mend(index, "br0", Some(20), &uplinks).unwrap());
        assert!(
            vlans().contains(own) && sh(&format!("ip link show up dev {name}")).contains("br0")
        );
    }
}
