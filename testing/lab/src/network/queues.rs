//! When packets arrive, and which do not: links, uplinks, delay and loss. It has no clock.

use std::collections::HashMap;
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::frame::Frame;
use super::{Network, Place, Way};

/// Even the shallowest queue has room for this much, or nothing would pass.
const LEAST_BUFFER_BYTES: f64 = 3028.0;

/// One direction of a link or an uplink.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Hop {
    FromHost(Ipv4Addr),
    FromRack(usize),
    IntoRack(usize),
    IntoHost(Ipv4Addr),
}

/// A frame on its way. Its first packet goes on to the next queue while its last still waits.
pub struct Flight {
    pub frame: Frame,
    /// How many of its path's hops it has behind it.
    hops: usize,
    first: Instant,
    last: Instant,
}

pub enum Next {
    /// It comes to its next queue at that time.
    Queue(Instant, Flight),
    Arrival(Instant, Frame),
}

pub struct Queues {
    network: Network,
    places: HashMap<Ipv4Addr, Place>,
    /// When each will have sent all that it has taken.
    busy_until: HashMap<Hop, Instant>,
    dice: StdRng,
}

impl Queues {
    pub fn new(network: Network, places: HashMap<Ipv4Addr, Place>) -> Self {
        let dice = StdRng::seed_from_u64(rand::random());
        Self { network, places, busy_until: HashMap::new(), dice }
    }

    /// Takes a frame that its sender has just sent.
    pub fn send(&mut self, frame: Frame, now: Instant) -> Vec<Next> {
        let flight = |frame| Flight { frame, hops: 0, first: now, last: now };
        self.survivors(frame).into_iter().filter_map(|frame| self.advance(flight(frame))).collect()
    }

    /// Puts it in its next queue, which drops the packets that it has no room for.
    pub fn advance(&mut self, flight: Flight) -> Option<Next> {
        let Flight { mut frame, hops, first, last } = flight;
        let Some((hop, rate)) = self.path(frame.way()).nth(hops) else {
            return Some(Next::Arrival(last + self.network.rtt.0 / 2, frame));
        };
        let busy_until = self.busy_until.entry(hop).or_insert(first);
        let start = first.max(*busy_until);
        let depth = (self.network.buffer.0.as_secs_f64() * rate).max(LEAST_BUFFER_BYTES);
        // It goes on sending while the train comes in.
        let room = depth + ((last - first).as_secs_f64() - (start - first).as_secs_f64()) * rate;
        let packet_bytes = frame.wire_bytes() as f64 / frame.packets() as f64;
        match (room / packet_bytes) as usize {
            0 => return None,
            fitting if fitting < frame.packets() => frame = frame.with_packets(0..fitting),
            _ => {}
        }
        *busy_until = start + Duration::from_secs_f64(frame.wire_bytes() as f64 / rate);
        let first = start + Duration::from_secs_f64(packet_bytes / rate);
        let flight = Flight { hops: hops + 1, first, last: last.max(*busy_until), frame };
        let is_last = self.path(flight.frame.way()).nth(flight.hops).is_none();
        if is_last { self.advance(flight) } else { Some(Next::Queue(first, flight)) }
    }

    /// The hops that have a limit, each with its bytes a second.
    fn path(&self, (from, to): Way) -> impl Iterator<Item = (Hop, f64)> + use<> {
        let rack_of = |node| match self.places.get(&node) {
            Some(Place::Host { rack }) => Some(*rack),
            _ => None,
        };
        let (out_of, into) = (rack_of(from), rack_of(to));
        let (link, uplink) = (self.network.link.0, self.network.uplink.0);
        let uplink = uplink.filter(|_| out_of != into);
        let hops = [
            out_of.and(Some(Hop::FromHost(from))).zip(link),
            out_of.map(Hop::FromRack).zip(uplink),
            into.map(Hop::IntoRack).zip(uplink),
            into.and(Some(Hop::IntoHost(to))).zip(link),
        ];
        hops.into_iter().flatten().map(|(hop, rate)| (hop, rate.0 as f64))
    }

