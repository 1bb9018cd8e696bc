//! Makes slices wait until one direction's [`Schedule`] lets them go.
//!
//! It has no task of its own. Whoever changes the queue lets go what is due, and then sets the
//! alarms of the best claims that remain. Each of those does the same when it wakes or is dropped,
//! so the queue never waits without an alarm, and one stream that wakes late costs no rate.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_precopy::{Claim, ClaimId, Schedule, Turn, Urgency};
use tokio::time::Instant;

use super::alarm::Alarm;

/// How many claims have their alarms set.
const ALARMS: usize = 3;

/// Lets go the claims that were waiting when the limit was lifted.
const UNLIMITED_BYTES_S: u64 = 1 << 40;

/// Without a limit, nothing waits.
pub(crate) struct Pacer {
    is_limited: AtomicBool,
    queue: Mutex<Queue>,
}

struct Queue {
    schedule: Schedule,
    origin: Instant,
    /// A claim has gone when it is no longer here.
    waiting: BTreeMap<ClaimId, (Waker, Alarm)>,
}

/// Withdraws a claim whose wait is dropped.
struct Place<'a> {
    queue: &'a Mutex<Queue>,
    id: Option<ClaimId>,
}

impl Pacer {
    /// It has no limit yet.
    pub(super) fn new(schedule: fn(u64) -> Schedule, origin: Instant) -> Self {
        let schedule = schedule(UNLIMITED_BYTES_S);
        let queue = Queue { schedule, origin, waiting: BTreeMap::new() };
        Self { is_limited: AtomicBool::new(false), queue: Mutex::new(queue) }
    }

    pub(super) fn set_limit(&self, bytes_s: Option<u64>) {
        let mut queue = self.queue.lock();
        let now = queue.origin.elapsed();
        queue.schedule.set_rate(bytes_s.unwrap_or(UNLIMITED_BYTES_S), now);
        self.is_limited.store(bytes_s.is_some(), Relaxed);
        queue.advance(None);
    }

    fn limited(&self) -> Option<&Mutex<Queue>> {
        self.is_limited.load(Relaxed).then_some(&self.queue)
    }

    /// Returns when the claim's bytes may be sent.
    pub async fn admit(&self, claim: Claim, alarm: &Alarm) {
        let Some(queue) = self.limited() else { return };
        let mut place = Place { queue, id: None };
        poll_fn(|context| place.poll(claim, alarm, context)).await;
    }

    /// Counts `bytes` if the rate allows them now, and nobody is waiting.
    pub fn admit_if_idle(&self, bytes: u64) -> bool {
        self.at_once(|queue, now| {
            queue.waiting.is_empty() && queue.schedule.charge_if_free(bytes, now)
        })
        .unwrap_or(true)
    }

    /// Counts a few bytes that go at once.
    pub fn charge(&self, bytes: u64) {
        self.at_once(|queue, now| queue.schedule.charge(bytes, now));
    }

    fn at_once<T>(&self, work: impl FnOnce(&mut Queue, Duration) -> T) -> Option<T> {
        let mut queue = self.limited()?.lock();
        let now = queue.origin.elapsed();
        Some(work(&mut queue, now))
    }

    pub fn rerank(&self, owner: u128, urgency: Urgency) {
        if let Some(mut queue) = self.limited().map(Mutex::lock) {
            queue.schedule.rerank(owner, urgency);
            queue.advance(None);
        }
    }
}

impl Queue {
    /// Each pass of the loop removes a claim, returns, or finds that the clock has reached the time
    /// for the best one. `awake` is being polled and needs no waking.
    fn advance(&mut self, awake: Option<ClaimId>) {
        loop {
            let now = self.origin.elapsed();
            match self.schedule.turn(now) {
                Turn::Idle => return,
                Turn::Go(id) => {
                    if let Some((waker, _)) = self.waiting.remove(&id).filter(|_| Some(id) != awake)
                    {
                        waker.wake();
                    }
                }
                Turn::Wait(..) => {
                    let has_rung = |(id, due)| {
                        let (waker, alarm) = &self.waiting[&id];
                        alarm
                            .poll_until(self.origin + due, &mut Context::from_waker(waker))
                            .is_ready()
                    };
                    if !self.schedule.upcoming().take(ALARMS).any(has_rung) {
                        return;
                    }
                }
            }
        }
    }
}

impl Place<'_> {
    fn poll(&mut self, claim: Claim, alarm: &Alarm, context: &mut Context<'_>) -> Poll<()> {
        let mut queue = self.queue.lock();
        if self.id.is_none_or(|id| queue.waiting.contains_key(&id)) {
            let id = *self.id.get_or_insert_with(|| queue.schedule.claim(claim));
            queue.waiting.insert(id, (context.waker().clone(), alarm.clone()));
            queue.advance(Some(id));
            if queue.waiting.contains_key(&id) {
                return Poll::Pending;
            }
        }
        self.id = None;
        Poll::Ready(())
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let Some(id) = self.id else { return };
        let mut queue = self.queue.lock();
        queue.schedule.withdraw(id);
        queue.waiting.remove(&id);
        // The alarm may have been set to wake this claim, so the next one must set it again.
        if let Some((_, (next, _))) = queue.waiting.first_key_value() {
            next.wake_by_ref();
        }
    }
}
