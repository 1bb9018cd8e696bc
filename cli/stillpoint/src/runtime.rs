//! Runs a command's future on as many threads as suit it.

use std::time::Duration;

use anyhow::Result;
use rustix::process::{Resource, getrlimit};
use stillpoint_priority::Role;
use tokio::runtime::{Builder, Handle, Runtime};

/// How long a thread that did blocking work waits for more.
const SPARE_THREADS_LAST: Duration = Duration::from_millis(500);
/// Room for this many open files costs the kernel 128 KiB.
const DESCRIPTORS_RESERVED: u64 = 16 << 10;

/// More only wake each other: see `journal/applying-changes.md`.
const DECISION_WORKERS: usize = 2;
/// Clients' calls share no lock. With two, 12,000 a second queue: see `journal/queues-of-a-storm.md`.
const API_WORKERS: usize = 6;

/// A runtime for a few tasks that must not wait behind the many. It lasts as long as the process.
pub fn own_threads(name: &str, workers: usize) -> Result<Handle> {
    Ok(Box::leak(Box::new(build(with_workers(workers)?.thread_name(name))?)).handle().clone())
}

pub fn on_one_thread<T>(task: impl Future<Output = Result<T>>) -> Result<T> {
    run(&mut Builder::new_current_thread(), task)
}

pub fn on_all_cores<T>(task: impl Future<Output = Result<T>>) -> Result<T> {
    on_at_most(usize::MAX, task)
}

/// With no workers, it runs on this thread.
pub fn on_at_most<T>(workers: usize, task: impl Future<Output = Result<T>>) -> Result<T> {
    prepare_for_workers();
    match workers {
        0 => on_one_thread(task),
        _ => run(&mut with_workers(workers)?, task),
    }
}

/// Also gives `task` a second runtime, whose work never waits in the same queue as the first one's.
/// A panic on either [ends the process](exiting_on_panic).
pub fn on_two_runtimes<T, F: Future<Output = Result<T>>>(
    task: impl FnOnce(Handle) -> F,
) -> Result<T> {
    prepare_for_workers();
    let second = build(with_workers(DECISION_WORKERS)?.thread_name("decisions"))?;
    let outcome =
        run(&mut with_workers(API_WORKERS)?, exiting_on_panic(task(second.handle().clone())));
    second.shutdown_background();
    outcome
}

/// Ends the process if any thread panics while `task` runs. A daemon that lacks a task or a worker
/// could hang for ever, while one that ends is replaced, and guests run on. A panic that
/// costs only one client its call ends nothing more, or any client could keep the daemon down.
pub async fn exiting_on_panic<T>(task: impl Future<Output = T>) -> T {
    std::panic::set_hook(Box::new(|panic| {
        tracing::error!("{panic}");
        if !stillpoint_server::is_panic_confined() {
            crate::daemon::log::flush();
            std::process::exit(101);
        }
    }));
    let outcome = task.await;
    drop(std::panic::take_hook());
    outcome
}

fn prepare_for_workers() {
    reserve_descriptors();
    // They inherit it, unless it is raised.
    Role::Control.assume();
}

fn with_workers(most: usize) -> Result<Builder> {
    // With two, one long poll does not hold up a pause.
    let cores = std::thread::available_parallelism()?.get().max(2);
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(most.min(cores));
    if stillpoint_priority::is_raised() {
        builder.on_thread_start(|| Role::Control.assume());
    }
    Ok(builder)
}

fn build(builder: &mut Builder) -> Result<Runtime> {
    Ok(builder.enable_all().thread_keep_alive(SPARE_THREADS_LAST).build()?)
}

/// Linux doubles a process's table of descriptors when it is full. If there are several threads by
/// then, every one that opens anything waits some 50 ms for that. So this grows it beforehand.
fn reserve_descriptors() {
    let allowed = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let last = DESCRIPTORS_RESERVED.min(allowed).saturating_sub(1);
    drop(rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), last as i32));
}

fn run<T>(builder: &mut Builder, task: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = build(builder)?;
    let outcome = runtime.block_on(task);
    // A stuck disk or name lookup must not keep the process from ending.
    runtime.shutdown_background();
    outcome
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The hook is the whole process's, so this runs itself again in one of its own.
    #[tokio::test]
    async fn a_panic_ends_the_daemon_unless_it_is_inside_a_request() {
        if let Ok(place) = std::env::var("PANIC_IN") {
            let work = async { panic!("on purpose") };
            let task = match &*place {
                "request" => tokio::spawn(stillpoint_server::confine_panics(work)),
                _ => tokio::spawn(work),
            };
            return assert!(exiting_on_panic(task).await.is_err());
        }
        for (place, code) in [("request", 0), ("daemon", 101)] {
            let mut again = std::process::Command::new(std::env::current_exe().unwrap());
            again.arg("a_panic_ends_the_daemon").env("PANIC_IN", place);
            assert_eq!(again.output().unwrap().status.code(), Some(code), "{place}");
        }
    }

    #[test]
    fn a_panic_on_the_second_runtime_ends_a_controller() {
        if std::env::var("PANIC_IN").is_ok() {
            let work = async |second: Handle| {
                Ok(second.spawn(async { panic!("on purpose") }).await.is_err())
            };
            return assert!(on_two_runtimes(work).unwrap());
        }
        let mut again = std::process::Command::new(std::env::current_exe().unwrap());
        again.arg("a_panic_on_the_second_runtime").env("PANIC_IN", "second");
        assert_eq!(again.output().unwrap().status.code(), Some(101));
    }
}
