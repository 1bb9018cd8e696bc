//! Asks the planner which hosts go next, and how a whole rollout would go.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stillpoint_api::{Blocker, Rollout, RolloutState, TurnState};
use stillpoint_ledger::Member;
use stillpoint_planning::{self as planning, Turn};
use stillpoint_state::drains::record::DrainRecord;
use stillpoint_state::records::DrainId;
use stillpoint_state::rollouts::gate::Gate;
use stillpoint_state::rollouts::standing::{Count, Standing};
use stillpoint_state::view::HostEntry;
use tokio::time::Instant;

use super::foresight::earlier_moves;
use super::report::describe;
use crate::Controller;
use crate::drains::forecast::{TIGHT, doubt_of_moves};
use crate::drains::model::{Model, PINNED, Reach, needs_a_place};
use crate::drains::stuck;
use crate::hosts::majority;

/// Beyond one for each vacant turn, the hosts whose guests are copied for the planner at first.
const SPARE_CANDIDATES: usize = 64;

/// The turns that a dry run plans, at about a millisecond each. It takes later ones to go alike.
const REHEARSED: usize = 2048;

const NO_SPARE_ROOM: &str =
    "its turn would leave no room to restart the guests of a host that dies";

const NOT_CHECKED: &str = "every host is taken to pass its check";

#[derive(Clone)]
pub struct Question {
    pub count: Count,
    pub waiting: Vec<String>,
    pub vacancies: usize,
    /// What is left of the window.
    pub within: Duration,
}

#[derive(Clone, Default)]
pub struct Choice {
    pub chosen: Vec<String>,
    pub refused: BTreeMap<String, Vec<Blocker>>,
    /// Those of them that could be emptied, but not within the window.
    pub too_slow: Vec<String>,
}

/// The last choices that found no host, by their fingerprints, with the time that they had.
#[derive(Default)]
pub struct Memo(Vec<(u64, Duration, Choice)>);

impl Memo {
    /// One for each try of a choice.
    const KEPT: usize = 3;

    fn recall(&self, fingerprint: u64, within: Duration) -> Option<Choice> {
        let same = self.0.iter().find(|(it, time, _)| *it == fingerprint && within <= *time);
        same.map(|(.., choice)| choice.clone())
    }

    fn note(&mut self, fingerprint: u64, within: Duration, choice: &Choice) {
        if choice.chosen.is_empty() {
            self.0.insert(0, (fingerprint, within, choice.clone()));
            self.0.truncate(Self::KEPT);
        }
    }
}

/// A wave ends when the first of its hosts has returned.
fn waves(turns: &[Turn], patch_time: Duration, name: impl Fn(usize) -> String) -> Vec<Vec<String>> {
    let (mut waves, mut end) = (Vec::<Vec<String>>::new(), Duration::ZERO);
    for turn in turns {
        let returned = turn.emptied + patch_time;
        match waves.last_mut() {
            Some(wave) if turn.start < end => {
                wave.push(name(turn.host));
                end = end.min(returned);
            }
            _ => {
                waves.push(vec![name(turn.host)]);
                end = returned;
            }
        }
    }
    waves
}

impl Controller {
    pub(super) async fn choose(&self, id: DrainId, question: &Question, memo: &mut Memo) -> Choice {
        let (question, mut lent) = (question.clone(), std::mem::take(memo));
        let choose = move |this: &Self, model: &mut Model| {
            (this.choose_with(id, &question, &mut lent, model), lent)
        };
        let choice;
        (choice, *memo) = self.with_model(choose).await;
        choice
    }

    fn choose_with(
        &self,
        id: DrainId,
        question: &Question,
        memo: &mut Memo,
        model: &mut Model,
    ) -> Choice {
        let all = &question.waiting[..];
        let first = &all[..all.len().min(question.vacancies + SPARE_CANDIDATES)];
        let is_large = Reach::first(&self.store.view()) == Reach::Sources;
        let mut among = |names, reach| self.choose_among(id, names, question, memo, model, reach);
        if is_large {
            let few = &all[..all.len().min(question.vacancies + SPARE_CANDIDATES / 8)];
            let choice = among(few, Reach::Sources);
            if choice.chosen.len() == question.vacancies {
                return choice;
            }
        }
        match among(first, Reach::MakingRoom) {
            choice if choice.chosen.is_empty() && first.len() < all.len() => {
                among(all, Reach::MakingRoom)
            }
            choice => choice,
        }
    }

