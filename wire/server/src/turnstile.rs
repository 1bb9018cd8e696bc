//! Lets work that can wait go after work that cannot.
//!
//! The runtime polls ready tasks in turn, so a pause would queue behind thousands of them at each of
//! its steps. A task that waits at a turnstile is not ready, and costs nothing.

use std::pin::pin;
use std::time::Duration;

use futures_util::{pending, poll};
use tokio::sync::Semaphore;
use tokio::time::timeout;

/// Few enough to delay nobody, and enough to use a thread that has nothing else to do.
const EACH_THREAD: usize = 2;
/// Nobody starves, and a refusal stays quick.
const LONGEST_WAIT: Duration = Duration::from_millis(750);

pub struct Turnstile(Semaphore);

impl Turnstile {
    pub fn new() -> Self {
        Self(Semaphore::new(
            EACH_THREAD * std::thread::available_parallelism().map_or(1, usize::from),
        ))
    }

    pub async fn pass(&self) {
        let _turn = timeout(LONGEST_WAIT, self.0.acquire()).await;
        tokio::task::yield_now().await;
    }

    /// Passes before each step of `work`.
    pub async fn each_step<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            self.pass().await;
            match poll!(&mut work) {
                std::task::Poll::Ready(value) => return value,
                std::task::Poll::Pending => pending!(),
            }
        }
    }
}
