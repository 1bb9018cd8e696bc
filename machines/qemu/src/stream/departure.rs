//! The source's side of one attempt to move a VM.
//!
//! The daemon's lanes read memory, and a side stream carries the preface and local disks. QEMU takes
//! no part until a final pause, in which it saves its devices and lets go of its shared images. All
//! of that is bound to the pause's hold, and is done again under the next.

use std::hash::Hasher;
use std::io;
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use stillpoint_machine::tracker::PageTracker;
use stillpoint_machine::{DiskFlow, Findings, Flow, MachineError, Result};
use stillpoint_priority::Role;
use stillpoint_runstate::{AttemptId, Epoch, HoldKind, Refusal, State, Tenure};
use stillpoint_supervisor::server::thread;
use twox_hash::XxHash3_64;

use super::device_state;
use super::saved::Proof;
use super::terms::{Receipt, Terms};
use crate::definition::own_files::OwnFiles;
use crate::process::blocks::Block;
use crate::process::logged::{Mover, QemuRam};

pub type Tracker = PageTracker<QemuRam>;

/// How far the local disks are.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Stage {
    #[default]
    None,
    /// Memory waits, since it would only be sent again.
    Alone,
    /// The guest may be stopped until then, as far as the disks go.
    Following(Option<Instant>),
    /// All that the guest wrote before this hold has gone. The extents so far have that digest.
    Sent(Epoch, u64),
}

pub struct Departure {
    pub attempt: AttemptId,
    /// The blackout limit.
    pub patience: Duration,
    /// The share of its speed, and of its writes to local disks, that a throttle must leave the guest.
    pub least_percent: u8,
    pub terms: Terms,
    /// The side stream.
    pub daemons: UnixStream,
    pub course: Mutex<Course>,
    /// The course has changed.
    pub news: Condvar,
}

#[derive(Default)]
pub struct Course {
    pub flow: Flow,
    /// None until the runner has listed them.
    pub blocks: Option<Vec<Block>>,
    /// Its length and digest, once the daemon has it.
    pub preface: Option<(u64, u64)>,
    pub disks: Stage,
    pub receipt: Receipt,
    /// From the first reading of the log, until the guest is known to stay.
    pub tracker: Option<Arc<Tracker>>,
    pub findings: Findings,
    pub final_hold: Option<Epoch>,
    /// That of the present final hold.
    pub halt: Option<Halt>,
    /// The guest may be the other copy's.
    pub is_sealed: bool,
    pub failure: Option<String>,
}

/// What has been done under one final hold, in this order.
#[derive(Default)]
pub struct Halt {
    pub hold: Epoch,
    pub has_saved: bool,
    /// The end of the destination's stream. QEMU has let go of the shared images by then.
    pub devices: Option<Vec<u8>>,
    pub has_named_last_pages: bool,
    /// Without the sum of the pages, which lanes may still be reading.
    pub proof: Option<Proof>,
}

impl Course {
    pub fn check(&self) -> Result<()> {
        match &self.failure {
            Some(cause) if !self.is_sealed => Err(MachineError::Failed(cause.clone())),
            _ => Ok(()),
        }
    }

    pub fn halt_under(&mut self, hold: Epoch) -> Option<&mut Halt> {
        self.halt.as_mut().filter(|halt| halt.hold == hold)
    }

    /// The hold under which the guest has stopped, if the disks have yet to catch up with that.
    pub fn awaits_disks(&self) -> Option<Epoch> {
        let hold = self.halt.as_ref()?.hold;
        (!matches!(self.disks, Stage::Sent(under, _) if under == hold)).then_some(hold)
    }
}

impl Departure {
    pub fn is_over(&self) -> bool {
        self.course.lock().failure.is_some()
    }

    /// Whether QEMU must leave the shared images alone.
    pub fn has_halted(&self) -> bool {
        let course = self.course.lock();
        course.halt.is_some() && course.check().is_ok()
    }

    pub fn tracker(&self) -> Result<Arc<Tracker>> {
        let course = self.course.lock();
        course.check()?;
        let none = || MachineError::Failed("the VM's writes are not being logged".into());
        course.tracker.clone().ok_or_else(none)
    }

    pub fn change(&self, change: impl FnOnce(&mut Course)) {
        change(&mut self.course.lock());
        self.news.notify_all();
    }

    /// Waits until `look` finds something. It fails when the move does, or that hold is lifted.
    pub fn await_under<T>(
        &self,
        hold: Epoch,
        look: impl Fn(&mut Course) -> Option<T>,
    ) -> Result<T> {
        let mut course = self.course.lock();
        loop {
            course.check()?;
            if course.final_hold != Some(hold) {
                return Err(Refusal::HoldLapsed(hold).into());
            } else if let Some(found) = look(&mut course) {
                return Ok(found);
            }
            self.news.wait(&mut course);
        }
    }

