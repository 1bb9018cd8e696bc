//! Where a stream's work runs.
//!
//! On the daemon's runtime, pages would keep pauses and handoffs waiting, and each wake-up would pass
//! through a second thread. So a stream has a thread and a runtime to itself for as long as it lives.

use std::sync::mpsc;

use stillpoint_priority::Role;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// Dropping it stops the work.
pub(crate) struct Runner {
    /// The work ends when this is dropped.
    leash: Option<oneshot::Sender<()>>,
    ended: oneshot::Receiver<()>,
}

impl Runner {
    pub fn start(has_threads: bool, work: impl Future<Output = ()> + Send + 'static) -> Self {
        let ((leash, dropped), (ending, ended)) = (oneshot::channel(), oneshot::channel());
        let work = Box::pin(async move {
            tokio::select! {
                biased;
                _ = dropped => {}
                () = work => {}
            }
            drop(ending);
        });
        // The work is handed over only to a thread that exists. Without one it is merely slower.
        let (hand, handed) = mpsc::channel();
        if has_threads {
            let daemons = Handle::current();
            let thread = std::thread::Builder::new().name("pages".into());
            drop(thread.spawn(move || handed.recv().map(|work| run_here(work, &daemons))));
        } else {
            drop(handed);
        }
        if let Err(mpsc::SendError(work)) = hand.send(work) {
            stillpoint_protocol::spawn(work);
        }
        Self { leash: Some(leash), ended }
    }

    pub fn stop(&mut self) {
        self.leash = None;
    }

    /// Returns once the work has finished or been dropped.
    pub async fn ended(mut self) {
        let _ = (&mut self.ended).await;
    }
}

fn run_here(work: impl Future<Output = ()> + Send + 'static, daemons: &Handle) {
    Role::Bulk.assume();
    match Builder::new_current_thread().enable_all().build() {
        // As a task, so that a panic ends the daemon.
        Ok(own) => drop(own.block_on(async { stillpoint_protocol::spawn(work).await })),
        Err(_) => daemons.block_on(work),
    }
}
