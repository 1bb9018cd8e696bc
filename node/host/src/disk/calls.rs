//! Runs a disk's blocking calls, on a bounded number of threads and for a bounded time.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use stillpoint_api::Span;
use stillpoint_os::try_on_thread;
use tokio::sync::Semaphore;
use tokio::time::timeout;

/// A disk that hangs takes no more threads than this: half of those that a host keeps back.
const MAX_CALLS: usize = 16;

/// No call moves more than a few MiB. Linux, too, takes a task for hung after this long.
const LIMIT: Duration = Duration::from_secs(120);

/// Every call waits until [`open`](Self::open).
#[derive(Clone)]
pub struct Calls {
    threads: Arc<Semaphore>,
    /// The changes that were given up, each of which is alive until it has ended.
    overdue: Arc<Mutex<Vec<Weak<()>>>>,
}

pub type Running<T> = BoxFuture<'static, io::Result<T>>;

fn hung() -> io::Error {
    io::Error::new(
        io::ErrorKind::TimedOut,
        format!("the disk has not answered for {}", Span(LIMIT)),
    )
}

impl Default for Calls {
    fn default() -> Self {
        Self { threads: Arc::new(Semaphore::new(0)), overdue: Arc::default() }
    }
}

impl Calls {
    pub fn open(&self) {
        self.threads.add_permits(MAX_CALLS);
    }

    pub async fn start<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<Running<T>> {
        let permit = timeout(LIMIT, self.threads.clone().acquire_owned()).await;
        let permit = permit.map_err(|_| hung())?.map_err(io::Error::other)?;
        if self.has_overdue_change() {
            return Err(hung());
        }
        let running = try_on_thread(move || (work(), permit).0).map_err(|(_, cause)| cause)?;
        Ok(async { timeout(LIMIT, running).await.map_err(|_| hung())? }.boxed())
    }

    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.start(work).await?.await
    }

    /// For a call that changes which files there are. One that is given up may still act, so until
    /// it has ended all others fail: it can then neither undo a later change nor belie a reading.
    pub async fn change(
        &self,
        work: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let alive = Arc::new(());
        let change = Arc::downgrade(&alive);
        self.run(move || (work(), alive).0).await.inspect_err(|_| self.overdue.lock().push(change))
    }

    fn has_overdue_change(&self) -> bool {
        let mut overdue = self.overdue.lock();
        overdue.retain(|change| change.strong_count() > 0);
        !overdue.is_empty()
    }

    /// Does nothing if no thread is free.
    pub fn try_in_background(&self, work: impl FnOnce() + Send + 'static) {
        if let Ok(permit) = self.threads.clone().try_acquire_owned() {
            drop(try_on_thread(move || (work(), drop(permit))));
        }
    }

    #[cfg(test)]
    pub async fn until_idle(&self) {
        drop(self.threads.acquire_many(MAX_CALLS as u32).await);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    fn opened() -> Calls {
        let calls = Calls::default();
        calls.open();
        calls
    }

    #[tokio::test]
    async fn a_disk_that_hangs_leaves_half_of_a_hosts_reserve_of_threads() {
        let (calls, hang) = (opened(), Arc::new(std::sync::RwLock::new(())));
        let _hung = hang.write().unwrap();
        let start = || {
            let hang = hang.clone();
            tokio::task::unconstrained(calls.start(move || Ok(hang.read().is_ok()))).now_or_never()
        };
        let threads = std::iter::from_fn(start).take(100).count();
        assert!((1..=16).contains(&threads), "it has taken {threads} threads");
    }

    #[tokio::test]
    async fn a_call_that_hangs_is_given_up_and_only_a_change_holds_up_the_others() {
        for is_change in [false, true] {
            let (calls, (mend, mended)) = (opened(), mpsc::channel::<()>());
            let hang = move || mended.recv().map_err(io::Error::other);
            tokio::time::pause();
            let call =
                async { if is_change { calls.change(hang).await } else { calls.run(hang).await } };
            let outcome = timeout(LIMIT * 2, call).await.expect("the call has no limit");
            tokio::time::resume();
            assert_eq!(outcome.unwrap_err().kind(), io::ErrorKind::TimedOut);
            assert_eq!(calls.run(|| Ok(())).await.is_err(), is_change);
            mend.send(()).unwrap();
            calls.until_idle().await;
            calls.run(|| Ok(())).await.unwrap();
        }
    }
}
