//! The hosts that are down in each failure domain, whichever rollout has them.

use std::collections::{BTreeMap, BTreeSet};

use stillpoint_api::{Blocker, RACK, TurnState};
use stillpoint_planning::{Domains, Group, group_of};

use super::record::{Rollout, Stage};
use super::standing::{Standing, is_unheard};
use crate::drains::progress::Places;
use crate::key::{Key, hash};
use crate::records::DrainId;
use crate::store::Edit;
use crate::view::{HostEntry, View};

/// Of the hosts that a blocker names.
const NAMED: usize = 3;

/// Rewritten when a rollout gets limits on domains. Every other decision requires it, so none is made
/// without knowing of them.
pub fn guard_of_limits() -> Key {
    Key::name_guard(hash("limits on domains"))
}

/// For the edit that records these terms.
pub fn announce_limits(edit: &mut Edit, terms: Option<&Rollout>) {
    if terms.is_some_and(|terms| !terms.max_down_per.is_empty()) {
        edit.touch(guard_of_limits());
    }
}

/// Why a host counts against the limits of its domains.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outage {
    /// Its turn could still be taken back.
    Planned,
    Patching,
    /// It has failed or is silent, and no turn will end that.
    Lasting,
}

impl Outage {
    pub fn of(host: &HostEntry) -> Option<Self> {
        let intent = &host.intent;
        // A new ledger has no record of a host that is away.
        if intent.retired || host.record.is_none() && !is_unheard(host) && intent.turns.is_empty() {
            return None;
        }
        if intent.turns.iter().any(|turn| turn.is_handed_out()) {
            return Some(Self::Patching);
        }
        let cordoned = intent.cordons.iter().filter_map(|cordon| intent.turn(cordon.drain?));
        let of_turns = cordoned.filter_map(|turn| match turn.stage {
            Stage::Emptying if turn.failure.is_none() => Some(Self::Planned),
            Stage::Emptying => Some(Self::Patching),
            Stage::Failed => Some(Self::Lasting),
            _ => None,
        });
        let owed = intent.owed_starts().filter(|stay| host.drains.contains_key(&stay.rollout));
        let of_stays =
            owed.map(|stay| stay.obstacle.as_ref().map_or(Self::Patching, |_| Self::Lasting));
        let worst = of_turns.chain(of_stays).max();
        (!host.is_up() || is_unheard(host)).then_some(Self::Lasting).or(worst)
    }
}

/// The hosts that have an [`Outage`], by its kind.
#[derive(Default)]
pub struct Outages([BTreeSet<String>; 3]);

impl Outages {
    /// After each change of the host. `filed` is what this has of it.
    pub(crate) fn follow(&mut self, host: &HostEntry, filed: &mut Option<Outage>) {
        let new = Outage::of(host);
        if new != *filed {
            std::mem::replace(filed, new).map(|old| self.0[old as usize].remove(&host.name));
            new.map(|new| self.0[new as usize].insert(host.name.clone()));
        }
    }
}

/// A rollout's waiting hosts, by their groups.
#[derive(Debug, Default, PartialEq)]
pub struct Groups(BTreeMap<Group, Places>);

impl Groups {
    /// After each change of the host, with the rollout's terms if it waits.
    pub(crate) fn follow(
        &mut self,
        host: &HostEntry,
        place: u32,
        waits_in: Option<&Rollout>,
        filed: &mut Option<Group>,
    ) {
        let is_same = |(group, terms): (&Group, &Rollout)| {
            let mut keys = terms.max_down_per.keys().map(String::as_str).chain([RACK]);
            keys.all(|key| group.get(key) == host.labels().get(key))
        };
        if filed.as_ref().zip(waits_in).is_some_and(is_same) {
            return;
        }
        if let Some(old) = filed.take()
            && self.0.get_mut(&old).is_some_and(|places| places.remove(&place) && places.is_empty())
        {
            self.0.remove(&old);
        }
        if let Some(terms) = waits_in {
            let entry = self.0.entry(group_of(host.labels(), terms.max_down_per.keys()).into());
            *filed = Some(entry.key().clone());
            entry.or_default().insert(place);
        }
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }
}

/// The limits that a rollout must keep: the strictest for each key, and whose that is.
pub struct Limits<'v> {
    view: &'v View,
    most: BTreeMap<&'v String, (u32, DrainId)>,
    own: DrainId,
    /// A host that is down, and may be in any domain, since its labels went with a lost ledger.
    unplaced: Option<&'v HostEntry>,
}

impl<'v> Limits<'v> {
    pub fn of(rollout: Standing<'v>) -> Self {
        let Standing { view, id, terms, .. } = rollout;
        let others = view.running_drains().filter_map(|(id, it)| Some((id, it.rollout.as_ref()?)));
        let mut most = BTreeMap::new();
        for (id, terms) in [(id, terms)].into_iter().chain(others) {
            for (key, limit) in &terms.max_down_per {
                let known = most.entry(key).or_insert((*limit, id));
                *known = if *limit < known.0 { (*limit, id) } else { *known };
            }
        }
        let limits = Self { view, most, own: id, unplaced: None };
        let is_unplaced = |host: &&HostEntry| {
            host.record.is_none()
                && is_unheard(host)
                && limits.most.keys().any(|key| host.label(key).is_none())
        };
        let down = limits.hosts(Outage::Patching).chain(limits.hosts(Outage::Lasting));
        let unplaced = down.take_while(|_| !limits.most.is_empty()).find(is_unplaced);
        Self { unplaced, ..limits }
    }

