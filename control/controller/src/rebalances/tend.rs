//! The chore that makes a rebalance's moves, and plans again until none is left.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use stillpoint_handoff::{AttemptId, GuestId};
use stillpoint_state::attempts::is_movable;
use stillpoint_state::drains::record::Ending;
use stillpoint_state::key::{Key, Pool};
use stillpoint_state::placement::{Demand, check_takes};
use stillpoint_state::records::DrainId;
use stillpoint_state::store::Edit;
use stillpoint_state::view::View;
use tokio::time::sleep;

use crate::Controller;
use crate::drains::choice::Chooser;
use crate::drains::{last_resort, tend};

const LOOK_EVERY: Duration = Duration::from_millis(50);
const REST_PER_STEP: Duration = Duration::from_micros(20);

/// Drains come first for the ledger.
const MAX_WRITES: usize = 16;

/// A step whose links others keep busy for so many looks in which nothing moves is given up.
const PATIENCE: u32 = 200;

struct Step {
    guest: GuestId,
    from: String,
    to: String,
}

#[derive(PartialEq)]
enum Verdict {
    Go,
    Wait,
    Drop,
}

impl Controller {
    pub(crate) async fn tend_rebalance(&self, id: DrainId) {
        let order = || {
            let view = self.store.view();
            let is_ours = self.inherits(&view, &id.to_string());
            view.drains.get(&id).filter(|it| is_ours && it.ended.is_none()).map(|it| it.header())
        };
        // The plans that each guest has been in. Only a last resort is worth a second.
        let (mut tries, mut steps, mut idle_looks) = (BTreeMap::new(), Vec::new(), 0);
        while let Some(terms) = order() {
            let is_calm = {
                let view = self.store.view();
                !view.in_flight.contains_key(&id) && !view.is_gathering() && !self.is_behind(&view)
            };
            idle_looks = if is_calm { idle_looks + 1 } else { 0 };
            // The last moves' hosts have a moment to say where their guests are.
            if steps.is_empty() && idle_looks > 2 || idle_looks > PATIENCE {
                let most = 1 + last_resort::most_steps(&terms);
                (steps, idle_looks) = (self.next_steps(id, &tries, most).await, 0);
                steps.iter().for_each(|it| *tries.entry(it.guest).or_default() += 1);
                if steps.is_empty() {
                    self.end_rebalance(id).await;
                }
            }
            self.start_steps(id, &mut steps).await;
            sleep(LOOK_EVERY + REST_PER_STEP * steps.len() as u32).await;
        }
    }

    async fn next_steps(
        &self,
        id: DrainId,
        tries: &BTreeMap<GuestId, u32>,
        most: u32,
    ) -> Vec<Step> {
        let (order, spent) = {
            let (view, setbacks) = (self.store.view(), self.setbacks.lock());
            let Some(order) = view.drains.get(&id) else { return Vec::new() };
            let is_spent = |(guest, tries): &(&GuestId, &u32)| {
                **tries >= most || !setbacks.has_resort(&view, **guest)
            };
            (
                order.record.clone(),
                BTreeSet::from_iter(tries.iter().filter(is_spent).map(|it| *it.0)),
            )
        };
        let (model, steps) = self.plan_rebalance(order, move |id| !spent.contains(&id)).await;
        let name = |host| model.name(host).clone();
        let step = |it: stillpoint_planning::Step| Step {
            guest: model.id(it.guest),
            from: name(it.from),
            to: name(it.to),
        };
        steps.into_iter().map(step).collect()
    }

    async fn end_rebalance(&self, id: DrainId) {
        let ended = self.store.transact(|edit| {
            let order = edit.view.drains.get(&id).filter(|order| order.ended.is_none());
            if let Some(order) = order.filter(|_| !edit.view.is_gathering()) {
                tend::update(edit, id, order, Some(Ending::Done), self.wall_ms());
            }
            Ok(())
        });
        _ = ended.await;
    }

