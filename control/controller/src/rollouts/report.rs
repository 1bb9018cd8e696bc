//! A rollout, as clients see it.

use std::collections::BTreeSet;

use stillpoint_api::{Blocker, Result, Rollout, RolloutHost, RolloutState, Soak, TurnState};
use stillpoint_state::carried::Subject;
use stillpoint_state::drains::record::Ending;
use stillpoint_state::rollouts::gate::Gate;
use stillpoint_state::rollouts::record::{Check, Obstacles, Stage, Stop, Turn};
use stillpoint_state::rollouts::standing::{Count, Standing, turn_in};
use stillpoint_state::view::{HostEntry, View};

use super::{soak, stays};
use crate::drains::losses::{doubts, losses};
use crate::drains::report::{add_blockers, describe_losses};
use crate::drains::survey::digest;
use crate::hosts::confirm::{Claims, UNCONFIRMED, blocker};

pub const CORDON_ENDED: &str = "its cordon was ended before its patch began";

fn seconds(milliseconds: u64) -> f64 {
    milliseconds as f64 / 1e3
}

/// Whether each of the hosts that keep this one's intent has yet to answer a ledger that has restarted.
fn awaited_keepers(view: &View, host: &HostEntry) -> Vec<bool> {
    if view.unanswered().len() == 0 {
        return Vec::new();
    }
    let subject = Subject::Host(host.name.clone());
    view.carried.carriers_of(&subject).chain([&*host.name]).map(|it| view.awaits(it)).collect()
}

/// An old disk has turns that have ended since. One that no host has borne out is not shown.
pub fn check_turns_known(rollout: Standing) -> Result<()> {
    let is_unknown = |host: &&HostEntry| {
        let awaited = awaited_keepers(rollout.view, host);
        !awaited.is_empty() && !awaited.contains(&false)
    };
    let mut open =
        rollout.active().filter(|host| host.intent.cordon_for_turn(rollout.id).is_some());
    open.find(is_unknown).map_or(Ok(()), |host| {
        rollout
            .view
            .all_answered(format_args!("the turn of {} may have ended", host.name))
            .map(drop)
    })
}

pub fn describe_host(rollout: Standing, count: Count, host: &HostEntry) -> RolloutHost {
    let (state, turn) = (rollout.state_of(host), turn_in(host, rollout.id, rollout.order));
    let is_retirement = turn.is_some_and(Turn::is_retirement);
    let skipped = turn.is_some_and(Turn::is_skipped);
    let turn = turn.filter(|turn| !is_retirement && !turn.is_set_aside());
    let unconfirmed =
        state != TurnState::Done && awaited_keepers(rollout.view, host).contains(&true);
    let detail = match (state, turn.map(|turn| turn.stage)) {
        (TurnState::Done, None | Some(Stage::Emptying)) if host.intent.retired || is_retirement => {
            Some("retired")
        }
        (_, Some(Stage::Returning)) if host.is_going_down() => Some("its reboot is still to come"),
        (_, Some(Stage::Returning)) => {
            let shortfall = turn.and_then(|it| it.failure.as_deref()).filter(|_| host.is_up());
            shortfall.or(Some("its daemon has not come back yet"))
        }
        (TurnState::Failed, None) if skipped => Some("it was not patched"),
        (TurnState::Waiting, _) if rollout.awaits_retry(host) => Some("it is to be tried again"),
        (TurnState::Emptying, _) if !rollout.may_patch(host) && rollout.terms.awaits_soak() => {
            Some("it gives the canaries guests")
        }
        (TurnState::Failed, _) => turn.and_then(|it| it.failure.as_deref()).or(Some(CORDON_ENDED)),
        _ => unconfirmed.then_some("unconfirmed since the ledger started"),
    };
    RolloutHost {
        name: host.name.clone(),
        state,
        detail: detail.map(Into::into),
        unconfirmed,
        cordoned: host.intent.cordon_for_turn(rollout.id).is_some(),
        replaced: rollout.is_replaced(host, count),
        skipped,
        retries: host.intent.turn(rollout.id).map_or(0, |turn| turn.retries),
        ticket: match turn.and_then(|turn| turn.check.as_ref()) {
            Some(Check::Awaited(ticket)) if state == TurnState::Checking => {
                Some(ticket.to_string())
            }
            _ => None,
        },
        shut_down: rollout.view.shut_down_by(rollout.id, host),
        notices: host.notices.running,
        emptying_at: turn.map(|turn| seconds(turn.emptying_ms)),
        patching_at: turn.and_then(|turn| turn.patching_ms).map(seconds),
        ended_at: turn.and_then(|turn| turn.ended_ms).map(seconds),
        patch_left_s: None,
        patch_number: None,
    }
}

