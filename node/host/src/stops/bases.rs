//! What one neighbour or file has last been given of each busy guest's stops, so that it gets only changes.

use std::collections::BTreeMap;

use stillpoint_handoff::GuestId;
use stillpoint_protocol::StopsCopy;
use stillpoint_runstate::Stops;

#[derive(Default)]
pub struct Bases(BTreeMap<GuestId, Stops>);

impl Bases {
    /// Makes the copy a patch, if it can. What it was becomes the next one's base.
    pub fn shorten(&mut self, copy: &mut StopsCopy) {
        let short = self.0.remove(&copy.guest).and_then(|base| copy.stops.as_patch_of(&base));
        let whole = match short {
            Some(short) => std::mem::replace(&mut copy.stops, short),
            None => copy.stops.clone(),
        };
        if whole.is_large() {
            self.0.insert(copy.guest, whole);
        }
    }

    /// For when it may lack what it was given.
    pub fn clear(&mut self) {
        self.0.clear();
    }

    pub fn retain(&mut self, is_kept: impl Fn(GuestId) -> bool) {
        self.0.retain(|guest, _| is_kept(*guest));
    }
}
