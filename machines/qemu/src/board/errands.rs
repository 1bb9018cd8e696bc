//! Lets other threads use QEMU's monitor. The runner follows the gate between any two of their commands.

use std::collections::VecDeque;
use std::io::{self, Error};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use parking_lot::Mutex;
use serde_json::Value;

use super::Signals;
use super::brake::Brake;
use crate::process::disks::{is_under_way, requests_of};
use crate::process::qmp::{Qmp, refused};

const LOOK_EVERY: Duration = Duration::from_millis(1);
/// The first try at a drain keeps the guest back for so long at most, or a third of its blackout limit.
const FIRST_PARKING: Duration = Duration::from_millis(100);
/// A busy disk's queue may always take longer, and the drain itself would wait for that too.
const LATER_PARKING: Duration = Duration::from_secs(10);

/// An error means that QEMU is of no further use.
type Errand = Box<dyn FnOnce(&mut Qmp) -> io::Result<()> + Send>;

pub struct Errands {
    /// None once the runner has ended.
    queue: Mutex<Option<VecDeque<Errand>>>,
    signals: Arc<Signals>,
    /// That of the present QEMU.
    pub brake: Mutex<Arc<Brake>>,
}

impl Errands {
    pub fn new(signals: Arc<Signals>) -> Self {
        let brake = Arc::new(Brake::without_disks(signals.clone())).into();
        Self { queue: Some(VecDeque::new()).into(), signals, brake }
    }

    pub fn brake(&self) -> Arc<Brake> {
        self.brake.lock().clone()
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

    /// For commands that drain the disks, as any change of exports or nodes does. Also returns for
    /// how long the guest was kept back. Each pass is a try in which the disks did not run dry.
    pub fn run_draining<T: Send + 'static>(
        &self,
        is_over: &dyn Fn() -> bool,
        work: impl FnOnce(&mut Qmp) -> io::Result<T> + Send + 'static,
    ) -> io::Result<(T, Duration)> {
        let limit = self.signals.throttle.patience().unwrap_or(Duration::MAX);
        let (mut work, mut within) = (Some(work), FIRST_PARKING.min(limit / 3));
        loop {
            let (brake, mut done) = (self.brake(), None);
            let tried = self.run(move |qmp| {
                let held = brake.around_drain(qmp, within, |qmp| {
                    work.take().map(|work| work(qmp)).transpose().map(|value| done = value)
                })?;
                Ok(done.map(|value| (value, held)).ok_or(work))
            });
            work = match tried? {
                Ok(done) => return Ok(done),
                Err(_) if is_over() => return Err(Error::other("a disk does not come to rest")),
                Err(work) => work,
            };
            std::thread::sleep(FIRST_PARKING);
            self.await_disks(is_over)?;
            within = LATER_PARKING;
        }
    }

    /// The same for one command.
    pub fn call_draining(
        &self,
        is_over: &dyn Fn() -> bool,
        command: &'static str,
        arguments: Value,
    ) -> io::Result<Value> {
        let (answer, _) = self.run_draining(is_over, move |qmp| qmp.ask(command, arguments))?;
        answer.map_err(|cause| refused(command, &cause))
    }

    /// Returns once the requests that are now in flight have. A change of exports waits for them too,
    /// and stalls the whole VM meanwhile.
    pub fn await_disks(&self, is_over: &dyn Fn() -> bool) -> io::Result<()> {
        let mut in_flight = self.brake().qemu.map(requests_of).unwrap_or_default();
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
