//! Limits on the calls being served at once. Each kind has its own, so a flood of one cannot keep
//! out another, and hosts' calls, which end blackouts, have none.

use stillpoint_api::{Code, Problem, Result};
use tokio::sync::{Semaphore, SemaphorePermit};

const COMMANDS: usize = 32_768;
const OTHERS: usize = 4096;

/// A list can hold the whole fleet, so few are built at once. The rest wait, as `OTHERS`.
const LISTS: usize = 4;

pub struct Admission {
    commands: Semaphore,
    others: Semaphore,
    lists: Semaphore,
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
            commands: Semaphore::new(COMMANDS),
            others: Semaphore::new(OTHERS),
            lists: Semaphore::new(LISTS),
        }
    }

    pub fn command(&self) -> Result<SemaphorePermit<'_>> {
        admit(&self.commands, "commands")
    }

    pub fn other(&self) -> Result<SemaphorePermit<'_>> {
        admit(&self.others, "calls")
    }

    pub async fn list(&self) -> Option<SemaphorePermit<'_>> {
        self.lists.acquire().await.ok()
    }
}
