//! Carries out the daemon's calls, without I/O.

use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::Serialize;
use stillpoint_handoff::Marker;
use stillpoint_machine::{MachineError, Result, Saved, SavedAhead, Status};
use stillpoint_runstate::{
    Admission, Answer, AttemptId, Authority, Epoch, Order, Refusal, State, Tenure,
};
use stillpoint_supervisor::MarkFile;
use stillpoint_supervisor::protocol::{Call, Reply};

use super::RebootTimer;
use crate::footprint::drop_startup_pages;
use crate::guest::{Guest, cannot};
use crate::meter::Counts;
use crate::saved::{Ahead, SavedGuest, SavedVcpus, damaged, decode, encode};
use crate::vcpu::Vcpu;
use crate::workload::{Program, Recipe};
use crate::{Meter, monotonic_ns};

/// However large a budget is, the control thread waits no longer than this for a vCPU.
const LONGEST_STOP: Duration = Duration::from_secs(10);

/// How long after it starts or takes over a copy drops the code for that, well clear of a blackout.
const SETTLING: Duration = Duration::from_millis(100);

pub struct Monitor {
    pub guest: Arc<Guest>,
    reboot_timer: RebootTimer,
    marker: Marker,
    /// The attempt that set the dirty limit.
    limited_by: Option<AttemptId>,
    /// On the authority's clock, which starts again when an arrived copy takes over.
    settled_at: Option<Duration>,
}

/// What the guest needs of the control thread now.
pub struct Needs {
    pub next_timer: Option<Duration>,
    /// The engine has a hold or a dirty limit, which must end if it falls silent.
    pub depends_on_engine: bool,
    /// This copy does not have the right to run, and is not a whole one.
    pub is_expendable: bool,
}

fn leaving_by(state: &State) -> Option<AttemptId> {
    match &state.tenure {
        Tenure::Leaving(ticket) => Some(ticket.attempt),
        _ => None,
    }
}

/// Refuses a call whose sender may have stopped waiting.
fn in_time(deadline_ns: u64) -> Result<Instant, Refusal> {
    let left_ns = deadline_ns.checked_sub(monotonic_ns()).ok_or(Refusal::VcpuUnresponsive)?;
    Ok(Instant::now() + LONGEST_STOP.min(Duration::from_nanos(left_ns)))
}

impl Monitor {
    pub fn new(guest: Arc<Guest>) -> Self {
        let settled_at = guest.control.with(|authority| {
            let state = authority.state();
            state.tenure.has_right().then(|| state.clock.saturating_add(SETTLING))
        });
        Self {
            guest,
            reboot_timer: RebootTimer::default(),
            marker: Marker::default(),
            limited_by: None,
            settled_at,
        }
    }

    /// Does whatever has fallen due: lapses, the end of a reset or of a limit, the next reboot.
    pub fn upkeep(&mut self) -> Needs {
        let Self { guest, reboot_timer, marker, limited_by, settled_at } = self;
        // Brings the running time up to date.
        guest.control.settle();
        let (running_ns, is_running) = guest.gauges.running_time();
        guest.control.with(|authority| {
            let program = guest.program.get();
            let next_reboot = program.and_then(|p| reboot_timer.tick(p, running_ns, authority));
            let state = authority.state();
            if limited_by.take_if(|attempt| leaving_by(state) != Some(*attempt)).is_some() {
                guest.dirty_limit.set(None);
            }
            if settled_at.take_if(|at| *at <= state.clock).is_some() {
                drop_startup_pages();
            }
            let settling =
                settled_at.filter(|_| state.tenure.has_right()).map(|at| at - state.clock);
            let has_engine_hold = state.holds.iter().any(|hold| hold.kind.is_engines());
            let timers = [state.next_lapse(), next_reboot.filter(|_| is_running), settling];
            Needs {
                next_timer: timers.into_iter().flatten().min(),
                depends_on_engine: limited_by.is_some()
                    || has_engine_hold
                        && (state.tenure.has_right() || marker.take_back().is_some()),
                is_expendable: matches!(state.tenure, Tenure::Incoming(_) | Tenure::Ended),
            }
        })
    }

