//! Takes over what hosts do not carry of the ledger that the cluster had before.

use stillpoint_api::{Code, Problem, Result};
use stillpoint_ledger::LedgerSource;
use stillpoint_state::events::{Filter, Segment};
use stillpoint_state::key::Key;
use stillpoint_state::records::AttemptRecord;
use stillpoint_state::store::Edit;
use stillpoint_state::view::View;
use tokio::time::Instant;

use crate::Controller;

const MOVES_AT_ONCE: usize = 1024;

pub struct EarlierLedger {
    events: Vec<Segment>,
    finished_moves: Vec<AttemptRecord>,
}

fn unreadable(cause: impl std::fmt::Display) -> Problem {
    Problem::new(Code::Failed, cause)
}

impl EarlierLedger {
    /// It keeps its thread for as long as packing the whole log takes.
    pub async fn read(source: &dyn LedgerSource) -> Result<Self> {
        let ledger = source.open().await.map_err(unreadable)?;
        let (entries, _) = ledger.range("").await.map_err(unreadable)?;
        let mut view = View::new(ledger.incarnation());
        for entry in entries {
            if let Some(key) = Key::parse(&entry.key) {
                view.load(&key, &entry.value, entry.revision, Instant::now())
                    .map_err(unreadable)?;
            }
        }
        let events = view.archive()?;
        let finished = view.attempts.values().filter(|it| it.decision.is_settled());
        let imported = |it| AttemptRecord { is_imported: true, settled_at: None, ..it };
        Ok(Self {
            events,
            finished_moves: finished.map(|it| imported(it.record.clone())).collect(),
        })
    }
}

/// A record that was rebuilt from a host's word has no figures, and is of no drain.
fn is_lacking(view: &View, record: &AttemptRecord) -> bool {
    view.attempts.get(&record.ticket().attempt).is_none_or(|known| {
        known.terms.is_none()
            && !known.is_imported
            && known.ticket() == record.ticket()
            && known.decision.is_settled()
            && known.decision.verdict() == record.decision.verdict()
    })
}

/// Adds what the log lacks of `segment`. An earlier conversion may have brought its first events.
fn archive(edit: &mut Edit, segment: &Segment, previous: Option<&String>) -> Result<()> {
    edit.view.check_upgraded("the event log")?;
    let last = edit.view.log.archive.last_key_value();
    let key = Key::EventArchive(last.map_or(0, |(number, _)| number + 1));
    let known = last.and_then(|(_, it)| it.last_cursor.as_ref());
    if known <= previous {
        edit.put(key, segment);
    } else if known < segment.last_cursor.as_ref() {
        let mut events = segment.unpack(&Filter::default())?;
        events.retain(|event| known < Some(&event.cursor));
        edit.put(key, &Segment::pack(0, 0, &events));
    }
    Ok(())
}

impl Controller {
    /// A repeat goes on where the last try has stopped.
    pub async fn take_over(&self, earlier: &EarlierLedger) -> Result<()> {
        // An earlier release may have done the conversion, long ago.
        let since = self.wall_ms().saturating_sub(self.config.keep_finished.as_millis() as u64);
        for moves in earlier.finished_moves.chunks(MOVES_AT_ONCE) {
            let store = |edit: &mut Edit| {
                for record in moves.iter().filter(|it| it.began_ms() >= since) {
                    if is_lacking(edit.view, record) && !edit.is_full() {
                        edit.put(Key::Attempt(record.ticket().attempt), record);
                    }
                }
            };
            self.store.transact_in_batches(store).await?;
        }
        // These come last, since they wait for the ledger's format.
        let mut previous = None;
        for segment in &earlier.events {
            self.store.transact(|edit| archive(edit, segment, previous)).await?;
            previous = segment.last_cursor.as_ref();
        }
        Ok(())
    }
}
