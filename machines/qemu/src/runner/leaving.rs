//! The runner's part in a move: it saves the devices in each final pause, and lets go of the images.

use std::io;
use std::sync::atomic::Ordering::SeqCst;

use serde_json::json;
use stillpoint_machine::takeover::is_with_libvirt;
use stillpoint_runstate::Epoch;

use super::Runner;
use crate::definition::firmware::COVER_NODE;
use crate::files::drive::Drive;
use crate::process::blocks;
use crate::process::state_pipe::StatePipe;
use crate::stream::departure::{Departure, Halt};
use crate::stream::{device_state, failed_requests, write_cache};

fn unsaved(cause: String) -> String {
    format!("cannot save the VM's devices: {cause}")
}

impl Runner<'_> {
    pub(super) fn tend_departure(&mut self) -> io::Result<()> {
        let departure = self.shared.board.lock().departure.clone();
        let departure = departure.filter(|it| !it.is_over());
        self.disks.are_leaving = departure.is_some();
        let Some(departure) = departure else { return Ok(()) };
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
    fn note_caches(&mut self, departure: &Departure) -> io::Result<Result<(), String>> {
        let files = self.shared.files.lock().clone();
        let uncached = write_cache::ask(&mut self.qmp, &files.drives)?;
        *files.uncached.lock() = uncached;
        Ok(if departure.terms.keeps_caches {
            Ok(())
        } else {
            write_cache::check_needs_no_help(&files)
        })
    }

    /// Of a QEMU that has stopped.
    pub(super) fn save_devices(&mut self) -> io::Result<Result<Vec<u8>, String>> {
        let saved = match self.lend_pipe()? {
            Ok(()) => self.state_pipe.as_ref().expect("it is lent").save(&mut self.qmp)?,
            Err(cause) => Err(cause),
        };
        Ok(saved.map_err(unsaved))
    }

    fn lend_pipe(&mut self) -> io::Result<Result<(), String>> {
        if self.state_pipe.is_some() {
            return Ok(Ok(()));
        }
        let longest = self.shared.files.lock().longest_state();
        Ok(StatePipe::lend(&mut self.qmp, longest)?.map(|pipe| self.state_pipe = Some(pipe)))
    }

    fn prepare(&mut self, departure: &Departure) -> io::Result<Result<(), String>> {
        // The save of the devices does not look at them.
        let migration = self.qmp.call("query-migrate", json!({}))?;
        if let Some(blocker) = migration["blocked-reasons"][0].as_str() {
            return Ok(Err(format!("QEMU cannot send the VM: {blocker}")));
        }
        if let Err(cause) = self.lend_pipe()?.map_err(unsaved).and(self.note_caches(departure)?) {
            return Ok(Err(cause));
        }
        // The final pause would find the same, after all the copying.
        if self.pass.is_none() && self.sending.is_none() && self.status()? == "io-error" {
            let checked = self.save_devices()?.and_then(|it| failed_requests::check_can_move(&it));
            if checked.is_err() {
                return Ok(checked);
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
        let mut saved = match self.save_devices()? {
            Ok(saved) => saved,
            Err(cause) => return Ok(Err(cause)),
        };
        note(&mut |halt| halt.has_saved = true);
        if let Err(cause) =
            failed_requests::check_can_move(&saved).and(self.note_caches(departure)?)
        {
            return Ok(Err(cause));
        }
        // For a reader that does not.
        write_cache::mend_ata(&mut saved);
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
        let one = |node: &str| json!({"node-name": node, "active": false});
        let ticket = self.shared.control.with(|it| it.state().tenure.ticket().cloned());
        let commands = match drives.len() {
            // Its QEMU opens the local images too, where they are.
            _ if has_local_disks && ticket.as_ref().is_some_and(is_with_libvirt) => {
                vec![json!({"active": false})]
            }
            2.. if !has_local_disks => vec![json!({"active": false})],
            _ => {
                if drives.iter().any(Drive::is_nvram) {
                    // It may be gone. Any other failure shows again below.
                    let _ = self.qmp.ask("blockdev-set-active", one(COVER_NODE))?;
                }
                drives.iter().map(|drive| one(&drive.node)).collect()
            }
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
