//! Takes back pauses whose answers never came.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use stillpoint_api::{Code, Problem, Result};
use tokio::sync::watch;

use super::failover::Servers;
use super::server::{Call, Pace};
use crate::{Paused, Released, Resume, new_request_id};

/// The most withdrawals that may be owed to one guest. Further pauses are refused unsent.
const MAX_OWED: usize = 4096;
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// Thousands of guests can be out of reach at once, and their retries must not swamp the servers.
const LONGEST_WAIT: Duration = Duration::from_millis(800);

pub struct Withdrawals {
    servers: Arc<Servers>,
    /// The pauses' request ids, for each guest. A guest with an entry has one task.
    owed: watch::Sender<HashMap<String, VecDeque<String>>>,
}

/// A pause in transit, which is withdrawn on drop unless it was settled.
pub struct Unsettled<'a> {
    withdrawals: &'a Arc<Withdrawals>,
    guest: &'a str,
    request_id: Option<String>,
}

impl Withdrawals {
    pub fn new(servers: Arc<Servers>) -> Self {
        Self { servers, owed: watch::Sender::default() }
    }

    pub fn watch<'a>(self: &'a Arc<Self>, guest: &'a str, id: String) -> Result<Unsettled<'a>> {
        if self.owed.borrow().get(guest).is_some_and(|owed| owed.len() >= MAX_OWED) {
            let detail = "too many earlier pauses of this guest are still being withdrawn";
            return Err(Problem::new(Code::Overloaded, detail));
        }
        Ok(Unsettled { withdrawals: self, guest, request_id: Some(id) })
    }

    pub async fn all_confirmed(&self) {
        _ = self.owed.subscribe().wait_for(HashMap::is_empty).await;
    }

    /// Ends when the guest's list is empty: each confirmation shortens it.
    async fn keep_withdrawing(self: Arc<Self>, guest: String) {
        while let Some(pause) = self.next(&guest) {
            let resume = Resume {
                pause_request_id: Some(pause),
                request_id: Some(new_request_id()),
                ..Resume::default()
            };
            let call = Call::post(Pace::Command, super::path("guests", &guest, "/resume"), &resume);
            let mut wait = RETRY_AFTER;
            while self.servers.call::<Released>(&call).await.is_err_and(|no| no.retryable) {
                tokio::time::sleep(wait).await;
                wait = LONGEST_WAIT.min(wait * 2);
            }
        }
    }

    fn next(&self, guest: &str) -> Option<String> {
        let mut next = None;
        self.owed.send_modify(|owed| {
            next = owed.get_mut(guest).and_then(VecDeque::pop_front);
            if next.is_none() {
                owed.remove(guest);
            }
        });
        next
    }
}

impl Unsettled<'_> {
    pub fn settle(mut self, outcome: Result<Paused>) -> Result<Paused> {
        match (outcome, &self.request_id) {
            (Err(problem), Some(id)) if problem.outcome_unknown() => Err(Problem {
                detail: format!("{problem}; the pause {id} is being withdrawn"),
                retryable: false,
                ..problem
            }),
            (outcome, _) => {
                self.request_id = None;
                outcome
            }
        }
    }
}

impl Drop for Unsettled<'_> {
    fn drop(&mut self) {
        let Some(request_id) = self.request_id.take() else { return };
        let Ok(runtime) = tokio::runtime::Handle::try_current() else { return };
        let mut has_task = false;
        self.withdrawals.owed.send_modify(|owed| {
            has_task = owed.contains_key(self.guest);
            owed.entry(self.guest.into()).or_default().push_back(request_id);
        });
        if !has_task {
            runtime.spawn(self.withdrawals.clone().keep_withdrawing(self.guest.into()));
        }
    }
}
