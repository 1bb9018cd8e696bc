//! The chore that makes a rebalance's moves, and plans again until none is left.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use stillpoint_handoff::{AttemptId, GuestId};
use stillpoint_state::attempts::is_movable;
use stillpoint_state::drains::record::{DrainRecord, Ending};
use stillpoint_state::key::{Key, Pool};
use stillpoint_state::placement::{Demand, check_takes};
use stillpoint_state::records::DrainId;
use stillpoint_state::store::Edit;
use stillpoint_state::view::View;
use tokio::time::sleep;

use super::MOST_REASONS;
use super::course::Course;
use crate::Controller;
use crate::drains::choice::Chooser;
use crate::drains::tend;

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
        let goes_on = || {
            let view = self.store.view();
            let is_ours = self.inherits(&view, &id.to_string());
            view.drains.get(&id).is_some_and(|it| is_ours && it.ended.is_none())
        };
        let (mut course, mut steps, mut idle_looks) = (Course::default(), Vec::new(), 0);
        while goes_on() {
            self.give_notice(id, steps.iter().map(|step: &Step| step.guest).collect()).await;
            let is_calm = {
                let view = self.store.view();
                let is_told =
                    |it: &Step| view.host_is(&it.from, |from| view.awaits_notice(from, it.guest));
                !steps.iter().any(is_told)
                    && !view.in_flight.contains_key(&id)
                    && !view.is_gathering()
                    && !self.is_behind(&view)
            };
            idle_looks = if is_calm { idle_looks + 1 } else { 0 };
            // The last moves' hosts have a moment to say where their guests are.
            if steps.is_empty() && idle_looks > 2 || idle_looks > PATIENCE {
                // A host or a guest may leave or return while the plan is made.
                course.note_absent(&self.store.view(), id);
                let mut awaits_any = course.absent().any(|(_, is_awaited)| is_awaited);
                (steps, idle_looks) = (self.next_steps(id, &mut course).await, 0);
                course.note_absent(&self.store.view(), id);
                awaits_any |= course.absent().any(|(_, is_awaited)| is_awaited);
                if steps.is_empty() && !awaits_any {
                    self.end_rebalance(id, &course).await;
                }
            }
            self.start_steps(id, &mut steps).await;
            sleep(LOOK_EVERY + REST_PER_STEP * steps.len() as u32).await;
        }
    }

    async fn next_steps(&self, id: DrainId, course: &mut Course) -> Vec<Step> {
        let (order, spent) = {
            let view = self.store.view();
            let Some(order) = view.drains.get(&id) else { return Vec::new() };
            let mut spent = course.moved(&view);
            spent.extend(course.spent(&view, &self.setbacks.lock()).into_keys());
            (order.record.clone(), spent)
        };
        let (model, steps) = self.plan_rebalance(order, move |id| !spent.contains(&id)).await;
        course.note_plan(&self.store.view(), steps.iter().map(|it| model.id(it.guest)));
        let name = |host| model.name(host).clone();
        let step = |it: stillpoint_planning::Step| Step {
            guest: model.id(it.guest),
            from: name(it.from),
            to: name(it.to),
        };
        steps.into_iter().map(step).collect()
    }

    /// Why moves that might help are not made. None if the rebalance is gone.
    async fn given_up(&self, id: DrainId, course: &Course) -> Option<Vec<String>> {
        let (order, moved) = {
            let view = self.store.view();
            (view.drains.get(&id)?.record.clone(), course.moved(&view))
        };
        let (model, steps) = self.plan_rebalance(order, move |id| !moved.contains(&id)).await;
        let view = self.store.view();
        let spent = course.spent(&view, &self.setbacks.lock());
        let of_absent = course.absent().map(|(words, _)| Some(words.clone()));
        let of_guests = steps.iter().map(|step| model.id(step.guest)).map(|id| {
            Some(format!("{} was not moved: {}", view.guests.get(&id)?.facts.name, spent.get(&id)?))
        });
        // A guest without a reason only waits for the room of one that has one.
        Some(of_absent.chain(of_guests).flatten().take(MOST_REASONS).collect())
    }

    async fn end_rebalance(&self, id: DrainId, course: &Course) {
        let Some(given_up) = self.given_up(id, course).await else { return };
        let ended = self.store.transact(|edit| {
            let order = edit.view.drains.get(&id).filter(|order| order.ended.is_none());
            if let Some(order) = order.filter(|_| !edit.view.is_gathering()) {
                let order = DrainRecord { given_up: given_up.clone(), ..order.record.clone() };
                tend::update(edit, id, &order, Some(Ending::Done), self.wall_ms());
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
            || view.awaits_notice(from, step.guest) && !order.is_urgent
            || setbacks.of(view, step.guest).is_some_and(|it| it.retry_at > now)
            || [from, to].iter().any(|host| setbacks.rests_until(&host.name, now).is_some())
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
