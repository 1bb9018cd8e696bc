//! The writes that start and end hosts' turns.

use stillpoint_protocol::StayStage;
use stillpoint_state::drains::record::{DrainRecord, Ending};
use stillpoint_state::hosts::intent::{self, Cordon, CordonId, Intent};
use stillpoint_state::key::{Key, hash};
use stillpoint_state::records::DrainId;
use stillpoint_state::request::push_latest;
use stillpoint_state::rollouts::baseline::Baseline;
use stillpoint_state::rollouts::domains::{Limits, guard_of_limits};
use stillpoint_state::rollouts::record::{Check, Rollout, Stage, Steered, Turn};
use stillpoint_state::rollouts::standing::{Count, Standing};
use stillpoint_state::rollouts::turns::is_telling;
use stillpoint_state::store::Edit;
use stillpoint_state::view::{HostEntry, View};

use crate::drains::losses;
use crate::hosts::majority;

/// Turns that are kept although their rollouts are not known to run. A ledger that forgets may get
/// such a rollout back as running, and must not hand the host out again.
const SPARE_TURNS: usize = 8;

/// Of one host in one rollout. Each try takes about three.
pub const REMEMBERED_REQUESTS: usize = 32;

/// The hosts that a limit counts. A host that is handed out was down before, so the runners' writes
/// and those that give turns need not get in each other's way.
#[derive(Clone, Copy)]
enum Counted {
    Down,
    Out,
}

/// Rewritten by whatever adds to those hosts, so two decisions that each counted them cannot both
/// be made. 0.4.0 has one guard for both.
fn guard(edit: &mut Edit, id: DrainId, counted: Counted) {
    let offset = if edit.view.is_upgraded() { counted as u64 } else { 0 };
    if !edit.view.is_upgraded() {
        edit.require(Key::Format);
    }
    edit.touch(Key::name_guard((id.0 as u64) ^ offset));
    edit.require(Key::Drain(id));
}

/// The same as [`guard`], across rollouts.
fn guard_domains(edit: &mut Edit, id: DrainId, host: &HostEntry, counted: Counted) {
    edit.require(guard_of_limits());
    if Standing::of(edit.view, id).is_some_and(|rollout| Limits::of(rollout).bind(host)) {
        edit.require(Key::Host(host.name.clone()));
        edit.touch(Key::name_guard(hash("domains") ^ counted as u64));
    }
}

fn change(intent: &mut Intent, id: DrainId, change: impl FnOnce(&mut Turn)) {
    intent.turns.iter_mut().find(|turn| turn.rollout == id).map(change);
}

/// One that `only_asks` its check is taken back after that.
pub fn start(edit: &mut Edit, rollout: Standing, host: &HostEntry, only_asks: bool, wall_ms: u64) {
    let trial = rollout.trial(rollout.count()).map(|canary| canary.trial);
    let ticket = edit.view.next_stamp(wall_ms);
    let check = rollout.terms.checks.then_some(Check::Awaited(ticket));
    let mut turn = Turn {
        trial,
        check,
        is_unchecked: only_asks || !rollout.terms.checks,
        ..Turn::new(rollout.id, wall_ms)
    };
    if let Some(old) = host.intent.turn(rollout.id).cloned() {
        (turn.retries, turn.requests) = (old.retries, old.requests);
        if host.intent.cordon_for_turn(rollout.id).is_some() {
            (turn.failure, turn.baseline) = (old.failure, old.baseline);
        }
    }
    guard_domains(edit, rollout.id, host, Counted::Down);
    add(edit, rollout, host, turn, wall_ms);
}

/// After whatever else the edit does to the turn, so that the two are stored and lost together.
pub fn note_request(edit: &mut Edit, id: DrainId, host: &HostEntry, request: u64, wall_ms: u64) {
    let note = |intent: &mut Intent| {
        change(intent, id, |it| _ = push_latest(&mut it.requests, request, REMEMBERED_REQUESTS))
    };
    let key = Key::Intent(host.name.clone());
    match edit.written::<Intent>(&key) {
        Some(mut intent) => {
            note(&mut intent);
            edit.put(key, &intent);
        }
        None => intent::amend(edit, host, wall_ms, note),
    }
}

pub fn attend(edit: &mut Edit, id: DrainId, host: &HostEntry, wall_ms: u64) {
    intent::amend(edit, host, wall_ms, |intent| change(intent, id, |turn| turn.is_attended = true));
}

/// Without a `refusal`, the host is emptied.
pub fn answer_check(
    edit: &mut Edit,
    id: DrainId,
    host: &HostEntry,
    refusal: Option<String>,
    wall_ms: u64,
) {
    intent::amend(edit, host, wall_ms, |intent| {
        change(intent, id, |it| (it.check, it.emptying_ms) = (refusal.map(Check::Refused), wall_ms))
    });
}