    /// Gives `put` the preface in pieces. Returns its length and digest.
    pub fn send_preface(
        &self,
        files: &OwnFiles,
        mut put: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<(u64, u64)> {
        let mut course = self.course.lock();
        self.news.wait_while(&mut course, |it| it.blocks.is_none() && it.failure.is_none());
        let blocks = course.blocks.clone().ok_or(io::ErrorKind::ConnectionAborted)?;
        drop(course);
        let (mut bytes, mut digest) = (0, XxHash3_64::new());
        files.write(self.terms.boot, Some(blocks), |piece| {
            bytes += piece.len() as u64;
            digest.write(piece);
            put(piece)
        })?;
        Ok((bytes, digest.finish()))
    }

    pub fn flow(&self) -> Result<Flow> {
        let course = self.course.lock();
        course.check()?;
        let lags = match course.disks {
            Stage::None => false,
            Stage::Following(until) => until.is_none_or(|it| it < Instant::now()),
            Stage::Alone | Stage::Sent(..) => true,
        };
        let pass = u64::from(course.preface.is_some() && course.disks != Stage::Alone);
        Ok(Flow { pass, disks: DiskFlow { lags, ..course.flow.disks }, ..course.flow })
    }

    /// What the destination must find, and the packed devices, for a copy that has just been sealed.
    pub fn sealed(&self) -> Result<(Proof, Vec<u8>)> {
        let (tracker, course) = (self.tracker()?, self.course.lock());
        let is_whole = |halt: &&Halt| halt.has_named_last_pages && tracker.owed_pages() == 0;
        let found = course
            .halt
            .as_ref()
            .filter(is_whole)
            .and_then(|it| it.proof.zip(it.devices.as_deref().map(device_state::pack)));
        let (proof, devices) =
            found.ok_or(MachineError::Failed("the VM's copy is not whole".into()))?;
        Ok((Proof { pages: tracker.sum(), ..proof }, devices))
    }

    /// A sealed copy loses only its side stream, and keeps what a seal or an audit needs.
    pub fn fail(&self, cause: impl Into<String>) {
        let mut course = self.course.lock();
        course.failure.get_or_insert_with(|| cause.into());
        let tracker = if course.is_sealed { None } else { course.tracker.take() };
        drop(course);
        let _ = self.daemons.shutdown(Shutdown::Both);
        self.news.notify_all();
        if let Some(tracker) = tracker {
            // The end of the log takes long. Without a thread, the caller waits for it.
            drop(thread("helper").spawn(move || (Role::Bulk.assume(), drop(tracker))));
        }
    }

    /// Follows the authority. Returns whether the runner has something new to do.
    pub fn obey(&self, state: &State) -> bool {
        let mut course = self.course.lock();
        let final_hold = match &state.tenure {
            Tenure::Leaving(ticket)
                if ticket.attempt == self.attempt
                    && !(course.is_sealed && course.failure.is_some()) =>
            {
                course.is_sealed = false;
                state.hold_of(HoldKind::Migration).map(|hold| hold.epoch)
            }
            Tenure::Sealed(_) | Tenure::Ended => {
                course.is_sealed |= course.failure.is_none();
                return false;
            }
            _ if course.check().is_err() => return false,
            _ => {
                (course.is_sealed, course.halt) = (false, None);
                drop(course);
                self.fail("the attempt to move the VM has ended");
                return true;
            }
        };
        let is_new = std::mem::replace(&mut course.final_hold, final_hold) != final_hold;
        if is_new {
            course.halt = None;
            self.news.notify_all();
        }
        is_new
    }
}

impl Mover for Weak<Departure> {
    fn save_devices(&self) -> Result<()> {
        let departure = self.upgrade().ok_or(Refusal::WrongAttempt)?;
        let hold = departure.course.lock().final_hold.ok_or(Refusal::HoldLapsed(0))?;
        departure.await_under(hold, |course| course.halt_under(hold)?.has_saved.then_some(()))
    }

    fn role(&self) -> Role {
        let is_held = self.upgrade().is_some_and(|it| {
            let course = it.course.lock();
            course.final_hold.is_some() && !course.is_sealed
        });
        if is_held { Role::Control } else { Role::Bulk }
    }

    fn goes_on(&self) -> Result<()> {
        self.upgrade().ok_or(Refusal::WrongAttempt)?.course.lock().check()
    }
}
