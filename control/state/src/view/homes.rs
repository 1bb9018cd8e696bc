//! The room that lost guests keep on their hosts, so that nothing takes it before they return.

use stillpoint_handoff::GuestId;
use stillpoint_protocol::LocalDisks;

use super::apply::shift;
use super::{Event, HostEntry, View};
use crate::guests::disks::has_only_local_bases;
use crate::records::Life;

#[derive(Debug, PartialEq)]
pub struct Home {
    pub guest: GuestId,
    pub host: String,
    /// The guest can return nowhere else, since it is pinned or has its disks or bases there.
    pub is_only_place: bool,
    /// Both are zero while a recovery has the room.
    pub bytes: u64,
    pub vcpus: u32,
}

impl View {
    /// Follows a write of the guest or its rules. Any VM may return, since it may have been stopped.
    pub(super) fn count_home(&mut self, id: GuestId, events: &mut Vec<Event>) {
        let lost = self.guests.get(&id).filter(|it| it.life == Life::Lost);
        let new = lost.and_then(|guest| {
            let (facts, rules) = (&guest.facts, self.rules.of(id));
            let has_room = guest.successor.is_some() || guest.recovering_on.contains(&guest.host);
            (facts.machine.is_some() || rules.pinned || !rules.restart.is_never()).then(|| Home {
                guest: id,
                host: guest.host.clone(),
                is_only_place: rules.pinned
                    || LocalDisks::set_of(&facts.machine).is_some()
                    || has_only_local_bases(facts),
                bytes: if has_room { 0 } else { facts.memory_bytes },
                vcpus: if has_room { 0 } else { facts.vcpus.into() },
            })
        });
        let old = self.homes.remove(&id);
        for (home, add) in [(&old, false), (&new, true)].into_iter().filter(|_| old != new) {
            let Some(home) = home else { continue };
            self.change_host(&home.host, |host| {
                shift(&mut host.reserved_bytes, home.bytes, add);
                shift(&mut host.kept_bytes, home.bytes, add);
                shift(&mut host.reserved_vcpus, home.vcpus, add);
            });
            events.push(Event::Load(home.host.clone()));
        }
        self.homes.extend(new.map(|home| (id, home)));
    }

    /// The one host on which a lost guest can return.
    pub fn only_place_of(&self, guest: GuestId) -> Option<&HostEntry> {
        let home = self.homes.get(&guest).filter(|home| home.is_only_place)?;
        self.hosts.get(&home.host).filter(|host| !host.intent.retired)
    }
}
