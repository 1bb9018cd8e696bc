//! Has this host drained when its machine shuts down, and opened again when it is back.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tracing::{debug, warn};

use crate::Host;

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A controller that does not answer must not keep a machine from its reboot.
const LEAVE_WITHIN: Duration = Duration::from_secs(10);
const ASK_EVERY: Duration = Duration::from_millis(100);

impl Host {
    /// For a daemon whose machine shuts down. Unless the ledger knows that, and how its last moves
    /// have ended, the silence that follows passes for a failure.
    pub async fn take_leave(&self) {
        let heard = async {
            while !self.beat_once().await.is_ok_and(|pulse| pulse.may_go_down) {
                sleep(ASK_EVERY).await;
            }
        };
        if timeout(LEAVE_WITHIN, heard).await.is_err() {
            warn!("no controller has confirmed that it knows of this shutdown");
        }
    }

    pub(crate) async fn follow_shutdowns(self: Arc<Self>) {
        let Some(platform) = &self.config.platform else { return };
        // A new daemon cannot tell whether the last one had the host drained.
        let mut may_be_drained = true;
        loop {
            let staying = match self.check_stays_up() {
                Ok(()) if !platform.wants_drain() => Default::default(),
                _ => self.staying_guests(Instant::now() + LOOK_EVERY).await,
            };
            let (has_guests, is_cordoned) = {
                let registry = self.registry.lock();
                let is_cordoned = registry.notes.record.is_cordoned(&self.config.name);
                (
                    registry.reports().any(|it| !staying.contains(&it.guest.id)),
                    is_cordoned == Some(true),
                )
            };
            let told = match platform.wants_drain() {
                true if has_guests => {
                    may_be_drained = true;
                    self.uplink.call(|to| Box::pin(to.drain_for_shutdown())).await
                }
                false if is_cordoned && may_be_drained => {
                    let ended = self.uplink.call(|to| Box::pin(to.end_shutdown())).await;
                    may_be_drained = ended.as_ref().is_err_and(|problem| problem.retryable);
                    ended
                }
                _ => Ok(()),
            };
            if let Err(problem) = told {
                debug!(%problem, "no controller has heard whether this machine shuts down");
            }
            sleep(LOOK_EVERY).await;
        }
    }
}
