//! Starts the attempts of evacuations, for the hosts that this controller keeps.
//!
//! It looks at a source only when something about that source has changed, or a wait has ended.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_handoff::{AttemptId, GuestId};
use stillpoint_protocol::spawn;
use stillpoint_state::alarm::Alarm;
use stillpoint_state::key::{Key, Pool, Seat};
use stillpoint_state::records::{DrainId, Status};
use stillpoint_state::store::{Begun, Edit, Pending};
use stillpoint_state::view::{HostEntry, View};
use tokio::time::{Instant, sleep, sleep_until};

use super::choice::{Choice, Chooser, Hindrances};
use super::outlook::Outlook;
use super::planner;
use super::precedence::{Precedence, Rank};
use super::queue::Queue;
use super::stagger::Stagger;
use super::usher::{Ration, Usher};
use crate::Controller;

/// When a source whose destinations were busy, or that was blocked, is looked at again anyway.
const BUSY_RETRY: Duration = Duration::from_millis(250);
const BLOCKED_RETRY: Duration = Duration::from_secs(1);

/// The same for one that has all its attempts. They may never end.
const FULL_RETRY: Duration = Duration::from_secs(5);

/// Blockers are published only if they last this long. Room is often freed a moment later.
const DEBOUNCE: Duration = Duration::from_millis(500);

/// Between two moves while handshakes are backed up, since each move would add to them.
const BACKLOG_REST: Duration = Duration::from_millis(50);

/// How many waiting sources are offered a destination that has become free.
const OFFERS: usize = 16;

struct Recording {
    id: AttemptId,
    drain: DrainId,
    seats: Vec<Seat>,
}

#[derive(Default)]
struct News {
    sources: BTreeSet<String>,
    /// Verdicts, and writes that ended: each may have freed a seat or a destination.
    vacancies: usize,
    /// For each write that ended, the attempt that it was to record, and whether it was made.
    writes_ended: Vec<(Option<Recording>, Option<bool>)>,
    new_orders: bool,
}

/// How the rest of the controller reaches the mover.
#[derive(Default)]
pub struct Mailbox {
    news: Mutex<News>,
    alarm: Alarm,
}

impl Mailbox {
    fn post(&self, write: impl FnOnce(&mut News)) {
        write(&mut self.news.lock());
        self.alarm.ring();
    }

    pub fn note_source(&self, name: &str) {
        self.post(|news| news.sources.extend([name.to_owned()]));
    }

    pub fn note_verdict(&self) {
        self.post(|news| news.vacancies += 1);
    }

    pub fn note_new_orders(&self) {
        self.post(|news| news.new_orders = true);
    }
}

/// What came of looking at a source.
enum Next {
    /// It will be heard of when there is a reason.
    Nothing,
    /// The same, and the edit records an attempt.
    Moved(Recording),
    NoSeatBefore(Instant),
    Busy,
    LookAt(Instant),
}

#[derive(Default)]
struct Mover {
    /// Sources to look at. None is for hosts that have left
    /// their drain and still show blockers.
    queues: BTreeMap<Option<DrainId>, Queue<Rank>>,
    /// Those that wait for a link or a destination, by when they began to.
    busy: Queue<Instant>,
    timers: Queue<Instant>,
    blocked_since: BTreeMap<String, Instant>,
    /// The sources that were at a standstill when they were last looked at.
    still_since: BTreeMap<String, Instant>,
    usher: Usher,
    outlook: Outlook,
    stagger: Stagger,
    precedence: Precedence,
    /// The drains that had no seat, and until when their sources need no look unless one is free.
    seatless: BTreeMap<DrainId, Instant>,
    max_writes: usize,
    /// For each write under way, the drain whose attempt it records, if any.
    writes: Vec<Option<DrainId>>,
}

impl Controller {
    pub(crate) async fn move_guests(self: Arc<Self>) {
        let mut mover = Mover { usher: Usher::new(self.boot), ..Mover::default() };
        loop {
            let is_behind = self.backlog.is_long();
            if is_behind {
                self.store.halve_room_for_moves();
                sleep(BACKLOG_REST).await;
            }
            mover.max_writes = if is_behind { 1 } else { self.store.room_for_moves() };
            mover.read_news(&self);
            mover.open_blocks(&self);
            let mut has_more = false;
            for drain in mover.queues.keys().copied().collect::<Vec<_>>() {
                has_more |= mover.serve(&self, drain);
            }
            if has_more {
                tokio::task::yield_now().await;
                continue;
            }
            let due = mover.timers.first();
            tokio::select! {
                biased;
                () = self.store.released.wait(), if mover.busy.first().is_some() => {
                    self.mover.news.lock().vacancies += 1;
                }
                () = self.mover.alarm.wait() => {}
                () = sleep_until(due.unwrap_or_else(Instant::now)), if due.is_some() => {}
            }
        }
    }

