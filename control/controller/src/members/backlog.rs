//! How far behind the threads are that carry a controller's connections and handshakes. The ledger's
//! pace does not show that, nor do the timers of the threads that decide.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::{NAP, Vigil};
use crate::Controller;

/// A handshake waits in such a queue several times, and must end well within a call's budget.
const LONG: Duration = Duration::from_millis(80);

/// Fewer hosts cannot fill those queues, so their controllers are spared the wake-ups.
const FROM_HOSTS: usize = 1000;
const COUNT_HOSTS_EVERY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Backlog {
    /// How late the last nap ended, and when the one under way should end.
    naps: Mutex<(Duration, Option<Instant>)>,
}

impl Backlog {
    pub fn is_long(&self) -> bool {
        let (last, due) = *self.naps.lock();
        last > LONG || due.is_some_and(|due| due.elapsed() > LONG)
    }

    /// Naps on each runtime, and returns how late the last one woke.
    async fn measure(&self, runtimes: &[Handle]) -> Duration {
        let due = Instant::now() + NAP;
        self.naps.lock().1 = Some(due);
        let nap = |runtime: &Handle| {
            runtime.spawn(async move {
                sleep_until(due).await;
                due.elapsed()
            })
        };
        let naps = join_all(runtimes.iter().map(nap));
        let late = match timeout_at(due + Vigil::BREAK, naps).await {
            Ok(naps) => naps.into_iter().flatten().max().unwrap_or_default().min(Vigil::BREAK),
            Err(_) => Vigil::BREAK,
        };
        *self.naps.lock() = (late, None);
        late
    }
}

impl Controller {
    /// While any of these is behind, the controller is more patient with hosts, and begins few moves.
    pub async fn watch_backlog(self: Arc<Self>, runtimes: Vec<Handle>) {
        loop {
            if self.store.view().tally.hosts < FROM_HOSTS {
                *self.backlog.naps.lock() = Default::default();
                sleep(COUNT_HOSTS_EVERY).await;
                continue;
            }
            let late = self.backlog.measure(&runtimes).await;
            if late >= NAP {
                self.vigil.lock().delay.note(late);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn one_runtime_that_is_behind_shows_before_it_has_caught_up() {
        let backlog = Backlog::default();
        assert!(backlog.measure(&[Handle::current()]).await < NAP && !backlog.is_long());

        // Nothing drives it.
        let stuck = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let soon = async {
            sleep(NAP + LONG * 2).await;
            backlog.is_long()
        };
        let both = [Handle::current(), stuck.handle().clone()];
        let seen = tokio::join!(backlog.measure(&both), soon);
        stuck.shutdown_background();
        assert_eq!(seen, (Vigil::BREAK, true));

        backlog.measure(&[Handle::current()]).await;
        assert!(!backlog.is_long());
    }
}
