//! Lets a reinstalled machine take a retired name.

use stillpoint_api::{Problem, Result};

use super::mark;
use crate::Controller;
use crate::key::Key;
use crate::record::Subject;
use crate::records::HostRecord;

impl Controller {
    /// The retired machine's certificates must have been revoked, for nothing else keeps it out.
    pub(crate) async fn reinstate_host(&self, name: &str) -> Result<()> {
        self.caught_up().await?;
        let write = self.store.transact(|edit| {
            let host = self.host_named(edit.view, name)?;
            if !host.mark.retired {
                return Ok(());
            }
            // A new machine could not answer for them.
            if !host.guests.is_empty() {
                return Err(Problem::unsent(format!("{name}'s guests are still being given up")));
            }
            mark::amend(edit, host, self.wall_ms(), |mark| {
                mark.reinstate();
                // In format 1, retiring made a cordon. Those that have an owner stay.
                let ownerless = mark.cordons.iter().filter(|cordon| cordon.owner.is_none());
                mark.end(&ownerless.map(|cordon| cordon.id).collect::<Vec<_>>(), host.emptied());
            });
            if let Some(old) = &host.record {
                let record = HostRecord {
                    silent: true,
                    was_retired: true,
                    rivals: Vec::new(),
                    ..old.record.clone()
                };
                edit.put(Key::Host(name.to_owned()), &record);
            }
            Ok(())
        });
        write.await?;
        tracing::warn!(host = name, "a new machine takes the retired name");
        self.entrust(Subject::Host(name.into())).await?;
        Ok(())
    }
}
