//! Keeps the marks bounded. The other host may still need any that the ledger has not settled.

use std::sync::Arc;
use std::time::Duration;

use stillpoint_handoff::{AttemptId, Mark};
use tokio::time::sleep;

use super::trace::copy_of;
use crate::Host;

/// Beyond this many finished attempts, the oldest that the ledger has settled are forgotten.
pub const KEPT: usize = 1024;
/// Fewer are not worth a call.
const FEWEST_AT_ONCE: usize = 64;
const MOST_AT_ONCE: usize = 1024;
const REST: Duration = Duration::from_millis(100);
/// After a pass that has left too many, because the ledger is away or has not settled them.
const LONG_REST: Duration = Duration::from_secs(5);

impl Host {
    pub(super) async fn forget_old_marks(self: Arc<Self>) {
        let crowded = self.registry.lock().attempts.crowded.clone();
        loop {
            let old = self.old_marks();
            if old.len() < FEWEST_AT_ONCE {
                crowded.notified().await;
                continue;
            }
            let mut left = old.len();
            for some in old.chunks(MOST_AT_ONCE) {
                let asked = self.uplink.call(|to| Box::pin(to.settled(some.to_vec())));
                let Ok(settled) = asked.await else { break };
                left -=
                    settled.into_iter().filter(|id| some.contains(id) && self.forget(*id)).count();
            }
            sleep(if left < FEWEST_AT_ONCE { REST } else { LONG_REST }).await;
        }
    }

    /// Leaves out those by which the guests that are here arrived.
    fn old_marks(&self) -> Vec<AttemptId> {
        let registry = self.registry.lock();
        let (finished, traces) = (&registry.attempts.finished, &registry.attempts.traces);
        let is_arrival = |id: &AttemptId| {
            traces[id].cell.get() == Mark::Ran && copy_of(&registry, &traces[id].label).is_some()
        };
        let oldest = finished.iter().take(finished.len().saturating_sub(KEPT));
        oldest.map(|(_, id)| *id).filter(|id| !is_arrival(id)).collect()
    }

    fn forget(&self, id: AttemptId) -> bool {
        let attempts = &mut self.registry.lock().attempts;
        let Some(trace) = attempts.traces.remove(&id) else { return false };
        trace.cell.remove();
        attempts.finished.remove(&(trace.label.serial, id))
    }
}
