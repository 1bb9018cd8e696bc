//! Loads the ledger into the view, and keeps the view up to date.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::{FutureExt, StreamExt};
use stillpoint_api::{Code, Problem};
use stillpoint_handoff::{AttemptId, GuestId};
use stillpoint_ledger::{
    Change, Entry, Ledger, LedgerError, LedgerSource, Revision, Transaction, is_intact,
};
use stillpoint_protocol::spawn;
use tokio::time::{Instant, sleep, timeout};

use super::{State, Store};
use crate::format::{FORMAT, Format};
use crate::key::Key;
use crate::records::DrainId;
use crate::view::{Event, HostEntry, Parsed, View};

const OPEN_BUDGET: Duration = Duration::from_secs(15);
const LOAD_BUDGET: Duration = Duration::from_secs(120);
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// Only an operator mends it, and each try reads the whole ledger.
const RETRY_MALFORMED_AFTER: Duration = Duration::from_secs(2);

/// Waiting changes are applied under one hold of the lock, until they have so many writes.
const BATCH_WRITES: usize = 128;
/// Of a ledger that is being loaded.
const PARTS_DECODED_AT_ONCE: usize = 4;

fn parse(change: Change) -> (Revision, Vec<Parsed>) {
    let writes = change.writes.into_iter().filter_map(|(key, value)| Parsed::new(&key, value));
    (change.revision, writes.collect())
}

enum Unread {
    Unavailable(String),
    /// A view without that record could lack a cordon or a revocation, and its indexes would be wrong.
    Malformed(String),
}

fn malformed(key: &Key, cause: serde_json::Error) -> Unread {
    Unread::Malformed(format!("its record {key} is malformed ({cause}); begin an empty ledger"))
}

fn unavailable(cause: impl ToString) -> Unread {
    Unread::Unavailable(cause.to_string())
}

fn unread(cause: LedgerError) -> Unread {
    match cause {
        LedgerError::Damaged(_) => {
            Unread::Malformed(format!("{cause}; start the others, or begin an empty ledger"))
        }
        _ => unavailable(cause),
    }
}

impl Store {
    /// Runs for ever. `on_events` is told of each change before anyone else can read it. A new view
    /// counts as [`Event::Members`]. A ledger that `admit` refuses is not used, and read again later.
    pub async fn follow(
        &self,
        source: Arc<dyn LedgerSource>,
        admit: impl Fn(&View) -> Result<(), String>,
        on_events: impl Fn(&View, Vec<Event>),
    ) {
        loop {
            let (cause, rest) = match self.follow_once(&*source, &admit, &on_events).await {
                Ok(()) => {
                    tracing::warn!("the ledger's watch ended; reading the ledger again");
                    continue;
                }
                Err(Unread::Unavailable(cause)) => (cause, RETRY_AFTER),
                Err(Unread::Malformed(cause)) => {
                    self.unload(&mut self.state.write());
                    (cause, RETRY_MALFORMED_AFTER)
                }
            };
            let before = self.state.write().trouble.replace(cause.clone());
            if before.as_ref() != Some(&cause) {
                tracing::error!(cause, "cannot read the ledger");
            }
            sleep(rest).await;
        }
    }

    async fn follow_once(
        &self,
        source: &dyn LedgerSource,
        admit: &impl Fn(&View) -> Result<(), String>,
        on_events: &impl Fn(&View, Vec<Event>),
    ) -> Result<(), Unread> {
        let (ledger, view) = load(source).await?;
        admit(&view).map_err(Unread::Malformed)?;
        let mut changes = ledger.watch(view.revision);
        self.replace(ledger, view, on_events);
        let (mut batch, mut writes, mut next) = (Vec::new(), 0, changes.next().await);
        while let Some(Ok(change)) = next {
            writes += change.writes.len().max(1);
            batch.push(parse(change));
            let waiting = (writes < BATCH_WRITES).then(|| changes.next().now_or_never()).flatten();
            if !matches!(waiting, Some(Some(Ok(_)))) {
                self.apply(std::mem::take(&mut batch), on_events)?;
                if std::mem::take(&mut writes) >= BATCH_WRITES {
                    tokio::task::consume_budget().await;
                }
            }
            next = match waiting {
                Some(next) => next,
                None => changes.next().await,
            };
        }
        Ok(())
    }

