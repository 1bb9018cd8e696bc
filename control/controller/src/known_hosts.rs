//! What a controller keeps of the hosts beside its keys, for a ledger that is lost while the hosts
//! that carry it are down, and for a start without the ledger.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stillpoint_api::Result;
use stillpoint_protocol::record::{Entry, Version};
use stillpoint_protocol::spawn;
use stillpoint_state::carried::Subject;
use stillpoint_state::guests::graves;
use stillpoint_state::hosts::intent::Intent;
use stillpoint_state::hosts::retirees;
use stillpoint_state::key::Key;
use stillpoint_state::store::Edit;
use stillpoint_state::view::{HostEntry, View};
use tokio::time::Instant;

use crate::Controller;

/// How soon it learns of what another controller has written.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Each reboot rewrites the file. In a larger fleet the other names rest on their six carriers.
const MAX_HOLDERS: usize = 1024;

const MAX_FORMER_CONTROLLERS: usize = 4;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct KnownHosts {
    /// So an empty ledger is a lost one, and not a new cluster's.
    pub has_had_any: bool,
    /// The ledger has had the newest format, so a lost or restored one gets that again at once.
    pub was_upgraded: bool,
    /// For each host that was ever retired, what [`worth_keeping`] gives.
    retirements: BTreeMap<String, Entry>,
    /// Which machine has each name.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub holders: BTreeMap<String, Entry>,
    /// Where the hosts in service were, unless there are more than [`MAX_HOLDERS`].
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) addresses: BTreeMap<String, String>,
    /// The controllers that the ledger has listed, the latest first.
    pub(crate) controllers: Vec<String>,
    #[serde(skip)]
    has_unstored_retirements: bool,
    /// The ledger has been seen to have them all, since it was last read.
    #[serde(skip)]
    are_retirements_restored: bool,
}

impl KnownHosts {
    pub(crate) fn is_retired(&self, host: &str) -> bool {
        self.rank_of(host) % 2 == 1
    }

    pub(crate) fn rank_of(&self, host: &str) -> u64 {
        self.retirements.get(host).map_or(0, |entry| entry.version.rank)
    }

    /// Like the next four, it returns whether anything was news. None grows with the fleet.
    fn learn(&mut self, view: &View) -> bool {
        let is_first = !self.has_had_any && view.has_heard_a_host();
        self.has_had_any |= is_first;
        let has_retirements = std::mem::take(&mut self.has_unstored_retirements);
        is_first
            | has_retirements
            | self.learn_addresses(view)
            | self.learn_controllers(view)
            | self.learn_holders(view)
    }

    pub(crate) fn learn_retirements<'a>(
        &mut self,
        view: &View,
        hosts: impl IntoIterator<Item = &'a HostEntry>,
    ) -> bool {
        let mut is_news = false;
        for host in hosts.into_iter().filter(|host| host.intent.retired || host.intent.lives > 0) {
            let (known, now) = (self.retirements.get(&host.name), worth_keeping(view, host));
            if known.is_none_or(|known| known.version <= now.version && known.value != now.value) {
                self.retirements.insert(host.name.clone(), now);
                is_news = true;
            }
        }
        self.has_unstored_retirements |= is_news;
        is_news
    }

    fn learn_controllers(&mut self, view: &View) -> bool {
        let is_news = view.members.keys().any(|address| !self.controllers.contains(address));
        if is_news {
            self.controllers.retain(|address| !view.members.contains_key(address));
            self.controllers.truncate(MAX_FORMER_CONTROLLERS);
            self.controllers.splice(..0, view.members.keys().cloned());
        }
        is_news
    }

    fn learn_addresses(&mut self, view: &View) -> bool {
        let in_service = view.hosts.values().filter(|host| !host.intent.retired);
        let found = in_service.filter_map(|host| Some((host.name.clone(), host.peer()?.address)));
        let mut addresses = BTreeMap::from_iter(found.take(MAX_HOLDERS + 1));
        if addresses.len() > MAX_HOLDERS {
            addresses.clear();
        }
        std::mem::replace(&mut self.addresses, addresses) != self.addresses
    }

    fn learn_holders(&mut self, view: &View) -> bool {
        let mut is_news = false;
        for name in view.hosts.keys().take(MAX_HOLDERS) {
            let Some(now) = view.carried.get(&Subject::Holder(name.clone())) else { continue };
            if self.holders.get(name).is_none_or(|known| known.version < now.entry.version) {
                self.holders.insert(name.clone(), now.entry.clone());
                is_news = true;
            }
        }
        while self.holders.len() > MAX_HOLDERS {
            self.holders.pop_last();
        }
        is_news
    }

    pub fn forgotten_by(&self, view: &View) -> Vec<Entry> {
        let is_forgotten = |(name, entry): &(&String, &Entry)| {
            view.carried.own(name).label.version.rank < entry.version.rank
        };
        self.retirements.iter().filter(is_forgotten).map(|(_, entry)| entry.clone()).collect()
    }
}

