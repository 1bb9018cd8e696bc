//! Gives guests placement rules, and judges each copy that takes the right to run by them.

use std::collections::BTreeMap;

use stillpoint_api::{Labels, NewGuest, RACK, Spread};

use super::dice::Dice;

const DISK: &str = "disk";

/// Hosts are dealt to three racks, and all but the second have the disk that some guests require.
pub fn labels_of(host: &str) -> Labels {
    let index: usize = host[1..].parse().expect("hosts are numbered");
    let disk = if index == 1 { "slow" } else { "fast" };
    Labels::from([(RACK.into(), format!("r{}", index % 3)), (DISK.into(), disk.into())])
}

pub fn draw_rules(dice: &Dice, guest: &mut NewGuest) {
    let by = dice.pick(&[None, Some("host"), Some(RACK), Some(RACK)]);
    guest.spread = by.map(|by| Spread { group: format!("by-{by}"), by: by.into() });
    guest.requires.extend(dice.percent(30).then(|| (DISK.into(), "fast".into())));
    guest.pinned = dice.percent(5);
}

/// The guests whose rules are in force, by name.
#[derive(Default)]
pub struct Rulebook(pub BTreeMap<String, NewGuest>);

impl Rulebook {
    /// The rule that `name` breaks by going from `last` to `host`, while `others` run where they do.
    pub fn broken<'a>(
        &self,
        name: &str,
        last: Option<&str>,
        host: &str,
        mut others: impl Iterator<Item = (&'a str, &'a str)>,
    ) -> Option<String> {
        let (guest, labels) = (self.0.get(name)?, labels_of(host));
        if guest.pinned && last.is_some_and(|last| last != host) {
            return Some("is pinned to another host".into());
        }
        if guest.requires.iter().any(|(key, value)| labels.get(key) != Some(value)) {
            return Some(format!("requires {:?}", guest.requires));
        }
        let spread = guest.spread.as_ref()?;
        let domain = |host: &str| match spread.label() {
            Some(key) => labels_of(host).remove(key),
            None => Some(host.to_owned()),
        };
        let (other, there) = others.find(|(other, there)| {
            self.share_a_group(name, other) && domain(there) == domain(host)
        })?;
        Some(format!("shares its {} with {other} on {there}", spread.by))
    }

    pub fn share_a_group(&self, one: &str, other: &str) -> bool {
        let group = |name| self.0.get(name).and_then(|guest| guest.spread.as_ref());
        one != other && group(one).is_some() && group(one) == group(other)
    }
}
