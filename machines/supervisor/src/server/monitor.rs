//! Carries out the daemon's calls, without I/O.

use std::sync::Arc;
use std::time::{Duration, Instant};

use stillpoint_handoff::Marker;
use stillpoint_machine::{MachineError, Result, Saved, SavedAhead, Status};
use stillpoint_runstate::{Answer, AttemptId, Authority, Epoch, Order, Refusal, Tenure};

use super::{Backend, cannot};
use crate::MarkFile;
use crate::frame::Inbox;
use crate::protocol::{Call, Reply, monotonic_ns};

/// However large a budget is, the control thread waits no longer than this for a vCPU.
const LONGEST_STOP: Duration = Duration::from_secs(10);
const SWITCH_AGAIN_AFTER: Duration = Duration::from_millis(10);

pub struct Monitor<B> {
    pub backend: B,
    /// The epoch of the last status that a daemon has asked for.
    pub shown: Epoch,
    marker: Marker,
    /// It would have taken its guest back, but its machine did not answer.
    owes_take_back: bool,
    /// Until then somebody waits to delete the guest, so that the other copy is of no use.
    is_unwanted_until_ns: u64,
}

/// What the guest needs of the control thread now.
pub struct Needs {
    pub next_timer: Option<Duration>,
    /// The engine has a hold or slows the guest, which must end if it falls silent.
    pub depends_on_engine: bool,
    /// This copy does not have the right to run, and is not a whole one.
    pub is_expendable: bool,
}

/// Refuses a call whose sender may have stopped waiting.
fn in_time(deadline_ns: u64) -> Result<Instant, Refusal> {
    let left_ns = deadline_ns.checked_sub(monotonic_ns()).ok_or(Refusal::VcpuUnresponsive)?;
    Ok(Instant::now() + LONGEST_STOP.min(Duration::from_nanos(left_ns)))
}

impl<B: Backend> Monitor<B> {
    pub fn new(backend: B) -> Self {
        let marker = Marker::default();
        Self { backend, shown: 0, marker, owes_take_back: false, is_unwanted_until_ns: 0 }
    }

    /// Does whatever has fallen due: lapses, the end of a reset, and the machine's own timers.
    pub fn upkeep(&mut self) -> Needs {
        if std::mem::take(&mut self.owes_take_back) && self.marker.take_back().is_some() {
            self.take_back();
        }
        let Self { backend, marker, owes_take_back, .. } = self;
        let machines_timer = backend.upkeep();
        let mut switch = None;
        let needs = backend.control().with(|authority| {
            let state = authority.state();
            switch = state.switch_due();
            let has_engine_hold = state.holds.iter().any(|hold| hold.kind.is_engines());
            Needs {
                next_timer: state.next_lapse().into_iter().chain(machines_timer).min(),
                depends_on_engine: backend.is_slowed()
                    || has_engine_hold
                        && !*owes_take_back
                        && (state.tenure.has_right() || marker.take_back().is_some()),
                is_expendable: matches!(state.tenure, Tenure::Incoming(_) | Tenure::Ended),
            }
        });
        let Some(switch) = switch else { return needs };
        backend.work_switch(switch);
        Needs {
            next_timer: needs.next_timer.into_iter().chain([SWITCH_AGAIN_AFTER]).min(),
            ..needs
        }
    }

    pub fn engine_gone(&mut self) {
        self.backend.engine_gone();
        self.take_back();
    }

    fn take_back(&mut self) {
        if let Some(order) = self.marker.take_back() {
            self.owes_take_back = self.check_machine(&order).is_err();
            if !self.owes_take_back {
                // The daemon may have given the guest away just now.
                let _ = self.obey(&order);
            }
        }
        let _ = self.obey(&Order::EngineGone);
    }

    /// The mark of a claim ends the other copy, so a machine that has died or hangs must make none.
    /// The error is no refusal, and the daemon tries again.
    fn check_machine(&self, order: &Order) -> Result<()> {
        let is_claim = self.backend.control().with(|authority| {
            matches!(
                (order, &authority.state().tenure),
                (Order::Activate(_), Tenure::Arrived(_))
                    | (Order::Unseal(_) | Order::Reopen(_), Tenure::Sealed(_))
            )
        });
        let is_wanted = in_time(self.is_unwanted_until_ns).is_err();
        match is_claim && is_wanted && !self.backend.is_responsive() {
            true => Err(MachineError::Failed("the guest's hypervisor does not answer".into())),
            false => Ok(()),
        }
    }

