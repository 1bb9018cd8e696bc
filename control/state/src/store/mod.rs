//! The view and the ledger behind it: reading, waiting and compare-and-swap.
//!
//! Every decision is a function that reads the view and fills an [`Edit`]. If the view was stale the
//! ledger refuses the edit, and the function runs again on a newer one.

mod edit;
mod follow;
mod freshness;
mod lag;
mod members;
mod rehearsal;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::{MappedRwLockReadGuard, Mutex, RwLock, RwLockReadGuard};
use stillpoint_api::{Problem, Result};
use stillpoint_handoff::Incarnation;
use stillpoint_ledger::{Condition, Ledger, LedgerError, Revision, Transaction};
use stillpoint_protocol::Revocations;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout, timeout_at};

pub use self::edit::Edit;
use crate::alarm::Alarm;
use crate::key::Key;
use crate::view::View;

/// Long enough for an election among etcd's members.
const LEDGER_BUDGET: Duration = Duration::from_secs(3);

/// A source gets its next move only when the view shows the end of its last.
const NOTABLE_LAG: Duration = Duration::from_millis(250);
const COMPLAIN_EVERY: Duration = Duration::from_secs(2);

thread_local! {
    static LOOKS: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
}

/// How often [`Store::view`] has been called, for the tests that hold work to a budget.
pub fn looks_by_this_thread() -> u64 {
    LOOKS.get()
}

/// Dropping a sender wakes its waiter.
type Waiters = Vec<oneshot::Sender<()>>;

type Claims = Mutex<BTreeMap<Key, Waiters>>;

fn enlist(waiters: &mut Waiters) -> oneshot::Receiver<()> {
    let (sender, receiver) = oneshot::channel();
    waiters.push(sender);
    receiver
}

#[derive(Default)]
pub struct Store {
    /// Only the follower of the ledger writes it.
    state: RwLock<State>,
    /// Locked after `state`, if both are.
    waits: Mutex<Waits>,
    /// The keys that this controller is writing. An edit that depends on one would only be refused,
    /// so it waits instead.
    claims: Claims,
    /// Apart from the rest, so that it can be read under the view.
    freshness: Mutex<freshness::Freshness>,
    /// The ledger's term, and when this controller first met it. It too can be read under the view.
    term: Mutex<Option<(u64, Instant)>>,
    /// Every call asks for these two, and need not queue for the view to do so.
    is_loaded: AtomicBool,
    /// Those of the last view that was loaded.
    revoked: RwLock<Arc<Revocations>>,
    /// When the first write began that has failed since the last one succeeded.
    refusing_since: Mutex<Option<Instant>>,
    lag: Mutex<lag::Lag>,
    roster: members::Roster,
    /// The run of the controller whose store this is.
    pub author: std::sync::OnceLock<u64>,
    /// Dates events.
    pub wall_ms: std::sync::OnceLock<Box<dyn Fn() -> u64 + Send + Sync>>,
    /// Rings whenever claims are released, for the planner, which never waits for one.
    pub released: Alarm,
    /// Rings whenever the [term](Self::term) changes.
    pub elected: Alarm,
}

#[derive(Default)]
struct State {
    view: View,
    /// The incarnation that `view` shows. None until it has been loaded.
    ledger: Option<Arc<dyn Ledger>>,
    /// Why it has not been loaded.
    trouble: Option<String>,
}

#[derive(Default)]
struct Waits {
    at_revision: BTreeMap<Revision, Waiters>,
    on_write: BTreeMap<Key, Waiters>,
    complained_of_lag: Option<Instant>,
}

impl State {
    fn ledger(&self) -> Result<Arc<dyn Ledger>> {
        self.ledger.clone().ok_or_else(|| {
            let cause = self.trouble.as_deref().unwrap_or("it is starting");
            Problem::unsent(format!("the controller has not read the ledger yet: {cause}"))
        })
    }
}

