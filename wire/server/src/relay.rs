//! Lets files pass through a controller only as fast as leaves its calls prompt.
//!
//! A file crosses the controller's link twice, and handoffs and pauses wait in the same queues. So
//! while files flow, their hosts are asked a small question now and then. Late answers slow
//! all files, unless they come from one host alone, and the files speed up again with time.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use parking_lot::Mutex;
use stillpoint_api::Result;
use stillpoint_http::Download;
use tokio::time::error::Elapsed;
use tokio::time::{Instant, sleep_until, timeout};

const PROBE_EVERY: Duration = Duration::from_millis(20);
/// A rate that is measured over a longer time is mostly that of a gap between files.
const LONGEST_SAMPLE: Duration = Duration::from_millis(200);
/// Beyond the host's quickest answer, which stands for its distance.
const LATE: Duration = Duration::from_millis(25);
const FARTHEST: Duration = Duration::from_secs(1);
/// What a late answer leaves of the rate.
const CUT: f64 = 0.7;
/// For how long one host's prompt answer shows that another's delay is its own.
const ALIBI: Duration = Duration::from_millis(500);
const DOUBLES_EVERY: Duration = Duration::from_millis(500);
/// For all files together. A host cuts off a reader that seems to have stalled.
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
    probed_host: String,
    bytes_since_probe: usize,
    /// The latest, and the latest of another host.
    verdicts: [Option<Verdict>; 2],
}

/// Where one file comes from.
struct Source {
    host: String,
    quickest: Mutex<Duration>,
}

struct Verdict {
    source: Arc<Source>,
    at: Instant,
    /// None if it was late.
    took: Option<Duration>,
}

impl Relay {
    pub fn new() -> Self {
        let (now, verdicts) = (Instant::now(), [None, None]);
        let state = State {
            cut: None,
            paid_at: now,
            probed_at: now,
            probed_host: String::new(),
            bytes_since_probe: 0,
            verdicts,
        };
        Self(Arc::new(Mutex::new(state)))
    }

    /// `probe` asks the file's `host` something, and says whether it answered.
    pub async fn pace<F: Future<Output = bool> + Send + 'static>(
        self,
        host: String,
        open: impl Future<Output = Result<Download>>,
        probe: impl Fn() -> F + Send + 'static,
    ) -> Result<Download> {
        let source = Arc::new(Source { host, quickest: Mutex::new(FARTHEST) });
        // Before the file is in its way.
        _ = source.time(probe()).await;
        let chunks = open.await?.then(move |chunk| {
            let mut state = self.0.lock();
            let turn = state.pass(chunk.as_ref().map_or(0, Bytes::len));
            if let Some(bytes_s) = state.rate_if_probe_is_due(&source.host) {
                tokio::spawn(self.clone().judge(probe(), source.clone(), bytes_s));
            }
            async move {
                if turn > Instant::now() {
                    sleep_until(turn).await;
                }
                chunk
            }
        });
        Ok(chunks.boxed())
    }

    /// Files were passing at `bytes_s` when the probe left.
    async fn judge(self, probe: impl Future<Output = bool>, source: Arc<Source>, bytes_s: f64) {
        let patience = source.patience();
        let took = match source.time(probe).await {
            Ok(None) => return,
            took => took.ok().flatten(),
        };
        let (mut state, at) = (self.0.lock(), Instant::now());
        let [latest, other] = &mut state.verdicts;
        if let Some(earlier) = latest.take_if(|earlier| earlier.source.host != source.host) {
            *other = Some(earlier);
        }
        *latest = Some(Verdict { source, at, took });
        // By this host's measure: one that was first asked behind a queue takes that for distance.
        let has_alibi = other.as_ref().is_some_and(|other| {
            at - other.at <= ALIBI && other.took.is_some_and(|took| took < patience)
        });
        if took.is_none() && !has_alibi {
            state.cut = Some((at, state.limit().min(bytes_s * CUT).max(LEAST_BYTES_S)));
        }
    }
}

impl Source {
    fn patience(&self) -> Duration {
        *self.quickest.lock() + LATE
    }

