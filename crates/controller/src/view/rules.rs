//! Guests' rules, and the spread groups that they form.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use stillpoint_api::Rules;
use stillpoint_handoff::GuestId;

use super::apply::toggle;
use crate::records::RulesRecord;

static NONE: LazyLock<Rules> = LazyLock::new(Rules::default);

#[derive(Default)]
pub struct RuleBook {
    records: BTreeMap<GuestId, RulesRecord>,
    groups: BTreeMap<String, BTreeSet<GuestId>>,
}

impl RuleBook {
    pub fn of(&self, guest: GuestId) -> &Rules {
        self.records.get(&guest).map_or(&NONE, |record| &record.rules)
    }

    /// Some may be lost or deleted, or on hosts that have not answered a new ledger.
    pub fn group(&self, name: &str) -> impl Iterator<Item = GuestId> {
        self.groups.get(name).into_iter().flatten().copied()
    }

    pub(super) fn set(&mut self, guest: GuestId, new: Option<RulesRecord>) {
        let old = self.records.remove(&guest);
        for (record, add) in [(&old, false), (&new, true)] {
            let Some(spread) = record.as_ref().and_then(|it| it.rules.spread.as_ref()) else {
                continue;
            };
            let members = self.groups.entry(spread.group.clone()).or_default();
            toggle(members, guest, add);
            if members.is_empty() {
                self.groups.remove(&spread.group);
            }
        }
        self.records.extend(new.map(|new| (guest, new)));
    }
}