pub fn why_stopped(rollout: Standing, count: Count, stop: Stop) -> String {
    match stop {
        Stop::Paused => "the rollout was paused".into(),
        Stop::WindowEnded => "no more hosts can be emptied within the window".into(),
        Stop::CanariesFailed => match rollout.terms.soak_trouble() {
            Some(trouble) => trouble.clone(),
            None => "all its canaries have failed, so the patch may be bad".into(),
        },
        Stop::TooManyFailures if count.failed <= rollout.terms.max_failures => {
            "too many hosts had failed, and the rollout has not been resumed".into()
        }
        Stop::TooManyFailures => format!(
            "the hosts that have failed ({}) are more than max_failures ({})",
            count.failed, rollout.terms.max_failures
        ),
    }
}

/// How it has ended, whether or not its record says so yet.
pub fn ending(rollout: Standing, count: Count) -> Option<Ending> {
    let is_done = count.waiting + count.emptying + count.patching == 0
        && count.failed <= rollout.terms.max_failures
        && !rollout.have_canaries_failed(count)
        && !rollout.view.is_gathering()
        && rollout.view.ending_stays(rollout.id).next().is_none()
        && doubts(rollout.view, rollout.id, rollout.order).is_empty();
    rollout.order.ended.or(is_done.then_some(Ending::Done))
}

/// Whether any host can get on, and why the others cannot.
fn blockers(rollout: Standing, count: Count) -> (bool, Vec<Blocker>) {
    let Standing { view, id, order, .. } = rollout;
    if view.is_gathering() {
        return (true, Vec::new());
    }
    // Its other hosts get the turns that another rollout's patches hold.
    let is_next = |host: &HostEntry| host.intent.other_patcher(id).is_none();
    let awaits_turns = count.lent > 0 && rollout.waiting().any(is_next);
    let (mut can_advance, mut blockers) =
        (count.patching > 0 || awaits_turns, doubts(view, id, order));
    for (host, stay) in view.ending_stays(id) {
        let blocker = view.blocker_of_start(host, stay);
        can_advance |= blocker.is_none();
        blockers.extend(blocker);
    }
    let gate = Gate::of(rollout);
    let unattended = view.obstacles.get(&id).map_or(&[][..], |it| &it.unattended);
    let has_turn = |it: &&HostEntry| it.intent.is_emptying_for(id) || it.intent.is_checking_for(id);
    for host in rollout.active().filter(has_turn) {
        let is_unattended = unattended.binary_search(&host.name).is_ok();
        let other = stays::lack_of_a_runner(view, host).filter(|_| is_unattended);
        let other = gate.before_patch(host).or(other);
        let awaits_check = host.intent.is_checking_for(id) && host.is_up();
        can_advance |=
            (awaits_check || !add_blockers(view, host, &mut blockers)) && other.is_none();
        blockers.extend(other);
    }
    let is_current = |it: &&Obstacles| it.stuck_with_down.is_none_or(|down| down == count.down());
    let obstacles = view.obstacles.get(&id).filter(is_current);
    let still_waits = |it: &&Blocker| view.host_is(&it.host, |host| host.is_waiting());
    let recorded = obstacles.iter().flat_map(|it| &it.blockers).filter(still_waits);
    blockers.extend(Vec::from_iter(recorded.filter(|it| !blockers.contains(it)).cloned()));
    let is_stuck = obstacles.is_some_and(|it| it.is_stuck);
    if rollout.is_soaking(count) {
        let unwatched = soak::blockers(rollout, count);
        // With no host left to wait for it, no soak runs.
        let may_run =
            unwatched.is_empty() && count.emptying + count.starting == 0 && count.waiting > 0;
        let runs = rollout.terms.soak.as_ref().is_some_and(|soak| soak.until_ms.is_some());
        can_advance |= may_run && (runs || !is_stuck);
        blockers.extend(unwatched);
        return (can_advance, blockers);
    }
    can_advance |= rollout.retries_due(count).next().is_some();
    can_advance |= rollout.vacancies(count) > 0 && !is_stuck;
    (can_advance, blockers)
}

