//! The destination's pages, from making room until the source has said go.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use stillpoint_api::{Code, Problem, Result, checksum_text};
use stillpoint_handoff::part::Condition;
use stillpoint_handoff::{Mark, Side, Word};
use stillpoint_machine::{MachineError, Origin};
use stillpoint_protocol::{CopyReport, Identity, Mandate, Plan, Role, Stream, spawn};
use stillpoint_runstate::{Tenure, Ticket};
use stillpoint_transfer::{Inbound, read_greeting};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tracing::warn;

use super::label::Label;
use super::{Failure, Part, Step};
use crate::Host;
use crate::lifecycle::Reservation;
use crate::registry::Registry;

/// The source and the controller know better why a deadline passed, so they get to say it first.
const DEADLINE_GRACE: Duration = Duration::from_millis(500);

/// A process that has not checked its copy by then is taken to be frozen, and the move is called off.
const VERIFY_WITHIN: Duration = Duration::from_secs(2);

/// Longer than an ordinary final pause.
const STATE_WITHIN: Duration = Duration::from_secs(1);

const LOOK_FOR_SHUTDOWN_EVERY: Duration = Duration::from_millis(250);

impl Host {
    pub(crate) async fn make_room(&self, plan: Plan, mandate: Mandate, boot: u64) -> Result<()> {
        // An earlier daemon may have had a copy, or said that it had none, and its word could pass
        // for this one's.
        if boot != self.boot {
            return Err(Problem::new(Code::TooLate, "its daemon has just restarted"));
        }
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
        let is_empty = |part: &Arc<Part>| part.inbound.is_some() && part.mark() == Mark::Open;
        let is_repeat = |registry: &Registry| {
            (!is_launching(registry))
                .then(|| registry.attempts.parts.get(&ticket.attempt).is_some_and(is_empty))
        };
        if self.until(is_repeat).await {
            return Ok(());
        }
        self.update(|registry| {
            if registry.attempts.has_seen(ticket.attempt) || is_launching(registry) {
                let detail = "the destination has seen this attempt before";
                return Err(Problem::new(Code::TooLate, detail));
            }
            self.reserve(registry, &launch)
        })?;
        let reservation = Reservation(self, &launch);
        let shape = crate::copy::shape_of(&launch.guest);
        self.check_image_folders(&shape, &Origin::Incoming(ticket.clone())).await?;
        let too_late = || Problem::new(Code::TooLate, "its local folder did not answer in time");
        let disks = tokio::select! {
            biased;
            disks = self.receive_disks(&plan.attempt, &mandate.peer) => disks,
            () = sleep_until(deadline) => Err(too_late()),
            () = self.until(|it| it.attempts.has_seen(ticket.attempt).then_some(())) => Err(too_late()),
        };
        if !matches!(disks, Ok(None)) {
            // If this try fails, its files decline the attempt.
            self.registry.lock().attempts.bar(ticket.attempt);
        }
        let (lease, reused) = disks?.unzip();
        std::mem::forget(reservation);
        let part = self.launch(&launch, Origin::Incoming(ticket.clone()), |registry, copy| {
            let label = Label::new(&plan.attempt, mandate, Side::Destination, copy);
            let trace =
                self.make_mark(registry, label, Mark::Open).map_err(|e| (e, copy.clone()))?;
            let inbound = Inbound::new(self.config.link.clone(), copy.machine.clone(), &plan);
            Ok(registry.attempts.begin(Part::new(trace, copy, Some(inbound))))
        });
        let part = match part.await? {
            Ok(part) => part,
            Err((problem, copy)) => {
                self.discard(&copy).await;
                return Err(problem);
            }
        };
        drop(lease);
        let (machine, reused) = (&*part.copy.machine, reused.flatten());
        let online = async {
            if let Some((attempt, stream)) = reused.zip(machine.streaming().ok()) {
                // If that fails, all is sent again.
                let _ = timeout_at(deadline, stream.reuse_disks(attempt)).await;
            }
            self.until_online(machine, deadline).await
        };
        let (host, played) = (self.shared(), part.clone());
        spawn(async move { host.play(&played, host.receive(&played, deadline)).await });
        tokio::select! {
            biased;
            online = online => {
                online.inspect_err(|problem| part.fail(problem.clone().into()))
            }
            () = part.until_marked(|mark| mark != Mark::Open) => {
                Err(Problem::new(Code::TooLate, part.trace.reason().unwrap_or("it was called off".into())))
            }
            never = part.inbound.as_ref().expect("it was just made").postpone() => never,
        }
    }

