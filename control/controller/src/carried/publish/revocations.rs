//! Takes a revocation to every host, since each serves tokens by itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use stillpoint_api::{Code, Problem, Result, Token};
use stillpoint_protocol::record::Offer;
use stillpoint_protocol::{Peer, RevocationPage, floor_id};
use stillpoint_state::carried::Subject;
use stillpoint_state::carried::index::Item;
use stillpoint_state::view::View;
use tokio::time::{Instant, sleep};

use super::{REST, STORING};
use crate::Controller;

const HOSTS_AT_ONCE: usize = 256;
/// About what a handshake costs. The client waits for 30 s.
const PER_HOST: Duration = Duration::from_micros(500);
const LONGEST: Duration = Duration::from_secs(20);
const MAX_NAMED: usize = 20;
const MAX_UNFINISHED: usize = 16;
/// Few enough to be signed within a host's patience.
const PAGE: usize = 1024;

/// The hosts that have a revocation, and whether on disk. A sick one has it until it reboots.
type Reached = BTreeMap<String, bool>;

fn is_revoked(view: &View, token: &Token) -> bool {
    let revoked = &view.tokens.revoked;
    revoked.contains(&token.id) || revoked.covers(&token.id, token.expires_at_s)
}

impl Controller {
    /// Succeeds once every host but `spared` has the revocation on disk.
    pub(crate) async fn announce_revocation(
        &self,
        token: &Token,
        spared: Option<&str>,
    ) -> Result<()> {
        let id = token.id.as_str();
        let items: Vec<_> = {
            let view = self.store.view();
            let revoked = &view.tokens.revoked;
            if !is_revoked(&view, token) {
                return Err(Problem::unreachable("the ledger has just restarted"));
            }
            // The floor may have just risen, and may stand for this very token.
            let ids = [Some(id.to_owned()), revoked.floor().map(floor_id)].into_iter().flatten();
            let ids = ids.chain(revoked.late_ids(id).cloned());
            ids.filter_map(|id| view.carried.get(&Subject::Revoked(id)).cloned()).collect()
        };
        let mut reached = self.unfinished_revocations.lock().remove(id).unwrap_or_default();
        let mut due = self.yet_to_store(spared, &reached);
        let deadline = Instant::now() + LONGEST.min(STORING + PER_HOST * due.len() as u32);
        loop {
            let mut calls = Vec::new();
            for (name, peer) in due {
                calls.extend(peer.map(|peer| self.tell_revocation(name, peer, &items, deadline)));
            }
            let answers: Vec<_> =
                stream::iter(calls).buffer_unordered(HOSTS_AT_ONCE).collect().await;
            reached.extend(answers.into_iter().flatten());
            reached.extend(self.find_fetchers(token, self.yet_to_store(spared, &reached)).await);
            due = self.yet_to_store(spared, &reached);
            if due.is_empty() {
                return Ok(());
            }
            if Instant::now() >= deadline {
                break;
            }
            sleep(REST).await;
        }
        if !reached.values().any(|on_disk| *on_disk) {
            return Err(Problem::unreachable(format!(
                "controllers refuse it now, but no host has stored that, so a lost ledger would \
                 undo it. {}",
                advice(id, spared, "a host is up")
            )));
        }
        let (sick, unheard) =
            due.into_iter().map(|(name, _)| name).partition(|name| reached.contains_key(name));
        // What a host had only in memory may be gone by the repeat.
        reached.retain(|_, on_disk| *on_disk);
        let unfinished = &mut self.unfinished_revocations.lock();
        if unfinished.len() >= MAX_UNFINISHED {
            unfinished.pop_first();
        }
        unfinished.insert(id.into(), reached);
        let when = if BTreeSet::is_empty(&sick) { "they can be called" } else { "they are well" };
        let advice = advice(id, spared, &format!("{when}, or are retired"));
        Err(unfinished_by(&unheard, &sick, &advice))
    }

