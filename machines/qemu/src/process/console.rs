//! Reads and writes the VM's serial port.
//!
//! The latest output, and input that QEMU has not taken, travel with the VM. So a reader's cursor
//! holds on any host, and nothing is lost in a move.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde::{Deserialize, Serialize};
use stillpoint_machine::{MachineError, Printed, Result, Typed};
use stillpoint_runstate::{Admission, HoldKind, Refusal, State};
use stillpoint_supervisor::server::thread;
use twox_hash::XxHash3_64;

use crate::definition::port::Port;

/// It is sent in each final pause.
const KEPT_BYTES: usize = 16 << 10;
const KEPT_REQUESTS: usize = 64;
/// QEMU writes a byte at a time.
const GATHER_FOR: Duration = Duration::from_millis(20);
const LOOK_EVERY: Timespec = Timespec { tv_sec: 5, tv_nsec: 0 };

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SavedConsole {
    #[serde(with = "serde_bytes")]
    output: Vec<u8>,
    /// The cursor that follows it.
    end: u64,
    #[serde(with = "serde_bytes")]
    unsent: Vec<u8>,
    /// Hashes of the ids that last typed.
    served: VecDeque<u64>,
    /// Those of their input, by the former. Release 0.5.0 keeps none.
    #[serde(default)]
    inputs: Vec<(u64, u64)>,
}

pub struct Console {
    port: Option<Arc<Port>>,
    kept: SavedConsole,
}

impl Default for Console {
    /// No cursor from before a recovery is taken for one of its own, since no port is that fast.
    fn default() -> Self {
        let end = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        Self { port: None, kept: SavedConsole { end, ..SavedConsole::default() } }
    }
}

/// Reads a new QEMU's port from now on.
pub fn connect(console: &Arc<Mutex<Console>>, port: &Arc<Port>) -> io::Result<()> {
    {
        let console = &mut *console.lock();
        console.take_output();
        console.forget_input();
        console.port = Some(port.clone());
    }
    let (console, port) = (console.clone(), Arc::downgrade(port));
    thread("console").spawn(move || follow(&console, &port)).map(drop)
}

/// A port that is not read holds its guest up.
fn follow(console: &Mutex<Console>, port: &Weak<Port>) {
    while let Some(port) = port.upgrade() {
        let _ = poll(&mut [PollFd::new(&port.output.reader, PollFlags::IN)], Some(&LOOK_EVERY));
        drop(port);
        console.lock().take_output();
        std::thread::sleep(GATHER_FOR);
    }
}

impl Console {
    /// It was typed for an earlier boot, and the next would read only its tail.
    pub fn forget_input(&mut self) {
        self.kept.unsent.clear();
        self.port.iter().for_each(|port| drop(port.input.drain()));
    }

    fn take_output(&mut self) {
        let (Some(port), SavedConsole { output, end, .. }) = (&self.port, &mut self.kept) else {
            return;
        };
        let new = port.output.drain();
        *end += new.len() as u64;
        output.extend(new);
        output.drain(..output.len().saturating_sub(KEPT_BYTES));
    }

    pub fn serve(
        &mut self,
        state: &State,
        typed: Option<Typed>,
        after: Option<u64>,
    ) -> Result<Printed> {
        if !state.tenure.has_right() {
            return Err(Refusal::SwitchingOver.into());
        }
        typed.map(|typed| self.take_input(state, typed)).transpose()?;
        self.take_output();
        let SavedConsole { output, end, .. } = &self.kept;
        let lacking = after.and_then(|after| end.checked_sub(after));
        let lacking = lacking.filter(|count| *count <= output.len() as u64);
        let bytes = output[lacking.map_or(0, |count| output.len() - count as usize)..].to_vec();
        Ok(Printed { bytes, next: *end, skipped: after.is_some() && lacking.is_none() })
    }

    fn take_input(&mut self, state: &State, Typed { request_id, bytes }: Typed) -> Result<()> {
        let [request, input] = [request_id.as_bytes(), &bytes].map(XxHash3_64::oneshot);
        let SavedConsole { unsent, served, inputs, .. } = &mut self.kept;
        if inputs.iter().any(|first| first.0 == request && first.1 != input) {
            return Err(Refusal::RequestIdReused.into());
        } else if served.contains(&request) {
            return Ok(());
        } else if state.hold_of(HoldKind::Migration).is_some() {
            return Err(Refusal::SwitchingOver.into());
        } else if state.is_off() {
            return Err(MachineError::Invalid("the VM is off, and takes no input".into()));
        } else if unsent.len() + bytes.len() > KEPT_BYTES {
            return Err(MachineError::NoRoom("the VM has yet to read its earlier input".into()));
        }
        unsent.extend(bytes);
        served.push_back(request);
        served.drain(..served.len().saturating_sub(KEPT_REQUESTS));
        inputs.push((request, input));
        inputs.retain(|(request, _)| served.contains(request));
        Ok(())
    }

    /// Input waits while the guest is held. Returns how soon to call it again.
    pub fn pass_input_on(&mut self, admission: Admission) -> Option<Duration> {
        let unsent = &mut self.kept.unsent;
        let port =
            self.port.as_ref().filter(|_| admission == Admission::Open && !unsent.is_empty())?;
        // Only into an empty pipe, so that what a move takes back out of it is bounded.
        if rustix::io::ioctl_fionread(&port.input.reader) == Ok(0) {
            unsent.drain(..(&port.input.writer).write(unsent).unwrap_or(0));
        }
        (!unsent.is_empty()).then_some(GATHER_FOR)
    }

    /// For a guest whose devices have been sent.
    pub fn save(&mut self) -> SavedConsole {
        self.take_output();
        let unread = self.port.iter().flat_map(|port| port.input.drain());
        self.kept.unsent.splice(..0, unread);
        self.kept.clone()
    }

    pub fn load(&mut self, saved: SavedConsole) {
        self.kept = saved;
    }
}
