//! The pauses that a daemon has answered with an error, and must still take back.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_handoff::GuestId;
use stillpoint_runstate::Request;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::{COMMAND_BUDGET, Deliver};
use crate::spawn;

/// The most that may wait for one guest. Further pauses are refused unsent.
const MAX_OWED: usize = 1024;

const RETRY_AFTER: Duration = Duration::from_millis(100);
const WRITE_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// After a final refusal. A guest that is missing may be found on a host that returns, or be
/// recovered with its holds.
const SEARCH_FOR: Duration = Duration::from_secs(24 * 3600);
const SEARCH_AGAIN_AFTER: Duration = Duration::from_secs(1);

struct Owed {
    request: Request,
    /// Dropped when the guest has confirmed it.
    _unconfirmed: oneshot::Sender<()>,
}

/// A guest with an entry has one task.
#[derive(Clone, Default)]
pub struct Withdrawals(Arc<Mutex<BTreeMap<GuestId, VecDeque<Owed>>>>);

impl Withdrawals {
    pub fn is_full(&self, guest: GuestId) -> bool {
        self.0.lock().get(&guest).is_some_and(|owed| owed.len() >= MAX_OWED)
    }

    /// Sends it until it is confirmed, which closes the channel. None if it is being sent already.
    pub fn send<D: Deliver>(
        &self,
        route: &Arc<D>,
        guest: GuestId,
        request: Request,
    ) -> Option<oneshot::Receiver<()>> {
        let mut all = self.0.lock();
        if !all.contains_key(&guest) {
            spawn(self.clone().keep_sending(route.clone(), guest));
        }
        let owed = all.entry(guest).or_default();
        if owed.iter().any(|other| other.request.delivery == request.delivery) {
            return None;
        }
        let (_unconfirmed, confirmed) = oneshot::channel();
        owed.push_back(Owed { request, _unconfirmed });
        Some(confirmed)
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
        let Some(mut confirmed) = confirmed else { return safe };
        spawn(async move {
            // A write that fails may land all the same, and is then taken up like another daemon's.
            while route.store_withdrawal(guest, &request).await.is_err() {
                if timeout(WRITE_AGAIN_AFTER, &mut confirmed).await.is_ok() {
                    return;
                }
            }
            drop(unstored);
            erase_when(confirmed, route, guest, request).await;
        });
        safe
    }

    pub fn take_up<D: Deliver>(&self, route: &Arc<D>, guest: GuestId, stored: Request) {
        if let Some(confirmed) = self.send(route, guest, stored.clone()) {
            spawn(erase_when(confirmed, route.clone(), guest, stored));
        }
    }

    /// Ends when the guest's list is empty: each confirmation shortens it, and so does each answer
    /// once the guest has been missing for [`SEARCH_FOR`].
    async fn keep_sending<D: Deliver>(self, route: Arc<D>, guest: GuestId) {
        let mut missing_since = None;
        while let Some(request) = self.oldest(guest) {
            let outcome = route.deliver(guest, &request, Instant::now() + COMMAND_BUDGET).await;
            let is_missing = outcome.as_ref().is_err_and(|problem| !problem.retryable);
            missing_since = is_missing.then(|| missing_since.unwrap_or_else(Instant::now));
            if missing_since.is_some_and(|since| since.elapsed() < SEARCH_FOR) {
                sleep(SEARCH_AGAIN_AFTER).await;
            } else if outcome.is_err() && !is_missing {
                sleep(RETRY_AFTER).await;
            } else {
                self.0.lock().get_mut(&guest).and_then(VecDeque::pop_front);
            }
        }
    }

    fn oldest(&self, guest: GuestId) -> Option<Request> {
        let mut all = self.0.lock();
        let oldest = all.get(&guest).and_then(VecDeque::front).map(|owed| owed.request.clone());
        if oldest.is_none() {
            all.remove(&guest);
        }
        oldest
    }
}

async fn erase_when<D: Deliver>(
    confirmed: oneshot::Receiver<()>,
    route: Arc<D>,
    guest: GuestId,
    request: Request,
) {
    let _closed = confirmed.await;
    while route.erase_withdrawal(guest, request.delivery).await.is_err() {
        sleep(WRITE_AGAIN_AFTER).await;
    }
}