    pub fn engine_gone(&mut self) {
        self.limited_by = None;
        self.guest.dirty_limit.set(None);
        for order in self.marker.take_back().into_iter().chain([Order::EngineGone]) {
            // The daemon may have given the guest away just now.
            let _ = self.obey(&order);
        }
    }

    /// Carries out an order that stops no vCPU.
    fn obey(&self, order: &Order) -> Result<Answer, Refusal> {
        self.marker.permit(order)?;
        self.guest.control.with(|authority| authority.order(order))
    }

    /// Gives an expendable copy's memory back. Its authority stays, for it may be the only proof
    /// that this copy never ran, or that its guest was deleted.
    pub fn shrink_to_witness(&mut self) {
        let has_ended = self.guest.control.with(|authority| {
            if let Tenure::Incoming(ticket) = &authority.state().tenure {
                let _never_refused = authority.order(&Order::ShutOut(ticket.attempt));
            }
            authority.state().tenure == Tenure::Ended
        });
        if has_ended {
            let _never_fails = self.guest.intake.close_after(|| Ok(()));
            self.guest.memory.discard();
        }
    }

    pub fn perform(&mut self, call: Call) -> Result<Reply> {
        let (guest, control) = (&self.guest, &self.guest.control);
        Ok(match call {
            Call::Ping => Reply::Done,
            Call::Submit { request, deadline_ns } => {
                Reply::Answer(control.submit(&request, in_time(deadline_ns)?)?)
            }
            Call::Order { order, deadline_ns } if Authority::order_stops(&order) => {
                Reply::Answer(control.order(&order, in_time(deadline_ns)?)?)
            }
            Call::Order { order, .. } => Reply::Answer(self.obey(&order)?),
            Call::FollowMark { attempt, path } => {
                let file = MarkFile::open(path).map_err(cannot("open its handoff's mark"))?;
                self.marker = Marker::new(attempt, Arc::new(file));
                Reply::Done
            }
            Call::Status => Reply::Status(control.with(|authority| {
                Box::new(Status { state: authority.state().clone(), steps: guest.steps() })
            })),
            Call::History => Reply::History(control.with(|authority| authority.history())),
            Call::Meter { restart, request_id } => {
                let earlier = request_id.as_ref().and_then(|id| self.guest.gauges.reading_for(id));
                let meter = earlier.unwrap_or_else(|| self.meter(restart, request_id));
                Reply::Meter(serde_json::to_string(&meter).expect("a meter is plain numbers"))
            }
            Call::TakeDirty => Reply::Dirty(guest.gauges.copying(|| guest.memory.dirty.take())),
            Call::LimitDirtying(limit) => self.limit_dirtying(limit).map(|()| Reply::Done)?,
            Call::SaveAhead { cursor } => {
                let receipts = control.with(|authority| authority.receipts_since(cursor));
                let (next, formula) = (receipts.end(), guest.memory.formula());
                Reply::SavedAhead(SavedAhead { bytes: encode(&Ahead { receipts, formula }), next })
            }
            Call::LoadAhead(bytes) => {
                let Ahead { receipts, formula } = decode(&bytes)?;
                control.with(|a| a.absorb_receipts(receipts))?;
                guest.memory.adopt_formula(formula);
                Reply::Done
            }
            Call::Seal { attempt, hold, cursor } => Reply::Saved(self.seal(attempt, hold, cursor)?),
            Call::Arrive(saved) => Reply::Arrived(self.arrive(&saved)?),
            Call::SaveVcpus => {
                Reply::Saved(self.save(|recipe| SavedVcpus { recipe, steps: guest.steps() })?)
            }
            Call::Launch { .. } | Call::Checksums | Call::OpenLane => {
                return Err(MachineError::Invalid("this call is out of place".into()));
            }
        })
    }

