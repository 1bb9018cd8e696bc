//! How many finished records are kept, and for how long.

use std::time::Duration;

use stillpoint_api::{Code, Problem, Result};

use crate::view::View;

/// Other migrations and deleted guests never do, or a repeat would act again.
pub const MAX_REMEMBERED: usize = 250_000;

/// Longer than any report is in transit, so that none can bring a deleted guest back.
pub const KEEP_AT_LEAST: Duration = Duration::from_secs(60);

impl View {
    /// Refuses a request whose repeats could not be told.
    pub fn check_can_remember(&self) -> Result<()> {
        if self.finished.len() < MAX_REMEMBERED {
            return Ok(());
        }
        let detail = format!(
            "the ledger remembers {MAX_REMEMBERED} finished migrations and deleted guests; \
             wait, or lower the controllers' keep_finished"
        );
        Err(Problem::new(Code::Overloaded, detail))
    }
}
