//! Knows the commands that a daemon or a client has under way, and when a further pause would only do harm.
//!
//! A queue that is served in order grows until every command in it runs out of time, and each such
//! pause adds a withdrawal. Handoffs and heartbeats wait in the same queues. A pause that is refused
//! unsent needs no trip to the host, no resume and no withdrawal.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_api::{Code, Problem, Result};
use tokio::time::Instant;

/// A guest is backed up when it has this many commands under way, and one has waited this long.
const BACKLOG: usize = 16;
const BACKLOG_AGE: Duration = Duration::from_millis(500);

/// The way to all guests is jammed when this many are being waited for, and none has answered
/// promptly for a while. Stuck hosts cause that only if hardly any command goes elsewhere.
const CROWD: usize = 128;
/// Beyond the quickest answer ever, which stands for the distance.
const PROMPT: Duration = Duration::from_millis(80);
/// More than any distance on Earth explains.
const FARTHEST: Duration = Duration::from_millis(400);
const JAMMED_AFTER: Duration = Duration::from_millis(250);
/// Finds out when a jam is over.
const SCOUT_EVERY: Duration = Duration::from_millis(5);

/// When a command was sent, and its number.
type Sent = (Instant, u64);

/// `G` names a guest.
pub struct Traffic<G>(Mutex<State<G>>);

struct State<G> {
    under_way: BTreeMap<G, BTreeSet<Sent>>,
    numbered: u64,
    quickest: Duration,
    flowed_at: Instant,
    scouted_at: Instant,
}

/// Counts a command as under way until it is dropped.
pub struct UnderWay<'a, G: Ord> {
    traffic: &'a Traffic<G>,
    guest: G,
    sent: Sent,
}

impl<G> Default for Traffic<G> {
    fn default() -> Self {
        let (under_way, now) = (BTreeMap::new(), Instant::now());
        Self(Mutex::new(State {
            under_way,
            numbered: 0,
            quickest: FARTHEST,
            flowed_at: now,
            scouted_at: now,
        }))
    }
}

impl<G: Ord + Clone> Traffic<G> {
    pub fn enter(&self, guest: G) -> UnderWay<'_, G> {
        let (mut state, now) = (self.0.lock(), Instant::now());
        if state.under_way.len() < CROWD {
            state.flowed_at = now;
        }
        state.numbered += 1;
        let sent = (now, state.numbered);
        state.under_way.entry(guest.clone()).or_default().insert(sent);
        UnderWay { traffic: self, guest, sent }
    }

    #[cfg(test)]
    pub(crate) fn is_idle(&self) -> bool {
        self.0.lock().under_way.is_empty()
    }

    /// Call it before a pause enters. Other commands are never refused.
    pub fn check_pause(&self, guest: &G) -> Result<()> {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let refuse = |cause| Err(Problem::new(Code::Overloaded, cause));
        let own = state.under_way.get(guest);
        let oldest = own.filter(|all| all.len() >= BACKLOG).and_then(BTreeSet::first);
        if oldest.is_some_and(|(since, _)| now - *since >= BACKLOG_AGE) {
            return refuse("too many earlier commands for this guest are still waiting for it");
        }
        if state.under_way.len() >= CROWD && now - state.flowed_at >= JAMMED_AFTER {
            if own.is_some() || now - state.scouted_at < SCOUT_EVERY {
                return refuse("commands are queueing on the way to all guests");
            }
            state.scouted_at = now;
        }
        Ok(())
    }
}

impl<G: Ord> UnderWay<'_, G> {
    pub fn finish<T>(self, outcome: &Result<T>) {
        if outcome.is_ok() {
            let (mut state, now) = (self.traffic.0.lock(), Instant::now());
            let took = now - self.sent.0;
            state.quickest = state.quickest.min(took);
            if took < state.quickest + PROMPT {
                state.flowed_at = now;
            }
        }
    }
}

impl<G: Ord> Drop for UnderWay<'_, G> {
    fn drop(&mut self) {
        let under_way = &mut self.traffic.0.lock().under_way;
        if under_way
            .get_mut(&self.guest)
            .is_some_and(|all| all.remove(&self.sent) && all.is_empty())
        {
            under_way.remove(&self.guest);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::task::JoinSet;
    use tokio::time::{sleep, sleep_until};

    use super::*;
    use crate::COMMAND_BUDGET;

    /// Sends 1,000 pauses a second for 10 s, each to the guest that `route` names and answered when
    /// it says. Returns how many were refused, and how many ran out of time.
    async fn play(mut route: impl FnMut(u128) -> (u128, Arc<dyn Path>)) -> (usize, usize) {
        let (traffic, mut calls) = (Arc::new(Traffic::default()), JoinSet::new());
        for number in 0..10_000 {
            let (traffic, (guest, path)) = (traffic.clone(), route(number));
            calls.spawn(async move {
                traffic.check_pause(&guest).ok()?;
                let under_way = traffic.enter(guest);
                let (answered, deadline) = (path.answers_at(), Instant::now() + COMMAND_BUDGET);
                sleep_until(answered.min(deadline)).await;
                under_way.finish(&Ok(()));
                Some(answered > deadline)
            });
            sleep(Duration::from_millis(1)).await;
        }
        let outcomes = calls.join_all().await;
        assert!(traffic.is_idle());
        let count = |outcome| outcomes.iter().filter(|other| **other == outcome).count();
        (count(None), count(Some(true)))
    }

    trait Path: Send + Sync {
        fn answers_at(&self) -> Instant;
    }

    /// Serves 800 commands a second, in order, even those whose callers have given up.
    struct Queue(Mutex<Instant>);

    impl Path for Queue {
        fn answers_at(&self) -> Instant {
            let mut free_at = self.0.lock();
            *free_at = Instant::now().max(*free_at) + Duration::from_micros(1250);
            *free_at
        }
    }

    impl Path for Duration {
        fn answers_at(&self) -> Instant {
            Instant::now() + *self
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_what_a_guest_or_the_way_to_all_cannot_take_is_refused_and_nothing_runs_out_of_time()
     {
        for guests in [1, 5000] {
            let queue = Arc::new(Queue(Mutex::new(Instant::now())));
            let (refused, late) = play(|number| (number % guests, queue.clone())).await;
            assert!((1..=2100).contains(&refused) && late == 0, "{guests}: {refused}, {late}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn distance_is_no_jam() {
        for round_trip in [150, 300].map(Duration::from_millis) {
            assert_eq!(play(|number| (number, Arc::new(round_trip))).await, (0, 0));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn silent_guests_get_no_other_guests_pause_refused() {
        let delay = |number| Duration::from_millis(if number % 100 == 0 { 1 } else { 60_000 });
        assert_eq!(play(|number| (number, Arc::new(delay(number)))).await, (0, 9900));
    }
}
