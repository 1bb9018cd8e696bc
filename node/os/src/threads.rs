//! Threads, of which there may be none left.
//!
//! Tokio's blocking pool queues work for ever when it cannot grow, so a host daemon uses these.

use std::sync::mpsc;
use std::{io, thread};

use procfs::process::all_processes;
use procfs::{Current, LoadAverage};
use rustix::process::{Resource, getrlimit, getuid};
use tokio::sync::oneshot;

use crate::Cgroups;

/// Starts `work` on a thread of its own, or gives it back with the reason why there is none.
pub fn try_on_thread<T: Send + 'static, W: FnOnce() -> T + Send + 'static>(
    work: W,
) -> Result<impl Future<Output = T>, (W, io::Error)> {
    let ((hand, handed), (done, outcome)) = (mpsc::channel::<W>(), oneshot::channel());
    let run = move || handed.recv().map(|work| drop(done.send(work())));
    if let Err(cause) = thread::Builder::new().name("blocking".into()).spawn(run) {
        return Err((work, io::Error::other(format!("cannot start a thread: {cause}"))));
    }
    hand.send(work).expect("the thread waits for it");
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
