//! A data folder belongs to one host of one cluster.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stillpoint_api::Problem;
use stillpoint_host::Disk;
use stillpoint_os::read_if_present;
use stillpoint_protocol::Entropy;

use super::identity::digest;

const FILE: &str = "owner.json";

#[derive(Serialize, Deserialize)]
struct Owner {
    cluster: String,
    host: String,
    id: u64,
}

/// Refuses a folder that another host has used, and marks a new one. Returns what tells this folder
/// from any other, even from a copy of its files.
pub async fn claim_folder(
    folder: &Path,
    disk: &dyn Disk,
    cluster: &str,
    host: &str,
    entropy: &Entropy,
) -> Result<u64> {
    let path = folder.join(FILE);
    // A damaged mark is like a lost folder: the controllers still know whose guests run here.
    let found = read_if_present(&path)?.and_then(|text| serde_json::from_str::<Owner>(&text).ok());
    let owner = match found {
        Some(owner) if owner.host == host && owner.cluster == cluster => owner,
        Some(Owner { host: old, cluster: theirs, .. }) => {
            let whose = if theirs == cluster { "" } else { " of another cluster" };
            Err(Problem::invalid(format!(
                "{} is the folder of host {old}{whose}, whose guests may still run here; start \
                 the daemon as {old} and drain it, and then give {host} an empty folder",
                folder.display()
            )))?
        }
        None => {
            let owner = Owner { cluster: cluster.into(), host: host.into(), id: entropy.draw() };
            let written = async {
                let mut file = disk.create(FILE).await?;
                file.append(serde_json::to_vec(&owner)?).await?;
                file.commit().await
            };
            // A host with a full disk must still come up, to be drained.
            if let Err(error) = written.await {
                tracing::warn!(%error, "could not mark the data folder as this host's");
                return Ok(0);
            }
            owner
        }
    };
    Ok(digest(&format!("{} {}", owner.id, path.metadata()?.ino())))
}
