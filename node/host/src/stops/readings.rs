//! Reads each guest's stops from its process, which may be of any release.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_machine::{Machine, MachineError};
use stillpoint_protocol::{Peer, Stray};
use stillpoint_runstate::{Command, Epoch, Request, State, Tenure};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::archives::Archiving;
use super::outbox::Awaited;
use super::shelf::Shelf;
use crate::Host;
use crate::copy::GuestCopy;

/// For a VM, which stops by itself without a word, and after commands that have waited for no copy.
const LOOK_SOON: Duration = Duration::from_millis(250);
/// A command may act after the daemon has given up on it.
const LOOK_EVERY: Duration = Duration::from_secs(5);
const MAX_VOUCHED: usize = 32;

/// What the daemon knows of one process's stops.
#[derive(Default)]
pub struct Readings {
    /// When the last reading began. They take turns.
    began: tokio::sync::Mutex<Option<Instant>>,
    /// The epoch of the last state that was noted. Held while the next is.
    noted: Mutex<Option<Epoch>>,
    is_due: Notify,
    /// What came with its latest answer, in case it dies before the next reading.
    unnoted: Mutex<Option<State>>,
    strays_hold: Mutex<Option<Epoch>>,
    /// Its latest state had no hold.
    was_free: AtomicBool,
    /// The epoch of its first reading. Another daemon may have answered for what is older.
    came_at: OnceLock<Epoch>,
    vouched: Mutex<Vouched>,
    pub(super) archiving: Archiving,
}

/// What this daemon has called durable.
#[derive(Default)]
struct Vouched {
    highest_stop: Epoch,
    /// A renewal has the stamp of its hold, which an earlier copy may lack. So it goes by its id.
    last_renewal: Option<(Epoch, String)>,
    /// The highest stamp among the renewals before that one.
    forgotten_renewal: Option<Epoch>,
    /// The latest other commands that may have an earlier stamp.
    others: VecDeque<String>,
}

fn may_have_an_earlier_stamp(command: &Command) -> bool {
    use Command::*;
    matches!(command, Renew { .. } | Reboot | Start { .. } | CancelPause { .. })
}

impl Readings {
    /// For a command that waits for no copy. An older state may have a hold that it has ended.
    pub(super) fn read_soon(&self, seen: Option<State>) {
        seen.iter().for_each(|state| self.archiving.note(state));
        let unnoted = &mut *self.unnoted.lock();
        if seen.as_ref().zip(unnoted.as_ref()).is_none_or(|(new, old)| new.epoch >= old.epoch) {
            *unnoted = seen;
        }
        self.is_due.notify_one();
    }

    fn note_if_first(&self, state: &State) {
        if !matches!(state.tenure, Tenure::Incoming(_)) {
            self.came_at.get_or_init(|| state.epoch);
        }
    }

    /// Comes before a stop is sent, which might otherwise pass for an earlier daemon's.
    pub async fn begin(&self, machine: &dyn Machine) -> Result<(), MachineError> {
        if self.came_at.get().is_none() {
            self.note_if_first(&machine.status().await?.state);
        }
        Ok(())
    }

    /// Whether this command is durable. One that was stays so, although a later copy has not got through.
    /// None if an answer that this daemon has no record of may have said that it is.
    pub(super) fn vouch(&self, request: &Request, stamp: Epoch, is_copied: bool) -> Option<bool> {
        let vouched = &mut *self.vouched.lock();
        let mut is_unknown = self.came_at.get().is_none_or(|epoch| stamp <= *epoch);
        let is_durable = if matches!(request.command, Command::Renew { ttl: None, .. }) {
            let this = Some((stamp, request.id.clone()));
            if is_copied && vouched.last_renewal != this {
                let last = std::mem::replace(&mut vouched.last_renewal, this.clone());
                vouched.forgotten_renewal = vouched.forgotten_renewal.max(last.map(|it| it.0));
            }
            is_unknown |= Some(stamp) <= vouched.forgotten_renewal;
            vouched.last_renewal == this
        } else if may_have_an_earlier_stamp(&request.command) {
            if is_copied && !vouched.others.contains(&request.id) {
                vouched.others.truncate(MAX_VOUCHED - 1);
                vouched.others.push_front(request.id.clone());
            }
            vouched.others.contains(&request.id)
        } else {
            if is_copied {
                vouched.highest_stop = stamp.max(vouched.highest_stop);
            }
            stamp <= vouched.highest_stop
        };
        (is_durable || !is_unknown).then_some(is_durable)
    }

    /// As of at most [`LOOK_EVERY`] ago.
    pub fn has_no_hold(&self) -> bool {
        self.was_free.load(Relaxed)
    }

    /// The stamp of the hold with which a controller has stopped this copy as a [`Stray`].
    pub fn strays_hold(&self) -> Option<Epoch> {
        *self.strays_hold.lock()
    }
}

/// Notes a process's last answer when nobody follows it any more.
struct LastWord<'a>(&'a Host, &'a GuestCopy);

impl Drop for LastWord<'_> {
    fn drop(&mut self) {
        let Self(host, copy) = self;
        let unnoted = copy.reading_stops.unnoted.lock().take();
        if !copy.has_right() {
            return;
        }
        unnoted.and_then(|state| host.note_if_newest(copy, &state));
        // Before its first reading, an earlier daemon may have granted more.
        if copy.reading_stops.came_at.get().is_some() {
            host.stops.state.lock().0.note_last_word(&host.config.name, copy.machine.shape().id);
            host.stops.is_behind.notify_one();
        }
    }
}

