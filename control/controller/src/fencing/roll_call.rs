//! Calls every host once in each era, so that a restart or a recovery need ask only the guest's own hosts.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use stillpoint_api::Result;
use stillpoint_handoff::{Era, Incarnation};
use stillpoint_ledger::Revision;
use stillpoint_protocol::{Inventory, Peer};
use stillpoint_state::fencing::roll_call::{RollCall, Sightings, confirm_losses};
use stillpoint_state::hosts::heartbeat_interval;
use stillpoint_state::key::Key;
use stillpoint_state::view::View;
use tokio::time::{Instant, sleep};

use crate::Controller;

const SUBJECT: &str = "roll call";
const HOSTS_AT_ONCE: usize = 64;
const CALL_BUDGET: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_secs(1);
/// In heartbeats, for guests that are new on their hosts.
const LOOK_EVERY: u32 = 3;
/// Keeps the record small. With more, a restart asks every host.
const MAX_ABSENT: usize = 2048;

impl Controller {
    pub(super) fn must_call_the_roll(&self, view: &View) -> bool {
        let is_open = view.absent_in(self.store.era(view)).is_none_or(|absent| !absent.is_empty());
        (is_open || view.doubted_losses().next().is_some())
            && view.is_upgraded()
            && !view.is_gathering()
            && view.gathering.has_hosts
            && self.inherits(view, SUBJECT)
    }

    pub(crate) async fn call_the_roll(&self) {
        let (era, mut absent) = {
            let view = self.store.view();
            let era = self.store.era(&view);
            let all = || view.hosts.keys().cloned().collect();
            (era, view.absent_in(era).cloned().unwrap_or_else(all))
        };
        let is_on = |view: &View| self.store.era(view) == era && self.must_call_the_roll(view);
        let mut next_look = Instant::now();
        while is_on(&self.store.view()) {
            let call = async |name: String| (!self.is_present(&name, era).await).then_some(name);
            let calls = stream::iter(absent).map(call).buffered(HOSTS_AT_ONCE);
            absent = calls.collect::<Vec<_>>().await.into_iter().flatten().collect();
            let _ = self.note_roll_call(era, &absent).await;
            if self.store.view().doubted_losses().next().is_some() {
                let _ = self.store.transact_in_batches(confirm_losses).await;
            }
            if !absent.is_empty() && next_look <= Instant::now() {
                let _ = self.sight_guests(era).await;
                next_look = Instant::now() + heartbeat_interval(&self.store.view()) * LOOK_EVERY;
            }
            sleep(PAUSE).await;
        }
    }

    /// Calls the hosts that have got a guest since the last time.
    async fn sight_guests(&self, era: Era) -> Result<()> {
        self.store.sync().await?;
        let (old, up_to, hosts) = {
            let view = self.store.view();
            let Some(old) = view.sightings_in(era).cloned() else { return Ok(()) };
            (old, view.revision, Vec::from_iter(view.hosts.keys().cloned()))
        };
        let look = async |name: String| {
            let from = old.on(&name);
            Some((self.has_its_guests(&name, from, up_to, era).await?, (name, from)))
        };
        let looks = stream::iter(hosts).map(look).buffered(HOSTS_AT_ONCE);
        let looks = Vec::from_iter(looks.collect::<Vec<_>>().await.into_iter().flatten());
        if !looks.iter().any(|(has_them, _)| *has_them) {
            return Ok(());
        }
        let behind = looks.into_iter().filter(|(has_them, _)| !has_them).map(|it| it.1).collect();
        let sightings = Sightings { up_to, behind };
        let noted = self.store.transact(|edit| {
            if let Some(absent) = edit.view.absent_in(era).cloned()
                && edit.era() == era
                && sightings.behind.len() <= MAX_ABSENT
            {
                edit.put(Key::RollCall, &RollCall { era, absent, sightings: sightings.clone() });
            }
            Ok(())
        });
        noted.await
    }

    /// Of those whose records were written between these revisions. None if there are none.
    async fn has_its_guests(
        &self,
        name: &str,
        from: Revision,
        to: Revision,
        era: Era,
    ) -> Option<bool> {
        tokio::task::coop::consume_budget().await;
        let peer = {
            let view = self.store.view();
            if view.placed_between(name, from, to).is_empty() {
                return None;
            }
            view.hosts.get(name).filter(|host| host.is_usable()).and_then(|host| host.peer())
        };
        let Some(peer) = peer else { return Some(false) };
        let found = self.take_inventory(name, &peer, None).await;
        let view = self.store.view();
        Some(found.is_some_and(|found| {
            let sighted = found.copies.iter().filter(|copy| view.is_sighting(copy, era));
            let sighted = BTreeSet::from_iter(sighted.map(|copy| copy.guest.id));
            view.placed_between(name, from, to).iter().all(|id| sighted.contains(id))
        }))
    }

    /// None unless the recorded run of its daemon answers.
    async fn take_inventory(
        &self,
        name: &str,
        peer: &Peer,
        auditor: Option<Incarnation>,
    ) -> Option<Inventory> {
        let found = self.host_client(peer, CALL_BUDGET).inventory(false, Vec::new(), auditor).await;
        let view = self.store.view();
        if !self.keeps_host(&view, name) {
            self.network.hang_up(peer);
        }
        found.ok().filter(|found| view.host_is(name, |host| host.boot() == Some(found.boot)))
    }

    /// Whether the host has just the guests that the ledger says, and will start none on an order
    /// that the ledger has forgotten.
    async fn is_present(&self, name: &str, era: Era) -> bool {
        let (peer, revision) = {
            let view = self.store.view();
            let Some(host) = view.hosts.get(name) else { return false };
            if host.intent.retired || host.is_off(era) {
                // Its guests must not be taken to have lived in this era.
                return host.guests.is_empty();
            }
            (host.peer().filter(|_| host.is_usable()), view.revision)
        };
        let Some(peer) = peer else { return false };
        let found = self.take_inventory(name, &peer, Some(era.incarnation)).await;
        found.is_some_and(|found| self.store.view().accounts_for(name, &found.copies, revision))
    }

    async fn note_roll_call(&self, era: Era, absent: &BTreeSet<String>) -> Result<()> {
        let noted = self.store.transact(|edit| {
            let known = edit.view.absent_in(era);
            let absent = known.map_or_else(|| absent.clone(), |known| known & absent);
            if edit.era() == era && known != Some(&absent) && absent.len() <= MAX_ABSENT {
                let sightings = edit.view.sightings_in(era).cloned().unwrap_or_default();
                edit.put(Key::RollCall, &RollCall { era, absent, sightings });
            }
            Ok(())
        });
        noted.await
    }
}
