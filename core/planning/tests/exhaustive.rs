//! Small random fleets, against a search that shares no code with the planner.

use std::collections::BTreeSet;

use proptest::prelude::*;
use stillpoint_planning::{Fleet, Guest, Host, Mobility, Plan, Standing, Terms, Why};

#[derive(Clone, Debug)]
struct Small {
    hosts: Vec<Machine>,
    guests: Vec<Tenant>,
}

#[derive(Clone, Debug)]
struct Machine {
    memory: u64,
    vcpus: u32,
    rack: u8,
    has_gpu: bool,
}

#[derive(Clone, Debug)]
struct Tenant {
    host: usize,
    size: u64,
    vcpus: u32,
    needs_gpu: bool,
    /// Group 0 is spread by host, and group 1 by rack.
    group: Option<u8>,
    is_pinned: bool,
}

fn small_fleet() -> impl Strategy<Value = Small> {
    let rarely = |odds| prop::bool::weighted(odds);
    let host = (0..7u64, 0..8u32, 0..3u8, rarely(0.6));
    let group = prop::option::weighted(0.25, 0..2u8);
    let guest = (0..5usize, 1..8u64, 1..3u32, rarely(0.1), group, rarely(0.05));
    let lists = (prop::collection::vec(host, 3..=5), prop::collection::vec(guest, 3..=8));
    lists.prop_map(|(hosts, guests)| {
        let tenant = |(host, size, vcpus, needs_gpu, group, is_pinned)| Tenant {
            host: host % hosts.len(),
            size,
            vcpus,
            needs_gpu,
            group,
            is_pinned,
        };
        let guests: Vec<Tenant> = guests.into_iter().map(tenant).collect();
        let machine =
            |(index, &(spare, spare_vcpus, rack, has_gpu)): (usize, &(u64, u32, _, _))| {
                let own = || guests.iter().filter(move |guest| guest.host == index);
                let memory = spare + own().map(|guest| guest.size).sum::<u64>();
                let vcpus = spare_vcpus + own().map(|guest| guest.vcpus).sum::<u32>();
                Machine { memory, vcpus, rack, has_gpu }
            };
        Small { hosts: hosts.iter().enumerate().map(machine).collect(), guests }
    })
}

impl Small {
    fn start(&self) -> Vec<usize> {
        self.guests.iter().map(|guest| guest.host).collect()
    }

    fn used(&self, places: &[usize], host: usize) -> (u64, u32) {
        let own = self.guests.iter().zip(places).filter(|(_, place)| **place == host);
        own.fold((0, 0), |(size, vcpus), (guest, _)| (size + guest.size, vcpus + guest.vcpus))
    }

    /// The first `closed` hosts take no guests.
    fn allows(&self, places: &[usize], guest: usize, to: usize, closed: usize) -> bool {
        let (it, host, (size, vcpus)) =
            (&self.guests[guest], &self.hosts[to], self.used(places, to));
        let clashes = |other: usize| match it.group {
            _ if other == guest || self.guests[other].group != it.group => false,
            Some(0) => places[other] == to,
            Some(_) => self.hosts[places[other]].rack == host.rack,
            None => false,
        };
        to >= closed
            && to != places[guest]
            && !it.is_pinned
            && size + it.size <= host.memory
            && vcpus + it.vcpus <= host.vcpus
            && (host.has_gpu || !it.needs_gpu)
            && !(0..places.len()).any(clashes)
    }

    fn is_empty(&self, places: &[usize], host: usize) -> bool {
        self.guests.iter().zip(places).all(|(guest, place)| *place != host || guest.is_pinned)
    }

    /// Of single moves that empty `host`.
    fn fewest_moves(&self, host: usize, closed: usize) -> Option<usize> {
        let (mut seen, mut level) = (BTreeSet::from([self.start()]), vec![self.start()]);
        for moves in 0.. {
            if level.iter().any(|places| self.is_empty(places, host)) {
                return Some(moves);
            }
            for places in std::mem::take(&mut level) {
                for guest in 0..places.len() {
                    for to in
                        (0..self.hosts.len()).filter(|to| self.allows(&places, guest, *to, closed))
                    {
                        let mut next = places.clone();
                        next[guest] = to;
                        level.extend(seen.insert(next.clone()).then_some(next));
                    }
                }
            }
            if level.is_empty() {
                break;
            }
        }
        None
    }

