//! Decides which task runs next, from the seed alone.
//!
//! tokio wakes a `watch` channel's receivers in an order that it draws at random. So a woken task
//! only joins a set here. Once tokio's queue has drained, the set is shuffled and let through. That
//! makes a seed replay exactly, and gives each seed its own interleavings.

use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::mem;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use stillpoint_protocol::{Scope, spawn_in};
use tokio::task::{AbortHandle, Id, JoinHandle};
use tokio::time::Instant;

use super::dice::Dice;

/// More rounds than this at one instant mean that some task spins.
const SPIN: u32 = 200_000;

#[derive(Default)]
pub struct Scheduler(Mutex<Turns>);

#[derive(Default)]
struct Turns {
    /// Ids rise in the order in which tasks are spawned.
    waiting: BTreeMap<Id, Waker>,
    granted: BTreeSet<Id>,
    driver: Option<Waker>,
}

impl Scheduler {
    /// Lets tasks through, and returns only if one spins. It must be polled by `block_on`, which
    /// happens only when no task is queued.
    pub async fn drive(&self, dice: &Dice) {
        let (mut instant, mut rounds) = (Instant::now(), 0);
        poll_fn(|context| {
            let now = Instant::now();
            rounds = if mem::replace(&mut instant, now) == now { rounds + 1 } else { 0 };
            let turns = &mut *self.0.lock();
            let mut round: Vec<_> = mem::take(&mut turns.waiting).into_iter().collect();
            dice.shuffle(&mut round);
            // The rest wait for the next round, so that some tasks fall several steps behind.
            let passing = dice.range(0..=round.len()).max(1).min(round.len());
            turns.waiting.extend(round.drain(passing..));
            for (id, task) in round {
                turns.granted.insert(id);
                task.wake();
            }
            match turns.waiting.is_empty() {
                true => turns.driver = Some(context.waker().clone()),
                false => context.waker().wake_by_ref(),
            }
            if rounds > SPIN { Poll::Ready(()) } else { Poll::Pending }
        })
        .await
    }

    fn poll_turn(&self, context: &Context<'_>) -> Poll<()> {
        let (id, turns) = (tokio::task::id(), &mut *self.0.lock());
        if turns.granted.remove(&id) {
            return Poll::Ready(());
        }
        turns.waiting.insert(id, context.waker().clone());
        turns.driver.take().into_iter().for_each(Waker::wake);
        Poll::Pending
    }
}

/// One process's tasks, from its start until it is killed.
pub struct Life {
    pub born: Instant,
    scheduler: Arc<Scheduler>,
    state: Mutex<Vitals>,
}

#[derive(Default)]
struct Vitals {
    dead: bool,
    /// Freezes may overlap.
    freezes: u32,
    disturbed_at: Option<Instant>,
    sleepers: Vec<Waker>,
    tasks: Vec<AbortHandle>,
}

impl Life {
    pub fn new(scheduler: &Arc<Scheduler>) -> Arc<Self> {
        Arc::new(Self {
            born: Instant::now(),
            scheduler: scheduler.clone(),
            state: Mutex::default(),
        })
    }

    pub fn spawn<T: Send + 'static>(
        self: &Arc<Self>,
        task: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        spawn_in(self.clone(), Box::pin(task))
    }

    /// Destructors still run, unlike in a real crash, so every handle to the world checks
    /// [`is_dead`](Self::is_dead).
    pub fn kill(&self) {
        let tasks = {
            let vitals = &mut *self.state.lock();
            vitals.dead = true;
            vitals.sleepers.clear();
            mem::take(&mut vitals.tasks)
        };
        tasks.iter().for_each(AbortHandle::abort);
    }

    pub fn freeze(&self) {
        self.state.lock().freezes += 1;
    }

    pub fn thaw(&self) {
        let vitals = &mut *self.state.lock();
        vitals.freezes -= 1;
        vitals.disturbed_at = Some(Instant::now());
        vitals.sleepers.drain(..).for_each(Waker::wake);
    }

    pub fn is_dead(&self) -> bool {
        self.state.lock().dead
    }

    #[cfg(test)]
    pub fn count_tasks(&self) -> usize {
        self.state.lock().tasks.iter().filter(|task| !task.is_finished()).count()
    }

    pub fn has_run_since(&self, start: Instant) -> bool {
        let vitals = self.state.lock();
        !vitals.dead && vitals.freezes == 0 && vitals.disturbed_at.is_none_or(|at| at < start)
    }
}

impl Scope for Life {
    fn poll_awake(&self, context: &mut Context<'_>) -> Poll<()> {
        let turn = self.scheduler.poll_turn(context);
        let vitals = &mut *self.state.lock();
        if turn.is_ready() && (vitals.dead || vitals.freezes > 0) {
            vitals.sleepers.push(context.waker().clone());
            return Poll::Pending;
        }
        turn
    }

    fn adopt(&self, task: AbortHandle) {
        let vitals = &mut *self.state.lock();
        if vitals.dead {
            return task.abort();
        }
        if vitals.tasks.len() == vitals.tasks.capacity() {
            vitals.tasks.retain(|task| !task.is_finished());
        }
        vitals.tasks.push(task);
    }
}
