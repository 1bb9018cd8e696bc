//! Where a host keeps the marks of its handoffs.

use std::path::Path;

use stillpoint_handoff::MarkCell;

/// A mark in memory that outlives the daemon and the guest's process, and not the machine.
pub trait StoredMark: MarkCell {
    /// What the daemon stored beside it.
    fn label(&self) -> &[u8];

    /// Where another process finds it.
    fn path(&self) -> &Path;

    /// Notes that the next daemon has nothing to do for it.
    fn finish(&self);

    fn is_finished(&self) -> bool;

    fn remove(&self);
}
