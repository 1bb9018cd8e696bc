//! Carries a caller's command to its guest's authority, and cleans up after a lost reply.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use stillpoint_api::{Code, CommandCall, Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_runstate::{Answer, Command, DeliveryId, Epoch, Request};
use tokio::time::{Instant, sleep};

use crate::Entropy;
use crate::traffic::Traffic;

/// How long a daemon spends on a command. The rest of a pause's 2 s is for the client's own trip,
/// and for threads that wake late on a saturated machine.
pub const COMMAND_BUDGET: Duration = Duration::from_millis(1200);

/// The most withdrawals that may wait for one guest. Further pauses are refused unsent.
const MAX_WITHDRAWALS: usize = 1024;

const RETRY_AFTER: Duration = Duration::from_millis(100);

/// A ledger that has forgotten a guest finds it again when its silent host returns, so a withdrawal
/// does not give up on a missing guest at once.
const SEARCH_FOR: Duration = Duration::from_secs(24 * 3600);
const SEARCH_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// Guests whose epoch is cached. Only those with a full window of receipts need an entry.
const MAX_STAMPS: usize = 65_536;

/// One way to a guest's authority.
#[async_trait]
pub trait Deliver: Send + Sync + 'static {
    /// Follows the guest if it moves, and returns by `deadline`. It sends again only after an
    /// explicit refusal, never after an unknown outcome.
    async fn deliver(&self, guest: GuestId, request: &Request, deadline: Instant)
    -> Result<Answer>;
}

#[derive(Default)]
struct Memory {
    stamps: BTreeMap<GuestId, Epoch>,
    withdrawals: BTreeMap<GuestId, Vec<Request>>,
}

pub struct Courier {
    entropy: Arc<Entropy>,
    memory: Arc<Mutex<Memory>>,
    traffic: Traffic<GuestId>,
}

impl Courier {
    pub fn new(entropy: Arc<Entropy>) -> Self {
        Self { entropy, memory: Arc::default(), traffic: Traffic::default() }
    }

    /// Sends one delivery of a command. A pause that fails for a passing cause is withdrawn in the
    /// background until the authority confirms it or the guest is gone.
    pub async fn send<D: Deliver>(
        &self,
        route: &Arc<D>,
        guest: GuestId,
        call: CommandCall,
        deadline: Instant,
    ) -> Result<Answer> {
        let deadline = call.deadline.map_or(deadline, |own| deadline.min(own.into()));
        let CommandCall { command, request_id: id, seen_epoch, caller, .. } = call;
        let is_pause = matches!(command, Command::Pause { .. });
        if is_pause {
            self.traffic.check_pause(&guest)?;
        }
        let stamp = {
            let memory = self.memory.lock();
            if is_pause
                && memory.withdrawals.get(&guest).is_some_and(|w| w.len() >= MAX_WITHDRAWALS)
            {
                return Err(Problem::new(
                    Code::Overloaded,
                    "too many earlier pauses of this guest are still being withdrawn",
                ));
            }
            // Without a stamp, a delivery that is delayed past the guest's memory could act twice.
            seen_epoch.or(memory.stamps.get(&guest).copied()).unwrap_or(0)
        };
        let delivery = DeliveryId(self.entropy.draw());
        let under_way = self.traffic.enter(guest);
        let mut request = Request { id, delivery, seen_epoch: Some(stamp), caller, command };
        let mut outcome = route.deliver(guest, &request, deadline).await;
        if let (None, Err(Problem { code: Code::TooOld, epoch: Some(epoch), .. })) =
            (seen_epoch, &outcome)
        {
            request.seen_epoch = Some(*epoch);
            self.remember_stamp(guest, *epoch);
            outcome = route.deliver(guest, &request, deadline).await;
        }
        under_way.finish(&outcome);
        // A passing refusal leaves no receipt, so a repeated message could still take a hold.
        if is_pause && outcome.as_ref().is_err_and(|problem| problem.retryable && !problem.unsent) {
            self.withdraw(route, guest, Request { command: Command::Withdraw, ..request });
        }
        outcome
    }

