//! Runs a command's future on as many threads as suit it.

use std::time::Duration;

use anyhow::Result;
use tokio::runtime::Builder;

/// How long a thread that did blocking work waits for more.
const SPARE_THREADS_LAST: Duration = Duration::from_millis(500);

pub fn on_one_thread<T>(task: impl Future<Output = Result<T>>) -> Result<T> {
    run(&mut Builder::new_current_thread(), task)
}

pub fn on_all_cores<T>(task: impl Future<Output = Result<T>>) -> Result<T> {
    on_at_most(usize::MAX, task)
}

pub fn on_at_most<T>(workers: usize, task: impl Future<Output = Result<T>>) -> Result<T> {
    // With two, one long poll does not hold up a pause.
    let cores = std::thread::available_parallelism()?.get().max(2);
    run(Builder::new_multi_thread().worker_threads(workers.min(cores)), task)
}

fn run<T>(builder: &mut Builder, task: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = builder.enable_all().thread_keep_alive(SPARE_THREADS_LAST).build()?;
    let outcome = runtime.block_on(task);
    // A stuck disk or name lookup must not keep the process from ending.
    runtime.shutdown_background();
    outcome
}
