//! Judges a host's bridges and its VMs' taps, and puts back a tap that has lost its bridge.
//!
//! The daemon does this, since a supervisor gives up `CAP_NET_ADMIN` and may be of any release.

mod links;
pub mod mac_filter;
pub(crate) mod tap;

use std::collections::BTreeSet;
use std::fs;
use std::io::{Error, ErrorKind, Result};
use std::time::Duration;

use self::links::{Link, Port};

/// Whether frames pass. The worse is the greater.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Passage {
    Open,
    /// Spanning tree lets them pass within this time.
    Opening(Duration),
    Closed(String),
}

/// The ports that lead off a bridge, by name. With none, the host routes for it.
#[derive(Clone, Debug)]
pub enum Uplinks {
    /// The operator has named them, and one that works is enough.
    Named(BTreeSet<String>),
    /// Any of them may be the one that matters.
    Possible(BTreeSet<String>),
}

/// The network interfaces, at one instant.
pub struct Interfaces(Vec<Link>);

impl Interfaces {
    pub fn read() -> Result<Self> {
        links::all().map(Self)
    }

    fn named(&self, name: &str) -> Option<&Link> {
        self.0.iter().find(|link| link.name == name)
    }

    fn numbered(&self, index: u32) -> Option<&Link> {
        self.0.iter().find(|link| link.index == index)
    }

    /// Every port that is not some VM's.
    fn ports(&self, bridge: &Link) -> impl Iterator<Item = &Link> {
        self.0.iter().filter(|link| link.master == Some(bridge.index) && link.kind != "tun")
    }

    /// Their names: first the host's own, and then the veths into other namespaces.
    pub fn ports_of(&self, bridge: &str) -> (BTreeSet<String>, BTreeSet<String>) {
        let names = |leave: bool| {
            let ports = self.named(bridge).into_iter().flat_map(|bridge| self.ports(bridge));
            ports.filter(|it| it.leaves_namespace == leave).map(|it| it.name.clone()).collect()
        };
        (names(false), names(true))
    }

    /// Those that are its ports now. A tap may be one, such as a VPN's.
    fn uplinks(&self, bridge: &Link, uplinks: &Uplinks) -> impl Iterator<Item = &Link> {
        let (Uplinks::Named(names) | Uplinks::Possible(names)) = uplinks;
        let links = names.iter().filter_map(|name| self.named(name));
        links.filter(|link| link.master == Some(bridge.index))
    }

    pub fn bridge(&self, name: &str, uplinks: &Uplinks) -> Passage {
        let closed = |cause: &str| Passage::Closed(format!("the bridge {name} {cause}"));
        let bridge = match self.named(name) {
            None => return closed("does not exist"),
            Some(link) if link.kind != "bridge" => {
                return closed("is not a Linux bridge; give a virtual switch as vm_network");
            }
            Some(link) if !link.is_up => return closed("is down"),
            Some(link) => link,
        };
        let ports = Vec::from_iter(self.uplinks(bridge, uplinks));
        let best = ports.iter().map(|port| through(port, bridge)).min();
        // Spanning tree blocks only a port that has a better one beside it.
        let unblocked = ports.iter().filter(|port| port.port != Port::Blocked);
        let worst = unblocked.map(|port| through(port, bridge)).max();
        match (best, worst, uplinks) {
            (Some(Passage::Closed(cause)), ..) => {
                closed(&format!("has no uplink that works: {cause}"))
            }
            (None, _, Uplinks::Named(names)) => match names.first() {
                Some(port) => {
                    closed(&format!("has lost its uplink: {port} is not one of its ports"))
                }
                None => Passage::Open,
            },
            (_, Some(Passage::Closed(cause)), Uplinks::Possible(_)) => closed(&format!(
                "may have no uplink that works: {cause}; if another port is its uplink, give that \
                 as vm_uplink, and restart the daemon"
            )),
            (_, worst, Uplinks::Possible(_)) => worst.unwrap_or(Passage::Open),
            (Some(best), _, Uplinks::Named(_)) => best,
        }
    }

    /// The largest that passes between a new tap and the uplinks.
    pub fn mtu(&self, bridge: &str, uplinks: &Uplinks) -> Option<u32> {
        let bridge = self.named(bridge)?;
        self.uplinks(bridge, uplinks).chain([bridge]).map(|link| link.mtu).min()
    }

    pub fn filters_vlans(&self, bridge: &str) -> bool {
        self.named(bridge).is_some_and(|bridge| bridge.filters_vlans)
    }

    /// The indexes of a supervisor's taps, in the order of its cards, as they were made. It must
    /// have started before this was read. A tap that has been deleted is an error.
    pub fn taps_of(&self, supervisor: u32) -> Result<Vec<u32>> {
        let mut taps = Vec::new();
        for name in tap_names(supervisor).or_else(|cause| match cause.kind() {
            ErrorKind::NotFound => Ok(Vec::new()),
            _ => Err(cause),
        })? {
            let deleted = || Error::other("one has been deleted");
            taps.push(self.named(&name).ok_or_else(deleted)?.index);
        }
        taps.sort();
        // Each queue has a descriptor.
        taps.dedup();
        Ok(taps)
    }

