//! Takes a part to its end, once pages have stopped moving.

use std::sync::Arc;
use std::time::Duration;

use stillpoint_api::{Phase, Result, snapshot_id};
use stillpoint_handoff::host::{self as rules, Step as Next};
use stillpoint_handoff::{Ruling, Side, Testimony, Verdict};
use stillpoint_machine::MachineError;
use stillpoint_runstate::{Order, State, Tenure};
use stillpoint_wire::{Attempt, COMMAND_BUDGET, Report, spawn};
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use super::{Failure, Part, Step};
use crate::copy::{GuestCopy, facts_of};
use crate::{Host, problem_of};

/// A guest may be stopped for as long as this goes on, so it is short.
pub(super) const ASK_AGAIN_AFTER: Duration = Duration::from_millis(25);
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(500);

impl Host {
    /// Finishes the attempt in which an adopted copy was caught, if any.
    pub(crate) async fn recover_attempt(&self, copy: &Arc<GuestCopy>, tenure: &Tenure) {
        let Some(ticket) = tenure.ticket() else { return };
        let side = if ticket.from == self.config.name { Side::Source } else { Side::Destination };
        let attempt = Attempt { guest: facts_of(copy.machine.shape()), ticket: ticket.clone() };
        let part = Part::new(attempt, side, copy, None);
        self.update(|registry| registry.parts.insert(part.id(), part.clone()));
        self.conclude(&part, Some(Failure::Restarted)).await;
    }

    pub(super) async fn conclude(&self, part: &Arc<Part>, failure: Option<Failure>) {
        let host = &self.config.name;
        let reason = failure.map(|failure| format!("{host}: {failure}"));
        let had_arrived = |state: State| matches!(state.tenure, Tenure::Arrived(_));
        if reason.is_some()
            && !part.word().questioned
            && !part.copy.state().is_some_and(had_arrived)
        {
            // The ledger hears of a failure at once, even if the guest process is frozen.
            let (this, part, reason) = (self.shared(), part.clone(), reason.clone());
            spawn(async move { this.propose(&part, Verdict::Aborted, &reason).await });
        }

        let testimony = self.follow_rules(part, &reason).await;
        if let Some(inbound) = &part.inbound {
            let runs = testimony == Testimony::TookOver;
            inbound.announce(if runs { Ok(()) } else { Err("the attempt was aborted".into()) });
            inbound.close();
        }
        if testimony == Testimony::Kept {
            *part.copy.moved_to.lock() = None;
        }
        let is_only_witness =
            testimony == Testimony::ShutOut && !self.note_shut_out(part.id()).await;
        // Only the guest process's own word ends it, never an inference from the testimony.
        if part.copy.has_ended() && !is_only_witness {
            self.discard(&part.copy).await;
        }

        part.progress.lock().phase = Phase::Done;
        let reason = part
            .salvaged
            .lock()
            .take()
            .map(|id| format!("{host} saved the guest as snapshot {id}"))
            .or(reason);
        let report = Report { testimony, reason, progress: Some(part.progress()) };
        self.update(|registry| {
            registry.parts.remove(&part.id());
            registry.reports.insert((part.id(), part.side), report.clone());
        });
        let guest = &part.attempt.guest.name;
        let outcome = match (testimony, part.word().ruling) {
            (Testimony::TookOver, _) => "the guest has arrived",
            (Testimony::Kept, _) => "the guest stays",
            (Testimony::Nothing, Ruling::Activated) => "the guest has left",
            _ => "this host's copy has ended",
        };
        info!(guest, attempt = %part.id(), reason = report.reason, "{outcome}");
        if (part.side, testimony) != (Side::Destination, Testimony::Nothing) {
            self.volunteer(part, report).await;
        }
        if part.copy.has_ended() && is_only_witness {
            self.discard(&part.copy).await;
        }
    }

