//! The model of run state: a guest is stopped exactly while some stop is in force, and a stop ends
//! only by a command that names it or, for a pause, when its time to live is over.
//!
//! It is built from commands and replies alone. A lost reply makes a stop's ends uncertain, so each
//! has the epochs at which it is surely in force, and the wider ones at which it may be.

use std::collections::{BTreeSet, HashMap};
use std::ops::{Range, RangeInclusive};

use super::cover::Cover;
use super::order::Timeline;
use super::requests::{Fate, HOLD_LAPSED, Request};
use super::{NEVER, Record};
use crate::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Pause,
    Suspension,
    Snapshot,
}

pub struct Stop {
    pub kind: Kind,
    /// `None` if nobody was told.
    pub stamp: Option<Epoch>,
    /// No delivery of its request can have acted before this epoch.
    maybe_from: Epoch,
    /// The first epoch at which it may be over.
    pub sure_until: Epoch,
    /// The first epoch at which it is surely over.
    pub gone_by: Epoch,
    /// The times at which it is surely in force.
    sure_times: Range<Nanos>,
    /// The first time at which it may have lapsed.
    pub lapses_from: Nanos,
    /// When the resume was sent that ended it, if the guest had died under it.
    pub broken_from: Nanos,
    /// How many resumes or wakes of it were accepted.
    pub releases: u32,
}

impl Stop {
    pub fn sure(&self) -> Range<Epoch> {
        self.stamp.map_or(0..0, |stamp| stamp..self.sure_until)
    }

    pub fn possible(&self) -> Range<Epoch> {
        self.maybe_from..self.gone_by
    }

    /// The promise that it falls under.
    pub fn promise(&self) -> Promise {
        if self.kind == Kind::Suspension { Promise::P4 } else { Promise::P1 }
    }

    fn asked(kind: Kind, request: &Request, timeline: &Timeline) -> Self {
        let sure_from = request.stamp().map_or(NEVER, |_| request.during.returned());
        let maybe_from = timeline.next_after(request.during.sent());
        Self::new(kind, request.stamp(), maybe_from, sure_from)
    }

    fn new(kind: Kind, stamp: Option<Epoch>, maybe_from: Epoch, sure_from: Nanos) -> Self {
        Self {
            kind,
            stamp,
            maybe_from,
            sure_until: NEVER,
            gone_by: NEVER,
            // Equal times count as overlapping.
            sure_times: sure_from.saturating_add(1)..NEVER,
            lapses_from: NEVER,
            broken_from: NEVER,
            releases: 0,
        }
    }

    fn may_end(&mut self, time: Nanos, epoch: Epoch) {
        self.sure_times.end = self.sure_times.end.min(time);
        self.sure_until = self.sure_until.min(epoch);
    }

    /// Takes account of a resume, cancel or wake that names this stop.
    fn release(&mut self, record: &Record, request: &Request, timeline: &Timeline) {
        let During(sent, returned) = request.during;
        let by_epoch = !matches!(request.command, Command::CancelPause { .. });
        match request.fate {
            Fate::Granted(Reply::Released { epoch, .. }) => {
                let made = epoch.filter(|_| by_epoch);
                self.may_end(sent, made.unwrap_or_else(|| timeline.next_after(sent)));
                self.gone_by = self.gone_by.min(epoch.unwrap_or(timeline.ceiling(returned)));
                self.releases += u32::from(by_epoch);
            }
            Fate::Unknown => self.may_end(sent, timeline.next_after(sent)),
            Fate::Denied(HOLD_LAPSED) => {
                self.gone_by = self.gone_by.min(timeline.ceiling(returned));
                if self.kind == Kind::Pause
                    && self.stamp.is_some_and(|it| record.has_restarted_within(it, self.gone_by))
                {
                    self.broken_from = self.broken_from.min(sent);
                    self.may_end(sent, timeline.next_after(sent));
                }
            }
            _ => {}
        }
    }

    /// `terms` are the pause and its renewals. Any of them may be the one in force, unless a
    /// granted one was sent after it had returned.
    fn lapse(&mut self, terms: &[&Request], timeline: &Timeline) {
        let granted = |request: &Request| matches!(request.fate, Fate::Granted(_));
        let newest = terms.iter().filter(|it| granted(it)).map(|it| it.during.sent()).max();
        let in_force = terms.iter().filter(|it| {
            !granted(it) || newest.is_none_or(|newest| it.during.returned() >= newest)
        });
        let ends = in_force.filter_map(|request| match request.command {
            Command::Pause { ttl } | Command::Renew { ttl, .. } => {
                Some(request.during.sent().saturating_add((*ttl)?))
            }
            _ => None,
        });
        self.lapses_from = ends.min().unwrap_or(NEVER);
        // A hold that was resumed did not lapse.
        if self.lapses_from != NEVER && self.releases == 0 {
            self.may_end(self.lapses_from, timeline.next_after(self.lapses_from));
        }
    }
}

