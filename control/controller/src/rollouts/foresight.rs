//! Whether turns that are given beside others' moves would take room that later hosts need.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stillpoint_handoff::{AttemptId, GuestId};
use stillpoint_planning as planning;
use stillpoint_planning::Terms;
use stillpoint_state::drains::blockers;
use stillpoint_state::rollouts::record::Stage;
use stillpoint_state::rollouts::standing::Standing;
use stillpoint_state::view::HostEntry;
use tokio::time::Instant;

use crate::Controller;
use crate::drains::model::Model;

/// Bounds the time that it takes: the waiting hosts whose turns are rehearsed.
const REHEARSED: usize = 64;

/// Longer than most hosts take to empty, as it is in a real night.
const PATCH_TIME: Duration = Duration::from_secs(300);

/// The moves that may be waited for: those from before the rollout, as its dry run counts them, that
/// will end by themselves in the first half of what is left of its `window`.
pub fn earlier_moves(rollout: Standing, window: Duration) -> Vec<AttemptId> {
    let (view, now) = (rollout.view, Instant::now());
    let Some(order) = view.drains.get(&rollout.id) else { return Vec::new() };
    let is_awaited = |id: &AttemptId| {
        let record = &view.attempts[id];
        let deadline = record.terms.as_ref().map_or(Duration::ZERO, |terms| terms.deadline);
        record.since <= order.since
            && record.drain() != Some(rollout.id)
            && (record.since + deadline).saturating_duration_since(now) <= window / 2
            && blockers::of_move(view, record, now).is_none()
    };
    view.open.iter().map(|(_, id)| *id).filter(is_awaited).collect()
}

/// The rest of the night, once the moves that are under way have landed.
pub struct Foresight {
    model: Model,
    terms: Terms,
    max_down: usize,
    chosen: Vec<usize>,
    /// With those whose turns come later.
    all: Vec<usize>,
}

impl Controller {
    pub(super) fn foresee(
        &self,
        rollout: Standing,
        waiting: &[String],
        chosen: &[String],
    ) -> Foresight {
        let Standing { view, id, order, terms } = rollout;
        let mut later = Vec::from_iter(waiting.iter().filter(|it| !chosen.contains(it)).cloned());
        later.sort_by_key(|name| view.host_is(name, |host| host.attempts.is_empty()));
        later.truncate(REHEARSED);
        let mut model = self.model_at_rest(view, &[chosen, &later].concat(), true);
        model.pace_as(view, id, order);
        model.fleet.spread_over(rollout.domains_at_rest());
        let will_return = |host: &&HostEntry| {
            host.intent.turn(id).is_some_and(|it| !matches!(it.stage, Stage::Done | Stage::Failed))
                && host.intent.cordons.len() == 1
        };
        for host in rollout.active().filter(will_return) {
            let Some(host) = model.index(&host.name) else { continue };
            model.fleet.set_standing(host, planning::Standing::Open);
        }
        // In the dry run's order, which decides between hosts that are as good.
        let names = BTreeSet::from_iter(chosen.iter().chain(&later));
        let all = order.hosts.iter().filter(|name| names.contains(name));
        let all = all.filter_map(|name| model.index(name)).collect();
        let chosen = chosen.iter().filter_map(|name| model.index(name)).collect();
        let max_down = terms.max_hosts_down as usize;
        Foresight { terms: model.terms(view, order), model, max_down, chosen, all }
    }
}

impl Foresight {
    /// Whether more hosts get a turn if these steps, which empty the chosen, are planned later.
    pub fn advises_waiting(self, steps: &[(GuestId, &String)]) -> bool {
        let Self { model, terms, max_down, chosen, all } = self;
        let later = Vec::from_iter(all.iter().copied().filter(|host| !chosen.contains(host)));
        let guests: BTreeMap<_, _> =
            (0..model.fleet.guests().len()).map(|guest| (model.id(guest), guest)).collect();
        let mut hasty = model.fleet.clone();
        for (guest, to) in steps {
            let Some((guest, to)) = guests.get(guest).zip(model.index(to)) else { return false };
            hasty.shift(*guest, to);
        }
        hasty.come_to_rest(|_| true);
        for host in &chosen {
            if hasty.hosts()[*host].standing != planning::Standing::Closed {
                hasty.set_standing(*host, planning::Standing::Open);
            }
        }
        let turns = hasty.rehearse(&later, &terms, max_down, PATCH_TIME).turns.len();
        turns < later.len()
            && chosen.len() + turns
                < model.fleet.rehearse(&all, &terms, max_down, PATCH_TIME).turns.len()
    }
}
