//! Whether the view is current. A watch that has been cut off is as quiet as a ledger at rest, so
//! the ledger is asked.

use std::sync::Arc;
use std::time::Duration;

use stillpoint_protocol::spawn;
use tokio::time::{Instant, sleep};

use super::Store;
use crate::key::Key;

const ASK_EVERY: Duration = Duration::from_millis(250);
const CURRENT_FOR: Duration = Duration::from_secs(1);

/// How long a view that was stale must stay current before others rely on it again.
const STEADY_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Freshness {
    /// The view has every write that was acknowledged before this.
    confirmed: Option<Instant>,
    /// When it last ceased to be stale.
    recovered: Option<Instant>,
    /// How old it was then.
    worst_age: Duration,
    /// When a write last failed.
    pub refused: Option<Instant>,
}

impl Freshness {
    pub fn confirm(&mut self, asked: Instant) {
        if self.has_lapsed() {
            self.recovered = Some(Instant::now());
            self.worst_age = self.confirmed.map_or(Duration::ZERO, |then| then.elapsed());
        }
        self.confirmed = self.confirmed.max(Some(asked));
    }

    fn has_lapsed(&self) -> bool {
        self.confirmed.is_some() && !self.is_within(CURRENT_FOR)
    }

    fn is_within(&self, age: Duration) -> bool {
        self.confirmed.is_some_and(|confirmed| confirmed.elapsed() < age)
    }
}

impl Store {
    /// Runs for ever. The questions overlap, so that a ledger is not taken for gone when it is slow.
    pub async fn keep_confirming(self: Arc<Self>) {
        while !self.wait_for(Key::Format, Instant::now() + CURRENT_FOR, |_| true).await {}
        loop {
            let store = self.clone();
            spawn(async move { drop(store.sync().await) });
            sleep(ASK_EVERY).await;
        }
    }

    /// A try to read the ledger has failed, and none has succeeded since. A slow one is no failure.
    pub fn has_failed_to_load(&self) -> bool {
        self.state.read().trouble.is_some()
    }

    /// Whether the view lacks no write that is older than `age`.
    pub fn was_confirmed_within(&self, age: Duration) -> bool {
        self.freshness.lock().is_within(age)
    }

    /// How much the view may lag. None if it has never been confirmed.
    pub fn age(&self) -> Option<Duration> {
        self.freshness.lock().confirmed.map(|confirmed| confirmed.elapsed())
    }

    pub fn is_current(&self) -> bool {
        self.was_confirmed_within(CURRENT_FOR)
    }

    pub fn has_been_current_since(&self, then: Instant) -> bool {
        let freshness = self.freshness.lock();
        freshness.is_within(CURRENT_FOR) && freshness.recovered.is_none_or(|it| it < then)
    }

    /// Current, and not just now and then, but for lapses that are shorter than `brief`.
    pub fn is_steady_but_for(&self, brief: Duration) -> bool {
        let (freshness, limit) = (self.freshness.lock(), CURRENT_FOR + brief);
        let has_just_recovered = freshness.recovered.is_some_and(|it| it.elapsed() < STEADY_AFTER);
        freshness.is_within(limit) && !(has_just_recovered && freshness.worst_age >= limit)
    }

    /// It has been current before, and stale lately.
    pub fn is_recovering(&self) -> bool {
        self.was_stale_within(STEADY_AFTER)
    }

    /// A ledger whose disk is full is current, but takes no write.
    pub fn was_away_within(&self, span: Duration) -> bool {
        self.was_stale_within(span)
            || self.freshness.lock().refused.is_some_and(|then| then.elapsed() < span)
    }

    fn was_stale_within(&self, span: Duration) -> bool {
        let freshness = self.freshness.lock();
        freshness.has_lapsed() || freshness.recovered.is_some_and(|then| then.elapsed() < span)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_lapse_that_is_longer_than_brief_counts() {
        let (store, brief) = (Store::default(), Duration::from_secs(3));
        store.freshness.lock().confirm(Instant::now());
        for (lapse, is_brief) in [(brief / 2, true), (brief * 2, false)] {
            sleep(CURRENT_FOR + lapse).await;
            assert_eq!(store.is_steady_but_for(brief), is_brief);
            store.freshness.lock().confirm(Instant::now());
            assert_eq!(
                (store.is_steady_but_for(Duration::ZERO), store.is_steady_but_for(brief)),
                (false, is_brief)
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_ledger_that_answers_now_and_then_never_makes_a_view_steady() {
        let store = Store::default();
        let confirm_after = async |wait| {
            sleep(wait).await;
            store.freshness.lock().confirm(Instant::now());
            store.is_steady_but_for(Duration::ZERO)
        };
        assert!(!store.is_current());
        assert!(confirm_after(ASK_EVERY).await);
        for _ in 0..5 {
            assert!(!confirm_after(CURRENT_FOR).await && !confirm_after(ASK_EVERY).await);
            assert!(store.is_current());
        }
        for _ in 0..6 {
            assert!(!confirm_after(ASK_EVERY).await);
        }
        assert!(confirm_after(ASK_EVERY).await);
    }
}
