//! Fetches the revocations that a heartbeat's answer shows to be missing, since a firewall may keep
//! out the call that would bring them.

use std::sync::Arc;

use stillpoint_api::{Code, Problem, Result};
use stillpoint_protocol::record::Offer;
use stillpoint_protocol::{Pulse, spawn};
use tokio::time::Instant;

use crate::Host;
use crate::registry::Registry;

/// A host may know more than a controller, so a digest that differs from its own is not always news.
#[derive(Default)]
pub struct Fetch {
    /// The last digest that a controller and this host both had.
    agreed: u64,
    /// Of the last list that it fetched.
    fetched: u64,
    is_under_way: bool,
}

impl Registry {
    pub(super) fn awaits_revocations(&self) -> bool {
        self.fetch.is_under_way && self.notes.unfetched.is_some()
    }

    /// Of lists that have no revocation which this host lacks. Its own is first.
    fn covered_digests(&self, host: &str) -> [u64; 3] {
        [self.notes.record.digests(host).revocations, self.fetch.agreed, self.fetch.fetched]
    }

    /// Returns whether the controller may have a revocation that this host lacks.
    fn note_digest(&mut self, host: &str, theirs: Option<u64>, is_current: bool) -> bool {
        let covered = self.covered_digests(host);
        let news = theirs.filter(|theirs| !covered.contains(theirs));
        if theirs == Some(covered[0]) {
            self.fetch.agreed = covered[0];
        }
        if is_current && theirs.is_some() {
            self.notes.unfetched = news;
        }
        if is_current && self.notes.unfetched.is_none() {
            self.in_touch = Some(Instant::now());
        }
        news.is_some()
    }
}

impl Host {
    pub(crate) fn note_touch(&self, pulse: &Result<Pulse>) {
        let begins = self.update_doubt(|registry| {
            let may_lack_some = match pulse {
                Ok(it) => registry.note_digest(&self.config.name, it.revocations, !it.is_stale),
                // A retired host gets no digest, and no revocation waits for it.
                Err(refusal) => refusal.code == Code::Forbidden,
            };
            may_lack_some && !std::mem::replace(&mut registry.fetch.is_under_way, true)
        });
        if pulse.as_ref().is_ok_and(|it| !it.is_stale && it.revocations.is_some())
            && self.registry.lock().notes.unfetched.is_none()
        {
            self.note_ledgers_word();
        }
        self.follow_hearsay(!pulse.as_ref().is_err_and(|it| it.retryable));
        if begins {
            spawn(self.shared().fetch_revocations());
        }
    }

    /// A current ledger has no revocation that this host lacks.
    fn note_ledgers_word(&self) {
        self.registry.lock().hearsay.forget();
        self.config.keys.iter().for_each(|keys| keys.note_ledgers_word());
    }

    /// A restart must not end a doubt, so it is written down.
    fn update_doubt<T>(&self, change: impl FnOnce(&mut Registry) -> T) -> T {
        self.update(|registry| {
            let before = registry.notes.unfetched;
            let result = change(registry);
            if registry.notes.unfetched != before {
                self.notes_changed.notify_one();
            }
            result
        })
    }

    /// If it fails, the next heartbeat tries again.
    async fn fetch_revocations(self: Arc<Self>) {
        let wanted = self.registry.lock().notes.unfetched;
        let fetched = self.fetch_pages().await;
        self.update_doubt(|registry| {
            registry.fetch.is_under_way = false;
            if let Ok((digest, is_current)) = fetched {
                registry.fetch.fetched = digest;
                let is_met = |it: &mut u64| *it == digest || is_current && Some(*it) == wanted;
                registry.notes.unfetched.take_if(is_met);
            }
        });
    }

    /// Returns the digest of the list, and whether that is the ledger's.
    async fn fetch_pages(&self) -> Result<(u64, bool)> {
        let has = self.registry.lock().covered_digests(&self.config.name);
        let (mut after, mut first) = (None, None);
        // Ends because each page has later subjects of one list.
        loop {
            let ask = self.uplink.call(|to| Box::pin(to.revocations(has.into(), after.clone())));
            let page = ask.await?;
            if !page.entries.is_empty() {
                self.exchange_record(Offer { put: page.entries, ..Offer::default() }).await?;
            }
            if *first.get_or_insert(page.digest) != page.digest {
                return Err(Problem::unreachable("the list has changed meanwhile"));
            }
            if page.next <= after {
                return Ok((page.digest, page.is_current));
            }
            after = page.next;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_pulse_that_shows_no_missed_revocation_keeps_a_host_in_touch() {
        let mut registry = Registry::default();
        for (digest, is_current, counts) in [
            (None, true, true),
            (Some(0), false, false),
            (Some(7), true, false),
            (None, true, false),
            (Some(0), true, true),
        ] {
            registry.note_digest("a", digest, is_current);
            assert_eq!(registry.in_touch.take().is_some(), counts, "{digest:?}");
        }
    }
}