    async fn finish_write(
        self: Arc<Self>,
        pending: Pending,
        source: Option<String>,
        recording: Option<Recording>,
    ) {
        let is_made = pending.commit(true).await.ok();
        if is_made.is_none() {
            sleep(BUSY_RETRY).await;
        }
        self.mover.post(|news| {
            news.sources.extend(source);
            news.writes_ended.push((recording, is_made));
        });
    }
}

impl Mover {
    fn read_news(&mut self, controller: &Controller) {
        let view = controller.store.view();
        let mut news = std::mem::take(&mut *controller.mover.news.lock());
        let now = Instant::now();
        for (recording, is_made) in news.writes_ended {
            let ended = recording.map(|Recording { id, drain, seats }| {
                let is_known = is_made.is_some_and(|made| !made || view.attempts.contains_key(&id));
                self.usher.note_end(&seats, is_known);
                drain
            });
            let index = self.writes.iter().position(|write| *write == ended);
            self.writes.swap_remove(index.expect("a write ends once"));
        }
        if news.new_orders {
            let has_left = |name: &str| {
                !controller.keeps_host(&view, name)
                    || !view.host_is(name, |it| it.drain().is_some())
            };
            news.sources.extend(self.outlook.sources().filter(|it| has_left(it)).cloned());
            self.seatless.clear();
            self.stagger.forget_the_past(now);
            let mut setbacks = controller.setbacks.lock();
            setbacks.forget_the_past(&view, now);
            setbacks.pace.dead_ends.forget_the_past(&view);
        }
        let offers = std::iter::from_fn(|| self.busy.pop()).take(news.vacancies * OFFERS);
        news.sources.extend(offers.map(|(_, name)| name));
        while self.timers.first().is_some_and(|due| due <= now) {
            news.sources.extend(self.timers.pop().map(|(_, name)| name));
        }
        for name in news.sources {
            self.outlook.note_source(&view, &name, controller.keeps_host(&view, &name));
            if let Some(host) = view.hosts.get(&name) {
                let rank = self.precedence.rank(&view, host, now);
                self.queues.entry(host.drain()).or_default().set(name, rank);
            }
        }
    }

    /// Looks at a few sources of one drain, so that drains take turns. True if more could be.
    fn serve(&mut self, controller: &Controller, drain: Option<DrainId>) -> bool {
        for _ in 0..OFFERS {
            let Some(queue) =
                self.queues.get_mut(&drain).filter(|_| self.writes.len() < self.max_writes)
            else {
                return false;
            };
            let Some((rank, name)) = queue.pop() else {
                self.queues.remove(&drain);
                return false;
            };
            let begun = controller.store.begin(|edit| Ok(self.look_at(controller, edit, &name)));
            if let Ok((Next::Moved(unsent), Begun::Blocked(_))) = &begun {
                self.usher.note_end(&unsent.seats, true);
            }
            match begun {
                Ok((next, Begun::Ready(pending))) => {
                    let recording = if let Next::Moved(it) = next { Some(it) } else { None };
                    self.writes.push(recording.as_ref().map(|it| it.drain));
                    spawn(controller.shared().finish_write(pending, Some(name), recording));
                }
                Ok((Next::NoSeatBefore(due), _)) => {
                    self.timers.lower(name.clone(), due);
                    self.queues.entry(drain).or_default().set(name, rank);
                    return false;
                }
                Ok((Next::Busy, _) | (_, Begun::Blocked(_))) | Err(_) => {
                    self.busy.lower(name.clone(), Instant::now());
                    self.timers.lower(name, Instant::now() + BUSY_RETRY);
                }
                Ok((Next::LookAt(due), _)) => self.timers.lower(name, due),
                Ok((Next::Nothing | Next::Moved(_), _)) => {}
            }
        }
        true
    }

