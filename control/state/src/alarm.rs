//! Wakes a task that waits for news or for a deadline.

use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// Tells a chore to look again. A ring while it is busy is not lost.
#[derive(Default)]
pub struct Alarm(Notify);

impl Alarm {
    pub fn ring(&self) {
        self.0.notify_one();
    }

    pub async fn wait(&self) {
        self.0.notified().await;
    }

    pub async fn sleep_until(&self, until: Instant) {
        let _ = timeout_at(until, self.wait()).await;
    }

    pub async fn sleep(&self, duration: Duration) {
        self.sleep_until(Instant::now() + duration).await;
    }
}
