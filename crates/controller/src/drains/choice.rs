//! What one draining host should send next.

use std::collections::BTreeMap;
use std::time::Duration;

use stillpoint_api::{Size, default_deadline};
use stillpoint_handoff::GuestId;
use tokio::time::Instant;

use super::outlook::Outlook;
use super::setbacks::Setbacks;
use super::stuck;
use crate::Limits;
use crate::attempts::is_movable;
use crate::placement::{Place, Wish, has_to_itself};
use crate::records::{AttemptRecord, DrainId, DrainRecord, GuestRecord};
use crate::view::{HostEntry, View};

/// Attempts kept recorded for each source: one that copies, and two that are ready for their turn,
/// since a small guest crosses faster than the next is prepared.
pub const DEPTH: u32 = 3;

/// A guest may take this many times its memory to send, when it is asked whether a queue fits.
const COPY_FACTOR: f64 = 2.0;

/// Assumed of a link without a limit, for the same question.
const UNLIMITED_BYTES_S: u64 = 1 << 30;

/// On a link under 1 Gb/s, a copy that takes this long has one other queued behind it, and none
/// unless the source's last handoff was quick. A source that is short of CPU then asks for more only
/// as fast as it and the controllers get through their work, which slows the drain and no guest.
const SLOW_BYTES_S: u64 = 125_000_000;
const LONG_COPY: Duration = Duration::from_millis(250);

pub enum Choice<'v> {
    Move {
        guest: &'v GuestRecord,
        to: &'v HostEntry,
    },
    /// It has as many attempts as it should. The end of one is the time to look again.
    Full,
    /// A destination will be free shortly.
    Busy,
    /// None of its guests can be started now.
    Idle {
        blockers: BTreeMap<GuestId, String>,
        retry_at: Option<Instant>,
    },
}

pub struct Chooser<'a> {
    pub view: &'a View,
    pub outlook: &'a Outlook,
    pub setbacks: &'a Setbacks,
    pub limits: Limits,
    pub is_claimed: &'a dyn Fn(&str) -> bool,
    pub is_kept: &'a dyn Fn(&str) -> bool,
    pub now: Instant,
    pub dice: u64,
}

