//! The event log, which is a part of the ledger and has its order.
//!
//! A transaction stores its own events, under one more key. A committed move stores none: its
//! settled record is the event. Both are packed into [segments](Segment) before they are trimmed.

mod archive;
mod changes;
mod cursor;
mod filter;
mod log;
mod moves;
mod segment;

use std::sync::Arc;

use stillpoint_api::{BY_ITSELF, BY_UNKNOWN, Cause, GAP, LogEvent};

pub use self::changes::{attribute, note_tokens};
pub use self::cursor::Cursor;
pub use self::filter::Filter;
pub use self::log::{Log, SEGMENT_EVENTS, Stretch, trim, trim_to};
pub(crate) use self::moves::{note_comparison, note_failure};
pub use self::segment::{Segment, Totals};
use crate::hosts::intent::Intent;
use crate::key::{Key, hash};
use crate::store::Edit;

/// The call that this task serves.
pub fn current_cause() -> Option<Arc<Cause>> {
    stillpoint_protocol::current_bearer()?.cause
}

/// For a record, from which another task may find the event.
pub fn cause_or_itself() -> Arc<Cause> {
    current_cause().unwrap_or_else(|| Cause { actor: BY_ITSELF.into(), request_id: None }.into())
}

/// For a host, which reports what it does for that call.
pub fn cause_to_relay() -> Option<Cause> {
    current_cause().as_deref().cloned()
}

/// Dates the event. Unless it is [`BY_ITSELF`], it is the doing of the call that this task serves.
pub fn stamp(event: LogEvent, wall_ms: u64) -> LogEvent {
    stamp_for(current_cause(), event, wall_ms)
}

fn stamp_for(cause: Option<Arc<Cause>>, mut event: LogEvent, wall_ms: u64) -> LogEvent {
    event.time = wall_ms as f64 / 1e3;
    match cause.filter(|_| ["", BY_UNKNOWN].contains(&&*event.actor)) {
        Some(cause) => event.caused_by(&cause),
        None if event.actor.is_empty() => event.by(BY_ITSELF),
        None => event,
    }
}

/// Stores a stamped event, unless a recent one has that `identity`.
pub fn store_once(edit: &mut Edit, identity: &str, event: &LogEvent) {
    let key = Key::Events(hash(identity));
    if edit.view.is_upgraded() && edit.view.revision_of(&key) == 0 {
        edit.put(key, &[event]);
    }
}

/// Adds to a finished edit what tells of it: its events, and the losses that it ends.
pub fn narrate(edit: &mut Edit, wall_ms: impl Fn() -> u64) {
    let shows_a_loss = edit.is_restoring && shows_a_loss(edit);
    if shows_a_loss {
        crate::request::note_loss(edit);
    } else if !edit.is_restoring {
        crate::drains::losses::keep_ended(edit, &wall_ms);
    }
    if !edit.view.is_upgraded() && !changes::upgrades(edit) {
        return;
    }
    if edit.is_restoring {
        if shows_a_loss {
            note_gap(edit, wall_ms());
        }
        return;
    }
    let mut events = changes::of(edit);
    events.append(&mut edit.events);
    if !events.is_empty() {
        let wall_ms = wall_ms();
        let events = Vec::from_iter(events.into_iter().map(|event| {
            let own = event.host.as_ref().and_then(|host| edit.causes.get(host)).cloned();
            stamp_for(own.or_else(current_cause), event, wall_ms)
        }));
        edit.put(Key::Events(hash(&format!("{} {:?}", edit.view.revision, events[0]))), &events);
    }
}

/// For an edit that gives the ledger back what hosts have carried.
fn shows_a_loss(edit: &Edit) -> bool {
    let is_evidence = |key: &Key| match key {
        _ if edit.precaution.as_ref() == Some(key) => false,
        // A create that fails leaves no record, but hosts carry its rules for a moment longer.
        Key::Rules(guest) => edit.view.guests.contains_key(guest),
        // A host that has no intent yet carries a blank one, which was never written.
        Key::Intent(_) => edit.written::<Intent>(key) != Some(Intent::default()),
        _ => true,
    };
    edit.written_keys().any(is_evidence)
}

fn note_gap(edit: &mut Edit, wall_ms: u64) {
    let gap = LogEvent::new(GAP).by(BY_ITSELF);
    let gap = gap.detail(
        "the ledger lost writes; the hosts have restored its records, but not their events",
    );
    store_once(edit, &format!("{:?}", edit.view.incarnation), &stamp(gap, wall_ms));
}
