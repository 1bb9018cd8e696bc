//! The least time in which the network can carry the memory that must move.

use std::collections::BTreeMap;

use crate::Scenario;
use crate::format::Rolling;
use crate::population::Member;

#[derive(Default)]
struct Rack<'a> {
    /// Guest memory that its hosts can still take, if they are not drained.
    room: u64,
    movers: Vec<&'a Member>,
}

impl Rack<'_> {
    /// The non-zero memory that cannot stay, even if the densest guests do, and a part of the next.
    fn outflow(mut self) -> f64 {
        let density = |guest: &Member| guest.nonzero_bytes() as f64 / guest.spec.memory.0 as f64;
        self.movers.sort_by(|a, b| density(b).total_cmp(&density(a)));
        let leaving = self.movers.into_iter().map(|guest| {
            let staying = self.room.min(guest.spec.memory.0);
            self.room -= staying;
            (guest.spec.memory.0 - staying) as f64 * density(guest)
        });
        leaving.sum()
    }
}

/// The members of one move one after another.
fn heaviest_spread_group(members: &[Member]) -> u64 {
    let mut groups = BTreeMap::<_, u64>::new();
    for member in members.iter().filter(|it| it.to_move) {
        let Some(spread) = &member.spec.spread else { continue };
        *groups.entry(&spread.group).or_default() += member.nonzero_bytes();
    }
    groups.into_values().max().unwrap_or(0)
}

impl Scenario {
    /// `None` if nothing has a limit.
    pub(crate) fn floor_s(&self, members: &[Member]) -> Option<f64> {
        if let Some(table) = &self.rollout {
            return Some(self.rollout_floor_s(table, members));
        }
        [self.links_floor_s(members), self.uplinks_floor_s(members)]
            .into_iter()
            .flatten()
            .reduce(f64::max)
    }

    /// The least time in which one drained host's own link can carry its guests.
    pub(crate) fn source_floor_s(&self, members: &[Member]) -> Option<f64> {
        let total: u64 = members.iter().filter(|it| it.to_move).map(Member::nonzero_bytes).sum();
        // Every drained host has the same guests.
        Some(total as f64 / self.drained().count() as f64 / self.link_bytes_s()? as f64)
    }

    fn link_bytes_s(&self) -> Option<u64> {
        let rates = [self.fleet().link.0, self.network().and_then(|network| network.link.0)];
        rates.into_iter().flatten().map(|rate| rate.0).min()
    }

    fn rollout_floor_s(&self, table: &Rolling, members: &[Member]) -> f64 {
        let (fleet, hosts) = (self.fleet(), self.drained().count() as f64);
        let used: u64 = members.iter().map(|member| member.spec.memory.0).sum();
        let spare_hosts = fleet.hosts as u64 - used.div_ceil(fleet.host_memory.0);
        let at_once = spare_hosts.clamp(1, table.max_hosts_down.get().into()) as f64;
        let emptying = self.source_floor_s(members).unwrap_or(0.0);
        (hosts / at_once).ceil() * (emptying + table.patch_time.0.as_secs_f64())
    }

    fn links_floor_s(&self, members: &[Member]) -> Option<f64> {
        let link = self.link_bytes_s()?;
        let total: u64 = members.iter().filter(|it| it.to_move).map(Member::nonzero_bytes).sum();
        // Every drained host has the same guests.
        let drained = self.drained().count();
        let on_a_link = total as f64 / drained.min(self.fleet().hosts - drained) as f64;
        Some(on_a_link.max(heaviest_spread_group(members) as f64) / link as f64)
    }

