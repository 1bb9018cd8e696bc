//! The marks by which controllers tell this machine from another.

use std::collections::BTreeSet;
use std::path::Path;
use std::{fs, io};

use stillpoint_os::read_if_present;
use stillpoint_protocol::{MachineFacts, MachineUuid};
use stillpoint_supervisor::own_guests;
use stillpoint_transport::pki::fingerprint;

use super::RealMachine;

impl RealMachine {
    /// Fails rather than leave out a mark that could not be read.
    pub fn facts(&self, cluster: &str, name: &str, folder: u64) -> io::Result<MachineFacts> {
        let system = read_if_present(Path::new("/etc/machine-id"))?.unwrap_or_default();
        let mut other_names = names_with_guests(cluster)?;
        other_names.remove(name);
        Ok(MachineFacts {
            boot: boot()?,
            system: digest(system.trim()),
            folder,
            cards: digest(&String::from_iter(card_addresses()?)),
            uuid: firmware_uuid(),
            other_names: other_names.into_iter().collect(),
            addresses: BTreeSet::new(),
        })
    }
}

pub fn boot() -> io::Result<u64> {
    let mut boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    for kind in ["pid", "net"] {
        boot += &fs::read_link(format!("/proc/self/ns/{kind}"))?.to_string_lossy();
    }
    Ok(digest(&boot))
}

/// Only root can read the kernel's file, so the daemon's unit leaves a copy.
fn firmware_uuid() -> Option<MachineUuid> {
    let places = ["/sys/class/dmi/id/product_uuid", "/run/stillpoint-machine-uuid"];
    places.iter().find_map(|place| MachineUuid::read(&fs::read_to_string(place).ok()?))
}

fn card_addresses() -> io::Result<BTreeSet<String>> {
    let (cards, mut addresses) = (Path::new("/sys/class/net"), BTreeSet::new());
    if !cards.try_exists()? {
        return Ok(addresses);
    }
    for card in fs::read_dir(cards)? {
        let card = card?.path();
        // Bridges and tunnels have no device. Virtual functions come and go with guests.
        let has = |entry: &str| card.is_dir() && card.join(entry).exists();
        if !has("device") || has("device/physfn") {
            continue;
        }
        // A bond gives its own address to its cards, and some drivers draw one at each boot.
        let is_permanent =
            read_if_present(&card.join("addr_assign_type"))?.is_some_and(|kind| kind.trim() == "0");
        addresses.extend(match read_if_present(&card.join("bonding_slave/perm_hwaddr"))? {
            None if is_permanent => read_if_present(&card.join("address"))?,
            bonded => bonded,
        });
    }
    Ok(addresses)
}

fn names_with_guests(cluster: &str) -> io::Result<BTreeSet<String>> {
    Ok(own_guests(cluster, None)?.into_iter().map(|guest| guest.badge.host).collect())
}

/// 0 for nothing. systemd asks that a machine's id never be sent as it is.
pub fn digest(text: &str) -> u64 {
    if text.is_empty() {
        return 0;
    }
    let hex = fingerprint(format!("stillpoint machine {text}").as_bytes());
    u64::from_str_radix(&hex[..16], 16).expect("a fingerprint is hexadecimal") | 1
}
