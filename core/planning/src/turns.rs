//! Which waiting host to empty next, and how a whole rollout would go.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use crate::choice::{Fit, Terms};
use crate::domains::Group;
use crate::evacuate::{Outcome, Plan, Step};
use crate::fleet::{Fleet, Host, Mobility, Standing};
use crate::refusal::{Refusal, Why};

/// The plans that are compared for a turn.
const COMPARED: usize = 4;

/// The hosts that are looked at for one turn of a rehearsal, while others are down.
const LOOKED_AT: usize = 16;

#[derive(Debug, Default)]
pub struct Choice {
    /// It stays applied, and its host closed. Its time is that beside the plans before it.
    pub plan: Option<Plan>,
    /// Of the hosts that were looked at. One that waits only for moves under way has no refusals.
    pub refused: Vec<(usize, Vec<Refusal>)>,
    /// Those that could be emptied, but not in the time.
    pub too_slow: Vec<(usize, Duration)>,
}

/// Times count from the rollout's start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Turn {
    pub host: usize,
    pub start: Duration,
    pub emptied: Duration,
    pub moves: usize,
}

#[derive(Debug, Default)]
pub struct Rehearsal {
    /// By their starts.
    pub turns: Vec<Turn>,
    /// Until the last host has returned.
    pub time: Duration,
    pub moves: usize,
    pub steps: Vec<Step>,
    /// Another order of turns or moves may end otherwise.
    pub is_tight: bool,
    pub refused: Vec<(usize, Vec<Refusal>)>,
    /// The hosts whose members the quorum could not spare in the end.
    pub needed: Vec<usize>,
}

impl Rehearsal {
    /// Adds turns for `hosts` without planning them, `max_down` at a time. Each is emptied in the
    /// mean time of the latest turns.
    pub fn extrapolate(&mut self, hosts: &[usize], max_down: usize, patch_time: Duration) {
        let latest = &self.turns[self.turns.len() / 2..];
        let emptying = latest.iter().map(|turn| turn.emptied - turn.start).sum::<Duration>();
        let Some(emptying) = emptying.checked_div(latest.len() as u32) else { return };
        // When the turns that are held at the end become free, and any that were never used.
        let mut ends =
            Vec::from_iter(self.turns.iter().map(|it| it.emptied.saturating_add(patch_time)));
        ends.sort_by_key(|end| Reverse(*end));
        ends.resize(max_down.min(self.turns.len() + hosts.len()), Duration::ZERO);
        let mut free = VecDeque::from_iter(ends.into_iter().rev());
        for host in hosts.iter().copied() {
            let start = free.pop_front().unwrap_or(self.time);
            let emptied = start.saturating_add(emptying);
            self.turns.push(Turn { host, start, emptied, moves: 0 });
            free.push_back(emptied.saturating_add(patch_time));
            self.time = self.time.max(emptied.saturating_add(patch_time));
        }
        self.turns.sort_by_key(|turn| turn.start);
    }
}

/// The ledger's members on each host, and how many of all may be down at once.
#[derive(Clone, Debug, Default)]
pub struct Quorum {
    pub members: BTreeMap<usize, usize>,
    pub spare: usize,
}

impl Quorum {
    fn on(&self, host: usize) -> usize {
        self.members.get(&host).copied().unwrap_or(0)
    }
}

/// Puts the first of the waiting hosts back in the rollout's order, which decides between equals.
/// Refused hosts go to the back of a queue so that others are looked at. But who is refused depends
/// on when moves land, which no rehearsal knows, so that must decide as little as it can.
pub fn restore_order<T>(queue: &mut [T], place: impl Fn(&T) -> usize) {
    let first = queue.len().min(LOOKED_AT);
    queue[..first].sort_by_key(place);
}

/// The most hosts down: `canary`, doubled each time that as many have returned `healthy`.
pub fn ramp(canary: Option<u32>, healthy: u32) -> u32 {
    canary.map_or(u32::MAX, |first| first.saturating_mul(1 << (healthy / first.max(1) + 1).ilog2()))
}

impl Fleet {
    /// Whether, once this host is empty, the others have memory and vCPUs for the guests of any one
    /// of them.
    pub fn survives_a_loss_without(&self, host: usize) -> bool {
        let Host { memory_bytes, free_bytes, used_vcpus, .. } = self.hosts[host];
        let mut bytes = self.largest_bytes.saturating_add(memory_bytes.saturating_sub(free_bytes));
        let mut vcpus = self.most_vcpus + used_vcpus;
        self.roomiest(false).chain(self.roomiest(true)).filter(|it| *it != host).any(|other| {
            bytes = bytes.saturating_sub(self.hosts[other].free_bytes);
            vcpus -= i64::from(self.hosts[other].free_vcpus.unwrap_or(u32::MAX));
            bytes == 0 && vcpus <= 0
        })
    }

    /// For a rehearsal.
    pub fn keep(&mut self, quorum: Quorum) {
        self.quorum = quorum;
    }

