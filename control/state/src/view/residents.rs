//! One host's guests, by memory. They are few, so a sorted list takes half the room of a tree.

use std::ops::Deref;

use stillpoint_handoff::GuestId;

type Resident = (u64, GuestId);

#[derive(Debug, Default)]
pub struct Residents(Vec<Resident>);

impl Residents {
    pub(super) fn set(&mut self, guest: Resident, is_here: bool) {
        match (self.0.binary_search(&guest), is_here) {
            (Err(place), true) => self.0.insert(place, guest),
            (Ok(place), false) => _ = self.0.remove(place),
            _ => {}
        }
    }
}

impl Deref for Residents {
    type Target = [Resident];

    fn deref(&self) -> &[Resident] {
        &self.0
    }
}
