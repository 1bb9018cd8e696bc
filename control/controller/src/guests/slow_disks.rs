//! Work that reads or writes a whole guest's file goes at the pace of a disk, which nobody knows.

use std::time::Duration;

use stillpoint_api::{Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::{Inventory, Peer, Role};
use tokio::time::{Instant, sleep, sleep_until};

use crate::Controller;

/// The budget of such a call. Clients wait for an hour.
pub const LONGEST_WORK: Duration = Duration::from_secs(55 * 60);
const ASK_EVERY: Duration = Duration::from_secs(2);
/// The answer of work that has just ended may be on its way, and a question may be lost.
const MAX_MISSES: u32 = 3;

#[derive(Clone, Copy)]
pub enum Work {
    Snapshot,
    Start(GuestId),
}

impl Work {
    fn shows_in(self, inventory: &Inventory) -> bool {
        match self {
            Self::Snapshot => inventory.unfinished_snapshots > 0,
            Self::Start(id) => inventory.copies.iter().any(|copy| {
                copy.guest.id == id && matches!(copy.role, Role::Starting | Role::Unknown)
            }),
        }
    }
}

impl Controller {
    /// Waits for `call` until it is `due`, and from then on while the host says that it is at work.
    pub(super) async fn while_at_work<T>(
        &self,
        host: &Peer,
        work: Work,
        due: Instant,
        call: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let idleness = async {
            sleep_until(due - ASK_EVERY * MAX_MISSES).await;
            let mut misses = 0;
            while misses < MAX_MISSES {
                let ask = self.host_client(host, ASK_EVERY).inventory(false, Vec::new(), None);
                let (inventory, ()) = tokio::join!(biased; ask, sleep(ASK_EVERY));
                misses = if inventory.is_ok_and(|it| work.shows_in(&it)) { 0 } else { misses + 1 };
            }
        };
        tokio::select! {
            biased;
            outcome = call => outcome,
            () = idleness => {
                Err(Problem::unreachable(format!("{} did not answer in time", host.address)))
            }
        }
    }
}
