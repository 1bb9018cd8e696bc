//! `snapshot`.

mod output;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Subcommand;
use futures_util::StreamExt;
use stillpoint_api::{GuestState, Snapshot, variant};
use stillpoint_http::{Client, Deleted, Restore, SnapshotList};
use stillpoint_machine::snapshot::Verifier;

use self::output::{Output, is_stdout};
use super::guest::describe::created;
use super::waiting::{start, unless_interrupted};
use super::{Narrowing, Repeatable, Session};
use crate::terminal::{Progress, Table, Tame, bytes};

#[derive(Subcommand)]
pub enum Command {
    /// List snapshots
    List(Narrowing),
    /// Show a snapshot
    Show { id: String },
    /// Copy a snapshot's file to this machine
    Fetch {
        id: String,
        /// Where to put it, or `-` for standard output. A file appears only when it is verified and on disk
        #[arg(long, short, value_name = "FILE")]
        output: PathBuf,
    },
    /// Start a new guest from a snapshot, on the host that keeps it
    Restore {
        id: String,
        /// The new guest's name
        #[arg(long)]
        name: String,
        /// running, paused or suspended [default: running]
        #[arg(long, value_parser = variant::<GuestState>)]
        state: Option<GuestState>,
        #[command(flatten)]
        repeatable: Repeatable,
    },
    /// Delete a snapshot's file
    Delete { id: String },
}

impl Command {
    pub async fn run(self, session: &Session) -> Result<()> {
        let client = &session.client;
        match self {
            Self::List(narrowing) => {
                let page = client.snapshots(narrowing.into()).await?;
                session.show_list::<SnapshotList, _>(
                    page,
                    "ID GUEST SIZE CHECKSUM",
                    |table, it| {
                        table.row(&[&it.id, &it.guest, &bytes(it.file_bytes), &it.checksum]);
                    },
                );
            }
            Self::Show { id } => session.show(&client.snapshot(&id).await?, describe),
            Self::Fetch { id, output } => {
                let snapshot = client.snapshot(&id).await?;
                unless_interrupted(fetch(client, &snapshot, &output), "Nothing goes on.")
                    .await
                    .with_context(|| format!("{} was not written", output.display()))?;
                if !is_stdout(&output) {
                    let size = bytes(snapshot.file_bytes);
                    session.show(&snapshot, |_| format!("wrote {size} to {}", output.display()));
                }
            }
            Self::Restore { id, name, state, repeatable: Repeatable { request_id } } => {
                let restore = Restore { name, state, request_id };
                session.show(&start("guest", client.restore(&id, restore)).await?, created);
            }
            Self::Delete { id } => {
                client.delete_snapshot(&id).await?;
                session
                    .show(&Deleted { deleted: id }, |it| format!("deleted {}", Tame(&it.deleted)));
            }
        }
        Ok(())
    }
}

async fn fetch(client: &Client, snapshot: &Snapshot, path: &Path) -> Result<()> {
    let (mut output, mut verifier) = (Output::open(path).await?, Verifier::default());
    let mut chunks = client.snapshot_file(&snapshot.id).await?;
    let (mut bar, mut left) = (Progress::new(), snapshot.file_bytes);
    while let Some(chunk) = chunks.next().await {
        let chunk = match chunk {
            Ok(chunk) => chunk,
            // A host breaks off a file that it finds damaged, and says so when it is asked again.
            Err(broken) => {
                let cause = client.snapshot_file(&snapshot.id).await.err();
                return Err(cause.unwrap_or(broken).into());
            }
        };
        verifier.add(&chunk)?;
        output.write(&chunk).await?;
        left = left.saturating_sub(chunk.len() as u64);
        bar.show(snapshot.file_bytes - left, left, &format!("{} to fetch", bytes(left)));
    }
    verifier.finish()?;
    Ok(output.finish().await?)
}

pub fn describe(snapshot: &Snapshot) -> Table {
    let mut table = Table::default();
    table
        .row(&[&"id", &snapshot.id])
        .row(&[&"guest", &snapshot.guest])
        .row(&[&"epoch", &snapshot.epoch])
        .row(&[&"checksum", &snapshot.checksum])
        .row(&[&"size", &bytes(snapshot.file_bytes)])
        .row(&[&"file", &format!("{}:{}", snapshot.host, snapshot.path)]);
    table
}