    /// Leaves the controller as it is before it has read the ledger.
    fn unload(&self, state: &mut State) {
        self.is_loaded.store(false, Ordering::Release);
        (state.ledger, state.view) = (None, View::default());
        *self.freshness.lock() = Default::default();
    }

    pub(super) fn replace(
        &self,
        ledger: Arc<dyn Ledger>,
        view: View,
        on_events: impl Fn(&View, Vec<Event>),
    ) {
        let mut state = self.state.write();
        let old = std::mem::replace(&mut state.view, view);
        // Reading the ledger again must not put off a deadline.
        for (_, id) in &old.open {
            if let Some(record) = state.view.attempts.get_mut(id) {
                record.since = old.attempts[id].since;
            }
        }
        for (name, was) in old.hosts.keys().zip(old.hosts.values()) {
            if was.handed_out.is_some()
                && let Some(host) = state.view.hosts.get_mut(name)
                && patch_of(host) == patch_of(was)
            {
                host.handed_out = was.handed_out;
            }
        }
        self.note_term(&*ledger);
        (state.ledger, state.trouble) = (Some(ledger), None);
        self.note_revoked(&state.view.tokens.revoked);
        self.is_loaded.store(true, Ordering::Release);
        // A reading that began before a write does not have it.
        let (is_same, read) = (old.incarnation == state.view.incarnation, state.view.revision);
        let mut waits = self.waits.lock();
        waits.at_revision.retain(|awaited, _| is_same && *awaited > read);
        waits.on_write.clear();
        drop(waits);
        let mut events = vec![Event::Loaded, Event::Members];
        events.extend(missed_endings(&old, &state.view));
        on_events(&state.view, events);
        // Freeing a large view takes a while, and must not hold up commands.
        drop(state);
        drop(old);
    }

    fn apply(
        &self,
        mut batch: Vec<(Revision, Vec<Parsed>)>,
        on_events: impl Fn(&View, Vec<Event>),
    ) -> Result<(), Unread> {
        // Dropped after the lock, which each of them will want, and after `on_events` has told the router.
        let mut woken = Vec::new();
        let (now, mut state) = (Instant::now(), self.state.write());
        for (revision, writes) in &mut batch {
            let (mut events, mut waits) = (Vec::new(), self.waits.lock());
            state.view.revision = *revision;
            for write in writes {
                if let Err(cause) = state.view.take_in(write, (*revision, false), now, &mut events)
                {
                    // Under the same lock, since the view has a part of this transaction.
                    self.unload(&mut state);
                    return Err(malformed(&write.key, cause));
                }
                let key = &write.key;
                if matches!(key, Key::Tokens | Key::TokenChanges | Key::Revocation(_)) {
                    self.note_revoked(&state.view.tokens.revoked);
                    woken.extend(waits.on_write.remove(&Key::Tokens));
                }
                woken.extend(waits.on_write.remove(key));
            }
            while let Some(first) =
                waits.at_revision.first_entry().filter(|it| it.key() <= revision)
            {
                woken.push(first.remove());
            }
            drop(waits);
            on_events(&state.view, events);
        }
        Ok(())
    }
}

/// The attempts that ended while there was no watch.
fn missed_endings<'a>(old: &'a View, new: &'a View) -> impl Iterator<Item = Event> + 'a {
    let is_continued = old.read_at.is_some() && old.incarnation == new.incarnation;
    new.chronicle.iter().filter_map(move |(_, id)| {
        let (before, record) = (old.attempts.get(id), &new.attempts[id]);
        // One that was trimmed may be back from an old disk.
        (before.is_some() || is_continued && record.revision > old.revision).then_some(())?;
        Some(Event::Ended(*id, record.ending_since(before.map(|it| &it.record))?))
    })
}

