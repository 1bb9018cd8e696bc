//! Carries a caller's command to its guest's authority, and cleans up after a lost reply.

mod uncopied;
mod withdrawals;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use stillpoint_api::{Code, CommandCall, Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_runstate::{Answer, Command, DeliveryId, Epoch, Request};
use tokio::time::{Instant, timeout, timeout_at};

pub use self::uncopied::{Reminder, reminds_of, uncopied_stops};
use self::withdrawals::Withdrawals;
use crate::Entropy;
use crate::traffic::Traffic;

/// How long a daemon spends on a command. The rest of a pause's 2 s is for the client's own trip,
/// and for threads that wake late on a saturated machine.
pub const COMMAND_BUDGET: Duration = Duration::from_millis(1200);

/// How long the error of a pause is held back, so that its withdrawal is stored first.
const STORE_WITHIN: Duration = Duration::from_millis(200);

/// Guests whose epoch is cached. Only those with a full window of receipts need an entry.
const MAX_STAMPS: usize = 65_536;

/// One way to a guest's authority.
#[async_trait]
pub trait Deliver: Send + Sync + 'static {
    /// Whether it is still there when a guest's host has died, and then reaches the guest's successor.
    const OUTLIVES_GUESTS: bool = false;

    /// Follows the guest if it moves, and returns by `deadline`. It sends again only after an
    /// explicit refusal, never after an unknown outcome.
    async fn deliver(&self, guest: GuestId, request: &Request, deadline: Instant)
    -> Result<Answer>;

    /// Puts it where it outlives this daemon, and is given to [`Courier::take_up`].
    async fn store_withdrawal(&self, guest: GuestId, request: &Request) -> Result<()>;

    /// Succeeds also if it is not there.
    async fn erase_withdrawal(&self, guest: GuestId, delivery: DeliveryId) -> Result<()>;
}

/// A daemon's own disk, for when what [`Deliver::store_withdrawal`] writes to is out of reach.
#[async_trait]
pub trait Shelf: Send + Sync + 'static {
    async fn put(&self, guest: GuestId, withdrawal: &Request) -> io::Result<()>;

    /// Succeeds also if it is not there.
    async fn remove(&self, guest: GuestId, delivery: DeliveryId) -> io::Result<()>;

    /// Gives `found` each one, perhaps more than once, and returns when all have been read.
    async fn read_all(&self, found: &(dyn Fn(GuestId, Request) + Sync));
}

pub struct Courier {
    entropy: Arc<Entropy>,
    stamps: Mutex<BTreeMap<GuestId, Epoch>>,
    withdrawals: Withdrawals,
    traffic: Traffic<GuestId>,
}

impl Courier {
    pub fn new(entropy: Arc<Entropy>) -> Self {
        let (stamps, withdrawals, traffic) = Default::default();
        Self { entropy, stamps, withdrawals, traffic }
    }

    /// Sends one delivery of a command. A pause that fails is withdrawn in the background until the
    /// authority confirms it or the guest is gone.
    pub async fn send<D: Deliver>(
        &self,
        route: &Arc<D>,
        guest: GuestId,
        call: CommandCall,
        deadline: Instant,
    ) -> Result<Answer> {
        let deadline = call.deadline.map_or(deadline, |own| deadline.min(own.into()));
        let CommandCall { command, request_id: id, seen_epoch, caller, delivery, .. } = call;
        let is_pause = matches!(command, Command::Pause { .. });
        if is_pause {
            self.traffic.check_pause(&guest)?;
            if self.withdrawals.is_full(guest) {
                let detail = "too many earlier pauses of this guest are still being withdrawn";
                return Err(Problem::new(Code::Overloaded, detail));
            }
        }
        // Without a stamp, a delivery that is delayed past the guest's memory could act twice.
        let stamp = seen_epoch.or(self.stamps.lock().get(&guest).copied()).unwrap_or(0);
        let needs_hold = is_pause && delivery.is_some();
        let delivery = match delivery {
            Some(group) if is_pause && group.is_group() => group.trip(self.entropy.draw()),
            named => named.unwrap_or_else(|| DeliveryId(self.entropy.draw())),
        };
        let under_way = self.traffic.enter(guest);
        let mut request = Request {
            delivery,
            seen_epoch: Some(stamp),
            caller,
            needs_hold,
            with_earlier_tries: call.with_earlier_tries,
            is_undated: seen_epoch.is_none(),
            ..Request::new(id, command)
        };
        let mut outcome = route.deliver(guest, &request, deadline).await;
        if let (None, Err(Problem { code: Code::TooOld, epoch: Some(epoch), .. })) =
            (seen_epoch, &outcome)
        {
            request.seen_epoch = Some(*epoch);
            self.remember_stamp(guest, *epoch);
            outcome = route.deliver(guest, &request, deadline).await;
        }
        under_way.finish(&outcome);
        if let Ok(answer) = &outcome
            && D::OUTLIVES_GUESTS
            && let Err(problem) = self.remember(route, guest, &request, answer, deadline).await
        {
            outcome = Err(problem);
        }
        if let (true, Err(problem)) = (is_pause, &mut outcome) {
            self.withdraw(route, guest, request, problem).await;
        } else if D::OUTLIVES_GUESTS
            && request.command.ends_a_stop()
            && outcome.as_ref().is_ok_and(Answer::is_uncopied)
        {
            let stored = self.withdrawals.see_through(route, guest, request);
            if timeout(STORE_WITHIN, stored).await == Ok(false) {
                let detail = "the stop is over, but too few hosts know that; repeat the call";
                return Err(Problem::unreachable(detail));
            }
        }
        outcome
    }