/// In seconds, if the turns that are left go like those so far.
fn time_left(rollout: Standing, count: Count, wall_ms: u64) -> Option<f64> {
    let soak = rollout.terms.soak.as_ref().filter(|soak| !soak.is_over).map_or(0.0, |soak| {
        let left = soak.until_ms.map(|until| seconds(until.saturating_sub(wall_ms)));
        left.unwrap_or(soak.length.as_secs_f64())
    });
    let mean = count.healthy_ms.checked_div(count.healthy.into())?;
    let at_once = rollout.terms.max_hosts_down.saturating_sub(count.failed_and_down).max(1);
    let waves = (count.waiting + count.emptying + count.patching).div_ceil(at_once);
    let waves = waves.max(rollout.waves_for_domains());
    Some(seconds(mean) * f64::from(waves) + if waves > 0 { soak } else { 0.0 })
}

fn version(state: RolloutState, count: Count, hosts: &[RolloutHost]) -> String {
    let active =
        hosts.iter().filter(|it| !matches!(it.state, TurnState::Waiting | TurnState::Done));
    let active =
        Vec::from_iter(active.map(|host| (&host.name, host.state, &host.ticket, host.retries)));
    format!("{:016x}", digest((state, count.done, active)))
}

/// The start of a cursor. If it differs, any host may be shown otherwise.
fn era(view: &View) -> String {
    format!("{:x}.{}.", view.incarnation.0, view.unanswered().len())
}

/// With those whose turns go on or have failed. None if that cannot be told.
fn changed_since<'v>(
    rollout: Standing<'v>,
    cursor: &str,
) -> Option<impl Iterator<Item = &'v HostEntry> + use<'v>> {
    let Standing { view, id, order, .. } = rollout;
    let revision =
        cursor.strip_prefix(&era(view))?.parse::<u64>().ok().filter(|it| *it <= view.revision)?;
    let progress = view.progress.of(id)?;
    let changed = progress.changed.range((revision + 1, 0)..).map(|(_, place)| place);
    let places = BTreeSet::from_iter(changed.chain(&progress.active));
    Some(places.into_iter().map(|place| &view.hosts[&order.hosts[*place as usize]]))
}

fn cursor_of(view: &View) -> String {
    format!("{}{}", era(view), view.revision)
}

/// It does not walk the hosts that wait or are done.
pub fn state(rollout: Standing, wall_ms: u64) -> RolloutState {
    describe_since(rollout, Some(&cursor_of(rollout.view)), wall_ms).state
}

pub fn describe(rollout: Standing, wall_ms: u64) -> Rollout {
    describe_since(rollout, None, wall_ms)
}

