//! Keeps the withdrawals that this daemon owes for the next one, each in a file.
//!
//! The file is on the disk, since its guest may outlive this machine by moving. A second one is in
//! memory, in case the disk fails.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use stillpoint_handoff::GuestId;
use stillpoint_runstate::{DeliveryId, Request};
use tokio::time::sleep;
use tracing::warn;

use crate::Host;

const SUFFIX: &str = ".withdrawal";
const MAX_BYTES: usize = 64 << 10;
const READ_AGAIN_AFTER: Duration = Duration::from_secs(2);

fn file_of(guest: GuestId, delivery: DeliveryId) -> String {
    format!("{guest}.{delivery}{SUFFIX}")
}

fn guest_in(file: &str) -> Option<GuestId> {
    file.strip_suffix(SUFFIX)?.split_once('.')?.0.parse().ok()
}

impl Host {
    pub(crate) async fn write_withdrawal(
        &self,
        guest: GuestId,
        request: &Request,
    ) -> io::Result<()> {
        let file = file_of(guest, request.delivery);
        let _ = self.runtime_files.write(&file, request);
        self.disk.write(&file, serde_json::to_vec(request)?).await
    }

    /// One that the disk never took is not erased later.
    pub(crate) fn note_withdrawn(&self, guest: GuestId, delivery: DeliveryId) {
        self.runtime_files.remove(&file_of(guest, delivery));
    }

    pub(crate) async fn remove_withdrawal(
        &self,
        guest: GuestId,
        delivery: DeliveryId,
    ) -> io::Result<()> {
        self.note_withdrawn(guest, delivery);
        match self.disk.remove(&file_of(guest, delivery)).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        }
    }

    /// Takes up what the last daemon still owed.
    pub(crate) async fn resume_withdrawals(self: Arc<Self>) {
        for file in self.runtime_files.names() {
            if let Some(guest) = guest_in(&file)
                && let Some(request) = self.runtime_files.read(&file)
            {
                self.courier.take_up(&self, guest, request);
            }
        }
        let Err(error) = self.read_withdrawals().await else { return };
        warn!(%error, "cannot read the withdrawals on the disk, and keeps trying");
        while self.read_withdrawals().await.is_err() {
            sleep(READ_AGAIN_AFTER).await;
        }
    }

    async fn read_withdrawals(self: &Arc<Self>) -> io::Result<()> {
        let mut outcome = Ok(());
        for (file, _) in self.disk.list().await? {
            let Some(guest) = guest_in(&file) else { continue };
            match self
                .disk
                .read(&file, 0, MAX_BYTES)
                .await
                .map(|json| serde_json::from_slice(&json))
            {
                Ok(Ok(request)) => self.courier.take_up(self, guest, request),
                Ok(Err(error)) => warn!(file, %error, "ignoring a damaged withdrawal"),
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }
}