    /// Stores a reminder of a command that only its host knows. Fails if that is still so at the
    /// deadline, since another controller could then restart the guest without it.
    async fn remember<D: Deliver>(
        &self,
        route: &Arc<D>,
        guest: GuestId,
        request: &Request,
        answer: &Answer,
        deadline: Instant,
    ) -> Result<()> {
        let (Answer::Held { epoch, durable, .. } | Answer::Accepted { epoch, durable }) = *answer
        else {
            return Ok(());
        };
        let is_crowded = self.withdrawals.is_crowded(guest);
        if is_crowded && durable != Some(true) && matches!(answer, Answer::Held { .. }) {
            self.withdrawals.note_uncopied_pause(guest, epoch, request.id.clone());
        }
        let Some(kind) = Reminder::of(&request.command).filter(|_| answer.is_uncopied()) else {
            return Ok(());
        };
        let reminder = if is_crowded { Reminder::More } else { kind }.request(&request.id, epoch);
        let stored = self.withdrawals.remind(route, guest, reminder);
        timeout_at(deadline.max(Instant::now() + STORE_WITHIN), stored).await.map_err(|_| {
            Problem::unreachable(
                "neither the ledger nor enough hosts could record the command; repeat the call",
            )
        })
    }

    fn remember_stamp(&self, guest: GuestId, epoch: Epoch) {
        let stamps = &mut *self.stamps.lock();
        if stamps.len() >= MAX_STAMPS {
            stamps.clear();
        }
        stamps.insert(guest, epoch);
    }

    /// Sends a withdrawal that some daemon has stored, and erases it when it is confirmed.
    pub fn take_up<D: Deliver>(&self, route: &Arc<D>, guest: GuestId, stored: Request) {
        self.withdrawals.take_up(route, guest, stored);
    }

    /// Takes up the withdrawals on `shelf`, and puts each later one there too. Call it at most once.
    pub fn keep_withdrawals_on<D: Deliver>(&self, route: &Arc<D>, shelf: Arc<dyn Shelf>) {
        self.withdrawals.keep_on(route, shelf);
    }

    async fn withdraw<D: Deliver>(
        &self,
        route: &Arc<D>,
        guest: GuestId,
        pause: Request,
        problem: &mut Problem,
    ) {
        let request = Request { command: Command::Withdraw, ..pause };
        // One host may refuse the token after another has taken the hold, and passed the guest on.
        if problem.outcome_unknown() || matches!(problem.code, Code::Failed | Code::Unauthorized) {
            let stored = self.withdrawals.send_and_store(route, guest, request);
            if timeout(STORE_WITHIN, stored).await.is_err() {
                problem.detail +=
                    "; its withdrawal is not stored yet, so withdraw the pause yourself too";
            }
        } else if problem.retryable && !problem.unsent {
            // A passing refusal leaves no receipt, so a repeated message could still take a hold.
            _ = self.withdrawals.send(route, guest, request);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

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
            (served <= deadline).then_some(Answer::accepted(1)).ok_or_else(late)
        }

        async fn store_withdrawal(&self, _: GuestId, _: &Request) -> Result<()> {
            Ok(())
        }

        async fn erase_withdrawal(&self, _: GuestId, _: DeliveryId) -> Result<()> {
            Ok(())
        }
    }

    /// Refuses the token of each pause, and notes all that it is sent.
    #[derive(Default)]
    struct Revoking(Mutex<Vec<Request>>);

    #[async_trait]
    impl Deliver for Revoking {
        async fn deliver(&self, _: GuestId, request: &Request, _: Instant) -> Result<Answer> {
            self.0.lock().push(request.clone());
            match request.command {
                Command::Withdraw => Ok(Answer::accepted(1)),
                _ => Err(stillpoint_api::revoked_token()),
            }
        }

        async fn store_withdrawal(&self, _: GuestId, _: &Request) -> Result<()> {
            Ok(())
        }

        async fn erase_withdrawal(&self, _: GuestId, _: DeliveryId) -> Result<()> {
            Ok(())
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_pause_whose_token_a_host_refuses_is_withdrawn() {
        let (courier, route) =
            (Courier::new(Arc::new(Entropy::seeded(1))), Arc::<Revoking>::default());
        let call = CommandCall::new("pause", Command::Pause { ttl: None, holder: String::new() });
        courier.send(&route, GuestId(1), call, Instant::now() + COMMAND_BUDGET).await.unwrap_err();
        sleep(COMMAND_BUDGET).await;
        let [pause, withdrawal] = &route.0.lock()[..] else { panic!("it was not withdrawn") };
        assert_eq!(
            (&withdrawal.command, withdrawal.delivery),
            (&Command::Withdraw, pause.delivery)
        );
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
