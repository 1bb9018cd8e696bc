//! The verbs of `host` that call a cluster. Without a verb, `host` is the daemon.

use anyhow::Result;
use clap::Subcommand;
use stillpoint_api::{Host, Limit, Rate};
use stillpoint_http::{Certification, HostList};

use super::{Narrowing, Session};
use crate::terminal::{Table, Tame, bytes, note, word};

#[derive(Subcommand)]
pub enum Command {
    /// List the cluster's hosts
    List(Narrowing),
    /// Keep new guests off a host
    Cordon { host: String },
    /// Let a host take guests again
    Uncordon { host: String },
    /// Declare a dead host dead for good. Its guests are lost, and it can never come back
    Retire { host: String },
    /// Shut out whoever has a host's key. Its guests run on, out of reach until `join --replace`
    Revoke { host: String },
}

impl Command {
    pub async fn run(self, session: &Session) -> Result<()> {
        let client = &session.client;
        let (host, now) = match self {
            Self::List(narrowing) => {
                let page = client.hosts(narrowing.into()).await?;
                let headings = "NAME STATE GUESTS USED RESERVED MEMORY LINK LABELS";
                session.show_list::<HostList, _>(page, headings, add_row);
                return Ok(());
            }
            Self::Cordon { host } => (client.cordon(&host).await?, "is cordoned"),
            Self::Uncordon { host } => (client.uncordon(&host).await?, "takes guests again"),
            Self::Retire { host } => (client.retire(&host).await?, "is retired"),
            Self::Revoke { host } => {
                let Certification { generation, .. } = client.certification(&host).await?;
                let revoked = client.revoke_host(&host, generation).await?;
                session.show(&revoked, |it| format!("{} is shut out", Tame(&it.host)));
                note(
                    "To let it back in: `stillpoint invite`, and on it `stillpoint join --replace`",
                );
                return Ok(());
            }
        };
        session.show(&host, |host| format!("{} {now}", Tame(&host.name)));
        Ok(())
    }
}

fn add_row(table: &mut Table, host: &Host) {
    let labels: Vec<_> = host.labels.iter().map(|(key, value)| format!("{key}={value}")).collect();
    let standing = match (host.cordoned, host.safe_to_reboot) {
        (_, true) => ", cordoned, safe to reboot",
        (true, false) => ", cordoned",
        (false, false) => "",
    };
    table.row(&[
        &host.name,
        &(word(&host.state) + standing),
        &host.guests,
        &bytes(host.used_bytes),
        &bytes(host.reserved_bytes),
        &bytes(host.memory_bytes),
        &Limit(host.link_bytes_s.map(Rate)),
        &super::or_dash((!labels.is_empty()).then(|| labels.join(","))),
    ]);
}
