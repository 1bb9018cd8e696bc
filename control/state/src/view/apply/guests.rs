//! Guests' records and rules, and what they add to their hosts.

use stillpoint_handoff::GuestId;
use stillpoint_protocol::digest;

use super::{Event, Write, shift, toggle};
use crate::key::Key;
use crate::records::{GuestRecord, Life, RulesRecord};
use crate::view::{Stored, View};

impl View {
    pub(super) fn write_guest(
        &mut self,
        id: GuestId,
        write: &Write,
        events: &mut Vec<Event>,
    ) -> serde_json::Result<()> {
        let record: Option<GuestRecord> = write.decode()?;
        let old = if record.is_some() { self.guests.lift(&id) } else { self.guests.remove(&id) };
        self.index_name(old.as_deref(), record.as_ref());
        self.carried.note_fate(old.as_deref(), record.as_ref());
        if let Some(old) = &old {
            self.count_guest(old, false, events);
        }
        if let Some(record) = record {
            self.latest_stamp = self.latest_stamp.max(record.made_after);
            let new = write.store(record, old.as_ref());
            self.count_guest(&new, true, events);
            self.guests.insert(id, new);
        }
        self.index_rules(id, write.now, events);
        self.count_steps(id, events);
        self.count_home(id, events);
        events.push(Event::Guest(id));
        Ok(())
    }

    /// A move changes nothing here, and these are the largest indexes.
    fn index_name(&mut self, old: Option<&GuestRecord>, new: Option<&GuestRecord>) {
        let [old, new] = [old, new]
            .map(|it| it.map(|it| (&it.facts, it.next_edition(), it.life != Life::Deleted)));
        for (guest, add) in [(old, false), (new, true)].into_iter().filter(|_| old != new) {
            let Some((facts, next, is_listed)) = guest else { continue };
            self.carried.note_guest(facts, add);
            self.names.set(facts, add && is_listed);
            self.deleted_names.set(facts, add && !is_listed);
            next.into_iter().chain([facts]).for_each(|it| self.cards.set(it, add && is_listed));
        }
    }

    fn count_guest(&mut self, guest: &Stored<GuestRecord>, add: bool, events: &mut Vec<Event>) {
        let (id, bytes) = (guest.facts.id, guest.facts.memory_bytes);
        if let Some(dispute) = &guest.dispute {
            let (name, home) = (&guest.facts.name, &guest.host);
            let alarm = format!("it runs a second copy of {name} ({id}), whose host is {home}");
            self.change_host(&dispute.host, |host| match add && !dispute.is_deleted {
                true => host.disputed.insert(id, dispute.is_contested.then_some(alarm)),
                false => host.disputed.remove(&id),
            });
            events.extend((add && !dispute.is_contested).then(|| Event::Dispute(home.clone())));
        }
        self.losses.count_unrecorded(guest, add);
        if guest.life == Life::Deleted {
            self.used_names.insert(&guest.facts);
            return self.count_finished(
                (guest.revision, Key::Guest(id)),
                guest,
                false,
                add,
                events,
            );
        }
        shift(&mut self.tally.vms, guest.facts.machine.is_some().into(), add);
        if guest.life == Life::Lost {
            self.losses.count_guest(guest, add);
            // A saved copy may be all that is left to name the other host of its move.
            guest.lost_with.iter().for_each(|name| self.change_host(name, |_| ()));
            for name in &guest.recovering_on {
                self.change_host(name, |host| {
                    toggle(&mut host.recovering, id, add);
                    shift(&mut host.reserved_bytes, bytes, add);
                    shift(&mut host.reserved_vcpus, guest.facts.vcpus.into(), add);
                });
            }
        }
        self.change_host(&guest.host, |host| {
            match guest.life {
                Life::Starting => shift(&mut host.starting, 1, add),
                Life::Live => {
                    let part = digest([guest.facts.summed_at(guest.generation)]);
                    host.digest =
                        host.digest.wrapping_add(if add { part } else { part.wrapping_neg() });
                }
                Life::Lost | Life::Deleted => return toggle(&mut host.lost, id, add),
            }
            if let Some(next) = guest.next_edition() {
                shift(&mut host.starting, 1, add);
                shift(&mut host.reserved_bytes, next.memory_bytes.saturating_sub(bytes), add);
                let more_vcpus = next.vcpus.saturating_sub(guest.facts.vcpus);
                shift(&mut host.reserved_vcpus, more_vcpus.into(), add);
            }
            host.guests.set((bytes, id), add);
            shift(&mut host.used_bytes, bytes, add);
            shift(&mut host.used_vcpus, guest.facts.vcpus.into(), add);
        });
        events.push(Event::Load(guest.host.clone()));
    }

    pub(super) fn write_rules(
        &mut self,
        id: GuestId,
        write: &Write,
        events: &mut Vec<Event>,
    ) -> serde_json::Result<()> {
        let record: Option<RulesRecord> = write.decode()?;
        self.latest_stamp = self.latest_stamp.max(record.as_ref().map_or(0, |it| it.stamp));
        self.finished.remove(&(self.revision_of(&Key::Rules(id)), Key::Rules(id)));
        self.rules.set(id, record);
        self.count_home(id, events);
        events.extend(self.guests.get(&id).map(|guest| Event::Load(guest.host.clone())));
        Ok(())
    }
}
