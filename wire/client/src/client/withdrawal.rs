//! Takes back pauses whose answers never came.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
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

/// Withdrawals that one client hands to another.
#[derive(Clone, Serialize, Deserialize)]
pub struct Owed(pub(super) HashMap<String, VecDeque<Withdrawal>>);

impl Owed {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// These then end the hold for earlier runs of the job too, but not for later ones. The plain
    /// withdrawals follow, for a server of 0.4.0.
    pub fn with_earlier_tries(mut self) -> Self {
        for owed in self.0.values_mut() {
            let wider = owed.iter().map(|it| Withdrawal { with_earlier_tries: true, ..it.clone() });
            *owed = wider.chain(owed.iter().cloned()).collect();
        }
        self
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Withdrawal {
    pub request_id: String,
    /// None takes back the whole request.
    pub try_id: Option<String>,
    #[serde(default)]
    with_earlier_tries: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) receipt: Option<String>,
}

impl Withdrawal {
    pub fn new(request_id: String, try_id: Option<String>) -> Self {
        Self { request_id, try_id, with_earlier_tries: false, receipt: None }
    }
}

#[derive(Default)]
struct Debts {
    owed: HashMap<String, VecDeque<Withdrawal>>,
    /// The guests with an entry and no task, such as when its runtime has ended.
    unattended: HashSet<String>,
    /// The latest that no server would take.
    given_up: VecDeque<Unconfirmed>,
    /// Those of them that were sent. A later try may succeed, as after a lost guest's recovery.
    refused: VecDeque<(String, Withdrawal)>,
}

pub struct Withdrawals {
    servers: Arc<Servers>,
    debts: watch::Sender<Debts>,
}

impl Withdrawals {
    pub fn new(servers: Arc<Servers>) -> Self {
        Self { servers, debts: watch::Sender::default() }
    }

    pub fn check_room(self: &Arc<Self>, guest: &str) -> Result<()> {
        self.attend();
        if self.debts.borrow().owed.get(guest).is_some_and(|owed| owed.len() >= MAX_OWED) {
            let detail = "too many earlier pauses of this guest are still being withdrawn";
            return Err(Problem::new(Code::Overloaded, detail));
        }
        Ok(())
    }

    pub fn send(self: &Arc<Self>, guest: &str, withdrawal: Withdrawal) {
        self.debts.send_modify(|Debts { owed, unattended, .. }| {
            if !owed.contains_key(guest) {
                unattended.insert(guest.into());
            }
            owed.entry(guest.into()).or_default().push_back(withdrawal);
        });
        self.attend();
    }

    pub fn owed(&self) -> Owed {
        let debts = self.debts.borrow();
        let mut owed = debts.owed.clone();
        for (guest, withdrawal) in debts.refused.iter().cloned() {
            owed.entry(guest).or_default().push_back(withdrawal);
        }
        Owed(owed)
    }

    pub fn take_over(self: &Arc<Self>, Owed(owed): Owed) {
        for (guest, withdrawals) in owed {
            withdrawals.into_iter().for_each(|withdrawal| self.send(&guest, withdrawal));
        }
    }

    /// Starts the tasks that are missing, if there is a runtime.
    fn attend(self: &Arc<Self>) {
        let Ok(runtime) = tokio::runtime::Handle::try_current() else { return };
        let mut guests = HashSet::new();
        self.debts.send_if_modified(|debts| {
            guests = std::mem::take(&mut debts.unattended);
            false
        });
        for guest in guests {
            runtime.spawn(
                Attendant { withdrawals: self.clone(), guest: Some(guest) }.keep_withdrawing(),
            );
        }
    }

    pub fn give_up(&self, guest: &str, request_id: String) {
        self.debts.send_modify(|Debts { given_up, .. }| {
            push_latest(given_up, Unconfirmed { guest: guest.into(), request_id });
        });
    }

    pub async fn none_under_way(self: &Arc<Self>) {
        let mut debts = self.debts.subscribe();
        while !debts.borrow_and_update().owed.is_empty() {
            self.attend();
            _ = debts.changed().await;
        }
    }

    /// Those under way, and those given up since the last call.
    pub fn take_unconfirmed(&self) -> Vec<Unconfirmed> {
        let mut all = Vec::new();
        self.debts.send_modify(|Debts { owed, given_up, .. }| {
            all.extend(given_up.drain(..));
            for (guest, owed) in owed {
                let ids = owed.iter().map(|withdrawal| withdrawal.request_id.clone());
                all.extend(ids.map(|request_id| Unconfirmed { guest: guest.clone(), request_id }));
            }
        });
        all.dedup();
        all
    }

    async fn is_confirmed(&self, guest: &str, withdrawal: &Withdrawal) -> bool {
        let resume = Resume {
            pause_request_id: Some(withdrawal.request_id.clone()),
            try_id: withdrawal.try_id.clone(),
            with_earlier_tries: withdrawal.with_earlier_tries,
            request_id: Some(new_request_id()),
            ..Resume::default()
        };
        let mut call = Call::post(Pace::Command, super::path("guests", guest, "/resume"), &resume);
        call.has_own_id = withdrawal.try_id.is_none();
        call.receipt = withdrawal.receipt.as_ref().and_then(|it| it.try_into().ok());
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

fn push_latest<T>(latest: &mut VecDeque<T>, new: T) {
    if latest.len() == MAX_OWED {
        latest.pop_front();
    }
    latest.push_back(new);
}

/// The one task that sends a guest's withdrawals.
struct Attendant {
    withdrawals: Arc<Withdrawals>,
    /// Taken when none is left.
    guest: Option<String>,
}

impl Attendant {
    /// Ends when the guest's list is empty: each final answer shortens it.
    async fn keep_withdrawing(mut self) {
        let withdrawals = self.withdrawals.clone();
        while let Some(guest) = self.guest.clone() {
            let withdrawal = withdrawals.debts.borrow().owed[&guest][0].clone();
            if !withdrawals.is_confirmed(&guest, &withdrawal).await {
                withdrawals.give_up(&guest, withdrawal.request_id.clone());
                withdrawals.debts.send_modify(|Debts { refused, .. }| {
                    push_latest(refused, (guest.clone(), withdrawal));
                });
            }
            withdrawals.debts.send_modify(|Debts { owed, .. }| {
                owed.get_mut(&guest).and_then(VecDeque::pop_front);
                if owed[&guest].is_empty() {
                    owed.remove(&guest);
                    self.guest = None;
                }
            });
        }
    }
}

impl Drop for Attendant {
    fn drop(&mut self) {
        if let Some(guest) = self.guest.take() {
            self.withdrawals.debts.send_modify(|debts| _ = debts.unattended.insert(guest));
        }
    }
}

/// Any other refusal speaks only for its own try. A lost guest may be recovered with its holds.
pub fn proves_no_hold(refusal: &Problem) -> bool {
    matches!(refusal.code, Code::HoldLapsed | Code::StaleEpoch | Code::TooOld | Code::NotFound)
}
