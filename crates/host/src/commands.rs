//! Brings a call to the copy that has the right to run, waiting out a switch-over.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use stillpoint_api::{Code, Guest, Hold, Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_machine::{MachineError, Shape, Status};
use stillpoint_runstate::{Admission, Answer, Refusal, Request};
use stillpoint_wire::Deliver;
use tokio::time::{Instant, timeout, timeout_at};

use crate::copy::GuestCopy;
use crate::{Host, problem_of};

/// Kept back from a deadline, so that a last refusal is explicit and not a timeout.
const LAST_WORD: Duration = Duration::from_millis(50);

/// Some waits end in the guest process alone, which does not tell the daemon.
const RECHECK: Duration = Duration::from_millis(20);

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
            let copy = self.registry.lock().addressee(guest).cloned();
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

    pub(crate) fn not_here(&self, guest: GuestId) -> Problem {
        let moved_to = self.registry.lock().notes.departed.get(&guest).cloned().flatten();
        let detail = match &moved_to {
            Some(to) => format!("the guest has moved from {} to {to}", self.config.name),
            None => format!("the guest is not on {}", self.config.name),
        };
        Problem { moved_to, ..Problem::new(Code::NotHere, detail) }
    }

    pub(crate) async fn show_guest(&self, guest: GuestId, deadline: Instant) -> Result<Guest> {
        self.at_owner(guest, deadline, |copy| async move {
            let status = copy.machine.status().await?;
            if !status.state.tenure.has_right() {
                return Err(Refusal::SwitchingOver.into());
            }
            Ok(describe(&self.config.name, copy.machine.shape(), copy.machine.pid(), status))
        })
        .await
    }

    pub(crate) async fn read_meter(
        &self,
        guest: GuestId,
        restart: bool,
        deadline: Instant,
    ) -> Result<serde_json::Value> {
        let json = self.at_owner(guest, deadline, |copy| async move {
            // A sealed copy's meter has already left.
            let _changing = copy.changing_tenure.lock().await;
            match copy.has_right() {
                true => copy.machine.meter(restart).await,
                false => Err(Refusal::SwitchingOver.into()),
            }
        });
        serde_json::from_str(&json.await?).map_err(|cause| Problem::new(Code::Failed, cause))
    }
}

#[async_trait]
impl Deliver for Host {
    async fn deliver(
        &self,
        guest: GuestId,
        request: &Request,
        deadline: Instant,
    ) -> Result<Answer> {
        self.at_owner(guest, deadline, |copy| async move {
            copy.machine.submit(request, deadline.saturating_duration_since(Instant::now())).await
        })
        .await
    }
}

fn describe(host: &str, shape: &Shape, pid: u32, Status { state, steps }: Status) -> Guest {
    let holds = state.holds.iter().map(|hold| Hold {
        epoch: hold.epoch,
        holder: hold.holder.clone(),
        owner: hold.owner.clone(),
        kind: hold.kind,
        request_id: hold.request_id.clone(),
        age_s: state.clock.saturating_sub(hold.since).as_secs_f64(),
        ttl_left_s: hold.until.map(|until| until.saturating_sub(state.clock).as_secs_f64()),
    });
    Guest {
        id: shape.id.to_string(),
        name: shape.name.clone(),
        host: host.to_owned(),
        pid: Some(pid),
        vcpus: shape.vcpus,
        memory_bytes: shape.memory_bytes,
        state: state.run_state().into(),
        executing: state.admission() != Admission::Closed,
        epoch: state.epoch,
        holds: holds.collect(),
        suspended_at: state.suspended_at,
        steps,
        reboots: state.reboots,
        moves: state.generation,
    }
}
