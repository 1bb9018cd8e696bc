//! Changes a stopped VM's definition, once a QEMU has shown that it can start with the new one.

use std::io::{self, Error};

use serde_json::json;
use stillpoint_api::{DiskFormat, Size, Vm, VmDisk, is_device};
use stillpoint_machine::{MachineError, Result, Shape};
use stillpoint_runstate::{Refusal, RunState, State, Tenure};

use super::Backend;
use super::off::{end, explain, meet_in_time, start_after};
use super::replaced::Replacements;
use crate::board::Shared;
use crate::board::power::{Change, Need, Phase};
use crate::files::drive::Drive;
use crate::files::image;
use crate::files::locks::{self, Use};
use crate::process::launch::Qemu;
use crate::process::qmp::{Qmp, refused};

fn invalid(cause: impl ToString) -> MachineError {
    MachineError::Invalid(cause.to_string())
}

fn check_is_at_home(state: &State) -> Result<()> {
    match state.tenure {
        Tenure::Owner => Ok(()),
        Tenure::Leaving(_) => Err(invalid("the VM is moving; wait for that, or cancel it")),
        _ => Err(Refusal::SwitchingOver.into()),
    }
}

fn is_made_as(asked: &Shape, made: &Shape) -> bool {
    let vms = Vm::shown(&asked.machine).zip(Vm::shown(&made.machine));
    vms.is_some_and(|(asked, made)| asked.is_filled_in_as(&made))
        && *made == Shape { machine: made.machine.clone(), ..asked.clone() }
}

/// With the identities that this QEMU has found, if its definition lacks any. That is then so many
/// `editions` later.
pub fn with_device_ids(shape: &Shape, qemu: &Qemu, editions: u32) -> Option<Shape> {
    let (device_ids, edition) = (qemu.opened.device_ids.clone(), qemu.vm.edition + editions);
    let machine = Some(Vm { device_ids, edition, ..qemu.vm.clone() }.describe());
    qemu.vm.lacks_device_ids().then(|| Shape { machine, ..shape.clone() })
}

impl Backend {
    pub(super) fn reshape(&mut self, shape: Shape) -> Result<()> {
        self.follow_change();
        let power = &mut self.shared.board.lock().power;
        if is_made_as(&shape, &self.shape) {
            return Ok(());
        }
        let ended =
            power.change.take_if(|change| change.outcome.as_ref().is_some_and(Result::is_err));
        if let Some(Change { outcome: Some(failed), .. }) = ended.filter(|it| it.shape == shape) {
            return failed.map(drop);
        }
        if power.change.is_none() {
            let state = self.shared.control.with(|authority| authority.state().clone());
            check_is_at_home(&state)?;
            if state.run_state() != RunState::Stopped {
                return Err(invalid("the VM is not stopped; shut it down first"));
            } else if Vm::edition_of(&shape.machine) != Vm::edition_of(&self.shape.machine) + 1 {
                return Err(invalid("the VM has just been changed by another call"));
            }
            // Only a runner without a QEMU would take it up.
            if (power.phase, power.need) == (Phase::Off, Need::NoQemu) {
                power.change = Some(Change { shape, outcome: None });
                self.shared.signals.runner_bell.ring();
            }
        }
        Err(Refusal::Capturing.into())
    }

    /// Takes in a change that the runner has made. It runs between the beginning of a move and the next status.
    pub(super) fn follow_change(&mut self) {
        let is_made = |change: &mut Change| change.outcome.as_ref().is_some_and(Result::is_ok);
        let made = self.shared.board.lock().power.change.take_if(is_made);
        if let Some(Change { shape, outcome: Some(Ok(has_bitmaps)) }) = made {
            self.writes_disks = Vm::shown(&shape.machine).is_some_and(|vm| vm.writes_disks());
            self.saves_latest = self.writes_disks && !has_bitmaps;
            (self.shape, self.is_reshaped) = (shape, true);
        }
    }
}