    fn choose_among(
        &self,
        id: DrainId,
        names: &[String],
        question: &Question,
        memo: &mut Memo,
        model: &mut Model,
        reach: Reach,
    ) -> Choice {
        let mut choice = Choice::default();
        let (terms, unplanned, moves, leaves_room, may_go_alone) = {
            let view = self.store.view();
            let rollout = Standing::of(&view, id).filter(|_| !names.is_empty());
            let Some(rollout) = rollout else { return choice };
            let lacks_plan = |host: &&HostEntry| {
                (host.drain() == Some(id) || host.intent.is_checking_for(id))
                    && (host.outbound == 0 || reach == Reach::MakingRoom)
                    && host.guests.iter().any(|(_, id)| needs_a_place(&view, &view.guests[id]))
            };
            let unplanned = Vec::from_iter(rollout.active().filter(lacks_plan).map(|it| &it.name));
            let sources = names.iter().chain(unplanned.iter().copied());
            model.load(&view, &self.setbacks.lock(), sources, reach, |_| true);
            model.fleet.spread_over(rollout.domains());
            if question.within < Duration::MAX {
                model.pace_as(&view, id, rollout.order);
            }
            let terms = model.terms(&view, rollout.order);
            let unplanned: Vec<_> = unplanned.iter().filter_map(|name| model.index(name)).collect();
            // One turn at a time goes on however full the fleet is, but not in a failed host's place.
            let Count { emptying, patching, failed, .. } = question.count;
            let replaces = rollout.terms.replace_failed && failed >= rollout.terms.max_hosts_down;
            let (moves, may_go_alone) =
                (earlier_moves(rollout, question.within), emptying + patching == 0 && !replaces);
            (terms, unplanned, moves, view.rules.wants_restarts(), may_go_alone)
        };
        let fingerprint =
            model.fingerprint((names, &terms, &unplanned, &moves, leaves_room, may_go_alone));
        if let Some(same) = memo.recall(fingerprint, question.within) {
            return same;
        }
        // Hosts that have a turn already come first for the room.
        let first = Vec::from_iter(unplanned.into_iter().map(|host| (host, &terms)));
        let mut plans = Vec::from_iter(model.fleet.evacuate(&first).into_iter().flatten());
        plans.iter().for_each(|plan| model.fleet.queue(plan));
        let mut waiting: Vec<usize> = names.iter().filter_map(|name| model.index(name)).collect();
        let (mut refused, mut too_slow) = (Vec::new(), Vec::new());
        while choice.chosen.len() < question.vacancies {
            if leaves_room && !(may_go_alone && choice.chosen.is_empty()) {
                for host in waiting.extract_if(.., |it| !model.fleet.survives_a_loss_without(*it)) {
                    let (host, reason) = (model.name(host), NO_SPARE_ROOM.into());
                    let blocker = Blocker { guest: String::new(), host: host.clone(), reason };
                    choice.refused.insert(host.clone(), vec![blocker]);
                }
            }
            let next = model.fleet.next_host(&waiting, &terms, question.within);
            let passed =
                next.refused.iter().map(|it| it.0).chain(next.too_slow.iter().map(|it| it.0));
            let passed: BTreeSet<usize> = passed.collect();
            refused.extend(next.refused);
            too_slow.extend(next.too_slow);
            let Some(plan) = next.plan else { break };
            waiting.retain(|host| *host != plan.host && !passed.contains(host));
            choice.chosen.push(model.name(plan.host).clone());
            plans.push(plan);
        }
        if !moves.is_empty() && !choice.chosen.is_empty() {
            let foresight = Standing::of(&self.store.view(), id)
                .map(|rollout| self.foresee(rollout, &question.waiting, &choice.chosen));
            let steps = plans.iter().flat_map(|plan| &plan.steps);
            let steps = Vec::from_iter(steps.map(|it| (model.id(it.guest), model.name(it.to))));
            if foresight.is_some_and(|it| it.advises_waiting(&steps)) {
                choice.refused.extend(choice.chosen.drain(..).map(|name| (name, Vec::new())));
            }
        }
        for (host, _) in too_slow {
            let (host, reason) =
                (model.name(host), "it cannot be emptied within the window".into());
            let blocker = Blocker { guest: String::new(), host: host.clone(), reason };
            choice.refused.insert(host.clone(), vec![blocker]);
            choice.too_slow.push(host.clone());
        }
        let view = self.store.view();
        if let Some(order) = view.drains.get(&id) {
            let blockers = |(host, refusals): &(usize, Vec<_>)| {
                (model.name(*host).clone(), model.blockers(&view, refusals, order))
            };
            choice.refused.extend(refused.iter().map(blockers));
        }
        memo.note(fingerprint, question.within, &choice);
        choice
    }

