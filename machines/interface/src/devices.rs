//! What the engine asks of a machine whose devices write to its memory, and whose log is the kernel's.

use std::time::Duration;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};

use crate::{PageNumber, Result};

/// A [`PageTracker`](crate::tracker::PageTracker) does the work of each call.
#[async_trait]
pub trait Devices: Send + Sync {
    /// While the guest runs, compares the pages that the log calls clean with what lanes have read.
    /// Any that differ turn up in [`take_dirty`](crate::Pages::take_dirty), which must be called
    /// meanwhile. Returns how many of them the log had missed. A repeat compares nothing.
    async fn check_log(&self) -> Result<u64>;

    /// About how long it takes to compare all memory, once the log has been checked.
    async fn time_to_compare(&self) -> Result<Duration>;

    /// Takes the place of `take_dirty` in a final pause, which may still be lifted. It saves the
    /// devices for [`seal`](crate::Machine::seal). It reads all memory unless the host `trusts_log`.
    /// If the pause has been lifted already, it is only a `take_dirty`.
    async fn take_last_dirty(&self, trusts_log: bool) -> Result<LastPages>;

    /// It answers for as long as the process lives, whatever became of the attempt.
    async fn findings(&self) -> Result<Findings>;

    /// How many pages of a sealed copy, or of one that has left, are not as lanes last read them.
    /// The destination arrived only because it had just what they read. Any daemon may ask, and
    /// again. It fails if the copy no longer has its memory or its hashes.
    async fn audit(&self) -> Result<u64>;
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LastPages {
    /// Ascending.
    pub pages: Vec<PageNumber>,
    /// All memory is compared before go, so no [`audit`](Devices::audit) need follow.
    pub is_compared: bool,
    /// How many of the pages the log had missed.
    pub missed: u64,
}

/// What comparisons have shown of a copy's log.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    /// The pages whose writes it has missed, in the latest attempt. They were sent anyway.
    pub missed: u64,
    /// [`LastPages::is_compared`] of the latest final pause.
    pub is_compared: bool,
}
