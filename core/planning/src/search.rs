//! Tries every schedule of single moves, in a fleet that is small enough.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use crate::choice::Terms;
use crate::evacuate::Step;
use crate::fleet::Fleet;

pub(crate) const MAX_HOSTS: usize = 8;
const MAX_GUESTS: usize = 64;

/// In a search for few moves: the arrangements that are kept, which bounds its memory, and the moves
/// that are tried, which bounds its time.
const MAX_ARRANGEMENTS: usize = 40_000;
const MAX_TRIES: usize = 500_000;

/// The states of a schedule that are looked at, or wait for it, times the guests in each.
const MAX_EFFORT: usize = 1_000_000;

pub(crate) struct TooLarge;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Goal {
    FewMoves,
    /// A schedule that is about the shortest, and under this many microseconds. A link carries one
    /// copy each way at a time.
    Within {
        micros: u64,
        makes_room: bool,
    },
}

/// Each one's guest and destination.
type Moves = Vec<(usize, u8)>;

/// Guests and hosts are known by their places in these lists.
struct Scene {
    /// The `sources` to empty come first, and are among the first `closed`, which take no guests.
    hosts: Vec<usize>,
    sources: u8,
    closed: u8,
    guests: Vec<usize>,
    /// Guests that are alike can take each other's places.
    kinds: Vec<u8>,
}

impl Scene {
    /// The same for arrangements that differ only in guests that are alike.
    fn arrangement(&self, node: &Node) -> Vec<(u8, u8)> {
        let mut all = Vec::from_iter(self.kinds.iter().copied().zip(node.places.iter().copied()));
        all.sort_unstable();
        all
    }
}

#[derive(Clone, Default)]
struct Node {
    /// Each guest's host.
    places: Vec<u8>,
    /// Those under way: the microseconds left, the guest and its destination.
    copies: BTreeSet<(u64, usize, u8)>,
    /// In moves or microseconds.
    spent: u64,
    /// What has gone to guests that need not have moved.
    aside: u64,
    /// A bit for each host to which nothing has just happened. A copy between two of them could
    /// have begun earlier, so it need not be tried now.
    calm: u8,
    parent: Option<usize>,
    /// The guest that has set out since, and where to.
    start: Option<(usize, u8)>,
}

impl Node {
    fn copy_of(&self, guest: usize) -> Option<(u64, u8)> {
        self.copies.iter().find(|it| it.1 == guest).map(|(left, _, to)| (*left, *to))
    }

    /// Waits until the next copy has ended.
    fn land(mut self) -> Option<Self> {
        let (wait, guest, to) = self.copies.pop_first()?;
        self.copies = self.copies.iter().map(|it| (it.0 - wait, it.1, it.2)).collect();
        self.calm = if wait > 0 { u8::MAX } else { self.calm };
        self.calm &= !(1 << self.places[guest] | 1 << to);
        (self.places[guest], self.spent) = (to, self.spent + wait);
        Some(self)
    }
}

impl Fleet {
    /// Leaves the steps applied, if there are any that empty these hosts, and says what they cost.
    /// Guests may also leave the `blocked` hosts, if that frees a domain for their groups.
    pub(crate) fn search(
        &mut self,
        sources: &[usize],
        blocked: &[usize],
        terms: &Terms,
        goal: Goal,
    ) -> Result<Option<(Vec<Step>, u64)>, TooLarge> {
        let open = self.by_room.iter().map(|(.., host)| *host);
        let open = open.filter(|host| self.is_allowed(*host, terms)).take(MAX_HOSTS);
        let hosts: Vec<usize> = sources.iter().chain(blocked).copied().chain(open).collect();
        if hosts.len() > MAX_HOSTS {
            return Err(TooLarge);
        }
        let may_move = match goal {
            Goal::Within { makes_room: false, .. } => sources,
            _ => &hosts,
        };
        let residents = may_move.iter().zip(0..).flat_map(|(host, place)| {
            self.leavers(*host).into_iter().map(move |guest| (guest, place))
        });
        let is_of_use = |(guest, _): &(usize, u8)| {
            let guest = &self.guests[*guest];
            guest.spread.is_some() || !blocked.contains(&guest.host)
        };
        let (guests, places): (Vec<usize>, Vec<u8>) = residents.filter(is_of_use).unzip();
        if guests.len() > MAX_GUESTS {
            return Err(TooLarge);
        }
        let kind_of = |guest: &usize| {
            let traits = |index: usize| {
                let it = &self.guests[index];
                (
                    it.bytes,
                    it.vcpus,
                    &it.disks,
                    &it.barred,
                    &it.requires,
                    it.spread.as_ref().map(|_| it.id),
                )
            };
            guests.iter().position(|other| traits(*other) == traits(*guest)).unwrap_or(0) as u8
        };
        let kinds = guests.iter().map(kind_of).collect();
        let (sources, closed) = (sources.len() as u8, (sources.len() + blocked.len()) as u8);
        let scene = Scene { hosts, sources, closed, guests, kinds };
        let found = self.explore(&scene, Node { places: places.clone(), ..Node::default() }, goal);
        self.arrange(&scene, &places);
        Ok(found?.map(|(moves, cost)| {
            let mut steps = Vec::new();
            for (guest, to) in moves.into_iter().rev() {
                self.take_step(&mut steps, scene.guests[guest], scene.hosts[usize::from(to)]);
            }
            (steps, cost)
        }))
    }

