//! Boots no VM from a copy of its shared folder, or from a volume that has been rolled back.

use std::io;

use stillpoint_api::{Code, Problem, Result};

use super::{ImageFolder, VmFiles};
use crate::Host;

impl Host {
    /// Returns what is wrong with the folder. A sound one that has the VM's lock `may_age`.
    pub(super) async fn follow_age(
        &self,
        files: &dyn VmFiles,
        folder: &ImageFolder,
        may_age: bool,
    ) -> io::Result<Option<&'static str>> {
        if folder.is_local || !folder.is_written {
            return Ok(None);
        }
        // Before the folder is read, since another call may raise both meanwhile.
        let known = self.registry.lock().notes.folder_ages.clone();
        let (path, host) = (&folder.path, &self.config.name);
        let Some((key, count)) = files.age_of(path.clone(), host.clone()).await? else {
            return Ok(None);
        };
        let (least, is_accepted) = (known.get(&key).copied().unwrap_or(0), folder.is_accepted);
        if count.is_none() && !is_accepted {
            return Ok(Some("is a copy of the folder that VMs have run on"));
        } else if count < Some(least) && !is_accepted {
            return Ok(Some("is older than when the host last had a VM there"));
        } else if !(may_age && folder.has_lock || is_accepted) {
            return Ok(None);
        }
        match files.advance_age(folder, host.clone(), (key.clone(), least)).await {
            Ok(count) if count > least => self.note(|notes| {
                let count = count.max(notes.folder_ages.get(&key).copied().unwrap_or(0));
                notes.folder_ages.insert(key, count);
            }),
            Err(cause) if is_accepted => return Err(cause),
            // A full folder stays behind, which makes no current one look old.
            _ => {}
        }
        Ok(None)
    }

    pub(super) fn refuse_for_age(&self, folder: &ImageFolder, flaw: Option<&str>) -> Result<()> {
        let Some(flaw) = flaw else { return Ok(()) };
        let (path, word) = (&folder.path, self.word_of_acceptance());
        let detail = format!(
            "{} finds that {path} {flaw}, so it may lack writes; mount the right one, or if this is \
             it, make the file {path}/{word}",
            self.config.name
        );
        Err(Problem::new(Code::NoCapacity, detail))
    }
}
