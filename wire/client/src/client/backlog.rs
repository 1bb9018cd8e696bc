//! Refuses new pauses while the caller's own process is behind.
//!
//! A call's deadline is a timer, which waits in the same queue as the work of all other calls. A
//! process that is given less CPU than its calls need would answer later and later. A refusal costs
//! next to nothing, so refusing keeps that queue short.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_api::{Code, Problem, Result};
use tokio::time::{Instant, sleep_until};

/// Fewer commands than this are too little work to make a timer late by much.
const CROWD: usize = 128;
const MAX_LAG: Duration = Duration::from_millis(100);
const TICK: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Backlog {
    commands: AtomicUsize,
    /// While there is a crowd.
    ticker: Mutex<Option<Ticker>>,
}

struct Ticker {
    due: Instant,
    /// Falls by halves, since a starved process runs in bursts.
    lately: Duration,
}

/// A command is under way until this is dropped.
pub struct UnderWay<'a>(&'a Backlog);

impl Backlog {
    pub fn enter(self: &Arc<Self>) -> UnderWay<'_> {
        if self.commands.fetch_add(1, Relaxed) >= CROWD {
            self.ticker.lock().get_or_insert_with(|| {
                let due = Instant::now() + TICK;
                tokio::spawn(self.clone().tick(due));
                Ticker { due, lately: Duration::ZERO }
            });
        }
        UnderWay(self)
    }

    pub fn check(&self) -> Result<()> {
        let commands = self.commands.load(Relaxed);
        // Refusals soon thin the crowd, but the process is behind until its timers say otherwise.
        let is_late = |ticker: &Ticker| {
            ticker.lately > MAX_LAG || commands > CROWD && ticker.due.elapsed() > MAX_LAG
        };
        if self.ticker.lock().as_ref().is_some_and(is_late) {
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
        self.0.commands.fetch_sub(1, Relaxed);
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
        let backlog = Arc::<Backlog>::default();
        drop(Vec::from_iter((0..=CROWD).map(|_| backlog.enter())));
        for _ in 0..5 {
            tokio::time::advance(MAX_LAG * 8).await;
            tokio::task::yield_now().await;
            assert!(backlog.check().is_err(), "a pause is let in that cannot return in time");
        }
        sleep(TICK * 10).await;
        assert!(backlog.check().is_ok());
    }
}
