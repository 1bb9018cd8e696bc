//! The moments after a ledger restarts, when what it does not know may still exist.

use std::time::Duration;

use stillpoint_api::{Code, Problem, Result};
use stillpoint_handoff::Incarnation;
use tokio::time::{Instant, sleep};

use crate::Controller;
use crate::hosts::heartbeat_interval;
use crate::view::View;

/// After this long, a host that has not reported is no longer waited for.
const LONGEST: Duration = Duration::from_secs(60);

/// How long a call that changes something waits for the catch-up to end.
const PATIENCE: Duration = Duration::from_secs(6);

pub struct CatchUp {
    incarnation: Option<Incarnation>,
    since: Instant,
    /// Whether the ledger came with hosts, or one with a past has turned up. If neither, this is a
    /// new cluster, and there is nothing to catch up with.
    has_past: bool,
    /// When a host with a past last turned up.
    last_stranger: Instant,
    /// Another controller did it before this one started.
    was_done: bool,
}

impl CatchUp {
    pub fn new() -> Self {
        let now = Instant::now();
        Self { incarnation: None, since: now, has_past: false, last_stranger: now, was_done: false }
    }

    pub fn on_load(&mut self, view: &View) {
        if self.incarnation != Some(view.incarnation) {
            // The hosts may all report to other controllers, so their past need not show here.
            let (tally, saw_another) = (view.tally, self.incarnation.is_some());
            let all_heard = tally.audited > 0 && tally.usable + tally.silent == tally.hosts;
            *self = Self {
                incarnation: Some(view.incarnation),
                has_past: tally.hosts > 0 || saw_another,
                was_done: all_heard && !saw_another,
                ..Self::new()
            };
        }
    }

    /// A host with a past has called, and this incarnation has not heard its inventory.
    pub fn on_stranger(&mut self, view: &View) {
        let now = Instant::now();
        if view.tally.audited == 0 {
            self.since = now;
        }
        if self.is_young() {
            (self.has_past, self.last_stranger, self.was_done) = (true, now, false);
        }
    }

    pub fn is_young(&self) -> bool {
        self.since.elapsed() < LONGEST
    }

    /// Whether hosts that are alive may still be about to report.
    pub fn is_behind(&self, view: &View) -> bool {
        let tally = view.tally;
        let more_may_come = self.last_stranger.elapsed() < heartbeat_interval(view) * 2;
        let some_are_due = tally.usable + tally.silent < tally.hosts;
        !self.was_done
            && self.is_young()
            && (some_are_due || more_may_come && (self.has_past || tally.hosts == 0))
    }

    /// Whether a guest that is missing from a host must be gone. Unless the ledger has `agreed` with
    /// that host since it restarted, the guest may have moved to one that is silent.
    pub fn trusts_absence(&self, view: &View, agreed: bool) -> bool {
        let all_heard = view.tally.audited == view.tally.hosts;
        !self.is_behind(view) && (agreed || all_heard || !self.is_young())
    }
}

impl Controller {
    pub(crate) fn is_behind(&self, view: &View) -> bool {
        self.catch_up.lock().is_behind(view)
    }

    /// `not_found`, if that can be known.
    pub(crate) fn absent(&self, view: &View, kind: &str, name: &str) -> Problem {
        if self.is_behind(view) {
            return behind();
        }
        Problem::new(Code::NotFound, format!("there is no {kind} {name:?}"))
    }

    /// Whether a ledger that has restarted may have cordons wrong. A new cluster has none, and no
    /// host that it knows only from another's word.
    pub(crate) fn may_lack_cordons(&self) -> bool {
        let view = self.store.view();
        let catch_up = self.catch_up.lock();
        (catch_up.has_past || view.hosts.len() > view.tally.hosts) && catch_up.is_behind(&view)
    }

    /// Returns when the view is current, and the ledger has heard from the hosts that are alive.
    pub(crate) async fn caught_up(&self) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        while self.is_behind(&self.store.view()) {
            if Instant::now() >= deadline {
                return Err(behind());
            }
            sleep(Duration::from_millis(20)).await;
        }
        self.store.sync().await
    }
}

pub fn behind() -> Problem {
    Problem::unsent("the ledger has just started, and is still hearing from the hosts")
}
