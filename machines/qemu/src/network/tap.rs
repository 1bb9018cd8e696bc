//! Makes a tap on a bridge. It lasts as long as its descriptor, so no crash leaves one behind.
#![allow(unsafe_code)]

use std::fs::File;
use std::io::{Error, Result};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};

use rustix::net::{AddressFamily, SocketFlags, SocketType, netdevice, socket_with};

use super::{Interfaces, mac_filter};

const SIOCBRADDIF: libc::Ioctl = 0x89a2;

/// Needs `CAP_NET_ADMIN`. The tap is [muted](mute), and passes on only frames from `sender`, if any.
pub fn on_bridge(bridge: &str, vlan: Option<u16>, sender: Option<&str>) -> Result<OwnedFd> {
    let tap = File::options().read(true).write(true).open("/dev/net/tun")?;
    let mut request = request_for("stillpoint%d");
    request.ifr_ifru.ifru_flags = (libc::IFF_TAP | libc::IFF_NO_PI | libc::IFF_VNET_HDR) as i16;
    call(&tap, libc::TUNSETIFF, &mut request)?;
    let name = name_of(&tap)?;
    mute(&tap)?;

    let socket = socket_with(AddressFamily::UNIX, SocketType::DGRAM, SocketFlags::CLOEXEC, None)?;
    let index = netdevice::name_to_index(&socket, &name)?;
    sender.map_or(Ok(()), |mac| mac_filter::allow_only(index, mac))?;
    // A bridge takes the lowest address of its ports, and must not change it whenever a VM moves.
    // So every tap has the highest.
    let mut address = libc::sockaddr { sa_family: libc::ARPHRD_ETHER, sa_data: [0xff_u8 as _; 14] };
    address.sa_data[0] = 0xfe_u8 as _;
    request.ifr_ifru.ifru_hwaddr = address;
    call(&socket, libc::SIOCSIFHWADDR, &mut request)?;

    // It also takes the lowest MTU.
    let mut joining = request_for(bridge);
    call(&socket, libc::SIOCGIFMTU, &mut joining)?;
    request.ifr_ifru = joining.ifr_ifru;
    call(&socket, libc::SIOCSIFMTU, &mut request)?;

    joining.ifr_ifru.ifru_ifindex = index as i32;
    call(&socket, SIOCBRADDIF, &mut joining)?;
    if let Some(vlan) = vlan {
        Interfaces::read()?.confine(&name, bridge, vlan)?;
    }
    request.ifr_ifru.ifru_flags = (libc::IFF_UP | libc::IFF_BROADCAST | libc::IFF_MULTICAST) as i16;
    call(&socket, libc::SIOCSIFFLAGS, &mut request)?;
    Ok(tap.into())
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
