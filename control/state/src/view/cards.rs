//! VMs by the addresses of their network cards, and by their block devices.

use std::collections::BTreeSet;

use stillpoint_api::Vm;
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

/// Above every address. How a path is spelt does not count.
fn device_number(path: &str) -> u64 {
    let letters = path.chars().filter(char::is_ascii_alphanumeric);
    hash(&String::from_iter(letters)) | 1 << 63
}

impl Cards {
    pub(super) fn set(&mut self, guest: &GuestFacts, is_listed: bool) {
        // Far quicker than parsing each definition of a ledger. A quote within a string is escaped.
        for rest in guest.machine.iter().flat_map(|it| it.split(r#""mac":""#).skip(1)) {
            let mac = rest.split('"').next().unwrap_or_default();
            toggle(&mut self.0, (number(mac), guest.id.0.to_be_bytes()), is_listed);
        }
        let vm =
            guest.machine.as_ref().filter(|it| it.contains("/dev/")).map(|it| Vm::described_by(it));
        for path in vm.iter().flatten().flat_map(Vm::devices) {
            toggle(&mut self.0, (device_number(path), guest.id.0.to_be_bytes()), is_listed);
        }
    }

    pub fn owners(&self, mac: &str) -> impl Iterator<Item = GuestId> + use<'_> {
        self.filed_under(number(mac))
    }

    /// Perhaps some others too.
    pub fn users_of(&self, device: &str) -> impl Iterator<Item = GuestId> + use<'_> {
        self.filed_under(device_number(device))
    }

    fn filed_under(&self, number: u64) -> impl Iterator<Item = GuestId> + use<'_> {
        let all = self.0.range((number, [0; 16])..=(number, [u8::MAX; 16]));
        all.map(|(_, id)| GuestId(u128::from_be_bytes(*id)))
    }
}
