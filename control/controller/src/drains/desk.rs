//! A thread for long computations, so that a plan never holds up a pause or a heartbeat.

use std::sync::mpsc::{SendError, Sender, channel};

use parking_lot::Mutex;
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::sync::oneshot;

type Job = Box<dyn FnOnce() + Send>;

/// Its thread is its own, since Tokio's pool makes a job wait for ever if no thread can be started.
#[derive(Default)]
pub struct Desk(Mutex<Option<Sender<Job>>>);

impl Desk {
    /// Jobs run in their order. Without a thread, they run in place.
    pub async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        // A simulated clock would run on while the other thread works.
        if Handle::current().runtime_flavor() == RuntimeFlavor::CurrentThread {
            return work();
        }
        let (done, result) = oneshot::channel();
        let job = move || _ = (!done.is_closed()).then(|| done.send(work()));
        if let Err(SendError(job)) = self.submit(Box::new(job)) {
            job();
        }
        result.await.expect("a computation panicked")
    }

    fn submit(&self, job: Job) -> Result<(), SendError<Job>> {
        let mut sender = self.0.lock();
        let jobs = sender.get_or_insert_with(|| {
            let (jobs, queue) = channel::<Job>();
            let work = move || queue.into_iter().for_each(|job| job());
            _ = std::thread::Builder::new().name("planning".into()).spawn(work);
            jobs
        });
        jobs.send(job).inspect_err(|_| *sender = None)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn the_only_worker_goes_on_during_a_computation() {
        let (tell, told) = channel();
        let computation = tokio::spawn(async move {
            let work = move || told.recv_timeout(Duration::from_secs(20));
            tokio::spawn(async move { tell.send(7) });
            Desk::default().compute(work).await
        });
        assert_eq!(computation.await.unwrap(), Ok(7));
    }
}
