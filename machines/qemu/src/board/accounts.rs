//! What a source knows of the writes to its disks.

use stillpoint_handoff::disks::Debt;

use super::backlog::Backlog;
use crate::files::blocks::Blocks;

/// With this, the places of a terabyte take half a megabyte at most.
pub const COARSENESS: u64 = 64;

/// What outlives an attempt, so that the next sends only what has changed.
#[derive(Default)]
pub struct Accounts {
    pub disks: Vec<Account>,
    /// The destination has flushed since it was last told to empty its files.
    pub has_receipt: bool,
    /// They end with QEMU's bitmaps.
    pub checkpoints: crate::board::checkpoints::Checkpoints,
}

#[derive(Default)]
pub struct Account {
    pub debt: Debt<Blocks>,
    pub backlog: Backlog,
    /// Sent after the flush that was last asked for.
    pub since_flush: Blocks,
    /// Every place that any attempt has sent, coarsely: its offsets are divided by [`COARSENESS`].
    pub ever_sent: Blocks,
    /// Empty once its QEMU has ended.
    pub bitmap: String,
    /// Of the image and its bases, when its first bitmap began, unless the guest had run by then.
    pub stamp: Option<String>,
}

impl Accounts {
    /// QEMU has ended. A debt stays good if the guest has not run, and nothing has written its files.
    pub fn lose_bitmaps(&mut self, has_run: bool) {
        self.has_receipt &= !has_run;
        self.checkpoints = Default::default();
        self.disks.iter_mut().for_each(|account| account.bitmap.clear());
    }
}
