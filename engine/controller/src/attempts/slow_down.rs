//! Tells the sources of copies that are under way of a lowered uplink.

use std::collections::BTreeSet;
use std::time::Duration;

use stillpoint_api::Code;
use stillpoint_handoff::{AttemptId, Side};
use stillpoint_protocol::{Peer, spawn};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use super::oversee::RETRY_AFTER;
use crate::Controller;

const BUDGET: Duration = Duration::from_secs(1);

/// As far as a drain lets its sources share an uplink.
const OVERBOOKING: u64 = 2;

impl Controller {
    /// Returns once the sources know, or a while has passed. The others are told until they do.
    pub(crate) async fn slow_copies_across(&self, rack: &str) {
        let copies = {
            let view = self.store.view();
            let Some(uplink) = view.uplink(rack) else { return };
            let with_shares = |side| {
                let sources = view.crossing(rack, side).map(|id| &view.attempts[&id].ticket().from);
                let sources = BTreeSet::from_iter(sources).len().max(1) as u64;
                let share = (uplink.saturating_mul(OVERBOOKING) / sources).max(1);
                view.crossing(rack, side).map(move |id| (id, share))
            };
            Vec::from_iter(Side::BOTH.into_iter().flat_map(with_shares))
        };
        let (telling, mut all_told) = mpsc::channel::<()>(1);
        for (id, share) in copies {
            let (controller, telling) = (self.shared(), telling.clone());
            spawn(async move {
                controller.tell_rate(id, share).await;
                drop(telling);
            });
        }
        drop(telling);
        let _ = timeout(BUDGET, all_told.recv()).await;
    }

    /// Ends with the copy. Its source may not have begun it yet.
    async fn tell_rate(&self, id: AttemptId, share: u64) {
        while let Some((source, bytes_s)) = self.rate_of(id) {
            match self.host_client(&source, BUDGET).slow_down(id, bytes_s.min(share)).await {
                // A host of 0.3.0 has no such call.
                Err(problem) if problem.code != Code::Invalid => sleep(RETRY_AFTER).await,
                _ => return,
            }
        }
    }

    fn rate_of(&self, id: AttemptId) -> Option<(Peer, u64)> {
        let view = self.store.view();
        let ticket = view.attempts.get(&id).filter(|it| it.decision.is_in_flight())?.ticket();
        let (from, to) = (view.hosts.get(&ticket.from)?, view.hosts.get(&ticket.to)?);
        from.peer().zip(view.path_bytes_s(from, to))
    }
}
