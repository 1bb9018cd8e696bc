//! A guest takes commands before the ledger knows that it has started. If it dies meanwhile, it must
//! count as lost, and not as never made: the repeat of its create would run without its stops.

use futures_util::future::join_all;
use stillpoint_api::Result;
use stillpoint_handoff::GuestId;
use stillpoint_state::guests::life::Evidence;
use stillpoint_state::records::Life;
use tokio::time::Instant;

use super::DOUBLE_CHECK;
use super::create::note_start;
use crate::Controller;

impl Controller {
    /// Comes before an audit drops the creates that it has barred. The next finds these guests gone.
    pub(crate) async fn note_unrecorded_starts(&self, evidence: &Evidence<'_>) -> Result<()> {
        let Evidence { host, inventory, barred, .. } = *evidence;
        let has_run = |id: GuestId| async move {
            let has_died = inventory.dead.iter().any(|(dead, _)| dead.id == id);
            let is_copied = async {
                self.ask_keepers(id, host, DOUBLE_CHECK).await.copies().newest().is_some()
            };
            (has_died || is_copied.await).then_some(id)
        };
        let mut absent = barred.to_vec();
        absent.retain(|id| {
            inventory.copies.iter().all(|it| it.guest.id != *id) && !inventory.deleted.contains(id)
        });
        for id in join_all(absent.into_iter().map(has_run)).await.into_iter().flatten() {
            let noted = self.store.transact(|edit| {
                let view = edit.view;
                if let Some(guest) = view.guests.get(&id).filter(|it| it.life == Life::Starting)
                    && !view.has_grave(id)
                    && !view.was_deleted(id, guest.generation)
                {
                    note_start(edit, guest, Instant::now());
                }
                Ok(())
            });
            noted.await?;
        }
        Ok(())
    }
}
