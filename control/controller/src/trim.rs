//! Deletes finished records, so that the ledger does not grow night after night.

use std::time::Duration;

use stillpoint_state::alarm::Alarm;
use stillpoint_state::attempts::orders;
use stillpoint_state::carried::{Horizon, raise_floor};
use stillpoint_state::drains::parts;
use stillpoint_state::guests::{deletions, graves};
use stillpoint_state::key::Key;
use stillpoint_state::records::Life;
use stillpoint_state::retention::KEEP_AT_LEAST;
use stillpoint_state::rollouts::record::Stage;
use stillpoint_state::store::Edit;
use stillpoint_state::view::View;
use tokio::time::{Instant, sleep};

use crate::Controller;

/// Hashed to pick the controller that trims.
pub const SUBJECT: &str = "trim";

/// Beyond this many moves of drains, the oldest go early.
const MAX_FINISHED: usize = 100_000;

/// Lets work gather into full transactions.
const REST: Duration = Duration::from_secs(5);

impl Controller {
    pub(crate) async fn trim(&self, alarm: &Alarm) {
        let keep = self.config.keep_finished.max(KEEP_AT_LEAST);
        loop {
            sleep(REST).await;
            if !self.inherits(&self.store.view(), SUBJECT) {
                return;
            }
            let packing = self.pack_events(keep / 2).await.unwrap_or_else(|_| Some(Instant::now()));
            let mut next = None;
            match self
                .store
                .transact_in_batches(|edit| {
                    next = trim(edit, keep, Instant::now()).into_iter().chain(packing).min()
                })
                .await
            {
                Ok(()) if next.is_none() => return,
                Ok(()) => alarm.sleep_until(next.unwrap_or_else(Instant::now)).await,
                Err(_) => {}
            }
        }
    }
}

/// Without this attempt, its source's mark would make an older copy look outdated, which a silent
/// host may have yet to save. Each such attempt is a death of its guest, so they are few.
fn backs_a_last_copy(view: &View, key: &Key) -> bool {
    let Key::Attempt(id) = key else { return false };
    let record = &view.attempts[id];
    let guest = view.guests.get(&record.attempt.guest.id);
    record.decision.is_fruitless() && guest.is_some_and(|it| it.life == Life::Lost)
}

/// A controller that starts later learns from this attempt that its drain has had its one restart.
fn has_spent_a_restart(view: &View, key: &Key) -> bool {
    let Key::Attempt(id) = key else { return false };
    let record = &view.attempts[id];
    let drain = record.drain().and_then(|id| view.drains.get(&id));
    crate::drains::last_resort::may_have_restarted(record)
        && drain.is_some_and(|it| it.ended.is_none())
}

/// Returns when the next record is due, if any is left.
pub fn trim(edit: &mut Edit, keep: Duration, now: Instant) -> Option<Instant> {
    let view = edit.view;
    let due =
        |seen: Instant, is_surplus: bool| seen + if is_surplus { KEEP_AT_LEAST } else { keep };
    stillpoint_state::events::trim(edit);
    orders::trim(edit, keep);
    let (mut next, of_graves) = graves::trim(edit, keep, now);
    let latest_round = deletions::trim(edit).max(of_graves);
    Horizon::advance(edit, latest_round);

    let (of_parts, mut trimmed) = parts::trim(edit, keep, now);
    next = next.into_iter().chain(of_parts).min();
    for (id, drain) in view.ended_drains() {
        let due = drain.written + keep;
        if due > now || edit.is_full() {
            next = Some(next.map_or(due, |next: Instant| next.min(due)));
            break;
        }
        // Its runner has yet to say how a patch went, or an operator how a repair did.
        let is_out = |name: &String| {
            let intent = &view.hosts[name].intent;
            let is_down = intent.cordon_for_turn(id).is_some() && !intent.retired;
            intent
                .turn(id)
                .is_some_and(|it| it.is_handed_out() || it.stage == Stage::Failed && is_down)
        };
        if drain.hosts.iter().any(is_out) {
            next = Some(now + REST);
            continue;
        }
        edit.forget_seats(id);
        if edit.is_full() {
            break;
        }
        trimmed = trimmed.max(drain.version);
        edit.delete(Key::Drain(id));
        edit.delete(Key::Turns(id));
        edit.delete(Key::Obstacles(id));
    }
    raise_floor(edit, trimmed);

    for (seen, request) in view.receipts.by_age() {
        if seen + keep > now || edit.is_full() {
            next = Some(next.map_or(seen + keep, |next| next.min(seen + keep)));
            break;
        }
        edit.delete(Key::Receipt(request));
    }

    for (index, ((revision, key), seen)) in view.finished_in_drains.iter().enumerate() {
        let due = due(*seen, view.finished_in_drains.len() - index > MAX_FINISHED);
        if due > now || edit.is_full() {
            next = Some(next.map_or(due, |next| due.min(next)));
            break;
        }
        if backs_a_last_copy(view, key)
            || has_spent_a_restart(view, key)
            || view.awaits_packing(*revision, key)
        {
            next = Some(now + REST);
            continue;
        }
        edit.delete(key.clone());
    }

    for ((revision, key), seen) in &view.finished {
        let due = *seen + keep;
        if due > now || edit.is_full() {
            return Some(next.map_or(due, |next| due.min(next)));
        }
        if backs_a_last_copy(view, key) || view.awaits_packing(*revision, key) {
            next = Some(now + REST);
            continue;
        }
        if let Key::Guest(id) = key {
            for (bucket, hashes) in view.used_names.buckets_of(&view.guests[id].facts) {
                edit.put(Key::UsedNames(bucket), hashes);
            }
        }
        edit.delete(key.clone());
    }
    next
}
