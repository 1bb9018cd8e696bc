//! Tries every sequence of single moves, in a fleet that is small enough.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};

use crate::choice::Terms;
use crate::evacuate::Step;
use crate::fleet::Fleet;

const MAX_HOSTS: usize = 8;
const MAX_GUESTS: usize = 64;
const MAX_ARRANGEMENTS: usize = 20_000;

pub(crate) struct TooLarge;

struct Node {
    /// For each guest, its host's place in the list of hosts.
    places: Vec<u8>,
    moves: u32,
    /// The node before, and the guest that has moved since.
    origin: Option<(usize, usize)>,
}

impl Fleet {
    /// Leaves the steps applied, if there are any that empty the host.
    pub(crate) fn search(
        &mut self,
        source: usize,
        terms: &Terms,
    ) -> Result<Option<Vec<Step>>, TooLarge> {
        let open = self.by_room.iter().map(|(.., host)| *host);
        let open = open.filter(|host| self.is_allowed(*host, terms)).take(MAX_HOSTS);
        let hosts: Vec<usize> = [source].into_iter().chain(open).collect();
        let residents = hosts.iter().zip(0..).flat_map(|(host, place)| {
            self.leavers(*host).into_iter().map(move |guest| (guest, place))
        });
        let (guests, start): (Vec<usize>, Vec<u8>) = residents.unzip();
        if hosts.len() > MAX_HOSTS || guests.len() > MAX_GUESTS {
            return Err(TooLarge);
        }
        let found = self.explore(&hosts, &guests, &start);
        self.arrange(&hosts, &guests, &start);
        Ok(found?.map(|moves| {
            let mut steps = Vec::new();
            moves.into_iter().for_each(|(guest, to)| self.take_step(&mut steps, guest, to));
            steps
        }))
    }

    /// Goes on from the arrangement with the fewest moves made and guests left on `hosts[0]`.
    fn explore(
        &mut self,
        hosts: &[usize],
        guests: &[usize],
        start: &[u8],
    ) -> Result<Option<Vec<(usize, usize)>>, TooLarge> {
        let kind_of = |guest: &usize| {
            let traits = |index: usize| {
                let it = &self.guests[index];
                (it.bytes, it.vcpus, &it.requires, it.spread.as_ref().map(|_| it.id))
            };
            guests.iter().position(|other| traits(*other) == traits(*guest)).unwrap_or(0) as u8
        };
        // Guests that are alike can take each other's places.
        let kinds: Vec<u8> = guests.iter().map(kind_of).collect();
        let canonical = |places: &[u8]| {
            let mut pairs: Vec<_> = kinds.iter().copied().zip(places.iter().copied()).collect();
            pairs.sort_unstable();
            pairs
        };
        let mut seen = BTreeSet::from([canonical(start)]);
        let mut nodes = vec![Node { places: start.to_vec(), moves: 0, origin: None }];
        let mut frontier = BinaryHeap::from([Reverse((0, 0))]);
        while let Some(Reverse((_, at))) = frontier.pop() {
            if !nodes[at].places.contains(&0) {
                let path = std::iter::successors(Some(at), |at| Some(nodes[*at].origin?.0));
                let moves = path.filter_map(|at| {
                    let (_, guest) = nodes[at].origin?;
                    Some((guests[guest], hosts[usize::from(nodes[at].places[guest])]))
                });
                return Ok(Some(moves.collect::<Vec<_>>().into_iter().rev().collect()));
            }
            if nodes.len() > MAX_ARRANGEMENTS {
                return Err(TooLarge);
            }
            self.arrange(hosts, guests, &nodes[at].places);
            for (number, guest) in guests.iter().enumerate() {
                for (place, host) in (0..).zip(hosts).skip(1) {
                    if place == nodes[at].places[number] || self.check(*guest, *host).is_err() {
                        continue;
                    }
                    let (mut places, moves) = (nodes[at].places.clone(), nodes[at].moves + 1);
                    places[number] = place;
                    if seen.insert(canonical(&places)) {
                        let left = places.iter().filter(|place| **place == 0).count() as u32;
                        frontier.push(Reverse((moves + 2 * left, nodes.len())));
                        nodes.push(Node { places, moves, origin: Some((at, number)) });
                    }
                }
            }
        }
        Ok(None)
    }

    /// By way of `hosts[0]`, since guests that change places may not fit until both have left.
    fn arrange(&mut self, hosts: &[usize], guests: &[usize], places: &[u8]) {
        let wanted = guests.iter().zip(places).map(|(guest, at)| (*guest, hosts[usize::from(*at)]));
        let moves: Vec<_> = wanted.filter(|(guest, to)| self.guests[*guest].host != *to).collect();
        let sum = |(bytes, vcpus), (guest, _): &(usize, usize)| {
            (bytes + self.guests[*guest].bytes, vcpus + self.guests[*guest].vcpus)
        };
        let (bytes, vcpus) = moves.iter().fold((0, 0), sum);
        self.change(hosts[0], |host| host.give_back(bytes, vcpus));
        moves.iter().for_each(|(guest, _)| self.shift(*guest, hosts[0]));
        moves.iter().for_each(|(guest, to)| self.shift(*guest, *to));
        self.change(hosts[0], |host| host.take(bytes, vcpus));
    }
}
