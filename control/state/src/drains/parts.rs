//! A long list of hosts is stored apart from its order, in parts that never change. That needs
//! format 3.
//!
//! The parts are written first, and the order requires them. Hosts carry them with the order, and
//! give them back after it. The view shows an order only once it has all its parts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::record::DrainRecord;
use crate::carried::index::Item;
use crate::key::Key;
use crate::records::{DrainId, Stamp};
use crate::store::Edit;
use crate::view::{Stored, View};

/// A shorter list stays in its order.
const INLINE_BYTES: usize = 32 << 10;
const PART_BYTES: usize = 256 << 10;

/// Room for 150,000 of the longest names. One transaction requires them all.
pub const MAX_PARTS: usize = 40;

/// Parts that have no order after so long are of a request that failed, or of a forgotten drain.
const ORPHANED_AFTER: Duration = Duration::from_secs(300);

pub struct Part {
    pub hosts: Vec<String>,
    pub(crate) item: Arc<Item>,
    pub(crate) since: Instant,
}

#[derive(Default)]
pub struct Parts {
    pub(crate) all: BTreeMap<(DrainId, u32), Part>,
    /// The orders that lack one.
    pub incomplete: BTreeMap<DrainId, Stored<DrainRecord>>,
}

/// Empty if the list is short.
pub fn split(hosts: &[String]) -> Vec<&[String]> {
    let longest = hosts.iter().map(|name| name.len() + r#""","#.len()).max().unwrap_or(0);
    match longest * hosts.len() > INLINE_BYTES {
        true => hosts.chunks(PART_BYTES / longest).collect(),
        false => Vec::new(),
    }
}

impl Parts {
    pub fn of(&self, id: DrainId) -> impl Iterator<Item = (u32, &Part)> {
        self.all.range((id, 0)..=(id, u32::MAX)).map(|((_, number), part)| (*number, part))
    }

    pub(crate) fn joined(&self, id: DrainId, parts: u32) -> Option<Vec<String>> {
        let own = || self.of(id).take(parts as usize);
        let is_whole = own().map(|(number, _)| number).eq(0..parts);
        is_whole.then(|| own().flat_map(|(_, part)| &part.hosts).cloned().collect())
    }
}

impl DrainRecord {
    /// As it is written.
    pub fn header(&self) -> Self {
        let whole = self.clone();
        if self.parts == 0 { whole } else { Self { hosts: Vec::new(), ..whole } }
    }
}

impl View {
    /// Also one that lacks parts.
    pub fn any_order(&self, id: DrainId) -> Option<&Stored<DrainRecord>> {
        self.drains.get(&id).or(self.parts.incomplete.get(&id))
    }
}

/// Writes a part that the ledger lacks, or else the order itself. True in that case.
pub fn write_next(edit: &mut Edit, id: DrainId, order: &DrainRecord) -> bool {
    for (number, hosts) in (0..order.parts).zip(split(&order.hosts)) {
        if edit.view.parts.all.get(&(id, number)).is_none_or(|part| part.hosts != hosts) {
            edit.require(Key::Drain(id));
            edit.put(Key::DrainPart(id, number), &hosts);
            return false;
        }
        edit.require(Key::DrainPart(id, number));
    }
    edit.put(Key::Drain(id), &order.header());
    true
}

/// Deletes parts that have no order, and orders whose parts have not come back within `keep`.
/// Returns when more is due, and the highest version of an order that it deletes.
pub fn trim(edit: &mut Edit, keep: Duration, now: Instant) -> (Option<Instant>, Stamp) {
    let (view, mut next, mut version) = (edit.view, None::<Instant>, 0);
    let mut is_due = |edit: &Edit, due: Instant| {
        next = Some(next.map_or(due, |next| next.min(due)));
        due <= now && !edit.is_full()
    };
    for (&(id, number), part) in &view.parts.all {
        if view.any_order(id).is_none() && is_due(edit, part.since + ORPHANED_AFTER) {
            edit.require(Key::Drain(id));
            edit.delete(Key::DrainPart(id, number));
        }
    }
    for (id, order) in &view.parts.incomplete {
        if is_due(edit, order.written + keep) {
            version = version.max(order.version);
            edit.delete(Key::Drain(*id));
        }
    }
    (next, version)
}