    async fn start_steps(&self, id: DrainId, steps: &mut Vec<Step>) {
        let due = {
            let (view, mut busy) = (self.store.view(), BTreeSet::new());
            let Some(order) = view.drains.get(&id) else { return };
            let in_flight = view.in_flight.get(&id).into_iter().flatten();
            let mut sources =
                BTreeSet::from_iter(in_flight.map(|it| view.attempts[it].ticket().from.clone()));
            let taken = view.in_flight.get(&id).map_or(0, |it| it.len());
            let seats = order.max_in_flight.map_or(usize::MAX, |it| it as usize);
            let most_sources = order.max_hosts_at_once.map_or(usize::MAX, |it| it as usize);
            let mut due = Vec::new();
            for step in std::mem::take(steps) {
                let may_go = taken + due.len() < seats
                    && (sources.len() < most_sources || sources.contains(&step.from))
                    && !busy.contains(&step.from)
                    && !busy.contains(&step.to);
                match if may_go { self.judge_step(&view, id, &step) } else { Verdict::Wait } {
                    Verdict::Go => {
                        busy.extend([step.from.clone(), step.to.clone()]);
                        sources.insert(step.from.clone());
                        due.push(step);
                    }
                    Verdict::Wait => steps.push(step),
                    Verdict::Drop => {}
                }
            }
            due
        };
        let start = async |step: Step| {
            let verdict = self.store.transact(|edit| Ok(self.start_step(edit, id, &step))).await;
            matches!(verdict, Ok(Verdict::Wait) | Err(_)).then_some(step)
        };
        let unstarted: Vec<_> =
            stream::iter(due).map(start).buffer_unordered(MAX_WRITES).collect().await;
        steps.extend(unstarted.into_iter().flatten());
    }

    fn judge_step(&self, view: &View, id: DrainId, step: &Step) -> Verdict {
        let order = view.drains.get(&id).filter(|order| order.ended.is_none());
        let guest = view.guests.get(&step.guest).filter(|guest| guest.host == step.from);
        let hosts = view.hosts.get(&step.from).zip(view.hosts.get(&step.to));
        let Some(((order, guest), (from, to))) = order.zip(guest).zip(hosts) else {
            return Verdict::Drop;
        };
        let setbacks = &self.setbacks.lock();
        let now = tokio::time::Instant::now();
        let chooser =
            Chooser { view, setbacks, limits: self.config.limits, is_claimed: &|_| false, now };
        if !from.takes_guests()
            || view.rules.of(step.guest).pinned
            || view.steps_of(step.guest).next().is_some()
            || order.avoid.matches(to)
        {
            Verdict::Drop
        } else if from.outbound >= order.per_host.unwrap_or(1)
            || view.is_gathering()
            || !is_movable(view, guest)
            || !Demand::of(view, &guest.facts).is_ok_and(|it| check_takes(to, &it).is_ok())
            || !chooser.has_a_way(order, guest, from, to)
        {
            Verdict::Wait
        } else {
            Verdict::Go
        }
    }

    fn start_step(&self, edit: &mut Edit, id: DrainId, step: &Step) -> Verdict {
        let (view, verdict) = (edit.view, self.judge_step(edit.view, id, step));
        if verdict != Verdict::Go {
            return verdict;
        }
        let (order, dice) = (&view.drains[&id], self.entropy.draw());
        let own = order.max_in_flight.map(|limit| (Pool::Drain(id), limit));
        let pools =
            Vec::from_iter(own.into_iter().chain([(Pool::Fleet, self.config.limits.fleet)]));
        let is_full = |(pool, limit): &(Pool, u32)| {
            edit.open_seats(view.seating(*pool, *limit), dice).next().is_none()
        };
        if pools.iter().any(is_full) {
            return Verdict::Wait;
        }
        let seats =
            pools.into_iter().filter_map(|(pool, it)| edit.take_seat(pool, it, dice)).collect();
        view.uplink_guards(&step.from, &step.to).for_each(|guard| edit.touch(guard));
        edit.require(Key::Evacuation(step.from.clone()));
        let attempt = AttemptId(self.entropy.draw());
        let step = self.setbacks.lock().next_move(view, (id, step.guest), &step.to, attempt, seats);
        self.record_move(edit, step);
        Verdict::Go
    }
}