    pub fn bind(&self, host: &HostEntry) -> bool {
        self.most.keys().any(|key| host.label(key).is_some())
    }

    fn hosts(&self, outage: Outage) -> impl Iterator<Item = &'v HostEntry> + use<'v> {
        let view = self.view;
        view.progress.outages.0[outage as usize].iter().map(move |name| &view.hosts[name])
    }

    /// With the hosts that `count`. It walks those that are down, and only if there is a limit.
    pub fn domains(&self, counts: impl Fn(&HostEntry, Outage) -> bool) -> Domains {
        let limits = self.most.iter().map(|(key, (most, _))| ((*key).clone(), *most));
        let mut domains = Domains::new(limits);
        let all = [Outage::Planned, Outage::Patching, Outage::Lasting];
        for outage in all.into_iter().filter(|_| !self.most.is_empty()) {
            for host in self.hosts(outage).filter(|host| counts(host, outage)) {
                domains.note_down(&host.name, host.labels());
            }
        }
        domains
    }

    /// As they will be once the turns that go on have ended well.
    pub fn lasting(&self) -> Domains {
        self.domains(|_, outage| outage == Outage::Lasting)
    }

    pub fn blocker(&self, domains: &Domains, host: &HostEntry) -> Option<Blocker> {
        if let Some(other) = self.unplaced.filter(|_| self.bind(host)) {
            let reason = format!(
                "{} is down, and may be in the same domain, which the ledger has forgotten; \
                 bring it back, or excuse or retire it",
                other.name
            );
            return Some(Blocker { guest: String::new(), host: host.name.clone(), reason });
        }
        let full = domains.full_for(&host.name, host.labels())?;
        let (_, (most, id)) = self.most.iter().find(|(key, _)| **key == full.key)?;
        let named = Vec::from_iter(full.down.iter().take(NAMED).map(String::as_str)).join(", ");
        let more = if full.down.len() > NAMED { " and more" } else { "" };
        let whose =
            if *id == self.own { "this rollout".into() } else { format!("the rollout {id}") };
        let reason = format!(
            "{}={} has {named}{more} down, and {whose} allows {most} at once there",
            full.key, full.value
        );
        Some(Blocker { guest: String::new(), host: host.name.clone(), reason })
    }
}

impl<'v> Standing<'v> {
    fn groups(self) -> impl Iterator<Item = (&'v Group, &'v Places)> {
        self.view.progress.of(self.id).into_iter().flat_map(|progress| &progress.groups.0)
    }

    /// For a rehearsal, in which the turns that go on have ended.
    pub fn domains_at_rest(self) -> Domains {
        let limited = self.terms.max_down_per.keys().cloned().collect();
        Limits::of(self).lasting().for_rollout(limited, self.terms.max_hosts_down)
    }

    /// For the choice of its next hosts.
    pub fn domains(self) -> Domains {
        let (limits, mut domains) = (Limits::of(self), self.domains_at_rest());
        for host in limits.hosts(Outage::Planned).chain(limits.hosts(Outage::Patching)) {
            domains.note_turn(&host.name, host.labels());
        }
        domains.set_waiting(self.groups().map(|(group, it)| (group.clone(), it.len() as u32)));
        domains
    }

    /// The fewest waves in which its own limits let the waiting hosts go.
    pub fn waves_for_domains(self) -> u32 {
        let waves = self.terms.max_down_per.iter().filter_map(|(key, most)| {
            let mut waiting = BTreeMap::<_, u32>::new();
            for (group, places) in self.groups() {
                *waiting.entry(group.get(key)).or_default() += places.len() as u32;
            }
            Some(waiting.into_values().max()?.div_ceil(*most))
        });
        waves.max().unwrap_or(0)
    }

    /// The waiting hosts, in the order in which they are likely to get turns.
    pub fn queue(self) -> impl Iterator<Item = &'v HostEntry> {
        self.queue_of(&self.domains(), |_| true)
    }

    /// Those of them that no limit holds back now.
    pub fn next_in(self, domains: &Domains) -> impl Iterator<Item = &'v HostEntry> {
        let has_room = |name: &str, labels| domains.full_for(name, labels).is_none();
        // One that is down already needs no room, and its group may have none.
        let is_new = move |host: &&HostEntry| {
            host.drains.contains_key(&self.id) && host.intent.turn(self.id).is_none()
        };
        let failed_elsewhere = Limits::of(self).hosts(Outage::Lasting).filter(is_new);
        let again = self.active().chain(failed_elsewhere).filter(move |host| {
            self.state_of(host) == TurnState::Waiting && !has_room("", host.labels())
        });
        let others = self.queue_of(domains, |group| domains.full_for("", group).is_none());
        let others = others.filter(move |host| has_room("", host.labels()));
        again.filter(move |host| has_room(&host.name, host.labels())).chain(others)
    }

    fn queue_of<F: Fn(&Group) -> bool>(
        self,
        domains: &Domains,
        is_wanted: F,
    ) -> impl Iterator<Item = &'v HostEntry> + use<'v, F> {
        let host = move |place: &u32| {
            (*place as usize, &self.view.hosts[&self.order.hosts[*place as usize]])
        };
        let groups = self.groups().filter(move |(group, _)| is_wanted(group));
        domains.interleave(groups.map(move |(group, places)| (group, places.iter().map(host))))
    }
}
