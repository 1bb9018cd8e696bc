//! Records evacuations. One controller does it for all drains, so that hosts are planned together
//! and no two count on the same link. If two do it at once, the hosts' guards refuse one of them.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use stillpoint_handoff::GuestId;
use stillpoint_ledger::Revision;
use stillpoint_planning::{Mobility, Outcome, Terms};
use stillpoint_state::alarm::Alarm;
use stillpoint_state::attempts::is_in_transit;
use stillpoint_state::drains::evacuation::{Evacuation, MAX_STEPS, Purpose, Step};
use stillpoint_state::key::Key;
use stillpoint_state::records::DrainId;
use stillpoint_state::store::Edit;
use stillpoint_state::view::{HostEntry, View};
use tokio::time::{Instant, sleep};

use super::desk::Desk;
use super::model::{Model, Reach, mobility};
use super::setbacks::Setbacks;
use crate::Controller;

/// Hashed to pick the controller that plans.
pub const SUBJECT: &str = "planner";

const MAX_WRITES: usize = 128;

/// Hosts that send nothing are looked at this often, since room or a destination may have come or
/// gone without any news of them.
const SWEEP: Duration = Duration::from_millis(250);
const SWEEP_PER_PLAN: Duration = Duration::from_micros(500);

/// For a plan that the fleet had changed under, or that the ledger did not take.
const RETRY_AFTER: Duration = Duration::from_millis(50);

/// The hosts that got no plan are in every round, so rounds are fewer if those are many.
const REST_PER_REFUSAL: Duration = Duration::from_micros(200);

/// Among more plans than this, those of hosts that are sending are checked only by sweeps.
const FEW_PLANS: usize = 64;

/// Of the slow destinations that a plan has left.
const SLOW_KEPT: usize = 8;

/// The hosts of which there is news.
#[derive(Default)]
pub struct Agenda {
    hosts: Mutex<BTreeSet<String>>,
    /// Those that wait for no sweep.
    urgent: Mutex<BTreeSet<String>>,
    alarm: Alarm,
    /// Kept for the next plan, or a rollout's next choice.
    model: Mutex<Model>,
    desk: Desk,
    /// Dry runs have their own, so that they hold up no plan.
    pub dry_runs: Desk,
}

impl Agenda {
    pub fn note(&self, name: &str) {
        self.hosts.lock().insert(name.to_owned());
        self.alarm.ring();
    }

    /// For a source whose destination has been found slow.
    pub fn note_urgently(&self, name: &str) {
        self.urgent.lock().insert(name.to_owned());
        self.note(name);
    }
}

pub enum Need {
    Nothing,
    /// Steps must go, or the whole record. Their room is free for the plan that follows.
    Trim(Option<Evacuation>),
    Plan,
}

