//! Writes a runner's progress from a thread of its own. A reader that has paused would otherwise
//! stop the timers that end its patches.

use std::sync::mpsc::{Sender, channel};
use std::thread::{JoinHandle, spawn};

use crate::terminal::Progress;

type Write = Box<dyn FnOnce(&mut Progress) + Send>;

/// Dropping it waits until everything is written.
pub struct Screen(Option<(Sender<Write>, JoinHandle<()>)>);

impl Screen {
    pub fn new() -> Self {
        let (sender, writes) = channel::<Write>();
        let thread = spawn(move || {
            let mut bar = Progress::new();
            writes.into_iter().for_each(|write| write(&mut bar));
        });
        Self(Some((sender, thread)))
    }

    pub fn show(&self, done: u64, left: u64, message: String) {
        self.send(Box::new(move |bar| bar.show(done, left, &message)));
    }

    /// Has `write` print the line above the bar.
    pub fn line(&self, write: fn(String), line: String) {
        self.send(Box::new(move |bar| bar.above(|| write(line))));
    }

    fn send(&self, write: Write) {
        if let Some((sender, _)) = &self.0 {
            _ = sender.send(write);
        }
    }
}

impl Drop for Screen {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.0.take() {
            drop(sender);
            _ = thread.join();
        }
    }
}
