//! Finds out which end of a copy stalls, and for how long.
//!
//! It samples. A tick that comes late shows a stall of this host. Only one that is on time can blame
//! the destination, since an answer may otherwise have lain unread.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use super::shared::Shared;

const TICK: Duration = Duration::from_millis(100);
/// A healthy host is not late by more.
const SLACK: Duration = Duration::from_millis(20);
/// The longest stall of a destination that a stream sends on through.
const LONGEST_BRIDGED: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Lag {
    pub source: Duration,
    /// Or the path to it.
    pub destination: Duration,
    /// About the longest of the destination's stalls.
    pub bridged: Duration,
}

/// Runs beside one stream. `awaited` gives the bytes of its oldest unconfirmed cargo, and since when
/// nothing but those has stood before their confirmation.
pub(super) async fn watch<T>(shared: &Shared, awaited: impl Fn() -> Option<(usize, Instant)>) -> T {
    loop {
        let due = Instant::now() + TICK;
        sleep_until(due).await;
        let late = due.elapsed();
        if late > SLACK {
            // It began at some time before the tick was due.
            shared.state.lock().lag.source += late + late.min(TICK / 2);
            shared.link.note_stall(late + TICK);
        } else if let Some((bytes, since)) = awaited() {
            let (layout, round_trip, bytes_s) =
                (shared.layout(), shared.round_trip(), shared.bytes_s());
            // The kernel may have had two turns to send before them.
            let (bytes, state) = ((bytes + 2 * layout.turn_bytes) as f64, &mut shared.state.lock());
            let waited = since.elapsed().saturating_sub(2 * round_trip + SLACK);
            let beyond = |bytes_s: u64| {
                waited.saturating_sub(Duration::from_secs_f64(bytes / bytes_s.max(1) as f64))
            };
            // A destination makes senders take turns by holding back their confirmations.
            if state.takes_turns || beyond(bytes_s.unwrap_or(u64::MAX)).is_zero() {
                continue;
            }
            state.lag.destination += TICK;
            // More pages in flight would only queue on a path that is always slow.
            if let Some(stall) = state.carried.bytes_s().map(beyond).filter(|it| !it.is_zero()) {
                state.lag.bridged = state.lag.bridged.max(stall + 2 * TICK).min(LONGEST_BRIDGED);
            }
        }
    }
}