impl Controller {
    /// On the planner's thread. Hold no view while the model plans.
    pub(crate) async fn with_model<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self, &mut Model) -> T + Send + 'static,
    ) -> T {
        let this = self.shared();
        self.planner.desk.compute(move || work(&this, &mut this.planner.model.lock())).await
    }

    pub(crate) async fn plan(self: Arc<Self>) {
        let (mut sweep_at, mut fruitless) = (Instant::now(), None);
        let (mut refused, mut again) = (BTreeSet::new(), BTreeSet::new());
        let (mut sending, mut retry_at) = (BTreeSet::new(), Instant::now());
        loop {
            let (mut names, is_sweep) = (BTreeSet::new(), Instant::now() >= sweep_at);
            {
                let view = self.store.view();
                // Under the view's lock, so that it has all the hosts of a new drain or none.
                names.append(&mut self.planner.hosts.lock());
                let (plans, urgent) =
                    (&view.evacuations.plans, take(&mut *self.planner.urgent.lock()));
                if !self.inherits(&view, SUBJECT) {
                    (names, refused, again, sending) = Default::default();
                } else if view.is_gathering() {
                    // Plans would crowd onto the hosts that have answered first. Old ones go on.
                    again.append(&mut names);
                    sweep_at = Instant::now() + RETRY_AFTER;
                } else if is_sweep {
                    let idle = |name: &&String| view.host_is(name, |host| host.outbound == 0);
                    names.extend(plans.keys().filter(idle).chain(&refused).cloned());
                    names.append(&mut again);
                    names.append(&mut sending);
                    sweep_at = Instant::now() + SWEEP + SWEEP_PER_PLAN * plans.len() as u32;
                } else {
                    // A refusal is news of its host too, and must not be answered at once.
                    let stands = |name: &String| view.host_is(name, |it| it.drain().is_some());
                    names.retain(|name| !refused.contains(name) || !stands(name));
                    if plans.len() > FEW_PLANS {
                        let sends = |name: &String| {
                            let is_busy = |it: &HostEntry| it.outbound > 0 && it.drain().is_some();
                            // One whose mover has dropped steps would soon have none to take.
                            let is_whole = |plan: &Evacuation| {
                                let needed = |it: &HostEntry| it.guests.len().min(MAX_STEPS / 2);
                                view.host_is(name, |it| plan.steps.len() >= needed(it))
                            };
                            !urgent.contains(name)
                                && plans.get(name).is_some_and(is_whole)
                                && view.host_is(name, is_busy)
                        };
                        sending.extend(names.extract_if(.., sends));
                    }
                    if Instant::now() >= retry_at {
                        names.append(&mut again);
                    }
                }
            }
            names.iter().for_each(|name| _ = refused.remove(name));
            let wanted = self.trim_plans(names, &mut again).await;
            if !wanted.is_empty() {
                // Those that have waited get the room first.
                let names = take(&mut refused).into_iter().chain(wanted).collect();
                refused = self.make_plans(names, &mut fruitless, &mut again).await;
                sleep(REST_PER_REFUSAL * (refused.len() as u32 + 1)).await;
            }
            if retry_at <= Instant::now() {
                retry_at = Instant::now() + RETRY_AFTER;
            }
            let due = if again.is_empty() { sweep_at } else { sweep_at.min(retry_at) };
            if self.store.view().evacuations.plans.len() <= FEW_PLANS {
                sweep_at = due;
            }
            let is_idle = {
                let view = self.store.view();
                let is_done =
                    view.evacuations.plans.is_empty() && view.running_drains().next().is_none();
                is_done || !self.inherits(&view, SUBJECT)
            };
            match is_idle {
                true => self.planner.alarm.wait().await,
                false => self.planner.alarm.sleep_until(due).await,
            }
        }
    }

    /// Returns the hosts that need a plan.
    async fn trim_plans(
        &self,
        names: BTreeSet<String>,
        again: &mut BTreeSet<String>,
    ) -> Vec<String> {
        let look = async |name: String| {
            tokio::task::consume_budget().await;
            // Most need no write, and so no place in the queue of edits.
            let first = need(&self.store.view(), &self.setbacks.lock(), &name);
            let mut wanted = Vec::from_iter(matches!(first, Need::Plan).then(|| name.clone()));
            if !matches!(first, Need::Trim(_)) {
                return (name, true, wanted);
            }
            let trim = |edit: &mut Edit| {
                let need = need(edit.view, &self.setbacks.lock(), &name);
                let is_wanted = !matches!(need, Need::Nothing | Need::Trim(None));
                wanted = Vec::from_iter(is_wanted.then(|| name.clone()));
                if let Need::Trim(kept) = need {
                    let steps = &edit.view.evacuations.plans[&name].steps;
                    let steps = steps.iter().filter(|it| it.scheduled == Some(Purpose::Empties));
                    let steps = steps.filter(|it| it.is_pending(edit.view));
                    wanted.extend(steps.map(|it| it.from.clone()));
                    write(edit, &name, kept.as_ref());
                }
                Ok(())
            };
            let is_done = self.store.transact(trim).await.is_ok();
            (name, is_done, wanted)
        };
        let looked: Vec<_> =
            stream::iter(names).map(look).buffer_unordered(MAX_WRITES).collect().await;
        again.extend(
            looked.iter().filter(|(_, is_done, _)| !is_done).map(|(name, ..)| name.clone()),
        );
        looked.into_iter().filter(|(_, is_done, _)| *is_done).flat_map(|it| it.2).collect()
    }

    /// With the round's fingerprint; or its hosts, if it is the one that was `fruitless`.
    fn draft_plans(
        &self,
        model: &mut Model,
        names: &BTreeSet<String>,
        fruitless: Option<u64>,
    ) -> Result<(u64, Vec<Draft>), BTreeSet<String>> {
        let mut reach = Reach::first(&self.store.view());
        if fruitless.is_some() {
            reach = Reach::MakingRoom;
        }
        loop {
            let round = Round::new(model, &self.store.view(), &self.setbacks.lock(), names, reach);
            let fingerprint = round.fingerprint();
            if fruitless == Some(fingerprint) {
                return Err(round.names().cloned().collect());
            }
            let drafts = round.plan();
            if reach == Reach::MakingRoom || drafts.iter().all(|it| it.refused.is_empty()) {
                return Ok((fingerprint, drafts));
            }
            reach = Reach::MakingRoom;
        }
    }

    /// Returns the hosts that got none.
    async fn make_plans(
        &self,
        names: BTreeSet<String>,
        fruitless: &mut Option<u64>,
        again: &mut BTreeSet<String>,
    ) -> BTreeSet<String> {
        let last = *fruitless;
        let planned =
            self.with_model(move |this, model| this.draft_plans(model, &names, last)).await;
        let (fingerprint, drafts) = match planned {
            Ok(planned) => planned,
            Err(still_refused) => return still_refused,
        };
        let record = async |draft: Draft| {
            let is_recorded = self.store.transact(|edit| Ok(draft.record(edit))).await;
            (draft, is_recorded.unwrap_or(false))
        };
        let drafts = stream::iter(drafts).map(record).buffer_unordered(MAX_WRITES);
        let mut refused = BTreeSet::new();
        *fruitless = Some(fingerprint);
        for (draft, is_recorded) in drafts.collect::<Vec<_>>().await {
            let is_refused = is_recorded && !draft.refused.is_empty();
            *fruitless = fruitless.filter(|_| is_refused);
            match is_refused {
                true => refused.insert(draft.host),
                false => again.insert(draft.host),
            };
        }
        refused
    }
}

