//! Writes incoming extents into the exports of the destination's QEMU.

use std::hash::Hasher;
use std::io::{self, Error};
use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use serde_json::json;

use super::exports::Exports;
use super::frames::{called_off, take_extent};
use super::nbd::{Command, Nbd};
use crate::board::{Landing, Shared};
use crate::files::drive::{Drive, damaged};

/// As many as QEMU serves at once.
const MOST_IN_FLIGHT: usize = 16;
const LOOK_EVERY: Duration = Duration::from_millis(2);

pub enum Load {
    Extents(Vec<u8>),
    Flush(u64),
    /// With the source's digest, if that is of 0.5.1 and sends it here.
    End(Option<u64>),
}

struct Target<'a> {
    drive: &'a Drive,
    bytes: u64,
    nbd: Nbd,
    /// By their cookies. A flush has no place.
    in_flight: Vec<(u64, Range<u64>)>,
    asked: u64,
}

/// Returns once the extents have ended, and are flushed.
pub fn land(
    shared: &Shared,
    Landing { disk_bytes, mut digest }: Landing,
    (loads, stored): (&mpsc::Receiver<Load>, &mpsc::Sender<Vec<u8>>),
    until_exported: mpsc::Sender<()>,
) -> io::Result<Landing> {
    let drives = shared.files.lock().luggage.disks.clone();
    let exports = Exports::start(&shared.errands, Arc::new(|| false))?;
    let mut targets = Vec::new();
    for (drive, bytes) in drives.iter().zip(&disk_bytes) {
        let export = exports.add(&drive.node, json!({"writable": true}))?;
        let nbd = exports.dial((&export, *bytes), None);
        let nbd = nbd.map_err(|cause| drive.blame(cause))?;
        targets.push(Target { drive, bytes: *bytes, nbd, in_flight: Vec::new(), asked: 0 });
    }
    drop(until_exported);
    let mut flush = None;
    let sources = loop {
        let is_waiting = targets.iter().any(|it| !it.in_flight.is_empty());
        match loads.recv_timeout(if is_waiting { LOOK_EVERY } else { Duration::MAX }) {
            Ok(Load::Extents(frame)) => {
                digest.write(&frame);
                let (disk, extents) = frame.split_first().ok_or_else(damaged)?;
                let target = targets.get_mut(usize::from(*disk)).ok_or_else(damaged)?;
                target.store(extents).map_err(|cause| target.drive.blame(cause))?;
                _ = stored.send(frame);
            }
            Ok(Load::Flush(number)) => {
                each(&mut targets, Target::begin_flush)?;
                flush = Some(number);
            }
            Ok(Load::End(digest)) => break digest,
            Err(mpsc::RecvTimeoutError::Timeout) => {}
            Err(_) => return Err(called_off()),
        }
        each(&mut targets, Target::take_answers)?;
        if let Some(number) = flush.take_if(|_| !targets.iter().any(Target::is_flushing)) {
            shared.board.lock().receipt.flushed = number;
        }
    };
    if sources.is_some_and(|it| it != digest.finish()) {
        return Err(Error::other("what has arrived differs from what was sent"));
    }
    each(&mut targets, Target::begin_flush)?;
    each(&mut targets, |target| target.wait_while(|_| true))?;
    drop(targets);
    flush.into_iter().for_each(|number| shared.board.lock().receipt.flushed = number);
    exports.stop().map(|()| Landing { disk_bytes, digest })
}

fn each<'a>(
    targets: &mut [Target<'a>],
    act: impl Fn(&mut Target<'a>) -> io::Result<()>,
) -> io::Result<()> {
    targets.iter_mut().try_for_each(|target| act(target).map_err(|cause| target.drive.blame(cause)))
}

impl Target<'_> {
    fn store(&mut self, mut extents: &[u8]) -> io::Result<()> {
        while !extents.is_empty() {
            let (run, data) = take_extent(&mut extents, self.bytes)?;
            // The older of two writes to one place could land last.
            self.wait_while(|other| other.start < run.end && run.start < other.end)?;
            self.ask(if data.is_empty() { Command::Zero } else { Command::Write }, run, data)?;
        }
        Ok(())
    }

    /// A flush covers only the writes that have been answered.
    fn begin_flush(&mut self) -> io::Result<()> {
        self.wait_while(|place| !place.is_empty())?;
        self.ask(Command::Flush, 0..0, &[])
    }

    fn is_flushing(&self) -> bool {
        self.in_flight.iter().any(|(_, place)| place.is_empty())
    }

    fn ask(&mut self, command: Command, run: Range<u64>, data: &[u8]) -> io::Result<()> {
        if self.in_flight.len() == MOST_IN_FLIGHT {
            self.take_answer()?;
        }
        self.asked += 1;
        self.in_flight.push((self.asked, run.clone()));
        self.nbd.ask(command, self.asked, run, data)
    }

    fn wait_while(&mut self, hinders: impl Fn(&Range<u64>) -> bool) -> io::Result<()> {
        while self.in_flight.iter().any(|(_, place)| hinders(place)) {
            self.take_answer()?;
        }
        Ok(())
    }

    fn take_answers(&mut self) -> io::Result<()> {
        while self.nbd.has_answer()? {
            self.take_answer()?;
        }
        Ok(())
    }

    fn take_answer(&mut self) -> io::Result<()> {
        let cookie = self.nbd.answer()?;
        let request = self.in_flight.iter().position(|it| it.0 == cookie).ok_or_else(damaged)?;
        self.in_flight.swap_remove(request);
        Ok(())
    }
}
