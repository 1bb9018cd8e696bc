//! Plays both hosts' parts around a copy.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_api::Progress;
use stillpoint_handoff::{GuestId, Mark};
use stillpoint_machine::{Machine, PAGE_BYTES, Shape};
use stillpoint_protocol::{Attempt, GuestFacts, Identity, Network, Peer, Plan};
use stillpoint_runstate::{AttemptId, Epoch, Ticket};
use stillpoint_transfer::testing::{MemoryMachine, MemoryNetwork};
use stillpoint_transfer::{Inbound, Link, Outbound, Timer, TransferError};
use tokio::time::{Instant, sleep};

pub const VCPUS: u16 = 2;
/// 100 Mb/s: about 3,000 pages a second.
pub const RATE: u64 = 12_500_000;

pub fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

pub fn link(bytes_s: Option<u64>) -> Arc<Link> {
    Link::new(bytes_s, Timer::Runtime)
}

/// Fills a page with bytes that cannot be compressed, and that differ for each `seed`.
pub fn noise(seed: u64) -> impl FnOnce(&mut [u8]) {
    move |page| {
        let mut state = seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) | 1;
        for word in page.chunks_mut(8) {
            state ^= state << 13;
            state ^= state >> 7;
            state ^= state << 17;
            word.copy_from_slice(&state.to_le_bytes());
        }
    }
}

#[derive(Clone)]
pub struct Setup {
    pub pages: u32,
    /// The pages below this one start with noise, seeded by their number.
    pub filled: u32,
    pub source_link: Arc<Link>,
    pub destination_link: Arc<Link>,
    pub source_name: &'static str,
    pub deadline: Duration,
    pub max_blackout: Duration,
    pub shares_link: bool,
    /// The guest writes so many pages a second, scattered over the first `working_set`.
    pub writes_s: u32,
    pub working_set: u32,
    pub obeys_limit: bool,
    /// Whether the source can tell which pages were ever written.
    pub records_writes: bool,
}

impl Setup {
    pub fn new(pages: u32, bytes_s: Option<u64>) -> Self {
        Self {
            pages,
            filled: pages,
            source_link: link(bytes_s),
            destination_link: link(bytes_s),
            source_name: "a",
            deadline: Duration::from_secs(60),
            max_blackout: ms(300),
            shares_link: false,
            writes_s: 0,
            working_set: pages,
            obeys_limit: true,
            records_writes: false,
        }
    }

    pub fn rig(self) -> Rig {
        static ATTEMPTS: AtomicU64 = AtomicU64::new(1);
        let (id, name, memory_bytes) =
            (GuestId(1), "g".to_string(), u64::from(self.pages) * PAGE_BYTES as u64);
        let shape = Shape { id, name: name.clone(), vcpus: VCPUS, memory_bytes, machine: None };
        let (source, destination) = (MemoryMachine::new(shape.clone()), MemoryMachine::new(shape));
        if self.records_writes {
            source.record_writes();
        }
        (0..self.filled).for_each(|page| source.write(page, noise(page.into())));
        let attempt = AttemptId(ATTEMPTS.fetch_add(1, Relaxed).into());
        let ticket =
            Ticket { attempt, from: self.source_name.into(), to: "z".into(), generation: 0 };
        let plan = Plan {
            restarts: false,
            destination: None,
            attempt: Attempt {
                guest: GuestFacts { id, name, vcpus: VCPUS, memory_bytes, machine: None },
                ticket,
            },
            time_left: self.deadline,
            max_blackout: self.max_blackout,
            min_progress: None,
            link_bytes_s: None,
            shares_link: self.shares_link,
        };
        let inbound = Inbound::new(self.destination_link.clone(), destination.clone(), &plan);
        let network = MemoryNetwork::new(inbound.clone());
        Rig {
            setup: self,
            source,
            destination,
            inbound,
            network,
            plan,
            progress: Arc::default(),
            handing_over: Mutex::default(),
        }
    }
}

pub struct Rig {
    pub setup: Setup,
    pub source: Arc<MemoryMachine>,
    pub destination: Arc<MemoryMachine>,
    pub inbound: Arc<Inbound>,
    pub network: Arc<MemoryNetwork>,
    pub plan: Plan,
    pub progress: Arc<Mutex<Progress>>,
    /// When the sealed state set out, and when it had been verified.
    pub handing_over: Mutex<Option<(Instant, Instant)>>,
}

