//! How a rollout stands, read from its hosts' intents.

use stillpoint_api::{Blocker, TurnState};

use super::record::{Canary, Rollout, Stage, Stop, Turn};
use super::turns::too_many;
use crate::drains::blockers::last_copy;
use crate::drains::progress::{Places, Progress};
use crate::drains::record::{DrainRecord, Ending};
use crate::hosts::cordons;
use crate::hosts::intent::{Cordon, Intent};
use crate::records::{DrainId, Stamp};
use crate::view::{HostEntry, View};

impl Intent {
    pub fn turn(&self, id: DrainId) -> Option<&Turn> {
        self.turns.iter().find(|turn| turn.rollout == id)
    }

    pub fn cordon_for_turn(&self, id: DrainId) -> Option<&Cordon> {
        self.cordons.iter().find(|cordon| cordon.drain == Some(id))
    }

    pub fn end_cordon_for_turn(&mut self, id: DrainId, emptied: Stamp) {
        let own = self.cordons.iter().filter(|cordon| cordon.drain == Some(id));
        self.end(&Vec::from_iter(own.map(|cordon| cordon.id)), emptied);
    }

    pub fn is_checking_for(&self, id: DrainId) -> bool {
        self.turn(id).is_some_and(|turn| turn.check.is_some()) && self.cordon_for_turn(id).is_some()
    }

    pub fn is_done_in(&self, id: DrainId) -> bool {
        self.turn(id).is_some_and(|turn| turn.stage == Stage::Done)
    }

    pub fn is_emptying_for(&self, id: DrainId) -> bool {
        self.turn(id).is_some_and(|turn| turn.stage == Stage::Emptying && turn.check.is_none())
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
    /// Those of `waiting` that have failed and keep their turns, to be tried again.
    pub retrying: u32,
    /// With those that are checking or ready.
    pub emptying: u32,
    pub patching: u32,
    pub done: u32,
    /// Without those that were fenced before their patches or skipped, which count as nothing.
    pub failed: u32,
    /// Those of `failed` that are canaries of the present trial.
    pub failed_canaries: u32,
    /// Those of `failed` that are still cordoned, and keep their turns.
    pub failed_and_down: u32,
    /// Those of `waiting` that may have had a turn which the ledger has forgotten.
    pub unheard: u32,
    /// Those of `waiting` and `done` that another rollout has handed out, even a cancelled one.
    pub lent: u32,
    /// The hosts whose turns have ended, and that may have yet to start a guest that stayed.
    pub starting: u32,
    /// Those of `starting` that cannot.
    pub unstarted: u32,
    /// Those of `done` that were patched and run their guests, and how long their turns took in all.
    pub healthy: u32,
    pub healthy_ms: u64,
}

macro_rules! fieldwise {
    ($trait:ident, $method:ident) => {
        impl std::ops::$trait for Count {
            type Output = Self;

            fn $method(self, other: Self) -> Self {
                Self {
                    waiting: self.waiting.$method(other.waiting),
                    retrying: self.retrying.$method(other.retrying),
                    emptying: self.emptying.$method(other.emptying),
                    patching: self.patching.$method(other.patching),
                    done: self.done.$method(other.done),
                    failed: self.failed.$method(other.failed),
                    failed_and_down: self.failed_and_down.$method(other.failed_and_down),
                    failed_canaries: self.failed_canaries.$method(other.failed_canaries),
                    unheard: self.unheard.$method(other.unheard),
                    lent: self.lent.$method(other.lent),
                    starting: self.starting.$method(other.starting),
                    unstarted: self.unstarted.$method(other.unstarted),
                    healthy: self.healthy.$method(other.healthy),
                    healthy_ms: self.healthy_ms.$method(other.healthy_ms),
                }
            }
        }
    };
}

fieldwise!(Add, add);
fieldwise!(Sub, sub);

impl Count {
    /// Of one host.
    pub fn of(host: &HostEntry, id: DrainId, order: &DrainRecord) -> Self {
        let count = Self::of_turn(host, id, order);
        let owed = || host.intent.owed_starts().filter(|stay| stay.rollout == id);
        if count.down() > 0 || owed().next().is_none() {
            return count;
        }
        let unstarted = (!host.is_up() || owed().any(|stay| stay.obstacle.is_some())).into();
        Self { starting: 1, unstarted, healthy: 0, healthy_ms: 0, ..count }
    }