/// For the runner, while `last` has ended. Returns whether a change was due.
pub fn carry_out(
    last: &mut Qemu,
    replacements: &Replacements,
    shared: &Shared,
    current: &mut Shape,
) -> bool {
    let due = |change: &Change| change.is_due().then(|| change.shape.clone());
    let Some(mut shape) = shared.board.lock().power.change.as_ref().and_then(due) else {
        return false;
    };
    let aside = set_marks_aside(last, shape.id.0, true).and(replacements.set_aside(shape.id.0));
    let tried =
        aside.map_err(|cause| cause.to_string()).and_then(|()| try_out(last, shared, &shape));
    // If this fails, they still keep other VMs out.
    let (_, tried) = (set_marks_aside(last, shape.id.0, false), tried.map_err(invalid));
    let mut dropped = None;
    shared.post(|board| {
        // A move that has begun has taken the old definition to its destination.
        let outcome = tried.and_then(|qemu| {
            shared.control.with(|authority| check_is_at_home(authority.state()))?;
            shape = with_device_ids(&shape, &qemu, 0).unwrap_or_else(|| shape.clone());
            let files = std::mem::replace(&mut *shared.files.lock(), qemu.opened.own.clone());
            (dropped, *current) = (Some((std::mem::replace(last, qemu), files)), shape.clone());
            Ok(last.opened.own.writable.is_undated)
        });
        board.power.change = Some(Change { shape, outcome: Some(outcome) });
    });
    drop(dropped);
    crate::definition::hook::settle(&last.vm);
    true
}

/// Those on its shared images and bases.
fn set_marks_aside(last: &Qemu, guest: u128, is_aside: bool) -> io::Result<()> {
    for Drive { disk, file, bases, .. } in &last.opened.drives {
        if !disk.is_local() {
            let usage = if disk.read_only { Use::Read } else { Use::Write };
            locks::set_aside(file, guest, usage, is_aside)?;
        }
        for base in bases.iter().filter(|base| !base.named.is_local()) {
            locks::set_aside(base.opened()?, guest, Use::Read, is_aside)?;
        }
    }
    Ok(())
}

/// Returns a QEMU that has ended, and has the marks on the new files.
fn try_out(last: &Qemu, shared: &Shared, next: &Shape) -> Result<Qemu, String> {
    let (old, new) = (&last.vm, Vm::shown(&next.machine).ok_or("the definition is unreadable")?);
    let find =
        |disk: &VmDisk| old.drives().find(|it| it.path == disk.path && it.format == disk.format);
    let boots_alike =
        (&old.kernel, &old.initrd, old.firmware) == (&new.kernel, &new.initrd, new.firmware);
    let mut qemu =
        start_after(last, shared, next, boots_alike.then(|| last.opened.own.boot.clone()))?;
    let is_resized = |disk: &VmDisk| find(disk).is_some_and(|old| old.size != disk.size);
    let met = meet_in_time(&qemu, next).map_err(|cause| explain(&mut qemu, &cause))?;
    let grown = grow(&qemu, met.0, is_resized);
    end(&mut qemu).and(grown).map(|()| qemu).map_err(|cause| cause.to_string())
}

/// Grows none unless all can.
fn grow(qemu: &Qemu, mut qmp: Qmp, is_resized: impl Fn(&VmDisk) -> bool) -> io::Result<()> {
    let mut orders = Vec::new();
    // An image may have been replaced by a smaller one since its size was given.
    let may_lag = |disk: &VmDisk| disk.size.is_some() && !disk.read_only && !is_device(&disk.path);
    for drive in qemu.opened.drives.iter().filter(|it| is_resized(&it.disk) || may_lag(&it.disk)) {
        let (path, now) = (&drive.disk.path, Size(image::size_of(&drive.file, drive.disk.format)?));
        match drive.disk.size.filter(|size| *size != now) {
            Some(size) if size.0 < now.0 && !is_resized(&drive.disk) => {}
            Some(size) if size.0 < now.0 => {
                return Err(Error::other(format!("{path} has {now}, and a disk cannot shrink")));
            }
            Some(_) if drive.disk.read_only => {
                return Err(Error::other(format!("{path} is read-only, and cannot grow")));
            }
            Some(size) => orders.push((drive, size.0, now.0, drive.file.metadata()?.len())),
            None => {}
        }
    }
    for (grown, (drive, bytes, ..)) in orders.iter().enumerate() {
        if let Err(cause) = resize(&mut qmp, drive, *bytes) {
            // No guest has seen the new space.
            for (drive, _, size, length) in &orders[..grown] {
                let is_raw = drive.disk.format == DiskFormat::Raw;
                resize(&mut qmp, drive, *if is_raw { length } else { size })?;
            }
            return Err(drive.blame(cause));
        }
    }
    Ok(())
}

/// QEMU may have a raw image at a fixed size.
fn resize(qmp: &mut Qmp, drive: &Drive, bytes: u64) -> io::Result<()> {
    if drive.disk.format == DiskFormat::Raw {
        return drive.file.set_len(bytes).and_then(|()| drive.file.sync_all());
    }
    let order = json!({"node-name": drive.node, "size": bytes});
    qmp.ask("block_resize", order)?.map(drop).map_err(|cause| refused("block_resize", &cause))
}