#[derive(Debug)]
pub struct Moved {
    pub took: Duration,
    pub blackout: Duration,
}

impl Rig {
    pub fn outbound(&self) -> Outbound {
        self.outbound_over(self.network.clone())
    }

    pub fn outbound_over(&self, network: Arc<dyn Network>) -> Outbound {
        let peer = Peer { identity: Identity::Host("z".into()), address: String::new() };
        let (link, deadline) =
            (self.setup.source_link.clone(), Instant::now() + self.plan.time_left);
        let source = self.source.clone();
        Outbound::new(link, network, source, peer, &self.plan, deadline, self.progress.clone())
    }

    pub async fn migrate(&self) -> Result<Moved, TransferError> {
        self.migrate_after(async {}).await
    }

    /// The source's outcome. If that is good, the destination's memory and state are the same.
    pub async fn migrate_after(&self, meanwhile: impl Future) -> Result<Moved, TransferError> {
        let (began, mut outbound) = (Instant::now(), self.outbound());
        let send = async {
            tokio::select! {
                biased;
                ready = outbound.converge(meanwhile) => ready?,
                () = self.run_guest() => unreachable!(),
            };
            let paused = Instant::now();
            self.finish(&mut outbound).await?;
            Ok(Moved { took: began.elapsed(), blackout: paused.elapsed() })
        };
        tokio::select! {
            biased;
            moved = send => moved,
            () = self.receive() => unreachable!(),
        }
    }

    /// What the source does under its hold.
    pub async fn finish(&self, outbound: &mut Outbound) -> Result<(), TransferError> {
        outbound.send_last_pages().await?;
        let attempt = self.plan.attempt.ticket.attempt;
        let saved = self.source.seal(attempt, Epoch::default(), outbound.cursor()).await?;
        let sealed = Instant::now();
        outbound.hand_over(&saved, |cause| panic!("{cause}")).await?;
        *self.handing_over.lock() = Some((sealed, Instant::now()));
        assert_eq!(outbound.go(Mark::Given.into()).await?, Mark::Ran.into());
        assert_eq!(self.destination.checksum(), self.source.checksum());
        assert_eq!(self.destination.log(), self.source.log());
        Ok(())
    }

    /// What the destination does. It never returns.
    pub async fn receive(&self) {
        if let Ok(saved) = self.inbound.saved().await {
            self.destination.arrive(&saved).await.expect("the copy is exact");
            assert_eq!(self.inbound.ready().await, Mark::Given.into());
            self.inbound.announce(Ok(Mark::Ran.into()));
        }
        self.inbound.announce(Err("it has ended its part".into()));
        std::future::pending().await
    }

    /// One write in eight makes its page zero.
    async fn run_guest(&self) {
        let (mut due, mut count) = (0.0, 1u64 << 32);
        loop {
            sleep(ms(1)).await;
            let limit = self.source.dirty_limit().filter(|_| self.setup.obeys_limit);
            let allowed = limit.map_or(u32::MAX, |limit| limit.saturating_mul(VCPUS.into()));
            due += f64::from(self.setup.writes_s.min(allowed)) / 1000.0;
            while due >= 1.0 {
                (due, count) = (due - 1.0, count + 1);
                let scattered = (count.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 33) as u32;
                let page = scattered % self.setup.working_set;
                match count % 8 {
                    0 => self.source.write(page, |page| page.fill(0)),
                    _ => self.source.write(page, noise(count)),
                }
                self.source.append_to_log(&[count as u8]);
            }
        }
    }
}

/// The most by which any period in `log` exceeds the rate.
pub fn largest_burst(mut log: Vec<(Instant, u64)>, bytes_s: u64) -> u64 {
    log.sort();
    let (mut queued, mut largest, mut last) = (0f64, 0f64, log[0].0);
    for (at, bytes) in log {
        let drained = (at - std::mem::replace(&mut last, at)).as_secs_f64() * bytes_s as f64;
        queued = (queued - drained).max(0.0) + bytes as f64;
        largest = largest.max(queued);
    }
    largest as u64
}

/// For property tests, which cannot use `tokio::test`.
pub fn on_a_simulated_clock<T>(test: impl Future<Output = T>) -> T {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().start_paused(true).build().unwrap().block_on(test)
}
