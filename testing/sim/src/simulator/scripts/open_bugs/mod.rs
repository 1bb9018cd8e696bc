//! The bugs in `docs/known-issues.md`. Each test asserts the right behaviour, and is marked as
//! expected to fail.

mod disks;
mod moves;
mod records;
mod reports;

use stillpoint_runstate::{Answer, Command};

use super::*;
use crate::simulator::operator::OWNER;

const C: &str = "h2";

impl Scene {
    /// Through that node's own API.
    async fn give(&self, node: &str, guest: &str, id: &str, command: Command) -> Result<Answer> {
        let (door, guest) = (self.node(node).guest_door()?, guest.to_owned());
        let call = GuestCall::Command(CommandCall::new(id, command));
        let served = door.life.spawn(async move { door.service.guest_call(&guest, call).await });
        let reply = served.await.unwrap()?;
        self.fleet.truth.note_reply(&reply);
        let GuestReply::Answer { answer, .. } = reply else { unreachable!("it is a command") };
        Ok(answer)
    }

    fn api(&self) -> Arc<dyn FleetService> {
        self.node(CONTROLLER).fleet_door().unwrap().service
    }

    async fn begin_to_drain(&self, host: &str) -> String {
        let order = NewDrain { hosts: vec![host.into()], ..NewDrain::default() };
        self.api().start_drain(order, OWNER).await.unwrap().id
    }
}

fn afresh() -> Recover {
    Recover { afresh: true, ..Recover::default() }
}
