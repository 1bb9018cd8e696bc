//! Guests' rules, and the spread groups that they form.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use stillpoint_api::Rules;
use stillpoint_handoff::GuestId;
use tokio::time::Instant;

use super::apply::{shift, toggle};
use super::{Event, View};
use crate::key::Key;
use crate::records::{Life, RulesRecord};

static NONE: LazyLock<Rules> = LazyLock::new(Rules::default);

#[derive(Default)]
pub struct RuleBook {
    records: BTreeMap<GuestId, RulesRecord>,
    groups: BTreeMap<String, BTreeSet<GuestId>>,
    restarting: usize,
    /// The guests that have the rule `notice`, by its length.
    notices: BTreeSet<(std::time::Duration, GuestId)>,
}

impl RuleBook {
    pub fn of(&self, guest: GuestId) -> &Rules {
        self.records.get(&guest).map_or(&NONE, |record| &record.rules)
    }

    /// Whether any guest has `restart: on-failure`.
    pub fn wants_restarts(&self) -> bool {
        self.restarting > 0
    }

    /// Whether any guest has the rule `notice`.
    pub fn has_notices(&self) -> bool {
        !self.notices.is_empty()
    }

    pub fn longest_notice(&self) -> Option<std::time::Duration> {
        self.notices.last().map(|(length, _)| *length)
    }

    pub fn record(&self, guest: GuestId) -> Option<&RulesRecord> {
        self.records.get(&guest)
    }

    /// Some may be lost or deleted, or on hosts that have not answered a new ledger.
    pub fn group(&self, name: &str) -> impl Iterator<Item = GuestId> {
        self.groups.get(name).into_iter().flatten().copied()
    }

    pub(super) fn set(&mut self, guest: GuestId, new: Option<RulesRecord>) {
        let old = self.records.remove(&guest);
        for (record, add) in [(&old, false), (&new, true)] {
            let restarts = record.as_ref().is_some_and(|it| !it.rules.restart.is_never());
            shift(&mut self.restarting, restarts.into(), add);
            if let Some(notice) = record.as_ref().and_then(|it| it.rules.notice) {
                toggle(&mut self.notices, (notice.0, guest), add);
            }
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

impl View {
    /// Rules without a guest are trimmed in time. Follows a write of either.
    pub(super) fn index_rules(&mut self, id: GuestId, now: Instant, events: &mut Vec<Event>) {
        let entry = (self.revision_of(&Key::Rules(id)), Key::Rules(id));
        let has_guest = self.guests.get(&id).is_some_and(|guest| guest.life != Life::Deleted);
        if has_guest || self.rules.record(id).is_none() {
            self.finished.remove(&entry);
        } else {
            self.finished.entry(entry).or_insert(now);
            events.push(Event::Finished);
        }
    }
}
