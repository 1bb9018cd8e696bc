//! The rules that a guest's own host carries.

use std::time::Duration;

use stillpoint_api::{Code, Guest, Result, Rules};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::record::Offer;
use stillpoint_protocol::{Attempt, Peer};
use stillpoint_state::carried::Subject;
use stillpoint_state::key::Key;
use stillpoint_state::view::View;
use tokio::time::{Instant, sleep, timeout};

use crate::Controller;

const RETRY_AFTER: Duration = Duration::from_millis(100);

/// How long the view may take to catch up.
const ASKING: Duration = Duration::from_millis(500);

impl Controller {
    /// Returns once the destination has the guest's rules on disk, so that a ledger which forgets
    /// them gets them back from wherever the guest lands.
    pub(crate) async fn send_rules_ahead(
        &self,
        attempt: &Attempt,
        to: &Peer,
        deadline: Instant,
    ) -> Result<()> {
        let id = attempt.ticket.attempt;
        let rules = || self.store.view().carried.get(&Subject::Rules(attempt.guest.id)).cloned();
        if rules().is_some() {
            // A view without the attempt would have the host drop them again.
            let is_seen = |view: &View| view.attempts.get(&id).is_some();
            self.store.wait_for(Key::Attempt(id), Instant::now() + ASKING, is_seen).await;
        }
        while let Some(rules) = rules() {
            match self.offer(to, &[rules], Offer { durably: true, ..Offer::default() }).await {
                Err(problem) if problem.code == Code::Unreachable && Instant::now() < deadline => {
                    sleep(RETRY_AFTER).await
                }
                answer => return answer.map(drop),
            }
        }
        Ok(())
    }

    /// The guest as its host has `shown` it. That has every change that was acknowledged, so the
    /// view overrules it only if it is known to be current.
    pub(crate) async fn with_latest_rules(&self, id: GuestId, shown: Guest) -> Guest {
        let agrees = *self.store.view().rules.of(id) == shown.rules;
        let is_current = async || {
            self.double_check(ASKING, "").await.is_ok()
                && self.store.view().host_is(&shown.host, |host| host.audited)
        };
        let is_overruled = agrees || is_current().await || self.lacks_rules(id, &shown).await;
        if is_overruled { self.with_rules(id, shown) } else { shown }
    }

    /// Whether the host shows no rules for want of an entry, as with a new disk. Rules that were
    /// cleared leave one.
    async fn lacks_rules(&self, id: GuestId, shown: &Guest) -> bool {
        let peer = self.peer_named(&shown.host).ok().filter(|_| shown.rules == Rules::default());
        let Some(peer) = peer else { return false };
        let offer = Offer { want: vec![Subject::Rules(id).to_string()], ..Offer::default() };
        let answer = timeout(ASKING, self.offer(&peer, &[], offer)).await;
        matches!(answer, Ok(Ok(held)) if held.entries.is_empty())
    }
}
