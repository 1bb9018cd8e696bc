//! `disk`.

use anyhow::Result;
use clap::Subcommand;
use stillpoint_api::{DiskList, DiskRemoval, Page, word};
use stillpoint_http::Deleted;

use super::{Narrowing, Session};
use crate::terminal::{Tame, bytes};

#[derive(Subcommand)]
pub enum Command {
    /// List each host's copies of VMs' local disks, leftovers included
    List(Narrowing),
    /// Remove a copy that is proven to be outdated
    Delete {
        id: String,
        /// Or one that no known VM has. If that VM was forgotten and not deleted, its data is lost
        #[arg(long)]
        orphaned: bool,
    },
}

impl Command {
    pub async fn run(self, session: &Session) -> Result<()> {
        match self {
            Self::List(narrowing) => {
                let list = session.client.disks(narrowing.into()).await?;
                let DiskList { disks: items, next, awaited } = list.clone();
                let (page, heading) = (Page { items, next, awaited }, "ID GUEST STATE DATA PATHS");
                session.show_page(
                    page,
                    |_| list,
                    heading,
                    |table, it| {
                        let (state, data) = (word(&it.state), bytes(it.data_bytes));
                        table.row(&[&it.id, &it.guest, &state, &data, &it.paths.join(",")]);
                    },
                );
            }
            Self::Delete { id, orphaned } => {
                session.client.delete_disks(&id, DiskRemoval { orphaned }).await?;
                session
                    .show(&Deleted { deleted: id }, |it| format!("deleted {}", Tame(&it.deleted)));
            }
        }
        Ok(())
    }
}
