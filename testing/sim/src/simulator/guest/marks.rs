//! A host's marks, which last as long as its machine has power.

use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use stillpoint_handoff::{Mark, MarkCell};
use stillpoint_machine::StoredMark;

pub struct SharedMark {
    label: Mutex<Vec<u8>>,
    mark: Mutex<Mark>,
    is_finished: AtomicBool,
    pub is_removed: AtomicBool,
}

impl SharedMark {
    pub fn new(label: &[u8], mark: Mark) -> Self {
        let (is_finished, is_removed) = Default::default();
        Self { label: label.to_vec().into(), mark: mark.into(), is_finished, is_removed }
    }
}

impl MarkCell for SharedMark {
    fn get(&self) -> Mark {
        *self.mark.lock()
    }

    fn replace(&self, old: Mark, new: Mark) -> bool {
        let mark = &mut *self.mark.lock();
        let is_old = *mark == old;
        *mark = if is_old { new } else { *mark };
        is_old
    }
}

impl StoredMark for SharedMark {
    fn label(&self) -> Vec<u8> {
        self.label.lock().clone()
    }

    fn relabel(&self, label: &[u8]) -> std::io::Result<()> {
        *self.label.lock() = label.into();
        Ok(())
    }

    fn path(&self) -> &Path {
        Path::new("")
    }

    fn finish(&self) {
        self.is_finished.store(true, Relaxed);
    }

    fn is_finished(&self) -> bool {
        self.is_finished.load(Relaxed)
    }

    fn remove(&self) {
        self.is_removed.store(true, Relaxed);
    }
}
