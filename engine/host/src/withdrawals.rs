//! Keeps the withdrawals that this daemon owes for the next one, each in a file.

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
        let mut file = self.disk.create(&file_of(guest, request.delivery)).await?;
        file.append(serde_json::to_vec(request)?).await?;
        file.commit().await
    }

    pub(crate) async fn remove_withdrawal(
        &self,
        guest: GuestId,
        delivery: DeliveryId,
    ) -> io::Result<()> {
        match self.disk.remove(&file_of(guest, delivery)).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        }
    }

    /// Takes up what the last daemon still owed.
    pub(crate) async fn resume_withdrawals(self: Arc<Self>) {
        while let Err(error) = self.read_withdrawals().await {
            warn!(%error, "could not read the withdrawals of the last daemon");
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
