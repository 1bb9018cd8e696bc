//! The guests of which this host knows anything, so that a controller need not ask about each.

use stillpoint_api::Result;
use stillpoint_protocol::Acquaintances;

use crate::Host;

impl Host {
    /// Reads what [`traces_of`](Self::traces_of) reads, in the same order. A guest with a pass is
    /// listed too, since only a question about that guest voids it.
    pub(crate) async fn list_acquaintances(&self) -> Result<Acquaintances> {
        let mut known = Acquaintances::default();
        {
            let registry = self.registry.lock();
            for copy in registry.reports() {
                known.ids.insert(copy.guest.id);
                known.names.insert(copy.guest.name);
            }
            known.ids.extend(registry.passes.guests());
            known.ids.extend(registry.notes.witnessed.guests());
            known.ids.extend(registry.notes.departed.newest_first().map(|(id, _)| *id));
        }
        known.ids.extend(self.guests_with_traces());
        known.ids.extend(self.snapshots.guests_with_rescues().await?);
        known.ids.extend(self.guests_with_kept_stops()?);
        Ok(known)
    }
}
