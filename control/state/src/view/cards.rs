//! VMs by the addresses of their network cards.

use std::collections::BTreeSet;

use stillpoint_handoff::GuestId;
use stillpoint_protocol::GuestFacts;

use super::apply::toggle;

#[derive(Default)]
pub struct Cards(BTreeSet<(u64, [u8; 16])>);

fn number(mac: &str) -> u64 {
    let digits = mac.chars().filter_map(|digit| digit.to_digit(16));
    digits.fold(0, |number, digit| number << 4 | u64::from(digit))
}

impl Cards {
    pub(super) fn set(&mut self, guest: &GuestFacts, is_listed: bool) {
        // Far quicker than parsing each definition of a ledger. A quote within a string is escaped.
        for rest in guest.machine.iter().flat_map(|it| it.split(r#""mac":""#).skip(1)) {
            let mac = rest.split('"').next().unwrap_or_default();
            toggle(&mut self.0, (number(mac), guest.id.0.to_be_bytes()), is_listed);
        }
    }

    pub fn owners(&self, mac: &str) -> impl Iterator<Item = GuestId> + use<'_> {
        let all = self.0.range((number(mac), [0; 16])..=(number(mac), [u8::MAX; 16]));
        all.map(|(_, id)| GuestId(u128::from_be_bytes(*id)))
    }
}
