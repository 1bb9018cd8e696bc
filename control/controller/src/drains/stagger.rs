//! Copies of one size that share a link and begin together also end together, and leave it idle
//! until the next are prepared. So a source's second copy begins a little after its first.

use std::collections::BTreeMap;
use std::time::Duration;

use stillpoint_planning::links::ASSUMED_BYTES_S;
use stillpoint_state::attempts::Move;
use stillpoint_state::view::{HostEntry, View};
use tokio::time::Instant;

/// It waits for this share of the first copy's time, but no longer than that.
const SHARE: f64 = 0.25;
const LONGEST_S: f64 = 0.5;

/// Until when each source's first copy has the link to itself.
#[derive(Default)]
pub struct Stagger(BTreeMap<String, Instant>);

impl Stagger {
    /// For an attempt that is about to be recorded.
    pub fn note_move(&mut self, view: &View, step: &Move, now: Instant) {
        let from = &view.hosts[&step.guest.host];
        if step.shares_link && from.outbound == 0 {
            let rate = view.path_bytes_s(from, step.to).unwrap_or(ASSUMED_BYTES_S).max(1);
            let copy_s = view.bytes_to_move(step.guest) as f64 / rate as f64;
            let wait = Duration::from_secs_f64(LONGEST_S.min(copy_s * SHARE));
            self.0.insert(from.name.clone(), now + wait);
        }
    }

    pub fn waits_until(&self, source: &HostEntry, now: Instant) -> Option<Instant> {
        self.0.get(&source.name).copied().filter(|due| source.outbound == 1 && *due > now)
    }

    pub fn forget_the_past(&mut self, now: Instant) {
        self.0.retain(|_, due| *due > now);
    }
}