    fn of_turn(host: &HostEntry, id: DrainId, order: &DrainRecord) -> Self {
        let (intent, none) = (&host.intent, Self::default());
        let lent = u32::from(!intent.retired && intent.other_patcher(id).is_some());
        let is_down = intent.cordon_for_turn(id).is_some() && !intent.retired;
        let is_replaced = order.rollout.as_ref().is_some_and(|terms| terms.replace_failed);
        let keeps_turn = is_down && !is_replaced;
        match state_in(host, id, order) {
            TurnState::Waiting if keeps_turn && intent.turn(id).is_some() => {
                Self { waiting: 1, retrying: 1, ..none }
            }
            TurnState::Waiting => {
                Self { waiting: 1, lent, unheard: (is_unheard(host) && lent == 0).into(), ..none }
            }
            TurnState::Checking | TurnState::Emptying | TurnState::Ready => {
                Self { emptying: 1, ..none }
            }
            TurnState::Patching => Self { patching: 1, ..none },
            TurnState::Done => {
                // One that was patched by hand says nothing of the script.
                let turn =
                    intent.turn(id).filter(|it| it.stage == Stage::Done && it.claim.is_some());
                let took = turn.and_then(|it| Some(it.ended_ms?.saturating_sub(it.emptying_ms)));
                let (healthy, healthy_ms) = (took.is_some().into(), took.unwrap_or(0));
                Self { done: 1, lent, healthy, healthy_ms, ..none }
            }
            TurnState::Failed
                if intent.turn(id).is_some_and(|it| it.was_fenced || it.is_skipped()) =>
            {
                none
            }
            TurnState::Failed => {
                let failed_and_down = keeps_turn.into();
                let failed_canaries = is_canary(host, id, order).into();
                Self { failed: 1, failed_and_down, failed_canaries, ..none }
            }
        }
    }

    /// The hosts that may really be out of service.
    pub fn out(self) -> u32 {
        self.patching + self.failed_and_down + self.unheard + self.lent + self.starting
    }

    pub fn down(self) -> u32 {
        self.emptying + self.retrying + self.out()
    }
}

/// Its turn, unless it waits for another. A failure stands if the rollout ends before that.
pub fn turn_in<'a>(host: &'a HostEntry, id: DrainId, order: &DrainRecord) -> Option<&'a Turn> {
    let waits = |it: &Turn| it.awaits_retry() && (order.ended.is_none() || it.is_set_aside());
    host.intent.turn(id).filter(|turn| !waits(turn))
}

/// A host that is checking or ready is `Emptying` here. Readiness depends on more than the host.
pub fn state_in(host: &HostEntry, id: DrainId, order: &DrainRecord) -> TurnState {
    match turn_in(host, id, order).map(|turn| turn.stage) {
        // Its guests are lost a moment later, and the rollout must still be there to say so.
        None | Some(Stage::Emptying) if host.intent.retired && host.guests.is_empty() => {
            TurnState::Done
        }
        None if order.ended == Some(Ending::Done) => TurnState::Done,
        None => TurnState::Waiting,
        Some(Stage::Emptying) if host.intent.cordon_for_turn(id).is_none() => TurnState::Failed,
        Some(Stage::Emptying) => TurnState::Emptying,
        Some(Stage::Patching | Stage::Returning) => TurnState::Patching,
        Some(Stage::Done) => TurnState::Done,
        Some(Stage::Failed) => TurnState::Failed,
    }
}

fn is_canary(host: &HostEntry, id: DrainId, order: &DrainRecord) -> bool {
    let canary = order.rollout.as_ref().and_then(|terms| terms.canary);
    let turn = host.intent.turn(id).filter(|turn| !turn.was_fenced && turn.steered.is_none());
    canary.zip(turn).is_some_and(|(canary, turn)| turn.trial == Some(canary.trial))
}

/// Whether it was patched among the first, and is still in the fleet.
pub fn is_healthy_canary(host: &HostEntry, id: DrainId) -> bool {
    let turn = host.intent.turn(id).filter(|_| !host.intent.retired);
    turn.is_some_and(|turn| turn.stage == Stage::Done && turn.trial.is_some())
        && host.intent.owed_starts().all(|stay| stay.rollout != id)
}

pub fn is_fenced_early(host: &HostEntry, id: DrainId, order: &DrainRecord) -> bool {
    host.is_fenced()
        && host.intent.turn(id).is_none_or(|turn| turn.failure.is_none())
        && matches!(state_in(host, id, order), TurnState::Waiting | TurnState::Emptying)
}

