//! Passes calls on backups and images to hosts. The ledger knows nothing of either.

use std::time::Duration;

use stillpoint_api::{Backup, BackupCall, ImagePiece, LogEvent, Result, Uploaded};
use stillpoint_protocol::GuestFacts;
use stillpoint_state::events::cause_to_relay;
use tokio::time::Instant;

use crate::Controller;

const CALL_BUDGET: Duration = Duration::from_secs(10);
/// The last piece may have to be compared with a file that is there already.
const PIECE_BUDGET: Duration = Duration::from_secs(600);

impl Controller {
    pub(super) async fn call_backup(&self, guest: &GuestFacts, call: BackupCall) -> Result<Backup> {
        let (id, call) = (guest.id, &call);
        let ask = |peer, budget| async move {
            self.host_client(&peer, budget).backup(id, call.clone(), cause_to_relay()).await
        };
        let backup = self.follow(id, Instant::now() + CALL_BUDGET, ask).await?;
        if matches!(call, BackupCall::Begin(_)) {
            let event = LogEvent::new("backup_started").guest(&guest.name, id);
            self.log_in_background(event.host(&backup.host).subject(&backup.id));
        }
        Ok(backup)
    }

    pub(crate) async fn pass_piece_on(&self, host: &str, piece: ImagePiece) -> Result<Uploaded> {
        self.host_named(&self.store.view(), host)?;
        let store = async {
            self.host_client(&self.peer_named(host)?, PIECE_BUDGET).store_image(piece).await
        };
        self.unless_silent(host, PIECE_BUDGET, store).await
    }
}