pub enum Begun {
    /// The edit wrote nothing.
    Nothing,
    /// It depends on a key that is being written. Try again after this.
    Blocked(oneshot::Receiver<()>),
    Ready(Pending),
}

/// A transaction whose keys are claimed until it is dropped.
pub struct Pending {
    store: Arc<Store>,
    ledger: Arc<dyn Ledger>,
    transaction: Transaction,
    claimed: Vec<Key>,
    sequel: Option<edit::Sequel>,
}

impl Store {
    pub fn view(&self) -> MappedRwLockReadGuard<'_, View> {
        LOOKS.set(LOOKS.get() + 1);
        RwLockReadGuard::map(self.state.read(), |state| &state.view)
    }

    /// Whether a look at the view would have to wait now.
    pub fn is_being_changed(&self) -> bool {
        self.state.is_locked_exclusive()
    }

    pub fn check_loaded(&self) -> Result<()> {
        let is_loaded = self.is_loaded.load(Ordering::Acquire);
        if is_loaded { Ok(()) } else { self.state.read().ledger().map(drop) }
    }

    pub fn revoked(&self) -> Arc<Revocations> {
        self.revoked.read().clone()
    }

    /// The list only grows, whatever the ledger forgets.
    fn note_revoked(&self, recorded: &Arc<Revocations>) {
        let known = &mut *self.revoked.write();
        *known = match recorded.covers_all(known) {
            true => recorded.clone(),
            false => Arc::new(known.iter().chain(recorded.iter()).collect()),
        };
    }

    /// For how long every write has failed, if the last one did.
    pub fn refusing_for(&self) -> Option<Duration> {
        self.refusing_since.lock().map(|since| since.elapsed())
    }

    /// See [`Ledger::term`]. It is as recent as the last [`sync`](Self::sync).
    pub fn term(&self) -> Option<u64> {
        self.term.lock().map(|(term, _)| term)
    }

    /// The term has lasted at least so long.
    pub fn age_of_term(&self) -> Duration {
        self.term.lock().map_or(Duration::ZERO, |(_, since)| since.elapsed())
    }

    fn note_term(&self, ledger: &dyn Ledger) {
        let (mut known, term) = (self.term.lock(), ledger.term());
        if known.map(|(term, _)| term) != term {
            if known.is_some() {
                self.elected.ring();
            }
            *known = term.map(|term| (term, Instant::now()));
        }
    }

    pub fn condition(&self) -> Condition {
        let ledger = self.state.read().ledger.clone();
        ledger.map(|ledger| ledger.condition()).unwrap_or_default()
    }

    /// Names the part that is slow, if that is known.
    pub fn lateness(&self) -> Problem {
        let trouble = self.condition().trouble.map(|it| format!(": {it}")).unwrap_or_default();
        Problem::unreachable(format!("the ledger did not answer in time{trouble}"))
    }

    async fn bounded<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        timeout(LEDGER_BUDGET, work).await.map_err(|_| self.lateness())?
    }

    /// Returns when the view has every write that was acknowledged before this call.
    pub async fn sync(&self) -> Result<()> {
        let (ledger, asked) = (self.state.read().ledger()?, Instant::now());
        let outcome = self.bounded(async {
            self.reach(&*ledger, ledger.revision().await.map_err(problem)?).await;
            self.freshness.lock().confirm(asked);
            self.note_term(&*ledger);
            Ok(())
        });
        outcome.await.map_err(Problem::unsent)
    }

    /// See [`Ledger::shut_out_older`]. Returns the incarnation of which that is now true.
    pub async fn shut_out_older(&self) -> Result<Incarnation> {
        let ledger = self.state.read().ledger()?;
        self.bounded(async { ledger.shut_out_older().await.map_err(problem) }).await?;
        Ok(ledger.incarnation())
    }

    async fn reach(&self, ledger: &dyn Ledger, revision: Revision) {
        let reached = {
            let state = self.state.read();
            if state.view.incarnation != ledger.incarnation() || state.view.revision >= revision {
                return;
            }
            enlist(self.waits.lock().at_revision.entry(revision).or_default())
        };
        let asked = Instant::now();
        let _ = reached.await;
        let lag = asked.elapsed();
        if lag > NOTABLE_LAG {
            let complained = &mut self.waits.lock().complained_of_lag;
            if complained.is_none_or(|then| then.elapsed() > COMPLAIN_EVERY) {
                *complained = Some(Instant::now());
                tracing::warn!(?lag, "this controller's view is behind the ledger");
            }
        }
    }

    /// Waits until `test` passes, trying it whenever `key` is written. False if time ran out.
    pub async fn wait_for(
        &self,
        key: Key,
        deadline: Instant,
        test: impl Fn(&View) -> bool,
    ) -> bool {
        let _tidy = Tidy(self, &key);
        loop {
            let written = {
                let state = self.state.read();
                if state.ledger.is_some() && test(&state.view) {
                    return true;
                }
                enlist(self.waits.lock().on_write.entry(key.clone()).or_default())
            };
            if timeout_at(deadline, written).await.is_err() {
                return false;
            }
        }
    }

    /// Builds an edit and claims its keys, on one view. Edits are built side by side.
    pub fn begin<T>(
        self: &Arc<Self>,
        build: impl FnOnce(&mut Edit) -> Result<T>,
    ) -> Result<(T, Begun)> {
        let state = self.state.read();
        let ledger = state.ledger()?;
        let mut edit = Edit::new(&state.view, &self.claims);
        (edit.term, edit.author) = (ledger.term(), self.author.get().copied());
        let result = build(&mut edit)?;
        if edit.writes.is_empty() {
            return Ok((result, Begun::Nothing));
        }
        self.narrate(&mut edit);
        let mut claims = self.claims.lock();
        if let Some(key) = edit.conditions.keys().find(|key| claims.contains_key(key)) {
            return Ok((result, Begun::Blocked(enlist(claims.entry(key.clone()).or_default()))));
        }
        claims.extend(edit.writes.keys().map(|key| (key.clone(), Waiters::new())));
        drop(claims);
        let (transaction, sequel) = (edit.transaction(), edit.sequel);
        let claimed: Vec<Key> = edit.writes.into_keys().collect();
        Ok((
            result,
            Begun::Ready(Pending { store: self.clone(), ledger, transaction, claimed, sequel }),
        ))
    }

    /// Returns once the edit is durable and the view shows it. An edit that writes nothing, or
    /// fails, has seen only the view, which may be stale.
    pub async fn transact<T>(
        self: &Arc<Self>,
        build: impl FnMut(&mut Edit) -> Result<T>,
    ) -> Result<T> {
        self.bounded(self.retry(build, true)).await
    }

    /// Returns as soon as the edit is durable, without waiting for the view.
    pub async fn transact_urgently<T>(
        self: &Arc<Self>,
        build: impl FnMut(&mut Edit) -> Result<T>,
    ) -> Result<T> {
        self.bounded(self.retry(build, false)).await
    }

    /// Tries an edit once, whatever keys are claimed. False if it wrote nothing, or was refused.
    pub async fn transact_unclaimed(
        &self,
        build: impl FnOnce(&mut Edit) -> Result<()>,
    ) -> Result<bool> {
        let (ledger, transaction, sequel) = {
            let (state, no_claims) = (self.state.read(), Claims::default());
            let mut edit = Edit::new(&state.view, &no_claims);
            edit.author = self.author.get().copied();
            build(&mut edit)?;
            self.narrate(&mut edit);
            (state.ledger()?, edit.transaction(), edit.sequel)
        };
        if transaction.writes.is_empty() {
            return Ok(false);
        }
        let revision = self.bounded(self.write(&*ledger, transaction)).await?;
        sequel.zip(revision).into_iter().for_each(|(sequel, revision)| sequel(revision));
        Ok(revision.is_some())
    }

    fn narrate(&self, edit: &mut Edit) {
        crate::events::narrate(edit, || self.wall_ms.get().map_or(0, |read| read()));
    }

    /// The only way to the ledger for a write.
    async fn write(
        &self,
        ledger: &dyn Ledger,
        transaction: Transaction,
    ) -> Result<Option<Revision>> {
        follow::check_readable(&transaction)?;
        let mut unanswered = Unanswered(self, Some(Instant::now()));
        let revision = ledger.commit(transaction).await.map_err(problem)?;
        unanswered.1 = None;
        if revision.is_some() {
            *self.refusing_since.lock() = None;
        }
        Ok(revision)
    }

    /// For work that may not fit one transaction: repeats `build` until it leaves room.
    pub async fn transact_in_batches(
        self: &Arc<Self>,
        mut build: impl FnMut(&mut Edit),
    ) -> Result<()> {
        let mut batch = |edit: &mut Edit| {
            build(edit);
            Ok(edit.is_full() && !edit.writes.is_empty())
        };
        while self.transact(&mut batch).await? {}
        Ok(())
    }

    async fn retry<T>(
        self: &Arc<Self>,
        mut build: impl FnMut(&mut Edit) -> Result<T>,
        until_seen: bool,
    ) -> Result<T> {
        let mut conflicts = 0;
        loop {
            let begun = self.begin(|edit| {
                edit.refusals = conflicts;
                build(edit)
            });
            match begun? {
                (result, Begun::Nothing) => return Ok(result),
                (_, Begun::Blocked(released)) => drop(released.await),
                (result, Begun::Ready(pending)) => {
                    if pending.commit(until_seen).await? {
                        return Ok(result);
                    }
                    conflicts += 1;
                    if conflicts > 3 {
                        sleep(Duration::from_millis(conflicts)).await;
                    }
                }
            }
        }
    }
}

