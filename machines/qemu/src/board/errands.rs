//! Lets other threads use QEMU's monitor. The runner follows the gate between any two of their commands.

use std::collections::VecDeque;
use std::io::{self, Error};
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use parking_lot::Mutex;
use serde_json::Value;

use super::Signals;
use crate::process::disks::{is_under_way, requests_of};
use crate::process::qmp::{Qmp, refused};

const LOOK_EVERY: Duration = Duration::from_millis(1);

/// An error means that QEMU is of no further use.
type Errand = Box<dyn FnOnce(&mut Qmp) -> io::Result<()> + Send>;

pub struct Errands {
    /// None once the runner has ended.
    queue: Mutex<Option<VecDeque<Errand>>>,
    signals: Arc<Signals>,
    /// Its process.
    pub qemu: AtomicU32,
}

impl Errands {
    pub fn new(signals: Arc<Signals>) -> Self {
        Self { queue: Some(VecDeque::new()).into(), signals, qemu: 0.into() }
    }

    pub fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Qmp) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.post(work).recv().map_err(|_| Error::other("QEMU has ended"))
    }

    pub fn post<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Qmp) -> io::Result<T> + Send + 'static,
    ) -> mpsc::Receiver<T> {
        let (tell, told) = mpsc::channel();
        if let Some(queue) = &mut *self.queue.lock() {
            queue.push_back(Box::new(move |qmp| work(qmp).map(|value| _ = tell.send(value))));
        }
        self.signals.runner_bell.ring();
        told
    }

    /// A refusal fails only the caller.
    pub fn call(&self, command: &'static str, arguments: Value) -> io::Result<Value> {
        self.run(move |qmp| qmp.ask(command, arguments))?.map_err(|cause| refused(command, &cause))
    }

    /// Returns once the requests that are now in flight have. A change of exports waits for them too,
    /// and stalls the whole VM meanwhile.
    pub fn await_disks(&self, is_over: &dyn Fn() -> bool) -> io::Result<()> {
        let mut in_flight = requests_of(self.qemu.load(Relaxed));
        loop {
            in_flight.retain(is_under_way);
            if in_flight.is_empty() {
                return Ok(());
            } else if is_over() {
                return Err(Error::other("a disk does not answer"));
            }
            std::thread::sleep(LOOK_EVERY);
        }
    }

    pub fn next(&self) -> Option<Errand> {
        self.queue.lock().as_mut()?.pop_front()
    }

    pub fn close(&self) {
        self.queue.lock().take();
    }
}
