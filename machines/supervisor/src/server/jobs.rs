//! Serves the calls that may take long, each on a thread of its own.

use std::sync::mpsc::{self, Receiver, Sender};

use stillpoint_machine::Result;

use super::{Doorbell, cannot, thread};
use crate::protocol::Reply;

/// Its thread has the control thread's place in the scheduler, unless it takes another.
pub type Job = Box<dyn FnOnce() -> Result<Reply> + Send>;

type Answer = (u64, Result<Reply>);

pub struct Jobs(Sender<Answer>, Receiver<Answer>);

impl Default for Jobs {
    fn default() -> Self {
        let (sender, receiver) = mpsc::channel();
        Self(sender, receiver)
    }
}

impl Jobs {
    pub fn start(&self, call: u64, job: Job, doorbell: Doorbell) -> Result<()> {
        let sender = self.0.clone();
        let work = move || {
            // Nobody listens if the daemon has gone meanwhile.
            let _ = sender.send((call, job()));
            doorbell.ring();
        };
        thread("helper").spawn(work).map(drop).map_err(cannot("start a thread"))
    }

    /// A call's number and its result.
    pub fn next_done(&self) -> Option<Answer> {
        self.1.try_recv().ok()
    }
}
