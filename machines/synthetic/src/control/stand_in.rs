//! The stand-in as a backend of the supervisor.

use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use stillpoint_machine::{Checksums, MachineError, Origin, Result, Saved, Shape};
use stillpoint_runstate::{
    Admission, AttemptId, Parcel, ReceiptBatch, Refusal, RunControl, State, Tenure,
};
use stillpoint_supervisor::frame::Inbox;
use stillpoint_supervisor::protocol::{Call, Reply};
use stillpoint_supervisor::server::{Backend, Doorbell, Launch, out_of_place};

use super::RebootTimer;
use crate::footprint::drop_startup_pages;
use crate::guest::Guest;
use crate::saved::{Ahead, SavedGuest, SavedVcpus, damaged, decode, encode};
use crate::vcpu::Vcpu;
use crate::workload::{Program, Recipe};
use crate::{Meter, threads};
use stillpoint_supervisor::lanes::Lanes;
use stillpoint_supervisor::meter::Counts;

/// How long after it starts or takes over a copy drops the code for that, well clear of a blackout.
const SETTLING: Duration = Duration::from_millis(100);

pub struct StandIn {
    pub guest: Arc<Guest>,
    reboot_timer: RebootTimer,
    /// The attempt that set the dirty limit.
    limited_by: Option<AttemptId>,
    /// On the authority's clock, which starts again when an arrived copy takes over.
    settled_at: Option<Duration>,
}

fn leaving_by(state: &State) -> Option<AttemptId> {
    match &state.tenure {
        Tenure::Leaving(ticket) => Some(ticket.attempt),
        _ => None,
    }
}

impl Backend for StandIn {
    type Session = Lanes;

    fn launches_quickly(shape: &Shape, origin: &Origin) -> bool {
        match origin {
            Origin::Incoming(_) => true,
            Origin::New { .. } => shape.pages() <= threads::PAGES_PER_THREAD,
            Origin::Snapshot { .. } | Origin::Rescue { .. } => false,
        }
    }

    fn launch(Launch { badge, origin, witness_dir, .. }: Launch) -> Result<Self> {
        let guest = Arc::new(Guest::new(badge, origin, witness_dir)?);
        guest.start_threads()?;
        Ok(Self::new(guest))
    }

    fn launched(&self) {
        self.guest.fault_in_ahead();
    }

    fn control(&self) -> &RunControl {
        &self.guest.control
    }

    fn doorbell(&self) -> &Doorbell {
        &self.guest.doorbell
    }

    fn steps(&self) -> Vec<u64> {
        self.guest.steps()
    }