    fn has_room_in_its_domains(&self, host: usize) -> bool {
        let Host { name, labels, .. } = &self.hosts[host];
        self.backlog.domains.full_for(name, labels).is_none()
    }

    /// Of the first few in `waiting` that can be emptied `within` this time, the most urgent; then the
    /// one with the fewest bytes that would move twice or leave the rack; among equals, the heaviest.
    pub fn next_host(&mut self, waiting: &[usize], terms: &Terms, within: Duration) -> Choice {
        let (mut choice, mut ranks) = (Choice::default(), Vec::new());
        let domains = &self.backlog.domains;
        // One that stays closed takes room and gives none back, so no rack's need puts it first.
        let urgency = |host: usize| {
            let Host { standing, labels, .. } = &self.hosts[host];
            let only_takes = *standing == Standing::Closed && !self.residents[host].is_empty();
            (only_takes, domains.urgency(&domains.group_of(labels)))
        };
        let able = waiting.iter().zip(0..).filter(|(host, _)| self.has_room_in_its_domains(**host));
        let mut able = Vec::from_iter(able.map(|(host, number)| (urgency(*host), number, *host)));
        able.sort_unstable();
        for (urgency, number, host) in able {
            let standing = self.hosts[host].standing;
            self.set_standing(host, Standing::Closed);
            match self.plan_turn(host, terms, choice.refused.len() < LOOKED_AT) {
                Ok(plan) => {
                    let time = self.time_beside_others(&plan);
                    match time <= within {
                        true => {
                            ranks.push((urgency, self.waste(&plan), Reverse(plan.time), number))
                        }
                        false => choice.too_slow.push((host, time)),
                    }
                    self.withdraw(&plan);
                }
                Err(refusals) => choice.refused.push((host, refusals)),
            }
            self.set_standing(host, standing);
            if ranks.len() == COMPARED {
                break;
            }
        }
        if let Some((.., number)) = ranks.into_iter().min() {
            self.set_standing(waiting[number], Standing::Closed);
            choice.plan = self.plan_turn(waiting[number], terms, true).ok();
        }
        if let Some(plan) = &mut choice.plan {
            plan.time = self.time_beside_others(plan);
            self.queue(plan);
            let Host { name, labels, .. } = &self.hosts[plan.host];
            self.backlog.domains.begin_turn(name, labels);
        }
        choice
    }

