//! Calls to whichever controller answers.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use stillpoint_api::{Code, Problem, Result};
use stillpoint_protocol::{
    ControllerClient, Heartbeat, Identity, Network, Peer, Pulse, RecentDelay, Stream,
};
use tokio::time::Instant;

/// Short enough to try a second controller well inside a stall of 2 s.
const BUDGET: Duration = Duration::from_millis(700);

/// A controller gets so many times as long as its slowest recent answer took, up to so many budgets.
const PATIENCE: u32 = 3;

/// A connection that a call has fallen back on is kept for the next such call.
const KEEP_SPARE: Duration = Duration::from_secs(10);

/// A controller that restarts is blind until its hosts have come back.
const RETRY_AFTER: Duration = Duration::from_millis(200);

pub struct Uplink {
    network: Arc<dyn Network>,
    configured: Vec<String>,
    addresses: Mutex<Addresses>,
}

#[derive(Default)]
struct Addresses {
    /// In the order that the controllers asked for.
    live: Vec<String>,
    /// Those that were live since this daemon started, and may be again.
    former: Vec<String>,
    last_to_answer: Option<String>,
    /// How many others have been tried in vain since this host's controller became stale.
    others_tried: usize,
    /// What the last heartbeat's first answer said.
    was_stale: bool,
    /// A controller that got the last heartbeat, and could not take it.
    refuser: Option<String>,
    /// Between heartbeats. It is longer than a second only in a large fleet.
    interval: Duration,
    /// Of the answers.
    delay: RecentDelay,
    /// When a call other than a heartbeat last went on to another controller.
    fell_back: Option<Instant>,
}

/// Which controller to try first.
#[derive(Clone, Copy, PartialEq)]
enum First {
    /// The one that this host is assigned to, which watches its health.
    Assigned,
    LastToAnswer,
}

/// Tells a controller's own `unreachable` from the network's.
struct Tap<'a> {
    network: &'a dyn Network,
    has_reply: AtomicBool,
}

#[async_trait]
impl Network for Tap<'_> {
    async fn call(&self, to: &Peer, request: Bytes, budget: Duration) -> Result<Bytes> {
        let reply = self.network.call(to, request, budget).await;
        self.has_reply.store(reply.is_ok(), Relaxed);
        reply
    }

    async fn open_stream(&self, to: &Peer) -> std::io::Result<Box<dyn Stream>> {
        self.network.open_stream(to).await
    }

    fn stream_bytes(&self) -> u64 {
        self.network.stream_bytes()
    }
}

impl Uplink {
    pub fn new(network: Arc<dyn Network>, configured: Vec<String>) -> Self {
        Self { network, configured, addresses: Mutex::default() }
    }

    /// Sends a heartbeat to this host's own controller, or else to any, and also says how long to
    /// rest before the next. `jitter` is random, from 0 to 1.
    ///
    /// Each try that times out can cost a controller a handshake. So a large fleet is more patient,
    /// and a host rests the longer the more tries it has spent: else hosts that find the controllers
    /// slow would keep them so.
    pub async fn heartbeat(&self, beat: &Heartbeat, jitter: f64) -> (Result<Pulse>, Duration) {
        let slowness = self.addresses.lock().interval.as_secs_f64().max(1.0);
        let (budget, start) = (BUDGET.mul_f64(slowness).max(self.budget()), Instant::now());
        self.hang_up_on_others();
        self.addresses.lock().refuser = None;
        let pulse = self.find_pulse(beat, budget).await;
        let mut addresses = self.addresses.lock();
        let rest = match &pulse {
            Ok(pulse) => {
                (addresses.live, addresses.interval) = (pulse.controllers.clone(), pulse.interval);
                pulse.interval
            }
            Err(_) => {
                if addresses.refuser.is_some() {
                    addresses.last_to_answer = addresses.refuser.clone();
                }
                // Bounded, since this host may itself have been frozen meanwhile.
                let spent = start
                    .elapsed()
                    .min(budget * addresses.live.len() as u32)
                    .saturating_sub(budget);
                (RETRY_AFTER.mul_f64(slowness) + spent).mul_f64(0.5 + jitter)
            }
        };
        (pulse, rest)
    }

    /// Leaving a controller that is only busy would cost the next one a handshake, and the same work.
    fn budget(&self) -> Duration {
        (self.addresses.lock().delay.get() * PATIENCE).max(BUDGET)
    }

