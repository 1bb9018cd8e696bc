//! A scenario's racks and spread groups, and the check that the cluster kept to them.

use std::collections::{BTreeMap, HashMap, HashSet};

use rand::seq::SliceRandom;
use stillpoint_api::{Guest, Landed, Migration, Phase, RACK, RackChange, Result, Spread};
use stillpoint_checker::{Promise, Violation};
use stillpoint_http::Client;
use stillpoint_lab::host_name;

use crate::Scenario;
use crate::format::Group;
use crate::population::Member;
use crate::seed::{Purpose, stream};

impl Scenario {
    /// Each host's rack. Without racks, each host counts as one.
    pub(crate) fn host_racks(&self) -> Vec<usize> {
        let fleet = self.fleet();
        let rack = |host| fleet.racks.map_or(host, |racks| host % racks);
        let mut racks: Vec<_> = (0..fleet.hosts).map(rack).collect();
        if fleet.shuffle_racks {
            racks.shuffle(&mut stream(self.seed, Purpose::Racks));
        }
        racks
    }

    /// Deals the guests out rack by rack, to at least as many groups as one rack has guests.
    pub(crate) fn form_spread_groups(&self, group: &Group, members: &mut [Member]) {
        let Some(replicas) = group.replicas else { return };
        let (rack_of, wanted) = (self.host_racks(), members.len().div_ceil(replicas));
        let mut racks = BTreeMap::<_, Vec<_>>::new();
        for member in members {
            racks.entry(rack_of[member.host]).or_default().push(member);
        }
        let count = racks.values().map(Vec::len).fold(wanted, usize::max);
        let by = if self.fleet().racks.is_some() { RACK } else { "host" };
        for (index, member) in racks.into_values().flatten().enumerate() {
            let group = format!("{}-{}", group.name, index % count);
            member.spec.spread = Some(Spread { group, by: by.into() });
        }
    }

    pub(crate) async fn tell_uplinks(&self, client: &Client) -> Result<()> {
        let Some((racks, uplink)) = self.fleet().racks.zip(self.fleet().uplink) else {
            return Ok(());
        };
        for rack in 0..racks.get() {
            let change = RackChange { uplink: Some(uplink), request_id: None };
            client.change_rack(&format!("r{rack}"), change).await?;
        }
        Ok(())
    }
}

/// Follows the spread groups through the lists of migrations.
pub(crate) struct Groups<'a> {
    rack_of: HashMap<String, usize>,
    group_of: HashMap<&'a str, &'a str>,
    /// The members' migrations, oldest first.
    order: Vec<String>,
    seen: HashSet<String>,
    /// The first for each guest.
    broken: BTreeMap<String, String>,
}

impl<'a> Groups<'a> {
    pub fn new(scenario: &Scenario, members: &'a [Member]) -> Self {
        let group = |it: &'a Member| Some((it.name(), &*it.spec.spread.as_ref()?.group));
        Self {
            rack_of: (0..).map(host_name).zip(scenario.host_racks()).collect(),
            group_of: members.iter().filter_map(group).collect(),
            order: Vec::new(),
            seen: HashSet::new(),
            broken: BTreeMap::new(),
        }
    }

    /// `list` is newest first.
    pub fn look(&mut self, list: &[Migration]) {
        let mut moving = HashMap::new();
        for migration in list.iter().rev() {
            let Some(group) = self.group_of.get(&*migration.guest) else { continue };
            if self.seen.insert(migration.id.clone()) {
                self.order.push(migration.id.clone());
            }
            // One that a new ledger has rebuilt has no deadline, and may be long over.
            let is_moving = migration.outcome.is_none()
                && migration.progress.phase != Phase::Done
                && migration.deadline_s > 0.0;
            if is_moving && let Some(other) = moving.insert(*group, &migration.guest) {
                let detail = format!("it moved at the same time as {other}, also of {group}");
                self.broken.entry(migration.guest.clone()).or_insert(detail);
            }
        }
    }

