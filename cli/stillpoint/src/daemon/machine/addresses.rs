//! The addresses by which controllers find the ledger's members on this machine.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::IpAddr;
use std::os::fd::OwnedFd;
use std::time::Duration;

use rustix::net::netlink::SocketAddrNetlink;
use rustix::net::{AddressFamily, RecvFlags, SocketFlags, SocketType, bind, recv, socket_with};
use stillpoint_os::off_thread;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::processes::PROC;
use super::{etcd, shutdown};

/// How long a lost address still counts. It may come back, and each change is a write to the ledger.
const LINGER: Duration = Duration::from_secs(120);
/// No notice tells of a member of etcd that has started.
const LOOK_EVERY: Duration = Duration::from_secs(5);
/// The least time between two readings.
const REST: Duration = Duration::from_millis(500);

/// `RTMGRP_IPV4_IFADDR | RTMGRP_IPV6_IFADDR`.
const ADDRESS_CHANGES: u32 = 0x10 | 0x100;

/// The machine's addresses, now and from now on.
pub fn follow_addresses(
    advertised: &str,
    listen: IpAddr,
) -> io::Result<watch::Receiver<BTreeSet<String>>> {
    // First, so that no change is missed. Without it, they are read all the time.
    let notices = subscribe(ADDRESS_CHANGES).ok();
    let (known, receiver) = watch::channel(own_addresses(advertised, listen)?);
    tokio::spawn(follow(notices, known, advertised.to_owned(), listen));
    Ok(receiver)
}

async fn follow(
    notices: Option<AsyncFd<OwnedFd>>,
    known: watch::Sender<BTreeSet<String>>,
    advertised: String,
    listen: IpAddr,
) {
    let (mut lost, mut has_failed) = (Lost::default(), false);
    loop {
        match notices.as_ref().filter(|_| !has_failed) {
            Some(notices) if lost.0.is_empty() && listen.is_loopback() => {
                next_change(notices).await
            }
            Some(notices) => drop(timeout(LOOK_EVERY, next_change(notices)).await),
            None => {}
        }
        let advertised = advertised.clone();
        let found = off_thread(move || own_addresses(&advertised, listen)).await;
        has_failed = found.is_err();
        if let Ok(found) = found {
            let is_going_down = shutdown::has_begun();
            known.send_modify(|known| lost.update(known, found, is_going_down));
        }
        sleep(REST).await;
    }
}

pub fn subscribe(groups: u32) -> io::Result<AsyncFd<OwnedFd>> {
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let socket = socket_with(AddressFamily::NETLINK, SocketType::RAW, flags, None)?;
    bind(&socket, &SocketAddrNetlink::new(0, groups))?;
    #[allow(unsafe_code)]
    // SAFETY: an `OwnedFd` keeps its one descriptor open, and nothing here replaces it.
    Ok(unsafe { AsyncFd::register_with_interest(socket, Interest::READABLE) }?)
}

/// Discards the notices. An error says that some were lost, and so is one too.
pub async fn next_change(notices: &AsyncFd<OwnedFd>) {
    let Ok(mut ready) = notices.readable().await else { return };
    let discard = |socket: &AsyncFd<OwnedFd>| Ok(recv(socket, &mut [0; 1], RecvFlags::empty())?);
    while let Ok(Ok(_)) = ready.try_io(discard) {}
}

/// The addresses that still count although they are gone, and since when they are.
#[derive(Default)]
struct Lost(BTreeMap<String, Instant>);

impl Lost {
    /// A machine that is going down keeps all of them, for its member has not moved.
    fn update(&mut self, known: &mut BTreeSet<String>, found: BTreeSet<String>, keeps_all: bool) {
        let since = |address| self.0.get(address).copied().unwrap_or_else(Instant::now);
        let lost = known.difference(&found).map(|address| (address.clone(), since(address)));
        self.0 = lost.filter(|(_, since)| keeps_all || since.elapsed() < LINGER).collect();
        *known = found;
        known.extend(self.0.keys().cloned());
    }
}

/// All of 127.0.0.0/8 is every machine's own, so such an address counts only if the daemon has it.
fn own_addresses(advertised: &str, listen: IpAddr) -> io::Result<BTreeSet<String>> {
    let interfaces = if_addrs::get_if_addrs()?.into_iter();
    let routable = interfaces.filter(|it| !it.is_loopback() && !it.is_link_local());
    let ips = routable.map(|it| it.ip()).chain((!listen.is_unspecified()).then_some(listen));
    let name = advertised.rsplit_once(':').map_or(advertised, |(name, _)| name);
    let name = name.trim_matches(['[', ']']).to_lowercase();
    let mut own: BTreeSet<_> = ips.map(|ip| ip.to_string()).chain([name]).collect();
    if !listen.is_loopback() {
        let members = etcd::advertised_addresses(PROC.as_ref(), &own)?;
        own.extend(members);
    }
    Ok(own)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn they_are_the_daemons_own_and_no_other_of_loopback() {
        let own = own_addresses("Node-7.example:7401", [127, 9, 9, 9].into()).unwrap();
        assert!(own.contains("node-7.example") && own.contains("127.9.9.9"), "{own:?}");
        assert!(!own.contains("127.0.0.1") && !own.contains("::1"), "{own:?}");
        let own = own_addresses("[fd00::7]:7401", [0, 0, 0, 0].into()).unwrap();
        assert!(own.contains("fd00::7") && !own.contains("0.0.0.0"), "{own:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_lost_address_counts_for_a_while_and_throughout_a_shutdown() {
        let (mut lost, mut known) = (Lost::default(), BTreeSet::new());
        let mut after = async |time, found: &str, is_going_down| {
            sleep(time).await;
            lost.update(&mut known, found.chars().map(String::from).collect(), is_going_down);
            String::from_iter(known.clone())
        };
        assert_eq!(after(REST, "ab", false).await, "ab");
        assert_eq!(after(LINGER, "ac", false).await, "abc");
        assert_eq!(after(LINGER - REST, "ab", false).await, "abc");
        assert_eq!(after(LINGER - REST, "a", false).await, "abc");
        assert_eq!(after(REST, "a", false).await, "ab");
        assert_eq!(after(LINGER, "", true).await, "ab");
        assert_eq!(after(LINGER, "", true).await, "ab");
        assert_eq!(after(REST, "a", false).await, "a");
    }
}
