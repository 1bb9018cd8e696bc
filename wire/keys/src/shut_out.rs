//! A host takes no token whose key a rotation may have dropped behind its back.
//!
//! Only the ledger ends such a doubt. A controller that admits the host may have been left out too.

use std::sync::Arc;
use std::time::Duration;

use stillpoint_api::{Bearer, Problem, Result};
use stillpoint_os::{off_thread, read_if_present};
use stillpoint_protocol::KeyJudge;
use stillpoint_transport::pki::{Standing, fingerprint, write_private};

use crate::{Keeper, failed};

const FILE: &str = "shut-out";
const RETRY_AFTER: Duration = Duration::from_secs(10);

impl KeyJudge for Keeper {
    fn check_key_of(&self, bearer: &Bearer) -> Result<()> {
        let (standing, own) = (*self.credentials.standing().borrow(), self.show());
        if standing == Standing::Dropped {
            bearer.check_key(own.certified_by + 1)?;
        }
        let sure_from = match standing {
            // The drop is recorded before that step, and its announcement may have been lost.
            Standing::Good => own.stage.signs_certificates,
            Standing::Unconfirmed => own.stage.signs_tokens,
            // It would hear of no further rotation, and of no revocation.
            Standing::InDoubt | Standing::Dropped => {
                return Err(Problem::unsent(
                    "a rotation of the keys seems to have left this host out, so it can judge no \
                     token; join it again with --replace",
                ));
            }
        };
        bearer.check_key(sure_from).map_err(|_| {
            Problem::unsent(
                "a rotation may have dropped the token's key without this host; use a token of \
                 the new keys",
            )
        })
    }

    fn note_ledgers_word(&self) {
        self.credentials.note_standing(Standing::Good);
    }
}

impl Keeper {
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
        if self.show().stage.sets.len() > 1 {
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
