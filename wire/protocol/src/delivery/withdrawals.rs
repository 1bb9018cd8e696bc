//! The pauses that a daemon has answered with an error, and must still take back. The ends of stops
//! that their hosts could not copy go the same way, since a recovery would bring those stops back.
//! So do [reminders](super::uncopied) of such stops.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_api::Code;
use stillpoint_handoff::GuestId;
use stillpoint_runstate::{Command, DeliveryId, Epoch, MAX_HOLDS, Request};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::{COMMAND_BUDGET, Deliver, Reminder, Shelf, reminds_of};
use crate::spawn;

/// The most that may wait for one guest. Further pauses are refused unsent.
const MAX_OWED: usize = 1024;

/// How many such ends may wait beside them. Each hold that the guest had when its host was cut off
/// finds a place, since other hosts have those.
const MAX_UNCOPIED: usize = 2048;
/// From so many on, an end takes no place if its pause came since, and so has reached no other host.
const MANY_UNCOPIED: usize = 256;

/// One that its guest confirms so soon is never stored.
const HEAD_START: Duration = Duration::from_millis(50);

const RETRY_AFTER: Duration = Duration::from_millis(100);
const WRITE_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// After `not_found`, since the guest may be found on a host that returns. No other refusal ends a
/// withdrawal: a lost guest may be recovered with its holds.
const SEARCH_FOR: Duration = Duration::from_secs(24 * 3600);
const SEARCH_AGAIN_AFTER: Duration = Duration::from_secs(1);

struct Owed {
    request: Request,
    /// It has acted, and waits only for other hosts.
    is_uncopied: bool,
    /// It has been asked for again since its last sending began, whose answer may so be out of date.
    is_renewed: bool,
    /// Closes when it is stored or confirmed. None until this daemon tries to store it.
    safe: Option<watch::Receiver<()>>,
    /// Dropped when the guest has confirmed it.
    unconfirmed: watch::Sender<()>,
}

/// Closes when the guest has confirmed a withdrawal.
type Confirmed = watch::Receiver<()>;

type Pauses = VecDeque<(Epoch, String)>;

#[derive(Clone, Default)]
pub struct Withdrawals {
    /// A guest with an entry has one task.
    owed: Arc<Mutex<BTreeMap<GuestId, VecDeque<Owed>>>>,
    /// The stamps and ids of the latest pauses that came while many ends were waiting.
    uncopied_pauses: Arc<Mutex<BTreeMap<GuestId, Pauses>>>,
    shelf: Arc<OnceLock<Arc<dyn Shelf>>>,
}

impl Withdrawals {
    pub fn is_full(&self, guest: GuestId) -> bool {
        self.owed.lock().get(&guest).is_some_and(|owed| {
            owed.len() >= MAX_OWED && owed.iter().filter(|it| !it.is_uncopied).count() >= MAX_OWED
        })
    }

    /// Sends it until it is confirmed. An error if it is being sent already.
    pub fn send<D: Deliver>(
        &self,
        route: &Arc<D>,
        guest: GuestId,
        request: Request,
    ) -> Result<Confirmed, Confirmed> {
        let mut all = self.owed.lock();
        if !all.contains_key(&guest) {
            spawn(self.clone().keep_sending(route.clone(), guest));
        }
        let owed = all.entry(guest).or_default();
        if let Some(same) = owed.iter().find(|other| other.request.delivery == request.delivery) {
            return Err(same.unconfirmed.subscribe());
        }
        let (unconfirmed, confirmed) = watch::channel(());
        // The first is being sent. The other uncopied ones can wait, since they hold up no guest.
        let place =
            owed.iter().skip(1).position(|it| it.is_uncopied).map_or(owed.len(), |at| at + 1);
        owed.insert(
            place,
            Owed { request, is_uncopied: false, is_renewed: false, safe: None, unconfirmed },
        );
        Ok(confirmed)
    }