    pub(super) async fn rehearse_rollout(
        &self,
        id: DrainId,
        order: &DrainRecord,
        patch_time: Duration,
        members: &[Member],
    ) -> Rollout {
        let terms = order.rollout.as_ref().expect("the order is a rollout's");
        let (mut able, mut later) = (Vec::new(), Vec::new());
        let (mut reply, model, selection) = {
            let view = self.store.view();
            let rollout = Standing { view: &view, id, order, terms };
            let mut reply = describe(rollout, self.wall_ms());
            let (gate, domains) = (Gate::of(rollout), rollout.domains_at_rest());
            for host in rollout.hosts().filter(|it| rollout.state_of(it) == TurnState::Waiting) {
                let own =
                    gate.before_turn(host).or_else(|| majority::blocker(&view, host, members));
                let blockers = own.map_or_else(
                    || stuck::of_host(&view, host, Instant::now()),
                    |blocker| vec![blocker],
                );
                able.extend(blockers.is_empty().then(|| host.name.clone()));
                reply.blockers.extend(blockers);
            }
            reply.doubts.extend(doubt_of_moves(&view));
            reply.doubts.extend(terms.checks.then(|| NOT_CHECKED.into()));
            if able.len() > REHEARSED {
                // The planned turns must be of all racks, as the first real ones are.
                let mut seen = BTreeMap::<_, u32>::new();
                able.sort_by_cached_key(|name| {
                    let group = domains.group_of(view.hosts[name].labels());
                    *seen.entry(group).and_modify(|count| *count += 1).or_default()
                });
            }
            for name in able.split_off(able.len().min(REHEARSED)) {
                let guests = view.hosts[&name].guests.iter().map(|(_, id)| &view.guests[id].facts);
                let pinned = guests
                    .filter(|it| view.rules.of(it.id).pinned && !view.rules.of(it.id).may_stay())
                    .map(|guest| Blocker {
                        guest: guest.name.clone(),
                        host: name.clone(),
                        reason: PINNED.into(),
                    });
                reply.blockers.extend(pinned);
                reply.moved_guests += view.hosts[&name].guests.len() as u32;
                later.push(name);
            }
            reply.doubts.extend((!later.is_empty()).then(|| {
                format!("only the first {REHEARSED} turns were planned; the others are taken to go alike")
            }));
            let mut model = self.model_at_rest(&view, &able, true);
            model.pace_as(&view, id, order);
            model.fleet.spread_over(domains);
            model.fleet.soak_for(terms.soak.as_ref().map(|soak| soak.length));
            for name in &later {
                let is_open =
                    |it: &usize| model.fleet.hosts()[*it].standing == planning::Standing::Open;
                if let Some(host) = model.index(name).filter(is_open) {
                    model.fleet.set_standing(host, planning::Standing::Waiting);
                }
            }
            let hosts =
                able.iter().filter_map(|name| Some((model.index(name)?, &view.hosts[name])));
            model.fleet.keep(majority::quorum(&view, hosts, members));
            let selection = model.terms(&view, order);
            (reply, model, selection)
        };
        let mut hosts: Vec<usize> = able.iter().filter_map(|name| model.index(name)).collect();
        let at_once = terms.max_hosts_down as usize;
        let (fleet, listed) = (model.fleet.clone(), hosts.clone());
        let rehearse = move || fleet.rehearse(&listed, &selection, at_once, patch_time);
        let mut night = self.planner.dry_runs.compute(rehearse).await;
        let later = Vec::from_iter(later.iter().filter_map(|name| model.index(name)));
        let allowed = terms.max_down_per.iter().map(|(key, most)| {
            let values = later.iter().map(|host| model.fleet.hosts()[*host].labels.get(key));
            BTreeSet::from_iter(values).len() * *most as usize
        });
        night.extrapolate(&later, allowed.fold(at_once, usize::min), patch_time);
        hosts.extend(later);
        for (_, refusals) in &night.refused {
            reply.blockers.extend(model.blockers(&self.store.view(), refusals, order));
        }
        reply.blockers.extend(night.needed.iter().map(|host| majority::needed(model.name(*host))));
        let findings = self.inspect_moves(order, model.moves(&night.steps, order)).await;
        reply.blockers.extend(findings.blockers);
        reply.blockers.extend(self.stay_blockers(id, &able).await);
        reply.domains = findings.domains;
        reply
            .doubts
            .extend(night.is_tight.then(|| TIGHT.into()).into_iter().chain(findings.doubts));
        let window =
            terms.until_ms.map(|end| Duration::from_millis(end.saturating_sub(order.began_ms())));
        let in_time = night.turns.iter().filter(|it| window.is_none_or(|end| it.emptied <= end));
        (reply.state, reply.detail) = match in_time.count() {
            _ if night.turns.len() < hosts.len() || !reply.blockers.is_empty() => {
                (RolloutState::Blocked, None)
            }
            count if count < hosts.len() => {
                let detail = format!("{count} of {} hosts fit the window", hosts.len());
                (RolloutState::Paused, Some(detail))
            }
            _ => (RolloutState::Done, None),
        };
        let mut reply = Rollout {
            dry_run: true,
            moved_guests: reply.moved_guests + night.moves as u32,
            time_left_s: Some(night.time.as_secs_f64()),
            waves: waves(&night.turns, patch_time, |host| model.name(host).clone()),
            ..reply
        };
        super::notices::rehearse(&self.store.view(), &mut reply);
        reply
    }
}