    /// A* search, weighted toward what is left. Returns the last move first.
    fn explore(
        &mut self,
        scene: &Scene,
        start: Node,
        goal: Goal,
    ) -> Result<Option<(Moves, u64)>, TooLarge> {
        let (mut seen, mut nodes) = (BTreeSet::new(), vec![start]);
        let (mut fewest, mut tries) = (BTreeMap::new(), 0);
        let mut frontier = BinaryHeap::from([Reverse((0, Reverse(0), 0))]);
        while let Some(Reverse((.., at))) = frontier.pop() {
            let node = &nodes[at];
            if node.places.iter().all(|place| *place >= scene.sources) {
                let path = std::iter::successors(Some(node), |it| Some(&nodes[it.parent?]));
                return Ok(Some((path.filter_map(|it| it.start).collect(), node.spent)));
            }
            if goal == Goal::FewMoves {
                if fewest.get(&scene.arrangement(node)).is_some_and(|it| *it < node.spent) {
                    continue;
                } else if nodes.len() > MAX_ARRANGEMENTS || tries > MAX_TRIES {
                    return Err(TooLarge);
                }
                // So that it is not looked at again, by however short a way.
                fewest.insert(scene.arrangement(node), 0);
            } else {
                let describe = |(guest, place): (usize, &u8)| {
                    (scene.kinds[guest], *place, node.copy_of(guest))
                };
                let mut canonical: Vec<_> = node.places.iter().enumerate().map(describe).collect();
                canonical.sort_unstable();
                let is_too_large = (seen.len() + frontier.len()) * node.places.len() > MAX_EFFORT;
                if !seen.insert((canonical, node.calm)) {
                    continue;
                } else if is_too_large {
                    return Err(TooLarge);
                }
            }
            let node = Node { parent: Some(at), start: None, ..node.clone() };
            for next in self.successors(scene, node, goal) {
                if goal == Goal::FewMoves {
                    tries += 1;
                    let known = fewest.entry(scene.arrangement(&next)).or_insert(u64::MAX);
                    if *known <= next.spent {
                        continue;
                    }
                    *known = next.spent;
                }
                let left = self.least_left(scene, &next, goal);
                let rank = match goal {
                    Goal::FewMoves => next.spent + 2 * left,
                    Goal::Within { micros, .. } if next.spent + left >= micros => continue,
                    Goal::Within { .. } => next.spent + left + (left + next.aside) / 16,
                };
                frontier.push(Reverse((rank, Reverse(next.copies.len()), nodes.len())));
                nodes.push(next);
            }
        }
        Ok(None)
    }

    fn successors(&mut self, scene: &Scene, node: Node, goal: Goal) -> Vec<Node> {
        self.arrange(scene, &node.places);
        let group = |guest: usize| self.guests[scene.guests[guest]].spread.as_ref().map(|it| &it.0);
        let (mut all, mut tried) = (Vec::new(), BTreeSet::new());
        for (guest, from) in node.places.iter().copied().enumerate() {
            let must_wait = |(_, other, _): &(u64, usize, u8)| {
                node.places[*other] == from
                    || group(guest).is_some() && group(*other) == group(guest)
            };
            if node.copies.iter().any(must_wait) || !tried.insert((scene.kinds[guest], from)) {
                continue;
            }
            for (to, host) in (0..).zip(&scene.hosts).skip(scene.closed.into()) {
                let is_busy = to == from || node.copies.iter().any(|it| it.2 == to);
                let is_late =
                    group(guest).is_none() && node.calm >> from & node.calm >> to & 1 == 1;
                if is_busy || is_late || self.check(scene.guests[guest], *host).is_err() {
                    continue;
                }
                let cost = self.cost(scene, guest, (from, to), goal);
                let mut next = Node { start: Some((guest, to)), ..node.clone() };
                next.copies.insert((cost, guest, to));
                next.aside += if from < scene.sources { 0 } else { cost };
                all.extend(match goal {
                    Goal::FewMoves => next.land().map(|next| Node { calm: 0, ..next }),
                    Goal::Within { .. } => Some(next),
                });
            }
        }
        all.extend(node.land());
        all
    }

    fn cost(&self, scene: &Scene, guest: usize, (from, to): (u8, u8), goal: Goal) -> u64 {
        let [from, to] = [from, to].map(|place| scene.hosts[usize::from(place)]);
        match goal {
            Goal::FewMoves => 1,
            Goal::Within { .. } => self.micros(&Step { guest: scene.guests[guest], from, to }),
        }
    }

    /// No way on from here costs less.
    fn least_left(&self, scene: &Scene, node: &Node, goal: Goal) -> u64 {
        let (open, mut each) = (scene.closed..scene.hosts.len() as u8, [0; MAX_HOSTS]);
        for (guest, from) in node.places.iter().enumerate().filter(|it| *it.1 < scene.sources) {
            let costs = open.clone().map(|to| self.cost(scene, guest, (*from, to), goal));
            let left = node.copy_of(guest).map(|(left, _)| left);
            each[usize::from(*from)] += left.or_else(|| costs.min()).unwrap_or(0);
        }
        let sum = each.iter().sum();
        match goal {
            Goal::FewMoves => sum,
            Goal::Within { .. } => each.into_iter().fold(sum / open.len().max(1) as u64, u64::max),
        }
    }

    /// By way of the first host, since guests that change places may not fit until both have left.
    fn arrange(&mut self, Scene { hosts, guests, .. }: &Scene, places: &[u8]) {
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
