//! What a VM's supervisor leaves in the data folder, if the VM stops and no daemon sees that.

use serde::{Deserialize, Serialize};
use stillpoint_handoff::GuestId;
use stillpoint_runstate::Stops;

/// One [line](crate::lines) of JSON.
#[derive(Serialize, Deserialize)]
pub struct HaltNote {
    /// Of the copy that wrote it.
    pub generation: u64,
    /// Any copy of a later epoch outranks them.
    pub stops: Stops,
}

impl HaltNote {
    /// The file's name.
    pub fn file_of(guest: GuestId) -> String {
        format!("{guest}.halt")
    }

    /// Whose note or draft a file is.
    pub fn guest_of(file: &str) -> Option<GuestId> {
        file.split_once(".halt")?.0.parse().ok()
    }
}
