//! Repeats a call until somebody who knows has answered it.

use std::time::Duration;

use stillpoint_api::{Code, Problem, Result};
use tokio::time::{Instant, sleep_until};

const FIRST_WAIT: Duration = Duration::from_millis(20);
/// How long guests may stay out of reach after the last fault has healed.
const REACH_WITHIN: Duration = Duration::from_secs(20);
const LEAST_PATIENCE: Duration = Duration::from_secs(2);
const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// A guest that the lab made may be unknown for a while, as a ledger that forgot catches up.
pub fn may_pass(problem: &Problem) -> bool {
    problem.retryable || matches!(problem.code, Code::NotFound | Code::NotHere)
}

/// Makes at least one try, and none after `give_up`. A try is never cut short, so each is recorded.
pub async fn persist<T, F: Future<Output = Result<T>>>(
    give_up: impl Future<Output = ()>,
    mut call: impl FnMut() -> F,
) -> Result<T> {
    let mut give_up = std::pin::pin!(give_up);
    let mut wait = FIRST_WAIT;
    loop {
        let problem = match call().await {
            Err(problem) if may_pass(&problem) => problem,
            outcome => return outcome,
        };
        tokio::select! {
            biased;
            () = &mut give_up => return Err(problem),
            () = tokio::time::sleep(wait) => wait = LONGEST_WAIT.min(wait * 2),
        }
    }
}

pub async fn persist_for<T, F: Future<Output = Result<T>>>(
    patience: Duration,
    call: impl FnMut() -> F,
) -> Result<T> {
    persist(tokio::time::sleep(patience), call).await
}

/// One wait for all that follows a run's faults, so that a guest which is gone costs it only once.
#[derive(Clone, Copy)]
pub struct Grace(Instant);

impl Grace {
    pub fn begin() -> Self {
        Self(Instant::now() + REACH_WITHIN)
    }

    /// A call that is made late still gets a few tries.
    pub fn ends(self) -> impl Future<Output = ()> {
        sleep_until(self.0.max(Instant::now() + LEAST_PATIENCE))
    }
}
