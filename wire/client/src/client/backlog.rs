//! Refuses new pauses while the caller's own process is behind.
//!
//! A call's deadline is a timer, which waits in the same queue as the work of all other calls. A
//! process that is given less CPU than its calls need would answer later and later. A refusal costs
//! next to nothing, so refusing keeps that queue short.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_api::{Code, Problem, Result};
use tokio::runtime::{Handle, Id};
use tokio::time::{Instant, sleep_until};

/// Fewer commands than this are too little work to make a timer late by much.
const CROWD: usize = 128;
const MAX_LAG: Duration = Duration::from_millis(100);
/// A starved process catches up while it refuses, and would then let in more than it can give up in time.
const MOST_AFTER_A_LAG: usize = 512;
const REMEMBERED_FOR: Duration = Duration::from_secs(5);
const TICK: Duration = Duration::from_millis(10);

/// A client with no more commands than this at once adds nothing to the queue, and is never refused.
const FEW: usize = 16;

/// One client's part in its runtime's backlog.
pub struct Share {
    backlog: Arc<Backlog>,
    commands: AtomicUsize,
    busy_at: Mutex<Option<Instant>>,
}

impl Share {
    pub fn new() -> Self {
        let (commands, busy_at) = Default::default();
        Self { backlog: Backlog::of_this_runtime(), commands, busy_at }
    }

    pub fn enter(&self) -> [UnderWay<'_>; 2] {
        if self.commands.fetch_add(1, Relaxed) >= FEW {
            *self.busy_at.lock() = Some(Instant::now());
        }
        [UnderWay(&self.commands), self.backlog.enter()]
    }

    pub fn check(&self) -> Result<()> {
        if is_recent(&self.busy_at) { self.backlog.check() } else { Ok(()) }
    }
}

fn is_recent(time: &Mutex<Option<Instant>>) -> bool {
    time.lock().is_some_and(|it| it.elapsed() < REMEMBERED_FOR)
}

#[derive(Default)]
struct Backlog {
    commands: AtomicUsize,
    /// While there is a crowd.
    ticker: Mutex<Option<Ticker>>,
    lagged_at: Mutex<Option<Instant>>,
}

struct Ticker {
    due: Instant,
    /// Falls by halves, since a starved process runs in bursts.
    lately: Duration,
}

/// A command is under way until this is dropped.
pub struct UnderWay<'a>(&'a AtomicUsize);

impl Backlog {
    /// All clients on a runtime share its queue, and so one count.
    fn of_this_runtime() -> Arc<Self> {
        static ALL: Mutex<Vec<(Id, Weak<Backlog>)>> = Mutex::new(Vec::new());
        let Ok(id) = Handle::try_current().map(|runtime| runtime.id()) else {
            return Arc::default();
        };
        let mut all = ALL.lock();
        all.retain(|(_, backlog)| backlog.strong_count() > 0);
        let known = all.iter().filter(|(runtime, _)| *runtime == id).find_map(|it| it.1.upgrade());
        known.unwrap_or_else(|| {
            let new = Arc::default();
            all.push((id, Arc::downgrade(&new)));
            new
        })
    }

    fn enter(self: &Arc<Self>) -> UnderWay<'_> {
        if self.commands.fetch_add(1, Relaxed) >= CROWD {
            self.ticker.lock().get_or_insert_with(|| {
                let due = Instant::now() + TICK;
                tokio::spawn(self.clone().tick(due));
                Ticker { due, lately: Duration::ZERO }
            });
        }
        UnderWay(&self.commands)
    }

    fn check(&self) -> Result<()> {
        let commands = self.commands.load(Relaxed);
        let has_lagged = || is_recent(&self.lagged_at);
        // Refusals soon thin the crowd, but the process is behind until its timers say otherwise.
        let is_late = |ticker: &Ticker| {
            ticker.lately > MAX_LAG && has_lagged()
                || commands > CROWD && ticker.due.elapsed() > MAX_LAG
        };
        if self.ticker.lock().as_ref().is_some_and(is_late)
            || commands > MOST_AFTER_A_LAG && has_lagged()
        {
            let detail = format!("this client is short of CPU, with {commands} commands under way");
            return Err(Problem::new(Code::Overloaded, detail));
        }
        Ok(())
    }

    /// Ends with the crowd, once its own timer is on time.
    async fn tick(self: Arc<Self>, mut due: Instant) {
        let mut lately = Duration::ZERO;
        loop {
            sleep_until(due).await;
            (lately, due) = (due.elapsed().max(lately / 2), Instant::now() + TICK);
            if lately > MAX_LAG {
                *self.lagged_at.lock() = Some(Instant::now());
            }
            let goes_on = self.commands.load(Relaxed) > CROWD || lately > MAX_LAG;
            *self.ticker.lock() = goes_on.then_some(Ticker { due, lately });
            if !goes_on {
                return;
            }
        }
    }
}

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test]
    async fn only_a_crowd_and_a_late_timer_together_refuse() {
        let backlog = Arc::<Backlog>::default();
        let starve = || std::thread::sleep(MAX_LAG * 2);
        let mut commands: Vec<_> = (0..CROWD).map(|_| backlog.enter()).collect();
        starve();
        assert!(backlog.check().is_ok());

        commands.push(backlog.enter());
        starve();
        assert_eq!(backlog.check().unwrap_err().code, Code::Overloaded);

        let caught_up = async {
            while backlog.check().is_err() {
                sleep(TICK).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(30), caught_up).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn refusals_outlast_the_crowd_while_timers_are_late() {
        let backlog = Share::new();
        drop(Vec::from_iter((0..=CROWD).map(|_| backlog.enter())));
        for _ in 0..5 {
            tokio::time::advance(MAX_LAG * 8).await;
            tokio::task::yield_now().await;
            assert!(backlog.check().is_err(), "a pause is let in that cannot return in time");
        }
        sleep(TICK * 10).await;
        assert!(backlog.check().is_ok());

        let other_client = Share::new();
        let _burst = Vec::from_iter((0..=MOST_AFTER_A_LAG).map(|_| other_client.enter()));
        assert!(backlog.check().is_err(), "the next burst is let in whole");
        assert!(Share::new().check().is_ok(), "a quiet client is refused");
        sleep(REMEMBERED_FOR).await;
        assert!(backlog.check().is_ok());
    }
}