    fn remember_stamp(&self, guest: GuestId, epoch: Epoch) {
        let stamps = &mut self.memory.lock().stamps;
        if stamps.len() >= MAX_STAMPS {
            stamps.clear();
        }
        stamps.insert(guest, epoch);
    }

    fn withdraw<D: Deliver>(&self, route: &Arc<D>, guest: GuestId, request: Request) {
        let mut memory = self.memory.lock();
        let has_task = memory.withdrawals.contains_key(&guest);
        memory.withdrawals.entry(guest).or_default().push(request);
        if !has_task {
            crate::spawn(keep_withdrawing(route.clone(), self.memory.clone(), guest));
        }
    }
}

/// Ends when the guest's list is empty: each confirmation shortens it, and so does each answer once
/// the guest has been missing for [`SEARCH_FOR`].
async fn keep_withdrawing<D: Deliver>(route: Arc<D>, memory: Arc<Mutex<Memory>>, guest: GuestId) {
    let mut missing_since = None;
    while let Some(request) = next_withdrawal(&memory, guest) {
        let outcome = route.deliver(guest, &request, Instant::now() + COMMAND_BUDGET).await;
        let is_missing = outcome.as_ref().is_err_and(|problem| {
            matches!(problem.code, Code::NotFound | Code::NotHere | Code::Lost)
        });
        missing_since = is_missing.then(|| missing_since.unwrap_or_else(Instant::now));
        if missing_since.is_some_and(|since| since.elapsed() < SEARCH_FOR) {
            sleep(SEARCH_AGAIN_AFTER).await;
        } else if outcome.is_err_and(|problem| problem.retryable) {
            sleep(RETRY_AFTER).await;
        } else if let Some(waiting) = memory.lock().withdrawals.get_mut(&guest) {
            waiting.retain(|other| other.delivery != request.delivery);
        }
    }
}

fn next_withdrawal(memory: &Mutex<Memory>, guest: GuestId) -> Option<Request> {
    let withdrawals = &mut memory.lock().withdrawals;
    let next = withdrawals.get(&guest).and_then(|waiting| waiting.first().cloned());
    if next.is_none() {
        withdrawals.remove(&guest);
    }
    next
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Serves one command at a time, in order, even one whose caller has given up.
    struct SlowGuest(Mutex<Instant>);

    #[async_trait]
    impl Deliver for SlowGuest {
        async fn deliver(&self, _: GuestId, _: &Request, deadline: Instant) -> Result<Answer> {
            let served = {
                let mut free_at = self.0.lock();
                *free_at = Instant::now().max(*free_at) + Duration::from_millis(5);
                *free_at
            };
            tokio::time::sleep_until(served.min(deadline)).await;
            let late = || Problem::unreachable("too late");
            (served <= deadline).then_some(Answer::Accepted { epoch: 1 }).ok_or_else(late)
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_guest_that_gets_more_pauses_than_it_can_take_still_serves_all_that_it_can() {
        let courier = Arc::new(Courier::new(Arc::new(Entropy::seeded(1))));
        let guest = Arc::new(SlowGuest(Mutex::new(Instant::now())));
        let mut calls = tokio::task::JoinSet::new();
        for number in 0..2500 {
            let (courier, guest) = (courier.clone(), guest.clone());
            let pause = Command::Pause { ttl: None, holder: String::new() };
            let call = CommandCall::new(format!("pause-{number}"), pause);
            let deadline = Instant::now() + COMMAND_BUDGET;
            calls.spawn(async move { courier.send(&guest, GuestId(1), call, deadline).await });
            sleep(Duration::from_millis(4)).await;
        }
        let refusals: Vec<_> = calls.join_all().await.into_iter().flat_map(Result::err).collect();
        // In these 10 s it can take 2,000.
        assert!((1..=500).contains(&refusals.len()), "{} were refused", refusals.len());
        assert!(refusals.iter().all(|problem| problem.code == Code::Overloaded));
        assert!(courier.traffic.is_idle());
    }
}
