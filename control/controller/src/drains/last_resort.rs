//! What a drain may do for a guest that writes too fast for its blackout limit: raise the limit, and
//! then move the guest in one long pause, or shut down. Each goes with its attempt, so no stop can be
//! left behind.

use std::time::Duration;

use stillpoint_api::{DEFAULT_MAX_BLACKOUT, IfStuck, LastResort, Progress};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::Shortfall;
use stillpoint_state::drains::record::DrainRecord;
use stillpoint_state::records::{AttemptRecord, DrainId};
use stillpoint_state::view::{HostEntry, View};

use crate::attempts::UNPREPARED;

/// So many aborts in a row are no passing stall.
const PERSISTENT: u32 = 3;

/// A slower copy, on a link that allows much more, is held up by something else than its guest.
const FLOWING_BYTES_S: u64 = 1 << 20;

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
            // A guest that is off must not stay so for a second try. If it runs, its source aborts.
            Self::Pause | Self::Restart => Duration::MAX,
        }
    }
}

/// What a guest's aborts have shown. The resort is chosen from it anew for each try.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Evidence {
    /// The highest limit that has proved too low, and the one that its source advised.
    too_low: Option<(Duration, Option<Duration>)>,
    was_raised: bool,
    /// The guest's own writes were the cause.
    justifies_restart: bool,
    /// The latest aborts in a row that had a shortfall.
    shortfalls: u32,
}

impl Evidence {
    /// Call it once for each aborted attempt, when its source has had its say.
    pub fn add(&mut self, view: &View, record: &AttemptRecord) {
        let (Some(terms), Some(shortfall)) = (&record.terms, shortfall(view, record)) else {
            self.shortfalls = 0;
            return;
        };
        if matches!(terms.last_resort, Some(LastResort::Pause | LastResort::Restart)) {
            return;
        }
        self.shortfalls += 1;
        let persists = self.shortfalls >= PERSISTENT;
        let (advised, justifies_restart) = match shortfall {
            Shortfall::Writes(needed) => (Some(needed), true),
            Shortfall::Deadline => (None, true),
            Shortfall::Distance(needed) => (Some(needed), false),
            Shortfall::Overrun if persists || terms.last_resort.is_some() => (None, false),
            Shortfall::Overrun => return,
        };
        // A limit is cut to its move's deadline, and no ceiling gives more.
        let is_utmost = terms.max_blackout >= terms.deadline;
        let limit = if is_utmost { Duration::MAX } else { terms.max_blackout };
        self.justifies_restart &= self.too_low.is_some_and(|(earlier, _)| earlier == limit);
        self.too_low = Some((limit, advised));
        self.was_raised = terms.last_resort.is_some();
        self.justifies_restart |= justifies_restart;
    }

    pub fn is_stuck(&self) -> bool {
        self.too_low.is_some()
    }

    /// There are three steps at most: twice the limit that was
    /// advised, the ceiling, and a pause or a restart.
    pub fn resort(
        &self,
        view: &View,
        (drain, guest): (DrainId, GuestId),
        was_restarted: bool,
    ) -> Option<Resort> {
        let (limit, advised) = self.too_low?;
        let from = &view.hosts[&view.guests.get(&guest)?.host];
        let (ceiling, if_stuck) = allowed(view, drain, guest, from);
        if let Some(ceiling) = ceiling.filter(|ceiling| *ceiling > limit) {
            let advised = advised.filter(|_| !self.was_raised);
            let raised = advised.map_or(ceiling, |it| it.max(limit).saturating_mul(2));
            return Some(Resort::Raise(raised.min(ceiling)));
        }
        match if_stuck {
            IfStuck::Pause => Some(Resort::Pause),
            IfStuck::Restart if self.justifies_restart && !was_restarted => Some(Resort::Restart),
            _ => ceiling.filter(|_| self.was_raised).map(Resort::Raise),
        }
    }

    /// Why a guest that is stuck does not get the restart that it is allowed.
    pub fn obstacle(
        &self,
        view: &View,
        (drain, guest): (DrainId, GuestId),
        was_restarted: bool,
    ) -> Option<String> {
        let from = &view.hosts[&view.guests.get(&guest)?.host];
        if was_restarted {
            Some("it has had the one restart that a drain or rollout tries".into())
        } else if !self.is_stuck() || allowed(view, drain, guest, from).1 != IfStuck::Restart {
            None
        } else if !self.justifies_restart {
            Some("only a guest that writes too fast is restarted, so raise its limit".into())
        } else {
            None
        }
    }
}

/// The highest limit, and what follows it. A guest's own limit is its owner's last word, and one
/// that only makes room gets nothing from the drain.
fn allowed(
    view: &View,
    drain: DrainId,
    guest: GuestId,
    from: &HostEntry,
) -> (Option<Duration>, IfStuck) {
    let (order, rules) = (&view.drains[&drain], view.rules.of(guest));
    let (ceiling, drains) = match rules.max_blackout {
        _ if !order.is_rebalance && !from.is_drained_by(drain) => (None, IfStuck::Wait),
        Some(own) => (order.blackout_ceiling.map(|it| it.min(own.0)), IfStuck::Wait),
        None => (order.blackout_ceiling, order.if_stuck),
    };
    (ceiling, rules.if_stuck.unwrap_or(drains))
}

/// None if a host or a link ended the attempt.
fn shortfall(view: &View, record: &AttemptRecord) -> Option<Shortfall> {
    let (from, to) = (view.hosts.get(&record.ticket().from)?, view.hosts.get(&record.ticket().to)?);
    let shortfall = record.shortfall?;
    let progress = record.progress.as_ref();
    let least = view.path_bytes_s(from, to).map_or(u64::MAX, |it| it / 16).min(FLOWING_BYTES_S);
    let outwrites =
        |it: &Progress| it.rate_bytes_s >= least && it.dirty_bytes_s >= it.rate_bytes_s / 2;
    let is_guests = record.blame.is_none()
        && progress.is_none_or(|it| it.link_retries == 0)
        && (shortfall != Shortfall::Deadline || progress.is_some_and(outwrites));
    is_guests.then_some(shortfall)
}

/// A source hears of an attempt only once its destination is prepared.
pub fn may_have_restarted(record: &AttemptRecord) -> bool {
    record.terms.as_ref().is_some_and(|it| it.last_resort == Some(LastResort::Restart))
        && !record.reason.as_ref().is_some_and(|it| it.contains(UNPREPARED))
}

/// Whether `mover` stops no guest for longer than `other` would.
pub fn is_as_gentle(mover: &DrainRecord, other: &DrainRecord) -> bool {
    let highest = other.blackout_ceiling.or(other.max_blackout).or(Some(DEFAULT_MAX_BLACKOUT));
    (mover.if_stuck == IfStuck::Wait || mover.if_stuck == other.if_stuck)
        && (mover.if_stuck == IfStuck::Pause || mover.blackout_ceiling <= highest)
}