    /// None if the probe failed before it was late.
    async fn time(&self, probe: impl Future<Output = bool>) -> Result<Option<Duration>, Elapsed> {
        let asked = Instant::now();
        let took = timeout(self.patience(), probe).await?.then(|| asked.elapsed());
        let mut quickest = self.quickest.lock();
        *quickest = took.map_or(*quickest, |took| took.min(*quickest));
        Ok(took)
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

    fn rate_if_probe_is_due(&mut self, host: &str) -> Option<f64> {
        // Files take turns, so at a fixed beat one host could get every probe.
        let rest = if host == self.probed_host { PROBE_EVERY * 2 } else { PROBE_EVERY };
        let elapsed = Some(self.probed_at.elapsed()).filter(|time| *time >= rest)?;
        self.probed_at += elapsed;
        host.clone_into(&mut self.probed_host);
        let bytes = std::mem::take(&mut self.bytes_since_probe);
        (elapsed <= LONGEST_SAMPLE).then(|| bytes as f64 / elapsed.as_secs_f64())
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use futures_util::{FutureExt, TryStreamExt, stream};
    use tokio::time::sleep;

    use super::*;

    static CHUNK: [u8; 16 << 10] = [0; 16 << 10];
    const QUEUE: Duration = Duration::from_millis(200);
    const NEAR: Duration = Duration::from_millis(1);

    /// Its senders keep its queue full, unless they are read more slowly than it carries.
    struct Link {
        bytes_s: f64,
        empty_at: Mutex<Instant>,
        waits: Mutex<Vec<Duration>>,
    }

    impl Link {
        fn new(bytes_s: f64) -> Arc<Self> {
            Arc::new(Self { bytes_s, empty_at: Instant::now().into(), waits: Mutex::default() })
        }

        fn wait(&self) -> Duration {
            self.empty_at.lock().saturating_duration_since(Instant::now())
        }

        async fn carry(self: Arc<Self>) -> Result<Bytes> {
            while self.wait() > QUEUE {
                sleep(NEAR).await;
            }
            let wait = self.wait();
            self.waits.lock().push(wait);
            let takes = Duration::from_secs_f64(CHUNK.len() as f64 / self.bytes_s);
            *self.empty_at.lock() = Instant::now() + wait + takes;
            Ok(Bytes::from_static(&CHUNK))
        }

        /// Fetches so many seconds' worth, from a host that is `distance` away.
        async fn fetch(
            self: &Arc<Self>,
            relay: &Relay,
            host: u32,
            seconds: f64,
            distance: Duration,
        ) {
            let (link, chunks) = (self.clone(), (self.bytes_s * seconds) as usize / CHUNK.len());
            let file = stream::iter(0..chunks).then(move |_| link.clone().carry()).boxed();
            let link = self.clone();
            let probe = move || sleep(distance + link.wait()).map(|()| true);
            let file =
                relay.clone().pace(host.to_string(), async { Ok(file) }, probe).await.unwrap();
            assert_eq!(file.try_collect::<Vec<_>>().await.unwrap().len(), chunks);
        }

        fn median_wait(&self) -> Duration {
            let mut waits = self.waits.lock();
            waits.sort();
            waits[waits.len() / 2]
        }
    }

    #[tokio::test(start_paused = true)]
    async fn files_use_most_of_a_link_and_keep_its_queue_short_at_any_distance() {
        for distance in [NEAR, Duration::from_millis(150)] {
            let (link, relay, began) = (Link::new(12.5e6), Relay::new(), Instant::now());
            link.fetch(&relay, 0, 20.0, distance).await;
            let (took, wait) = (began.elapsed(), link.median_wait());
            assert!(took.as_secs() < 40 && wait < LATE, "{distance:?}: {took:?}, {wait:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn latecomers_do_not_take_the_queue_for_distance() {
        let (link, relay) = (&Link::new(12.5e6), &Relay::new());
        join_all((0..60).map(|number| async move {
            sleep(Duration::from_millis(250) * number).await;
            link.fetch(relay, number, 0.5, NEAR).await;
        }))
        .await;
        assert!(link.median_wait() < LATE * 2, "{:?}", link.median_wait());
    }

    /// How long 164 MB take that come at 16 MB/s, from a host that answers at once or never.
    async fn trickle(relay: &Relay, host: &str, answers: bool) -> Duration {
        let file = stream::iter(0..10_000).then(|_| sleep(NEAR).map(|()| Ok(CHUNK[..].into())));
        let probe = move || sleep(if answers { NEAR } else { FARTHEST * 9 }).map(|()| true);
        let file = relay.clone().pace(host.into(), async { Ok(file.boxed()) }, probe).await;
        let began = Instant::now();
        assert_eq!(file.unwrap().count().await, 10_000);
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_sluggish_host_slows_files_only_so_far_and_not_beside_a_prompt_one() {
        let relay = &Relay::new();
        let alone = trickle(relay, "sluggish", false).await;
        // At the least rate it would be 164 s, and the first cuts take a few seconds.
        assert!((82..165).contains(&alone.as_secs()), "{alone:?}");
        let (_, prompt) =
            tokio::join!(trickle(relay, "sluggish", false), trickle(relay, "prompt", true));
        assert!(prompt.as_secs() < 15, "{prompt:?}");
    }
}