    fn meter(&self, restart: bool, request_id: Option<String>) -> Meter {
        let guest = &self.guest;
        let reboots = guest.control.with(|authority| authority.state().reboots);
        let counts =
            Counts { writes: guest.writes(), reboots_due: self.reboot_timer.asked, reboots };
        let throttled_since = guest.vcpus.iter().filter_map(Vcpu::throttled_since).min();
        let meter = Meter {
            asked_writes_per_s: guest.program.get().and_then(Program::writes_per_second),
            ..guest.gauges.read(counts, throttled_since)
        };
        if restart {
            guest.gauges.restart(counts, request_id.map(|id| (id, meter.clone())));
        }
        meter
    }

    fn limit_dirtying(&mut self, limit: Option<u32>) -> Result<()> {
        let attempt = self.guest.control.with(|authority| leaving_by(authority.state()));
        self.limited_by = limit.map(|_| attempt.ok_or(Refusal::WrongAttempt)).transpose()?;
        self.guest.dirty_limit.set(limit.map(u64::from));
        Ok(())
    }

    fn seal(&self, attempt: AttemptId, hold: Epoch, cursor: u64) -> Result<Saved> {
        let parcel = self.guest.control.with(|authority| {
            if !matches!(&authority.state().tenure, Tenure::Sealed(t) if t.attempt == attempt) {
                let seal = Order::Seal { attempt, hold };
                self.marker.permit(&seal)?;
                authority.order(&seal)?;
            }
            authority.parcel(cursor)
        })?;
        self.save(|recipe| SavedGuest {
            authority: parcel,
            recipe,
            vcpus: self.guest.vcpus.iter().map(Vcpu::save).collect(),
            reboot_timer: self.reboot_timer,
            gauges: self.guest.gauges.save(),
        })
    }

    fn save<T: Serialize>(&self, state: impl FnOnce(Recipe) -> T) -> Result<Saved> {
        let guest = &self.guest;
        let stopped = guest.control.with(|a| a.state().admission() == Admission::Closed);
        let Some(program) = guest.program.get().filter(|_| stopped) else {
            return Err(MachineError::Invalid("only a complete, stopped guest is saved".into()));
        };
        let bytes = encode(&state(program.recipe()));
        Ok(Saved { bytes, checksum: guest.memory.running_checksum() })
    }

    fn arrive(&mut self, saved: &Saved) -> Result<u64> {
        let Self { guest, reboot_timer, settled_at, .. } = self;
        let state: SavedGuest = decode(&saved.bytes)?;
        if state.vcpus.len() != guest.vcpus.len() {
            return Err(damaged("it has another number of vCPUs"));
        }
        let program = Program::new(state.recipe, guest.shape.pages())?;
        let verify = || {
            let (expected, memory) = (saved.checksum, &guest.memory);
            match memory.adopt_formula_of(expected) {
                true => Ok(expected),
                false => Err(MachineError::Mismatch { expected, found: memory.running_checksum() }),
            }
        };
        guest.intake.close_after(|| {
            guest.control.with(|authority| {
                let checksum = match authority.state().tenure {
                    Tenure::Incoming(_) => verify()?,
                    Tenure::Arrived(_) => return verify(),
                    _ => return Err(Refusal::WrongAttempt.into()),
                };
                authority.arrive(state.authority)?;
                guest.expendable.lock().take();
                guest.program.get_or_init(|| program);
                guest.vcpus.iter().zip(&state.vcpus).for_each(|(vcpu, saved)| vcpu.load(saved));
                guest.gauges.load(state.gauges);
                *reboot_timer = state.reboot_timer;
                *settled_at = Some(authority.state().clock.saturating_add(SETTLING));
                Ok(checksum)
            })
        })
    }
}