    /// Ends a limit whose attempt is over, and asks for the next reboot.
    fn upkeep(&mut self) -> Option<Duration> {
        let Self { guest, reboot_timer, limited_by, settled_at } = self;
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
            next_reboot.filter(|_| is_running).into_iter().chain(settling).min()
        })
    }

    fn is_slowed(&self) -> bool {
        self.limited_by.is_some()
    }

    fn engine_gone(&mut self) {
        self.limited_by = None;
        self.guest.dirty_limit.set(None);
    }

    fn discard_memory(&mut self) {
        let _never_fails = self.guest.intake.close_after(|| Ok(()));
        self.guest.memory.discard();
    }

    fn summer(&self) -> impl FnOnce() -> Result<Checksums> + Send + 'static {
        let guest = self.guest.clone();
        move || {
            let running = guest.memory.running_checksum();
            Ok(Checksums { running, memory: guest.memory.recompute_checksum() })
        }
    }

    fn encode_ahead(&self, receipts: ReceiptBatch) -> Vec<u8> {
        encode(&Ahead { receipts, formula: self.guest.memory.formula() })
    }

    fn load_ahead(
        &self,
        bytes: &[u8],
        absorb: impl FnOnce(ReceiptBatch) -> Result<()>,
    ) -> Result<()> {
        let Ahead { receipts, formula } = decode(bytes)?;
        absorb(receipts).map(|()| self.guest.memory.adopt_formula(formula))
    }

    fn save(&self, authority: Parcel) -> Result<Saved> {
        self.save_with(|recipe| SavedGuest {
            authority,
            recipe,
            vcpus: self.guest.vcpus.iter().map(Vcpu::save).collect(),
            reboot_timer: self.reboot_timer,
            gauges: self.guest.gauges.save(),
            second_checksum: Some(self.guest.memory.second_checksum()),
        })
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
            if !memory.adopt_formula_of(expected) {
                return Err(MachineError::Mismatch { expected, found: memory.running_checksum() });
            }
            match (state.second_checksum, memory.second_checksum()) {
                (Some(expected), found) if expected != found => {
                    Err(MachineError::Mismatch { expected, found })
                }
                _ => Ok(expected),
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
                guest.memory.expect_no_more();
                guest.program.get_or_init(|| program);
                guest.vcpus.iter().zip(&state.vcpus).for_each(|(vcpu, saved)| vcpu.load(saved));
                guest.gauges.load(state.gauges);
                *reboot_timer = state.reboot_timer;
                *settled_at = Some(authority.state().clock.saturating_add(SETTLING));
                Ok(checksum)
            })
        })
    }

    fn perform(&mut self, call: Call, lanes: &mut Lanes, inbox: &mut Inbox) -> Result<Reply> {
        let guest = &self.guest;
        Ok(match call {
            Call::Meter { restart, request_id } => {
                let meter = self.meter(restart, request_id);
                Reply::Meter(serde_json::to_string(&meter).expect("a meter is plain numbers"))
            }
            Call::TakeDirty => Reply::Dirty(guest.gauges.copying(|| guest.memory.dirty.take())),
            Call::EverWritten => Reply::Bitmap(guest.memory.ever_written().into()),
            Call::ExpectPages(pages) => {
                guest.intake.while_open(|| guest.memory.expect(pages));
                Reply::Done
            }
            Call::Reopen => {
                if !guest.control.with(|it| matches!(it.state().tenure, Tenure::Incoming(_))) {
                    return Err(Refusal::WrongAttempt.into());
                }
                guest.intake.reopen();
                Reply::Lost(Vec::new())
            }
            Call::LimitDirtying(limit) => self.limit_dirtying(limit).map(|()| Reply::Done)?,
            Call::RespectBlackout { limit_ns } => {
                guest.max_blackout_ns.set(Some(limit_ns));
                Reply::Done
            }
            Call::OpenLane => lanes.open(guest.clone(), inbox).map(|()| Reply::Done)?,
            Call::SaveVcpus => {
                Reply::Saved(self.save_with(|recipe| SavedVcpus { recipe, steps: guest.steps() })?)
            }
            _ => return Err(out_of_place()),
        })
    }
}

impl StandIn {
    pub fn new(guest: Arc<Guest>) -> Self {
        let settled_at = guest.control.with(|authority| {
            let state = authority.state();
            state.tenure.has_right().then(|| state.clock.saturating_add(SETTLING))
        });
        Self { guest, reboot_timer: RebootTimer::default(), limited_by: None, settled_at }
    }

    fn meter(&self, restart: bool, request_id: Option<String>) -> Meter {
        let guest = &self.guest;
        let reboots = guest.control.with(|authority| authority.state().reboots);
        let counts =
            Counts { writes: guest.writes(), reboots_due: self.reboot_timer.asked, reboots };
        let throttled_since = guest.vcpus.iter().filter_map(Vcpu::throttled_since).min();
        guest.gauges.answer(counts, restart, request_id, || Meter {
            asked_writes_per_s: guest.program.get().and_then(Program::writes_per_second),
            ..guest.gauges.read(counts, throttled_since)
        })
    }

    fn limit_dirtying(&mut self, limit: Option<u32>) -> Result<()> {
        let attempt = self.guest.control.with(|authority| leaving_by(authority.state()));
        self.limited_by = limit.map(|_| attempt.ok_or(Refusal::WrongAttempt)).transpose()?;
        self.guest.dirty_limit.set(limit.map(u64::from));
        Ok(())
    }

    fn save_with<T: Serialize>(&self, state: impl FnOnce(Recipe) -> T) -> Result<Saved> {
        let guest = &self.guest;
        let stopped = guest.control.with(|a| a.state().admission() == Admission::Closed);
        let Some(program) = guest.program.get().filter(|_| stopped) else {
            return Err(MachineError::Invalid("only a complete, stopped guest is saved".into()));
        };
        let bytes = encode(&state(program.recipe()));
        Ok(Saved { bytes, checksum: guest.memory.running_checksum() })
    }
}
