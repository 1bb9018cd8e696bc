//! Takes back pauses whose answers never came.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use stillpoint_api::{Code, Problem, Result};
use tokio::sync::watch;

use super::failover::Servers;
use super::server::{Call, Pace};
use crate::{Released, Resume, new_request_id};

/// The most withdrawals that may be owed to one guest. Further pauses are refused unsent.
const MAX_OWED: usize = 4096;
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// Thousands of guests can be out of reach at once, and their retries must not swamp the servers.
const LONGEST_WAIT: Duration = Duration::from_millis(800);

/// A pause that failed, and may have left a hold.
#[derive(Clone, Debug, PartialEq)]
pub struct Unconfirmed {
    pub guest: String,
    pub request_id: String,
}

#[derive(Clone)]
pub struct Withdrawal {
    pub request_id: String,
    /// None takes back the whole request.
    pub try_id: Option<String>,
}

#[derive(Default)]
struct Debts {
    /// A guest with an entry has one task.
    owed: HashMap<String, VecDeque<Withdrawal>>,
    /// The latest that no server would take.
    given_up: VecDeque<Unconfirmed>,
}

pub struct Withdrawals {
    servers: Arc<Servers>,
    debts: watch::Sender<Debts>,
}

impl Withdrawals {
    pub fn new(servers: Arc<Servers>) -> Self {
        Self { servers, debts: watch::Sender::default() }
    }

    pub fn check_room(&self, guest: &str) -> Result<()> {
        if self.debts.borrow().owed.get(guest).is_some_and(|owed| owed.len() >= MAX_OWED) {
            let detail = "too many earlier pauses of this guest are still being withdrawn";
            return Err(Problem::new(Code::Overloaded, detail));
        }
        Ok(())
    }

    pub fn send(self: &Arc<Self>, guest: &str, withdrawal: Withdrawal) {
        let Ok(runtime) = tokio::runtime::Handle::try_current() else {
            return self.give_up(guest, withdrawal.request_id);
        };
        let mut has_task = false;
        self.debts.send_modify(|Debts { owed, .. }| {
            has_task = owed.contains_key(guest);
            owed.entry(guest.into()).or_default().push_back(withdrawal);
        });
        if !has_task {
            runtime.spawn(self.clone().keep_withdrawing(guest.into()));
        }
    }

    pub fn give_up(&self, guest: &str, request_id: String) {
        self.debts.send_modify(|Debts { given_up, .. }| {
            if given_up.len() == MAX_OWED {
                given_up.pop_front();
            }
            given_up.push_back(Unconfirmed { guest: guest.into(), request_id });
        });
    }

    pub async fn none_under_way(&self) {
        _ = self.debts.subscribe().wait_for(|debts| debts.owed.is_empty()).await;
    }

    /// Those under way, and those given up since the last call.
    pub fn take_unconfirmed(&self) -> Vec<Unconfirmed> {
        let mut all = Vec::new();
        self.debts.send_modify(|Debts { owed, given_up }| {
            all.extend(given_up.drain(..));
            for (guest, owed) in owed {
                let ids = owed.iter().map(|withdrawal| withdrawal.request_id.clone());
                all.extend(ids.map(|request_id| Unconfirmed { guest: guest.clone(), request_id }));
            }
        });
        all.dedup();
        all
    }

    /// Ends when the guest's list is empty: each final answer shortens it.
    async fn keep_withdrawing(self: Arc<Self>, guest: String) {
        let mut next = self.debts.borrow().owed[&guest].front().cloned();
        while let Some(withdrawal) = next.take() {
            if !self.is_confirmed(&guest, &withdrawal).await {
                self.give_up(&guest, withdrawal.request_id);
            }
            self.debts.send_modify(|Debts { owed, .. }| {
                next = owed.get_mut(&guest).and_then(|rest| {
                    rest.pop_front();
                    rest.front().cloned()
                });
                if next.is_none() {
                    owed.remove(&guest);
                }
            });
        }
    }

    async fn is_confirmed(&self, guest: &str, withdrawal: &Withdrawal) -> bool {
        let resume = Resume {
            pause_request_id: Some(withdrawal.request_id.clone()),
            try_id: withdrawal.try_id.clone(),
            request_id: Some(new_request_id()),
            ..Resume::default()
        };
        let call = Call::post(Pace::Command, super::path("guests", guest, "/resume"), &resume);
        let mut wait = RETRY_AFTER;
        loop {
            let Err(refusal) = self.servers.ask_each::<Released>(&call, proves_no_hold).await
            else {
                return true;
            };
            if !refusal.retryable {
                return proves_no_hold(&refusal);
            }
            tokio::time::sleep(wait).await;
            wait = LONGEST_WAIT.min(wait * 2);
        }
    }
}

/// Any other refusal speaks only for its own try. A lost guest may be recovered with its holds.
fn proves_no_hold(refusal: &Problem) -> bool {
    matches!(refusal.code, Code::HoldLapsed | Code::StaleEpoch | Code::NotFound)
}
