//! Where a stream's work runs.
//!
//! Encrypting and packing a fast stream takes most of a core. On the runtime's workers that would
//! keep pauses and handoffs waiting, so such a stream gets a thread for as long as it lives.

use std::sync::mpsc;

use tokio::runtime::Handle;
use tokio::sync::oneshot;

/// Dropping it stops the work.
pub(crate) struct Runner {
    /// The work ends when this is dropped.
    leash: Option<oneshot::Sender<()>>,
    ended: oneshot::Receiver<()>,
}

impl Runner {
    pub fn start(wants_thread: bool, work: impl Future<Output = ()> + Send + 'static) -> Self {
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
        if wants_thread {
            let runtime = Handle::current();
            let thread = std::thread::Builder::new().name("pages".into());
            drop(thread.spawn(move || handed.recv().map(|work| runtime.block_on(work))));
        } else {
            drop(handed);
        }
        if let Err(mpsc::SendError(work)) = hand.send(work) {
            stillpoint_wire::spawn(work);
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
