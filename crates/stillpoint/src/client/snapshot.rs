//! `snapshot`.

use anyhow::Result;
use clap::Subcommand;
use stillpoint_api::Snapshot;
use stillpoint_http::{Deleted, SnapshotList};

use super::{Narrowing, Session};
use crate::terminal::{Table, Tame, bytes};

#[derive(Subcommand)]
pub enum Command {
    /// List snapshots
    List(Narrowing),
    /// Show a snapshot
    Show { id: String },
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
            Self::Delete { id } => {
                client.delete_snapshot(&id).await?;
                session
                    .show(&Deleted { deleted: id }, |it| format!("deleted {}", Tame(&it.deleted)));
            }
        }
        Ok(())
    }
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
