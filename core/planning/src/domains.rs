//! Failure domains: which hosts may go down beside those that are, and which should first.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::rules::{Labels, RACK};

/// The labels that a rollout's hosts share if no limit of its own can tell them apart.
pub type Group = Arc<Labels>;

/// Lower goes first.
pub type Urgency = (u32, Reverse<u32>);

pub fn group_of<'a>(labels: &'a Labels, limited: impl Iterator<Item = &'a String>) -> Labels {
    let keys = limited.map(String::as_str).chain([RACK]);
    keys.filter_map(|key| labels.get_key_value(key)).map(|(k, v)| (k.clone(), v.clone())).collect()
}

/// A domain in which no further host may go down.
pub struct Full<'a> {
    pub key: &'a str,
    pub value: &'a str,
    pub down: &'a BTreeSet<String>,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct Domains {
    /// By key: the most hosts down, and those that are, by their values.
    limits: BTreeMap<String, (u32, BTreeMap<String, BTreeSet<String>>)>,
    /// The turns that go on in each rack.
    turns: BTreeMap<String, u32>,
    /// The keys that the rollout itself limits, and how many turns it has at once.
    limited: Vec<String>,
    at_once: u32,
    waiting: BTreeMap<Group, u32>,
    all_waiting: u32,
}

fn rack(labels: &Labels) -> &str {
    labels.get(RACK).map_or("", String::as_str)
}

impl Domains {
    pub fn new(limits: impl Iterator<Item = (String, u32)>) -> Self {
        let limits = limits.map(|(key, most)| (key, (most, BTreeMap::new()))).collect();
        Self { limits, ..Self::default() }
    }

    /// Says whose turns are spread: those of a rollout with so many `at_once`.
    pub fn for_rollout(self, limited: Vec<String>, at_once: u32) -> Self {
        Self { limited, at_once, ..self }
    }

    pub fn set_waiting(&mut self, waiting: impl Iterator<Item = (Group, u32)>) {
        self.waiting = waiting.collect();
        self.all_waiting = self.waiting.values().sum();
    }

    pub fn group_of(&self, labels: &Labels) -> Labels {
        group_of(labels, self.limited.iter())
    }

    /// For a host that counts against the limits.
    pub fn note_down(&mut self, name: &str, labels: &Labels) {
        for (key, (_, down)) in &mut self.limits {
            if let Some(value) = labels.get(key) {
                down.entry(value.clone()).or_default().insert(name.into());
            }
        }
    }

    /// For a host whose turn goes on.
    pub fn note_turn(&mut self, name: &str, labels: &Labels) {
        self.note_down(name, labels);
        *self.turns.entry(rack(labels).into()).or_default() += 1;
    }

    pub fn begin_turn(&mut self, name: &str, labels: &Labels) {
        self.note_turn(name, labels);
        if let Some(left) = self.waiting.get_mut(&self.group_of(labels)).filter(|it| **it > 0) {
            (*left, self.all_waiting) = (*left - 1, self.all_waiting - 1);
        }
    }

    pub fn end_turn(&mut self, name: &str, labels: &Labels) {
        self.turns.entry(rack(labels).into()).and_modify(|turns| *turns -= 1);
        for (key, (_, down)) in &mut self.limits {
            labels.get(key).and_then(|value| down.get_mut(value)).map(|it| it.remove(name));
        }
    }

    /// What keeps the host from going down. Nothing does if it is down already.
    pub fn full_for(&self, name: &str, labels: &Labels) -> Option<Full<'_>> {
        self.limits.iter().find_map(|(key, (most, down))| {
            let (value, down) = down.get_key_value(labels.get(key)?)?;
            (down.len() >= *most as usize && !down.contains(name)).then_some(Full {
                key,
                value,
                down,
            })
        })
    }

    /// The racks with the fewest turns go first. Of those, one that has so many hosts left that the
    /// last turns would all be its own. Otherwise the rollout's order holds, which keeps moves in
    /// their racks.
    pub fn urgency(&self, group: &Labels) -> Urgency {
        let left = self.waiting.get(group).copied().unwrap_or(0);
        let is_behind = left.saturating_mul(self.at_once) >= self.all_waiting;
        let turns = self.turns.get(rack(group)).copied().unwrap_or(0);
        (turns, Reverse(if is_behind { left } else { 0 }))
    }

    /// The hosts of these groups, which come with their places, as they would get turns if none ended.
    pub fn interleave<'a, I: Iterator<Item = (usize, T)>, T, G>(
        &self,
        groups: G,
    ) -> impl Iterator<Item = T> + use<I, T, G>
    where
        G: Iterator<Item = (&'a Group, I)>,
    {
        let mut heads = BTreeMap::new();
        for (group, mut hosts) in groups {
            if let Some((place, host)) = hosts.next() {
                heads.insert((self.urgency(group), place), (host, hosts));
            }
        }
        std::iter::from_fn(move || {
            let (((turns, left), _), (host, mut hosts)) = heads.pop_first()?;
            if let Some((place, next)) = hosts.next() {
                heads.insert(((turns + 1, left), place), (next, hosts));
            }
            Some(host)
        })
    }
}
