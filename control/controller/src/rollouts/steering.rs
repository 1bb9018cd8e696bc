//! What an operator tells a rollout that has begun.

use stillpoint_api::{Code, Problem, Result, RolloutOrder, TurnState, word};
use stillpoint_state::drains::record::Ending;
use stillpoint_state::key::{Key, hash_with};
use stillpoint_state::request::{Window, hash_terms, push_latest, reused};
use stillpoint_state::rollouts::domains::announce_limits;
use stillpoint_state::rollouts::record::{Rollout, Steered, Stop, Turn};
use stillpoint_state::rollouts::standing::{Count, Standing, is_unheard};
use stillpoint_state::rollouts::turns::too_many;
use stillpoint_state::store::Edit;
use stillpoint_state::view::Receipt;

use super::patching::host_named;
use super::report::{ending, why_stopped};
use super::{limits, turns};

const REMEMBERED_REQUESTS: usize = 64;

/// A hash, by which a repeat is told from another request under its id.
fn terms_of(order: &RolloutOrder) -> u64 {
    match order {
        RolloutOrder::Resume(it) if limits::changes_limits(it) => hash_terms(it),
        RolloutOrder::Resume(it) => hash_terms(&(&it.until, it.max_failures)),
        RolloutOrder::Retry(host) => hash_terms(&("retry", host)),
        RolloutOrder::Skip(host) => hash_terms(&("skip", host)),
        RolloutOrder::Pause | RolloutOrder::Cancel => 0,
    }
}

/// A rollout that has halted goes on, if this host was the one too many. Returns its new count.
fn steer_host(
    edit: &mut Edit,
    rollout: Standing,
    terms: &mut Rollout,
    (name, steered): (&str, Steered),
    request: u64,
    wall_ms: u64,
) -> Result<Count> {
    let (id, host) = (rollout.id, host_named(rollout, name)?);
    let (state, turn) = (rollout.state_of(host), host.intent.turn(id));
    let refuse = |code, why: &str| Err(Problem::new(code, format!("{name} {why}")));
    match (steered, state) {
        _ if turn.is_some_and(|turn| turn.steered == Some(steered)) => {
            turns::note_request(edit, id, host, request, wall_ms);
            return Ok(rollout.count());
        }
        (_, TurnState::Done) => return refuse(Code::TooLate, "is done"),
        (_, TurnState::Patching) => {
            return refuse(Code::NotReady, "is patching; wait for its end, or finish it as failed");
        }
        _ if is_unheard(host) => {
            let why = "has not answered since the ledger started, and may have been handed out; \
                bring it back, or excuse it";
            return refuse(Code::NotReady, why);
        }
        (Steered::Retry, TurnState::Failed) if !host.is_up() => {
            let why = format!("cannot be tried again: {}", host.why_away());
            return refuse(Code::NotReady, &why);
        }
        (Steered::Retry, TurnState::Failed) => {}
        (Steered::Retry, _) => {
            return refuse(Code::NotReady, &format!("is {}, and has not failed", word(&state)));
        }
        (Steered::Skip, _) => {
            if let Some(blocker) = too_many(edit.view, host).filter(|_| turn.is_none()) {
                return Err(Problem::new(Code::Overloaded, blocker.reason));
            }
        }
    }
    turns::steer(edit, id, host, steered, wall_ms);
    turns::note_request(edit, id, host, request, wall_ms);
    let (mut count, own) = (rollout.count(), Count::of(host, id, rollout.order));
    count.failed -= own.failed;
    count.failed_and_down -= own.failed_and_down;
    count.failed_canaries -= own.failed_canaries;
    count.waiting += u32::from(steered == Steered::Retry);
    let has_halted = matches!(terms.stop, Some(Stop::TooManyFailures | Stop::CanariesFailed));
    if has_halted && own.failed > 0 && terms.soak_trouble().is_none() {
        terms.stop = terms.is_paused.then_some(Stop::Paused);
        terms.stop = Standing { terms, ..rollout }.stop(count, wall_ms);
    }
    Ok(count)
}

