//! A controller's own copy of the revoked ids. It lies beside the key, since that outlives the ledger.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use anyhow::{Context, Result};
use stillpoint_controller::ControllerConfig;
use stillpoint_transport::pki::write_private;
use tokio::sync::watch;

const FILE: &str = "revoked";

pub fn keep_in(identity: &Path, config: ControllerConfig) -> Result<ControllerConfig> {
    let path = identity.join(FILE);
    let text = match fs::read_to_string(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => String::new(),
        read => read.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let revoked =
        text.lines().filter(|id| stillpoint_api::is_token_id(id)).map(Into::into).collect();
    let (latest, mut changes) = watch::channel(text);
    let identity = identity.to_owned();
    tokio::spawn(async move {
        while changes.changed().await.is_ok() {
            let (identity, text) = (identity.clone(), changes.borrow_and_update().clone());
            let write = tokio::task::spawn_blocking(move || write_private(&identity, FILE, text));
            if let Ok(Err(error)) = write.await {
                tracing::warn!(%error, "only the ledger and the hosts have the revocations");
            }
        }
    });
    let store = move |ids: &BTreeSet<String>| {
        latest.send_replace(ids.iter().flat_map(|id| [id, "\n"]).collect());
    };
    Ok(ControllerConfig { revoked, on_revocation: Some(Arc::new(store)), ..config })
}
