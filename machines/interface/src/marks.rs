//! Where a host keeps the marks of its handoffs.

use std::io;
use std::path::Path;

use stillpoint_handoff::MarkCell;

/// A mark in memory that outlives the daemon and the guest's process, and not the machine.
pub trait StoredMark: MarkCell {
    /// What the daemon stored beside it.
    fn label(&self) -> Vec<u8>;

    /// Fails unless the next daemon will find this label.
    fn relabel(&self, label: &[u8]) -> io::Result<()>;

    /// Where another process finds it.
    fn path(&self) -> &Path;

    /// Notes that the next daemon has nothing to do for it.
    fn finish(&self);

    fn is_finished(&self) -> bool;

    fn remove(&self);
}
