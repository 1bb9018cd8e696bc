//! Threads, of which there may be none left.
//!
//! Tokio's blocking pool queues work for ever when it cannot grow, so a host daemon uses these.

use std::sync::{Mutex, MutexGuard, PoisonError, mpsc};
use std::thread::ThreadId;
use std::time::Duration;
use std::{io, thread};

use procfs::process::all_processes;
use procfs::{Current, LoadAverage};
use rustix::process::{Resource, getrlimit, getuid};
use tokio::sync::oneshot;

use crate::Cgroups;

/// A thread that waits for more work still counts against the host's limit.
const IDLE_FOR: Duration = Duration::from_millis(500);

type Job = Box<dyn FnOnce() -> Answer + Send>;
/// Wakes the caller. Its thread is idle by then, so that the caller's next job finds it.
type Answer = Box<dyn FnOnce()>;

/// The last to have worked comes last, and is used first, so that the others end.
fn idle_threads() -> MutexGuard<'static, Vec<(ThreadId, mpsc::Sender<Job>)>> {
    static IDLE: Mutex<Vec<(ThreadId, mpsc::Sender<Job>)>> = Mutex::new(Vec::new());
    IDLE.lock().unwrap_or_else(PoisonError::into_inner)
}

/// The thread waits for exactly one job.
fn take_thread() -> io::Result<mpsc::Sender<Job>> {
    if let Some((_, hand)) = idle_threads().pop() {
        return Ok(hand);
    }
    let (hand, handed) = mpsc::channel();
    let own = hand.clone();
    thread::Builder::new().name("blocking".into()).spawn(move || do_jobs(&own, &handed))?;
    Ok(hand)
}

fn do_jobs(hand: &mpsc::Sender<Job>, handed: &mpsc::Receiver<Job>) {
    let (id, mut next) = (thread::current().id(), handed.recv().ok());
    while let Some(job) = next {
        let answer = job();
        idle_threads().push((id, hand.clone()));
        answer();
        next = handed.recv_timeout(IDLE_FOR).ok().or_else(|| {
            let was_taken = idle_threads().extract_if(.., |(it, _)| *it == id).count() == 0;
            was_taken.then(|| handed.recv().ok())?
        });
    }
}

/// Starts `work` on a thread that has no other, or gives it back with the reason why there is none.
pub fn try_on_thread<T: Send + 'static, W: FnOnce() -> T + Send + 'static>(
    work: W,
) -> Result<impl Future<Output = T>, (W, io::Error)> {
    let hand = match take_thread() {
        Ok(hand) => hand,
        Err(cause) => {
            return Err((work, io::Error::other(format!("cannot start a thread: {cause}"))));
        }
    };
    let (done, outcome) = oneshot::channel();
    let job = move || -> Answer {
        // Dropping what nobody waits for any longer may block too.
        let value = Some(work()).filter(|_| !done.is_closed());
        Box::new(move || drop(value.map(|it| done.send(it))))
    };
    hand.send(Box::new(job)).expect("the thread waits for it");
    Ok(async { outcome.await.expect("the work has not panicked") })
}

/// For work that seldom waits long. With no thread left, it runs on the caller's.
pub async fn off_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match try_on_thread(work) {
        Ok(outcome) => outcome.await,
        Err((work, _)) => work(),
    }
}

/// How many more threads this user may start in these cgroups, up to `enough`.
pub fn threads_left(cgroups: &Cgroups, enough: u64) -> io::Result<u64> {
    let left = cgroups.threads_left()?.unwrap_or(enough).min(enough);
    let user = getuid();
    let Some(limit) = getrlimit(Resource::Nproc).current.filter(|_| !user.is_root()) else {
        return Ok(left);
    };
    let of_all_users = LoadAverage::current().map_err(io::Error::other)?.max;
    if limit >= u64::from(of_all_users) + left {
        return Ok(left);
    }
    // A process may end meanwhile.
    let processes = all_processes().map_err(io::Error::other)?.flatten();
    let own = processes.filter(|process| process.uid().is_ok_and(|uid| uid == user.as_raw()));
    let used: i64 = own.filter_map(|process| Some(process.stat().ok()?.num_threads)).sum();
    Ok(left.min(limit.saturating_sub(used as u64)))
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[tokio::test]
    async fn jobs_share_threads_but_wait_for_no_other_job() {
        let (mend, mended) = mpsc::channel::<()>();
        let hung = try_on_thread(move || mended.recv().is_ok()).ok().unwrap();
        let mut threads = HashSet::new();
        for _ in 0..100 {
            threads.insert(off_thread(|| thread::current().id()).await);
        }
        assert!(threads.len() <= 20, "100 jobs took {} threads", threads.len());
        mend.send(()).unwrap();
        assert!(hung.await);
    }
}
