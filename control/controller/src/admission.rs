//! Turns at the ledger and at the view. How many calls are served at once is the API server's
//! business, since it knows their kinds and tokens.

use std::time::Duration;

use stillpoint_api::{Code, Problem, Result};
use stillpoint_state::store::Edit;
use stillpoint_state::view::View;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::Controller;

/// Clients' transactions at the ledger at once. A handoff's commit queues behind no more than these,
/// and the planner's and the audits' own few.
const WRITES: usize = 256;
const WRITE_PATIENCE: Duration = Duration::from_secs(2);

pub struct Admission {
    writes: Semaphore,
    slices: Semaphore,
}

impl Admission {
    pub fn new() -> Self {
        Self { writes: Semaphore::new(WRITES), slices: Semaphore::new(1) }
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
