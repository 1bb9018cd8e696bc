//! The controllers that are alive.

use super::{Event, Write};
use crate::members::Member;
use crate::view::View;

impl View {
    pub(super) fn write_member(
        &mut self,
        address: &str,
        write: &Write,
        events: &mut Vec<Event>,
    ) -> serde_json::Result<()> {
        let old = write.replace(&mut self.members, address.to_owned())?;
        let place = |member: &Member| (member.boot, member.is_aside);
        if old.as_deref().map(place) != self.members.get(address).map(|new| place(new)) {
            self.index_members();
            events.push(Event::Members);
        }
        Ok(())
    }
}