/// The drain that may empty the host now. One that has lost its turn for want of a plan is planned
/// all the same, since only a plan wins the turn back.
fn drain_of(view: &View, host: &HostEntry) -> Option<DrainId> {
    let has_begun = || view.evacuations.plans.contains_key(&host.name);
    let may_go =
        |id: &DrainId| view.has_turn(*id, &host.name) || host.status.stalled || has_begun();
    host.drain().filter(|id| host.is_usable() && !host.guests.is_empty() && may_go(id))
}

pub fn need(view: &View, setbacks: &Setbacks, name: &str) -> Need {
    let (old, now) = (view.evacuations.plans.get(name), Instant::now());
    let Some((host, drain)) = view.hosts.get(name).and_then(|it| Some((it, drain_of(view, it)?)))
    else {
        return if old.is_some() { Need::Trim(None) } else { Need::Nothing };
    };
    if let Some(old) = old {
        let pending = || old.steps.iter().filter(|step| step.is_pending(view));
        let is_broken = |step: &Step| {
            !is_in_transit(view, step.guest) && !is_sound(view, setbacks, drain, step, now)
        };
        let slow_since = |to: &str| setbacks.pace.host_slow_since(view, name, to, now);
        let has_recovered = old.slow.iter().any(|to| slow_since(to).is_none());
        if old.drain != drain || has_recovered || pending().any(is_broken) {
            // Steps that make room depend on each other.
            let all = old.drain != drain
                || has_recovered
                || pending().any(|step| step.from != name || step.scheduled.is_some());
            let is_kept =
                |step: &&Step| is_in_transit(view, step.guest) || !all && !is_broken(step);
            let steps = pending().filter(is_kept).cloned().collect();
            let left = old.slow.iter().chain(pending().map(|step| &step.to));
            let slow = BTreeSet::from_iter(left.filter(|to| slow_since(to).is_some()));
            let slow = slow.into_iter().take(SLOW_KEPT).cloned().collect();
            return Need::Trim(Some(Evacuation { drain, steps, refused: BTreeMap::new(), slow }));
        }
    }
    let is_free = |id| mobility(view, setbacks, &view.guests[id], now) == Mobility::Free;
    let steps = old.map_or(0, |old| old.steps.iter().filter(|step| step.is_pending(view)).count());
    if steps < MAX_STEPS / 2 && host.guests.iter().any(|(_, id)| is_free(id)) {
        return Need::Plan;
    }
    match old.filter(|old| !old.refused.is_empty()) {
        Some(old) => Need::Trim(Some(Evacuation { refused: BTreeMap::new(), ..old.clone() })),
        None => Need::Nothing,
    }
}