    /// Judges where each group was after each of its moves, and where it ended.
    pub fn check(
        &self,
        members: &[Member],
        migrations: &BTreeMap<String, Migration>,
        last_looks: &[Option<Guest>],
    ) -> Vec<Violation> {
        type Places<'p> = BTreeMap<&'p str, String>;
        // For each group: its first places, its last, and its moves.
        let mut groups = BTreeMap::<&str, (Places, Places, Vec<&Migration>)>::new();
        for (member, look) in members.iter().zip(last_looks) {
            let Some((group, look)) = self.group_of.get(member.name()).zip(look.as_ref()) else {
                continue;
            };
            let (first, last, _) = groups.entry(group).or_default();
            first.insert(member.name(), host_name(member.host));
            last.insert(member.name(), look.host.clone());
        }
        let moves = self.order.iter().filter_map(|id| migrations.get(id));
        for moved in moves.filter(|it| it.landed == Some(Landed::Destination)) {
            groups.entry(self.group_of[&*moved.guest]).or_default().2.push(moved);
        }

        let mut broken = self.broken.clone();
        for (group, (mut places, last, moves)) in groups {
            let clash = |places: &Places| {
                let mut racks = HashMap::new();
                places.iter().find_map(|(guest, host)| {
                    let (other, its) = racks.insert(self.rack_of.get(host), (guest, host))?;
                    let detail =
                        format!("it was on {host} while {other}, also of {group}, was on {its}");
                    Some((guest.to_string(), detail))
                })
            };
            let (mut on_the_way, mut is_whole) = (None, true);
            for moved in moves {
                let Some(place) = places.get_mut(&*moved.guest) else { continue };
                is_whole &= std::mem::replace(place, moved.to.clone()) == moved.from;
                on_the_way = on_the_way.or_else(|| clash(&places));
            }
            // A ledger that was lost may have forgotten a move before any list showed it.
            broken
                .extend(on_the_way.filter(|_| is_whole && places == last).or_else(|| clash(&last)));
        }
        let violation = |(guest, detail)| Violation { promise: Promise::Placement, guest, detail };
        broken.into_iter().map(violation).collect()
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use stillpoint_api::Progress;

    use super::*;

    fn scenario(fleet: &str, drained: usize, per_host: usize) -> Scenario {
        let text = format!(
            "fleet = {{link='1Gbit', host_memory='1GiB', {fleet}}}
             drain = {{hosts={drained}}}
             guests = [{{name='db', per_host={per_host}, vcpus=2, memory='1MiB', replicas=3}}]"
        );
        text.parse().unwrap()
    }

    #[test]
    fn groups_start_within_the_rule_and_as_large_as_the_count_allows() {
        let sizes = |scenario: Scenario| {
            let (racks, mut groups) = (scenario.host_racks(), BTreeMap::<_, HashSet<_>>::new());
            for member in scenario.population() {
                let group = groups.entry(member.spec.spread.unwrap().group).or_default();
                assert!(group.insert(racks[member.host]));
            }
            groups.values().map(HashSet::len).collect::<Vec<_>>()
        };
        assert_eq!(sizes(scenario("hosts=8, racks=4", 6, 2)), [3, 3, 3, 3]);
        assert_eq!(sizes(scenario("hosts=8", 7, 1)), [3, 2, 2]);
        assert_eq!(sizes(scenario("hosts=8", 1, 2)), [1, 1]);
        assert!(sizes(scenario("hosts=24, racks=3, shuffle_racks=true", 12, 2)).len() >= 8);
    }

    fn moved(guest: &str, from: usize, to: usize, is_over: bool) -> Migration {
        Migration {
            id: format!("{guest}-{to}"),
            guest: guest.into(),
            guest_id: String::new(),
            from: host_name(from),
            to: host_name(to),
            drain: None,
            since: 0.0,
            deadline_s: 10.0,
            last_resort: None,
            elapsed_s: 0.0,
            outcome: is_over.then_some(stillpoint_api::Outcome::Committed),
            landed: is_over.then_some(Landed::Destination),
            reason: None,
            activated: is_over,
            progress: Progress::default(),
        }
    }

    /// Three replicas start on hosts 0 to 2 of eight, in four racks, and `list` is newest first.
    fn broken(list: &[Migration], ends: [usize; 3]) -> Vec<String> {
        let scenario = scenario("hosts=8, racks=4", 3, 1);
        let members = scenario.population();
        let looks = ends.map(|host| {
            let guest = json!({"id": "", "name": "", "host": host_name(host), "vcpus": 2,
                "memory_bytes": 0, "state": "running", "executing": true, "epoch": 0, "holds": [],
                "steps": [], "reboots": 0, "moves": 0});
            Some(serde_json::from_value(guest).unwrap())
        });
        let mut groups = Groups::new(&scenario, &members);
        groups.look(list);
        let all = list.iter().map(|it| (it.id.clone(), it.clone())).collect();
        groups.check(&members, &all, &looks).into_iter().map(|it| it.detail).collect()
    }

    #[test]
    fn a_shared_rack_is_found_even_if_it_passes_and_so_are_two_moves_at_once() {
        let first = |from, to| moved("db-0-0", from, to, true);
        assert!(broken(&[first(4, 3), first(0, 4)], [3, 1, 2]).is_empty());
        assert!(broken(&[], [5, 1, 2])[0].contains("host-5"));
        assert!(broken(&[first(5, 3), first(0, 5)], [3, 1, 2])[0].contains("host-5"));
        let both = [moved("db-0-0", 0, 4, false), moved("db-1-0", 1, 5, false)];
        assert!(broken(&both, [0, 1, 2])[0].contains("at the same time"));
    }
}