impl Pending {
    /// False if the view was stale. It has then caught up.
    pub async fn commit(mut self, until_seen: bool) -> Result<bool> {
        let (transaction, sequel) = (std::mem::take(&mut self.transaction), self.sequel.take());
        let sent = Instant::now();
        let outcome = self.store.bounded(async {
            let Some(revision) = self.store.write(&*self.ledger, transaction).await? else {
                return self.store.sync().await.map(|()| false);
            };
            sequel.into_iter().for_each(|sequel| sequel(revision));
            if until_seen {
                self.store.reach(&*self.ledger, revision).await;
            }
            Ok(true)
        });
        let outcome = outcome.await;
        if until_seen && outcome.is_ok() {
            self.store.lag.lock().note(sent);
        }
        outcome
    }
}

impl Drop for Pending {
    fn drop(&mut self) {
        let claims = &mut self.store.claims.lock();
        self.claimed.iter().for_each(|key| drop(claims.remove(key)));
        self.store.released.ring();
    }
}

/// Notes a write as failed, also if its caller gives up on it.
struct Unanswered<'a>(&'a Store, Option<Instant>);

impl Drop for Unanswered<'_> {
    fn drop(&mut self) {
        if let Some(began) = self.1 {
            self.0.refusing_since.lock().get_or_insert(began);
            self.0.freshness.lock().refused = Some(Instant::now());
        }
    }
}

/// Forgets the waiters on a key that have given up.
struct Tidy<'a>(&'a Store, &'a Key);

impl Drop for Tidy<'_> {
    fn drop(&mut self) {
        let on_write = &mut self.0.waits.lock().on_write;
        if let Some(waiters) = on_write.get_mut(self.1) {
            waiters.retain(|waiter| !waiter.is_closed());
            if waiters.is_empty() {
                on_write.remove(self.1);
            }
        }
    }
}

fn problem(error: LedgerError) -> Problem {
    match error {
        LedgerError::Invalid(_) => Problem::new(stillpoint_api::Code::Failed, error),
        _ => Problem::unreachable(error),
    }
}
