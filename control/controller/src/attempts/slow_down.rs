//! Tells the sources of copies that are under way of a lowered uplink.

use std::collections::BTreeSet;
use std::time::Duration;

use stillpoint_handoff::{AttemptId, Side};
use stillpoint_protocol::{Peer, spawn};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use super::oversee::RETRY_AFTER;
use crate::Controller;

const BUDGET: Duration = Duration::from_secs(1);

/// As far as a drain lets its sources share an uplink.
const OVERBOOKING: u64 = 2;

/// The most that each may have, if those that want less leave the rest to the others.
fn fair_share(mut budget: u64, mut demands: Vec<u64>) -> u64 {
    demands.sort_unstable();
    for (served, demand) in demands.iter().enumerate() {
        let share = budget / (demands.len() - served) as u64;
        if *demand > share {
            return share.max(1);
        }
        budget -= demand;
    }
    u64::MAX
}

impl Controller {
    /// Returns once the sources know, or a while has passed. The others are told until they do.
    pub(crate) async fn slow_copies_across(&self, rack: &str) {
        let copies = {
            let view = self.store.view();
            let Some(uplink) = view.uplink(rack) else { return };
            let with_shares = |side| {
                // A source paces all its copies to one destination together.
                let tickets = view.crossing(rack, side).map(|id| view.attempts[&id].ticket());
                let paths = BTreeSet::from_iter(tickets.map(|it| (&it.from, &it.to)));
                let rate =
                    |(from, to)| view.path_bytes_s(view.hosts.get(from)?, view.hosts.get(to)?);
                let demands = paths.into_iter().map(|path| rate(path).unwrap_or(uplink));
                let share = fair_share(uplink.saturating_mul(OVERBOOKING), demands.collect());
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
                Ok(()) => return,
                Err(_) => sleep(RETRY_AFTER).await,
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