    /// Also stores it. The future ends once it is stored or confirmed.
    pub fn send_and_store<D: Deliver>(
        &self,
        route: &Arc<D>,
        guest: GuestId,
        request: Request,
    ) -> impl Future<Output = ()> + use<D> {
        let (Ok(confirmed) | Err(confirmed)) = self.send(route, guest, request.clone());
        let (unstored, mut safe) = watch::channel(());
        let mut all = self.owed.lock();
        let mut owed = all.get_mut(&guest).into_iter().flatten();
        match owed.find(|it| it.request.delivery == request.delivery).map(|it| &mut it.safe) {
            Some(Some(earlier)) => safe = earlier.clone(),
            Some(none) => {
                *none = Some(safe.clone());
                self.store(route.clone(), guest, request, confirmed, unstored);
            }
            None => {}
        }
        async move { _ = safe.changed().await }
    }

    fn store<D: Deliver>(
        &self,
        route: Arc<D>,
        guest: GuestId,
        request: Request,
        mut confirmed: Confirmed,
        unstored: watch::Sender<()>,
    ) {
        let shelf = self.shelf.get().cloned();
        spawn(async move {
            if timeout(HEAD_START, confirmed.changed()).await.is_ok() {
                return;
            }
            if let Some(shelf) = shelf {
                spawn(shelve_until(confirmed.clone(), shelf, guest, request.clone()));
            }
            // A write that fails may land all the same, and is then taken up like another daemon's.
            while route.store_withdrawal(guest, &request).await.is_err() {
                if timeout(WRITE_AGAIN_AFTER, confirmed.changed()).await.is_ok() {
                    return;
                }
            }
            drop(unstored);
            erase_when(confirmed, route, guest, request).await;
        });
    }

    fn count(&self, guest: GuestId) -> usize {
        self.owed.lock().get(&guest).map_or(0, VecDeque::len)
    }

    /// Whether the remaining places are kept for the ends of older stops.
    pub fn is_crowded(&self, guest: GuestId) -> bool {
        self.count(guest) >= MANY_UNCOPIED
    }

    /// For a pause that is not known to have been copied, while its guest's list is crowded.
    pub fn note_uncopied_pause(&self, guest: GuestId, stamp: Epoch, id: String) {
        let mut all = self.uncopied_pauses.lock();
        let pauses = all.entry(guest).or_default();
        pauses.truncate(MAX_HOLDS - 1);
        pauses.push_front((stamp, id));
    }

    /// For an end that was not copied. Returns once it is stored, or false if it has no room.
    pub async fn see_through<D: Deliver>(
        &self,
        route: &Arc<D>,
        guest: GuestId,
        end: Request,
    ) -> bool {
        let is_ended = |(stamp, id): &(Epoch, String)| match &end.command {
            Command::Resume { epoch } => epoch == stamp,
            Command::CancelPause { request_id } => request_id == id,
            command => *command == Command::Withdraw && end.id == *id,
        };
        if self.uncopied_pauses.lock().get(&guest).is_some_and(|it| it.iter().any(is_ended)) {
            return true;
        }
        let has_room = self.count(guest) < MAX_UNCOPIED;
        if has_room {
            self.keep_until_copied(route, guest, end).await;
        }
        has_room
    }

    /// Returns once it is stored. One that stands for [more](Reminder::More) serves for all such.
    pub async fn remind<D: Deliver>(&self, route: &Arc<D>, guest: GuestId, mut reminder: Request) {
        let is_more = |it: &Request| reminds_of(it).is_some_and(|(kind, _)| kind == Reminder::More);
        for owed in self.owed.lock().get_mut(&guest).into_iter().flatten() {
            if owed.request.delivery == reminder.delivery
                || is_more(&owed.request) && is_more(&reminder)
            {
                (owed.is_renewed, reminder) = (true, owed.request.clone());
            }
        }
        self.keep_until_copied(route, guest, reminder).await;
    }

    async fn keep_until_copied<D: Deliver>(
        &self,
        route: &Arc<D>,
        guest: GuestId,
        request: Request,
    ) {
        let stored = self.send_and_store(route, guest, request.clone());
        for owed in self.owed.lock().get_mut(&guest).into_iter().flatten() {
            owed.is_uncopied |= owed.request.delivery == request.delivery;
        }
        stored.await;
    }

    pub fn take_up<D: Deliver>(&self, route: &Arc<D>, guest: GuestId, stored: Request) {
        if let Ok(confirmed) = self.send(route, guest, stored.clone()) {
            spawn(erase_when(confirmed, route.clone(), guest, stored));
        }
    }

