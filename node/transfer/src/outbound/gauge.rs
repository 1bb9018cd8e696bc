//! Keeps an attempt's public figures current.

use std::time::Duration;

use stillpoint_api::Progress;
use stillpoint_machine::PAGE_BYTES;
use stillpoint_precopy::Sample;
use tokio::time::Instant;

/// Rates are averaged over about this long.
const MEMORY_S: f64 = 0.5;
/// Over a shorter time, a rate shows the kernel's buffers and TCP's start more than the path.
const LEAST_CARRYING_S: f64 = 0.2;

/// Sums of recent samples, in which older ones count less.
#[derive(Default)]
pub(super) struct Gauge {
    seconds: f64,
    confirmed: f64,
    dirtied: f64,
}

impl Gauge {
    pub fn add(&mut self, Sample { elapsed, confirmed, dirtied, .. }: Sample) {
        let kept = (-Duration::as_secs_f64(&elapsed) / MEMORY_S).exp();
        self.seconds = self.seconds * kept + elapsed.as_secs_f64();
        self.confirmed = self.confirmed * kept + confirmed as f64;
        self.dirtied = self.dirtied * kept + dirtied as f64;
    }

    /// How long the guest takes to write so many pages. With few samples, this is too short.
    pub fn time_to_dirty(&self, pages: u32) -> Duration {
        Duration::from_secs_f64(self.seconds * f64::from(pages) / (self.dirtied + 1.0))
    }

    /// Sets the rates, and what follows from them and the `owed` pages.
    pub fn show(&self, progress: &mut Progress, owed: u32) {
        let bytes_s = |pages: f64| (pages * PAGE_BYTES as f64 / self.seconds.max(1e-3)) as u64;
        let (left, rate) = (u64::from(owed) * PAGE_BYTES as u64, bytes_s(self.confirmed));
        progress.remaining_bytes = left;
        progress.rate_bytes_s = rate;
        progress.dirty_bytes_s = bytes_s(self.dirtied);
        progress.time_left_s = (rate > 0).then(|| left as f64 / rate as f64);
    }
}

/// Measures what the path carries while the copy has something to send, and the link to send it.
#[derive(Default)]
pub(super) struct Carried {
    bytes: u64,
    seconds: f64,
    last_turn: Option<Instant>,
}

impl Carried {
    /// The turn has `waited` for other copies, on a link that allows `bytes_s`.
    pub fn note_turn(&mut self, bytes: u64, waited: Duration, bytes_s: Option<u64>) {
        if let Some(last) = self.last_turn.replace(Instant::now()) {
            let least = bytes_s
                .filter(|_| !waited.is_zero())
                .map_or(0.0, |rate| bytes as f64 / rate as f64);
            self.seconds += last.elapsed().saturating_sub(waited).as_secs_f64().max(least);
            self.bytes += bytes;
        }
    }

    pub fn note_idle(&mut self) {
        self.last_turn = None;
    }

    pub fn time(&self) -> Duration {
        Duration::from_secs_f64(self.seconds)
    }

    pub fn bytes_s(&self) -> Option<u64> {
        (self.seconds >= LEAST_CARRYING_S).then(|| (self.bytes as f64 / self.seconds) as u64)
    }
}
