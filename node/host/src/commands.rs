//! Brings a call to the copy that has the right to run, waiting out a switch-over.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use stillpoint_api::{Code, Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_machine::MachineError;
use stillpoint_protocol::Deliver;
use stillpoint_runstate::{Answer, Command, DeliveryId, Refusal, Request};
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, timeout, timeout_at};

use crate::copy::GuestCopy;
use crate::{Host, problem_of};

/// Kept back from a deadline, so that a last refusal is explicit and not a timeout.
const LAST_WORD: Duration = Duration::from_millis(50);

/// Some waits end in the guest process alone, which does not tell the daemon.
const RECHECK: Duration = Duration::from_millis(20);

/// A pause that a process has been sent cannot be taken back, so the others wait in the daemon.
pub const PAUSES_AT_ONCE: usize = 16;
/// One that has to wait is refused unless it will have this long for its answer and its copies.
const TIME_TO_SERVE: Duration = Duration::from_millis(750);

async fn take_turn(copy: &GuestCopy, deadline: Instant) -> Result<SemaphorePermit<'_>> {
    let turn = match copy.turns.try_acquire() {
        Ok(turn) => Some(turn),
        Err(_) => {
            let turn = timeout_at(deadline - TIME_TO_SERVE, copy.turns.acquire()).await;
            turn.ok().and_then(Result::ok).filter(|_| Instant::now() + TIME_TO_SERVE <= deadline)
        }
    };
    turn.ok_or_else(|| Problem::new(Code::Overloaded, "too many pauses are waiting for this guest"))
}

impl Host {
    /// Runs `call` on the guest's copy, again after each switch-over, until `deadline`.
    pub(crate) async fn at_owner<T, F: Future<Output = Result<T, MachineError>>>(
        &self,
        guest: GuestId,
        deadline: Instant,
        call: impl Fn(Arc<GuestCopy>) -> F,
    ) -> Result<T> {
        loop {
            let changed = self.changed.notified();
            let copy = match &*self.registry.lock() {
                registry if registry.unshown.contains(&guest) => {
                    return Err(Problem::unsent("the guest is being recovered"));
                }
                registry if registry.is_with_libvirt(guest) => {
                    return Err(Problem::unsent("the guest is in a handoff with libvirt"));
                }
                registry => registry.addressee(guest).cloned(),
            };
            let copy = copy.ok_or_else(|| self.not_here(guest))?;
            let outcome = timeout_at(deadline, call(copy.clone())).await;
            match outcome.unwrap_or(Err(MachineError::Silent)) {
                // A kept copy may be on its way out while another one is the owner.
                Err(
                    MachineError::Refused(Refusal::SwitchingOver | Refusal::Ended)
                    | MachineError::Gone,
                ) => {}
                outcome => return outcome.map_err(problem_of),
            }
            if Instant::now() + RECHECK + LAST_WORD >= deadline {
                return Err(Refusal::SwitchingOver.into());
            }
            let _ = timeout(RECHECK, changed).await;
        }
    }

    pub(crate) async fn submit(
        &self,
        guest: GuestId,
        request: &Request,
        deadline: Instant,
    ) -> Result<Answer> {
        self.submit_noting(guest, request, deadline, &AtomicBool::default()).await
    }

    /// `may_have_acted` is set if a process ends with the request unanswered.
    async fn submit_noting(
        &self,
        guest: GuestId,
        request: &Request,
        deadline: Instant,
        may_have_acted: &AtomicBool,
    ) -> Result<Answer> {
        self.check_is_no_stray(guest, request)?;
        let _start = self.admit_start(guest, &request.command)?;
        if let Some(called_off) = self.call_off_snapshot(guest, request, deadline).await {
            return called_off;
        }
        if matches!(request.command, Command::Start { .. }) {
            self.check_threads_to_start(guest, deadline - LAST_WORD).await?;
        }
        self.check_ids_before(guest, &request.command, deadline - LAST_WORD).await?;
        self.prepare_disks_for(guest, &request.command, deadline - LAST_WORD).await?;
        let is_pause = matches!(request.command, Command::Pause { .. });
        let queue = is_pause.then(|| self.registry.lock().addressee(guest).cloned()).flatten();
        let turn = match &queue {
            Some(copy) => Some(take_turn(copy, deadline).await?),
            None => None,
        };
        let answer = self.at_owner(guest, deadline, |copy| async move {
            if request.command != Command::Withdraw {
                copy.reading_stops.begin(&*copy.machine).await?;
            }
            let under_way = copy.commands.begin();
            let budget = deadline.saturating_duration_since(Instant::now());
            let seal = copy.seal();
            let answer = copy.machine.submit_and_look(request, budget).await;
            drop(under_way);
            // A copy that stayed sealed until the guest had left took no command.
            let was_shut = seal.is_some() && seal == copy.seal() && copy.moved_to.lock().is_some();
            may_have_acted
                .fetch_or(matches!(answer, Err(MachineError::Gone)) && !was_shut, Relaxed);
            answer.map(|(answer, state)| (answer, state.map(|state| (copy, state))))
        });
        let (answer, seen) = match answer.await {
            // A resume is refused so if it has ended a hold under which the guest had died.
            Err(refusal) if refusal.code == Code::HoldLapsed && !is_pause => {
                self.copy_broken_end(guest, deadline - LAST_WORD).await?;
                return Err(refusal);
            }
            outcome => outcome?,
        };
        drop(turn);
        let is_event = self.note_if_power(guest, request, &answer);
        let answer = self.copy_effect(guest, request, answer, seen, deadline - LAST_WORD).await;
        if is_event {
            let left = (deadline - LAST_WORD).saturating_duration_since(Instant::now());
            self.until_events_are_kept(left).await;
        }
        answer
    }

    pub(crate) fn not_here(&self, guest: GuestId) -> Problem {
        let moved_to = self.registry.lock().notes.departed.get(&guest).cloned().flatten();
        let detail = match &moved_to {
            Some(to) => format!("the guest has moved from {} to {to}", self.config.name),
            None => format!("the guest is not on {}", self.config.name),
        };
        Problem { moved_to, ..Problem::new(Code::NotHere, detail) }
    }
}

/// For clients of this host's own API. Only withdrawals follow a guest that has left.
#[async_trait]
impl Deliver for Host {
    async fn deliver(
        &self,
        guest: GuestId,
        request: &Request,
        deadline: Instant,
    ) -> Result<Answer> {
        let may_have_acted = AtomicBool::default();
        let outcome = match self.submit_noting(guest, request, deadline, &may_have_acted).await {
            // It may have gone on elsewhere without this host having heard.
            Err(left) if left.code == Code::NotHere && request.command == Command::Withdraw => {
                self.uplink.call(|to| Box::pin(to.withdraw(guest, request.clone()))).await
            }
            // What it did has gone with the guest. A controller asks there, but a client may not.
            Err(left) if left.moved_to.is_some() && may_have_acted.load(Relaxed) => {
                Err(Problem::unreachable(format!("{left}, before it answered")))
            }
            outcome => outcome,
        };
        if outcome.is_ok() && request.command == Command::Withdraw {
            self.note_withdrawn(guest, request.delivery);
        }
        outcome
    }

    async fn store_withdrawal(&self, guest: GuestId, request: &Request) -> Result<()> {
        self.write_withdrawal(guest, request).await.map_err(|it| Problem::new(Code::Failed, it))
    }

    async fn erase_withdrawal(&self, guest: GuestId, delivery: DeliveryId) -> Result<()> {
        self.remove_withdrawal(guest, delivery).await.map_err(|it| Problem::new(Code::Failed, it))
    }
}