pub fn is_staying(host: &HostEntry, id: DrainId, order: &DrainRecord) -> bool {
    host.intent.cordons.len() > usize::from(host.intent.cordon_for_turn(id).is_some())
        && matches!(state_in(host, id, order), TurnState::Waiting | TurnState::Emptying)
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

    /// The hosts that pass `test`, in order. A rollout that runs has a `list` of them.
    fn listed(
        self,
        list: fn(&Progress) -> &Places,
        test: impl Fn(&&HostEntry) -> bool,
    ) -> impl Iterator<Item = &'v HostEntry> {
        let places = self.view.progress.of(self.id).map(list);
        let all = self.order.hosts.iter().take(if places.is_some() { 0 } else { usize::MAX });
        let names = places.into_iter().flatten().map(move |at| &self.order.hosts[*at as usize]);
        names.chain(all).map(move |name| &self.view.hosts[name]).filter(test)
    }

    pub fn waiting(self) -> impl Iterator<Item = &'v HostEntry> {
        self.listed(|it| &it.waiting, move |host| self.state_of(host) == TurnState::Waiting)
    }

    /// The hosts whose turns go on, or have failed.
    pub fn active(self) -> impl Iterator<Item = &'v HostEntry> {
        let is_active = |turn: &Turn| turn.stage != Stage::Done;
        self.listed(|it| &it.active, move |host| host.intent.turn(self.id).is_some_and(is_active))
    }

    /// The hosts that are yet to be patched, and will be cordoned after that.
    pub fn staying(self) -> impl Iterator<Item = &'v HostEntry> {
        self.listed(|it| &it.staying, move |host| is_staying(host, self.id, self.order))
    }

    /// The hosts that are fenced, and yet to be handed out.
    pub fn fenced(self) -> impl Iterator<Item = &'v HostEntry> {
        self.listed(|it| &it.fenced, move |host| is_fenced_early(host, self.id, self.order))
    }

    pub fn healthy_canaries(self) -> impl Iterator<Item = &'v HostEntry> {
        self.listed(|it| &it.canaries, move |host| is_healthy_canary(host, self.id))
    }

    pub fn awaits_retry(self, host: &HostEntry) -> bool {
        host.intent.turn(self.id).is_some() && self.state_of(host) == TurnState::Waiting
    }

    /// Whether a canary is back, and has yet to soak.
    pub fn is_soaking(self, count: Count) -> bool {
        self.terms.awaits_soak() && count.healthy > 0
    }

    /// Whether its turn leads to a patch. Not while it is checked, nor if it only gives canaries guests.
    pub fn may_patch(self, host: &HostEntry) -> bool {
        host.intent.turn(self.id).is_some_and(|turn| {
            turn.check.is_none()
                && !(turn.is_unchecked && self.terms.checks)
                && (turn.trial.is_some() || !self.terms.awaits_soak())
        })
    }

    pub fn host(self, name: &str) -> Option<&'v HostEntry> {
        self.view.hosts.get(name).filter(|host| match self.order.ended {
            None => host.drains.contains_key(&self.id),
            Some(_) => self.order.hosts.contains(&host.name),
        })
    }

    pub fn is_open(self) -> bool {
        self.order.ended.is_none() && self.terms.stop.is_none()
    }

    pub fn state_of(self, host: &HostEntry) -> TurnState {
        let state = state_in(host, self.id, self.order);
        if state == TurnState::Emptying && host.intent.is_checking_for(self.id) {
            return TurnState::Checking;
        }
        let is_ready = state == TurnState::Emptying
            && self.may_patch(host)
            && (host.intent.cordon_for_turn(self.id).is_some_and(|cordon| cordon.found_safe)
                && host.is_safe_to_reboot(self.view.incarnation)
                || self.view.is_ready_with_stays(host, self.id))
            && self.is_open()
            && !self.view.is_gathering();
        if is_ready { TurnState::Ready } else { state }
    }

    pub fn count(self) -> Count {
        let add = |sum, host| sum + Count::of(host, self.id, self.order);
        let progress = self.view.progress.of(self.id);
        let mut count =
            progress.map_or_else(|| self.hosts().fold(Count::default(), add), |it| it.count);
        if self.terms.replace_failed && self.trial(count).is_some() {
            count.failed_and_down += count.failed_canaries;
        }
        count
    }

    /// Its canaries, until a host has returned healthy. None of them is replaced before that.
    pub fn trial(self, count: Count) -> Option<Canary> {
        self.terms.canary.filter(|_| count.healthy == 0)
    }

    pub fn have_canaries_failed(self, count: Count) -> bool {
        let is_over = count.waiting + count.emptying + count.patching + count.starting == 0;
        let all = |canary: Canary| if is_over { 1 } else { canary.hosts };
        self.trial(count).is_some_and(|canary| count.failed_canaries >= all(canary))
    }

    /// Whether the host has failed, and given up its turn.
    pub fn is_replaced(self, host: &HostEntry, count: Count) -> bool {
        let turn = host.intent.turn(self.id);
        (self.terms.replace_failed || turn.is_some_and(Turn::is_skipped))
            && (self.state_of(host) == TurnState::Failed || self.awaits_retry(host))
            && !turn.is_some_and(Turn::is_set_aside)
            && !(self.trial(count).is_some() && is_canary(host, self.id, self.order))
    }

    /// The most hosts that may be down now.
    pub fn limit(self, count: Count) -> u32 {
        let canaries = self.terms.canary.map(|canary| canary.hosts);
        // Hosts that have failed in earlier trials must not take the turns of this one's.
        let held = if self.trial(count).is_some() { count.failed_canaries } else { 0 };
        let earlier = count.failed_and_down.saturating_sub(held);
        let has_resumed = self.terms.canary.is_some_and(|canary| canary.trial > 0);
        let proven = if self.terms.awaits_soak() { 0 } else { count.healthy };
        let ramp = stillpoint_planning::ramp(canaries, proven);
        self.terms.max_hosts_down.min(ramp.saturating_add(if has_resumed { earlier } else { 0 }))
    }

    /// Why it must hand out no host, whether or not its record says so yet.
    pub fn stop(self, count: Count, wall_ms: u64) -> Option<Stop> {
        let is_late = self.terms.until_ms.is_some_and(|until| wall_ms >= until);
        let is_halted = count.failed > self.terms.max_failures;
        (is_halted.then_some(Stop::TooManyFailures))
            .or(self.have_canaries_failed(count).then_some(Stop::CanariesFailed))
            .or(self.terms.stop)
            .or(is_late.then_some(Stop::WindowEnded))
    }

    /// Whether hosts wait, and failed ones hold every turn.
    pub fn is_out_of_turns(self, count: Count) -> bool {
        count.waiting > 0 && count.failed_and_down >= self.limit(count)
    }

    /// Whether a canary may be about to return healthy.
    fn awaits_first_start(self, count: Count) -> bool {
        self.trial(count).is_some() && count.starting > 0
    }

    /// How many more hosts may start emptying.
    pub fn vacancies(self, count: Count) -> u32 {
        if self.awaits_first_start(count) {
            return 0;
        }
        let emptying = self.terms.max_emptying.unwrap_or(u32::MAX).saturating_sub(count.emptying);
        self.limit(count)
            .saturating_sub(count.down())
            .min(emptying)
            .min(count.waiting - count.retrying)
    }

    /// The retries that may begin, as far as the ledger knows which ones rest.
    pub fn retries_due(self, count: Count) -> impl Iterator<Item = &'v HostEntry> {
        let obstacles = self.view.obstacles.get(&self.id);
        self.retries(count, move |host| obstacles.is_some_and(|it| it.resting.contains(&host.name)))
    }

    /// The hosts that may begin again the turns which they have kept since they failed.
    pub fn retries(
        self,
        count: Count,
        rests: impl Fn(&HostEntry) -> bool,
    ) -> impl Iterator<Item = &'v HostEntry> {
        let is_due = move |host: &&HostEntry| {
            Count::of(host, self.id, self.order).retrying > 0
                && self.may_start(host)
                && !rests(host)
        };
        let room = self.limit(count).saturating_sub(count.down() - count.retrying);
        let room = if self.is_soaking(count) || self.awaits_first_start(count) {
            0
        } else {
            room.min(count.retrying)
        };
        self.active().filter(is_due).take(room as usize)
    }

    /// Why a waiting host can have no turn now, whatever its guests need.
    pub fn blocker(self, host: &HostEntry) -> Option<Blocker> {
        let Some(reason) = self.obstacle(host) else {
            let mut owed = host.intent.owed_starts();
            return (owed.find_map(|stay| self.view.blocker_of_stay(host, stay)))
                .or_else(|| last_copy(self.view, host))
                .or_else(|| too_many(self.view, host));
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
            return Some(host.why_away());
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