    pub fn keep_on<D: Deliver>(&self, route: &Arc<D>, shelf: Arc<dyn Shelf>) {
        assert!(self.shelf.set(shelf.clone()).is_ok(), "a daemon has one shelf");
        let (withdrawals, route) = (self.clone(), route.clone());
        spawn(async move {
            let take_up = |guest, stored: Request| {
                let delivery = stored.delivery;
                let (Ok(confirmed) | Err(confirmed)) = withdrawals.send(&route, guest, stored);
                spawn(unshelve_when(confirmed, shelf.clone(), guest, delivery));
            };
            shelf.read_all(&take_up).await;
        });
    }

    /// Ends when the guest's list is empty: each confirmation shortens it, and so does each answer
    /// once the guest has been missing for [`SEARCH_FOR`].
    async fn keep_sending<D: Deliver>(self, route: Arc<D>, guest: GuestId) {
        let mut missing_since = None;
        while let Some(request) = self.oldest(guest) {
            let outcome = route.deliver(guest, &request, Instant::now() + COMMAND_BUDGET).await;
            let is_missing = outcome.as_ref().is_err_and(|problem| problem.code == Code::NotFound);
            missing_since = is_missing.then(|| missing_since.unwrap_or_else(Instant::now));
            let is_gone = missing_since.is_some_and(|since| since.elapsed() >= SEARCH_FOR);
            match outcome {
                Err(problem) if problem.retryable => self.put_off(guest, false).await,
                // A restart would bring the hold back.
                Ok(answer) if answer.is_uncopied() => self.put_off(guest, true).await,
                Err(problem) if !is_gone && !has_no_such_stop(problem.code) => {
                    sleep(SEARCH_AGAIN_AFTER).await
                }
                _ => drop(
                    self.owed
                        .lock()
                        .get_mut(&guest)
                        .and_then(|all| all.pop_front_if(|it| !it.is_renewed)),
                ),
            }
        }
    }

    /// Lets the guest's others go before its oldest.
    async fn put_off(&self, guest: GuestId, is_uncopied: bool) {
        if let Some(owed) = self.owed.lock().get_mut(&guest) {
            owed[0].is_uncopied |= is_uncopied;
            owed.rotate_left(1);
        }
        sleep(RETRY_AFTER).await
    }

    fn oldest(&self, guest: GuestId) -> Option<Request> {
        let mut all = self.owed.lock();
        let oldest = all.get_mut(&guest).and_then(VecDeque::front_mut).map(|owed| {
            owed.is_renewed = false;
            owed.request.clone()
        });
        if oldest.is_none() {
            all.remove(&guest);
            self.uncopied_pauses.lock().remove(&guest);
        }
        oldest
    }
}

/// Only a caller's end of a stop is refused so, and only by the guest itself.
fn has_no_such_stop(code: Code) -> bool {
    matches!(code, Code::StaleEpoch | Code::HoldLapsed | Code::TooOld | Code::TooLate)
}

async fn erase_when<D: Deliver>(
    mut confirmed: Confirmed,
    route: Arc<D>,
    guest: GuestId,
    request: Request,
) {
    let _closed = confirmed.changed().await;
    while route.erase_withdrawal(guest, request.delivery).await.is_err() {
        sleep(WRITE_AGAIN_AFTER).await;
    }
}

async fn shelve_until(
    mut confirmed: Confirmed,
    shelf: Arc<dyn Shelf>,
    guest: GuestId,
    request: Request,
) {
    while shelf.put(guest, &request).await.is_err() {
        if timeout(WRITE_AGAIN_AFTER, confirmed.changed()).await.is_ok() {
            break;
        }
    }
    unshelve_when(confirmed, shelf, guest, request.delivery).await;
}

/// One that stays behind is harmless, and the next daemon removes it.
async fn unshelve_when(
    mut confirmed: Confirmed,
    shelf: Arc<dyn Shelf>,
    guest: GuestId,
    delivery: DeliveryId,
) {
    let _closed = confirmed.changed().await;
    _ = shelf.remove(guest, delivery).await;
}
