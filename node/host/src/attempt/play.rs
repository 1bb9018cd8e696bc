//! Does what the rules say, until the part is over.

use std::future::pending;
use std::mem::discriminant;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use stillpoint_api::Phase;
use stillpoint_handoff::copy::assumed_mark;
use stillpoint_handoff::part::{Action, Condition};
use stillpoint_handoff::{AttemptId, Mark, Side};
use stillpoint_machine::MachineError;
use stillpoint_protocol::{COMMAND_BUDGET, spawn};
use stillpoint_runstate::{Order, Tenure};
use tokio::time::{Instant, sleep, timeout_at};
use tracing::{info, warn};

use super::{Failure, Part, Step};
use crate::Host;
use crate::health::Ailment;

/// A guest may be stopped for as long as its process does not answer, so this is short.
const ORDER_AGAIN_AFTER: Duration = Duration::from_millis(25);
const SAVE_AGAIN_AFTER: Duration = Duration::from_millis(500);

impl Host {
    /// Plays a part to its end. `transfer` moves the pages, and ends by itself.
    pub(super) async fn play(&self, part: &Arc<Part>, transfer: impl Future<Output = ()>) {
        let transfer_and_ask = async {
            transfer.await;
            self.ask_peer_in_doubt(part).await;
            self.ask_when_it_ran(part).await;
        };
        tokio::select! {
            biased;
            _ = async { tokio::join!(biased; transfer_and_ask, self.follow_rules(part)) } => {}
            () = self.watch_process(part) => {}
            () = self.watch_disks(part) => {}
            () = self.report_delays(part) => {}
            () = self.watch_log(part) => {}
        }
        self.heed_last_misses(part).await;
        // The process that showed it may have died since.
        self.answer_for_difference(&part.trace).await;
        self.diagnose(Ailment::Save(part.id()), Ok(()));
        let trace = &part.trace;
        if let Some(inbound) = &part.inbound {
            inbound.announce(Err(trace.reason().unwrap_or("the attempt was aborted".into())));
        }
        trace.progress.lock().phase = Phase::Done;
        if trace.proves_abort() {
            self.note(|notes| notes.aborted.insert(part.id(), ()));
        }
        self.update(|registry| registry.attempts.finish(trace));
        let outcome = match part.mark() {
            Mark::Ran => "the guest has arrived",
            Mark::Kept => "the guest stays",
            Mark::Left => "the guest has left",
            _ => "this host's copy has ended",
        };
        let guest = &part.attempt().guest.name;
        info!(guest, attempt = %part.id(), reason = trace.reason(), "{outcome}");
        self.report_in_background(trace.clone());
        let has_gone_on = matches!(part.mark(), Mark::Kept | Mark::Ran | Mark::Left);
        if part.may_have_saved.load(Relaxed) && has_gone_on {
            spawn(self.shared().discard_stale_save(part.id()));
        }
    }

    async fn watch_process(&self, part: &Part) {
        part.copy.machine.gone().await;
        if !part.mark().is_final() {
            part.trace.explain(MachineError::Gone);
        }
        self.update(|registry| registry.remove(&part.copy));
        part.find(Condition::Gone);
        pending().await
    }

    /// The rules wait for the names of local disks.
    async fn watch_disks(&self, part: &Part) {
        let Some(disks) = part.trace.disks() else { return pending().await };
        loop {
            let changed = disks.changed.notified();
            part.think_again();
            self.pass_on(part);
            changed.await;
        }
    }

    /// While the other host or the guest process is silent this goes on for ever: silence never
    /// permits running, nor ending a copy.
    async fn follow_rules(&self, part: &Part) {
        loop {
            let action = part.advance();
            self.pass_on(part);
            if action == Action::Done {
                break;
            }
            tokio::select! {
                biased;
                () = until_overtaken(part, action) => {}
                () = self.carry_out(part, action) => {}
            }
        }
    }

    /// Removes the file of a save that was cut short by better news, or by a restart.
    async fn discard_stale_save(self: Arc<Self>, attempt: AttemptId) {
        while self.discard_rescue(attempt).await.is_err() {
            sleep(SAVE_AGAIN_AFTER).await;
        }
    }

    /// Tells those who wait for a mark that it has been made.
    fn pass_on(&self, part: &Part) {
        match (part.mark(), &part.inbound) {
            (mark, _) if !part.trace.may_say(mark) => {}
            (Mark::Left, _) if part.copy.moved_to.lock().is_none() => self.note(|notes| {
                let to = &part.attempt().ticket.to;
                *part.copy.moved_to.lock() = Some(to.clone());
                self.unplug_in_background(part.copy.machine.clone());
                notes.departed.insert(part.attempt().guest.id, Some(to.clone()));
                notes.departures.insert(part.attempt().guest.id, part.attempt().ticket.clone());
            }),
            (Mark::Renounced, Some(inbound)) => inbound.announce(Ok(Mark::Renounced.into())),
            (Mark::Dropped, Some(inbound)) => {
                inbound.announce(Err(part.trace.reason().unwrap_or("it was called off".into())));
            }
            _ => {}
        }
    }

