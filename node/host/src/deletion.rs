//! Deletes a guest, so that no single fault makes it look lost.
//!
//! The ended process is the first witness of a deletion. It is kept, and the caller waits, until
//! the ledger or this host's disk is another. Without the ledger, the caller also waits for a
//! [second host](crate::witness).

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::OptionFuture;
use stillpoint_api::{Cause, Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_machine::MachineError;
use stillpoint_protocol::{current_bearer, spawn};
use stillpoint_runstate::{Order, Refusal, Tenure};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tracing::info;

use crate::Host;
use crate::copy::{GuestCopy, facts_of};
use crate::registry::Registry;

/// How long a delete waits for a guest process to agree, before it ends it all the same.
const GUEST_PATIENCE: Duration = Duration::from_millis(500);

/// The ledger outlasts this host, so the disk alone will do only after this long.
const LEDGER_PATIENCE: Duration = Duration::from_millis(400);

impl Host {
    pub(crate) async fn delete_guest(
        &self,
        guest: GuestId,
        cause: Option<Cause>,
        deadline: Instant,
    ) -> Result<()> {
        let is_repeat = {
            let registry = self.registry.lock();
            let is_back = |copy: &Arc<GuestCopy>| copy.has_right() && !copy.is_doomed();
            registry.notes.deleted_below(guest).is_some()
                && !registry.copies_of(guest).iter().any(is_back)
        };
        if !is_repeat {
            // A client may have called this host itself.
            if let Some(cause) = cause.or_else(|| current_bearer()?.cause.as_deref().cloned()) {
                self.registry.lock().deleters.insert(guest, cause);
            }
            // In a task, since the process may end after the caller has given up.
            let end = async |copy| spawn(self.shared().end(copy)).await;
            let ended = |copy| async {
                self.hasten_claim(&copy, deadline).await;
                end(copy).await.unwrap_or(Err(MachineError::Silent))
            };
            self.at_owner(guest, deadline, ended).await?;
        }
        let has_ended = |registry: &Registry| {
            (!registry.copies_of(guest).iter().any(|copy| copy.is_doomed() || copy.has_ended()))
                .then_some(())
        };
        let here = async {
            tokio::join!(biased; self.until_deletion_is_recorded(guest), self.until(has_ended))
        };
        let elsewhere = self.until_deletion_outlasts_host(guest);
        let name = &self.config.name;
        let lack = match tokio::join!(biased; timeout_at(deadline, here), timeout_at(deadline, elsewhere))
        {
            (Ok(_), Ok(())) => return Ok(()),
            (Err(_), _) => format!("the disk of {name}"),
            (_, Err(_)) => format!("a host other than {name}"),
        };
        Err(Problem::unreachable(format!(
            "the guest has ended, but neither the ledger nor {lack} has recorded that"
        )))
    }

    /// A copy whose hypervisor hangs puts off its claim to the guest, and only a copy that has made
    /// it can be deleted. The claim ends the other copy, so it must leave time for the deletion.
    async fn hasten_claim(&self, copy: &Arc<GuestCopy>, deadline: Instant) {
        let is_due = self.registry.lock().attempts.await_claim_of(copy);
        let left = deadline.saturating_duration_since(Instant::now() + GUEST_PATIENCE);
        if is_due && !left.is_zero() && copy.machine.shape().machine.is_some() {
            copy.machine.claim_even_if_hung(left).await;
        }
    }

    async fn until_deletion_outlasts_host(&self, guest: GuestId) {
        let witnessed = async {
            sleep(LEDGER_PATIENCE).await;
            self.until_witnessed(guest).await
        };
        tokio::select! {
            biased;
            () = self.until(|it| (!it.notes.deleted.contains(&guest)).then_some(())) => {}
            () = witnessed => {}
        }
    }

    async fn end(self: Arc<Self>, copy: Arc<GuestCopy>) -> Result<(), MachineError> {
        // Nothing is handed over from here on, so even a frozen owner can be ended.
        {
            let registry = self.registry.lock();
            let may_own = copy.has_right() || copy.state().is_none();
            if !(registry.attempts.keep(&copy) && may_own) {
                return Err(Refusal::SwitchingOver.into());
            }
            copy.is_doomed.store(true, Relaxed);
        }
        let agreed = timeout(GUEST_PATIENCE, async {
            // A later guest of its name inherits its last requests.
            self.send_last_stops(&copy).await;
            if let Some(ticket) = self.refresh(&copy).await?.tenure.ticket() {
                copy.machine.order(&Order::Abandon(ticket.attempt), GUEST_PATIENCE).await?;
            }
            let ended = copy.machine.order(&Order::Delete, GUEST_PATIENCE).await;
            if ended.is_ok() {
                // It has taken commands until now.
                self.send_last_stops(&copy).await;
            }
            ended
        });
        let is_silent = match agreed.await.unwrap_or(Err(MachineError::Silent)) {
            Ok(_) | Err(MachineError::Refused(Refusal::Ended)) => false,
            Err(MachineError::Silent) => true,
            Err(error) => {
                copy.is_doomed.store(false, Relaxed);
                return Err(error);
            }
        };
        // A silent one could wake with its right, so it is killed first and is no witness.
        let kill = OptionFuture::from(is_silent.then(|| copy.machine.destroy()));
        let note = async {
            // In this order, so that no inventory has the guest both deleted and running.
            self.set_tenure(&copy, Tenure::Ended);
            self.note_deletion(&copy);
        };
        tokio::join!(biased; kill, note);
        spawn(async move { self.discard(&copy).await });
        Ok(())
    }

    pub(crate) fn note_deletion(&self, copy: &GuestCopy) {
        info!(guest = copy.machine.shape().name, "deleted");
        let generation = copy.state().map(|state| state.generation);
        let guest = facts_of(copy.machine.shape());
        let cause = self.registry.lock().deleters.get(&guest.id).cloned();
        self.note(|notes| {
            notes.note_deleter(guest.id, cause);
            notes.add_deletion(guest, generation);
        });
        self.beat_now.notify_one();
    }

    /// Returns at once for a guest that was not deleted here.
    pub(crate) async fn until_deletion_is_recorded(&self, guest: GuestId) {
        let in_ledger = |registry: &Registry| !registry.notes.deleted.contains(&guest);
        let on_disk = |registry: &Registry| registry.stored_notes.deleted.contains(&guest);
        let _ = timeout(LEDGER_PATIENCE, self.until(|it| in_ledger(it).then_some(()))).await;
        self.until(|it| (in_ledger(it) || on_disk(it)).then_some(())).await;
    }
}