    /// Ends the wait for a local folder, which may hang, of an attempt that has no copy yet.
    pub(super) fn stop_making_room(&self, ticket: &Ticket) {
        let is_its = |it: &CopyReport| matches!(&it.role, Role::Incoming(its) if its == ticket);
        if self.registry.lock().launching.iter().any(is_its) {
            self.update(|registry| registry.attempts.bar(ticket.attempt));
        }
    }

    /// Takes pages only for a prepared attempt, and only from its source.
    pub(crate) async fn receive_stream(&self, from: &Identity, mut stream: Box<dyn Stream>) {
        let greeting = match read_greeting(&mut stream).await {
            Ok(greeting) => greeting,
            Err(error) => return warn!(?from, %error, "refused a page stream"),
        };
        let part = self.registry.lock().attempts.parts.get(&greeting.attempt).cloned();
        let part = part.filter(|part| *from == Identity::Host(part.attempt().ticket.from.clone()));
        match part.and_then(|part| part.inbound.clone()) {
            Some(inbound) => inbound.serve(greeting, stream).await,
            None => {
                warn!(?from, attempt = %greeting.attempt, "refused pages that are not expected")
            }
        }
    }

    async fn receive(&self, part: &Part, deadline: Instant) {
        let inbound = part.inbound.as_deref().expect("a prepared destination receives");
        // Each pass follows a final pause, which the source's deadline bounds.
        let receive = async {
            loop {
                tokio::select! {
                    biased;
                    verified = self.verify(part, inbound, deadline) => match verified {
                        Ok(()) => part.find(Condition::Verified),
                        Err(failure) => {
                            part.trace.explain(failure);
                            part.find(Condition::Broken);
                        }
                    },
                    () = self.keep_a_way_open(part) => {}
                    () = self.give_up_once_unfit(part) => {}
                }
                if part.mark() != Mark::Ready {
                    break;
                }
                tokio::select! {
                    biased;
                    go = inbound.ready() => break part.hear(go, None),
                    () = inbound.reopening() => {}
                }
                if let Err(failure) = self.forget_state(part, inbound).await {
                    break part.fail(failure);
                }
            }
            pending().await
        };
        tokio::select! {
            biased;
            () = part.until_marked(|mark| !matches!(mark, Mark::Open | Mark::Ready)) => {}
            () = receive => {}
        }
    }

    /// Spares the source the rest of a copy, and a blackout, for a guest that will be refused.
    async fn give_up_once_unfit(&self, part: &Part) {
        while self.config.platform.is_some() && part.mark() == Mark::Open {
            sleep(LOOK_FOR_SHUTDOWN_EVERY).await;
            if let Err(problem) =
                self.check_stays_up().and(self.check_not_cut_off(&*part.copy.machine))
            {
                part.fail(problem.into());
            }
        }
        pending().await
    }

