//! Serves the daemon's calls for a VM that is leaving.

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use stillpoint_machine::{DEVICE_PAGES, MachineError, Purpose, Result};
use stillpoint_priority::Role;
use stillpoint_runstate::{HoldKind, Refusal, Tenure};
use stillpoint_supervisor::protocol::{Call, DirtyWord, Reply};
use stillpoint_supervisor::server::{Job, cannot, out_of_place};

use super::Backend;
use crate::migration::copying::Copying;
use crate::migration::{departing, reopening, throttle};
use crate::stream::departure::{Course, Departure};
use crate::stream::terms::Terms;

/// As for a supervisor that hangs.
const HANG_ENDS_MOVE_AFTER: Duration = Duration::from_secs(5);

impl Backend {
    pub(super) fn departure(&self) -> Result<Arc<Departure>> {
        let none = || MachineError::Failed("the VM is not being moved".into());
        self.shared.board.lock().departure.clone().ok_or_else(none)
    }

    pub(super) fn live_departure(&self) -> Option<Arc<Departure>> {
        self.departure().ok().filter(|departure| !departure.is_over())
    }

    pub(super) fn begin_move(
        &mut self,
        purpose: Purpose,
        terms: Terms,
        pipe: OwnedFd,
    ) -> Result<()> {
        let Purpose::Move { patience, least_percent } = purpose else { return Err(out_of_place()) };
        let state = self.shared.control.with(|authority| authority.state().clone());
        let Tenure::Leaving(ticket) = &state.tenure else {
            return Err(Refusal::WrongAttempt.into());
        };
        let attempt = ticket.attempt;
        if self.live_save().is_some()
            || self.live_departure().is_some()
            || state.hold_of(HoldKind::Snapshot).is_some()
            || !self.backups.make_way_for_move(attempt)
        {
            return Err(Refusal::Capturing.into());
        } else if !terms.shares_locks {
            self.shared.locks().check_can_leave_to_qemu().map_err(cannot("send the VM"))?;
        }
        self.shared.board.lock().power.require_qemu()?;
        self.shared.signals.throttle.reset(patience, least_percent);
        let mut course = Course::default();
        course.flow.first_stall = self.backups.stall_for(attempt);
        let (daemons, course, news) = (pipe.into(), course.into(), Default::default());
        let departure =
            Arc::new(Departure { attempt, patience, least_percent, terms, daemons, course, news });
        departing::start(&self.shared, &departure).map_err(cannot("begin a move"))?;
        self.saves_nothing = false;
        let board = &mut *self.shared.board.lock();
        (board.outgoing, board.departure) = (None, Some(departure));
        Ok(())
    }

    pub(super) fn give_up_on_hung_qemu(&self) {
        if self.shared.hangs_since().is_some_and(|since| since.elapsed() > HANG_ENDS_MOVE_AFTER) {
            self.live_departure()
                .iter()
                .for_each(|it| it.fail("the VM's hypervisor does not answer"));
        }
    }

    /// `pages_s` is for each vCPU.
    pub(super) fn limit_dirtying(&self, pages_s: Option<u32>) -> Result<()> {
        let pages_s = pages_s.filter(|_| self.live_departure().is_some());
        let for_all = pages_s.map(|each| f64::from(each) * f64::from(self.shape.vcpus));
        throttle::limit(&self.shared.signals, for_all).map_err(cannot("start a thread"))
    }

    pub(super) fn copying_job(&self, call: &Call) -> Option<Job> {
        if matches!(call, Call::Reopen) {
            let shared = self.shared.clone();
            return Some(Box::new(move || {
                Role::Bulk.assume();
                reopening::reopen(&shared).map(Reply::Lost)
            }));
        }
        let (work, role): (fn(Copying) -> Result<Reply>, _) = match call {
            Call::TakeDirty => (take_dirty, Role::Bulk),
            Call::EverWritten => (ever_written, Role::Bulk),
            Call::CheckLog => (|it| it.check_log().map(Reply::Count), Role::Bulk),
            Call::Audit => (audit, Role::Bulk),
            Call::Settle => (|it| it.settle().map(|()| Reply::Done), Role::Control),
            Call::TakeLastDirty { trusts_log: true } => {
                (|it| it.take_last_dirty(true).map(Reply::LastPages), Role::Control)
            }
            Call::TakeLastDirty { trusts_log: false } => {
                (|it| it.take_last_dirty(false).map(Reply::LastPages), Role::Bulk)
            }
            _ => return None,
        };
        let (shared, departure) = (self.shared.clone(), self.departure());
        Some(Box::new(move || {
            role.assume();
            work(Copying { shared, departure: departure? })
        }))
    }
}

fn take_dirty(copying: Copying) -> Result<Reply> {
    let dirty = copying.take_dirty()?;
    let words = dirty.iter().flat_map(|it| it.words());
    Ok(Reply::Dirty(words.map(|(first, bits)| DirtyWord(first, bits)).collect()))
}

fn ever_written(Copying { shared, departure }: Copying) -> Result<Reply> {
    let mut bitmap = departure.tracker()?.owed_bitmap();
    let pages = shared.ram.read().bytes as usize / stillpoint_machine::PAGE_BYTES;
    bitmap.resize((pages + DEVICE_PAGES as usize).next_multiple_of(64) / 8, 0);
    Ok(Reply::Bitmap(bitmap.into()))
}

fn audit(Copying { departure, .. }: Copying) -> Result<Reply> {
    if !departure.course.lock().is_sealed {
        return Err(Refusal::WrongAttempt.into());
    }
    departure.tracker()?.audit().map(Reply::Count)
}
