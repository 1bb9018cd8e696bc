//! Migrations, as events.

use stillpoint_api::{BY_ITSELF, BY_UNKNOWN, Comparison, LogEvent, Outcome};
use stillpoint_handoff::Verdict;

use crate::records::AttemptRecord;
use crate::store::Edit;

/// None for a record that was rebuilt from a host's word, which has no time and no cause.
fn ended(kind: &str, record: &AttemptRecord) -> Option<LogEvent> {
    let (guest, ticket, terms) = (&record.attempt.guest, record.ticket(), record.terms.as_ref()?);
    let nobody = if terms.drain.is_some() { BY_ITSELF } else { BY_UNKNOWN };
    let (cause, progress) = (terms.cause.as_deref(), record.progress.as_ref());
    // Further digits would take a quarter of the log's room.
    let rounded = |ms: f64| (ms * 10.0).ceil() / 10.0;
    let event = LogEvent {
        time: (record.began_ms() + record.elapsed.unwrap_or_default().as_millis() as u64) as f64
            / 1e3,
        request_id: cause.and_then(|cause| cause.request_id.clone()),
        to: Some(ticket.to.clone()),
        migration: Some(ticket.attempt.to_string()),
        blackout_ms: progress.and_then(|it| it.blackout_ms).map(rounded),
        stall_ms: progress.and_then(|it| it.stall_ms).map(rounded),
        ..LogEvent::new(kind).by(cause.map_or(nobody, |cause| &cause.actor))
    };
    Some(event.guest(&guest.name, guest.id).host(&ticket.from).drain(terms.drain))
}

/// Of a settled record.
pub fn commit(record: &AttemptRecord) -> Option<LogEvent> {
    let is_committed = record.decision.verdict() == Some(Verdict::Committed);
    (is_committed && !record.is_imported).then(|| ended("migration_committed", record))?
}

/// An abort is told at once, since it may not settle until a dead host is back.
/// `old` is what the edit builds on, which the view may not show yet.
pub fn note_failure(edit: &mut Edit, old: &AttemptRecord, new: &AttemptRecord) {
    let (kind, detail) = match new.outcome().filter(|it| old.outcome() != Some(*it)) {
        Some(Outcome::Aborted) => ("migration_aborted", new.reason_for_abort()),
        Some(Outcome::Unknown) => ("migration_unknown", "both hosts have lost their records of it"),
        Some(Outcome::Committed) | None => return,
    };
    if let Some(event) = ended(kind, new) {
        // An edit may amend one record twice.
        edit.events.retain(|it| (&it.kind, &it.migration) != (&event.kind, &event.migration));
        edit.log(event.detail(detail));
    }
}

/// Also for a record that has just been rebuilt, since nothing else tells of a lost write.
pub fn note_comparison(edit: &mut Edit, old: Option<&AttemptRecord>, new: &AttemptRecord) {
    let is_news = |it: &Comparison| old.and_then(AttemptRecord::comparison) != Some(*it);
    let (kind, detail) = match new.comparison().filter(is_news) {
        Some(Comparison::Differed) => ("memory_differed", "the guest has lost writes in its move"),
        Some(Comparison::NotMade) => ("memory_not_compared", "its source could not compare it"),
        _ => return,
    };
    let (guest, ticket) = (&new.attempt.guest, new.ticket());
    let (to, migration) = (Some(ticket.to.clone()), Some(ticket.attempt.to_string()));
    // An edit may amend one record twice.
    edit.events.retain(|it| (&*it.kind, &it.migration) != (kind, &migration));
    let event = LogEvent { to, migration, ..LogEvent::new(kind).by(BY_ITSELF) };
    edit.log(
        event.guest(&guest.name, guest.id).host(&ticket.from).drain(new.drain()).detail(detail),
    );
}

impl AttemptRecord {
    /// A daemon that has restarted since no longer knows why.
    pub fn reason_for_abort(&self) -> &str {
        self.reason.as_deref().unwrap_or("a host ended it")
    }
}
