//! Notices that another program has written a VM's shared images in a switch-over.
//!
//! It is for the moves in which no [lock](crate::files::image_locks) bars that. The guest's memory no longer
//! goes with its disks then, so it is held.

use std::sync::Arc;

use crate::board::{Shared, Unguarded};
use crate::files::editions::Edition;

impl Unguarded {
    pub fn editions(&self) -> Vec<Edition> {
        self.editions.clone()
    }
}

/// It waits for their storage.
fn editions(shared: &Shared) -> Option<Vec<Edition>> {
    let writable = shared.files.lock().writable.clone();
    writable.editions().ok()
}

/// For the runner, once QEMU has ended its stream.
pub fn note_departure(shared: &Shared) {
    let left = editions(shared).map(|editions| Unguarded { editions, is_source: true });
    shared.board.lock().unguarded = left;
}

/// A source of an earlier release has `sent` none, so the runner looks for itself.
pub fn note_arrival(shared: &Arc<Shared>, sent: Option<Vec<Edition>>) {
    let note = |shared: &Shared, found: Option<Vec<Edition>>| {
        shared.board.lock().unguarded =
            found.map(|editions| Unguarded { editions, is_source: false });
    };
    if sent.is_some() {
        return note(shared, sent);
    }
    let own = shared.clone();
    shared.errands.post(move |_| {
        if !own.signals.wish.lock().has_right {
            note(&own, editions(&own));
        }
        Ok(())
    });
}

/// For the runner, before each try to take the disks. It says so only once.
pub fn have_been_written(shared: &Shared) -> bool {
    let Some(left) = shared.board.lock().unguarded.clone() else { return false };
    // QEMU writes to an image with bitmaps as it takes it, which a source's does unasked.
    let is_undated = shared.files.lock().writable.is_undated;
    let are_written = !(is_undated && left.is_source)
        && editions(shared).is_some_and(|found| found != left.editions);
    shared.board.lock().unguarded.take_if(|_| are_written || is_undated);
    are_written
}
