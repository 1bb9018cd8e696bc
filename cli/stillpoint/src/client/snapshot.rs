//! `snapshot`.

mod output;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Subcommand;
use futures_util::StreamExt;
use stillpoint_api::{GuestState, NewSnapshot, Page, Snapshot, Span, Unlisted, variant};
use stillpoint_http::{Client, Deleted, Restore, Resume, new_request_id};
use stillpoint_machine::snapshot::Verifier;

use self::output::{Output, is_stdout};
use super::guest::describe::show_created;
use super::waiting::{start, unless_interrupted};
use super::{Narrowing, Repeatable, Session};
use crate::terminal::{Progress, Table, Tame, bytes, note};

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
                let list = client.snapshots(narrowing.into()).await?;
                for Unlisted { host, detail } in &list.unlisted {
                    note(format!("Snapshots on {} may be missing: {}", Tame(host), Tame(detail)));
                }
                let page = Page {
                    items: list.items.clone(),
                    next: list.next.clone(),
                    awaited: Vec::new(),
                };
                session.show_page(
                    page,
                    |_| list,
                    "ID GUEST SIZE CHECKSUM KIND",
                    |table, it| {
                        let size = bytes(it.file_bytes);
                        table.row(&[&it.id, &it.guest, &size, &it.checksum, &kind(it)]);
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
                show_created(session, &start("guest", client.restore(&id, restore)).await?)?;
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

/// An interruption calls the snapshot off, so that the guest is not held for nobody.
pub async fn take(
    client: &Client,
    guest: &str,
    request_id: Option<String>,
    max_hold: Option<Span>,
) -> Result<Snapshot> {
    let request_id = Some(request_id.unwrap_or_else(new_request_id));
    let interruption = stillpoint_os::interrupted();
    tokio::select! {
        taken = client.take_snapshot(guest, NewSnapshot { max_hold, request_id: request_id.clone() }) => Ok(taken?),
        () = interruption => {
            let call_off = Resume { pause_request_id: request_id, ..Resume::default() };
            let ended = client.resume(guest, call_off).await;
            let is_late = ended.as_ref().is_err_and(|it| it.code == stillpoint_api::Code::TooLate);
            anyhow::ensure!(!is_late, "interrupted, too late to call the snapshot off");
            ended.context("interrupted, and the snapshot may go on")?;
            anyhow::bail!("interrupted. The snapshot was called off, unless it was done already.")
        }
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

fn kind(snapshot: &Snapshot) -> &'static str {
    if snapshot.last_copy { "last copy" } else { "snapshot" }
}

pub fn describe(snapshot: &Snapshot) -> Table {
    let mut table = Table::default();
    table
        .row(&[&"id", &snapshot.id])
        .row(&[&"guest", &snapshot.guest])
        .row(&[&"kind", &kind(snapshot)])
        .row(&[&"epoch", &snapshot.epoch])
        .row(&[&"checksum", &snapshot.checksum])
        .row(&[&"size", &bytes(snapshot.file_bytes)])
        .row(&[&"file", &format!("{}:{}", snapshot.host, snapshot.path)]);
    table
}