/// For a repeat. A ledger may get back the order that remembers it, and not the turn that it changed.
fn lost_steering<'o>(
    rollout: Standing,
    order: &'o RolloutOrder,
    request: u64,
) -> Option<(&'o str, Steered)> {
    let (name, steered) = match order {
        RolloutOrder::Retry(name) => (name, Steered::Retry),
        RolloutOrder::Skip(name) => (name, Steered::Skip),
        _ => return None,
    };
    let host = rollout.host(name).filter(|host| !host.intent.is_done_in(rollout.id))?;
    let turn = host.intent.turn(rollout.id);
    let lacks_it = |turn: &Turn| match turn.requests.len() {
        // Release 0.6.0 notes none.
        0 => turn.retries == 0 && turn.steered.is_none(),
        count => count < turns::REMEMBERED_REQUESTS && !turn.requests.contains(&request),
    };
    turn.is_none_or(lacks_it).then_some((name, steered))
}

pub fn steer(
    edit: &mut Edit,
    rollout: Standing,
    order: &RolloutOrder,
    request: u64,
    window @ Window { wall_ms, .. }: Window,
) -> Result<()> {
    let (mut terms, mut count) = (rollout.terms.clone(), rollout.count());
    let ended = ending(rollout, count);
    // No cancel is remembered, since its repeat finds the rollout ended.
    let subject = format!("rollout/{}", rollout.id);
    let asked = terms_of(order);
    let receipt = edit.view.receipts.get(hash_with(request, &subject));
    if *order != RolloutOrder::Cancel && (receipt.is_some() || terms.requests.contains(&request)) {
        // An earlier release has noted no terms.
        let is_same = receipt.is_none_or(|first| [0, asked].contains(&first.target));
        if !is_same {
            return Err(reused());
        }
        if let Some(lost) = lost_steering(rollout, order, request).filter(|_| ended.is_none()) {
            count = steer_host(edit, rollout, &mut terms, lost, request, wall_ms)?;
            turns::update_counted(edit, rollout, count, terms, None, wall_ms);
        }
        return Ok(());
    }
    match (order, ended) {
        (RolloutOrder::Cancel, _) if rollout.order.ended.is_some() => return Ok(()),
        (RolloutOrder::Cancel, _) => {
            turns::update(edit, rollout, terms, ended.or(Some(Ending::Cancelled)), wall_ms);
            return Ok(());
        }
        (_, Some(_)) => return Err(Problem::new(Code::TooLate, "the rollout has ended")),
        (RolloutOrder::Pause, None) => {
            (terms.stop, terms.is_paused) = (terms.stop.or(Some(Stop::Paused)), true)
        }
        (RolloutOrder::Retry(name), None) => {
            count = steer_host(edit, rollout, &mut terms, (name, Steered::Retry), request, wall_ms)?
        }
        (RolloutOrder::Skip(name), None) => {
            count = steer_host(edit, rollout, &mut terms, (name, Steered::Skip), request, wall_ms)?
        }
        (RolloutOrder::Resume(resume), None) => {
            limits::resume(&mut terms, resume, wall_ms)?;
            if let Some(keys) = &resume.max_down_per {
                limits::check_labelled(edit.view, rollout.order, keys)?;
                announce_limits(edit, Some(&terms));
            }
            (terms.stop, terms.is_paused) = (None, false);
            if rollout.have_canaries_failed(count) {
                terms.canary.iter_mut().for_each(|canary| canary.trial += 1);
            }
            if count.failed > terms.max_failures {
                let rollout = Standing { terms: &terms, ..rollout };
                let why = why_stopped(rollout, count, Stop::TooManyFailures);
                return Err(Problem::invalid(format!("{why}; raise it, or repair them first")));
            }
        }
    }
    terms.digests.check_new(edit.view, &subject, request, wall_ms)?;
    terms.digests.note(edit, &subject, request, window);
    let receipt = Receipt { target: asked, ..Receipt::default() };
    edit.put(Key::Receipt(hash_with(request, &subject)), &receipt);
    if let Some(old) = push_latest(&mut terms.requests, request, REMEMBERED_REQUESTS) {
        let key = hash_with(old, &subject);
        edit.put(Key::Receipt(key), &edit.view.receipts.get(key).cloned().unwrap_or_default());
    }
    turns::update_counted(edit, rollout, count, terms, None, wall_ms);
    Ok(())
}