/// The host waits for another turn, or gets no more. Only the cordon of a failure stays.
pub fn steer(edit: &mut Edit, id: DrainId, host: &HostEntry, steered: Steered, wall_ms: u64) {
    guard(edit, id, Counted::Down);
    let old = host.intent.turn(id).cloned().unwrap_or_else(|| Turn::new(id, wall_ms));
    let turn = Turn {
        retries: old.retries + u32::from(steered == Steered::Retry),
        failure: old.failure.clone().filter(|_| host.intent.cordon_for_turn(id).is_some()),
        ended_ms: old.ended_ms.or(Some(wall_ms)),
        ..old
    };
    set_aside(edit, host, turn, steered, wall_ms);
}

fn set_aside(edit: &mut Edit, host: &HostEntry, turn: Turn, steered: Steered, wall_ms: u64) {
    let (id, keeps_cordon, steered) = (turn.rollout, turn.failure.is_some(), Some(steered));
    let turn = Turn { stage: Stage::Failed, steered, check: None, was_fenced: false, ..turn };
    let replace = |intent: &mut Intent| {
        intent.turns.retain(|old| old.rollout != id);
        intent.turns.push(turn);
    };
    // Refuses a move that was planned while it still had its turn.
    edit.touch(Key::HostGuard(host.name.clone()));
    match keeps_cordon {
        true => intent::amend(edit, host, wall_ms, replace),
        false => uncordon(edit, id, host, wall_ms, replace),
    }
}

/// For a host that is fenced, and was never handed out.
pub fn pass_over(edit: &mut Edit, rollout: Standing, host: &HostEntry, wall_ms: u64) {
    let turn = Turn {
        stage: Stage::Failed,
        ended_ms: Some(wall_ms),
        failure: Some("it was fenced before its patch".into()),
        was_fenced: true,
        check: None,
        steered: None,
        ..host.intent.turn(rollout.id).cloned().unwrap_or_else(|| Turn::new(rollout.id, wall_ms))
    };
    add(edit, rollout, host, turn, wall_ms);
}

fn add(edit: &mut Edit, rollout: Standing, host: &HostEntry, turn: Turn, wall_ms: u64) {
    guard(edit, rollout.id, Counted::Down);
    intent::amend(edit, host, wall_ms, |intent| {
        intent.turns.retain(|old| old.rollout != rollout.id);
        let spare = intent.turns.split_off(intent.turns.len().saturating_sub(SPARE_TURNS));
        let holds = |turn: &Turn| intent.cordons.iter().any(|it| it.drain == Some(turn.rollout));
        intent.turns.retain(|turn| {
            host.drains.contains_key(&turn.rollout) || holds(turn) || is_telling(rollout.view, turn)
        });
        intent.turns.extend(spare);
        // Baselines are large, and one whose cordon has been ended keeps no guest away.
        for old in &mut intent.turns {
            old.baseline.take_if(|_| intent.cordons.iter().all(|it| it.drain != Some(old.rollout)));
            old.requests.retain(|_| host.drains.contains_key(&old.rollout));
        }
        // That of an earlier try may be remembered as ended.
        let id = CordonId(rollout.id.0.wrapping_add(turn.retries.into()));
        intent.turns.push(turn);
        intent.ended.retain(|cordon| cordon.drain != Some(rollout.id));
        if intent.cordon_for_turn(rollout.id).is_none() {
            let cordon = Cordon::of_drain(rollout.id, rollout.order);
            intent.cordons.push(Cordon { id, since: wall_ms, ..cordon });
        }
    });
}

pub fn hand_out(edit: &mut Edit, id: DrainId, host: &HostEntry, claim: u64, wall_ms: u64) {
    guard(edit, id, Counted::Out);
    guard_domains(edit, id, host, Counted::Out);
    edit.require(Key::Host(host.name.clone()));
    edit.require(Key::Status(host.name.clone()));
    intent::amend(edit, host, wall_ms, |intent| {
        change(intent, id, |turn| {
            (turn.stage, turn.claim) = (Stage::Patching, Some(claim));
            (turn.patching_ms, turn.failure) = (Some(wall_ms), None);
            // What an earlier rollout's patch has broken must be mended too.
            let earlier = || failures_before(host).find_map(|(_, turn)| turn.baseline.clone());
            turn.baseline = turn.baseline.take().or_else(earlier).or_else(|| baseline_of(host));
            push_latest(&mut turn.requests, claim, REMEMBERED_REQUESTS);
        })
    });
}

/// The cordons that the host keeps for failures in rollouts that have ended.
fn failures_before(host: &HostEntry) -> impl Iterator<Item = (&Cordon, &Turn)> {
    let all = host.intent.cordons.iter().filter_map(|it| Some((it, host.intent.turn(it.drain?)?)));
    all.filter(|(_, turn)| turn.stage == Stage::Failed && !host.drains.contains_key(&turn.rollout))
}

fn baseline_of(host: &HostEntry) -> Option<Box<Baseline>> {
    host.record.as_ref().map(|it| Baseline::of(&it.facts).into())
}

pub fn await_return(
    edit: &mut Edit,
    id: DrainId,
    host: &HostEntry,
    shortfall: Option<String>,
    accepts_changes: bool,
    wall_ms: u64,
) {
    intent::amend(edit, host, wall_ms, |intent| {
        change(intent, id, |turn| {
            (turn.stage, turn.failure, turn.ended_ms) = (Stage::Returning, shortfall, None);
            turn.baseline.take_if(|_| accepts_changes);
        })
    });
}

