//! The pauses that a daemon has answered with an error, and must still take back.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_api::Code;
use stillpoint_handoff::GuestId;
use stillpoint_runstate::{DeliveryId, Request};
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep, timeout};

use super::{COMMAND_BUDGET, Deliver, Shelf};
use crate::spawn;

/// The most that may wait for one guest. Further pauses are refused unsent.
const MAX_OWED: usize = 1024;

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
    /// Dropped when the guest has confirmed it.
    unconfirmed: watch::Sender<()>,
}

/// Closes when the guest has confirmed a withdrawal.
type Confirmed = watch::Receiver<()>;

#[derive(Clone, Default)]
pub struct Withdrawals {
    /// A guest with an entry has one task.
    owed: Arc<Mutex<BTreeMap<GuestId, VecDeque<Owed>>>>,
    shelf: Arc<OnceLock<Arc<dyn Shelf>>>,
}

impl Withdrawals {
    pub fn is_full(&self, guest: GuestId) -> bool {
        self.owed.lock().get(&guest).is_some_and(|owed| owed.len() >= MAX_OWED)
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
        owed.push_back(Owed { request, unconfirmed });
        Ok(confirmed)
    }

    /// Also stores it. The channel closes once it is stored or confirmed.
    pub fn send_and_store<D: Deliver>(
        &self,
        route: &Arc<D>,
        guest: GuestId,
        request: Request,
    ) -> oneshot::Receiver<()> {
        let (unstored, safe) = oneshot::channel();
        let (route, confirmed) = (route.clone(), self.send(route, guest, request.clone()));
        let Ok(mut confirmed) = confirmed else { return safe };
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
        safe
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
                Err(problem) if problem.retryable => sleep(RETRY_AFTER).await,
                // A restart would bring the hold back.
                Ok(stillpoint_runstate::Answer::Released { durable: Some(false), .. }) => {
                    self.owed.lock().get_mut(&guest).into_iter().for_each(|it| it.rotate_left(1));
                    sleep(RETRY_AFTER).await
                }
                Err(_) if !is_gone => sleep(SEARCH_AGAIN_AFTER).await,
                _ => drop(self.owed.lock().get_mut(&guest).and_then(VecDeque::pop_front)),
            }
        }
    }

    fn oldest(&self, guest: GuestId) -> Option<Request> {
        let mut all = self.owed.lock();
        let oldest = all.get(&guest).and_then(VecDeque::front).map(|owed| owed.request.clone());
        if oldest.is_none() {
            all.remove(&guest);
        }
        oldest
    }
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
