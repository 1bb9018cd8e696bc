//! A stopped VM gets a new generation when its host reboots, but has not run. So a copy of its
//! folder from before is as good as the folder, and may take that one's date.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stillpoint_handoff::disks::{DiskSet, Folder, Generation, Next, Step, Tenant};

use super::files::{Files, Hindrance, Known};
use crate::Host;

/// The VM did not run on these files between the two dates.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Rest {
    pub generation: Generation,
    pub from: Tenant,
    pub until: Tenant,
}

impl Host {
    pub(super) fn note_rest(&self, set: DiskSet, mut rest: Rest) {
        self.note(|notes| {
            let goes_on = |it: &&Rest| (it.generation, it.until) == (rest.generation, rest.from);
            rest.from = notes.disk_rests.get(&set).filter(goes_on).map_or(rest.from, |it| it.from);
            notes.disk_rests.insert(set, rest);
        });
    }

    /// A copy that is from before a later run stays old, since that has a later date.
    pub(super) async fn catch_up_with_rest(&self, files: &Arc<Files>) -> Result<(), Hindrance> {
        let Some(rest) = self.registry.lock().notes.disk_rests.get(&files.set).copied() else {
            return Ok(());
        };
        let catch_up = |folder: &Folder, known: &mut Known| match folder.note() {
            Some(note)
                if note.generation == rest.generation
                    && known.label.tenants.pass_over(rest.from, rest.until) =>
            {
                Next::Do(Step::Write(note))
            }
            _ => Next::Proceed,
        };
        files.follow(catch_up).await
    }
}
