//! The threads that carry frames from port to port, each when it is due.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::Ipv4Addr;
use std::num::NonZero;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use rustix::buffer::spare_capacity;
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, epoll, eventfd, poll};
use serde::Serialize;

use super::connections::Connections;
use super::frame::{self, Frame};
use super::port::Port;
use super::queues::{Next, Queues};
use super::{Network, Place};
use crate::cores::Berth;

/// The most frames that one port passes in before those that are due go out.
const BATCH: usize = 4;
/// Lateness is counted in steps of this.
const GRAIN: Duration = Duration::from_micros(10);
/// Stands for the stop signal among the ports' addresses.
const STOP: Ipv4Addr = Ipv4Addr::UNSPECIFIED;

/// How true the switch was to the network that it was asked for.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct SwitchStats {
    /// 99% of frames were read and delivered at most this late.
    pub late_p99_ms: f64,
    pub late_max_ms: f64,
    /// Frames that were dropped because the switch was behind.
    pub overflows: u64,
}

/// Stops when dropped.
pub struct Switch(Arc<Shared>);

struct Shared {
    ports: HashMap<Ipv4Addr, Port>,
    stop: OwnedFd,
    state: Mutex<State>,
}

struct State {
    connections: Connections,
    queues: Queues,
    /// How many frames were late by each number of grains.
    lateness: BTreeMap<u128, u64>,
    overflows: u64,
}

impl Switch {
    /// Starts a thread in each berth. They divide the ports among them.
    pub(crate) fn start(
        network: &Network,
        nodes: Vec<(Ipv4Addr, Place, Port)>,
        berths: Vec<Berth>,
    ) -> io::Result<Self> {
        let addresses: Vec<_> = nodes.iter().map(|node| node.0).collect();
        let places = nodes.iter().map(|(address, place, _)| (*address, *place)).collect();
        let switch = Self(Arc::new(Shared {
            ports: nodes.into_iter().map(|(address, _, port)| (address, port)).collect(),
            stop: eventfd(0, EventfdFlags::CLOEXEC)?,
            state: Mutex::new(State {
                connections: Connections::default(),
                queues: Queues::new(network.clone(), places),
                lateness: BTreeMap::new(),
                overflows: 0,
            }),
        }));
        let threads = berths.len();
        for (index, berth) in berths.into_iter().enumerate() {
            let shared = switch.0.clone();
            let ready = epoll::create(epoll::CreateFlags::CLOEXEC)?;
            let own = addresses.iter().skip(index).step_by(threads);
            let own = own.map(|address| (*address, &shared.ports[address].0));
            for (address, source) in own.chain([(STOP, &shared.stop)]) {
                let key = epoll::EventData::new_u64(address.to_bits().into());
                epoll::add(&ready, source, key, epoll::EventFlags::IN)?;
            }
            std::thread::Builder::new().name("switch".into()).spawn(move || {
                berth.take();
                let _ = rustix::thread::set_current_timer_slack(NonZero::new(1000));
                Carrier { shared: &shared, pending: BTreeMap::new(), serial: 0 }.run(&ready);
            })?;
        }
        Ok(switch)
    }

    pub(crate) fn connections(&self) -> MappedMutexGuard<'_, Connections> {
        MutexGuard::map(self.0.state.lock(), |state| &mut state.connections)
    }

    /// Past the queues, but not past a fault that drops them.
    pub(crate) fn deliver_now(&self, frames: Vec<Frame>) {
        frames.iter().for_each(|frame| self.0.deliver(frame, Instant::now()));
    }

    /// Since the last call.
    pub fn take_stats(&self) -> SwitchStats {
        let unread: u64 = self.0.ports.values().map(Port::take_overflows).sum();
        let mut state = self.0.state.lock();
        let lateness = std::mem::take(&mut state.lateness);
        let ms =
            |grains: Option<&u128>| *grains.unwrap_or(&0) as f64 * GRAIN.as_micros() as f64 / 1e3;
        let mut later = lateness.values().sum::<u64>() / 100;
        let p99 = lateness
            .iter()
            .rev()
            .find(|(_, count)| later.checked_sub(**count).map(|fewer| later = fewer).is_none());
        SwitchStats {
            late_p99_ms: ms(p99.map(|(grains, _)| grains)),
            late_max_ms: ms(lateness.keys().last()),
            overflows: unread + std::mem::take(&mut state.overflows),
        }
    }
}

impl Drop for Switch {
    fn drop(&mut self) {
        let _ = rustix::io::write(&self.0.stop, &1u64.to_ne_bytes());
    }
}

impl State {
    fn note_lateness(&mut self, late: Duration) {
        *self.lateness.entry(late.as_nanos() / GRAIN.as_nanos()).or_default() += 1;
    }
}

impl Shared {
    fn deliver(&self, frame: &Frame, due: Instant) {
        let Some(port) = self.ports.get(&frame.way().1) else { return };
        let mut state = self.state.lock();
        if state.connections.drops(frame.way()) {
            return;
        }
        state.note_lateness(due.elapsed());
        // The receiver's TCP runs inside the write.
        drop(state);
        if !port.deliver(frame) {
            self.state.lock().overflows += 1;
        }
    }
}

/// One thread. It sees the frames of its ports all the way, so each connection keeps its order.
struct Carrier<'a> {
    shared: &'a Shared,
    pending: BTreeMap<(Instant, u64), Next>,
    serial: u64,
}

impl Carrier<'_> {
    fn run(mut self, ready: &OwnedFd) {
        let (mut events, mut scratch) = (Vec::with_capacity(64), vec![0; frame::MAX_BYTES]);
        loop {
            // epoll's own timeout counts milliseconds. A signal only ends either wait early.
            let wait = self.do_what_is_due().and_then(|wait| Timespec::try_from(wait).ok());
            let _ = poll(&mut [PollFd::new(ready, PollFlags::IN)], wait.as_ref());
            let _ = epoll::wait(ready, spare_capacity(&mut events), Some(&Timespec::default()));
            for event in events.drain(..) {
                let address = Ipv4Addr::from_bits(event.data.u64() as u32);
                let Some(port) = self.shared.ports.get(&address) else { return };
                let mut frames = std::iter::from_fn(|| port.receive(&mut scratch)).take(BATCH);
                let first = frames.next();
                if let Some(wait) = first.as_ref().and_then(|_| port.last_wait()) {
                    self.shared.state.lock().note_lateness(wait);
                }
                first.into_iter().chain(frames).for_each(|frame| self.take_in(frame));
                self.do_what_is_due();
            }
        }
    }

    fn take_in(&mut self, frame: Frame) {
        let mut state = self.shared.state.lock();
        let now = Instant::now();
        for frame in state.connections.pass(frame, now) {
            state.queues.send(frame, now).into_iter().for_each(|next| self.schedule(next));
        }
    }

    fn schedule(&mut self, next: Next) {
        let (Next::Queue(due, _) | Next::Arrival(due, _)) = next;
        self.serial += 1;
        self.pending.insert((due, self.serial), next);
    }

    /// Returns the time until more is.
    fn do_what_is_due(&mut self) -> Option<Duration> {
        let now = Instant::now();
        loop {
            let first = self.pending.first_entry()?;
            if first.key().0 > now {
                return Some(first.key().0.saturating_duration_since(Instant::now()));
            }
            match first.remove() {
                Next::Arrival(due, frame) => self.shared.deliver(&frame, due),
                Next::Queue(_, flight) => {
                    let next = self.shared.state.lock().queues.advance(flight);
                    next.into_iter().for_each(|next| self.schedule(next));
                }
            }
        }
    }
}