impl<'a> Chooser<'a> {
    /// Largest guest first: it has the fewest holes to choose from, and the small ones at the end
    /// leave the least time in which the wire waits for a last handoff.
    pub fn choose(&self, drain: DrainId, source: &'a HostEntry) -> Choice<'a> {
        let (view, order) = (self.view, &self.view.drains[&drain].record);
        let has_link = |record: &AttemptRecord| {
            record.is_undecided() && self.setbacks.goes_alone(view, record.attempt.guest.id)
        };
        if source.outbound >= self.depth(drain, order)
            || view.attempts_of(source).any(|record| has_link(record))
        {
            return Choice::Full;
        }
        let mut retry_at = self.setbacks.rests_until(&source.name, self.now);
        let is_resting = retry_at.is_some();
        let (mut blockers, mut is_busy) = (BTreeMap::new(), false);
        let (has_plan, mut on_shared_link) = (!self.outlook.plan.fits.is_empty(), None);
        for guest in source.guests.iter().rev().map(|(_, id)| &view.guests[id].record) {
            let (id, bytes) = (guest.facts.id, guest.facts.memory_bytes);
            let setback = self.setbacks.of(view, id);
            blockers.extend(
                setback.and_then(|setback| setback.blocker(self.now)).map(|reason| (id, reason)),
            );
            if let Some(due) = setback.map(|setback| setback.retry_at).filter(|due| *due > self.now)
            {
                retry_at = Some(retry_at.map_or(due, |other| other.min(due)));
                continue;
            }
            if !is_movable(view, guest) {
                let stuck = stuck::of_guest(view, source, id, self.now);
                blockers.extend(stuck.map(|reason| (id, reason)));
                continue;
            }
            if is_resting {
                continue;
            }
            match self.place(drain, source, guest) {
                Place::At(_) if source.outbound > 0 && self.setbacks.goes_alone(view, id) => {
                    return Choice::Full;
                }
                Place::At(_) if !self.queue_fits(order, source, bytes) => return Choice::Full,
                Place::At(to) if !has_plan || has_to_itself(view, source, to) => {
                    return Choice::Move { guest, to };
                }
                // With a plan, a smaller guest has other places, and cannot take this one's.
                Place::At(to) => {
                    on_shared_link = on_shared_link.or(Some(Choice::Move { guest, to }))
                }
                Place::Busy if !has_plan => return Choice::Busy,
                Place::Busy => is_busy = true,
                Place::NoRoom => {
                    blockers.insert(id, no_room(bytes, order));
                }
            }
        }
        match on_shared_link {
            Some(choice) if source.outbound == 0 || order.per_host.is_some() => choice,
            None if !is_busy => Choice::Idle { blockers, retry_at },
            _ => Choice::Busy,
        }
    }

    fn depth(&self, drain: DrainId, order: &DrainRecord) -> u32 {
        // When seats are few, each should go to a link that is idle, not to a queue.
        let sources = self.outlook.drains.get(&drain).map_or(1, |prospects| prospects.sources);
        let sources = sources.min(order.max_hosts_at_once.unwrap_or(u32::MAX)).max(1);
        let seats = order.max_in_flight.unwrap_or(u32::MAX).min(self.limits.fleet);
        order.per_host.unwrap_or(DEPTH.min(seats.div_ceil(sources))).min(self.limits.per_source)
    }

    /// Whether to queue another attempt. Its deadline runs from its recording, so it must not wait too
    /// long for its turn.
    fn queue_fits(&self, order: &DrainRecord, source: &HostEntry, bytes: u64) -> bool {
        let undecided = self.view.attempts_of(source).filter(|record| record.is_undecided());
        let ahead: u64 = undecided.map(|record| record.attempt.guest.memory_bytes).sum();
        let rate = source.link_bytes_s().unwrap_or(UNLIMITED_BYTES_S).max(1);
        let needed = (ahead + bytes) as f64 * COPY_FACTOR / rate as f64;
        let deadline: Duration = order.deadline.unwrap_or_else(|| default_deadline(bytes));
        let is_long = rate < SLOW_BYTES_S && ahead as f64 / rate as f64 >= LONG_COPY.as_secs_f64();
        let has_place = !is_long || source.outbound == 1 && source.hands_over_quickly;
        ahead == 0 || order.per_host.is_some() || has_place && needed <= deadline.as_secs_f64()
    }

    fn place(&self, drain: DrainId, source: &'a HostEntry, guest: &GuestRecord) -> Place<'a> {
        let (view, order) = (self.view, &self.view.drains[&drain].record);
        let tried =
            self.setbacks.of(view, guest.facts.id).map_or(&[][..], |setback| &setback.tried);
        let is_shunned = |name: &str| {
            tried.iter().any(|other| other == name)
                || self.setbacks.rests_until(name, self.now).is_some()
        };
        let preferred =
            self.outlook.drains.get(&drain).map_or(&[][..], |prospects| &prospects.preferred);
        let max_inbound = order.per_destination.unwrap_or(order.per_host.unwrap_or(DEPTH));
        let wish = Wish::new(guest.facts.memory_bytes, self.dice)
            .leaving(source, max_inbound.min(self.limits.per_destination))
            .choosing(preferred, &order.avoid)
            .shunning(&is_shunned)
            .beside(self.is_claimed)
            .at_home(self.is_kept);
        let plan = &self.outlook.plan;
        match plan.fits.get(&guest.facts.id) {
            Some(false) => Place::NoRoom,
            Some(true) => {
                // Without places, the host has changed drains since the plan was made.
                let places = plan
                    .places
                    .get(&(drain, guest.facts.memory_bytes))
                    .map_or(&[][..], Vec::as_slice);
                match wish.place_among(view, places) {
                    Place::NoRoom if places.iter().any(|name| is_shunned(name)) => wish.place(view),
                    // The plan is out of date, and is about to be made again.
                    Place::NoRoom => Place::Busy,
                    place => place,
                }
            }
            None => wish.place(view),
        }
    }
}

pub fn no_room(bytes: u64, order: &DrainRecord) -> String {
    let allowed = if order.avoid.is_empty() { "" } else { " and is not avoided" };
    format!("no room: no host that takes guests{allowed} has {} to spare", Size(bytes))
}
