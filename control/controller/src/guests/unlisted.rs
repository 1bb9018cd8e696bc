//! Hosts delete guests without the ledger, and do so sooner than they count as silent. So a list
//! asks each host that it names, once for all of its parts.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use stillpoint_api::GuestSummary;
use stillpoint_handoff::GuestId;
use stillpoint_protocol::COMMAND_BUDGET;
use stillpoint_state::records::Life;
use tokio::time::Instant;

use super::snapshots::HOSTS_AT_ONCE;
use crate::Controller;
use crate::paging::SLICE;

/// The latest answer of each host.
#[derive(Default)]
pub struct Answers(Mutex<BTreeMap<String, Answer>>);

struct Answer {
    asked: Instant,
    /// None if the host did not answer.
    deleted: Option<Vec<GuestId>>,
}

impl Answers {
    fn note(&self, host: &str, new: Answer) {
        let all = &mut *self.0.lock();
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
        if let Some(began) = began {
            let answers = self.list_answers.0.lock();
            hosts.retain(|host| answers.get(*host).is_none_or(|it| it.asked <= began));
        }
        let ask = |host| self.ask_for_deletions(host, now + COMMAND_BUDGET);
        let asked = Vec::from_iter(hosts.into_iter().map(String::from));
        stream::iter(asked).for_each_concurrent(HOSTS_AT_ONCE, ask).await;

        for slice in listed.chunks_mut(SLICE) {
            let (view, answers) = (self.store.view(), self.list_answers.0.lock());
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

    async fn ask_for_deletions(&self, host: String, deadline: Instant) {
        let asked = Instant::now();
        let Some(peer) = self.peer_named(&host).ok().filter(|_| asked < deadline) else { return };
        let keeper = self.store.view().keeper(&host).map(String::from);
        let found = self.router.inventory(&peer, keeper, deadline).await;
        // One that had little time is asked again by the next part.
        if found.is_ok() || deadline - asked > COMMAND_BUDGET / 2 {
            let deleted = found.ok().map(|it| it.deleted);
            self.list_answers.note(&host, Answer { asked, deleted });
        }
    }
}