    fn uplinks_floor_s(&self, members: &[Member]) -> Option<f64> {
        let rates = [self.fleet().uplink, self.network().map(|network| network.uplink)];
        let uplink = rates.into_iter().filter_map(|limit| limit?.0).min()?.0 as f64;
        let rack_of = self.host_racks();
        let mut racks = BTreeMap::<_, Rack>::new();
        for host in (0..self.fleet().hosts).filter(|host| !self.is_drained(*host)) {
            let rack = racks.entry(rack_of[host]).or_default();
            rack.room = rack.room.saturating_add(self.fleet().host_memory.0);
        }
        for member in members {
            let rack = racks.entry(rack_of[member.host]).or_default();
            match member.to_move {
                true => rack.movers.push(member),
                false => rack.room -= member.spec.memory.0,
            }
        }
        let receiving = racks.values().filter(|rack| rack.room > 0).count().max(1);
        let outflows: Vec<_> = racks.into_values().map(Rack::outflow).collect();
        let inflow = outflows.iter().sum::<f64>() / receiving as f64;
        Some(outflows.into_iter().fold(inflow, f64::max) / uplink)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Six hosts in three racks, each with 150 MiB of guests, of which 100 MiB are not zero.
    fn floor_s(host_mib: u32, told: &str, network: &str, drain: &str) -> Option<f64> {
        let group = |name, memory, fill| {
            format!(
                "{{name='{name}', on='all', per_host=1, vcpus=2, memory='{memory}', fill={fill}}}"
            )
        };
        let text = format!(
            "fleet = {{hosts=6, racks=3, link='{told}', host_memory='{host_mib}MiB'}}
             network = {{{network}}}
             drain = {{{drain}}}
             guests = [{}, {}]",
            group("sparse", "100MiB", 0.5),
            group("dense", "50MiB", 1.0),
        );
        let scenario: Scenario = text.parse().unwrap();
        scenario.floor_s(&scenario.population())
    }

    #[test]
    fn a_link_counts_with_the_lower_of_its_told_and_its_true_rate() {
        assert_eq!(floor_s(999, "unlimited", "", "hosts=1"), None);
        assert_eq!(floor_s(999, "unlimited", "link='50MiB/s'", "hosts=1"), Some(2.0));
        assert_eq!(floor_s(999, "25MiB/s", "link='50MiB/s'", "hosts=1"), Some(4.0));
        assert_eq!(floor_s(999, "100MiB/s", "link='50MiB/s'", "hosts=4"), Some(4.0));
    }

    #[test]
    fn a_rollout_takes_whole_waves_of_as_many_hosts_as_there_is_room_for() {
        let rolled = "hosts=6}\nrollout = {max_hosts_down=4, patch_time='3s'";
        assert_eq!(floor_s(999, "50MiB/s", "", rolled), Some(10.0));
        assert_eq!(floor_s(225, "50MiB/s", "", rolled), Some(15.0));
    }

    #[test]
    fn a_told_uplink_and_a_spread_group_count_too() {
        let floor_s = |fleet: &str, group: &str| {
            let text = format!(
                "fleet = {{hosts=6, link='100MiB/s', host_memory='100MiB'{fleet}}}
                 drain = {{hosts=2}}
                 guests = [{{name='db', per_host=1, vcpus=2, memory='100MiB', fill=1.0{group}}}]"
            );
            let scenario: Scenario = text.parse().unwrap();
            scenario.floor_s(&scenario.population())
        };
        assert_eq!(floor_s("", ""), Some(1.0));
        assert_eq!(floor_s("", ", replicas=2"), Some(2.0));
        assert_eq!(floor_s(", racks=6, uplink='20MiB/s'", ""), Some(5.0));
    }

    #[test]
    fn an_uplink_counts_for_what_cannot_stay_in_the_rack() {
        let uplink = "uplink='10MiB/s'";
        assert_eq!(floor_s(300, "unlimited", uplink, "hosts=1"), Some(0.0));
        assert_eq!(floor_s(220, "unlimited", uplink, "hosts=1"), Some(4.0));
        assert_eq!(floor_s(999, "unlimited", uplink, "racks=1"), Some(20.0));
        assert_eq!(floor_s(999, "unlimited", uplink, "racks=2"), Some(40.0));
    }
}
