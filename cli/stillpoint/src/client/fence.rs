//! `host fence` and `rack fence`.

use anyhow::Result;
use clap::Args;
use stillpoint_api::{FenceHost, FenceRack, HostState};

use super::{Repeatable, Session};
use crate::terminal::Tame;

#[derive(Args)]
pub struct Host {
    host: String,
    /// Only test its switch, and that the switch is this machine's
    #[arg(long)]
    check: bool,
    /// State that its machine is off, in place of its switch. If it is not, its guests will run twice
    #[arg(long, conflicts_with = "check")]
    powered_off: bool,
    #[command(flatten)]
    repeatable: Repeatable,
}

impl Host {
    pub async fn run(self, session: &Session) -> Result<()> {
        let Self { host, check, powered_off, repeatable: Repeatable { request_id } } = self;
        let host =
            session.client.fence(&host, FenceHost { check, powered_off, request_id }).await?;
        let now = match host.state {
            _ if check => "has a power switch that works, and is its own",
            HostState::Fenced => "is fenced",
            _ => "was fenced by this request, and is no longer known to be off",
        };
        session.show(&host, |host| format!("{} {now}", Tame(&host.name)));
        Ok(())
    }
}

#[derive(Args)]
pub struct Rack {
    /// The value of its hosts' label `rack`
    rack: String,
    /// State that each of its silent machines is off. If one is not, its guests will run twice
    #[arg(long, required = true)]
    powered_off: bool,
    #[command(flatten)]
    repeatable: Repeatable,
}

impl Rack {
    pub async fn run(self, session: &Session) -> Result<()> {
        let Self { rack, powered_off, repeatable: Repeatable { request_id } } = self;
        let rack = session.client.fence_rack(&rack, FenceRack { powered_off, request_id }).await?;
        session.show(&rack, |it| match it.fenced.as_slice() {
            [] => format!("no host of {} is fenced any longer", Tame(&it.rack)),
            hosts => format!("fenced: {}", Tame(hosts.join(", "))),
        });
        Ok(())
    }
}
