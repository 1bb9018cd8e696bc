//! The limit on the hosts that are down in one rack, which the night's rollouts keep together.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use stillpoint_api::RACK;

use super::Night;
use crate::simulator::costs::Cost;
use crate::simulator::placement::labels_of;

#[derive(Default)]
pub struct Racks {
    pub most: Option<u32>,
    /// Handed out by any rollout, and nobody has tried to call it patched.
    pub down: Mutex<BTreeSet<String>>,
}

impl Night {
    /// A rack that has more of these hosts than it may.
    fn crowded_rack<'a>(&self, down: impl Iterator<Item = &'a String>) -> Option<Vec<&'a String>> {
        let (most, rack) = (self.racks.most?, |name: &str| labels_of(name).remove(RACK));
        let down = Vec::from_iter(down.filter(|host| !self.operator.has_tried_to_retire(host)));
        let mates =
            |one: &&String| Vec::from_iter(down.iter().copied().filter(|it| rack(it) == rack(one)));
        down.iter().map(mates).find(|mates| mates.len() > most as usize)
    }

    /// A ledger that has forgotten may not know a host's rack, or that it was handed out.
    pub(super) fn judge_racks<'a>(&self, how: &str, down: impl Iterator<Item = &'a String>) {
        if let Some(hosts) = self.crowded_rack(down) {
            self.stage().charge(Cost::Lapse(format!("{hosts:?} of one rack are {how} at once")));
        }
    }
}