#[derive(Default)]
struct Stops<'a> {
    all: Vec<Stop>,
    by_stamp: HashMap<Epoch, usize>,
    pauses_by_request: HashMap<&'a str, usize>,
}

impl<'a> Stops<'a> {
    fn add(&mut self, stop: Stop, request: Option<&'a str>) {
        let index = self.all.len();
        self.by_stamp.extend(stop.stamp.map(|stamp| (stamp, index)));
        self.pauses_by_request
            .extend(request.filter(|_| stop.kind == Kind::Pause).map(|id| (id, index)));
        self.all.push(stop);
    }

    fn add_first(&mut self, look: &'a Look) {
        let first = |kind, stamp| Stop::new(kind, Some(stamp), stamp, look.during.returned());
        for hold in look.holds.iter().filter(|hold| hold.kind == HoldKind::Pause) {
            self.add(first(Kind::Pause, hold.epoch), hold.request.as_deref());
        }
        if let Some(stamp) = look.suspended_at {
            self.add(first(Kind::Suspension, stamp), None);
        }
    }

    /// A restart that cannot tell whether the guest was stopped holds it, for no request.
    fn add_doubts(&mut self, record: &Record) {
        for look in record.looks.iter().filter(|_| record.may_restart) {
            for hold in look.holds.iter().filter(|hold| record.is_doubt(hold)) {
                if !self.by_stamp.contains_key(&hold.epoch) {
                    let seen = look.during.returned();
                    self.add(Stop::new(Kind::Pause, Some(hold.epoch), hold.epoch, seen), None);
                }
            }
        }
    }

    fn add_asked(&mut self, request: &Request<'a>, timeline: &Timeline) {
        let stop = match request.command {
            Command::Pause { .. } if request.may_have_acted() => {
                Stop::asked(Kind::Pause, request, timeline)
            }
            Command::Suspend if request.may_have_acted() => {
                Stop::asked(Kind::Suspension, request, timeline)
            }
            // These held the guest for a while at most, even if they failed in the end.
            Command::Snapshot => Self::brief(Kind::Snapshot, request, timeline),
            Command::Pause { .. } if request.told_lapsed().is_some() => {
                Self::brief(Kind::Pause, request, timeline)
            }
            _ => return,
        };
        self.add(stop, Some(request.id));
    }

    fn brief(kind: Kind, request: &Request, timeline: &Timeline) -> Stop {
        let mut stop = Stop::asked(kind, request, timeline);
        stop.may_end(0, request.stamp().unwrap_or(0).saturating_add(1));
        if request.fate != Fate::Unknown {
            stop.gone_by = timeline.ceiling(request.during.returned());
        }
        stop
    }

    /// A suspension that was seen or woken, but not granted, is the work of a suspend whose reply
    /// was lost. Each such suspend explains one.
    fn adopt_suspensions(&mut self, record: &Record, requests: &[Request]) {
        let woken = requests.iter().filter_map(|request| match (request.command, request.fate) {
            (Command::Wake { epoch }, Fate::Granted(_)) => Some(*epoch),
            _ => None,
        });
        let mut stamps: BTreeSet<Epoch> =
            record.looks.iter().filter_map(|look| look.suspended_at).chain(woken).collect();
        stamps.retain(|stamp| !self.by_stamp.contains_key(stamp));
        for (index, stop) in self.all.iter_mut().enumerate() {
            if stop.kind == Kind::Suspension
                && stop.stamp.is_none()
                && let Some(stamp) = stamps.extract_if(stop.maybe_from.., |_| true).next()
            {
                stop.stamp = Some(stamp);
                self.by_stamp.insert(stamp, index);
            }
        }
    }