    /// Ends when the copy has no part in the attempt. While the ledger or the guest process is
    /// silent it goes on for ever: silence never permits running, nor discarding.
    async fn follow_rules(&self, part: &Part, reason: &Option<String>) -> Testimony {
        let ticket = &part.attempt.ticket;
        // An arrival or a seal is final, so only other states can be out of date.
        let mut known = part.copy.state().filter(|state| {
            reason.is_none() && matches!(state.tenure, Tenure::Arrived(_) | Tenure::Sealed(_))
        });
        // What an accepted order proved, in case the copy is gone before it can be asked.
        let mut proven = None;
        loop {
            let state = match known.take() {
                Some(state) => state,
                None => match self.state_unless_gone(part).await {
                    Some(state) => state,
                    None => return proven.unwrap_or_else(|| self.testimony_of_the_dead(part)),
                },
            };
            if state.tenure.ticket() != Some(ticket) {
                return proven
                    .or(rules::testimony(part.side, ticket, &state))
                    .unwrap_or(Testimony::Nothing);
            }
            let word = part.word();
            let forced = word
                .questioned
                .then(|| rules::before_testifying(part.side, ticket, &state, word.ruling));
            match forced
                .flatten()
                .map_or_else(|| rules::next_step(&state.tenure, word.ruling), Next::Order)
            {
                Next::Propose(verdict) => {
                    tokio::select! {
                        biased;
                        () = self.next_word(part, word) => {}
                        () = part.copy.machine.gone() => continue,
                        () = async {
                            self.propose(part, verdict, reason).await;
                            sleep(ASK_AGAIN_AFTER).await;
                        } => {}
                    }
                    known = Some(state);
                }
                Next::Order(order) => proven = self.give(part, &order).await,
                Next::Salvage(order) => match self.salvage(part, &state).await {
                    Ok(()) => proven = self.give(part, &order).await,
                    Err(problem) => {
                        warn!(guest = part.attempt.guest.name, %problem, "could not save a kept copy");
                        sleep(TRY_AGAIN_AFTER).await;
                    }
                },
                Next::Done => {}
            }
        }
    }

    async fn state_unless_gone(&self, part: &Part) -> Option<State> {
        loop {
            match timeout(COMMAND_BUDGET, self.refresh(&part.copy)).await {
                Ok(Ok(state)) => return Some(state),
                Ok(Err(MachineError::Gone)) => {
                    self.discard(&part.copy).await;
                    return None;
                }
                Ok(Err(_)) => sleep(TRY_AGAIN_AFTER).await,
                // A frozen copy that can never run need not agree to its end.
                Err(_)
                    if part.side == Side::Destination && part.word().ruling == Ruling::Aborted =>
                {
                    part.copy.machine.destroy().await;
                }
                Err(_) => {}
            }
        }
    }

    /// A destination's dead copy may have run, unless it never arrived or the attempt was aborted.
    fn testimony_of_the_dead(&self, part: &Part) -> Testimony {
        let never_arrived =
            part.copy.state().is_some_and(|state| matches!(state.tenure, Tenure::Incoming(_)));
        match part.side {
            Side::Destination if never_arrived || part.word().ruling == Ruling::Aborted => {
                Testimony::ShutOut
            }
            _ => Testimony::Nothing,
        }
    }

    /// Returns what the order proves, if it is known to have been accepted.
    async fn give(&self, part: &Part, order: &Order) -> Option<Testimony> {
        let activates = matches!(order, Order::Activate(_));
        if activates {
            self.reached(Step::Committed, part).await;
        }
        if part.copy.machine.order(order, COMMAND_BUDGET).await.is_err() {
            sleep(ASK_AGAIN_AFTER).await;
            return None;
        }
        if let Some(inbound) = part.inbound.as_ref().filter(|_| activates) {
            inbound.announce(Ok(()));
        }
        rules::testimony_of_order(order)
    }

    async fn propose(&self, part: &Part, verdict: Verdict, reason: &Option<String>) {
        let reason = reason.as_ref().filter(|_| verdict == Verdict::Aborted);
        let ruling = self.uplink.call(|to| {
            Box::pin(to.propose(part.attempt.clone(), verdict, reason.cloned(), part.progress()))
        });
        if let Ok(ruling) = ruling.await {
            self.tell(part, ruling, false);
        }
    }

    /// Saves a stopped copy whose destination is gone, so that this host can be emptied.
    async fn salvage(&self, part: &Part, state: &State) -> Result<()> {
        let id = snapshot_id(&self.config.name, &part.attempt.guest.id.to_string(), state.epoch);
        let mut draft = self.snapshots.reserve()?.begin(id);
        let captured = draft.capture(&*part.copy.machine, state.epoch).await;
        captured.map_err(|error| error.into_problem(problem_of))?;
        let snapshot = draft.finish().await?;
        warn!(
            guest = snapshot.guest,
            snapshot = snapshot.id,
            "saved the last copy of a lost guest"
        );
        *part.salvaged.lock() = Some(snapshot.id);
        Ok(())
    }

    /// Ends when a controller has recorded the report, or refuses it for good.
    async fn volunteer(&self, part: &Part, report: Report) {
        loop {
            let told = self
                .uplink
                .call(|to| Box::pin(to.testify(part.attempt.clone(), part.side, report.clone())));
            match told.await {
                Err(problem) if problem.retryable => sleep(TRY_AGAIN_AFTER).await,
                _ => return,
            }
        }
    }
}