pub fn describe_since(rollout: Standing, cursor: Option<&str>, wall_ms: u64) -> Rollout {
    let Standing { view, id, order, terms } = rollout;
    let count = rollout.count();
    let ending = ending(rollout, count);
    let (can_advance, blockers) = match ending {
        // A cancel or a repair starts guests after the end.
        Some(_) => {
            let starts =
                view.ending_stays(id).filter_map(|(host, it)| view.blocker_of_start(host, it));
            (false, starts.chain(doubts(view, id, order)).collect())
        }
        None => blockers(rollout, count),
    };
    let (state, detail) = match (ending, rollout.stop(count, wall_ms)) {
        (Some(Ending::Done), _) => (RolloutState::Done, None),
        (Some(Ending::Cancelled), _) => (RolloutState::Cancelled, None),
        (None, Some(stop @ (Stop::TooManyFailures | Stop::CanariesFailed))) => {
            (RolloutState::Halted, Some(why_stopped(rollout, count, stop)))
        }
        (None, Some(stop)) => (RolloutState::Paused, Some(why_stopped(rollout, count, stop))),
        _ if rollout.is_out_of_turns(count) => {
            (RolloutState::Halted, Some("hosts that have failed hold all its turns".into()))
        }
        _ if can_advance => (RolloutState::Running, None),
        _ => (RolloutState::Blocked, None),
    };
    let describe = |host| describe_host(rollout, count, host);
    let (hosts, partial): (Vec<_>, _) = match cursor.and_then(|it| changed_since(rollout, it)) {
        Some(changed) => (changed.map(describe).collect(), true),
        None => (rollout.hosts().map(describe).collect(), false),
    };
    Rollout {
        id: id.to_string(),
        state,
        detail,
        version: version(state, count, &hosts),
        dry_run: false,
        doubts: Vec::new(),
        domains: None,
        max_hosts_down: terms.max_hosts_down,
        max_down_per: terms.max_down_per.clone(),
        checks: terms.checks,
        soak: terms.soak.as_ref().map(|soak| Soak {
            length_s: soak.length.as_secs_f64(),
            until: soak.until_ms.filter(|_| ending.is_none()).map(seconds),
            is_over: soak.is_over,
        }),
        max_failures: terms.max_failures,
        replace_failed: terms.replace_failed,
        canary: terms.canary.map(|canary| canary.hosts),
        cursor: view.progress.of(id).map(|_| cursor_of(view)),
        partial,
        patch_timeout_s: terms.patch_timeout.as_secs_f64(),
        until: terms.until_ms.map(seconds),
        hosts,
        blockers,
        slow_hosts: Vec::new(),
        lost: describe_losses(view, losses(view, id, order)),
        in_flight: view.in_flight.get(&id).map_or(0, |attempts| attempts.len() as u32),
        moved_guests: view.moved.get(&id).map_or(0, |(guests, _)| *guests),
        since: seconds(order.began_ms()),
        elapsed_s: order.elapsed(wall_ms).as_secs_f64(),
        time_left_s: matches!(state, RolloutState::Running | RolloutState::Done)
            .then(|| time_left(rollout, count, wall_ms))
            .flatten(),
        waves: Vec::new(),
    }
}

impl Claims for Rollout {
    fn safe_hosts(&self) -> Vec<String> {
        self.hosts_in(TurnState::Ready).map(|host| host.name.clone()).collect()
    }

    fn take_back(&mut self, doubted: &BTreeSet<String>) {
        let is_ready = |state| state == TurnState::Ready;
        for host in
            self.hosts.iter_mut().filter(|it| is_ready(it.state) && doubted.contains(&it.name))
        {
            host.state = TurnState::Emptying;
            host.detail = Some(UNCONFIRMED.into());
            self.blockers.push(blocker(&host.name));
        }
        let is_blocked = |host: &RolloutHost| self.blockers.iter().any(|it| it.host == host.name);
        let down = self.hosts.iter().filter(|host| host.cordoned).count();
        let gets_on = |host: &RolloutHost| match host.state {
            TurnState::Waiting => down < self.max_hosts_down as usize && !is_blocked(host),
            TurnState::Emptying => !is_blocked(host),
            TurnState::Checking | TurnState::Ready | TurnState::Patching => true,
            TurnState::Done | TurnState::Failed => false,
        };
        if self.state == RolloutState::Running
            && self.in_flight == 0
            && !self.hosts.iter().any(gets_on)
        {
            (self.state, self.time_left_s) = (RolloutState::Blocked, None);
        }
        self.version = format!("{:016x}", digest((&self.version, doubted)));
    }
}