/// Whether a pending step should still be made, now or after earlier ones.
pub fn is_sound(
    view: &View,
    setbacks: &Setbacks,
    drain: DrainId,
    step: &Step,
    now: Instant,
) -> bool {
    let (guest, Some(to)) = (&view.guests[&step.guest], view.hosts.get(&step.to)) else {
        return false;
    };
    let is_next = guest.generation == step.generation;
    let is_in_place = match is_next {
        true => guest.host == step.from && view.host_is(&step.from, HostEntry::is_usable),
        false => view.steps_of(step.guest).any(|(_, it)| it.generation + 1 == step.generation),
    };
    // Its room is held until the last attempt has given back its own.
    let is_outdated = setbacks.outdates(view, step, now) && !step.is_under_way(view);
    // A host's own drain sets the limits on its guests' moves.
    let may_send = |from: &HostEntry| match from.drain() {
        Some(mover) => mover == drain,
        None => step.scheduled != Some(Purpose::Empties),
    };
    is_in_place
        && view.host_is(&step.from, may_send)
        && to.takes_guests()
        && !view.drains[&drain].avoid.matches(to)
        && !view.rules.of(step.guest).pinned
        && !is_outdated
        && view.will_fit(step, to, now)
}

/// For a mover that will not take a step. The planner may have missed the abort, and think it sound.
pub fn drop_outdated(edit: &mut Edit, setbacks: &Setbacks, name: &str) {
    let (view, now) = (edit.view, Instant::now());
    let is_outdated = |step: &Step| {
        step.is_pending(view)
            && setbacks.outdates(view, step, now)
            && !is_in_transit(view, step.guest)
            && !step.is_under_way(view)
    };
    if view.evacuations.plans.get(name).is_some_and(|plan| plan.steps.iter().any(is_outdated))
        && !view.is_gathering()
        && let Need::Trim(kept) = need(view, setbacks, name)
    {
        write(edit, name, kept.as_ref());
    }
}

pub fn write(edit: &mut Edit, name: &str, plan: Option<&Evacuation>) {
    // Refuses it if one of its steps has been started meanwhile.
    edit.require(Key::HostGuard(name.to_owned()));
    match plan {
        Some(plan) => edit.put(Key::Evacuation(name.to_owned()), plan),
        None => edit.delete(Key::Evacuation(name.to_owned())),
    }
}

/// The hosts that are planned together, in the order in which they get room.
pub struct Round<'m> {
    model: &'m mut Model,
    hosts: Vec<Entrant>,
    terms: Vec<Terms>,
    revision: Revision,
    generations: Vec<u64>,
    /// Its hosts are of one drain, which empties them all at once.
    is_together: bool,
}

#[derive(Hash)]
struct Entrant {
    host: usize,
    drain: DrainId,
    terms: usize,
    /// Of its evacuation.
    revision: Revision,
}

/// Steps to add to a host's evacuation, or why there are none.
pub struct Draft {
    host: String,
    drain: DrainId,
    revision: Revision,
    steps: Vec<Step>,
    refused: BTreeMap<GuestId, String>,
}

impl<'m> Round<'m> {
    pub fn new(
        model: &'m mut Model,
        view: &View,
        setbacks: &Setbacks,
        names: &BTreeSet<String>,
        reach: Reach,
    ) -> Self {
        model.load(view, setbacks, names, reach, |host| view.is_rolled(host));
        let now = Instant::now();
        let entries = names.iter().filter_map(|name| view.hosts.get(name));
        let mut entries: Vec<_> =
            entries.filter_map(|it| Some((it, drain_of(view, it)?))).collect();
        entries.sort_by_cached_key(|(host, drain)| {
            let stays = |(_, id): &(u64, GuestId)| {
                let mobility = mobility(view, setbacks, &view.guests[id], now);
                matches!(mobility, Mobility::Pinned | Mobility::Failing)
                    && !view.stays_on(host, *id)
            };
            let plan = view.evacuations.plans.get(&host.name);
            let has_begun = plan.is_some_and(|plan| plan.refused.is_empty());
            let has_turn = view.has_turn(*drain, &host.name);
            let can_wait = !host.is_going_down();
            let stamp = view.drains[drain].stamp;
            (can_wait, host.guests.iter().any(stays), !has_begun, !has_turn, stamp)
        });
        // A rollout's drains are many, and have the same terms.
        let (mut terms, mut orders, mut hosts) = (Vec::new(), Vec::new(), Vec::<Entrant>::new());
        for (entry, drain) in entries {
            let order = &view.drains[&drain].record;
            let selectors = (&order.prefer, &order.avoid, &order.last_resort);
            let number = orders.iter().position(|it| *it == selectors).unwrap_or_else(|| {
                orders.push(selectors);
                terms.push(model.terms(view, order));
                terms.len() - 1
            });
            let revision = view.revision_of(&Key::Evacuation(entry.name.clone()));
            hosts.extend(model.index(&entry.name).map(|host| Entrant {
                host,
                drain,
                terms: number,
                revision,
            }));
        }
        let guests = 0..model.fleet.guests().len();
        let generations = guests.map(|guest| view.guests[&model.id(guest)].generation).collect();
        let is_together = hosts.first().is_some_and(|first| {
            view.drains[&first.drain].empties_all_at_once()
                && hosts.iter().all(|it| it.drain == first.drain)
        });
        Self { model, hosts, terms, revision: view.revision, generations, is_together }
    }

