//! The floor, below which ended drains leave the record without a stale copy bringing one back.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::Subject;
use crate::drains::record::DrainRecord;
use crate::key::Key;
use crate::records::{DrainId, Stamp};
use crate::store::Edit;

/// The ended drains that hosts carry. At either limit the floor rises to leave half.
const MAX_ENDED: usize = 1024;
const MAX_ENDED_BYTES: usize = 4 << 20;

/// Every drain that has a version up to this one has ended, or is `running`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Floor {
    pub version: Stamp,
    running: BTreeSet<DrainId>,
}

impl Floor {
    /// Whether it is an ended drain that hosts no longer carry.
    pub fn covers(&self, drain: &DrainRecord) -> bool {
        drain.ended.is_some() && drain.version <= self.version
    }

    /// Whether a copy that calls the drain running is out of date.
    pub fn has_ended(&self, id: DrainId, drain: &DrainRecord) -> bool {
        drain.ended.is_none() && drain.version <= self.version && !self.running.contains(&id)
    }
}

/// Raises the floor to `deleted`, the highest version of a drain that this edit deletes, and further
/// if hosts carry too many.
pub fn raise_floor(edit: &mut Edit, deleted: Stamp) {
    let view = edit.view;
    let parts = |id| view.parts.of(id).map(|(_, it)| it.item.entry.value.len()).sum::<usize>();
    let size = |id| Some(view.carried.get(&Subject::Drain(id))?.entry.value.len() + parts(id));
    let newest_first = view.ended_drains().rev();
    let carried: Vec<_> =
        newest_first.map_while(|(id, it)| Some((it.version, size(id)?))).collect();
    let first_beyond = |share: usize| {
        let mut bytes = 0;
        carried.iter().enumerate().find_map(|(newer, (version, size))| {
            bytes += size;
            (newer >= MAX_ENDED / share || bytes > MAX_ENDED_BYTES / share).then_some(*version)
        })
    };
    let version = first_beyond(1).and_then(|_| first_beyond(2)).unwrap_or(0).max(deleted);
    if version > view.carried.floor.version {
        let running = view.running_drains().filter(|(_, drain)| drain.stamp <= version);
        edit.put(Key::Floor, &Floor { version, running: running.map(|(id, _)| id).collect() });
    }
}