    async fn carry_out(&self, part: &Part, action: Action) {
        let went_on = match action {
            Action::Resume => self.resume(part).await,
            Action::Run(_) => tokio::select! {
                biased;
                ran = self.run(part) => ran,
                never = self.look_for_source(part) => never,
            },
            Action::Save => return self.save(part).await,
            Action::Restore => return self.restore_mark(part).await,
            Action::End => {
                self.compare_after_handoff(part).await;
                self.discard(&part.copy).await;
                return part.find(Condition::Gone);
            }
            // The pages' task does it.
            Action::Reopen => {
                part.think_again();
                pending().await
            }
            Action::Wait(_) | Action::Mark(_) | Action::Done => pending().await,
        };
        match went_on {
            Ok(()) => part.find(Condition::Free),
            Err(error @ (MachineError::Refused(_) | MachineError::Invalid(_))) => {
                part.trace.explain(error);
                part.find(Condition::Broken);
                sleep(ORDER_AGAIN_AFTER).await;
            }
            // A death is left to `watch_process`, or the part could finish before its word says so.
            Err(_) => sleep(ORDER_AGAIN_AFTER).await,
        }
    }

    async fn resume(&self, part: &Part) -> Result<(), MachineError> {
        let (machine, id) = (&part.copy.machine, part.id());
        let is_sealed = |tenure| tenure == Tenure::Sealed(part.attempt().ticket.clone());
        if part.mark() == Mark::Recalled || is_sealed(self.refresh(&part.copy).await?.tenure) {
            remind_of_mark(part).await?;
            match machine.order(&Order::Unseal(id), COMMAND_BUDGET).await {
                // It has marked that it keeps the guest, and had not been sealed or has resumed.
                Err(MachineError::Refused(_)) if part.mark() == Mark::Kept => {}
                unsealed => drop(unsealed?),
            }
        }
        machine.order(&Order::Abandon(id), COMMAND_BUDGET).await?;
        if part.is_vm() && part.blackout.lock().is_some() {
            self.refresh(&part.copy).await?;
            part.until_started().await?;
        }
        part.end_blackout_here().await;
        self.refresh(&part.copy).await.map(drop)
    }

    async fn run(&self, part: &Part) -> Result<(), MachineError> {
        if part.mark() != Mark::Ran {
            self.reached(Step::Committed, part).await;
        }
        if part.needs_witness() {
            self.find_witness(part).await.map_err(|it| MachineError::Invalid(it.detail))?;
        }
        remind_of_mark(part).await?;
        part.copy.machine.order(&Order::Activate(part.id()), COMMAND_BUDGET).await?;
        if part.peer().is_some_and(|word| word.died_stopped() && word.mark != Mark::Given) {
            self.note(|notes| notes.revived.insert(part.id(), ()));
        }
        if let Some(inbound) = &part.inbound {
            if part.is_vm() && self.refresh(&part.copy).await.is_ok() {
                part.until_started().await?;
            }
            // An earlier daemon may have started it, so only the one that received it knows when.
            part.trace.ran_at.get_or_init(Instant::now);
            inbound.announce(Ok(Mark::Ran.into()));
        }
        self.refresh(&part.copy).await?;
        self.note_residents();
        Ok(())
    }

    /// No order is carried out on a damaged mark, so the process's state stays as it is found.
    async fn restore_mark(&self, part: &Part) {
        part.fail(Failure::DamagedMark);
        part.trace.label.is_restored.store(true, SeqCst);
        let state = self.refresh(&part.copy).await.ok();
        match state.and_then(|state| assumed_mark(part.side(), &part.attempt().ticket, &state)) {
            Some(mark) if part.trace.store_label().is_ok() && part.replace(Mark::NoTrace, mark) => {
            }
            _ => sleep(SAVE_AGAIN_AFTER).await,
        }
    }

    /// Puts the last whole copy in a file, so that this host can be emptied.
    async fn save(&self, part: &Part) {
        let (mark, guest) = (part.mark(), &part.attempt().guest.name);
        part.may_have_saved.store(true, Relaxed);
        let (ticket, purpose) = (&part.attempt().ticket, part.purpose_of_save());
        match self.rescue(&*part.copy.machine, ticket, purpose).await {
            Ok(snapshot) if part.replace(mark, Mark::Saved) => {
                warn!(guest, snapshot = snapshot.id, "saved what may be a guest's last copy");
                part.trace.note_saved(&snapshot.id);
                if part.side() == Side::Source {
                    part.end_blackout(Duration::ZERO);
                }
            }
            Ok(_) => {}
            Err(problem) => {
                let cause = format!(
                    "it could not save a stopped copy of {guest} from the migration {}, and \
                     keeps it: {}",
                    part.id(),
                    problem.detail
                );
                self.diagnose(Ailment::Save(part.id()), Err(cause));
                sleep(SAVE_AGAIN_AFTER).await;
            }
        }
    }
}

/// A process may still have a mark whose file is gone. If it has none, it refuses the order.
async fn remind_of_mark(part: &Part) -> Result<(), MachineError> {
    match part.share_mark().await {
        Err(MachineError::Failed(_)) => Ok(()),
        shared => shared,
    }
}

/// Returns when the rules want something other than `action`.
async fn until_overtaken(part: &Part, action: Action) {
    let mark = part.mark();
    let is_overtaken = |part: &Part| {
        let next = part.advance();
        match action {
            Action::Wait(_) => next != action || part.mark() != mark,
            _ => discriminant(&next) != discriminant(&action),
        }
        .then_some(())
    };
    if let Action::Wait(Some(limit)) | Action::Run(Some(limit)) = action
        && timeout_at(part.instant(limit), part.until(is_overtaken)).await.is_ok()
    {
        return;
    }
    part.until(is_overtaken).await;
}