/// Tells one patch of a host from the next.
fn patch_of(host: &HostEntry) -> Option<(DrainId, Option<u64>)> {
    let turn = host.intent.turns.iter().rfind(|turn| turn.is_handed_out())?;
    Some((turn.rollout, turn.patching_ms))
}

/// A record that cannot be read stops every controller, so none may write one.
pub(super) fn check_readable(transaction: &Transaction) -> Result<(), Problem> {
    let values = transaction.writes.iter().filter_map(|(key, value)| Some((key, value.as_ref()?)));
    for (key, value) in values.filter(|(_, value)| !value.is_empty()) {
        if !is_intact(key, value) {
            return Err(Problem::new(Code::Failed, format!("the record {key} fails its checksum")));
        }
        let parsed = Parsed::new(key, Some(value.clone()));
        let Some(Parsed { key, .. }) = parsed.filter(|it| !it.is_decoded()) else { continue };
        View::default().load(&key, value, 1, Instant::now()).map_err(|cause| {
            Problem::new(Code::Failed, format!("the record {key} could not be read back: {cause}"))
        })?;
    }
    Ok(())
}

async fn load(source: &dyn LedgerSource) -> Result<(Arc<dyn Ledger>, View), Unread> {
    let late = |_| unavailable("it did not answer in time");
    let ledger = timeout(OPEN_BUDGET, source.open()).await.map_err(late)?.map_err(unavailable)?;
    let view = timeout(LOAD_BUDGET, read(&*ledger)).await.map_err(late)??;
    Ok((ledger, view))
}

/// Guests and attempts are most of a large ledger, and their ids are random.
fn splits() -> Vec<String> {
    let ids = |parts: u128| (0..parts).map(move |part| u128::MAX / parts * part);
    let attempts = ids(8).map(|id| Key::Attempt(AttemptId(id)));
    let guests = ids(64).chain([u128::MAX]).map(|id| Key::Guest(GuestId(id)));
    attempts.chain(guests).map(|key| key.to_string()).collect()
}

async fn decode(
    part: Result<Vec<Entry>, LedgerError>,
) -> Result<Vec<(Parsed, Revision)>, LedgerError> {
    let parse = |it: Entry| Some((Parsed::new(&it.key, Some(it.value))?, it.revision));
    Ok(part?.into_iter().filter_map(parse).collect())
}

async fn read(ledger: &dyn Ledger) -> Result<View, Unread> {
    let (parts, revision) = ledger.scan(splits()).await.map_err(unavailable)?;
    let (mut view, now) = (View::new(ledger.incarnation()), Instant::now());
    (view.revision, view.read_at) = (revision, Some(now));
    let mut parts = parts.map(|entries| spawn(decode(entries))).buffered(PARTS_DECODED_AT_ONCE);
    let mut events = Vec::new();
    while let Some(entries) = parts.next().await {
        for (mut entry, revision) in entries.map_err(unavailable)?.map_err(unread)? {
            if let (Key::Format, Some(value)) = (&entry.key, &entry.value) {
                check_format(value).map_err(unavailable)?;
            }
            let taken = view.take_in(&mut entry, (revision, true), now, &mut events);
            taken.map_err(|cause| malformed(&entry.key, cause))?;
            events.clear();
            tokio::task::consume_budget().await;
        }
    }
    Ok(view)
}

fn check_format(record: &[u8]) -> Result<(), String> {
    match serde_json::from_slice::<Format>(record).map_or(0, |format| format.version) {
        1..=FORMAT => Ok(()),
        other => {
            Err(format!("its records have format {other}, and this version reads up to {FORMAT}"))
        }
    }
}
