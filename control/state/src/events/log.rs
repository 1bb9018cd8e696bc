//! The log's part of the view, and its bound.

use std::collections::BTreeMap;
use std::sync::Arc;

use stillpoint_api::LogEvent;
use stillpoint_ledger::Revision;
use tokio::time::Instant;

use super::{Cursor, Segment, moves};
use crate::key::Key;
use crate::store::Edit;
use crate::view::View;

pub const SEGMENT_EVENTS: usize = 1024;

/// Past this, the oldest segments go.
const MAX_BYTES: usize = 96 << 20;

/// How many records are read under one hold of the view.
const SLICE: usize = 128;

#[derive(Default)]
pub struct Log {
    /// By their first revisions, so two controllers that pack the same events conflict.
    segments: BTreeMap<Revision, Arc<Segment>>,
    bytes: usize,
    /// Those of an [earlier ledger](super::archive), by their numbers.
    pub archive: BTreeMap<u32, Arc<Segment>>,
    /// What transactions have stored, by their keys' numbers, and in their order.
    stored: BTreeMap<u64, Vec<LogEvent>>,
    order: BTreeMap<(Revision, Key), Instant>,
}

pub enum Stretch {
    Packed(Vec<Arc<Segment>>),
    /// All events up to that revision.
    Loose(Vec<LogEvent>, Revision),
}

impl Log {
    pub fn set_segment(&mut self, first: Revision, segment: Option<Arc<Segment>>) {
        self.bytes -= self.segments.remove(&first).map_or(0, |old| old.bytes());
        self.bytes += segment.as_ref().map_or(0, |new| new.bytes());
        self.segments.extend(segment.map(|segment| (first, segment)));
    }

    /// The first revision that no segment has.
    pub fn first_loose(&self) -> Revision {
        self.segments.last_key_value().map_or(0, |(_, segment)| segment.last + 1)
    }

    /// The events of earlier revisions were dropped.
    pub fn first_kept(&self) -> Revision {
        self.segments.first_key_value().map_or(0, |(first, _)| *first)
    }
}

impl View {
    /// Before the view has noted the key's new `revision`.
    pub(crate) fn write_events(
        &mut self,
        number: u64,
        events: Option<Vec<LogEvent>>,
        revision: Revision,
        now: Instant,
    ) {
        let old = (self.revision_of(&Key::Events(number)), Key::Events(number));
        self.log.order.remove(&old);
        self.log.stored.remove(&number);
        if let Some(events) = events {
            self.log.order.insert((revision, Key::Events(number)), now);
            self.log.stored.insert(number, events);
        }
    }

    /// Three lists of the records that may be events, from `revision` on.
    fn loose(
        &self,
        revision: Revision,
    ) -> impl Iterator<Item = impl Iterator<Item = (&(Revision, Key), &Instant)>> {
        let lists = [&self.finished, &self.finished_in_drains, &self.log.order];
        lists.into_iter().map(move |list| list.range((revision, Key::Format)..))
    }

    /// None at the log's end.
    pub fn events_from(&self, revision: Revision) -> Option<Stretch> {
        if revision < self.log.first_loose() {
            let segments = self.log.segments.values().filter(|it| it.last >= revision);
            return Some(Stretch::Packed(segments.cloned().collect()));
        }
        let (mut events, mut next, mut work) = (Vec::new(), revision, 0);
        while work.max(events.len()) < SLICE
            && let Some(at) = self.loose(next).filter_map(|mut it| Some(it.next()?.0.0)).min()
        {
            let lists = self.loose(at).map(|list| list.take_while(|((it, _), _)| *it == at));
            let keys = lists.flatten().inspect(|_| work += 1);
            let found = keys.flat_map(|((_, key), _)| self.events_of(key));
            events.extend(found.zip(0..=u16::MAX).map(|(event, rank)| {
                let wall_ms = (event.time * 1e3).round() as u64;
                LogEvent { cursor: Cursor { revision: at, rank, wall_ms }.to_string(), ..event }
            }));
            next = at + 1;
        }
        (next > revision).then(|| Stretch::Loose(events, next - 1))
    }

    fn events_of(&self, key: &Key) -> Vec<LogEvent> {
        match key {
            Key::Events(number) => self.log.stored[number].clone(),
            Key::Attempt(id) => Vec::from_iter(moves::commit(&self.attempts[id])),
            _ => Vec::new(),
        }
    }

    /// When the oldest record that no segment has was seen, and whether such records would fill one.
    pub fn loose_events(&self) -> Option<(Instant, bool)> {
        let lists = || self.loose(self.log.first_loose());
        let oldest = lists().filter_map(|mut list| Some(*list.next()?.1)).min()?;
        let mut events = lists().flatten().flat_map(|((_, key), _)| match key {
            Key::Events(number) => 0..self.log.stored[number].len(),
            _ => 0..1,
        });
        Some((oldest, events.nth(SEGMENT_EVENTS).is_some()))
    }

    /// Whether a record of this revision must stay, since it may be an event.
    pub fn awaits_packing(&self, revision: Revision, key: &Key) -> bool {
        self.is_upgraded() && revision >= self.log.first_loose() && !self.events_of(key).is_empty()
    }
}

/// Deletes the stored events that a segment has, and the segments past the bound.
pub fn trim(edit: &mut Edit) {
    trim_to(edit, MAX_BYTES)
}

pub fn trim_to(edit: &mut Edit, max_bytes: usize) {
    let log = &edit.view.log;
    let packed =
        log.order.range(..(log.first_loose(), Key::Format)).map(|((_, key), _)| key.clone());
    let surplus = log.segments.values().scan(log.bytes, |left, segment| {
        let is_surplus = std::mem::replace(left, *left - segment.bytes()) > max_bytes;
        (is_surplus && *left > 0).then_some(Key::EventSegment(segment.first))
    });
    let archived = log.archive.keys().filter(|_| log.first_kept() > 0);
    for key in packed.chain(surplus).chain(archived.map(|number| Key::EventArchive(*number))) {
        if edit.is_full() {
            return;
        }
        edit.delete(key);
    }
}
