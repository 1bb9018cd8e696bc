//! The ends of patches' output. Only the latest are kept, and failures are not pushed out by successes.

use std::collections::{BTreeMap, BTreeSet};

use stillpoint_api::PatchLog;
use stillpoint_ledger::Revision;

use crate::key::{Key, hash};
use crate::records::DrainId;
use crate::store::Edit;

/// Of patches that failed, and that succeeded.
const KEPT: [usize; 2] = [1024, 4096];

/// Each write drops two of so many of the oldest. If all dropped the oldest, they would all conflict.
const OLDEST: u64 = 256;

type Name = (DrainId, String);

#[derive(Default)]
pub struct PatchLogs {
    all: BTreeMap<Name, (Revision, PatchLog)>,
    by_age: [BTreeSet<(Revision, Name)>; 2],
}

impl PatchLogs {
    pub fn get(&self, id: DrainId, host: &str) -> Option<&PatchLog> {
        self.all.get(&(id, host.into())).map(|(_, log)| log)
    }

    pub(crate) fn set(&mut self, name: Name, log: Option<PatchLog>, revision: Revision) {
        if let Some((revision, old)) = self.all.remove(&name) {
            self.by_age[usize::from(old.ok)].remove(&(revision, name.clone()));
        }
        if let Some(log) = log {
            self.by_age[usize::from(log.ok)].insert((revision, name.clone()));
            self.all.insert(name, (revision, log));
        }
    }
}

/// The first word on a patch stays.
pub fn store(edit: &mut Edit, id: DrainId, host: &str, log: &PatchLog) {
    let logs = &edit.view.patch_logs;
    if logs.get(id, host).is_some_and(|old| old.patch_number >= log.patch_number) {
        return;
    }
    let alike = &logs.by_age[usize::from(log.ok)];
    if alike.len() >= KEPT[usize::from(log.ok)] + OLDEST as usize {
        let dropped = alike.iter().skip((hash(host) % (OLDEST - 1)) as usize).take(2);
        dropped.for_each(|(_, (id, host))| edit.delete(Key::PatchLog(*id, host.clone())));
    }
    edit.put(Key::PatchLog(id, host.into()), log);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::view::View;

    #[test]
    fn only_the_latest_logs_stay_and_successes_push_out_no_failure() {
        let (mut view, claims, id) = (View::default(), Default::default(), DrainId(1));
        for number in 0..6000 {
            let log = PatchLog { text: String::new(), ok: number > 0, patch_number: 1 };
            let mut edit = Edit::new(&view, &claims);
            store(&mut edit, id, &format!("host-{number}"), &log);
            for (key, value) in edit.transaction().writes {
                let Some(Key::PatchLog(id, host)) = Key::parse(&key) else { panic!("{key}") };
                view.patch_logs.set((id, host), value.map(|_| log.clone()), number);
            }
        }
        let has = |number| view.patch_logs.get(id, &format!("host-{number}")).is_some();
        assert!(has(0) && (6000 - KEPT[1]..6000).all(has));
        assert!(view.patch_logs.all.len() <= 1 + KEPT[1] + OLDEST as usize);
    }
}
