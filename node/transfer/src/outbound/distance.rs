//! Tells a path that is too long for the blackout limit from one whose hosts have been slow to answer.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep};

use super::rounds::Rounds;
use crate::error::{Result, TransferError};
use crate::frame::Cargo;

/// Distance delays every answer alike. So many in a row, over so long, prove it.
const STEADY: (u32, Duration) = (4, Duration::from_secs(1));
/// They count as alike within this factor of the best, and this much more.
const ALIKE: (f64, Duration) = (1.2, Duration::from_millis(2));
/// A path whose answers vary has this long to show one that fits.
const UNSTEADY_FOR: Duration = Duration::from_secs(10);
const PROBE_EVERY: Duration = Duration::from_millis(20);

/// Returns once a round trip fits the limit. Until then the copy sends only probes, which no pages
/// delay, and leaves its guest alone. Each pass takes time, of which it has ten seconds at most.
pub(super) async fn check(rounds: &mut Rounds) -> Result<()> {
    let (shared, began, mut alike) = (rounds.shared.clone(), Instant::now(), 0);
    loop {
        let verdict = rounds.judge_distance().await;
        let Err(TransferError::TooFar { round_trip, .. }) = verdict else {
            if std::mem::take(&mut shared.state.lock().is_probing) {
                shared.work.notify_one();
            }
            return verdict;
        };
        let is_proved = alike >= STEADY.0 && began.elapsed() >= STEADY.1;
        let is_late = rounds.prospects.time_left() < 2 * (round_trip + PROBE_EVERY);
        if is_proved || is_late || began.elapsed() >= UNSTEADY_FOR {
            return verdict;
        }
        shared.state.lock().is_probing = true;
        rounds.lift_limit().await?;
        sleep(PROBE_EVERY).await;
        let sent_at = Instant::now();
        shared.state.lock().post(Cargo::Ahead { bytes: 0 }, Bytes::new());
        shared.work.notify_one();
        rounds.wait_until(|state| !state.has_parcel(), false).await?;
        let is_alike = sent_at.elapsed() <= shared.round_trip().mul_f64(ALIKE.0) + ALIKE.1;
        alike = if is_alike { alike + 1 } else { 0 };
    }
}
