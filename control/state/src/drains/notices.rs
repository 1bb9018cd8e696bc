//! The notices that a host's guests have been given of a drain's moves and shutdowns.
//!
//! Only the ledger has them. If it forgets one, the guest gets another and the wait begins again.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stillpoint_api::{BY_ITSELF, LogEvent, Span};
use stillpoint_handoff::GuestId;
use tokio::time::Instant;

use crate::key::Key;
use crate::records::{DrainId, Life, Stamp};
use crate::store::Edit;
use crate::view::{HostEntry, View};

/// After its wait, a notice is good for this long, or for ten times its length if that is longer.
const GOOD_FOR: Duration = Duration::from_secs(3600);

/// A controller that starts cannot tell how old a record is, so ages are written this often.
const RECORD_AGE_EVERY: Duration = Duration::from_secs(60);

/// Each has an event.
const GIVEN_AT_ONCE: usize = 256;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Notice {
    /// When it was given, on the wall clock. No wait rests on that.
    pub id: Stamp,
    pub drain: DrainId,
    /// It serves for one move.
    pub generation: u64,
    pub length: Duration,
    /// At least, when the record was written.
    pub age: Duration,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_acknowledged: bool,
}

impl Notice {
    fn has_run(&self) -> bool {
        self.is_acknowledged || self.age >= self.length
    }

    fn lapses_at(&self) -> Duration {
        self.length + GOOD_FOR.max(self.length * 10)
    }
}

pub type Record = BTreeMap<GuestId, Notice>;

/// A host's record, and when this controller saw it written.
#[derive(Debug, Default)]
pub struct Notices {
    record: Record,
    seen: Option<Instant>,
    /// How many have yet to run.
    pub running: u32,
}

impl Notices {
    pub(crate) fn new(record: Record, seen: Instant) -> Self {
        let running = record.values().filter(|notice| !notice.has_run()).count() as u32;
        Self { record, seen: Some(seen), running }
    }

    pub fn is_empty(&self) -> bool {
        self.record.is_empty()
    }

    fn unrecorded_age(&self) -> Duration {
        self.seen.map_or(Duration::ZERO, |seen| seen.elapsed())
    }

    pub fn age_of(&self, notice: &Notice) -> Duration {
        notice.age + self.unrecorded_age()
    }

    /// With their ages as of now.
    fn current(&self) -> Record {
        let (mut record, more) = (self.record.clone(), self.unrecorded_age());
        record.values_mut().for_each(|notice| notice.age += more);
        record
    }

    /// How soon the record must be written again.
    pub fn next_change(&self) -> Option<Duration> {
        let left = |notice: &Notice| match notice.has_run() {
            true => notice.lapses_at().saturating_sub(notice.age).min(RECORD_AGE_EVERY * 10),
            false => (notice.length - notice.age).min(RECORD_AGE_EVERY),
        };
        Some(self.record.values().map(left).min()?.saturating_sub(self.unrecorded_age()))
    }
}

impl View {
    /// The notice that counts for the guest's next move, if it has one.
    pub fn notice_of<'v>(&self, host: &'v HostEntry, guest: GuestId) -> Option<&'v Notice> {
        let (notice, wanted) = (host.notices.record.get(&guest)?, self.rules.of(guest).notice?);
        let is_fresh = host.notices.age_of(notice) < notice.lapses_at();
        let is_long_enough = notice.is_acknowledged || notice.length >= wanted.0;
        (is_fresh && is_long_enough && self.is_foreseen(host, guest, notice)).then_some(notice)
    }

    /// Whether what the notice has told of may still happen.
    fn is_foreseen(&self, host: &HostEntry, guest: GuestId, notice: &Notice) -> bool {
        let order =
            self.drains.get(&notice.drain).filter(|it| it.ended.is_none() && !it.is_stopped());
        let is_here = self.guests.get(&guest).is_some_and(|it| {
            it.life == Life::Live && it.host == host.name && it.generation == notice.generation
        });
        let has_stayed = self.rules.of(guest).pinned && host.intent.is_done_in(notice.drain);
        order.is_some() && is_here && !has_stayed
    }

    /// Whether no drain may move the guest or shut it down yet.
    pub fn awaits_notice(&self, host: &HostEntry, guest: GuestId) -> bool {
        self.rules.of(guest).notice.is_some()
            && !self.notice_of(host, guest).is_some_and(Notice::has_run)
            && !self.is_hurried(host)
            && !self.makes_room_in_a_hurry(guest)
    }

    fn makes_room_in_a_hurry(&self, guest: GuestId) -> bool {
        let mut drains = self.steps_of(guest).map(|(host, _)| self.evacuations.plans[host].drain);
        drains.any(|id| self.drains.get(&id).is_some_and(|order| order.is_urgent))
    }

    fn is_hurried(&self, host: &HostEntry) -> bool {
        host.open_drains().any(|(id, _)| self.drains[&id].is_urgent)
    }

    /// The guests that a drain of the host must give notice. One that just blocks it gets none.
    pub fn to_be_told(&self, host: &HostEntry, is_rollout: bool) -> impl Iterator<Item = GuestId> {
        let guests = self.rules.has_notices().then(|| host.guests.iter()).into_iter().flatten();
        guests.map(|(_, id)| *id).filter(move |id| {
            let rules = self.rules.of(*id);
            rules.notice.is_some() && (!rules.pinned || is_rollout && rules.may_stay())
        })
    }

    /// Whether a drain could do nothing on the host until a notice has run.
    pub fn only_awaits_notices(&self, host: &HostEntry) -> bool {
        self.rules.has_notices()
            && host.outbound == 0
            && host.guests.iter().any(|(_, id)| self.awaits_notice(host, *id))
            && host
                .guests
                .iter()
                .all(|(_, id)| self.rules.of(*id).pinned || self.awaits_notice(host, *id))
    }
}

