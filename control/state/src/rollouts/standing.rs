//! How a rollout stands, read from its hosts' intents.

use stillpoint_api::{Blocker, TurnState};

use super::record::{Rollout, Stage, Stop, Turn};
use super::turns::too_many;
use crate::drains::blockers::last_copy;
use crate::drains::record::{DrainRecord, Ending};
use crate::hosts::cordons;
use crate::hosts::intent::{Cordon, Intent};
use crate::records::DrainId;
use crate::view::{HostEntry, View};

impl Intent {
    pub fn turn(&self, id: DrainId) -> Option<&Turn> {
        self.turns.iter().find(|turn| turn.rollout == id)
    }

    pub fn cordon_for_turn(&self, id: DrainId) -> Option<&Cordon> {
        self.cordons.iter().find(|cordon| cordon.drain == Some(id))
    }

    pub fn is_done_in(&self, id: DrainId) -> bool {
        self.turn(id).is_some_and(|turn| turn.stage == Stage::Done)
    }

    pub fn is_emptying_for(&self, id: DrainId) -> bool {
        self.turn(id).is_some_and(|turn| turn.stage == Stage::Emptying)
            && self.cordon_for_turn(id).is_some()
    }

    /// Whether the cordon is that of a turn which is still going on.
    pub fn is_for_a_turn(&self, cordon: &Cordon) -> bool {
        cordon.drain.and_then(|id| self.turn(id)).is_some_and(|turn| turn.stage != Stage::Failed)
    }

    /// A rollout other than `id` whose runner may be rebooting the host.
    pub fn other_patcher(&self, id: DrainId) -> Option<DrainId> {
        let handed_out = self.turns.iter().filter(|turn| turn.is_handed_out());
        let mut rollouts = handed_out.map(|turn| turn.rollout);
        rollouts.find(|other| *other != id && self.cordon_for_turn(*other).is_some())
    }
}

/// One rollout in one view.
#[derive(Clone, Copy)]
pub struct Standing<'v> {
    pub view: &'v View,
    pub id: DrainId,
    pub order: &'v DrainRecord,
    pub terms: &'v Rollout,
}

/// A rollout's hosts, counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Count {
    pub waiting: u32,
    /// With those that are ready.
    pub emptying: u32,
    pub patching: u32,
    pub done: u32,
    pub failed: u32,
    /// Those of `failed` that are still cordoned.
    pub failed_and_down: u32,
    /// Those of `waiting` that may have had a turn which the ledger has forgotten.
    pub unheard: u32,
    /// Those of `waiting` and `done` that another rollout has handed out, even a cancelled one.
    pub lent: u32,
}

impl Count {
    /// The hosts that may really be out of service.
    pub fn out(self) -> u32 {
        self.patching + self.failed_and_down + self.unheard + self.lent
    }

    pub fn down(self) -> u32 {
        self.emptying + self.out()
    }
}

/// Whether the ledger may have an older intent than the host has.
pub fn is_unheard(host: &HostEntry) -> bool {
    !host.audited && !host.account.excused && !host.intent.retired
}

impl<'v> Standing<'v> {
    pub fn of(view: &'v View, id: DrainId) -> Option<Self> {
        let order = &view.drains.get(&id)?.record;
        Some(Self { view, id, order, terms: order.rollout.as_ref()? })
    }

    pub fn hosts(self) -> impl Iterator<Item = &'v HostEntry> {
        self.order.hosts.iter().map(move |name| &self.view.hosts[name])
    }

    pub fn is_open(self) -> bool {
        self.order.ended.is_none() && self.terms.stop.is_none()
    }

    pub fn state_of(self, host: &HostEntry) -> TurnState {
        let cordon = host.intent.cordon_for_turn(self.id);
        match host.intent.turn(self.id).map(|turn| turn.stage) {
            // Its guests are lost a moment later, and the rollout must still be there to say so.
            None | Some(Stage::Emptying) if host.intent.retired && host.guests.is_empty() => {
                TurnState::Done
            }
            None if self.order.ended == Some(Ending::Done) => TurnState::Done,
            None => TurnState::Waiting,
            Some(Stage::Emptying) if cordon.is_none() => TurnState::Failed,
            Some(Stage::Emptying) => {
                let is_ready = cordon.is_some_and(|cordon| cordon.found_safe)
                    && host.is_safe_to_reboot(self.view.incarnation)
                    && self.is_open()
                    && !self.view.is_gathering();
                if is_ready { TurnState::Ready } else { TurnState::Emptying }
            }
            Some(Stage::Patching | Stage::Returning) => TurnState::Patching,
            Some(Stage::Done) => TurnState::Done,
            Some(Stage::Failed) => TurnState::Failed,
        }
    }

    pub fn count(self) -> Count {
        let mut count = Count::default();
        for host in self.hosts() {
            let is_lent = !host.intent.retired && host.intent.other_patcher(self.id).is_some();
            match self.state_of(host) {
                TurnState::Waiting => {
                    count.waiting += 1;
                    count.lent += u32::from(is_lent);
                    count.unheard += u32::from(is_unheard(host) && !is_lent);
                }
                TurnState::Emptying | TurnState::Ready => count.emptying += 1,
                TurnState::Patching => count.patching += 1,
                TurnState::Done => {
                    count.done += 1;
                    count.lent += u32::from(is_lent);
                }
                TurnState::Failed => {
                    let is_down = host.intent.cordon_for_turn(self.id).is_some();
                    count.failed += 1;
                    count.failed_and_down += u32::from(is_down && !host.intent.retired);
                }
            }
        }
        count
    }

    /// Why it must hand out no host, whether or not its record says so yet.
    pub fn stop(self, count: Count, wall_ms: u64) -> Option<Stop> {
        let is_late = self.terms.until_ms.is_some_and(|until| wall_ms >= until);
        let is_halted = count.failed > self.terms.max_failures;
        (is_halted.then_some(Stop::TooManyFailures))
            .or(self.terms.stop)
            .or(is_late.then_some(Stop::WindowEnded))
    }

    /// How many more hosts may start emptying.
    pub fn vacancies(self, count: Count) -> u32 {
        let emptying = self.terms.max_emptying.unwrap_or(u32::MAX).saturating_sub(count.emptying);
        self.terms.max_hosts_down.saturating_sub(count.down()).min(emptying).min(count.waiting)
    }

    /// Why a waiting host can have no turn now, whatever its guests need.
    pub fn blocker(self, host: &HostEntry) -> Option<Blocker> {
        let Some(reason) = self.obstacle(host) else {
            return last_copy(self.view, host).or_else(|| too_many(self.view, host));
        };
        Some(Blocker { guest: String::new(), host: host.name.clone(), reason })
    }

    pub fn may_start(self, host: &HostEntry) -> bool {
        self.state_of(host) == TurnState::Waiting && self.blocker(host).is_none()
    }

    fn obstacle(self, host: &HostEntry) -> Option<String> {
        let name = &host.name;
        if is_unheard(host) {
            return Some(format!(
                "{name} has not answered since the ledger started, and counts as down; \
                 bring it back, or excuse or retire it"
            ));
        }
        if !host.is_usable() {
            return Some(format!("{name} is silent; if it is dead for good, retire it"));
        }
        if let Some(other) = host.intent.other_patcher(self.id) {
            return Some(format!("the rollout {other} is patching it"));
        }
        if let Some(other) = host.drain() {
            return Some(format!("the drain {other} is emptying it"));
        }
        cordons::check_room(self.view, host).err().map(|problem| problem.detail)
    }
}