/// This copy may be years old when it is needed. A retired host's entry stands still, but one in
/// service moves on. So of that only the retirements are kept, unstamped: any true entry then
/// replaces this one, and is not merged with it.
fn worth_keeping(view: &View, host: &HostEntry) -> Entry {
    let now = &view.carried.own(&host.name).entry;
    if host.intent.retired {
        return now.clone();
    }
    let intent = Intent {
        lives: host.intent.lives,
        retirees: host.intent.retirees.clone(),
        ..Intent::default()
    };
    let value = serde_json::to_string(&intent).expect("an intent has only string keys");
    let version = Version { stamp: 0, ..now.version };
    let (subject, ancestors, lineage) = (now.subject.clone(), Vec::new(), Default::default());
    Entry {
        subject,
        version,
        value,
        cordoned: false,
        link: None,
        ancestors,
        lineage,
        expires_at_s: None,
        guest: None,
    }
}

impl Controller {
    pub(crate) fn note_known_hosts(&self) {
        let view = self.store.view();
        let mut known = self.known_hosts.lock();
        if known.learn(&view) {
            self.config.on_known_hosts.iter().for_each(|observer| observer(&known));
        }
    }

    pub(crate) fn note_new_view(&self, view: &View) {
        let mut known = self.known_hosts.lock();
        known.learn_retirements(view, view.hosts.values());
        known.are_retirements_restored = false;
    }

    /// Comes before a machine gets a name that has no record, whose carriers may all be silent.
    pub(crate) async fn recall_holder(&self, name: &str) -> Result<()> {
        let has_record = self.store.view().host_is(name, |host| host.record.is_some());
        let kept = self.known_hosts.lock().holders.get(name).cloned();
        match kept.filter(|_| !has_record) {
            Some(entry) => self.restore_retirements(&[entry]).await,
            None => Ok(()),
        }
    }

    /// Keeps every retirement that this controller has seen, and gives a ledger those that it lacks.
    pub(crate) async fn remember_hosts(self: Arc<Self>) {
        spawn(self.clone().ask_known_hosts());
        let (mut seen, mut has_dug, mut mended) = (None, false, None);
        loop {
            let is_another = |view: &View| Some(view.incarnation) != seen;
            self.store.wait_for(Key::Stage, Instant::now() + LOOK_EVERY, is_another).await;
            if self.store.check_loaded().is_err() {
                continue;
            }
            self.note_known_hosts();
            let forgotten = {
                let view = self.store.view();
                seen = Some(view.incarnation);
                let mut known = self.known_hosts.lock();
                let forgotten = if known.are_retirements_restored {
                    Vec::new()
                } else {
                    known.forgotten_by(&view)
                };
                known.are_retirements_restored = forgotten.is_empty();
                forgotten
            };
            if !forgotten.is_empty() {
                // If this fails, the next look tries again.
                let _ = self.restore_retirements(&forgotten).await;
            }
            if mended != seen {
                let is_whole = self.store.view().has_all_answers();
                let is_done = self.make_up_for_old_controllers().await.is_ok() && is_whole;
                mended = seen.filter(|_| is_done);
            }
            if !has_dug && !self.store.view().is_gathering() {
                has_dug = self.store.transact_in_batches(graves::add_missing).await.is_ok();
            }
        }
    }

    /// Writes what a controller of 0.3.0 left out of a retirement and of a boot afresh.
    async fn make_up_for_old_controllers(&self) -> Result<()> {
        if self.store.view().with_unnoted_retirees().next().is_some() {
            let note = |edit: &mut Edit| retirees::note_earlier(edit, self.wall_ms());
            self.store.transact_in_batches(note).await?;
        }
        self.finish_replacements().await
    }
}
