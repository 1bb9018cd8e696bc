//! How long this controller's writes take to show in its view, and how many new moves that leaves
//! room for. Past its capacity, more moves would only make each call late. See `journal/overload.md`.

use std::time::Duration;

use tokio::time::Instant;

use super::Store;

/// The time that a write may spend in queues. It is well below every timer between nodes.
const TARGET: Duration = Duration::from_millis(80);

const LEAST_WRITES: f64 = 4.0;
const FIRST_WRITES: f64 = 32.0;
const MOST_WRITES: f64 = 128.0;

/// The quickest write of the last one or two such spans shows what the ledger itself takes.
const SPAN: Duration = Duration::from_secs(30);

pub struct Lag {
    latest: Duration,
    /// In this span, and in the one before.
    quickest: [Duration; 2],
    span_began: Option<Instant>,
    window: f64,
    /// When `window` was last set, and how many writes have ended since.
    round: (Option<Instant>, usize),
}

impl Default for Lag {
    fn default() -> Self {
        let (latest, span_began, round) = Default::default();
        Self { latest, quickest: [Duration::MAX; 2], span_began, window: FIRST_WRITES, round }
    }
}

impl Lag {
    /// The view has just shown the outcome of a write that was `sent` then.
    pub fn note(&mut self, sent: Instant) {
        let now = Instant::now();
        if self.span_began.is_none_or(|began| now - began > SPAN) {
            (self.span_began, self.quickest) = (Some(now), [Duration::MAX, self.quickest[0]]);
        }
        self.latest = now - sent;
        self.quickest[0] = self.quickest[0].min(self.latest);
        self.round.1 += 1;
        // An earlier write says nothing of the window as it is now.
        if self.round.0.is_some_and(|began| sent < began) {
            return;
        }
        let allowed = TARGET + self.quickest[0].min(self.quickest[1]);
        let factor = allowed.div_duration_f64(self.latest).clamp(0.5, 1.25);
        // A window that is not used has not been put to the test.
        let tested = (self.round.1 as f64).clamp(FIRST_WRITES, MOST_WRITES);
        self.window = (self.window * factor).clamp(LEAST_WRITES, tested);
        self.round = (Some(now), 0);
    }
}

impl Store {
    /// How many writes that begin moves may be at the ledger at once.
    pub fn room_for_moves(&self) -> usize {
        self.lag.lock().window as usize
    }

    /// For a queue that the writes' own time does not show.
    pub fn halve_room_for_moves(&self) {
        let mut lag = self.lag.lock();
        lag.window = (lag.window / 2.0).max(LEAST_WRITES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The window and the lag after a while, if each move has three writes.
    async fn settle(lag: &mut Lag, ledger_ms: u64, move_ms: u64) -> (u64, u128) {
        for _ in 0..40 {
            let (sent, moves) = (Instant::now(), lag.window as u64);
            tokio::time::advance(Duration::from_millis(ledger_ms + moves * move_ms)).await;
            (0..moves * 3).for_each(|_| lag.note(sent));
        }
        (lag.window as u64, lag.latest.as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn queues_shrink_the_window_and_a_slow_ledger_does_not() {
        let lag = &mut Lag::default();
        assert_eq!(settle(lag, 5, 0).await, (128, 5));
        assert_eq!(settle(lag, 5, 10).await, (8, 85));
        assert_eq!(settle(lag, 5, 0).await, (128, 5));
        assert_eq!(settle(&mut Lag::default(), 400, 0).await, (128, 400));
    }
}
