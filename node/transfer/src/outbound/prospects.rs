//! Holds a copy's limits against its path. One that is ruled out ends before its guest is slowed.

use std::time::Duration;

use stillpoint_machine::PAGE_BYTES;
use stillpoint_precopy::Convergence;
use stillpoint_runstate::{HoldKind, RunState};
use tokio::time::Instant;

use super::shared::Shared;
use crate::error::{Result, TransferError, ask};

/// How many times too slow a copy must be under a link's limit. Later pages may pack better.
const BEYOND_THE_LIMIT: f64 = 1.5;
/// The same for a measured path, which others may yet leave, and how long it must have been measured.
const BEYOND_THE_PATH: (f64, Duration) = (4.0, Duration::from_secs(2));
/// How many first rounds the advised deadline has room for: for an idle guest, and for one that
/// spoils just too little to be slowed. Both leave the time that is kept for the handoff.
const DEADLINE_MARGIN: (f64, f64) = (1.5, 3.5);
/// The share of the path's rate from which a guest's writes cost that much.
const BUSY_SHARE: f64 = 0.6;

pub(super) struct Prospects {
    began: Instant,
    /// The last moment at which the final pause may begin.
    pause_by: Instant,
    max_blackout: Duration,
    /// How long the final pause may take. It is more only for a guest that does not run anyway.
    pub longest_pause: Duration,
    /// The guest is a stopped VM, which has no blackout.
    is_off: bool,
}

impl Prospects {
    pub fn new(pause_by: Instant, max_blackout: Duration) -> Self {
        let began = Instant::now();
        Self { began, pause_by, max_blackout, longest_pause: max_blackout, is_off: false }
    }

    pub fn time_left(&self) -> Duration {
        self.pause_by.saturating_duration_since(Instant::now())
    }

    pub async fn look_at_power(&mut self, shared: &Shared) -> Result<()> {
        self.is_off = ask(shared.machine.status()).await?.state.run_state() == RunState::Stopped;
        Ok(())
    }

    pub fn max_blackout(&self) -> Duration {
        self.max_blackout
    }

    /// By the shortest round trip so far, which may yet fall.
    pub async fn judge_distance(
        &mut self,
        shared: &Shared,
        policy: &mut Convergence,
    ) -> Result<()> {
        let (round_trip, limit) =
            (shared.state.lock().round_trip.unwrap_or_default(), self.max_blackout);
        self.longest_pause = limit;
        // One that runs at the start costs no question just before its final pause.
        if self.is_off {
            self.look_at_power(shared).await?;
        }
        if self.is_off {
            self.longest_pause = limit.max(self.time_left());
        } else if let Some(needed) = Convergence::too_far(round_trip, limit) {
            let state = ask(shared.machine.status()).await?.state;
            let lasts = |kind: HoldKind| kind == HoldKind::Pause || kind.is_halt();
            if state.suspended_at.is_none() && !state.holds.iter().any(|hold| lasts(hold.kind)) {
                return Err(TransferError::TooFar { limit, round_trip, needed });
            }
            self.longest_pause = 2 * needed;
        }
        policy.set_max_blackout(self.longest_pause);
        Ok(())
    }

    /// Asks the link for the rate that sends the `owed_bytes` in the first half of the time allowed,
    /// or else soon.
    pub fn ask_for_rate(&self, shared: &Shared, owed_bytes: u64) {
        let time_left = self.time_left();
        let to_half = time_left.saturating_sub((self.pause_by - self.began) / 2);
        let bytes_s = owed_bytes as f64 / to_half.max(time_left / 16).as_secs_f64().max(1e-3);
        shared.link.roster.lock().note_need(shared.attempt.0, bytes_s as u64);
        shared.link.review_needs();
    }

    /// Whether the time allowed is enough for the first round alone.
    pub fn check_deadline(&self, shared: &Shared) -> Result<()> {
        let (limit, dirty_bytes_s) = (shared.limit(), shared.progress.lock().dirty_bytes_s);
        let state = shared.state.lock();
        // Without a count, the rest may be zeros.
        let Some((pages, path_bytes_s)) = state.filled_pages.zip(state.carried.bytes_s()) else {
            return Ok(());
        };
        let (pages, waiting) = (f64::from(pages), f64::from(state.backlog.waiting()));
        // Pages in flight count as sent, and none as sent twice, so this errs towards going on.
        let page_bytes =
            (state.sent_bytes as f64 / (pages - waiting).max(1.0)).min(PAGE_BYTES as f64);
        let allowed = (self.pause_by - self.began).as_secs_f64();
        let is_beyond =
            |bytes_s: u64, margin| pages * page_bytes > margin * allowed * bytes_s as f64;
        let (margin, measured_for) = BEYOND_THE_PATH;
        if limit.is_some_and(|limit| is_beyond(limit, BEYOND_THE_LIMIT))
            || state.carried.time() >= measured_for && is_beyond(path_bytes_s, margin)
        {
            // The limit may have been lowered since the path was measured.
            let path_bytes_s = path_bytes_s.min(limit.unwrap_or(u64::MAX));
            let (rate, (idle, busy)) = (path_bytes_s.max(1) as f64, DEADLINE_MARGIN);
            let spoiled = dirty_bytes_s as f64 * page_bytes / PAGE_BYTES as f64 / rate;
            let rounds = idle + (busy - idle) * (spoiled / BUSY_SHARE).min(1.0);
            let rest = Duration::from_secs_f64(rounds * waiting * page_bytes / rate);
            let (left_bytes, needed) =
                (waiting as u64 * PAGE_BYTES as u64, self.began.elapsed() + rest);
            return Err(TransferError::TooSlow { left_bytes, path_bytes_s, needed });
        }
        Ok(())
    }
}
