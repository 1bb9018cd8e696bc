//! A stopped VM's folder gets a later date when its host reboots or a start fails, but the VM has not
//! run. So a copy from before is as good as the folder, and may take that one's date.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stillpoint_handoff::disks::{DiskSet, Folder, Generation, Next, Step, Tenant};

use super::files::{Files, Hindrance, Known};
use crate::Host;
use crate::recent::Recent;

/// The VM did not run on these files between the two dates.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Rest {
    pub generation: Generation,
    pub from: Tenant,
    pub until: Tenant,
}

impl Rest {
    /// Joined to an earlier one that ended where this begins.
    pub(super) fn after(self, earlier: Option<Self>) -> Self {
        let goes_on = |it: &Self| (it.generation, it.until) == (self.generation, self.from);
        Self { from: earlier.filter(goes_on).map_or(self.from, |it| it.from), ..self }
    }

    pub(super) fn add_to(self, rests: &mut Recent<DiskSet, Self>, set: DiskSet) {
        rests.insert(set, self.after(rests.get(&set).copied()));
    }
}

impl Files {
    /// Until their present date.
    pub(super) fn rest_since(&self, from: Tenant) -> Option<Rest> {
        let known = self.known.lock();
        let generation = known.folder.as_ref()?.note()?.generation;
        Some(Rest { generation, from, until: known.label.tenants.of(from.guest)? })
    }
}

impl Host {
    /// Returns the date at which it ends.
    pub(super) fn note_rest(&self, files: &Files, from: Tenant) -> Option<Tenant> {
        let rest = files.rest_since(from)?;
        self.note(|notes| rest.add_to(&mut notes.disk_rests, files.set));
        Some(rest.until)
    }

    /// The guest may run in this generation, which a try that failed may have had too.
    pub(super) fn forget_rest_until(&self, set: DiskSet, tenant: Tenant) {
        if self.registry.lock().notes.disk_rests.get(&set).is_some_and(|it| it.until == tenant) {
            self.note(|notes| notes.disk_rests.remove(&set));
        }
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
