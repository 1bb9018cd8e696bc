//! `guest maintenance`.

use anyhow::Result;
use clap::Args;
use stillpoint_api::{Code, Maintenance, Notice, Problem};

use crate::client::Session;
use crate::terminal::Table;

#[derive(Args)]
pub struct Command {
    /// The guest's name or id
    guest: String,
    /// Say that the guest is ready, so that the drain waits no longer
    #[arg(long)]
    ack: bool,
}

impl Command {
    pub async fn run(self, session: &Session) -> Result<()> {
        let mut shown = session.client.maintenance(&self.guest).await?;
        if self.ack {
            let none = || Problem::new(Code::NotReady, format!("{} has no notice", shown.guest));
            let notice = shown.notice.as_ref().ok_or_else(none)?;
            shown = session.client.acknowledge(&shown.guest_id, &notice.id).await?;
        }
        session.show(&shown, describe);
        Ok(())
    }
}

fn describe_notice(notice: &Notice) -> String {
    let action = if notice.shuts_down { "shut down" } else { "moved" };
    let when = match notice.left_s {
        left if left > 0.0 => format!("in {left:.0} s or later"),
        _ if notice.acknowledged => "at any time, as acknowledged".into(),
        _ => "at any time".into(),
    };
    format!("it is to be {action} {when}, for {}", notice.drain)
}

fn describe(it: &Maintenance) -> Table {
    let mut table = Table::default();
    table.row(&[&"guest", &it.guest]).row(&[&"host", &it.host]);
    table.row(&[&"notice", &it.notice.as_ref().map_or("none".into(), describe_notice)]);
    if let Some(rollout) = &it.shut_down_by {
        table.row(&[&"shut down", &format!("by the rollout {rollout}, which starts it again")]);
    }
    if it.locked {
        table.row(&[&"locked", &"it cannot be started until its host's turn has ended"]);
    }
    table
}
