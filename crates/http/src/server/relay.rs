//! Lets files pass through a controller only as fast as leaves its calls prompt.
//!
//! A file crosses the controller's link twice, and handoffs and pauses wait in the same queues. So
//! while files flow, their hosts are asked a small question now and then. Each late answer slows
//! all files, and they speed up again with time.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{Stream, StreamExt};
use parking_lot::Mutex;
use stillpoint_api::Result;
use tokio::time::{Instant, sleep_until, timeout};

const PROBE_EVERY: Duration = Duration::from_millis(20);
/// Beyond the host's quickest answer, which stands for its distance.
const LATE: Duration = Duration::from_millis(25);
/// What a late answer leaves of the rate.
const CUT: f64 = 0.8;
const DOUBLES_EVERY: Duration = Duration::from_millis(500);
/// Shared by the most files that can be under way, it still keeps their hosts from cutting them off.
const LEAST_BYTES_S: f64 = 1e6;
/// Timers are no finer, so a file may make up for this much.
const SLACK: Duration = Duration::from_millis(2);

#[derive(Clone)]
pub struct Relay(Arc<Mutex<State>>);

struct State {
    /// When an answer was last late, and the rate that this left.
    cut: Option<(Instant, f64)>,
    /// When the bytes that have passed are paid for.
    paid_at: Instant,
    probed_at: Instant,
    bytes_since_probe: usize,
}

impl Relay {
    pub fn new() -> Self {
        let now = Instant::now();
        let state = State { cut: None, paid_at: now, probed_at: now, bytes_since_probe: 0 };
        Self(Arc::new(Mutex::new(state)))
    }

    /// `probe` asks the file's host something, which has just taken `round_trip`, and says whether
    /// the host answered.
    pub fn pace<F: Future<Output = bool> + Send + 'static>(
        self,
        chunks: impl Stream<Item = Result<Bytes>>,
        round_trip: Duration,
        probe: impl Fn() -> F,
    ) -> impl Stream<Item = Result<Bytes>> {
        let quickest = Arc::new(Mutex::new(round_trip));
        chunks.then(move |chunk| {
            let mut state = self.0.lock();
            let turn = state.pass(chunk.as_ref().map_or(0, Bytes::len));
            if let Some(bytes_s) = state.rate_if_probe_is_due() {
                tokio::spawn(self.clone().judge(probe(), quickest.clone(), bytes_s));
            }
            async move {
                if turn > Instant::now() {
                    sleep_until(turn).await;
                }
                chunk
            }
        })
    }

    /// Files were passing at `bytes_s` when the probe left.
    async fn judge(
        self,
        probe: impl Future<Output = bool>,
        quickest: Arc<Mutex<Duration>>,
        bytes_s: f64,
    ) {
        let (asked, distance) = (Instant::now(), *quickest.lock());
        match timeout(distance + LATE, probe).await {
            Ok(true) => {
                let mut quickest = quickest.lock();
                *quickest = asked.elapsed().min(*quickest);
            }
            Ok(false) => {}
            Err(_) => {
                let mut state = self.0.lock();
                let left = (state.limit().min(bytes_s) * CUT).max(LEAST_BYTES_S);
                state.cut = Some((Instant::now(), left));
            }
        }
    }
}

impl State {
    fn limit(&self) -> f64 {
        self.cut.map_or(f64::INFINITY, |(at, bytes_s)| {
            bytes_s * at.elapsed().div_duration_f64(DOUBLES_EVERY).exp2()
        })
    }

    /// Returns when so many bytes may go on.
    fn pass(&mut self, bytes: usize) -> Instant {
        let (now, cost) = (Instant::now(), Duration::from_secs_f64(bytes as f64 / self.limit()));
        self.bytes_since_probe += bytes;
        self.paid_at = self.paid_at.max(now.checked_sub(SLACK).unwrap_or(now)) + cost;
        self.paid_at
    }

    fn rate_if_probe_is_due(&mut self) -> Option<f64> {
        let elapsed = Some(self.probed_at.elapsed()).filter(|time| *time >= PROBE_EVERY)?;
        self.probed_at += elapsed;
        Some(std::mem::take(&mut self.bytes_since_probe) as f64 / elapsed.as_secs_f64())
    }
}