/// After a failure, the cordon is what keeps guests off that stay. An uncordon from before the
/// failure says nothing of a repair, so it is taken anew, under an id that no fork knows as ended.
fn cordon_for_stays(view: &View, id: DrainId, host: &HostEntry, wall_ms: u64) -> Option<Cordon> {
    let (intent, order) = (&host.intent, view.drains.get(&id)?);
    let turn = intent.turn(id).filter(|turn| turn.is_handed_out())?;
    let has_stays = intent.stays.iter().any(|it| it.rollout == id && it.stage == StayStage::Locked);
    (has_stays && !intent.retired && intent.cordon_for_turn(id).is_none()).then(|| Cordon {
        id: CordonId(!id.0.wrapping_add(turn.retries.into())),
        since: wall_ms,
        ..Cordon::of_drain(id, order)
    })
}

pub fn fail(edit: &mut Edit, id: DrainId, host: &HostEntry, failure: &str, wall_ms: u64) {
    guard(edit, id, Counted::Down);
    guard(edit, id, Counted::Out);
    let cordon = cordon_for_stays(edit.view, id, host, wall_ms);
    intent::amend(edit, host, wall_ms, |intent| {
        intent.cordons.extend(cordon);
        change(intent, id, |turn| {
            (turn.stage, turn.ended_ms) = (Stage::Failed, Some(wall_ms));
            (turn.failure, turn.check, turn.steered) = (Some(failure.to_owned()), None, None);
        })
    });
}

pub fn complete(edit: &mut Edit, id: DrainId, host: &HostEntry, wall_ms: u64) {
    edit.require(Key::Host(host.name.clone()));
    let soaks = Standing::of(edit.view, id).is_some_and(|it| it.terms.awaits_soak());
    // This patch has taken the place of those.
    let is_later =
        host.drains.contains_key(&id) && host.intent.turn(id).is_some_and(|it| it.claim.is_some());
    let earlier = Vec::from_iter(failures_before(host).filter(|_| is_later).map(|(it, _)| it.id));
    uncordon(edit, id, host, wall_ms, |intent| {
        intent.end(&earlier, host.emptied());
        change(intent, id, |turn| {
            (turn.stage, turn.failure, turn.ended_ms) = (Stage::Done, None, Some(wall_ms));
            (turn.was_fenced, turn.steered) = (false, None);
            turn.baseline = (soaks && turn.trial.is_some()).then(|| baseline_of(host)).flatten();
        })
    });
}

/// The host, which was not handed out in this turn, waits again.
pub fn take_back(edit: &mut Edit, id: DrainId, host: &HostEntry, wall_ms: u64) {
    if let Some(turn) = host.intent.turn(id).filter(|turn| turn.retries > 0) {
        let failure = turn.failure.clone().filter(|_| !turn.was_fenced);
        return set_aside(edit, host, Turn { failure, ..turn.clone() }, Steered::Retry, wall_ms);
    }
    // Refuses a move that was planned while it still had its turn.
    edit.touch(Key::HostGuard(host.name.clone()));
    uncordon(edit, id, host, wall_ms, |intent| intent.turns.retain(|turn| turn.rollout != id));
}

fn uncordon(
    edit: &mut Edit,
    id: DrainId,
    host: &HostEntry,
    wall_ms: u64,
    change: impl FnOnce(&mut Intent),
) {
    if !host.intent.ledger_members.is_empty() {
        edit.touch(majority::guard());
    }
    intent::amend(edit, host, wall_ms, |intent| {
        intent.end_cordon_for_turn(id, host.emptied());
        intent.ended.retain(|cordon| cordon.drain != Some(id));
        change(intent);
    });
}

/// Rewrites the order, if these terms, this ending, a lack of turns or a lost guest are news.
pub fn update(
    edit: &mut Edit,
    rollout: Standing,
    terms: Rollout,
    ended: Option<Ending>,
    wall_ms: u64,
) {
    update_counted(edit, rollout, rollout.count(), terms, ended, wall_ms);
}

/// With its `count` as this edit leaves it.
pub fn update_counted(
    edit: &mut Edit,
    rollout: Standing,
    count: Count,
    terms: Rollout,
    ended: Option<Ending>,
    wall_ms: u64,
) {
    let Standing { view, id, order, .. } = rollout;
    let lost = losses::to_record(view, id, order, ended.is_some());
    let is_out_of_turns = Standing { terms: &terms, ..rollout }.is_out_of_turns(count);
    if ended.is_some()
        || is_out_of_turns != order.is_out_of_turns
        || terms != *rollout.terms
        || lost.len() > order.lost.len()
    {
        let (version, rollout) = (view.next_stamp(wall_ms), Some(terms));
        let ended_ms = ended.map(|_| wall_ms);
        let order = DrainRecord {
            ended,
            ended_ms,
            version,
            lost,
            rollout,
            is_out_of_turns,
            ..order.header()
        };
        edit.put(Key::Drain(id), &order);
    }
}
