//! Whether a source that starts no move has anything to wait for.

use std::time::Duration;

use stillpoint_state::attempts::is_in_transit;
use stillpoint_state::drains::blockers;
use stillpoint_state::drains::evacuation::Step;
use stillpoint_state::records::{AttemptRecord, DrainId, Life};
use stillpoint_state::view::{HostEntry, Stored};

use super::choice::Chooser;
use super::stuck;

/// Longer than a plan takes to be made again, even by another controller.
pub const PATIENCE: Duration = Duration::from_secs(10);

pub enum Standstill {
    /// Why the move that it waits for cannot end.
    Behind(String),
    /// It may only be waiting for its plan.
    Unexplained,
}

impl Standstill {
    /// A blocker for the source's guests, if it is one after so long.
    pub fn blocker(self, lasted: Duration) -> Option<String> {
        match self {
            Self::Behind(reason) => Some(reason),
            Self::Unexplained => (lasted >= PATIENCE).then(|| {
                "no move of it could be started, and none that it could wait for is under way"
                    .into()
            }),
        }
    }
}

impl<'a> Chooser<'a> {
    /// None while anything that the source may be waiting for is getting on.
    pub fn standstill(&self, drain: DrainId, source: &'a HostEntry) -> Option<Standstill> {
        let (view, now) = (self.view, self.now);
        let plan = view.evacuations.plans.get(&source.name).into_iter();
        // A schedule for several hosts is the plan of one of them.
        let scheduled = source.guests.iter().flat_map(|(_, id)| view.steps_of(*id));
        let steps = plan.flat_map(|plan| &plan.steps).chain(scheduled.map(|(_, step)| step));
        let steps = Vec::from_iter(steps.filter(|step| step.is_pending(view))).into_iter();
        let unbegun = steps.clone().any(|step| !is_in_transit(view, step.guest));
        if let Some(reason) = stuck::of_seats(view, drain, now).filter(|_| unbegun) {
            return Some(Standstill::Behind(reason));
        }
        let mut behind = None;
        for record in view.attempts_of(source).chain(steps.clone().flat_map(|it| self.around(it))) {
            let reason = blockers::of_move(view, record, now)?;
            if unbegun && (record.is_undecided() || record.decision.is_in_transit()) {
                behind.get_or_insert_with(|| stuck::behind(record, &reason));
            }
        }
        let is_due_soon = |id| match self.setbacks.of(view, id) {
            Some(setback) => setback.retry_at > now && setback.blocker(now).is_none(),
            None => {
                view.guests[&id].life == Life::Starting
                    && stuck::of_guest(view, source, id, now).is_none()
            }
        };
        let mut guests = source.guests.iter().map(|(_, id)| *id).chain(steps.map(|it| it.guest));
        let is_told = |id| {
            let host = view.hosts.get(&view.guests[&id].host);
            host.is_some_and(|host| view.awaits_notice(host, id)) && !view.rules.of(id).pinned
        };
        if guests.any(|id| is_due_soon(id) || is_told(id)) {
            return None;
        }
        // It may wait for a seat, or for a step that waits in turn.
        let mut moves = view.in_flight.get(&drain).into_iter().flatten();
        let is_idle = moves.all(|id| blockers::of_move(view, &view.attempts[id], now).is_some());
        behind.map(Standstill::Behind).or(is_idle.then_some(Standstill::Unexplained))
    }

    /// The attempts on the step's hosts and uplinks, and those of its guest's group.
    fn around(&self, step: &'a Step) -> impl Iterator<Item = &'a Stored<AttemptRecord>> + use<'a> {
        let view = self.view;
        let hosts = [&step.to, &step.from].into_iter().filter_map(|name| view.hosts.get(name));
        let racks = view.racks_between(&step.from, &step.to).into_iter();
        let limited = racks.filter(|(rack, _)| view.uplink(rack).is_some());
        let crossing = limited.flat_map(|(rack, side)| view.crossing(rack, side));
        let group = view.spread_of(step.guest).into_iter();
        let members = group.flat_map(|spread| view.rules.group(spread.group));
        (hosts.flat_map(|host| view.attempts_of(host)))
            .chain(crossing.map(|id| &view.attempts[&id]))
            .chain(members.flat_map(|member| view.open_attempts(member)))
    }
}