    pub fn has(&self, index: u32) -> bool {
        self.numbered(index).is_some()
    }

    /// Attaches a tap that is on no bridge, and says whether it did. One that is down, or on
    /// another bridge, is left as the operator has put it.
    pub fn mend(
        &self,
        tap: u32,
        bridge: &str,
        vlan: Option<u16>,
        uplinks: &Uplinks,
    ) -> Result<bool> {
        match self.numbered(tap).zip(self.named(bridge)) {
            Some((tap, bridge)) if tap.master.is_none() && bridge.kind == "bridge" => {
                attach(tap, bridge, vlan).map(|()| true)
            }
            // A bridge takes its ports' lowest MTU, and its uplinks may have a higher one by now.
            Some((tap, bridge)) if tap.master == Some(bridge.index) && tap.mtu == bridge.mtu => {
                let wanted = self.uplinks(bridge, uplinks).map(|uplink| uplink.mtu).min();
                if let Some(mtu) = wanted.filter(|mtu| *mtu > tap.mtu) {
                    // Frames pass either way.
                    _ = links::set(tap, 0, libc::IFLA_MTU, mtu);
                }
                Ok(false)
            }
            _ => Ok(false),
        }
    }

    /// Makes a new tap a port that has only this VLAN. It must still be down.
    pub(crate) fn confine(&self, tap: &str, bridge: &str, vlan: u16) -> Result<()> {
        let (tap, bridge) = self.named(tap).zip(self.named(bridge)).ok_or(ErrorKind::NotFound)?;
        confine(tap, bridge, vlan)
    }

    /// For a tap that a hook plugs in, of which no more can be seen.
    pub fn hooks_tap(&self, tap: u32) -> Passage {
        match self.numbered(tap) {
            Some(tap) if tap.is_up => Passage::Open,
            Some(tap) => Passage::Closed(format!("{} is down", tap.name)),
            None => Passage::Closed("its tap has been deleted".into()),
        }
    }

    /// Between a tap and its bridge.
    pub fn tap(&self, tap: u32, bridge: &str) -> Passage {
        match (self.numbered(tap), self.named(bridge)) {
            (Some(tap), Some(bridge)) if tap.master == Some(bridge.index) => through(tap, bridge),
            (Some(tap), _) => Passage::Closed(format!("{} is not a port of {bridge}", tap.name)),
            (None, _) => Passage::Closed("its tap has been deleted".into()),
        }
    }
}

/// A port begins in its bridge's default VLAN, so it is down until it has its own.
fn attach(tap: &Link, bridge: &Link, vlan: Option<u16>) -> Result<()> {
    if let Some(vlan) = vlan {
        require_filter(bridge)?;
        links::take_down(tap)?;
        links::set(tap, 0, libc::IFLA_MASTER, bridge.index)?;
        confine(tap, bridge, vlan)?;
    }
    links::attach(tap, bridge)
}

fn require_filter(bridge: &Link) -> Result<()> {
    let lack = || Error::other("it does not filter VLANs; set its vlan_filtering to 1");
    bridge.filters_vlans.then_some(()).ok_or_else(lack)
}

fn confine(tap: &Link, bridge: &Link, vlan: u16) -> Result<()> {
    require_filter(bridge)?;
    if bridge.default_vlan != 0 {
        links::remove_vlan(tap, bridge.default_vlan)?;
    }
    links::add_untagged_vlan(tap, vlan)
}

fn through(port: &Link, bridge: &Link) -> Passage {
    let closed = |cause| Passage::Closed(format!("{} {cause}", port.name));
    match port.port {
        Port::Forwarding => Passage::Open,
        // It listens for one delay, and learns for another.
        Port::Opening => Passage::Opening(Duration::from_millis(2 * 10) * bridge.forward_delay),
        Port::Blocked => closed("is blocked by spanning tree"),
        Port::Disabled if port.is_up => closed("has no carrier, or is disabled"),
        Port::Disabled => closed("is down"),
    }
}

/// Those that a hook has plugged in. The host's own routes through them go too.
pub fn take_down_hooks_taps(supervisor: u32) -> Result<()> {
    let names = tap_names(supervisor)?;
    names
        .iter()
        .filter(|it| it.starts_with(tap::HOOKS_PREFIX))
        .try_for_each(|it| tap::take_down(it))
}

fn tap_names(pid: u32) -> Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(format!("/proc/{pid}/fdinfo"))? {
        // Another descriptor may be closed meanwhile.
        let facts = fs::read_to_string(entry?.path()).unwrap_or_default();
        let name = facts.lines().find_map(|line| line.strip_prefix("iff:"));
        names.extend(name.map(|name| name.trim().to_owned()));
    }
    Ok(names)
}
