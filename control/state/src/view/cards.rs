//! VMs by the addresses of their network cards, by their files' paths and identities, and by their
//! sets of local disks.

use std::collections::{BTreeMap, BTreeSet};

use stillpoint_api::{TRUSTED_PATH, is_device};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::{DiskSet, GuestFacts, LocalDisks};

use super::apply::toggle;
use crate::key::hash;

#[derive(Default)]
pub struct Cards(BTreeSet<(u64, [u8; 16])>);

fn number(mac: &str) -> u64 {
    let digits = mac.chars().filter_map(|digit| digit.to_digit(16));
    digits.fold(0, |number, digit| number << 4 | u64::from(digit))
}

/// Among the addresses.
fn port_number(port: &str) -> u64 {
    hash(port) >> 16
}

/// udev and the kernel name a partition after its disk.
pub(crate) fn whole_disk(path: &str) -> &str {
    let stem = path.trim_end_matches(|it: char| it.is_ascii_digit());
    if stem == path || !is_device(path) {
        return path;
    }
    let by_the_kernel = || {
        let name = stem.strip_prefix("/dev/").filter(|name| !name.contains('/'))?;
        let numbered = stem.strip_suffix('p').filter(|disk| disk.ends_with(char::is_numeric));
        numbered.or(["sd", "vd", "xvd"].iter().any(|it| name.starts_with(it)).then_some(stem))
    };
    stem.strip_suffix("-part").or_else(by_the_kernel).unwrap_or(path)
}

/// Between the addresses and the files.
fn set_number(set: DiskSet) -> u64 {
    (set.0 as u64 ^ (set.0 >> 64) as u64) >> 2 | 1 << 62
}

fn first_string(json: &str) -> Option<String> {
    first_value(json)
}

/// The one with which some JSON begins.
fn first_value<T: serde::de::DeserializeOwned>(json: &str) -> Option<T> {
    serde_json::Deserializer::from_str(json).into_iter().next()?.ok()
}

/// Above every address. The next is for its writers. How a path is spelt does not count.
pub(crate) fn disk_number(path: &str) -> u64 {
    let letters = whole_disk(path).chars().filter(char::is_ascii_alphanumeric);
    hash(&String::from_iter(letters)) << 1 | 1 << 63
}

impl Cards {
    pub(super) fn set(&mut self, guest: &GuestFacts, is_listed: bool) {
        let Some(machine) = &guest.machine else { return };
        let mut file = |number| toggle(&mut self.0, (number, guest.id.0.to_be_bytes()), is_listed);
        // Far quicker than parsing each definition of a ledger. A quote within a string is escaped.
        let after = |key: &'static str| machine.split(key).skip(1);
        after(r#""mac":"#).filter_map(first_string).for_each(|mac| file(number(&mac)));
        after(r#""port":"#).filter_map(first_string).for_each(|port| file(port_number(&port)));
        for rest in after(r#"{"path":"#) {
            let keys = [r#""read_only":false"#, r#""storage":"local""#];
            let is_written = u64::from(keys.iter().any(|key| rest.contains(key)));
            first_string(rest).into_iter().for_each(|path| file(disk_number(&path) | is_written));
        }
        for (key, is_written) in [(r#""kernel":"#, 0), (r#""initrd":"#, 0), (r#""serial_log":"#, 1)]
        {
            after(key).filter_map(first_string).for_each(|it| file(disk_number(&it) | is_written));
        }
        let ids = after(r#""device_ids":"#).filter_map(first_value::<BTreeMap<String, String>>);
        let images = ids.flatten().filter(|(path, id)| !is_device(path) && id != TRUSTED_PATH);
        images.for_each(|(_, id)| file(disk_number(&id) | 1));
        LocalDisks::set_of(&guest.machine).into_iter().for_each(|set| file(set_number(set)));
    }

    /// Perhaps some others too.
    pub fn with_set(&self, set: DiskSet) -> impl Iterator<Item = GuestId> + use<'_> {
        self.filed_under(set_number(set))
    }

    pub fn owners(&self, mac: &str) -> impl Iterator<Item = GuestId> + use<'_> {
        self.filed_under(number(mac))
    }

    /// Perhaps some others too.
    pub fn with_port(&self, port: &str) -> impl Iterator<Item = GuestId> + use<'_> {
        self.filed_under(port_number(port))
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
