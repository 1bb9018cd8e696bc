//! `backup`.

mod folder;
mod restore;
mod take;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::Subcommand;
use serde_json::json;
use stillpoint_api::Problem;
use stillpoint_http::Deleted;
use tokio::time::{Instant, sleep};

use self::folder::Folder;
use super::{Session, or_dash};
use crate::terminal::{self, Table, Tame, bytes, local_time};

/// A host gives a backup up after a minute.
const OUTAGE: Duration = Duration::from_secs(45);
const TRY_EVERY: Duration = Duration::from_millis(500);

#[derive(Subcommand)]
pub enum Command {
    /// Copy a running VM's disks into a folder on this machine: all, or what has changed
    Take(take::Take),
    /// List the backups in a folder, oldest first
    List { folder: PathBuf },
    /// Read every file that a backup needs, and compare it with its digest
    Verify {
        folder: PathBuf,
        /// Which one [default: the latest]
        #[arg(long, value_name = "ID")]
        backup: Option<String>,
    },
    /// Put a backup's disks on a host, and create a VM on them
    Restore(Box<restore::Restore>),
    /// End a backup that is under way
    Cancel { guest: String, id: String },
}

impl Command {
    /// A folder is read without a cluster.
    pub async fn run(self, json: bool, session: impl FnOnce() -> Result<Session>) -> Result<()> {
        match self {
            Self::Take(take) => take.run(&session()?).await?,
            Self::Restore(restore) => restore.run(&session()?).await?,
            Self::List { folder } => {
                let folder = Folder::read(&folder)?;
                terminal::show(json, &json!({"backups": folder.records}), |_| describe(&folder));
                folder.check_is_readable()?;
            }
            Self::Verify { folder, backup } => {
                let folder = Folder::read(&folder)?;
                let chain = folder.chain(folder.choose(backup.as_deref())?)?;
                folder.open_verified(&chain)?;
                let ids = Vec::from_iter(chain.iter().map(|it| it.id.as_str()));
                terminal::show(json, &json!({"verified": ids}), |_| format!("{} is whole", ids[0]));
            }
            Self::Cancel { guest, id } => {
                session()?.client.end_backup(&guest, &id).await?;
                let ended = Deleted { deleted: id };
                terminal::show(json, &ended, |it| format!("ended {}", Tame(&it.deleted)));
            }
        }
        Ok(())
    }
}

fn describe(folder: &Folder) -> Table {
    let mut table = Table::default();
    table.row(&[&"ID", &"GUEST", &"TAKEN", &"SIZE", &"FROZEN", &"PARENT"]);
    for it in folder.records.iter().map(|record| &record.backup) {
        let size = bytes(it.disks.iter().map(|disk| disk.file_bytes).sum());
        let (frozen, parent) = (if it.frozen { "yes" } else { "no" }, or_dash(it.parent.as_ref()));
        table.row(&[&it.id, &it.guest, &local_time(it.taken_at), &size, &frozen, &parent]);
    }
    table
}

/// Repeats a call while a daemon restarts.
async fn patiently<T>(mut call: impl AsyncFnMut() -> Result<T, Problem>) -> Result<T, Problem> {
    let mut failed_at = None;
    loop {
        match call().await {
            Err(it)
                if it.retryable
                    && failed_at.get_or_insert_with(Instant::now).elapsed() < OUTAGE =>
            {
                sleep(TRY_EVERY).await;
            }
            outcome => return outcome,
        }
    }
}
