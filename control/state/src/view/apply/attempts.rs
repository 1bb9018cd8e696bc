//! Attempts, and what they reserve on their hosts.

use stillpoint_handoff::{AttemptId, Side};

use super::{Event, Write, shift, toggle};
use crate::key::Key;
use crate::records::AttemptRecord;
use crate::view::{Stored, View};

impl AttemptRecord {
    /// Whether it was decided since `old`, and whether it was settled.
    fn progress_from(&self, old: Option<&Stored<Self>>) -> (bool, bool) {
        if self.is_imported {
            return (false, false);
        }
        (
            !self.is_undecided() && old.is_none_or(|old| old.is_undecided()),
            self.decision.is_settled() && old.is_none_or(|old| !old.decision.is_settled()),
        )
    }
}

impl View {
    pub(super) fn write_attempt(
        &mut self,
        id: AttemptId,
        write: &Write,
        events: &mut Vec<Event>,
    ) -> serde_json::Result<()> {
        let record: Option<AttemptRecord> = write.decode()?;
        let old = self.attempts.remove(&id);
        let guest = record.as_ref().or(old.as_deref()).map(|it| it.attempt.guest.id);
        if let Some(old) = &old {
            self.count_attempt(old, false, events);
        }
        if let Some(record) = record {
            let new = write.store(record, old.as_ref());
            self.count_attempt(&new, true, events);
            if new.is_undecided() && old.as_ref().is_some_and(|it| it.seats.len() > new.seats.len())
            {
                events.push(Event::Seats);
            }
            let (decided, settled) = new.progress_from(old.as_ref());
            let recorded = old.is_none() && !new.is_imported;
            events.push(Event::Attempt { id, recorded, decided, settled });
            let ending = new.ending_since(old.as_ref().map(|old| &old.record));
            events.extend(ending.map(|ending| Event::Ended(id, ending)));
            self.attempts.insert(id, new);
        }
        guest.into_iter().for_each(|guest| self.count_steps(guest, events));
        events.extend(guest.map(Event::Guest));
        Ok(())
    }

    fn count_attempt(
        &mut self,
        record: &Stored<AttemptRecord>,
        add: bool,
        events: &mut Vec<Event>,
    ) {
        let (id, guest) = (record.ticket().attempt, &record.attempt.guest);
        toggle(&mut self.chronicle, (record.recorded_ms, id), add);
        self.losses.count_attempt(record, add);
        self.count_crossing(record, add);
        self.seats.count(&record.seats, add);
        if let Some(drain) = record.drain().filter(|_| record.has_moved()) {
            let (guests, bytes) = self.moved.entry(drain).or_default();
            shift(guests, 1, add);
            shift(bytes, guest.memory_bytes, add);
            if *guests == 0 {
                self.moved.remove(&drain);
            }
        }
        if record.decision.is_settled() {
            let is_in_drain = record.drain().is_some();
            let place = (record.settled_at.unwrap_or(record.revision), Key::Attempt(id));
            return self.count_finished(place, record, is_in_drain, add, events);
        }
        toggle(&mut self.open, (guest.id, id), add);
        let undecided = record.is_undecided();
        if undecided {
            shift(&mut self.tally.undecided, 1, add);
            if let Some(drain) = record.drain() {
                let in_flight = self.in_flight.entry(drain).or_default();
                toggle(in_flight, id, add);
                if in_flight.is_empty() {
                    self.in_flight.remove(&drain);
                }
            }
        }
        // The guest itself is counted where it is placed. This is its other copy.
        let spare = if record.has_moved() { Side::Source } else { Side::Destination };
        let is_in_flight = record.decision.is_in_flight();
        for side in Side::BOTH {
            if !undecided && record.decision.has_finished(side) {
                continue;
            }
            self.change_host(record.host(side), |host| {
                toggle(&mut host.attempts, id, add);
                if side == spare {
                    shift(&mut host.reserved_bytes, guest.memory_bytes, add);
                    shift(&mut host.reserved_vcpus, guest.vcpus.into(), add);
                }
                match side {
                    Side::Source => shift(&mut host.outbound, is_in_flight.into(), add),
                    Side::Destination => shift(&mut host.inbound, is_in_flight.into(), add),
                }
            });
            events.push(Event::Load(record.host(side).to_owned()));
        }
    }
}
