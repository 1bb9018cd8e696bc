//! Ends a stopped VM's QEMU, and starts another when one is needed.

use std::io;
use std::time::{Duration, Instant};

use rustix::process::{Pid, PidfdFlags, Signal, kill_process, pidfd_open, pidfd_send_signal};
use stillpoint_machine::Shape;
use stillpoint_priority::Role;

use super::replaced::{self, Replacements};
use super::start::{equip, meet};
use super::{Backend, reshape};
use crate::board::power::{CLOSES_WITHIN, Change, Need, Phase, Power};
use crate::board::{Board, Shared};
use crate::definition::Arrival;
use crate::definition::own_files::BootFiles;
use crate::process::disks::Disks;
use crate::process::launch::{self, Qemu};
use crate::process::memory::Ram;
use crate::process::qmp::Qmp;
use crate::runner::Runner;

const LOOK_EVERY: Duration = Duration::from_millis(2);
const CLEAR_UP_EVERY: Duration = Duration::from_millis(10);
const ANSWERS_WITHIN: Duration = Duration::from_secs(30);

/// Opens the files anew and within the host's present settings, since an operator may have changed
/// either while the VM was stopped.
pub fn start_after(
    last: &Qemu,
    shared: &Shared,
    shape: &Shape,
    boot: Option<BootFiles>,
) -> Result<Qemu, String> {
    let settings = shared.board.lock().settings.clone();
    let policy = settings.map_or_else(|| Ok(last.policy.clone()), |it| launch::policy_of(&it))?;
    // QEMU inherits this thread's place in the scheduler.
    Role::Bulk.assume();
    let qemu =
        launch::start_after(shape, policy, Arrival::Stopped, boot, false, Some(&last.opened));
    Role::Control.assume();
    qemu
}

/// No daemon watches this start, as one does a launch.
pub fn meet_in_time(qemu: &Qemu, shape: &Shape) -> io::Result<(Qmp, Ram, Disks)> {
    qemu.monitor.set_read_timeout(Some(ANSWERS_WITHIN))?;
    let (_, qmp, ram, disks) = meet(qemu, shape).map_err(|cause| match cause.kind() {
        io::ErrorKind::WouldBlock => io::Error::other("QEMU does not answer"),
        _ => cause,
    })?;
    qemu.monitor.set_read_timeout(None).map(|()| (qmp, ram, disks))
}

/// Lets the control thread cut its power.
pub fn hand_over_switch(qemu: &Qemu, shared: &Shared) -> io::Result<()> {
    let pidfd = pidfd_open(Pid::from_child(&qemu.child), PidfdFlags::empty())?;
    shared.post(|board| board.power.pidfd = Some(pidfd));
    Ok(())
}

impl Backend {
    /// Kills the QEMU of a stopped VM if the runner does not get to end it, since it may wait for that
    /// very QEMU. Returns how soon to call it again.
    pub(super) fn end_unneeded_qemu(&mut self) -> Option<Duration> {
        let power = &mut self.shared.board.lock().power;
        let patience = match (power.need, power.phase) {
            (Need::NoQemu, Phase::Starting) => Duration::ZERO,
            (Need::NoQemu, Phase::On) => CLOSES_WITHIN,
            _ => return self.unneeded_since.take().and(None),
        };
        let left =
            patience.saturating_sub(self.unneeded_since.get_or_insert_with(Instant::now).elapsed());
        if left.is_zero() {
            (power.phase, self.unneeded_since) = (Phase::Ending, None);
            let _ = power.pidfd.as_ref().map(|qemu| pidfd_send_signal(qemu, Signal::KILL));
        }
        Some(left).filter(|left| !left.is_zero())
    }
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
    let mut replacements = Replacements::default();
    while !shared.board.lock().is_discarded {
        let is_clear = runner.clear_up();
        if is_clear && reshape::carry_out(qemu, &replacements, shared, shape) {
            replacements = Replacements::default();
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
        if !is_clear {
            runner.rest(CLEAR_UP_EVERY);
        } else if !is_needed {
            replacements.mark(qemu, shape.id.0);
            runner.rest(replaced::LOOK_EVERY);
        } else if let Err(cause) = power_on(qemu, runner, shared, shape) {
            // A start that was called off must not fail the next.
            let is_called_off = shared.board.lock().power.phase == Phase::Ending;
            runner.note_end_of_qemu();
            shared.post(|board| board.power.fault = Some(cause).filter(|_| !is_called_off));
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
    let mut next = start_after(qemu, shared, shape, Some(qemu.opened.own.boot.clone()))?;
    let met = hand_over_switch(&next, shared).and_then(|()| {
        if shared.board.lock().power.phase != Phase::Starting {
            return Err(io::Error::other("the start was called off"));
        }
        super::folder_date::check(shared, &next.policy)?;
        let (qmp, ram, disks) = meet_in_time(&next, shape)?;
        runner.begin_anew(qmp, disks);
        *shared.ram.write() = ram;
        equip(runner, &next, shared)
    });
    if let Err(cause) = met {
        return Err(explain(&mut next, &cause));
    }
    *shared.files.lock() = next.opened.own.clone();
    *qemu = next;
    shared.post(|Board { power, .. }| {
        if power.phase == Phase::Starting {
            power.phase = Phase::On;
        }
    });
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
    qemu.child.kill().and_then(|()| qemu.child.wait()).map(|_| qemu.opened.own.locks.release())
}