    fn names(&self) -> impl Iterator<Item = &String> {
        self.hosts.iter().map(|entrant| self.model.name(entrant.host))
    }

    fn fingerprint(&self) -> u64 {
        self.model.fingerprint((&self.hosts, &self.terms))
    }

    pub fn plan(mut self) -> Vec<Draft> {
        let asked: Vec<_> = self.hosts.iter().map(|it| (it.host, &self.terms[it.terms])).collect();
        let sources = Vec::from_iter(self.hosts.iter().map(|it| it.host));
        let outcomes = match self.is_together {
            true => self.model.fleet.evacuate_together(&sources, &self.terms[0]),
            false => self.model.fleet.evacuate(&asked),
        };
        let model = &self.model;
        let draft = |(entrant, outcome): (&Entrant, Outcome)| {
            let avoids = !self.terms[entrant.terms].avoided.is_empty();
            let refusals = outcome.as_ref().err().into_iter().flatten().take(MAX_STEPS);
            let is_schedule = outcome.as_ref().is_ok_and(|plan| plan.is_schedule);
            let steps =
                outcome.iter().flat_map(|plan| &plan.steps).take(MAX_STEPS / 2).map(|step| {
                    self.generations[step.guest] += 1;
                    Step {
                        guest: model.id(step.guest),
                        generation: self.generations[step.guest] - 1,
                        from: model.name(step.from).clone(),
                        to: model.name(step.to).clone(),
                        planned: self.revision,
                        scheduled: is_schedule.then(|| match sources.contains(&step.from) {
                            true => Purpose::Empties,
                            false => Purpose::MakesRoom,
                        }),
                    }
                });
            Draft {
                host: model.name(entrant.host).clone(),
                drain: entrant.drain,
                revision: entrant.revision,
                steps: steps.collect(),
                refused: refusals
                    .map(|it| (model.id(it.guest), model.reason(it, avoids)))
                    .collect(),
            }
        };
        self.hosts.iter().zip(outcomes).map(draft).collect()
    }
}

impl Draft {
    /// False if the fleet has changed too much since it was planned.
    pub fn record(&self, edit: &mut Edit) -> bool {
        let view = edit.view;
        let mut arrivals: BTreeMap<&String, i128> = BTreeMap::new();
        for step in &self.steps {
            if !step.is_pending(view) || view.steps_of(step.guest).next().is_some() {
                return false;
            }
            let bytes = i128::from(view.guests[&step.guest].facts.memory_bytes);
            *arrivals.entry(&step.to).or_default() += bytes;
            *arrivals.entry(&step.from).or_default() -= bytes;
        }
        let fits = |(name, bytes): (&&String, &i128)| {
            view.host_is(name, |host| i128::from(host.free_bytes()) >= *bytes)
        };
        if view.revision_of(&Key::Evacuation(self.host.clone())) != self.revision
            || !view.host_is(&self.host, |host| host.drain() == Some(self.drain))
            || !arrivals.iter().all(fits)
        {
            return false;
        }
        let old = view.evacuations.plans.get(&self.host);
        let is_kept = |step: &&Step| {
            step.is_pending(view) && (self.refused.is_empty() || is_in_transit(view, step.guest))
        };
        let kept = old.into_iter().flat_map(|old| &old.steps).filter(is_kept);
        let steps = kept.chain(&self.steps).cloned().collect();
        let slow = old.map(|old| old.slow.clone()).unwrap_or_default();
        let new = Evacuation { drain: self.drain, steps, refused: self.refused.clone(), slow };
        if old != Some(&new) {
            // Each attempt checks the room again, so a missing guard can cost only time. One for
            // each step would hold up a large drain's start, so there only tight hosts get one.
            for (name, bytes) in arrivals.into_iter().filter(|(name, _)| **name != self.host) {
                let is_tight = i128::from(view.hosts[name].free_bytes()) < 2 * bytes.abs();
                if (is_tight || view.drains[&self.drain].hosts.len() <= FEW_PLANS)
                    && !edit.is_full()
                {
                    edit.touch(Key::HostGuard(name.clone()));
                }
            }
            write(edit, &self.host, Some(&new));
        }
        true
    }
}
