//! The runner's part in a move: it saves the devices in each final pause, and lets go of the images.

use std::io;
use std::sync::atomic::Ordering::SeqCst;

use serde_json::json;
use stillpoint_machine::takeover::is_with_libvirt;
use stillpoint_runstate::Epoch;

use super::Runner;
use crate::process::blocks;
use crate::process::state_pipe::StatePipe;
use crate::stream::departure::{Departure, Halt};
use crate::stream::device_state;

impl Runner<'_> {
    pub(super) fn tend_departure(&mut self) -> io::Result<()> {
        let departure = self.shared.board.lock().departure.clone();
        let Some(departure) = departure.filter(|it| !it.is_over()) else { return Ok(()) };
        let mut course = departure.course.lock();
        let is_stopped = self.pass.is_none() && self.sending.is_none();
        let done = if course.blocks.is_none() {
            drop(course);
            self.watching_for_hang(|it| it.prepare(&departure))?
        } else if let Some(hold) = course.final_hold.filter(|_| is_stopped && course.halt.is_none())
        {
            course.halt = Some(Halt { hold, ..Halt::default() });
            drop(course);
            departure.news.notify_all();
            self.halt(&departure, hold)?
        } else {
            return Ok(());
        };
        done.unwrap_or_else(|cause| departure.fail(cause));
        Ok(())
    }

    fn check_can_leave(&mut self) -> Result<(), String> {
        match self.has_ejected {
            true => Err("the guest has ejected a vCPU or a device, so QEMU cannot send it".into()),
            false => Ok(()),
        }
    }

    /// The inner error ends only the move, here and below.
    fn prepare(&mut self, departure: &Departure) -> io::Result<Result<(), String>> {
        // The save of the devices does not look at them.
        let migration = self.qmp.call("query-migrate", json!({}))?;
        if let Some(blocker) = migration["blocked-reasons"][0].as_str() {
            return Ok(Err(format!("QEMU cannot send the VM: {blocker}")));
        }
        if self.state_pipe.is_none() {
            match StatePipe::lend(&mut self.qmp)? {
                Ok(pipe) => self.state_pipe = Some(pipe),
                Err(cause) => return Ok(Err(format!("cannot save the VM's devices: {cause}"))),
            }
        }
        let blocks = blocks::list(&mut self.qmp)?;
        self.hear()?;
        Ok(self.check_can_leave().map(|()| departure.change(|it| it.blocks = Some(blocks))))
    }

    /// The last scan and the last pages wait only for the first step.
    fn halt(&mut self, departure: &Departure, hold: Epoch) -> io::Result<Result<(), String>> {
        let note = |change: &mut dyn FnMut(&mut Halt)| {
            departure.change(|course| course.halt_under(hold).into_iter().for_each(change));
        };
        let unsaved = |cause: String| format!("cannot save the VM's devices: {cause}");
        let pipe = self.state_pipe.as_ref().expect("the move has been prepared");
        let saved = match pipe.save(&mut self.qmp)? {
            Ok(saved) => saved,
            Err(cause) => return Ok(Err(unsaved(cause))),
        };
        note(&mut |halt| halt.has_saved = true);
        let (run_state, blocks) = (self.status()?, blocks::list(&mut self.qmp)?);
        let place = |it: &blocks::Block| (it.address, it.most_bytes);
        let first = departure.course.lock().blocks.clone().unwrap_or_default();
        let devices = self.check_can_leave().and_then(|()| {
            let is_asleep = self.shared.is_asleep.load(SeqCst);
            let devices = device_state::ending(&blocks, &saved, &run_state);
            devices
                .filter(|it| !is_asleep || device_state::says_asleep(it))
                .filter(|_| blocks.iter().map(place).eq(first.iter().map(place)))
                .ok_or_else(|| unsaved("QEMU's state has an unknown form".into()))
        });
        let mut devices = match devices {
            Ok(devices) => Some(devices),
            Err(cause) => return Ok(Err(cause)),
        };
        Ok(self
            .release_images(departure)?
            .map(|()| note(&mut |halt| halt.devices = devices.take())))
    }

    /// QEMU writes out what it has cached of each shared image, and forgets it. It reads that anew
    /// if it gets the image back. Local images stay as they are, since the move reads them.
    fn release_images(&mut self, departure: &Departure) -> io::Result<Result<(), String>> {
        let files = self.shared.files.lock().clone();
        let (drives, locks) = (files.shared_writable_drives(), files.locks);
        let has_local_disks = !files.luggage.disks.is_empty();
        self.shared.board.lock().lacks_disks = true;
        let one =
            |drive: &crate::files::drive::Drive| json!({"node-name": drive.node, "active": false});
        let ticket = self.shared.control.with(|it| it.state().tenure.ticket().cloned());
        let commands = match drives.len() {
            // Its QEMU opens the local images too, where they are.
            _ if has_local_disks && ticket.as_ref().is_some_and(is_with_libvirt) => {
                vec![json!({"active": false})]
            }
            2.. if !has_local_disks => vec![json!({"active": false})],
            _ => drives.iter().map(one).collect(),
        };
        for command in commands {
            if let Err(cause) = self.qmp.ask("blockdev-set-active", command)? {
                return Ok(Err(format!("QEMU cannot let go of the VM's disks: {cause}")));
            }
        }
        if !departure.terms.shares_locks || locks.leaves_some_to_qemu {
            crate::migration::unguarded::note_departure(self.shared);
        }
        if !departure.terms.shares_locks {
            return Ok(locks.release_to_qemu().map_err(|cause| cause.to_string()));
        }
        locks.hand_over();
        Ok(Ok(()))
    }
}