    fn fleet(&self, closed: usize) -> Fleet {
        let gpu = |is_there: bool| is_there.then(|| ("gpu".to_owned(), "yes".to_owned()));
        let hosts = self.hosts.iter().enumerate().map(|(index, host)| {
            let (size, vcpus) = self.used(&self.start(), index);
            let rack = ("rack".to_owned(), host.rack.to_string());
            Host {
                name: index.to_string(),
                labels: gpu(host.has_gpu).into_iter().chain([rack]).collect(),
                standing: if index < closed { Standing::Closed } else { Standing::Open },
                memory_bytes: host.memory,
                free_bytes: host.memory - size,
                free_vcpus: Some(host.vcpus - vcpus),
                ..Host::default()
            }
        });
        let mut fleet = Fleet::new(hosts.collect(), |_| None);
        for (guest, id) in self.guests.iter().zip(0..) {
            let by = |group: u8| ["host", "rack"][usize::from(group)].to_owned();
            fleet.add_guest(Guest {
                id,
                host: guest.host,
                bytes: guest.size,
                vcpus: guest.vcpus,
                requires: gpu(guest.needs_gpu).into_iter().collect(),
                spread: guest.group.map(|group| (group.to_string(), by(group))),
                mobility: if guest.is_pinned { Mobility::Pinned } else { Mobility::Free },
                ..Guest::default()
            });
        }
        fleet
    }

    fn carry_out(&self, plan: &Plan, places: &mut [usize], closed: usize) {
        for step in &plan.steps {
            assert_eq!(places[step.guest], step.from, "{plan:?}");
            assert!(self.allows(places, step.guest, step.to, closed), "{step:?} of {plan:?}");
            places[step.guest] = step.to;
        }
        assert!(self.is_empty(places, plan.host), "{plan:?}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 3000, failure_persistence: None, ..Default::default() })]

    #[test]
    fn a_host_is_refused_only_if_no_sequence_of_moves_empties_it(small in small_fleet()) {
        match (small.fleet(1).evacuate(&[(0, &Terms::default())]).remove(0), small.fewest_moves(0, 1)) {
            (Ok(plan), _) => small.carry_out(&plan, &mut small.start(), 1),
            (Err(refusals), fewest) => {
                prop_assert_eq!(fewest, None);
                prop_assert!(!refusals.is_empty());
                prop_assert!(refusals.iter().all(|it| small.guests[it.guest].host == 0));
                prop_assert!(refusals.iter().any(|it| !matches!(it.why, Why::NoPlanFound(_))));
            }
        }
    }

    #[test]
    fn plans_that_are_made_together_can_be_carried_out_in_either_order(small in small_fleet()) {
        let terms = Terms::default();
        let outcomes = small.fleet(2).evacuate(&[(0, &terms), (1, &terms)]);
        if outcomes.iter().all(Result::is_err) {
            prop_assert_eq!([0, 1].map(|host| small.fewest_moves(host, 2)), [None; 2]);
        }
        for order in [[0, 1], [1, 0]] {
            let mut places = small.start();
            for plan in order.iter().flat_map(|number| &outcomes[*number]) {
                small.carry_out(plan, &mut places, 2);
            }
        }
    }

    #[test]
    fn a_plan_that_is_withdrawn_leaves_no_trace(small in small_fleet()) {
        let mut fleet = small.fleet(1);
        let mut plan = || {
            let plan = fleet.evacuate(&[(0, &Terms::default())]).remove(0);
            plan.inspect(|plan| fleet.withdraw(plan)).map(|plan| plan.steps)
        };
        prop_assert_eq!(plan(), plan());
        prop_assert_eq!(format!("{:?}", fleet.hosts()), format!("{:?}", small.fleet(1).hosts()));
    }
}
