//! What the switch does to TCP connections: it drops their packets, resets them, and counts bytes.

use std::collections::HashMap;
use std::net::Ipv4Addr;
use std::time::Instant;

use tokio::sync::oneshot;

use super::Way;
use super::frame::{ACK, Ends, FIN, Frame, RST, SYN};

const PING_BYTES: u64 = 100;

/// A link that will be cut once.
pub struct Cut(oneshot::Receiver<()>);

impl Cut {
    pub fn has_fired(&mut self) -> bool {
        self.0.try_recv().is_ok()
    }
}

/// What is true of the packets that go one way.
#[derive(Default)]
pub struct Path {
    /// How many faults drop them.
    pub dropped_by: u32,
    /// How many faults refuse connections that are dialled this way.
    pub refused_by: u32,
    /// Of payload, without repeats.
    pub bytes: u64,
    /// When more than a ping last passed on a connection that the sender had dialled.
    pub last_call: Option<Instant>,
    cut: Option<(u64, oneshot::Sender<()>)>,
}

/// One direction of a connection.
struct Flow {
    sender_dialled: bool,
    /// The sequence number after the highest that has passed.
    next: u32,
    /// Its packets are refused.
    is_broken: bool,
}

#[derive(Default)]
pub struct Connections {
    paths: HashMap<Way, Path>,
    flows: HashMap<Ends, Flow>,
}

impl Connections {
    pub fn path(&mut self, way: Way) -> &mut Path {
        self.paths.entry(way).or_default()
    }

    pub fn drops(&self, way: Way) -> bool {
        self.paths.get(&way).is_some_and(|path| path.dropped_by > 0)
    }

    /// Lets `bytes` more pass, then resets every connection between the two nodes.
    pub fn cut_after(&mut self, way: Way, bytes: u64) -> Cut {
        let (fired, cut) = oneshot::channel();
        let path = self.path(way);
        path.cut = Some((path.bytes + bytes, fired));
        Cut(cut)
    }

    /// Returns the packets that tell both ends. An end that misses its own is told when it next sends.
    pub fn reset(&mut self, is_hit: impl Fn(Ipv4Addr, Ipv4Addr) -> bool) -> Vec<Frame> {
        let mut resets = Vec::new();
        for (&(from, to), flow) in self.flows.iter_mut().filter(|(_, flow)| !flow.is_broken) {
            if is_hit(*from.ip(), *to.ip()) || is_hit(*to.ip(), *from.ip()) {
                flow.is_broken = true;
                resets.push(Frame::bare((from, to), RST, flow.next, 0));
            }
        }
        resets
    }

    /// What travels because this frame was sent: usually, just the frame.
    pub fn pass(&mut self, frame: Frame, now: Instant) -> Vec<Frame> {
        let (way, ends) = (frame.way(), frame.ends());
        let path = self.paths.entry(way).or_default();
        if path.dropped_by > 0 {
            return Vec::new();
        }
        if frame.has(SYN) {
            let (sender_dialled, is_broken) = (!frame.has(ACK), path.refused_by > 0);
            self.flows.insert(ends, Flow { sender_dialled, next: frame.end(), is_broken });
        }
        let Some(flow) = self.flows.get_mut(&ends) else { return vec![frame] };
        if flow.is_broken {
            return Vec::from_iter(frame.refusal());
        }
        let advance = (frame.end().wrapping_sub(flow.next) as i32).max(0) as u32;
        let fresh = u64::from(advance.saturating_sub(frame.has(FIN).into()));
        if flow.sender_dialled && fresh > PING_BYTES {
            path.last_call = Some(now);
        }
        let Some((at, fired)) = path.cut.take_if(|(at, _)| *at < path.bytes + fresh) else {
            path.bytes += fresh;
            flow.next = flow.next.wrapping_add(advance);
            return vec![frame];
        };
        let kept = frame.payload_bytes().saturating_sub((path.bytes + fresh - at) as usize);
        flow.next = flow.next.wrapping_add((at - path.bytes) as u32);
        path.bytes = at;
        let _ = fired.send(());
        let resets = self.reset(|from, to| (from, to) == way);
        [frame.with_payload(0..kept)].into_iter().chain(resets).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const THERE: Way = (Ipv4Addr::new(127, 1, 0, 1), Ipv4Addr::new(127, 1, 0, 2));
    const BACK: Way = (THERE.1, THERE.0);

    /// Sequence numbers wrap within the first packet.
    const FIRST: u32 = u32::MAX - 100;

    fn connected() -> Connections {
        let mut connections = Connections::default();
        for (way, flags) in [(THERE, SYN), (BACK, SYN | ACK)] {
            let ends = Frame::train(way, 0, 0).ends();
            connections.pass(Frame::bare(ends, flags, FIRST - 1, 0), Instant::now());
        }
        connections
    }

    #[test]
    fn a_cut_passes_exactly_its_bytes_and_counts_no_repeat() {
        let mut connections = connected();
        let mut cut = connections.cut_after(THERE, 2000);
        for _ in 0..2 {
            connections.pass(Frame::train(THERE, FIRST, 1), Instant::now());
        }
        assert!(!cut.has_fired());
        let second = Frame::train(THERE, FIRST.wrapping_add(1460), 3);
        let sent = connections.pass(second.clone(), Instant::now());
        assert!(cut.has_fired());
        assert_eq!((sent[0].payload_bytes(), connections.path(THERE).bytes), (540, 2000));
        assert!(sent.contains(&Frame::bare(second.ends(), RST, sent[0].end(), 0)));
        assert_eq!(connections.pass(second.clone(), Instant::now()), [second.refusal().unwrap()]);
    }

    #[test]
    fn a_drop_is_one_way_and_answers_nothing() {
        let mut connections = connected();
        connections.path(THERE).dropped_by = 1;
        let mut passed = |way| connections.pass(Frame::train(way, FIRST, 1), Instant::now()).len();
        assert_eq!([passed(THERE), passed(BACK)], [0, 1]);
    }
}
