//! The events of turns, and of a rollout's terms.

use stillpoint_api::{BY_ITSELF, LogEvent, Span};

use super::record::{Check, Rollout, Stage, Steered, Turn};
use crate::drains::record::DrainRecord;
use crate::hosts::intent::{Cordon, Intent};
use crate::records::DrainId;
use crate::view::View;

/// Whether the cordon has come or gone with a step of its turn that says so. A check's says nothing,
/// since a host may be refused all night.
pub fn tells_of_cordon(old: &Intent, new: &Intent, cordon: &Cordon) -> bool {
    let [old, new] = [old, new].map(|intent| intent.turn(cordon.drain?));
    let stage = |turn: Option<&Turn>| turn.map(|turn| turn.stage);
    stage(old) != stage(new)
        && (matches!(stage(new), Some(Stage::Emptying | Stage::Done))
            || old.is_some_and(|turn| turn.check.is_some()))
}

pub fn of_turn(old: Option<&Turn>, new: &Turn) -> Option<LogEvent> {
    let step = |turn: &Turn| (turn.stage, turn.check.clone(), turn.steered, turn.retries);
    let event = match (new.stage, &new.check, new.steered) {
        _ if old.map(step) == Some(step(new)) => return None,
        (_, Some(Check::Awaited(_)), _) => return None,
        (_, Some(Check::Refused(why)), _) => LogEvent::new("host_vetoed").detail(&**why),
        (_, _, Some(Steered::Skip)) => LogEvent::new("host_skipped"),
        (_, _, Some(Steered::Retry)) if old?.retries == new.retries => return None,
        (_, _, Some(Steered::Retry)) => LogEvent::new("patch_retried"),
        (Stage::Emptying, ..) => LogEvent::new("host_emptying").by(BY_ITSELF),
        (Stage::Patching, ..) => LogEvent::new("patch_began"),
        (Stage::Returning, ..) => LogEvent::new("patch_reported"),
        (Stage::Done, ..) if new.is_retirement() => return None,
        (Stage::Done, ..) => LogEvent::new("patch_done"),
        (Stage::Failed, ..) => LogEvent::new("patch_failed").detail(new.failure.as_deref()),
    };
    Some(event.drain(Some(new.rollout)))
}

fn limits(terms: &Rollout) -> String {
    let mut parts = vec![format!("max_hosts_down {}", terms.max_hosts_down)];
    parts.push(format!("max_failures {}", terms.max_failures));
    parts.extend(terms.max_emptying.map(|most| format!("max_hosts_at_once {most}")));
    parts.extend(terms.max_down_per.iter().map(|(key, most)| format!("max_down_per {key}={most}")));
    parts.extend(terms.soak.as_ref().map(|soak| format!("soak {}", Span(soak.length))));
    parts.extend(terms.checks.then(|| "checks".into()));
    parts.join(", ")
}

pub fn of_terms(view: &View, id: DrainId, new: &DrainRecord) -> Vec<LogEvent> {
    let old = view.drains.get(&id).and_then(|order| order.rollout.as_ref());
    let Some((old, new)) = old.zip(new.rollout.as_ref()) else { return Vec::new() };
    let mut events = Vec::new();
    if limits(old) != limits(new) {
        events.push(LogEvent::new("rollout_changed").detail(&*limits(new)));
    }
    if let Some((old, new)) = old.soak.as_ref().zip(new.soak.as_ref()) {
        if new.is_over && !old.is_over {
            events.push(LogEvent::new("soak_ended"));
        } else if new.until_ms.is_some() && (old.until_ms, old.length) != (new.until_ms, new.length)
        {
            let idle = format!("no guest could be moved to {}", new.idle.join(", "));
            events
                .push(LogEvent::new("soak_began").detail((!new.idle.is_empty()).then_some(&*idle)));
        }
    }
    events.into_iter().map(|event| event.drain(Some(id))).collect()
}
