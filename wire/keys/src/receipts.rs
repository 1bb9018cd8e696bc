//! The secret with which a host seals the receipts of pauses. A hold can outlast any certificate.

use stillpoint_api::Result;
use stillpoint_os::read_if_present;
use stillpoint_transport::pki::{Subject, write_private};

use crate::{Keeper, failed};

const FILE: &str = "receipts.key";

impl Keeper {
    /// Call it before anything renews the certificate.
    pub fn secret_for_receipts(&self) -> String {
        self.first_secret().unwrap_or_else(|error| {
            tracing::warn!(%error, "receipts may not outlast this host's present key");
            self.credentials.secret()
        })
    }

    /// The first since the host was last revoked, as a thief would know an earlier one.
    fn first_secret(&self) -> Result<String> {
        let owner = Subject::in_folder(&self.dir).map_err(failed)?.revocation_id();
        let stored = read_if_present(&self.dir.join(FILE)).map_err(failed)?.unwrap_or_default();
        if let Some((_, secret)) = stored.trim().split_once(' ').filter(|(of, _)| *of == owner) {
            return Ok(secret.into());
        }
        let secret = self.credentials.secret();
        write_private(&self.dir, FILE, format!("{owner} {secret}\n")).map_err(failed)?;
        Ok(secret)
    }
}
