//! The stream in which QEMU saves a stopped VM for a file, and the rules for when it may end.
//!
//! QEMU is never told that its stream has arrived. So it waits at the end with its guest stopped and
//! its disks released, and closing the socket takes it back to where it was, able to send again.

use std::net::Shutdown;
use std::os::unix::net::UnixStream;

use parking_lot::Mutex;
use stillpoint_machine::{MachineError, Result};
use stillpoint_runstate::{Admission, Epoch, HoldKind, State};

pub const RELAY_BYTES: usize = 512 << 10;
/// What a socket may hold. Every hop waits for a core on a busy host.
pub const DEEP_BYTES: usize = 1 << 20;

pub struct Outgoing {
    /// The capture's, if the copy has the right to run.
    pub hold: Option<Epoch>,
    pub socket: UnixStream,
    pub qemus: UnixStream,
    pub daemons: UnixStream,
    pub course: Mutex<Course>,
}

#[derive(Default)]
pub struct Course {
    /// QEMU does not begin before the daemon has it, since that says how the images were until then.
    pub is_in_preface: bool,
    /// The runner has given QEMU its socket.
    pub has_begun: bool,
    /// QEMU has been told to write the devices.
    pub is_ending: bool,
    /// The last bytes look like an end, which QEMU has yet to confirm.
    pub seems_whole: bool,
    pub is_whole: bool,
    /// QEMU is to give the stream up, for this reason.
    pub failure: Option<String>,
}

impl Outgoing {
    pub fn is_over(&self) -> bool {
        let course = self.course.lock();
        course.failure.is_some() || course.is_whole
    }

    pub fn check(&self) -> Result<()> {
        let course = self.course.lock();
        let failure = course.failure.clone().filter(|_| !course.is_whole);
        failure.map_or(Ok(()), |cause| Err(MachineError::Failed(cause)))
    }

    /// It needs no monitor, which QEMU does not serve while it is blocked on its last bytes.
    pub fn fail(&self, cause: impl Into<String>) {
        self.course.lock().failure.get_or_insert_with(|| cause.into());
        let _ = (self.socket.shutdown(Shutdown::Both), self.daemons.shutdown(Shutdown::Both));
    }

    /// QEMU has written its last byte.
    pub fn close(&self) {
        let _ = self.socket.shutdown(Shutdown::Read);
    }

    /// Follows the authority. Returns whether the runner has something new to do.
    pub fn obey(&self, state: &State) -> bool {
        let held = state.hold_of(HoldKind::Snapshot).map(|hold| hold.epoch);
        let is_held = self.hold.is_none() || held == self.hold;
        let is_wanted = is_held && state.admission() == Admission::Closed;
        let fails = !is_wanted && self.course.lock().failure.is_none();
        if fails {
            self.fail("the hold or the attempt that the VM's stream was for has ended");
        }
        fails
    }
}
