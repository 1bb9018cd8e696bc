//! Limits on the calls being served at once. Each kind has its own, so a flood of one cannot keep
//! out another, and hosts' calls, which end blackouts, have none.

use std::time::Duration;

use stillpoint_api::{Code, Problem, Result};
use stillpoint_state::store::Edit;
use stillpoint_state::view::View;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use crate::Controller;

const COMMANDS: usize = 32_768;
const OTHERS: usize = 4096;

/// Clients' transactions at the ledger at once. A handoff's commit queues behind no more than these,
/// and the planner's and the audits' own few.
const WRITES: usize = 256;
const WRITE_PATIENCE: Duration = Duration::from_secs(2);

pub struct Admission {
    writes: Semaphore,
    commands: Semaphore,
    others: Semaphore,
    slices: Semaphore,
}

fn admit<'a>(limit: &'a Semaphore, what: &str) -> Result<SemaphorePermit<'a>> {
    let refusal = |_| {
        Problem::new(
            Code::Overloaded,
            format!("the controller is serving as many {what} as it can"),
        )
    };
    limit.try_acquire().map_err(refusal)
}

impl Admission {
    pub fn new() -> Self {
        Self {
            writes: Semaphore::new(WRITES),
            commands: Semaphore::new(COMMANDS),
            others: Semaphore::new(OTHERS),
            slices: Semaphore::new(1),
        }
    }

    pub fn command(&self) -> Result<SemaphorePermit<'_>> {
        admit(&self.commands, "commands")
    }

    pub fn other(&self) -> Result<SemaphorePermit<'_>> {
        admit(&self.others, "calls")
    }
}

impl Controller {
    /// Does one short piece of a long read. Readers take turns, each without a thread while it waits,
    /// and whoever else wants the view gets it between any two pieces.
    pub(crate) async fn read_slice<T>(&self, read: impl FnOnce(&View) -> T) -> T {
        let _turn = self.admission.slices.acquire().await;
        // The runtime prefers a task that was just woken, so readers that hand on their turns would
        // keep a thread from all others.
        tokio::task::yield_now().await;
        read(&self.store.view())
    }

    /// A transaction that begins what a client has asked for.
    pub(crate) async fn transact_for_client<T>(
        &self,
        build: impl FnMut(&mut Edit) -> Result<T>,
    ) -> Result<T> {
        let refusal =
            |_| Problem::new(Code::Overloaded, "too many calls are waiting for the ledger");
        let _turn =
            timeout(WRITE_PATIENCE, self.admission.writes.acquire()).await.map_err(refusal)?;
        self.store.transact(build).await
    }
}