    /// The stop that a command is about, if it is of the kind that the command can touch.
    fn named_by(&self, request: &Request) -> Option<usize> {
        let (index, kind) = match request.command {
            Command::Pause { .. } => (self.pauses_by_request.get(request.id), Kind::Pause),
            Command::CancelPause { request } => {
                (self.pauses_by_request.get(&**request), Kind::Pause)
            }
            Command::Resume { epoch } | Command::Renew { epoch, .. } => {
                (self.by_stamp.get(epoch), Kind::Pause)
            }
            Command::Wake { epoch } => (self.by_stamp.get(epoch), Kind::Suspension),
            _ => return None,
        };
        index.copied().filter(|index| self.all[*index].kind == kind)
    }

    fn end(&mut self, record: &Record, requests: &[Request], timeline: &Timeline) {
        let mut terms = Vec::new();
        for request in requests {
            let Some(index) = self.named_by(request) else { continue };
            match request.command {
                Command::Pause { .. } => terms.push((index, request)),
                // A repeat of a renewal that did act is told if the hold has lapsed since.
                Command::Renew { .. }
                    if request.may_have_acted() || request.told_lapsed().is_some() =>
                {
                    terms.push((index, request))
                }
                Command::Renew { .. } => {}
                _ => self.all[index].release(record, request, timeline),
            }
        }
        terms.sort_by_key(|(index, _)| *index);
        for of_one in terms.chunk_by(|a, b| a.0 == b.0) {
            let requests: Vec<_> = of_one.iter().map(|(_, request)| *request).collect();
            self.all[of_one[0].0].lapse(&requests, timeline);
        }
    }
}

pub struct Model<'a> {
    stops: Stops<'a>,
    pub surely_stopped: Cover,
    pub surely_stopped_times: Cover,
    surely_suspended: Cover,
    maybe_suspended: Cover,
    maybe_held: Cover,
    /// Where a pause may hold a stamp that its caller was never told.
    maybe_held_untold: Cover,
}

impl<'a> Model<'a> {
    pub fn new(record: &Record<'a>, requests: &[Request<'a>], timeline: &Timeline) -> Self {
        let mut stops = Stops::default();
        if let Some(look) = record.created {
            stops.add_first(look);
        }
        requests.iter().for_each(|request| stops.add_asked(request, timeline));
        stops.add_doubts(record);
        stops.adopt_suspensions(record, requests);
        stops.end(record, requests, timeline);

        let all = || stops.all.iter();
        let suspensions = || all().filter(|stop| stop.kind == Kind::Suspension);
        let holds = || all().filter(|stop| stop.kind != Kind::Suspension);
        let pauses = all().filter(|stop| stop.kind == Kind::Pause);
        Self {
            surely_stopped: all().map(Stop::sure).collect(),
            surely_stopped_times: all().map(|stop| stop.sure_times.clone()).collect(),
            surely_suspended: suspensions().map(Stop::sure).collect(),
            maybe_suspended: suspensions().map(Stop::possible).collect(),
            maybe_held: holds().map(Stop::possible).collect(),
            maybe_held_untold: pauses
                .map(|stop| stop.maybe_from..stop.stamp.unwrap_or(stop.gone_by))
                .collect(),
            stops,
        }
    }

    pub fn stops(&self, kind: Kind) -> impl Iterator<Item = &Stop> {
        self.stops.all.iter().filter(move |stop| stop.kind == kind)
    }

    pub fn stamped(&self, stamp: Epoch) -> Option<&Stop> {
        self.stops.by_stamp.get(&stamp).map(|index| &self.stops.all[*index])
    }

    pub fn pause_of(&self, request: &str) -> Option<&Stop> {
        self.stops.pauses_by_request.get(request).map(|index| &self.stops.all[*index])
    }

    pub fn named_by(&self, request: &Request) -> Option<&Stop> {
        self.stops.named_by(request).map(|index| &self.stops.all[index])
    }

    /// Whether a delivery whose reply was lost can have taken a hold with this stamp.
    pub fn allows_untold_pause(&self, stamp: Epoch) -> bool {
        self.stamped(stamp).is_none() && self.maybe_held_untold.touches(&(stamp..=stamp))
    }

    /// Whether the guest can have been in `state` at one of `epochs`.
    pub fn allows(&self, state: RunState, epochs: &RangeInclusive<Epoch>) -> bool {
        match state {
            RunState::Running => !self.surely_stopped.covers(epochs),
            RunState::Paused => {
                self.maybe_held.touches(epochs) && !self.surely_suspended.covers(epochs)
            }
            RunState::Suspended => self.maybe_suspended.touches(epochs),
            // No caller can cause it, and no recorded guest is meant to stop itself.
            RunState::Stopped => false,
        }
    }
}