    fn look_at(&mut self, controller: &Controller, edit: &mut Edit, name: &str) -> Next {
        let (view, now) = (edit.view, Instant::now());
        let still_since = self.still_since.remove(name);
        let Some(source) = view.hosts.get(name).filter(|_| controller.keeps_host(view, name))
        else {
            return Next::Nothing;
        };
        let Some(drain) = source.drain().filter(|_| !view.has_only_staying_guests(source)) else {
            publish(&mut self.blocked_since, edit, name, BTreeMap::new(), false);
            return Next::Nothing;
        };
        if !source.is_usable() {
            return Next::Nothing;
        }
        if edit.is_claimed(&Key::HostGuard(name.to_owned())) {
            self.still_since.extend(still_since.map(|since| (name.to_owned(), since)));
            return Next::Busy;
        }
        let has_turn = view.has_turn(drain, name);
        if !has_turn && !source.status.stalled {
            return Next::Nothing;
        }

        let (limits, dice) = (controller.config.limits, controller.entropy.draw());
        if let Some(due) = self.seatless.get(&drain).copied().filter(|due| *due > now)
            && self.find_seats(controller, edit, drain, source, dice).is_err()
        {
            self.still_since.extend(still_since.map(|since| (name.to_owned(), since)));
            return Next::NoSeatBefore(due);
        }
        let (choice, mut hindrances) = {
            let (setbacks, is_claimed) =
                (&controller.setbacks.lock(), &|key: &Key| edit.is_claimed(key));
            let chooser = Chooser { view, setbacks, limits, is_claimed, now };
            let choice = match chooser.choose(drain, source) {
                Choice::Move { guest, to } => Ok((guest.facts.id, to.name.clone())),
                Choice::Full => Err(Next::Nothing),
                Choice::Busy => Err(Next::Busy),
                Choice::Idle => Err(Next::LookAt(now + BLOCKED_RETRY)),
            };
            let mut hindrances = chooser.hindrances(source);
            hindrances.stalled &= matches!(choice, Err(Next::LookAt(_)));
            let may_be_still = choice.is_err() && !hindrances.stalled && !view.is_gathering();
            if let Some(still) = may_be_still.then(|| chooser.standstill(drain, source)).flatten() {
                let since = still_since.unwrap_or(now);
                self.still_since.insert(name.to_owned(), since);
                still.blocker(now - since).inspect(|reason| hindrances.block_all(source, reason));
            }
            (choice, hindrances)
        };
        if controller.is_behind(view) {
            hindrances = Hindrances { retry_at: hindrances.retry_at, ..Hindrances::default() };
        }
        let Hindrances { blockers, stalled, retry_at } = hindrances;
        let due = publish(&mut self.blocked_since, edit, name, blockers, stalled);
        let (guest, to) = match choice {
            Ok(step) if has_turn => step,
            Ok(_) => return Next::LookAt(now + BLOCKED_RETRY),
            Err(Next::LookAt(again)) => {
                if !controller.inherits(view, planner::SUBJECT) {
                    planner::drop_outdated(edit, &controller.setbacks.lock(), name);
                }
                return Next::LookAt(due.into_iter().chain(retry_at).fold(again, Instant::min));
            }
            Err(Next::Nothing) => {
                let again = now + FULL_RETRY;
                return Next::LookAt(due.into_iter().chain(retry_at).fold(again, Instant::min));
            }
            Err(next) => return next,
        };

        if let Some(due) = self.stagger.waits_until(&view.hosts[&view.guests[&guest].host], now) {
            return Next::LookAt(due);
        }
        let seats = match self.find_seats(controller, edit, drain, source, dice) {
            Ok(seats) => seats,
            Err(due) => {
                self.seatless.insert(drain, due);
                return Next::NoSeatBefore(due);
            }
        };
        seats.iter().for_each(|(ration, seat)| self.usher.take(edit, *ration, *seat));
        let seats = Vec::from_iter(seats.into_iter().map(|(_, seat)| seat));
        let id = AttemptId(controller.entropy.draw());
        edit.require(Key::Evacuation(name.to_owned()));
        view.uplink_guards(&view.guests[&guest].host, &to).for_each(|guard| edit.touch(guard));
        let step =
            controller.setbacks.lock().next_move(view, (drain, guest), &to, id, seats.clone());
        self.stagger.note_move(view, &step, now);
        controller.record_move(edit, step);
        Next::Moved(Recording { id, drain, seats })
    }

