//! Evens out hosts' use of memory in few moves.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use crate::choice::Terms;
use crate::evacuate::Step;
use crate::fleet::Fleet;

/// A host is even if it is within this part of its memory from its share.
const TOLERANCE: u64 = 20;

/// The emptiest hosts that are tried for one move.
const TRIED: usize = 256;

impl Fleet {
    /// Moves among `hosts`, which must take guests. Each brings its two hosts closer together, and
    /// no guest moves twice.
    pub fn rebalance(&mut self, hosts: &[usize], terms: &Terms) -> Vec<Step> {
        let sum = |of: fn(&Self, usize) -> u64| {
            hosts.iter().map(|host| i128::from(of(self, *host))).sum::<i128>()
        };
        let (used, memory) = (sum(Self::used_bytes), sum(|it, host| it.hosts[host].memory_bytes));
        let excess = |fleet: &Self, host: usize| {
            let share = i128::from(fleet.hosts[host].memory_bytes) * used / memory.max(1);
            (i128::from(fleet.used_bytes(host)) - share, host)
        };
        let mut givers = BTreeSet::from_iter(hosts.iter().map(|host| excess(self, *host)));
        let mut takers = givers.clone();
        takers.retain(|(_, host)| self.is_allowed(*host, terms));
        let (mut steps, mut moved) = (Vec::new(), BTreeSet::new());
        while let Some(giver @ (over, from)) = givers.pop_last().filter(|(over, _)| *over > 0) {
            let mut guests = self.leavers(from);
            guests.retain(|guest| !moved.contains(guest));
            let mut emptiest = Vec::from_iter(takers.iter().copied().take(TRIED));
            emptiest.retain(|(under, to)| over > self.slack(from) || -under > self.slack(*to));
            emptiest.sort_by_key(|(under, to)| !(*under < 0 && terms.preferred.contains(to)));
            let best = |it: (i128, usize)| Some((self.best_between(giver, it, &guests)?, it));
            let Some((guest, taker @ (_, to))) = emptiest.into_iter().find_map(best) else {
                continue;
            };
            self.take_step(&mut steps, guest, to);
            moved.insert(guest);
            givers.remove(&taker);
            for (old, host) in [(giver, from), (taker, to)] {
                givers.insert(excess(self, host));
                if takers.remove(&old) {
                    takers.insert(excess(self, host));
                }
            }
        }
        steps
    }

    pub fn used_bytes(&self, host: usize) -> u64 {
        let host = &self.hosts[host];
        (host.memory_bytes + host.excess_bytes).saturating_sub(host.free_bytes)
    }

    fn slack(&self, host: usize) -> i128 {
        (self.hosts[host].memory_bytes / TOLERANCE).into()
    }

    /// The largest guest that takes neither host too far, or else the smallest that helps much.
    fn best_between(
        &self,
        (over, from): (i128, usize),
        (under, to): (i128, usize),
        guests: &[usize],
    ) -> Option<usize> {
        let size = |guest: &usize| i128::from(self.guests[*guest].bytes);
        let most = (over + self.slack(from)).min(self.slack(to) - under);
        let helps = |guest: &&usize| {
            size(guest) * 4 <= (over - under) * 3 && self.check(**guest, to).is_ok()
        };
        let rank = |guest: &&usize| {
            let worth = if size(guest) <= most { size(guest) } else { -size(guest) };
            (worth, Reverse(self.guests[**guest].disks.bytes))
        };
        guests.iter().filter(helps).max_by_key(rank).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Guest, Host, Mobility};

    const USUAL: [u64; 15] = [64, 32, 16, 16, 16, 16, 8, 8, 8, 8, 8, 4, 4, 2, 2];

    fn fleet(shapes: &[(u64, &[u64])], guest: impl Fn(usize) -> Guest) -> Fleet {
        let hosts = shapes.iter().enumerate().map(|(index, (memory, guests))| Host {
            name: index.to_string(),
            memory_bytes: *memory,
            free_bytes: memory - guests.iter().sum::<u64>(),
            ..Host::default()
        });
        let mut fleet = Fleet::new(hosts.collect(), |_| None);
        for (host, (_, sizes)) in shapes.iter().enumerate() {
            for bytes in sizes.iter().copied() {
                let number = fleet.guests.len();
                fleet.add_guest(Guest { id: number as u128, host, bytes, ..guest(number) });
            }
        }
        fleet
    }

    fn even_out(fleet: &mut Fleet) -> (usize, Vec<u64>) {
        let hosts = Vec::from_iter(0..fleet.hosts.len());
        let moves = fleet.rebalance(&hosts, &Terms::default()).len();
        (moves, hosts.iter().map(|host| fleet.used_bytes(*host)).collect())
    }

    #[test]
    fn a_fleet_after_a_rollout_is_evened_out_once() {
        let shapes = [vec![(250, &USUAL[..]); 90], vec![(250, &[][..]); 10]].concat();
        let mut fleet = fleet(&shapes, |_| Guest::default());
        let (moves, used) = even_out(&mut fleet);
        assert!(used.iter().all(|it| it.abs_diff(191) <= 13), "{used:?}");
        // Each of the full hosts is over by more than is tolerated.
        assert!((90..=100).contains(&moves), "{moves}");
        assert_eq!(even_out(&mut fleet).0, 0);
    }

    #[test]
    fn shares_go_by_memory_and_nothing_is_merely_swapped() {
        let usual = |_| Guest::default();
        assert_eq!(even_out(&mut fleet(&[(100, &[10; 8]), (300, &[])], usual)), (6, vec![20, 60]));
        assert_eq!(even_out(&mut fleet(&[(100, &[25; 3]), (100, &[25; 2])], usual)).0, 0);
    }

    #[test]
    fn rules_are_kept() {
        let guest = |number| Guest {
            mobility: if number < 4 { Mobility::Pinned } else { Mobility::Free },
            requires: Vec::from_iter((number < 7).then(|| ("a".into(), "b".into())))
                .into_iter()
                .collect(),
            ..Guest::default()
        };
        assert_eq!(even_out(&mut fleet(&[(100, &[10; 8]), (100, &[])], guest)), (1, vec![70, 10]));
    }
}
