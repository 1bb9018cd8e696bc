//! Hosts delete guests without the ledger, and do so sooner than they count as silent. So a list
//! asks each host that it names, once for all of its parts.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use stillpoint_api::GuestSummary;
use stillpoint_handoff::GuestId;
use stillpoint_protocol::{COMMAND_BUDGET, spawn};
use stillpoint_state::key::hash;
use stillpoint_state::records::Life;
use tokio::time::Instant;

use super::snapshots::HOSTS_AT_ONCE;
use crate::Controller;
use crate::paging::SLICE;

/// The latest answer of each host.
#[derive(Default)]
pub struct Answers {
    by_host: Mutex<BTreeMap<String, Answer>>,
    /// When all hosts last began to be asked.
    swept: Mutex<Option<Instant>>,
}

struct Answer {
    asked: Instant,
    /// None if the host did not answer.
    deleted: Option<Vec<GuestId>>,
}

impl Answers {
    fn has_since(&self, host: &str, began: Instant) -> bool {
        self.by_host.lock().get(host).is_some_and(|it| it.asked > began)
    }

    fn note(&self, host: &str, new: Answer) {
        let all = &mut *self.by_host.lock();
        if all.get(host).is_none_or(|old| old.asked <= new.asked) {
            all.insert(host.into(), new);
        }
    }
}

impl Controller {
    /// Marks the guests whose hosts may have deleted them. If this is a later part of a list, `began`
    /// is when that was asked for.
    pub(super) async fn doubt_deleted(&self, listed: &mut [GuestSummary], began: Option<Instant>) {
        let is_sure = |it: &GuestSummary| !it.lost && !it.doubts.unconfirmed;
        let mut hosts =
            BTreeSet::from_iter(listed.iter().filter(|it| is_sure(it)).map(|it| &*it.host));
        let now = Instant::now();
        hosts.retain(|host| began.is_none_or(|began| !self.list_answers.has_since(host, began)));
        let ask = |host| self.ask_for_deletions(host, now + COMMAND_BUDGET);
        let asked = Vec::from_iter(hosts.into_iter().map(String::from));
        stream::iter(asked).for_each_concurrent(HOSTS_AT_ONCE, ask).await;

        for slice in listed.chunks_mut(SLICE) {
            let (view, answers) = (self.store.view(), self.list_answers.by_host.lock());
            for guest in slice.iter_mut().filter(|it| is_sure(it)) {
                let answer = answers.get(&guest.host).filter(|it| it.asked >= began.unwrap_or(now));
                let deleted = answer.and_then(|it| it.deleted.as_ref());
                let lives = |id: GuestId| {
                    deleted.is_some_and(|it| !it.contains(&id))
                        && view.guests.get(&id).is_some_and(|it| it.life != Life::Deleted)
                };
                guest.doubts.unconfirmed = !guest.id.parse().is_ok_and(lives);
            }
        }
    }

    /// For a list that will name most hosts: asks them all while its parts are being read.
    pub(super) fn ask_ahead(&self, began: Instant) {
        let swept = &mut *self.list_answers.swept.lock();
        if swept.is_some_and(|at| at >= began) {
            return;
        }
        *swept = Some(Instant::now());
        let this = self.shared();
        spawn(async move {
            let mut hosts = this.read_slice(|it| Vec::from_iter(it.hosts.keys().cloned())).await;
            // In another order than the list's, which would ask the same hosts at the same time.
            hosts.sort_by_cached_key(|host| hash(host));
            let unasked = hosts.into_iter().filter(|it| !this.list_answers.has_since(it, began));
            let ask = |host| this.ask_for_deletions(host, Instant::now() + COMMAND_BUDGET);
            stream::iter(unasked).for_each_concurrent(HOSTS_AT_ONCE, ask).await;
        });
    }

    async fn ask_for_deletions(&self, host: String, deadline: Instant) {
        let asked = Instant::now();
        let Some(peer) = self.peer_named(&host).ok().filter(|_| asked < deadline) else { return };
        let keeper = self.store.view().keeper(&host).map(String::from);
        let found = self.router.ask_one_of_many((&peer, keeper), deadline, |host| {
            Box::pin(host.inventory(false, Vec::new(), None))
        });
        let found = found.await;
        // One that had little time is asked again by the next part.
        if found.is_ok() || deadline - asked > COMMAND_BUDGET / 2 {
            let deleted = found.ok().map(|it| it.deleted);
            self.list_answers.note(&host, Answer { asked, deleted });
        }
    }
}
