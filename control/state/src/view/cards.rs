//! VMs by the addresses of their network cards, and by their shared disks.

use std::collections::BTreeSet;

use stillpoint_api::is_device;
use stillpoint_handoff::GuestId;
use stillpoint_protocol::GuestFacts;

use super::apply::toggle;
use crate::key::hash;

#[derive(Default)]
pub struct Cards(BTreeSet<(u64, [u8; 16])>);

fn number(mac: &str) -> u64 {
    let digits = mac.chars().filter_map(|digit| digit.to_digit(16));
    digits.fold(0, |number, digit| number << 4 | u64::from(digit))
}

/// udev names a partition after its disk.
pub(crate) fn whole_disk(path: &str) -> &str {
    let partition = path.rsplit_once("-part").filter(|(_, number)| number.parse::<u16>().is_ok());
    partition.filter(|_| is_device(path)).map_or(path, |(disk, _)| disk)
}

/// Above every address. The next is for its writers. How a path is spelt does not count.
pub(crate) fn disk_number(path: &str) -> u64 {
    let letters = whole_disk(path).chars().filter(char::is_ascii_alphanumeric);
    hash(&String::from_iter(letters)) << 1 | 1 << 63
}

impl Cards {
    pub(super) fn set(&mut self, guest: &GuestFacts, is_listed: bool) {
        // Far quicker than parsing each definition of a ledger. A quote within a string is escaped.
        for rest in guest.machine.iter().flat_map(|it| it.split(r#""mac":""#).skip(1)) {
            let mac = rest.split('"').next().unwrap_or_default();
            toggle(&mut self.0, (number(mac), guest.id.0.to_be_bytes()), is_listed);
        }
        for rest in guest.machine.iter().flat_map(|it| it.split(r#"{"path":"#).skip(1)) {
            let Some((path, keys)) = rest.split_once(r#","format":"#) else { continue };
            let path: String = serde_json::from_str(path).unwrap_or_default();
            if path.starts_with('/') {
                let number = disk_number(&path) | u64::from(keys.contains(r#""read_only":false"#));
                toggle(&mut self.0, (number, guest.id.0.to_be_bytes()), is_listed);
            }
        }
    }

    pub fn owners(&self, mac: &str) -> impl Iterator<Item = GuestId> + use<'_> {
        self.filed_under(number(mac))
    }

    /// Perhaps some others too.
    pub fn users_of(&self, disk: &str, writers: bool) -> impl Iterator<Item = GuestId> + use<'_> {
        self.filed_under(disk_number(disk) | u64::from(writers))
    }

    fn filed_under(&self, number: u64) -> impl Iterator<Item = GuestId> + use<'_> {
        let all = self.0.range((number, [0; 16])..=(number, [u8::MAX; 16]));
        all.map(|(_, id)| GuestId(u128::from_be_bytes(*id)))
    }
}