    /// For a host that asks, and `has` the lists with these digests.
    pub(crate) async fn revocations_beyond(
        &self,
        has: &[u64],
        after: Option<String>,
    ) -> Result<RevocationPage> {
        self.store.check_loaded()?;
        let is_current = self.store.is_current();
        let (items, mut page) = {
            let view = self.store.view();
            let (record, digest) = (&view.carried, view.carried.revocations_digest());
            let mut latest = has.iter().map(|has| record.revocations_since(*has));
            let items = match latest.find(|items| !items.is_empty()) {
                _ if has.contains(&digest) => Vec::new(),
                Some(items) => items,
                None if after.is_none() && !self.exchanges.lock().take() => {
                    return Err(Problem::new(Code::Overloaded, "too many hosts ask at once"));
                }
                None => {
                    let is_due = |it: &&Arc<Item>| Some(&it.entry.subject) > after.as_ref();
                    record.revocations().filter(is_due).take(PAGE).cloned().collect()
                }
            };
            let next = items.get(PAGE - 1).map(|last| last.entry.subject.clone());
            let is_current = is_current && !view.is_gathering();
            (items, RevocationPage { entries: Vec::new(), next, digest, is_current })
        };
        for item in items {
            page.entries.push(item.signed(&self.config.key));
            tokio::task::consume_budget().await;
        }
        Ok(page)
    }

    /// Those of the hosts that have stored the revocation without being told.
    async fn find_fetchers(&self, token: &Token, due: Vec<(String, Option<Peer>)>) -> Reached {
        let digest = {
            let view = self.store.view();
            // The ledger may have lost it meanwhile.
            if due.is_empty() || !is_revoked(&view, token) {
                return Reached::new();
            }
            view.carried.revocations_digest()
        };
        let hosts = due.into_iter().map(|(name, _)| name).collect();
        let found = self.find_with_revocations(digest, hosts).await;
        found.into_iter().map(|name| (name, true)).collect()
    }

    /// Those that are up come first.
    fn yet_to_store(&self, spared: Option<&str>, reached: &Reached) -> Vec<(String, Option<Peer>)> {
        let view = self.store.view();
        let is_due = |name: &&str| Some(*name) != spared && reached.get(*name) != Some(&true);
        let mut hosts: Vec<_> =
            view.members_of_the_ring().filter(is_due).map(|name| &view.hosts[name]).collect();
        hosts.sort_by_key(|host| !host.is_up());
        hosts.into_iter().map(|host| (host.name.clone(), host.peer())).collect()
    }

    async fn tell_revocation(
        &self,
        name: String,
        peer: Peer,
        items: &[Arc<Item>],
        deadline: Instant,
    ) -> Option<(String, bool)> {
        for durably in [true, false] {
            if Instant::now() >= deadline + REST * 2 {
                break;
            }
            let offer = Offer { durably, ..Offer::default() };
            if self.offer(&peer, items, offer).await.is_ok() {
                return Some((name, durably));
            }
        }
        None
    }
}

/// `host revoke` takes whichever certificates the `owner` has by then, so it must not be repeated.
fn advice(id: &str, owner: Option<&str>, when: &str) -> String {
    match owner {
        Some(host) => format!(
            "When {when}, finish with `stillpoint token revoke {id}`. Another `host revoke` would \
             also shut out any new key of {host}"
        ),
        None => format!("Repeat this when {when}"),
    }
}

fn unfinished_by(unheard: &BTreeSet<String>, sick: &BTreeSet<String>, advice: &str) -> Problem {
    let lacks = [
        (unheard, "not confirmed that, and may still take it"),
        (sick, "not stored that, and may take it after a reboot"),
    ];
    let lacks = lacks.iter().filter(|(hosts, _)| !hosts.is_empty());
    let lacks = lacks.map(|(hosts, lack)| format!("these hosts have {lack}: {}", names(hosts)));
    let lacks = Vec::from_iter(lacks).join("; and ");
    Problem::unreachable(format!("controllers refuse it now, but {lacks}. {advice}"))
}

fn names(hosts: &BTreeSet<String>) -> String {
    let mut named = Vec::from_iter(hosts.iter().take(MAX_NAMED).map(String::as_str)).join(", ");
    if let more @ 1.. = hosts.len().saturating_sub(MAX_NAMED) {
        named += &format!(" and {more} more");
    }
    named
}
