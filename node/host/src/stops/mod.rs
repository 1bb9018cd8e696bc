//! Follows the stops of this host's guests, and has its neighbours keep copies for a recovery.
//!
//! A change goes at once to just as many neighbours as make it durable. The others hear of it within
//! a second, together with whatever else has changed, or as soon as one of the first is late.

mod archives;
mod bases;
mod halts;
mod log;
mod outbox;
mod readings;
mod shelf;

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use stillpoint_api::{Code, Guest, Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::{Peer, PeerClient, Pulse, StopsCopy, reminds_of, spawn};
use stillpoint_runstate::{Answer, Command, Epoch, Request, State, is_automatic_id};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use self::outbox::{Awaited, Outbox, Parcel};
pub use self::readings::Readings;
use self::shelf::Shelf;
use crate::Host;
use crate::copy::GuestCopy;
use crate::runtime_files::RuntimeFiles;

/// How long an answer waits for the neighbours' disks.
const COPY_WITHIN: Duration = Duration::from_millis(500);
/// How long it waits for the first of them, before it turns to all.
const WIDEN_AFTER: Duration = Duration::from_millis(100);
/// How long changes that nobody waits for are gathered, before they are sent or written.
const GATHER_FOR: Duration = Duration::from_secs(1);
const SEND_BUDGET: Duration = Duration::from_secs(2);
const FIRST_REST: Duration = Duration::from_millis(250);
const LONGEST_REST: Duration = Duration::from_secs(4);
const REVIEW_EVERY: Duration = Duration::from_secs(300);
/// While a stop would wait for a host that may have been retired.
const REVIEW_SOON: Duration = Duration::from_secs(2);
/// With more neighbours, the fleet may be large, and its controllers of 0.4.0, which name none.
const FEW: usize = 3;

/// How many copies bring on the next review, after one that has left so many.
fn room_for(copies: usize) -> usize {
    copies + copies / 2 + 32
}

fn may_be_durable() -> Problem {
    Problem::unreachable(
        "the command has acted, but too few hosts answer to tell whether it is durable; repeat the call",
    )
}

pub struct Copies {
    /// Never locked together with the registry.
    state: Mutex<(Shelf, Outbox)>,
    archives: archives::Archives,
    /// Wakes those who wait for a disk or a neighbour.
    progress: Notify,
    has_news: Notify,
    is_unwritten: Notify,
    /// A neighbour or the disk lacks something that nobody waits for.
    is_behind: Notify,
}

/// A process, and the state that came with its answer to a command.
type Seen = (Arc<GuestCopy>, State);

impl Copies {
    pub fn new(memory: &RuntimeFiles) -> Self {
        let (archives, progress, has_news, is_unwritten, is_behind) = Default::default();
        let state = Mutex::new((Shelf::recall(memory), Outbox::default()));
        Self { state, archives, progress, has_news, is_unwritten, is_behind }
    }

    /// The caller sets the deadline.
    async fn until<T>(&self, check: impl Fn(&(Shelf, Outbox)) -> Option<T>) -> T {
        loop {
            let progress = pin!(self.progress.notified());
            if let Some(found) = check(&self.state.lock()) {
                return found;
            }
            progress.await;
        }
    }
}

impl Host {
    pub(crate) async fn tend_stops(self: Arc<Self>) {
        self.change_copies(|_, _| ());
        tokio::join!(
            biased;
            self.store_stops(),
            self.store_stops_at_rest(),
            self.store_ages_of_leases(),
            self.catch_up(),
            self.review_stops()
        );
    }

    async fn catch_up(&self) {
        loop {
            self.stops.is_behind.notified().await;
            sleep(GATHER_FOR).await;
            self.change_copies(|_, _| ());
        }
    }

    /// The hosts that could vouch for the guest in a recovery. None once so many of them `know`
    /// better that the rest are too few.
    pub(crate) async fn vouchers_for(
        &self,
        guest: GuestId,
        know: &BTreeSet<String>,
    ) -> Option<Vec<(String, Peer)>> {
        let is_known = |it: &Shelf| it.is_whole || !it.neighbours.is_empty();
        self.stops.until(|it| is_known(&it.0).then_some(())).await;
        let (shelf, outbox) = &*self.stops.state.lock();
        let (name, sets) = (&self.config.name, shelf.voters(&self.config.name, guest));
        let knows = |host: &str| host == name || know.contains(host);
        let others = BTreeSet::from_iter(sets.iter().flatten().filter(|it| !knows(it)));
        (know.is_empty() || !sets.iter().all(|hosts| outbox.is_outvoted(hosts, knows)))
            .then(|| others.into_iter().map(|it| (it.clone(), shelf.peer(it))).collect())
    }

    /// Copies what a command has done to the guest's stops, if anything.
    pub(crate) async fn copy_effect(
        &self,
        guest: GuestId,
        request: &Request,
        mut answer: Answer,
        seen: Option<Seen>,
        deadline: Instant,
    ) -> Result<Answer> {
        let (Answer::Held { epoch, durable, .. }
        | Answer::Accepted { epoch, durable }
        | Answer::Released { epoch, durable, .. }) = &mut answer
        else {
            return Ok(answer);
        };
        let Request { id, command, delivery, .. } = request;
        let is_a_daemons = *command == Command::Withdraw && !delivery.is_group();
        let was_uncopied =
            is_a_daemons && self.stops.state.lock().1.uncopied.contains(&(guest, *delivery));
        let ends_one = |StopsCopy { stops, .. }: &StopsCopy| {
            // Most of the daemons' withdrawals end nothing, and must not hold up the others.
            let is_repeat =
                was_uncopied || command.names_a_stop() && !is_a_daemons && *epoch <= stops.epoch;
            is_repeat || stops.may_be_ended_by(id, command)
        };
        if command.stops_for_good() {
            // The guest may be gone after the wait.
            let copy = seen.as_ref().map(|(copy, _)| copy.clone());
            let copy = copy.or_else(|| self.registry.lock().addressee(guest).cloned());
            let is_copied = self.copy_seen_stops(guest, seen, deadline).await;
            let vouched = copy.and_then(|it| it.reading_stops.vouch(request, *epoch, is_copied));
            if vouched.is_none() && !is_copied && self.may_get_copied(guest) {
                return Err(may_be_durable());
            }
            *durable = Some(vouched.unwrap_or(is_copied));
        } else if let Command::Pause { ttl: Some(ttl), .. } = command
            // A caller may repeat its own id at any time, and so on a later guest of the name.
            && (!is_automatic_id(id) || self.would_come_back(guest))
        {
            // Its caller is to have most of its time.
            let deadline = deadline.min(Instant::now() + COPY_WITHIN.min(*ttl / 2));
            *durable = self.copy_or_deny(guest, request, *epoch, seen, deadline).await?;
        } else if command.is_drastic()
            || reminds_of(request).is_some()
            || self.stops.state.lock().0.copy_of(guest).is_some_and(ends_one)
        {
            *durable = self.copy_or_deny(guest, request, *epoch, seen, deadline).await?;
            let uncopied = &mut self.stops.state.lock().1.uncopied;
            match is_a_daemons && durable.is_some() {
                true => uncopied.insert((guest, *delivery)),
                false => uncopied.remove(&(guest, *delivery)),
            };
        } else if let Some((copy, state)) = seen {
            copy.reading_stops.read_soon(Some(state));
        } else if let Some(copy) = self.registry.lock().addressee(guest) {
            copy.reading_stops.read_soon(None);
        }
        Ok(answer)
    }

    /// For a command whose answer, with this stamp, says only if it is not durable.
    async fn copy_or_deny(
        &self,
        guest: GuestId,
        request: &Request,
        stamp: Epoch,
        seen: Option<Seen>,
        deadline: Instant,
    ) -> Result<Option<bool>> {
        let copy = self.registry.lock().addressee(guest).cloned();
        let is_copied = self.copy_seen_stops(guest, seen, deadline).await;
        // A withdrawal is repeated to learn whether all that the guest has now is copied.
        let copy = copy.filter(|_| request.command != Command::Withdraw);
        let vouched = copy.and_then(|it| it.reading_stops.vouch(request, stamp, is_copied));
        // With these commands, an earlier stamp proves a repeat.
        let has_own_stamp = matches!(
            request.command,
            Command::Pause { .. } | Command::Resume { .. } | Command::Wake { .. }
        );
        if has_own_stamp && vouched.is_none() && !is_copied && self.may_get_copied(guest) {
            return Err(may_be_durable());
        }
        Ok((!vouched.unwrap_or(is_copied) && !self.keeps_alone(guest)).then_some(false))
    }

    /// For a refusal that may have ended a hold. It cannot say that it is not durable.
    pub(crate) async fn copy_broken_end(&self, guest: GuestId, deadline: Instant) -> Result<()> {
        let is_copied = self.copy_stops(guest, deadline).await;
        if is_copied || !self.may_get_copied(guest) || !self.would_come_back(guest) {
            return Ok(());
        }
        Err(Problem::unreachable("the hold is over, but too few hosts know that; repeat the call"))
    }

    /// Whether the guest's stops, as they are now, are as durable as this cluster can make them.
    pub(crate) async fn make_stops_last(&self, guest: GuestId, deadline: Instant) -> bool {
        self.copy_stops(guest, deadline).await || self.keeps_alone(guest)
    }

    /// Only another host could bring back a stop, or a guest without one.
    fn keeps_alone(&self, guest: GuestId) -> bool {
        self.keepers_of(guest).is_some_and(|it| it.others().next().is_none())
    }

    /// Whether a caller who repeats its call may yet find the guest's stops durable.
    fn may_get_copied(&self, guest: GuestId) -> bool {
        let is_kept_back = |it| self.stops.state.lock().1.is_kept_back_for_good(&it);
        !self.keeps_alone(guest) && !self.keepers_of(guest).is_some_and(is_kept_back)
    }

    fn may_restart(&self, guest: GuestId) -> bool {
        let registry = self.registry.lock();
        let record = &registry.notes.record;
        // The daemon that has made a guest has been told of all its rules.
        let is_unknown = !record.has_share() && registry.created.get(&guest).is_none();
        record.rules(guest).map_or(is_unknown, |it| !it.restart.is_never())
    }

    /// The copies of a guest's stops say whether it may restart, so they follow a change of that rule.
    pub(crate) async fn copy_stops_under_new_rules(&self) {
        let copies = {
            let (shelf, _) = &*self.stops.state.lock();
            let own = shelf.own(&self.config.name).map(|it| &it.kept.copy);
            Vec::from_iter(own.map(|it| (it.guest, it.may_lack_leases)))
        };
        let stale = copies.into_iter().filter(|(guest, lacks)| *lacks == self.may_restart(*guest));
        let deadline = Instant::now() + COPY_WITHIN;
        join_all(stale.map(|(guest, _)| self.copy_stops(guest, deadline))).await;
    }

    /// Whether the guest would come back under its id, and so with its leases, if it died now.
    fn would_come_back(&self, guest: GuestId) -> bool {
        let may_restart = self.may_restart(guest);
        let generation = self.stops.state.lock().0.copy_of(guest).map(|it| it.generation);
        let may_have_twin = self.registry.lock().attempts.may_have_left_a_copy(guest, generation);
        let ((shelf, _), name) = (&*self.stops.state.lock(), &self.config.name);
        let Some(item) = shelf.own_item(name, guest) else { return true };
        // Until the source of its last move has heard from here, that may save its own copy.
        let awaits_source = item.former.iter().any(|hosts| !hosts.contains(name));
        may_restart || may_have_twin || awaits_source || item.kept.copy.stops.is_off()
    }

    fn keepers_of(&self, guest: GuestId) -> Option<Awaited> {
        self.stops.state.lock().0.awaited(&self.config.name, guest)
    }

    /// A stop that the guest has made by itself is copied before anybody is shown it.
    pub(crate) async fn copy_shown(&self, id: GuestId, shown: &Guest, deadline: Instant) {
        let lacks_one = |StopsCopy { stops, .. }: &StopsCopy| {
            let halts = shown.holds.iter().filter(|hold| hold.kind.is_halt());
            halts.map(|hold| hold.epoch).chain(shown.suspended_at).any(|at| at > stops.epoch)
        };
        if self.stops.state.lock().0.copy_of(id).is_some_and(lacks_one) {
            self.copy_stops(id, deadline).await;
        }
    }

    /// Whether the guest's stops, as they are now, have become durable within a short wait.
    pub(crate) async fn copy_stops(&self, guest: GuestId, deadline: Instant) -> bool {
        self.copy_seen_stops(guest, None, deadline).await
    }

    async fn copy_seen_stops(&self, guest: GuestId, seen: Option<Seen>, deadline: Instant) -> bool {
        let copy = self.registry.lock().addressee(guest).cloned();
        let copied = async {
            let copy = copy?;
            let seen = seen.filter(|(answered, _)| Arc::ptr_eq(answered, &copy));
            let awaited = match seen.and_then(|(_, state)| self.note_if_newest(&copy, &state)) {
                Some(awaited) => awaited,
                None => self.read_stops(&copy).await?,
            };
            if self.store_on_the_quickest(&awaited).await
                && self.stops.state.lock().1.outcome(&awaited) == Some(true)
            {
                return Some(true);
            }
            self.urge(&awaited, awaited.others());
            let outcome = |(shelf, outbox): &(Shelf, Outbox)| match outbox.outcome(&awaited)? {
                true => Some(true),
                // This host's own disk is better than none.
                false => shelf.has_tried(&awaited).then_some(false),
            };
            Some(self.stops.until(outcome).await)
        };
        timeout_at(deadline.min(Instant::now() + COPY_WITHIN), copied).await == Ok(Some(true))
    }

    /// Whether enough neighbours and this host's disk have answered in good time.
    async fn store_on_the_quickest(&self, copy: &Awaited) -> bool {
        let hosts = self.stops.state.lock().1.quickest(copy);
        self.urge(copy, hosts.iter().copied());
        let stored = self.stops.until(|(shelf, outbox)| {
            outbox.have_stored(&hosts, copy).filter(|all| !all || shelf.has_tried(copy))
        });
        let is_stored = timeout(WIDEN_AFTER, stored).await == Ok(true);
        if !is_stored {
            let (_, outbox) = &mut *self.stops.state.lock();
            hosts.iter().for_each(|host| outbox.note_if_late(host, copy));
        }
        is_stored
    }

    /// Has this host's disk, and those of `hosts`, take the copy at once.
    fn urge<'a>(&self, copy: &Awaited, hosts: impl Iterator<Item = &'a String>) {
        let (shelf, outbox) = &mut *self.stops.state.lock();
        for host in hosts.filter(|host| outbox.urge(host, copy)) {
            spawn(self.shared().send_stops(host.clone()));
        }
        self.stops.has_news.notify_waiters();
        if !shelf.has_tried(copy) {
            self.stops.is_unwritten.notify_one();
        }
    }

    /// Waits only for the process.
    pub(crate) async fn send_last_stops(&self, copy: &GuestCopy) {
        if let Some(awaited) = self.read_stops(copy).await {
            self.urge(&awaited, awaited.others());
            self.stops.state.lock().0.keep_in_memory(&self.runtime_files);
        }
    }

    /// Waits a moment for every neighbour, since one without a copy cannot vouch for the guest.
    pub(crate) async fn copy_first_stops(&self, guest: GuestId) {
        let copy = self.registry.lock().addressee(guest).cloned();
        let copied = async {
            let copy = copy?;
            let awaited = self.read_stops(&copy).await?;
            self.urge(&awaited, awaited.others());
            self.stops.until(|it| it.1.has_tried_all(&awaited).then_some(())).await;
            copy.reading_stops.archiving.until_kept().await;
            Some(())
        };
        let _ = timeout(COPY_WITHIN, copied).await;
    }

    /// By name. It waits until this host's disk has been read, if only that has them.
    pub(crate) async fn neighbours(&self) -> Vec<(String, Peer)> {
        let list = |it: &Shelf| it.neighbours.iter().map(|n| (n.clone(), it.peer(n))).collect();
        let is_known = |it: &Shelf| it.is_whole || !it.neighbours.is_empty();
        self.stops.until(|(shelf, _)| is_known(shelf).then(|| list(shelf))).await
    }

    pub(crate) fn note_neighbours(&self, pulse: &Pulse) {
        let names = pulse.neighbours.iter().map(|it| it.name.clone()).collect();
        {
            let (shelf, outbox) = &mut *self.stops.state.lock();
            // Such a controller may not know of them all.
            let is_partial = pulse.is_stale || pulse.revocations.is_none();
            outbox.is_alone = !is_partial && pulse.neighbours.is_empty();
            let at_least = if is_partial { shelf.neighbours.len() + 1 } else { 1 };
            if pulse.neighbours.len() < at_least || outbox.listed == pulse.neighbours {
                return;
            }
        }
        self.change_copies(|shelf, outbox| {
            for neighbour in &pulse.neighbours {
                shelf.addresses.insert(neighbour.name.clone(), neighbour.address.clone());
                outbox.note_boot(&neighbour.name, neighbour.boot);
            }
            outbox.listed.clone_from(&pulse.neighbours);
            shelf.set_neighbours(&self.config.name, names);
        });
    }

    /// Stores the change, and sends whatever a host then lacks.
    fn change_copies<T>(&self, change: impl FnOnce(&mut Shelf, &mut Outbox) -> T) -> T {
        let (shelf, outbox) = &mut *self.stops.state.lock();
        let result = change(shelf, outbox);
        self.stops.is_unwritten.notify_one();
        self.tell_all(shelf, outbox);
        result
    }

    fn tell_all(&self, shelf: &Shelf, outbox: &mut Outbox) {
        for host in outbox.tell_all(shelf.own(&self.config.name)) {
            spawn(self.shared().send_stops(host));
        }
        self.stops.has_news.notify_waiters();
    }

    /// Ends once the host has every copy that is due.
    async fn send_stops(self: Arc<Self>, to: String) {
        let (name, mut rest) = (&self.config.name, FIRST_REST);
        loop {
            let has_news = pin!(self.stops.has_news.notified());
            let (peer, parcel) = {
                let (shelf, outbox) = &mut *self.stops.state.lock();
                let Some(parcel) = outbox.next_for(&to, shelf, name) else { return };
                // This host counts among those that have them.
                shelf.keep_in_memory(&self.runtime_files);
                (shelf.peer(&to), parcel)
            };
            let Parcel { boot, urgent, others } = parcel.clone();
            let host = PeerClient { network: &*self.network, peer: &peer, budget: SEND_BUDGET };
            let answer = host.keep_stops(boot, urgent, others).await;
            let has_patch =
                parcel.urgent.iter().chain(&parcel.others).any(|it| it.stops.patch.is_some());
            if has_patch && answer.as_ref().is_err_and(|refusal| refusal.code == Code::TooOld) {
                self.stops.state.lock().1.note_missing_base(&to);
                continue;
            }
            {
                let (shelf, outbox) = &mut *self.stops.state.lock();
                match &answer {
                    Ok(theirs) if *theirs != boot => outbox.note_boot(&to, *theirs),
                    answer => outbox.note_sent(&to, &parcel, answer.is_ok()),
                }
                // Release 0.4.0 has no such call.
                if answer.as_ref().is_err_and(|refusal| refusal.code == Code::Invalid) {
                    outbox.note_voteless(&to);
                }
                shelf.drop_superseded(name, outbox);
                // Or the next daemon would wait for a former host that has gone meanwhile.
                shelf.keep_in_memory(&self.runtime_files);
            }
            self.stops.progress.notify_waiters();
            if answer.is_err() {
                let _ = timeout(rest, has_news).await;
                rest = LONGEST_REST.min(rest * 2);
            }
        }
    }

    /// Asks a controller which copies are needless, and which hosts need not be waited for.
    async fn review_stops(&self) {
        let (mut reviewed, mut room) = (Instant::now(), room_for(0));
        loop {
            let crowded = self.stops.until(|it| (it.0.count() > room).then_some(()));
            let is_crowded = timeout(REVIEW_SOON, crowded).await.is_ok();
            let (mut guests, hosts) = {
                let (shelf, outbox) = &*self.stops.state.lock();
                let mut hosts = outbox.obstacles(shelf.own(&self.config.name));
                // The last neighbours stay until they are retired.
                let is_due = shelf.neighbours.len() <= FEW || reviewed.elapsed() >= REVIEW_EVERY;
                if outbox.is_alone && is_due {
                    hosts.extend(shelf.neighbours.iter().cloned());
                }
                (Vec::new(), hosts)
            };
            if is_crowded || reviewed.elapsed() >= REVIEW_EVERY {
                guests = self.stops.state.lock().0.guests();
                (reviewed, room) = (Instant::now(), room_for(guests.len()));
                spawn(self.shared().remove_old_files());
            }
            if guests.is_empty() && hosts.is_empty() {
                continue;
            }
            let review =
                self.uplink.call(|to| Box::pin(to.review_stops(guests.clone(), hosts.clone())));
            let Ok(review) = review.await else { continue };
            self.change_copies(|shelf, outbox| {
                review.retired.iter().for_each(|host| outbox.note_voteless(host));
                review.fenced.iter().for_each(|host| outbox.note_fenced(host));
                hosts.iter().for_each(|it| outbox.note_forgotten(it, review.unknown.contains(it)));
                let gone = &review.retired | &review.unknown;
                if !shelf.neighbours.is_disjoint(&gone) {
                    shelf.set_neighbours(&self.config.name, &shelf.neighbours - &gone);
                    outbox.listed.clear();
                }
                shelf.addresses.extend(review.addresses.clone());
                shelf.drop_superseded(&self.config.name, outbox);
                shelf.forget(&self.config.name, &review);
                room = room.min(room_for(shelf.count()));
                outbox.retain(
                    |it| shelf.addresses.contains_key(it),
                    |it| shelf.copy_of(it).is_some(),
                );
            });
        }
    }
}
