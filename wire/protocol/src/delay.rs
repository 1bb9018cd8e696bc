//! How slow something has lately been, so that a wait for it can tell busy from dead.

use std::time::Duration;

use tokio::time::Instant;

const HALF_LIFE: Duration = Duration::from_secs(5);

/// The longest recent delay. It fades, so whatever has been quick is missed quickly.
#[derive(Clone, Copy, Default)]
pub struct RecentDelay(Option<(Duration, Instant)>);

impl RecentDelay {
    pub fn note(&mut self, delay: Duration) {
        if delay > self.get() {
            self.0 = Some((delay, Instant::now()));
        }
    }

    pub fn get(self) -> Duration {
        let Some((delay, noted)) = self.0 else { return Duration::ZERO };
        let halvings = (noted.elapsed().as_millis() / HALF_LIFE.as_millis()).min(31);
        delay / (1 << halvings)
    }
}