    /// A controller has files for its own hosts, and not for all that have ever tried it.
    fn hang_up_on_others(&self) {
        if self.addresses.lock().fell_back.is_some_and(|it| it.elapsed() < KEEP_SPARE) {
            return;
        }
        let in_use = self.addresses.lock().last_to_answer.clone();
        let others = self.candidates(First::Assigned).into_iter().skip(1);
        for address in others.filter(|address| Some(address) != in_use.as_ref()) {
            self.network.hang_up(&Peer { identity: Identity::Controller, address });
        }
    }

    /// A stale controller keeps the host unless another one is not. Each heartbeat tries just one
    /// other, so that a ledger that is down for all only doubles their number. In a large fleet those
    /// handshakes would make the others stale too, so a host there sits out one stale answer.
    async fn find_pulse(&self, beat: &Heartbeat, budget: Duration) -> Result<Pulse> {
        let (mut from, mut pulse) = self
            .try_each(First::Assigned, budget, |to| Box::pin(to.heartbeat(beat.clone())))
            .await?;
        let mut others = self.candidates(First::Assigned);
        others.retain(|other| *other != from);
        let was_stale = std::mem::replace(&mut self.addresses.lock().was_stale, pulse.is_stale);
        if !pulse.is_stale {
            self.addresses.lock().others_tried = 0;
        } else if !others.is_empty() && (was_stale || pulse.interval <= Duration::from_secs(1)) {
            let address = others.swap_remove(self.addresses.lock().others_tried % others.len());
            let peer = Peer { identity: Identity::Controller, address };
            let other = ControllerClient { network: &*self.network, peer: &peer, budget };
            match other.heartbeat(beat.clone()).await {
                Ok(better) if !better.is_stale => (from, pulse) = (peer.address, better),
                _ => self.addresses.lock().others_tried += 1,
            }
        }
        self.addresses.lock().last_to_answer = Some(from);
        Ok(pulse)
    }

    pub fn remember(&self, controllers: Vec<String>) {
        self.addresses.lock().former = controllers;
    }

    /// Whether the first controller to take the last heartbeat may have been unable to record it.
    pub fn was_stale(&self) -> bool {
        self.addresses.lock().was_stale
    }

    /// Whether the last heartbeat reached a controller that has not read the ledger.
    pub fn was_refused(&self) -> bool {
        self.addresses.lock().refuser.is_some()
    }

    pub fn has_lone_controller(&self) -> bool {
        self.addresses.lock().live.len() <= 1
    }