fn event(view: &View, kind: &str, host: &HostEntry, guest: GuestId, notice: &Notice) -> LogEvent {
    let name = view.guests.get(&guest).map_or("", |it| &it.facts.name);
    let event = LogEvent::new(kind).guest(name, guest).host(&host.name);
    event.drain(Some(notice.drain)).subject(notice.id)
}

fn write(edit: &mut Edit, host: &HostEntry, record: &Record) {
    let key = Key::Notices(host.name.clone());
    if record.is_empty() { edit.delete(key) } else { edit.put(key, record) }
}

/// Brings the host's record up to date, and gives notice to those of `wanted` that have none.
pub fn update(
    edit: &mut Edit,
    host: &HostEntry,
    wanted: impl Iterator<Item = (GuestId, DrainId)>,
    wall_ms: u64,
) {
    let (view, mut record) = (edit.view, host.notices.current());
    let mut is_news = host.notices.next_change().is_some_and(|left| left.is_zero());
    let void = |guest: &GuestId, _: &mut Notice| view.notice_of(host, *guest).is_none();
    for (guest, notice) in Vec::from_iter(record.extract_if(.., void).take(GIVEN_AT_ONCE)) {
        let is_untouched = view.guests.get(&guest).is_some_and(|it| {
            it.life == Life::Live && it.generation == notice.generation && !view.is_moving(guest)
        });
        if is_untouched && !host.intent.is_done_in(notice.drain) && !host.intent.is_staying(guest) {
            edit.log(event(view, "notice_withdrawn", host, guest, &notice).by(BY_ITSELF));
        }
        is_news = true;
    }
    let untold = wanted.filter(|(guest, _)| view.notice_of(host, *guest).is_none());
    for (guest, drain) in untold.take(GIVEN_AT_ONCE) {
        let found = view.rules.of(guest).notice.zip(view.guests.get(&guest));
        let Some((Span(length), recorded)) = found else { continue };
        let (id, generation) = (view.next_stamp(wall_ms), recorded.generation);
        let notice =
            Notice { id, drain, generation, length, age: Duration::ZERO, is_acknowledged: false };
        if !view.is_foreseen(host, guest, &notice) || record.contains_key(&guest) {
            continue;
        }
        let action = if view.rules.of(guest).pinned { "shut down" } else { "moved" };
        let detail = match view.is_hurried(host) || view.drains[&drain].is_urgent {
            true => format!("it is to be {action} at once, by an urgent drain"),
            false => format!("it is to be {action}, in {} or later", Span(length)),
        };
        edit.log(event(view, "notice_given", host, guest, &notice).by(BY_ITSELF).detail(&*detail));
        record.insert(guest, notice);
        is_news = true;
    }
    if is_news {
        write(edit, host, &record);
    }
}

/// Ends the wait of the guest's present notice.
pub fn acknowledge(edit: &mut Edit, host: &HostEntry, guest: GuestId) {
    let mut record = host.notices.current();
    if let Some(notice) = record.get_mut(&guest).filter(|notice| !notice.is_acknowledged) {
        notice.is_acknowledged = true;
        edit.log(event(edit.view, "notice_acknowledged", host, guest, notice));
        write(edit, host, &record);
    }
}
