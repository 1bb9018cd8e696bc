//! Calls every host once in each era, so that a restart need ask only the guest's own hosts.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use stillpoint_api::Result;
use stillpoint_handoff::Era;
use stillpoint_state::fencing::roll_call::RollCall;
use stillpoint_state::key::Key;
use stillpoint_state::view::View;
use tokio::time::sleep;

use crate::Controller;

const SUBJECT: &str = "roll call";
const HOSTS_AT_ONCE: usize = 64;
const CALL_BUDGET: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_secs(1);
/// Keeps the record small. With more, a restart asks every host.
const MAX_ABSENT: usize = 2048;

impl Controller {
    pub(super) fn must_call_the_roll(&self, view: &View) -> bool {
        (self.config.switches.is_some() || view.rules.wants_restarts())
            && view.is_upgraded()
            && !view.is_gathering()
            && view.gathering.has_hosts
            && view.absent_in(self.store.era(view)).is_none_or(|absent| !absent.is_empty())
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
        while is_on(&self.store.view()) {
            let call = async |name: String| (!self.is_present(&name, era).await).then_some(name);
            let calls = stream::iter(absent).map(call).buffered(HOSTS_AT_ONCE);
            absent = calls.collect::<Vec<_>>().await.into_iter().flatten().collect();
            let _ = self.note_roll_call(era, &absent).await;
            sleep(PAUSE).await;
        }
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
        let host = self.host_client(&peer, CALL_BUDGET);
        let found = host.inventory(false, Vec::new(), Some(era.incarnation)).await;
        let view = self.store.view();
        if !self.keeps_host(&view, name) {
            self.network.hang_up(&peer);
        }
        found.is_ok_and(|found| {
            view.host_is(name, |host| host.boot() == Some(found.boot))
                && view.accounts_for(name, &found.copies, revision)
        })
    }

    async fn note_roll_call(&self, era: Era, absent: &BTreeSet<String>) -> Result<()> {
        let noted = self.store.transact(|edit| {
            let known = edit.view.absent_in(era);
            let absent = known.map_or_else(|| absent.clone(), |known| known & absent);
            if edit.era() == era && known != Some(&absent) && absent.len() <= MAX_ABSENT {
                edit.put(Key::RollCall, &RollCall { era, absent });
            }
            Ok(())
        });
        noted.await
    }
}
