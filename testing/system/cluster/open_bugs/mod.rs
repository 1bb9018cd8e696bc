//! The bugs in `docs/known-issues.md`. Each test asserts the right behaviour, and is marked as
//! expected to fail. Those that need libvirt or a network are in the modules of this name beside those rigs.

mod events;
mod hosts;
mod keys;
mod vms;

use std::time::{Duration, Instant};

use crate::harness::*;

/// Whether it comes true within the time that a node needs to notice a change and act on it.
pub async fn soon(is_so: impl AsyncFnMut() -> bool) -> bool {
    within(Duration::from_secs(8), is_so).await
}

/// A bug's own sign is awaited with [`PATIENCE`], so that no slow machine hides it.
pub async fn within(time: Duration, mut is_so: impl AsyncFnMut() -> bool) -> bool {
    let deadline = Instant::now() + time;
    while !is_so().await {
        if Instant::now() > deadline {
            return false;
        }
        sleep(Duration::from_millis(50)).await;
    }
    true
}

pub async fn has_a_problem(lab: &Lab, host: &str, word: &str) -> bool {
    lab.host(host)
        .await
        .problems
        .iter()
        .any(|it| it.code.contains(word) || it.detail.contains(word))
}
