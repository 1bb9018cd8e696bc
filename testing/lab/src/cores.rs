//! Shares this machine's processors among nodes that would each have a machine in a fleet.
//!
//! Left to itself, Linux gives the controllers and etcd a sliver each beside hundreds of hosts, and
//! leaves a quarter of the processors idle while threads queue on the others.

use std::num::NonZero;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use stillpoint_api::{Limit, Rate};

use crate::{LabConfig, Network};

const WEIGHT_PER_NICENESS: f64 = 1.25;
/// Leaves room below a host for its vCPUs.
const MAX_HOST_NICENESS: i32 = 9;
/// A lab is crowded with more hosts than this for each core.
const HOSTS_PER_CORE: usize = 2;
/// Fewer cannot be divided without starving one side.
const FEWEST_TO_DIVIDE: usize = 8;
/// The controllers and etcd do a seventh of a crowd's work, and need slack: every handoff waits for them.
const CORES_PER_SERVER_CORE: usize = 5;
/// A host with a faster link may need more than one core to fill it.
const ONE_CORE_FILLS: Rate = Rate(125_000_000);
const HOSTS_PER_SWITCH_CORE: usize = 8;
/// The switch takes at most one core of so many.
const CORES_PER_SWITCH_CORE: usize = 4;
/// Without cores of its own, the switch has a thread for each port, up to this many. A busy core is
/// shared by thread, and one thread's share does not carry what all the nodes' threads send.
const MOST_SHARING_SWITCH_THREADS: usize = 16;

/// Where a node's daemon runs, and with it the guests that it starts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Berth {
    /// Added to the lab's own.
    niceness: i32,
    /// None of them means any.
    cores: Vec<usize>,
}

/// The berths of one machine's nodes.
pub struct Berths {
    host_niceness: i32,
    for_hosts: Vec<usize>,
    for_servers: Vec<usize>,
    /// Those of the switch, and all others. Empty if the switch has none of its own.
    for_switch: Vec<usize>,
    beside_switch: Vec<usize>,
}

impl Berths {
    pub fn on_this_machine(config: &LabConfig, has_servers: bool) -> Self {
        let allowed = sched_getaffinity(None).unwrap_or_default();
        let allowed: Vec<_> = (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).collect();
        // Under a cgroup's quota, the lab is owed no core in particular.
        let mut owned = if allowed.len() == count() { allowed } else { Vec::new() };
        let wanted = match config.network.as_ref().is_some_and(Network::is_timed) {
            true => config.hosts.div_ceil(HOSTS_PER_SWITCH_CORE),
            false => 0,
        };
        // At random, so that labs which run side by side seldom share them.
        let for_switch = (0..wanted.min(owned.len() / CORES_PER_SWITCH_CORE))
            .map(|_| owned.remove(rand::random_range(..owned.len())))
            .collect::<Vec<_>>();
        let beside_switch = if for_switch.is_empty() { Vec::new() } else { owned.clone() };
        let cores = count() - for_switch.len();
        let berths = Self::new(cores, owned, config.hosts, config.link, has_servers);
        Self { for_switch, beside_switch, ..berths }
    }

    fn new(
        cores: usize,
        mut owned: Vec<usize>,
        hosts: usize,
        link: Limit<Rate>,
        has_servers: bool,
    ) -> Self {
        let crowding = hosts as f64 / (HOSTS_PER_CORE * cores) as f64;
        let is_slow = link.0.is_some_and(|rate| rate.0 <= ONE_CORE_FILLS.0);
        if crowding <= 1.0 || !is_slow || owned.len() < FEWEST_TO_DIVIDE {
            owned.clear();
        }
        let servers = if has_servers { owned.len().div_ceil(CORES_PER_SERVER_CORE) } else { 0 };
        Self {
            // All the hosts together then weigh about as much as those of a lab that is not crowded.
            host_niceness: (crowding.log(WEIGHT_PER_NICENESS) as i32).clamp(0, MAX_HOST_NICENESS),
            for_servers: owned.split_off(owned.len() - servers),
            for_hosts: owned,
            for_switch: Vec::new(),
            beside_switch: Vec::new(),
        }
    }

    /// Neighbours get different cores, since a drain usually takes a range of hosts.
    pub fn of_host(&self, index: usize) -> Berth {
        let core = self.for_hosts.iter().copied().cycle().nth(index);
        self.berth(self.host_niceness, core.into_iter().collect())
    }

    pub fn of_server(&self) -> Berth {
        self.berth(0, self.for_servers.clone())
    }

    /// One for each of its threads.
    pub fn of_switch(&self, ports: usize) -> Vec<Berth> {
        let own = self.for_switch.iter().map(|core| Berth { niceness: 0, cores: vec![*core] });
        let shared = vec![Berth::default(); ports.min(MOST_SHARING_SWITCH_THREADS)];
        if self.for_switch.is_empty() { shared } else { own.collect() }
    }

    fn berth(&self, niceness: i32, cores: Vec<usize>) -> Berth {
        Berth { niceness, cores: if cores.is_empty() { self.beside_switch.clone() } else { cores } }
    }
}

impl Berth {
    /// For this thread and the processes that it starts. It cannot be undone. If it is refused, a
    /// crowded lab is only slower.
    pub fn take(&self) {
        let _ = rustix::process::nice(self.niceness);
        if !self.cores.is_empty() {
            let mut cores = CpuSet::new();
            self.cores.iter().for_each(|core| cores.set(*core));
            let _ = sched_setaffinity(None, &cores);
        }
    }
}

pub fn count() -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOW: Limit<Rate> = Limit(Some(Rate(12_500_000)));

    fn berths(cores: usize, hosts: usize, link: Limit<Rate>, has_servers: bool) -> Berths {
        Berths::new(cores, (100..100 + cores).collect(), hosts, link, has_servers)
    }

    #[test]
    fn a_crowds_hosts_get_a_core_each_apart_from_the_servers() {
        let crowd = berths(32, 400, SLOW, true);
        assert_eq!(crowd.of_server(), Berth { niceness: 0, cores: (125..132).collect() });
        let hosts = [0, 24, 25].map(|index| crowd.of_host(index));
        assert_eq!(hosts, [100, 124, 100].map(|core| Berth { niceness: 8, cores: vec![core] }));
        assert_eq!(berths(32, 400, SLOW, false).of_host(31).cores, [131]);
    }

    #[test]
    fn few_hosts_few_cores_and_fast_links_are_left_to_the_kernel() {
        assert_eq!(berths(32, 64, SLOW, true).of_host(3), Berth::default());
        for lab in [berths(4, 400, SLOW, true), berths(32, 400, Limit(None), true)] {
            assert!(lab.of_host(3).cores.is_empty() && lab.of_server().cores.is_empty());
            assert!(lab.of_host(3).niceness > 0);
        }
    }
}
