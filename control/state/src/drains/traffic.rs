//! The links between two hosts.

use std::time::Duration;

use stillpoint_planning::links;

use crate::key::{Key, hash_with};
use crate::view::{HostEntry, View};

impl View {
    /// The slowest of the links between two hosts that have a rate.
    pub fn path_bytes_s(&self, from: &HostEntry, to: &HostEntry) -> Option<u64> {
        let racks = self.racks_between(&from.name, &to.name);
        let uplinks = racks.into_iter().filter_map(|(rack, _)| self.uplink(rack));
        uplinks.chain(from.link_bytes_s()).chain(to.link_bytes_s()).min()
    }

    pub fn default_deadline(&self, bytes: u64, from: &HostEntry, to: &HostEntry) -> Duration {
        let usual = stillpoint_api::default_deadline(bytes);
        links::default_deadline(usual, bytes, self.path_bytes_s(from, to))
    }

    /// Whoever counts the copies on these uplinks rewrites them, as with a host's guard.
    pub fn uplink_guards(&self, from: &str, to: &str) -> impl Iterator<Item = Key> {
        let racks = self.racks_between(from, to).into_iter();
        let limited = racks.filter(|(rack, _)| self.uplink(rack).is_some());
        limited.map(|(rack, side)| Key::name_guard(hash_with(side as u64, rack)))
    }
}
