//! What a drain may do for a guest that writes too fast for its blackout limit: raise the limit, and
//! then move the guest in one long pause, or shut down. Each goes with its attempt, so no stop can be
//! left behind.

use std::time::Duration;

use stillpoint_api::{IfStuck, LastResort, Rules};
use stillpoint_state::drains::record::DrainRecord;
use stillpoint_state::records::AttemptRecord;

use crate::attempts::UNPREPARED;

/// What the guest's next try may do.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Resort {
    Raise(Duration),
    Pause,
    Restart,
}

impl Resort {
    pub fn kind(self) -> LastResort {
        match self {
            Self::Raise(_) => LastResort::RaisedBlackout,
            Self::Pause => LastResort::Pause,
            Self::Restart => LastResort::Restart,
        }
    }

    /// A pause is bounded only by its move's deadline.
    pub fn max_blackout(self) -> Duration {
        match self {
            Self::Raise(limit) => limit,
            // A guest that is off has no blackout, and must not stay off for a second try.
            Self::Pause | Self::Restart => Duration::MAX,
        }
    }
}

/// The highest limit, and what follows it. A guest's own limit is its owner's last word.
fn allowed(order: &DrainRecord, rules: &Rules) -> (Option<Duration>, IfStuck) {
    let (ceiling, drains) = match rules.max_blackout {
        Some(own) => (order.blackout_ceiling.map(|it| it.min(own.0)), IfStuck::Wait),
        None => (order.blackout_ceiling, order.if_stuck),
    };
    (ceiling, rules.if_stuck.unwrap_or(drains))
}

/// Whether the guest's writes ended the attempt, and no host or link. Only the source's words say so.
fn was_hopeless(record: &AttemptRecord) -> bool {
    record.blame.is_none()
        && record.progress.as_ref().is_none_or(|it| it.link_retries == 0)
        && record.reason.as_ref().is_some_and(|it| it.contains("blackout limit"))
}

/// A source hears of an attempt only once its destination is prepared.
pub fn may_have_restarted(record: &AttemptRecord) -> bool {
    record.terms.as_ref().is_some_and(|it| it.last_resort == Some(LastResort::Restart))
        && !record.reason.as_ref().is_some_and(|it| it.contains(UNPREPARED))
}

/// The limit that the source says would have done.
fn advice(reason: &str) -> Option<Duration> {
    let (_, rest) = reason.split_once("max_blackout of ")?;
    Some(Duration::from_millis(rest.split_once("ms")?.0.parse().ok()?))
}

/// The next step up, if the aborted attempt calls for one and one is left. There are three at most:
/// twice the limit that was advised, the ceiling, and a pause.
pub fn after(record: &AttemptRecord, order: &DrainRecord, rules: &Rules) -> Option<Resort> {
    let terms = record.terms.as_ref().filter(|_| was_hopeless(record))?;
    let (ceiling, if_stuck) = allowed(order, rules);
    match (terms.last_resort, ceiling.filter(|ceiling| *ceiling > terms.max_blackout)) {
        (Some(LastResort::Pause | LastResort::Restart), _) => None,
        (Some(LastResort::RaisedBlackout), Some(ceiling)) => Some(Resort::Raise(ceiling)),
        (None, Some(ceiling)) => {
            let advised = record.reason.as_deref().and_then(advice);
            let limit = advised.map_or(ceiling, |it| it.max(terms.max_blackout).saturating_mul(2));
            Some(Resort::Raise(limit.min(ceiling)))
        }
        (_, None) => match if_stuck {
            IfStuck::Wait => None,
            IfStuck::Pause => Some(Resort::Pause),
            IfStuck::Restart => Some(Resort::Restart),
        },
    }
}

/// The most tries that these steps add.
pub fn most_steps(order: &DrainRecord) -> u32 {
    2 * u32::from(order.blackout_ceiling.is_some()) + u32::from(order.if_stuck != IfStuck::Wait)
}

/// Whether `mover` stops no guest for longer than `other` would.
pub fn is_as_gentle(mover: &DrainRecord, other: &DrainRecord) -> bool {
    other.if_stuck != IfStuck::Wait && mover.if_stuck == other.if_stuck
        || mover.if_stuck == IfStuck::Wait
            && mover.blackout_ceiling <= other.blackout_ceiling.or(other.max_blackout)
}