    /// The runs of packets between those that are lost.
    fn survivors(&mut self, frame: Frame) -> Vec<Frame> {
        let (loss, packets) = (self.network.loss, frame.packets());
        let lost = (0..packets).filter(|_| loss > 0.0 && self.dice.random_bool(loss));
        let lost: Vec<_> = lost.collect();
        if lost.is_empty() {
            return vec![frame];
        }
        let starts = [0].into_iter().chain(lost.iter().map(|packet| packet + 1));
        let runs = starts.zip(lost.iter().copied().chain([packets])).map(|(start, end)| start..end);
        runs.filter(|run| !run.is_empty()).map(|run| frame.with_packets(run)).collect()
    }
}

#[cfg(test)]
mod tests {
    use stillpoint_api::{Limit, Rate, Span};

    use super::*;

    /// One full packet a millisecond.
    const SLOW: Limit<Rate> = Limit(Some(Rate(1_514_000)));
    const FAST: Limit<Rate> = Limit(Some(Rate(151_400_000)));
    const CONTROLLER: u8 = 9;

    fn way(from: u8, to: u8) -> Way {
        (Ipv4Addr::new(127, 1, 0, from), Ipv4Addr::new(127, 1, 0, to))
    }

    /// Sends trains at one instant among hosts 0 to 3, of which the even ones share a rack. Gives
    /// the milliseconds after which each part arrives.
    fn arrivals(network: Network, trains: &[(Way, usize)]) -> Vec<(u128, Frame)> {
        let places =
            (0..4).map(|host| (way(host, 0).0, Place::Host { rack: usize::from(host % 2) }));
        let (mut queues, start) = (Queues::new(network, places.collect()), Instant::now());
        let sent = trains.iter().map(|(way, packets)| Frame::train(*way, 0, *packets));
        let mut pending: Vec<_> = sent.flat_map(|frame| queues.send(frame, start)).collect();
        let mut arrived = Vec::new();
        while !pending.is_empty() {
            pending.sort_by_key(|(Next::Queue(due, _) | Next::Arrival(due, _))| *due);
            match pending.remove(0) {
                Next::Queue(_, flight) => pending.extend(queues.advance(flight)),
                Next::Arrival(due, it) => {
                    arrived.push((((due - start).as_micros() + 500) / 1000, it))
                }
            }
        }
        arrived
    }

    fn times(network: &Network, trains: &[(Way, usize)]) -> Vec<(u128, usize)> {
        arrivals(network.clone(), trains).iter().map(|(ms, it)| (*ms, it.packets())).collect()
    }

    #[test]
    fn a_train_crosses_two_links_in_the_time_of_one_and_half_a_round_trip() {
        let network = Network { link: SLOW, rtt: Span(Duration::from_millis(6)), ..<_>::default() };
        assert_eq!(times(&network, &[(way(0, 1), 10)]), [(10 + 1 + 3, 10)]);
        assert_eq!(times(&network, &[(way(CONTROLLER, 1), 10)]), [(10 + 3, 10)]);
        assert_eq!(times(&network, &[(way(CONTROLLER, 8), 10)]), [(3, 10)]);
    }

    #[test]
    fn a_full_queue_drops_the_end_of_a_train() {
        let buffer = Span(Duration::from_micros(20_500));
        let network = Network { link: SLOW, buffer, ..Network::default() };
        let trains = [(way(0, CONTROLLER), 15); 3];
        assert_eq!(times(&network, &trains), [(15, 15), (20, 5)]);
    }

    #[test]
    fn an_uplink_is_shared_and_only_by_what_leaves_the_rack() {
        let network = Network { link: FAST, uplink: SLOW, ..Network::default() };
        let trains = [(way(0, CONTROLLER), 8), (way(2, CONTROLLER), 8), (way(0, 2), 7)];
        assert_eq!(times(&network, &trains), [(0, 7), (8, 8), (16, 8)]);
    }

    #[test]
    fn packets_are_lost_one_by_one_and_the_rest_keep_their_place() {
        let parts = arrivals(Network { loss: 0.1, ..<_>::default() }, &[(way(0, 1), 40); 200]);
        let packets: usize = parts.iter().map(|(_, part)| part.packets()).sum();
        assert!((7000..7400).contains(&packets), "{packets} of 8000");
        for (_, part) in parts {
            let last = part.bytes().last().copied().map(u32::from);
            assert_eq!(last, Some(part.end() / 1460 - 1));
        }
    }
}
