//! The destination's part, from making room until it has claimed the right to run.

use std::sync::Arc;
use std::time::Duration;

use stillpoint_api::{Code, Problem, Result, checksum_text};
use stillpoint_handoff::Side;
use stillpoint_handoff::host::is_party;
use stillpoint_machine::{MachineError, Origin};
use stillpoint_runstate::Tenure;
use stillpoint_transfer::{Inbound, read_greeting};
use stillpoint_wire::{CopyReport, Identity, Plan, Role, Stream, spawn};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tracing::warn;

use super::conclude::ASK_AGAIN_AFTER;
use super::{Failure, Part, Step, Word};
use crate::Host;
use crate::copy::GuestCopy;
use crate::registry::Registry;

/// Well before a controller makes a grant final, and before the network gives up the connection,
/// which a deaf host could not open again.
const CLAIM_PATIENCE: Duration = Duration::from_millis(500);

/// The source and the controller know better why a deadline passed, so they get to say it first.
const DEADLINE_GRACE: Duration = Duration::from_millis(500);

impl Host {
    pub(crate) async fn make_room(&self, plan: Plan) -> Result<()> {
        let deadline = Instant::now() + plan.time_left + DEADLINE_GRACE;
        let ticket = &plan.attempt.ticket;
        let launch = CopyReport {
            guest: plan.attempt.guest.clone(),
            generation: ticket.generation + 1,
            role: Role::Incoming(ticket.clone()),
        };
        // A repeat waits for the first delivery, and has the same answer while the copy is empty.
        let is_launching =
            |registry: &Registry| registry.launching.iter().any(|it| it.role == launch.role);
        let is_ready = |part: &Arc<Part>| {
            part.inbound.is_some()
                && part
                    .copy
                    .state()
                    .is_some_and(|state| matches!(state.tenure, Tenure::Incoming(_)))
        };
        let is_repeat = |registry: &Registry| {
            (!is_launching(registry))
                .then(|| registry.parts.get(&ticket.attempt).is_some_and(is_ready))
        };
        if self.until(is_repeat).await {
            return Ok(());
        }
        self.update(|registry| {
            // A second copy's shut-out would be taken for the first one's, which may have run.
            let may_be_party = |copy: &Arc<GuestCopy>| {
                copy.state().is_none_or(|state| is_party(Side::Destination, ticket, &state))
            };
            let seen = registry.parts.contains_key(&ticket.attempt)
                || registry.copies_of(launch.guest.id).iter().any(may_be_party)
                || registry.reports.get(&(ticket.attempt, Side::Destination)).is_some()
                || registry.notes.shut_out.get(&ticket.attempt).is_some()
                || registry.reports().any(|copy| copy.role == launch.role);
            match seen {
                true => Err(Problem::new(
                    Code::TooLate,
                    "the destination may have seen this attempt before",
                )),
                false => self.reserve(registry, &launch),
            }
        })?;
        let part = self.launch(&launch, Origin::Incoming(ticket.clone()), |registry, copy| {
            let inbound = Inbound::new(self.config.link.clone(), copy.machine.clone(), &plan);
            let part = Part::new(plan.attempt.clone(), Side::Destination, copy, Some(inbound));
            registry.parts.insert(ticket.attempt, part.clone());
            part
        });
        spawn(self.shared().play_destination(part.await?, deadline));
        Ok(())
    }

    /// Takes pages only for a prepared attempt, and only from its source.
    pub(crate) async fn receive_stream(&self, from: &Identity, mut stream: Box<dyn Stream>) {
        let greeting = match read_greeting(&mut stream).await {
            Ok(greeting) => greeting,
            Err(error) => return warn!(?from, %error, "refused a page stream"),
        };
        let part = self.registry.lock().parts.get(&greeting.attempt).cloned();
        let part = part.filter(|part| *from == Identity::Host(part.attempt.ticket.from.clone()));
        match part.and_then(|part| part.inbound.clone()) {
            Some(inbound) => inbound.serve(greeting, stream).await,
            None => {
                warn!(?from, attempt = %greeting.attempt, "refused pages that are not expected")
            }
        }
    }

    async fn play_destination(self: Arc<Self>, part: Arc<Part>, deadline: Instant) {
        let inbound = part.inbound.as_deref().expect("a prepared destination receives");
        let failure = tokio::select! {
            biased;
            verified = self.verify(&part, inbound) => verified.err(),
            failure = self.stopped(&part) => Some(failure),
            () = part.copy.machine.gone() => Some(MachineError::Gone.into()),
            () = sleep_until(deadline) => Some(Failure::Deadline),
        };
        match &failure {
            Some(failure) => inbound.announce(Err(failure.to_string())),
            None => tokio::select! {
                biased;
                () = self.next_word(&part, Word::NONE) => {}
                () = self.claim(&part) => {}
            },
        }
        self.conclude(&part, failure).await;
    }

    /// Asks for leave to run. A destination that does not hear the answer, or has no copy left to
    /// run, says so: its source would otherwise stay stopped for a grant that nobody uses.
    async fn claim(&self, part: &Part) {
        let claim =
            self.uplink.call(|to| Box::pin(to.claim(part.attempt.clone(), part.progress())));
        let answer = tokio::select! {
            biased;
            () = part.copy.machine.gone() => None,
            answer = timeout(CLAIM_PATIENCE, claim) => answer.ok(),
        };
        if let Some(Ok(ruling)) = answer {
            return self.tell(part, ruling, false);
        }
        loop {
            let disclaim = self.uplink.call(|to| Box::pin(to.disclaim(part.attempt.clone())));
            match disclaim.await {
                Ok(ruling) => return self.tell(part, ruling, false),
                Err(_) => sleep(ASK_AGAIN_AFTER).await,
            }
        }
    }

    async fn verify(&self, part: &Part, inbound: &Inbound) -> Result<(), Failure> {
        let saved = inbound.saved().await?;
        let changing = part.copy.changing_tenure.lock().await;
        let arrived = part.copy.machine.arrive(&saved).await;
        if let Ok(found) | Err(MachineError::Mismatch { found, .. }) = arrived {
            let mut progress = part.progress.lock();
            progress.source_checksum = Some(checksum_text(saved.checksum));
            progress.destination_checksum = Some(checksum_text(found));
        }
        arrived?;
        self.set_tenure(&part.copy, Tenure::Arrived(part.attempt.ticket.clone()));
        drop(changing);
        self.reached(Step::Verified, part).await;
        Ok(())
    }
}
