//! Ends a stopped VM's QEMU, and starts another when one is needed.

use std::io;
use std::time::{Duration, Instant};

use rustix::process::{Pid, PidfdFlags, Signal, kill_process, pidfd_open};
use stillpoint_machine::Shape;
use stillpoint_priority::Role;

use super::reshape::{self, Change};
use super::start::{equip, meet};
use crate::board::Shared;
use crate::definition::Arrival;
use crate::launch::{self, Qemu};
use crate::power::{CLOSES_WITHIN, Need, Phase, Power};
use crate::preface::BootFiles;
use crate::runner::Runner;

const LOOK_EVERY: Duration = Duration::from_millis(2);

/// Opens the files anew, since an operator may have replaced one while the VM was stopped.
pub fn start_after(last: &Qemu, shape: &Shape, boot: Option<BootFiles>) -> Result<Qemu, String> {
    // QEMU inherits this thread's place in the scheduler.
    Role::Bulk.assume();
    let (policy, taps) = (last.policy.clone(), &last.opened.taps);
    let qemu = launch::start_with_taps(shape, policy, Arrival::Stopped, boot, false, taps);
    Role::Control.assume();
    qemu
}

/// Lets the control thread cut its power.
pub fn hand_over_switch(qemu: &Qemu, shared: &Shared) -> io::Result<()> {
    shared.board.lock().power.pidfd =
        Some(pidfd_open(Pid::from_child(&qemu.child), PidfdFlags::empty())?);
    Ok(())
}

/// Whether the runner has returned because the VM is to be off.
pub fn is_due(shared: &Shared) -> bool {
    let board = shared.board.lock();
    board.power.phase != Phase::On && !board.is_discarded
}

/// Returns once the VM has a QEMU again, or is discarded.
pub fn stay_off(
    qemu: &mut Qemu,
    runner: &mut Runner,
    shared: &Shared,
    shape: &mut Shape,
) -> io::Result<()> {
    end(qemu)?;
    runner.note_end_of_qemu();
    while !shared.board.lock().is_discarded {
        let is_clear = runner.clear_up();
        if is_clear && reshape::carry_out(qemu, shared, shape) {
            continue;
        }
        let is_needed = {
            let mut board = shared.board.lock();
            let Power { need, fault, change, .. } = &mut board.power;
            let is_due = *need == Need::Qemu && !change.as_ref().is_some_and(Change::is_due);
            let is_needed = is_due && fault.is_none() && board.deeds.is_empty();
            board.power.phase = if is_needed && is_clear { Phase::Starting } else { Phase::Off };
            is_needed
        };
        if !is_clear || !is_needed {
            runner.rest(!is_clear);
        } else if let Err(cause) = power_on(qemu, runner, shared, shape) {
            shared.post(|board| board.power.fault = Some(cause));
        } else {
            break;
        }
    }
    Ok(())
}

fn power_on(
    qemu: &mut Qemu,
    runner: &mut Runner,
    shared: &Shared,
    shape: &Shape,
) -> Result<(), String> {
    let mut next = start_after(qemu, shape, Some(qemu.opened.own.boot.clone()))?;
    let met = meet(&next, shape).and_then(|(_, qmp, ram, disks)| {
        runner.begin_anew(qmp, disks);
        *shared.ram.write() = ram;
        equip(runner, &next, shared).and_then(|()| hand_over_switch(&next, shared))
    });
    if let Err(cause) = met {
        return Err(explain(&mut next, &cause));
    }
    *shared.files.lock() = next.opened.own.clone();
    *qemu = next;
    shared.post(|board| board.power.phase = Phase::On);
    Ok(())
}

/// Ends a QEMU that is of no use.
pub fn explain(qemu: &mut Qemu, cause: &io::Error) -> String {
    let _ = end(qemu);
    format!("{cause}: {}", qemu.last_words())
}

/// It waits for as long as a disk hangs.
pub fn end(qemu: &mut Qemu) -> io::Result<()> {
    let began = Instant::now();
    if qemu.child.try_wait()?.is_none() {
        kill_process(Pid::from_child(&qemu.child), Signal::TERM)?;
    }
    while qemu.child.try_wait()?.is_none() && began.elapsed() < CLOSES_WITHIN {
        std::thread::sleep(LOOK_EVERY);
    }
    qemu.child.kill().and_then(|()| qemu.child.wait()).map(drop)
}