impl Host {
    pub(crate) async fn follow_stops(&self, copy: &GuestCopy) -> Infallible {
        let _last_word = LastWord(self, copy);
        let is_vm = copy.machine.shape().machine.is_some();
        let (name, guest) = (&self.config.name, copy.machine.shape().id);
        let noted =
            || self.stops.state.lock().0.copy_of(guest).filter(|it| it.host == *name).cloned();
        loop {
            self.until(|_| copy.has_right().then_some(())).await;
            let before = noted().map(|it| it.stops).unwrap_or_default();
            if let Some(awaited) = self.read_stops(copy).await
                && noted().is_some_and(|now| !now.stops.is_like(&before))
            {
                self.urge(&awaited, awaited.others());
            }
            if !is_vm {
                let _ = timeout(LOOK_EVERY - LOOK_SOON, copy.reading_stops.is_due.notified()).await;
            }
            sleep(LOOK_SOON).await;
        }
    }

    /// Waits for as long as the process is frozen. Those who wait together share one reading.
    pub(super) async fn read_stops(&self, copy: &GuestCopy) -> Option<Awaited> {
        let asked = Instant::now();
        let mut last_began = copy.reading_stops.began.lock().await;
        if *last_began <= Some(asked) {
            let began = Instant::now();
            while !self.try_reading(copy).await? {}
            *last_began = Some(began);
        }
        self.stops.state.lock().0.awaited(&self.config.name, copy.machine.shape().id)
    }

    /// False if an answer of the same epoch was noted meanwhile, and either may be the later one.
    async fn try_reading(&self, copy: &GuestCopy) -> Option<bool> {
        let before = *copy.reading_stops.noted.lock();
        let state = copy.machine.status().await.ok()?.state;
        let noted = &mut *copy.reading_stops.noted.lock();
        if *noted == before || *noted < Some(state.epoch) {
            self.note_stops(copy, &state)?;
            *noted = Some(state.epoch);
            return Some(true);
        }
        self.is_noted(copy, &state, (*noted)?)
    }

    /// Answers may be handled out of order. None unless the copy has all that this state has.
    pub(super) fn note_if_newest(&self, copy: &GuestCopy, state: &State) -> Option<Awaited> {
        let mut noted = copy.reading_stops.noted.lock();
        if (*noted)? < state.epoch {
            self.note_stops(copy, state)?;
            *noted = Some(state.epoch);
        } else if !self.is_noted(copy, state, (*noted)?)? {
            return None;
        }
        self.stops.state.lock().0.awaited(&self.config.name, copy.machine.shape().id)
    }

    /// For a state that is not past the `noted` epoch. Two states of one epoch may differ.
    fn is_noted(&self, copy: &GuestCopy, state: &State, noted: Epoch) -> Option<bool> {
        let guest = copy.machine.shape().id;
        let may_lack_leases = !self.may_restart(guest);
        self.keeps_history_of(copy, state).then(|| {
            state.epoch < noted
                || self.stops.state.lock().0.is_current(guest, state, may_lack_leases)
        })
    }

    /// What a retired machine does to its guests is no part of their history.
    fn keeps_history_of(&self, copy: &GuestCopy, state: &State) -> bool {
        // One that was deleted has answered for the last time.
        let was_deleted = state.tenure == Tenure::Ended && copy.is_doomed() && copy.has_right();
        (state.tenure.has_right() || matches!(state.tenure, Tenure::Sealed(_)) || was_deleted)
            && !self.registry.lock().notes.record.is_retired(&self.config.name)
    }

    fn note_stops(&self, copy: &GuestCopy, state: &State) -> Option<()> {
        let (name, guest) = (&self.config.name, copy.machine.shape().id);
        copy.reading_stops.note_if_first(state);
        copy.reading_stops.was_free.store(state.holds.is_empty(), Relaxed);
        *copy.reading_stops.strays_hold.lock() = Stray::hold_in(state);
        self.keeps_history_of(copy, state).then_some(())?;
        let may_lack_leases = !self.may_restart(guest);
        if !self.stops.state.lock().0.is_current(guest, state, may_lack_leases) {
            let source = self.source_of(state);
            let (shelf, outbox) = &mut *self.stops.state.lock();
            let is_first = shelf
                .own_item(name, guest)
                .is_none_or(|it| it.kept.copy.generation != state.generation);
            let is_off = |it: &Shelf| {
                it.own_item(name, guest).is_some_and(|it| it.kept.copy.stops.is_powered_off())
            };
            let was_off = is_off(shelf);
            shelf.put_own(name, guest, state, may_lack_leases, source);
            if is_off(shelf) != was_off && copy.machine.shape().machine.is_some() {
                self.beat_now.notify_one();
            }
            self.stops.is_behind.notify_one();
            // A neighbour with no copy from this host cannot vouch for the guest.
            if is_first {
                self.tell_all(shelf, outbox);
            }
        }
        copy.reading_stops.archiving.note(state);
        Some(())
    }

    fn source_of(&self, state: &State) -> Option<Peer> {
        self.registry.lock().attempts.peer_in(state.arrived_by?)
    }
}