    /// One from each pool that limits the drain, or when to ask again.
    fn find_seats(
        &self,
        controller: &Controller,
        edit: &Edit,
        drain: DrainId,
        source: &HostEntry,
        dice: u64,
    ) -> Result<Vec<(Ration, Seat)>, Instant> {
        let (view, again) = (edit.view, Instant::now() + BUSY_RETRY);
        let pools = [Pool::Drain(drain), Pool::Fleet].into_iter();
        let rations = Vec::from_iter(pools.filter_map(|pool| self.ration(controller, view, pool)));
        let unwritten = self.writes.iter().filter(|write| **write == Some(drain)).count() as u32;
        let wanted = view.progress.of(drain).map_or(0, |progress| progress.wanted);
        if self.outlook.of(drain).have_their_share(
            rations[0].seating.limit,
            wanted,
            unwritten,
            source,
        ) {
            return Err(again);
        }
        let find = |it: Ration| Ok((it, self.usher.find(edit, it.seating, dice).ok_or(again)?));
        rations.into_iter().map(find).collect()
    }

    /// None if the pool limits nothing.
    fn ration(&self, controller: &Controller, view: &View, pool: Pool) -> Option<Ration> {
        let fleet = controller.config.limits.fleet;
        let (limit, share, wanted) = match pool {
            // A quarter stays open, for the moves that clients order.
            Pool::Fleet => {
                (fleet, fleet / 4 * 3 / view.members.len().max(1) as u32, self.outlook.wanted)
            }
            Pool::Drain(id) => {
                let limit = view.drains.get(&id)?.max_in_flight.filter(|limit| *limit < fleet)?;
                let (own, all) =
                    (self.outlook.of(id), view.progress.of(id).map_or(0, |it| it.wanted));
                (limit, own.share(limit, all) as u32, own.wanted)
            }
        };
        let may_own = view.is_upgraded()
            && wanted >= controller.config.own_seats_from
            && is_at_work(controller, view, controller.boot);
        let (seating, share) = (view.seating(pool, limit), if may_own { share } else { 0 });
        let [to_take, to_keep] = [wanted, 2 * wanted].map(|it| share.min(it + seating.block));
        Some(Ration { seating, to_take, to_keep })
    }

    fn open_blocks(&mut self, controller: &Controller) {
        let mut usher = std::mem::take(&mut self.usher);
        let mut surplus = |view: &View| {
            let ration = |pool| self.ration(controller, view, pool);
            usher.surplus(view, ration, |boot| is_at_work(controller, view, boot))
        };
        if self.writes.len() < self.max_writes && !surplus(&controller.store.view()).is_empty() {
            let begun = controller.store.begin(|edit| {
                for key in surplus(edit.view).into_iter().map(Key::Seat) {
                    if !edit.is_claimed(&key) && !edit.is_full() {
                        edit.touch(key);
                    }
                }
                Ok(())
            });
            if let Ok(((), Begun::Ready(pending))) = begun {
                self.writes.push(None);
                spawn(controller.shared().finish_write(pending, None, None));
            }
        }
        self.usher = usher;
    }
}

/// Whether this run of a controller has a share of the hosts.
fn is_at_work(controller: &Controller, view: &View, boot: u64) -> bool {
    view.members.iter().any(|(address, member)| {
        let is_succeeded = *address == controller.config.address && boot != controller.boot;
        member.boot == boot && !member.is_aside && !is_succeeded
    })
}

/// Writes the source's blockers, where every controller can report them, or says when it will.
fn publish(
    blocked_since: &mut BTreeMap<String, Instant>,
    edit: &mut Edit,
    name: &str,
    blockers: BTreeMap<GuestId, String>,
    stalled: bool,
) -> Option<Instant> {
    let old = &edit.view.hosts[name].status;
    if blockers.is_empty() {
        blocked_since.remove(name);
    } else if old.blockers.is_empty() {
        let due = *blocked_since.entry(name.to_owned()).or_insert_with(Instant::now) + DEBOUNCE;
        if Instant::now() < due {
            return Some(due);
        }
    }
    let status = Status { blockers, stalled, ..old.clone() };
    if status != *old {
        edit.put(Key::Status(name.to_owned()), &status);
    }
    None
}