    /// Gives `hosts` their turns, `max_down` at a time. Each returns empty after `patch_time`, and
    /// takes guests again unless it was closed to begin with. Such a host stays safe to reboot, so
    /// the quorum cannot count on its members again.
    pub fn rehearse(
        mut self,
        hosts: &[usize],
        terms: &Terms,
        max_down: usize,
        patch_time: Duration,
    ) -> Rehearsal {
        for host in hosts {
            if self.hosts[*host].standing == Standing::Open {
                self.set_standing(*host, Standing::Waiting);
            }
        }
        let closed =
            hosts.iter().copied().filter(|it| self.hosts[*it].standing == Standing::Closed);
        let closed: BTreeSet<usize> = closed.collect();
        let max_emptying = self.backlog.at_once.hosts.map_or(usize::MAX, |hosts| hosts as usize);
        let mut rehearsal = Rehearsal::default();
        // By group, each with its place. Those that are refused get later ones.
        let (mut waiting, mut last) = (BTreeMap::<Group, VecDeque<_>>::new(), hosts.len());
        for (place, host) in hosts.iter().copied().enumerate() {
            let group = self.backlog.domains.group_of(&self.hosts[host].labels);
            waiting.entry(group.into()).or_default().push_back((place, host));
        }
        let sizes = waiting.iter().map(|(group, hosts)| (group.clone(), hosts.len() as u32));
        self.backlog.domains.set_waiting(sizes);
        // Each host that is down has one event: its plan ends, or it returns.
        let mut events: BTreeMap<(Duration, usize), Option<Plan>> = BTreeMap::new();
        let (mut emptying, mut returned) = (0, 0);
        let places = BTreeMap::from_iter(hosts.iter().zip(0..));
        loop {
            let max_down = max_down.min(ramp(self.backlog.at_once.canary, returned) as usize);
            let has_more = |turns: &[Turn]| turns.len() < hosts.len();
            if returned > 0 && events.is_empty() && has_more(&rehearsal.turns) {
                let soak = self.backlog.soak.take().unwrap_or_default();
                rehearsal.time = rehearsal.time.saturating_add(soak);
                self.backlog.now = rehearsal.time;
            }
            let max_down = if returned > 0 && self.backlog.soak.is_some() { 0 } else { max_down };
            while events.len() < max_down && emptying < max_emptying && has_more(&rehearsal.turns) {
                let count = if events.is_empty() { hosts.len() } else { LOOKED_AT };
                let down: usize = events.keys().map(|(_, host)| self.quorum.on(*host)).sum();
                let leaves_room = self.backlog.at_once.leaves_room && !events.is_empty();
                let may_go = |host: &usize| {
                    down + self.quorum.on(*host) <= self.quorum.spare
                        && self.has_room_in_its_domains(*host)
                        && (!leaves_room || self.survives_a_loss_without(*host))
                };
                let groups = waiting.iter().map(|(group, hosts)| (group, hosts.iter().copied()));
                let queue = self.backlog.domains.interleave(groups);
                let mut next = Vec::from_iter(queue.filter(may_go).take(count));
                restore_order(&mut next, |host| places[host]);
                let Choice { plan, refused, .. } = self.next_host(&next, terms, Duration::MAX);
                let mut outcomes = plan.iter().map(Ok).chain(refused.iter().map(|it| Err(&it.1)));
                rehearsal.is_tight =
                    rehearsal.is_tight || outcomes.any(|it| self.is_tight(it, terms));
                let chosen = plan.as_ref().map(|plan| plan.host);
                for host in refused.iter().map(|(host, _)| *host).chain(chosen) {
                    let group = self.backlog.domains.group_of(&self.hosts[host].labels);
                    let Some(mates) = waiting.get_mut(&group) else { continue };
                    mates.retain(|(_, other)| *other != host);
                    mates.extend((Some(host) != chosen).then_some((last, host)));
                    last += 1;
                }
                let Some(plan) = plan else {
                    if events.is_empty() {
                        rehearsal.refused = refused;
                    }
                    break;
                };
                let (host, start, moves) = (plan.host, rehearsal.time, plan.steps.len());
                rehearsal.turns.push(Turn { host, start, emptied: start + plan.time, moves });
                rehearsal.moves += moves;
                rehearsal.steps.extend(&plan.steps);
                emptying += 1;
                events.insert((start + plan.time, host), Some(plan));
            }
            let Some(((time, host), plan)) = events.pop_first() else {
                let is_needed = |host: &usize| self.quorum.on(*host) > self.quorum.spare;
                let waiting = waiting.into_values().flatten().map(|(_, host)| host);
                return Rehearsal { needed: waiting.filter(is_needed).collect(), ..rehearsal };
            };
            (rehearsal.time, self.backlog.now) = (time, time);
            if plan.is_none() {
                returned += 1;
                self.backlog.domains.end_turn(&self.hosts[host].name, &self.hosts[host].labels);
            }
            match plan {
                Some(plan) => {
                    self.finish(&plan);
                    emptying -= 1;
                    events.insert((time.saturating_add(patch_time), host), None);
                }
                None if closed.contains(&host) => self.quorum.spare -= self.quorum.on(host),
                None => self.set_standing(host, Standing::Open),
            }
        }
    }

    /// A host with a guest that cannot move gets no turn.
    fn plan_turn(&mut self, host: usize, terms: &Terms, tries_hard: bool) -> Outcome {
        let mut is_filling = false;
        let stays = self.residents[host].iter().filter_map(|&guest| {
            let why = match self.guests[guest].mobility {
                Mobility::Pinned => Why::Pinned,
                Mobility::Failing => Why::Failing,
                mobility => {
                    is_filling |= mobility == Mobility::Moving;
                    return None;
                }
            };
            Some(Refusal { guest, why })
        });
        let stays: Vec<Refusal> = stays.collect();
        if !stays.is_empty() || is_filling || self.hosts[host].inbound_bytes > 0 {
            return Err(stays);
        }
        self.plan(host, terms, Fit::Idlest, tries_hard)
    }

    fn waste(&self, plan: &Plan) -> u64 {
        let waste = plan.steps.iter().map(|step| {
            let faults = [
                step.from != plan.host,
                self.hosts[step.to].is_waiting(),
                self.leaves_rack(step.from, step.to),
            ];
            self.guests[step.guest].wire_bytes() * faults.into_iter().map(u64::from).sum::<u64>()
        });
        waste.sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn room_for_a_loss_is_what_the_others_have_once_the_host_is_empty() {
        let half_full = Host { memory_bytes: 8, free_bytes: 4, ..Host::default() };
        let fleets = [3, 4].map(|hosts| Fleet::new(vec![half_full.clone(); hosts], |_| None));
        assert_eq!(fleets.map(|fleet| fleet.survives_a_loss_without(0)), [false, true]);
    }

    #[test]
    fn room_for_a_loss_includes_vcpus() {
        let busy = Host { memory_bytes: 8, free_bytes: 8, free_vcpus: Some(8), ..Host::default() };
        let fleets = [3, 4].map(|hosts| {
            let mut fleet = Fleet::new(vec![busy.clone(); hosts], |_| None);
            (0..hosts).for_each(|host| fleet.change(host, |it| it.take(1, 4)));
            fleet
        });
        assert_eq!(fleets.map(|fleet| fleet.survives_a_loss_without(0)), [false, true]);
    }
}
