//! Sums all memory away from the control thread, one sweep at a time.

use std::sync::mpsc::{self, Receiver};

use stillpoint_machine::{Checksums, Result};
use stillpoint_priority::Role;

use super::{Backend, cannot, thread};

#[derive(Default)]
pub struct Sums {
    /// The calls that the sweep under way will answer.
    sweeping: Option<(Vec<u64>, Receiver<Result<Checksums>>)>,
    /// Later calls. Their holds may be newer than that sweep, so they share the next.
    waiting: Vec<u64>,
}

impl Sums {
    pub fn ask(&mut self, call: u64) {
        self.waiting.push(call);
    }

    /// Starts a sweep if one is wanted, and gives the calls that can be answered now.
    pub fn advance(&mut self, backend: &impl Backend) -> Vec<(u64, Result<Checksums>)> {
        let mut answers = Vec::new();
        if let Some((calls, result)) = &self.sweeping {
            let Ok(sums) = result.try_recv() else { return answers };
            answers.extend(calls.iter().map(|call| (*call, sums.clone())));
            self.sweeping = None;
        }
        if !self.waiting.is_empty() {
            let calls = std::mem::take(&mut self.waiting);
            match sweep(backend) {
                Ok(result) => self.sweeping = Some((calls, result)),
                Err(error) => answers.extend(calls.iter().map(|call| (*call, Err(error.clone())))),
            }
        }
        answers
    }
}

fn sweep(backend: &impl Backend) -> Result<Receiver<Result<Checksums>>> {
    let ((sender, receiver), sum) = (mpsc::channel(), backend.summer());
    let doorbell = backend.doorbell().clone();
    let work = move || {
        Role::Bulk.assume();
        // Nobody listens if the daemon has gone meanwhile.
        let _ = sender.send(sum());
        doorbell.ring();
    };
    thread("helper").spawn(work).map_err(cannot("start a thread"))?;
    Ok(receiver)
}
