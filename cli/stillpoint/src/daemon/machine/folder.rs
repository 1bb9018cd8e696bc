//! A data folder belongs to one user, and to one host of one cluster.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::FutureExt;
use serde::{Deserialize, Serialize};
use stillpoint_api::Problem;
use stillpoint_host::FileDisk;
use stillpoint_os::{off_thread, read_if_present};
use stillpoint_protocol::Entropy;
use stillpoint_transport::pki::write_private;
use tokio::time::timeout;

use super::identity::digest;
use crate::daemon::user::{make_own_folder, note_user};

const FILE: &str = "owner.json";

/// How long a daemon waits for its disk before it starts without. Only the first of a boot
/// needs the folder's mark, and no guests wait for that one.
const PATIENCE_AT_A_RESTART: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
struct Owner {
    cluster: String,
    host: String,
    id: u64,
}

pub struct Folder {
    pub disk: Arc<FileDisk>,
    /// Tells this folder from any other, even from a copy of its files. 0 if the disk is sick.
    pub mark: u64,
    /// Fails if a disk that was too slow for the start turns out to have another's folder.
    pub late_claim: Pin<Box<dyn Future<Output = Result<u64>>>>,
}

/// Refuses another's folder. A host with a sick disk must still come up, to be drained.
pub async fn open_folder(
    path: PathBuf,
    cluster: String,
    host: String,
    is_restart: bool,
) -> Result<Folder> {
    let disk = Arc::new(FileDisk::new(&path)?);
    let closed = disk.clone();
    let mut claimed = Box::pin(off_thread(move || {
        let mark = claim(&path, &cluster, &host).or_else(|error| {
            if error.is::<Problem>() {
                return Err(error);
            }
            tracing::warn!(error = format!("{error:#}"), "could not mark the data folder");
            Ok(0)
        })?;
        closed.open();
        Ok(mark)
    }));
    Ok(
        match timeout(if is_restart { PATIENCE_AT_A_RESTART } else { PATIENCE }, &mut claimed).await
        {
            Ok(mark) => Folder { disk, mark: mark?, late_claim: std::future::pending().boxed() },
            Err(_) => {
                tracing::warn!("starting without the data folder, which does not answer");
                Folder { disk, mark: 0, late_claim: claimed }
            }
        },
    )
}

fn claim(folder: &Path, cluster: &str, host: &str) -> Result<u64> {
    make_own_folder(folder)?;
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
            let id = Entropy::from_os().draw();
            let owner = Owner { cluster: cluster.into(), host: host.into(), id };
            write_private(folder, FILE, serde_json::to_vec(&owner)?)?;
            owner
        }
    };
    note_user(folder);
    Ok(digest(&format!("{} {}", owner.id, path.metadata()?.ino())))
}
