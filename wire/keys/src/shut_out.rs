//! A host that finds itself left out of a rotation stops taking the tokens of its keys.

use std::sync::Arc;
use std::time::Duration;

use stillpoint_api::{Bearer, Problem, Result};
use stillpoint_os::{off_thread, read_if_present};
use stillpoint_transport::pki::{Standing, fingerprint, write_private};

use crate::{Keeper, failed};

const FILE: &str = "shut-out";
const RETRY_AFTER: Duration = Duration::from_secs(10);

impl Keeper {
    pub fn check_key_of(&self, bearer: &Bearer) -> Result<()> {
        let standing = *self.credentials.standing().borrow();
        let verdict = || bearer.check_key(self.show().certified_by + 1);
        match standing {
            Standing::Good => Ok(()),
            Standing::Unconfirmed => verdict().map_err(|_| {
                Problem::unsent(
                    "the token's key may have been dropped while this host was down, and no \
                     controller has answered it yet; use a token of the new keys",
                )
            }),
            Standing::InDoubt => verdict().map_err(|_| {
                Problem::unsent(
                    "this host seems to have missed a rotation that dropped the token's key; join \
                     it again with --replace",
                )
            }),
            Standing::Dropped => verdict(),
        }
    }

    /// It names the certificate, so that a new one voids it.
    fn note_of(&self, standing: Standing) -> String {
        let word = match standing {
            Standing::Good | Standing::Unconfirmed => "good",
            Standing::InDoubt => "in-doubt",
            Standing::Dropped => "dropped",
        };
        format!("{word} {}\n", fingerprint(self.credentials.certificate_pem().as_bytes()))
    }

    pub(crate) fn recall_standing(&self) -> Result<()> {
        let own = self.show();
        if own.stage.signs_tokens > own.certified_by {
            self.credentials.note_standing(Standing::Unconfirmed);
        }
        let stored = read_if_present(&self.dir.join(FILE)).map_err(failed)?;
        for standing in [Standing::InDoubt, Standing::Dropped] {
            if stored == Some(self.note_of(standing)) {
                self.credentials.note_standing(standing);
            }
        }
        Ok(())
    }

    fn store_standing(&self) -> Result<()> {
        let standing = *self.credentials.standing().borrow();
        if standing == Standing::Good && !self.dir.join(FILE).exists() {
            return Ok(());
        }
        write_private(&self.dir, FILE, self.note_of(standing)).map_err(failed)
    }

    /// A restart in an outage of the controllers must not bring the tokens back.
    pub(crate) async fn keep_standing(self: Arc<Self>) {
        let mut changes = self.credentials.standing();
        if *changes.borrow() >= Standing::InDoubt {
            changes.mark_changed();
        }
        while changes.changed().await.is_ok() {
            if *changes.borrow_and_update() >= Standing::InDoubt {
                tracing::warn!("a rotation has left this host out; join it again with --replace");
            }
            let keeper = self.clone();
            if let Err(problem) = off_thread(move || keeper.store_standing()).await {
                tracing::warn!(%problem, "could not note whether this host's keys were dropped");
                tokio::time::sleep(RETRY_AFTER).await;
                changes.mark_changed();
            }
        }
    }
}
