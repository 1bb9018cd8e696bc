//! A guest that would not run anyway loses nothing in a final pause, until somebody may want it to.

use std::future::pending;
use std::time::Duration;

use stillpoint_protocol::COMMAND_BUDGET;
use stillpoint_runstate::{HoldKind, State};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

use crate::copy::GuestCopy;

/// The commands that the daemon brings to one copy. Any of them may end its guest's rest, or wait
/// for the end of a switch-over.
#[derive(Default)]
pub struct Commands(watch::Sender<Seen>);

#[derive(Default)]
struct Seen {
    under_way: usize,
    /// Since the last final pause was prepared.
    first_at: Option<Instant>,
}

pub struct UnderWay<'a>(&'a Commands);

impl Commands {
    pub fn begin(&self) -> UnderWay<'_> {
        self.0.send_if_modified(|seen| {
            seen.under_way += 1;
            let is_first = seen.first_at.is_none();
            seen.first_at.get_or_insert_with(Instant::now);
            is_first
        });
        UnderWay(self)
    }

    fn watch(&self) -> watch::Receiver<Seen> {
        self.0.send_modify(|seen| seen.first_at = (seen.under_way > 0).then(Instant::now));
        self.0.subscribe()
    }
}

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.0.0.send_if_modified(|seen| {
            seen.under_way -= 1;
            false
        });
    }
}

/// Says from when a final pause counts against its limit.
#[derive(Clone)]
pub struct Stopwatch {
    pub began: Instant,
    rest: Option<Rest>,
}

#[derive(Clone)]
struct Rest {
    commands: watch::Receiver<Seen>,
    /// When the last of its holds lapses, if they all do.
    until: Option<Instant>,
}

impl Stopwatch {
    /// For a guest that has been kept from running since then.
    pub fn since(began: Instant) -> Self {
        Self { began, rest: None }
    }

    /// For a final pause that is about to begin.
    pub async fn start(copy: &GuestCopy) -> Self {
        let (commands, asked_at) = (copy.commands.watch(), Instant::now());
        let status = timeout(COMMAND_BUDGET, copy.machine.status()).await;
        let left = status.ok().and_then(|status| rest_left(&status.ok()?.state));
        let rest = left.map(|left| Rest { commands, until: asked_at.checked_add(left) });
        Self { began: Instant::now(), rest }
    }

    /// None while no end of the guest's rest is in sight.
    pub fn counts_from(&self) -> Option<Instant> {
        let Some(Rest { commands, until }) = &self.rest else { return Some(self.began) };
        let ends = commands.borrow().first_at.into_iter().chain(*until).min();
        ends.map(|at| at.max(self.began))
    }

    /// The time that has counted so far.
    pub fn stopped(&self) -> Duration {
        self.counts_from().map_or(Duration::ZERO, |from| from.elapsed())
    }

    pub fn is_at_rest(&self) -> bool {
        self.counts_from().is_none_or(|from| from > Instant::now())
    }

    /// When `length` will have counted, as things stand, or else the `deadline`.
    pub fn time_of(&self, length: Duration, deadline: Instant) -> Instant {
        let at = self.counts_from().and_then(|from| from.checked_add(length));
        at.map_or(deadline, |at| at.min(deadline))
    }

    /// When its holds lapse, if that is after `length` would have counted for a running guest.
    pub fn lapse_after(&self, length: Duration) -> Option<Instant> {
        Some(self.rest.as_ref()?.until?.max(self.began.checked_add(length)?))
    }

    /// Never returns for a guest that was not at rest.
    pub async fn until_wanted(&self) {
        match self.rest.clone() {
            Some(mut rest) => drop(rest.commands.wait_for(|seen| seen.first_at.is_some()).await),
            None => pending().await,
        }
    }

    /// Gives `work` up once `length` has counted, or at the `deadline`.
    pub async fn within<T>(
        &self,
        length: Duration,
        deadline: Instant,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let after_a_command = async {
            self.until_wanted().await;
            sleep_until(self.time_of(length, deadline)).await;
        };
        tokio::select! {
            biased;
            done = work => Some(done),
            () = sleep_until(self.time_of(length, deadline)) => None,
            () = after_a_command => None,
        }
    }
}

/// For how long the guest stays as it is without a command. None if it may run now.
pub fn rest_left(state: &State) -> Option<Duration> {
    let lasting = state.holds.iter().filter(|it| it.kind == HoldKind::Pause || it.kind.is_halt());
    let left =
        lasting.map(|it| it.until.map_or(Duration::MAX, |at| at.saturating_sub(state.clock)));
    left.chain(state.suspended_at.map(|_| Duration::MAX)).max()
}