    /// Carries out an order that stops no vCPU.
    fn obey(&mut self, order: &Order) -> Result<Answer, Refusal> {
        self.marker.permit(order)?;
        let (answer, has_right) = (self.backend.control())
            .with(|it| it.order(order).map(|answer| (answer, it.state().tenure.has_right())))?;
        if has_right && matches!(order, Order::Activate(_) | Order::Unseal(_) | Order::Reopen(_)) {
            self.backend.take_over();
        }
        Ok(answer)
    }

    /// Gives an expendable copy's memory back. Its authority stays, for it may be the only proof
    /// that this copy never ran, or that its guest was deleted.
    pub fn shrink_to_witness(&mut self) {
        let has_ended = self.backend.control().with(|authority| {
            if let Tenure::Incoming(ticket) = &authority.state().tenure {
                let _never_refused = authority.order(&Order::ShutOut(ticket.attempt));
            }
            authority.state().tenure == Tenure::Ended
        });
        if has_ended {
            self.backend.discard_memory();
        }
    }

    pub fn perform(
        &mut self,
        call: Call,
        session: &mut B::Session,
        inbox: &mut Inbox,
    ) -> Result<Reply> {
        let (backend, control) = (&self.backend, self.backend.control());
        Ok(match call {
            Call::Ping => Reply::Done,
            Call::Submit { request, deadline_ns } => {
                Reply::Answer(control.submit(&request, in_time(deadline_ns)?)?)
            }
            Call::SubmitAndLook { request, deadline_ns, .. } => {
                let answer = control.submit(&request, in_time(deadline_ns)?)?;
                Reply::Looked((answer, Some(control.with(|it| it.state().clone().into()))))
            }
            Call::Order { order, deadline_ns } if Authority::order_stops(&order) => {
                Reply::Answer(control.order(&order, in_time(deadline_ns)?)?)
            }
            Call::Order { order, .. } => {
                self.check_machine(&order)?;
                Reply::Answer(self.obey(&order)?)
            }
            Call::ClaimEvenIfHung { deadline_ns } => {
                self.is_unwanted_until_ns = deadline_ns;
                Reply::Done
            }
            Call::FollowMark { attempt, path } => {
                let file = MarkFile::open(path).map_err(cannot("open its handoff's mark"))?;
                self.marker = Marker::new(attempt, Arc::new(file));
                Reply::Done
            }
            Call::Status => Reply::Status(control.with(|authority| {
                self.shown = authority.state().epoch;
                Box::new(Status {
                    state: authority.state().clone(),
                    steps: backend.steps(),
                    stalled_for: backend.stalled_for(),
                    running_for: backend.running_for(),
                    saves_latest: backend.saves_latest(),
                    is_hashing: backend.is_hashing(),
                    shape: backend.new_shape(),
                    build: Some(crate::build().into()),
                })
            })),
            Call::History => Reply::History(control.with(|authority| authority.history())),
            Call::Archive { position } => {
                Reply::Archive(control.with(|authority| authority.archive_since(position)))
            }
            Call::SaveAhead { cursor } => {
                let receipts = control.with(|authority| authority.receipts_since(cursor));
                let next = receipts.end();
                Reply::SavedAhead(SavedAhead { bytes: backend.encode_ahead(receipts), next })
            }
            Call::LoadAhead(bytes) => {
                backend.load_ahead(&bytes, |it| Ok(control.with(|a| a.absorb_receipts(it))?))?;
                Reply::Done
            }
            Call::Seal { attempt, hold, cursor } => Reply::Saved(self.seal(attempt, hold, cursor)?),
            Call::Arrive(saved) => Reply::Arrived(self.backend.arrive(&saved)?),
            other => self.backend.perform(other, session, inbox)?,
        })
    }

    fn seal(&self, attempt: AttemptId, hold: Epoch, cursor: u64) -> Result<Saved> {
        let parcel = self.backend.control().with(|authority| {
            if !matches!(&authority.state().tenure, Tenure::Sealed(t) if t.attempt == attempt) {
                let seal = Order::Seal { attempt, hold };
                self.marker.permit(&seal)?;
                authority.order(&seal)?;
            }
            authority.parcel(cursor)
        })?;
        self.backend.save(parcel)
    }
}
