//! What a controller keeps of the hosts beside its keys, for a ledger that is lost while the hosts
//! that carry it are down, and for a start without the ledger.

use std::sync::Arc;
use std::time::Duration;

use stillpoint_api::Result;
use stillpoint_protocol::record::{Entry, Version};
use stillpoint_state::guests::graves;
use stillpoint_state::hosts::intent::Intent;
use stillpoint_state::hosts::retirees;
use stillpoint_state::key::Key;
use stillpoint_state::store::Edit;
use stillpoint_state::view::{HostEntry, View};
use tokio::time::Instant;

use crate::Controller;
use crate::routing::roll_call::RollCall;

/// How soon it learns of what another controller has written.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Each reboot rewrites the file. In a larger fleet the other names rest on their six carriers.
pub const MAX_HOLDERS: usize = 1024;

pub const MAX_FORMER_CONTROLLERS: usize = 4;

/// This copy may be years old when it is needed. A retired host's entry stands still, but one in
/// service moves on. So of that only the retirements are kept, unstamped: any true entry then
/// replaces this one, and is not merged with it.
pub fn worth_keeping(view: &View, host: &HostEntry) -> Entry {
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
        let (mut seen, mut has_dug, mut roll_call) = (None, false, RollCall::new());
        let mut mended = None;
        loop {
            let is_another = |view: &View| Some(view.incarnation) != seen;
            self.store.wait_for(Key::Stage, Instant::now() + LOOK_EVERY, is_another).await;
            roll_call.tend(&self);
            if self.store.check_loaded().is_err() {
                continue;
            }
            self.note_known_hosts();
            let forgotten = {
                let view = self.store.view();
                seen = Some(view.incarnation);
                self.known_hosts.lock().forgotten_by(&view)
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