    async fn verify(
        &self,
        part: &Part,
        inbound: &Inbound,
        deadline: Instant,
    ) -> Result<(), Failure> {
        tokio::select! {
            biased;
            seen = async { part.share_mark().await?; inbound.final_pause().await } => seen?,
            () = sleep_until(deadline) => return Err(Failure::Deadline),
        }
        part.find(Condition::Filled);
        let saved = tokio::select! {
            biased;
            saved = inbound.saved() => saved?,
            never = self.ask_for_the_state(part) => never,
            never = self.watch_for_a_dead_source(part, inbound) => never,
        };
        part.find(Condition::Verifying);
        let arrive = self.while_needed(part, part.copy.machine.arrive(&saved));
        let arrived = tokio::try_join!(biased; arrive, self.try_local_folder(part).map(Ok));
        if let Ok((found, _)) | Err(MachineError::Mismatch { found, .. }) = arrived {
            let mut progress = part.trace.progress.lock();
            progress.source_checksum = Some(checksum_text(saved.checksum));
            progress.destination_checksum = Some(checksum_text(found));
        }
        let (_, folder) = arrived?;
        self.set_tenure(&part.copy, Tenure::Arrived(part.attempt().ticket.clone()));
        let has_spoken = |part: &Part| part.peer().filter(|word| word.mark.is_final());
        tokio::select! {
            biased;
            _ = timeout_at(deadline, self.reached(Step::Verified, part)) => {}
            _ = part.until(has_spoken) => {}
        }
        // The copy is whole, so it is given up and not ended.
        if let Err(problem) =
            folder.and(self.check_stays_up()).and(self.check_online(&*part.copy.machine))
        {
            part.fail(problem.into());
            inbound.announce(Err(part.trace.reason().unwrap_or_default()));
        }
        Ok(())
    }

    /// After go, a host whose folder fails can neither start the guest nor give it back.
    async fn try_local_folder(&self, part: &Part) -> Result<()> {
        let Some(disks) = part.trace.disks() else { return Ok(()) };
        let refuse = |cause: String| {
            Problem::new(Code::NoCapacity, format!("it cannot take the VM's local disks: {cause}"))
        };
        let trial = async {
            self.check_own_folder(false).await?;
            disks.check_can_take_names().await.map_err(|cause| refuse(cause.to_string()))
        };
        timeout(VERIFY_WITHIN, trial).await.map_err(|_| refuse("its local folder hangs".into()))?
    }

    /// The state dies with the source's daemon. A firewall can refuse connections too, but it closes
    /// no stream. The wait gives a daemon that lives time to be heard through a controller.
    async fn watch_for_a_dead_source<T>(&self, part: &Part, inbound: &Inbound) -> T {
        let mut refusals = 0;
        while let Some(peer) = &part.trace.label.peer {
            sleep(STATE_WITHIN).await;
            let is_dead = inbound.is_closed().await && self.is_refused_by(peer).await;
            refusals = if is_dead { refusals + 1 } else { 0 };
            if refusals > 1 {
                part.trace.explain(Failure::SourceDied);
                part.lose_peer();
            }
        }
        pending().await
    }

    /// No silence lets a filled copy end, so the source is asked if its state is slow to come.
    async fn ask_for_the_state<T>(&self, part: &Part) -> T {
        let _ = timeout(STATE_WITHIN, part.until(|part| part.is_called_off().then_some(()))).await;
        self.ask_peer_until(part, |_| false).await;
        pending().await
    }

    /// Finds out whether an adopted copy had been verified.
    pub(super) async fn examine(&self, part: &Part) {
        let state = self.while_needed(part, self.refresh(&part.copy)).await;
        part.find(match state.map(|state| state.tenure) {
            Ok(Tenure::Arrived(_)) => Condition::Verified,
            _ => Condition::Broken,
        });
    }

    /// Waits for a process to say whether its copy is whole. A silent one may have the last whole
    /// copy, so it is given up only once the source has kept the guest, or has died unsealed.
    async fn while_needed<T>(
        &self,
        part: &Part,
        answer: impl Future<Output = Result<T, MachineError>>,
    ) -> Result<T, MachineError> {
        let frees_it = |word: Word| word.has_resumed() || word.mark == Mark::Open && word.died;
        let until_needless = async {
            sleep(VERIFY_WITHIN).await;
            part.fail(MachineError::Silent.into());
            if let Some(inbound) = &part.inbound {
                inbound.announce(Err(part.trace.reason().unwrap_or_default()));
            }
            self.ask_peer_until(part, |part| part.peer().is_some_and(frees_it)).await;
        };
        tokio::select! {
            biased;
            answer = answer => answer,
            () = until_needless => Err(MachineError::Silent),
        }
    }
}
