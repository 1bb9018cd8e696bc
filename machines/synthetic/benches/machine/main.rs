//! Times real guest processes through the `machine` interface, with no daemon or network.
//!
//! `cargo bench -p stillpoint-synthetic -- [gate] [memory] [handoff]`

mod gate;
mod handoff;
mod memory;
#[path = "../../tests/process/rig.rs"]
#[allow(dead_code, reason = "the tests use more of it")]
mod rig;

use std::time::{Duration, Instant};

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let names: Vec<String> = std::env::args().skip(1).filter(|arg| !arg.starts_with('-')).collect();
    let wanted = |name: &str| names.is_empty() || names.iter().any(|wanted| wanted == name);
    let rig = rig::Rig::with_witnesses_in("/dev/shm".as_ref());
    if wanted("gate") {
        gate::measure(&rig).await;
    }
    if wanted("memory") {
        memory::measure(&rig).await;
    }
    if wanted("handoff") {
        handoff::measure(&rig).await;
    }
}

async fn timed<T>(work: impl Future<Output = T>) -> (T, Duration) {
    let began = Instant::now();
    (work.await, began.elapsed())
}

/// The median, the 99th percentile and the worst, in milliseconds.
fn spread(mut times: Vec<Duration>) -> String {
    times.sort();
    let at = |percent: usize| times[(times.len() - 1) * percent / 100].as_secs_f64() * 1e3;
    format!("{:.3}/{:.2}/{:.1}", at(50), at(99), at(100))
}