    /// Tries each controller once, until one gives an answer that another would not improve on.
    pub async fn call<T>(
        &self,
        call: impl for<'a> Fn(ControllerClient<'a>) -> BoxFuture<'a, Result<T>>,
    ) -> Result<T> {
        let (from, answer) = self.try_each(First::LastToAnswer, self.budget(), call).await?;
        self.addresses.lock().last_to_answer = Some(from);
        Ok(answer)
    }

    async fn try_each<T>(
        &self,
        first: First,
        budget: Duration,
        call: impl for<'a> Fn(ControllerClient<'a>) -> BoxFuture<'a, Result<T>>,
    ) -> Result<(String, T)> {
        let mut refusal = Problem::unsent("no controller is configured");
        for (tried, address) in self.candidates(first).into_iter().enumerate() {
            let peer = Peer { identity: Identity::Controller, address };
            let tap = Tap { network: &*self.network, has_reply: false.into() };
            let asked = Instant::now();
            match call(ControllerClient { network: &tap, peer: &peer, budget }).await {
                Ok(answer) => {
                    self.addresses.lock().delay.note(asked.elapsed().min(BUDGET));
                    return Ok((peer.address, answer));
                }
                Err(problem) if problem.retryable => {
                    let is_its_own =
                        tap.has_reply.load(Relaxed) && problem.code == Code::Unreachable;
                    // The next one is late too, so going round only adds to their work.
                    if is_its_own && tried > 0 {
                        self.addresses.lock().delay.note(asked.elapsed().min(BUDGET));
                    }
                    if is_its_own && first == First::Assigned {
                        self.addresses.lock().refuser = Some(peer.address);
                    }
                    if first == First::LastToAnswer {
                        self.addresses.lock().fell_back = Some(Instant::now());
                    }
                    refusal = problem;
                }
                Err(problem) => return Err(problem),
            }
        }
        Err(refusal)
    }

    fn candidates(&self, first: First) -> Vec<String> {
        let addresses = self.addresses.lock();
        let last = addresses.last_to_answer.iter().filter(|_| first == First::LastToAnswer);
        let mut candidates = Vec::new();
        for address in last.chain(&addresses.live).chain(&self.configured).chain(&addresses.former)
        {
            if !candidates.contains(address) {
                candidates.push(address.clone());
            }
        }
        candidates
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALL: [&str; 3] = ["a", "b", "c"];

    #[derive(Default)]
    struct Controllers {
        stale: Mutex<&'static str>,
        called: Mutex<String>,
        delay: Mutex<Duration>,
    }

    #[async_trait]
    impl Network for Controllers {
        async fn call(&self, to: &Peer, _: Bytes, interval: Duration) -> Result<Bytes> {
            self.called.lock().push_str(&to.address);
            let delay = *self.delay.lock();
            tokio::time::timeout(interval, tokio::time::sleep(delay))
                .await
                .map_err(Problem::unreachable)?;
            let is_stale = self.stale.lock().contains(&to.address);
            let controllers = ALL.map(Into::into).into();
            let pulse = Pulse {
                interval,
                controllers,
                is_stale,
                revocations: None,
                has_all_revocations: false,
                has_names: false,
                may_have_strays: false,
                neighbours: Vec::new(),
                sought: Vec::new(),
                may_go_down: false,
            };
            Ok(serde_json::to_vec(&Ok::<_, Problem>(pulse)).unwrap().into())
        }

        async fn open_stream(&self, _: &Peer) -> std::io::Result<Box<dyn Stream>> {
            Err(std::io::ErrorKind::Unsupported.into())
        }

        fn stream_bytes(&self) -> u64 {
            0
        }
    }

    #[test]
    fn a_controller_that_is_no_longer_named_as_live_is_still_tried_last() {
        let uplink = Uplink::new(Arc::<Controllers>::default(), vec!["a".into()]);
        uplink.remember(vec!["b".into(), "a".into()]);
        uplink.addresses.lock().live = vec!["a".into()];
        assert_eq!(uplink.candidates(First::Assigned), ["a", "b"]);
    }

    #[tokio::test]
    async fn a_host_tries_one_other_controller_for_each_heartbeat_while_its_own_is_stale() {
        let network = Arc::<Controllers>::default();
        let uplink = Uplink::new(network.clone(), ALL.map(Into::into).into());
        let beat = beat();
        for (stale, called, chosen) in [
            ("", "a", "a"),
            ("a", "ab", "b"),
            ("a", "ab", "b"),
            ("ab", "ab", "a"),
            ("ab", "ac", "c"),
            ("ab", "ac", "c"),
            ("abc", "ac", "a"),
            ("abc", "ab", "a"),
            ("", "a", "a"),
        ] {
            *network.stale.lock() = stale;
            uplink.heartbeat(&beat, 0.0).await.0.unwrap();
            assert_eq!(std::mem::take(&mut *network.called.lock()), called, "{stale} are stale");
            assert_eq!(uplink.candidates(First::LastToAnswer)[0], chosen, "{stale} are stale");
        }
    }

    fn beat() -> Heartbeat {
        Heartbeat {
            facts: Default::default(),
            boot: 0,
            digest: 0,
            has_deleted: false,
            has_dead: false,
            stored_revocations: None,
            rescues: None,
            record: Default::default(),
            snapshots: None,
            oldest_hold: None,
            copies: Vec::new(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_host_stays_with_a_controller_that_slows_down_and_leaves_one_that_stops() {
        let network = Arc::<Controllers>::default();
        let uplink = Uplink::new(network.clone(), ALL.map(Into::into).into());
        for (rest_s, delay_ms, called) in
            [(0, 400, "a"), (1, 1000, "a"), (1, 2000, "a"), (10, 1000, "abc")]
        {
            tokio::time::sleep(Duration::from_secs(rest_s)).await;
            *network.delay.lock() = Duration::from_millis(delay_ms);
            let _ = uplink.call(|to| Box::pin(to.heartbeat(beat()))).await;
            assert_eq!(std::mem::take(&mut *network.called.lock()), called, "{delay_ms} ms");
        }
    }
}
