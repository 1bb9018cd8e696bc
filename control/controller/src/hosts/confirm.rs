//! No answer calls a host safe to reboot on the ledger's word alone, for that may have gone back.
//! The host is asked whether it still obeys its cordon, and has nothing.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use stillpoint_api::{Blocker, Cordoned, Drain, Host, Page, Result};
use stillpoint_protocol::spawn;
use stillpoint_state::records::Stamp;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout_at};

use super::audit::CALL_BUDGET;
use super::safety::leftover;
use crate::Controller;

/// How long an answer waits for hosts. What they say later serves the next one.
const PATIENCE: Duration = Duration::from_secs(1);
const MAX_CALLS: usize = 256;

pub const UNCONFIRMED: &str =
    "it has not confirmed to this controller that it is empty and cordoned";

/// Answers share a host's word for this long, so that those who poll cost a fleet at most 500 calls
/// a second. A lapse in hearing from the ledger ends that, and so does reading the host's intent anew,
/// since only then can the ledger have gone back unnoticed.
const SHARED_FOR: Duration = Duration::from_millis(500);
const SHARED_PER_CORDONED_HOST: Duration = Duration::from_millis(2);

/// What a host that has nothing said last. It is locked while the host is asked.
pub type LastWord = Arc<Mutex<Option<Word>>>;

#[derive(Clone, Copy)]
pub struct Word {
    asked: Instant,
    answered: Instant,
    boot: u64,
    /// Of its own entry.
    digest: u64,
    cordon: Option<Stamp>,
}

/// An answer that may call hosts safe to reboot.
pub trait Claims {
    fn safe_hosts(&self) -> Vec<String>;

    fn take_back(&mut self, doubted: &BTreeSet<String>);
}

impl Controller {
    pub(crate) async fn confirmed<T: Claims>(
        &self,
        answer: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let mut answer = answer.await?;
        let deadline = Instant::now() + PATIENCE;
        let doubt = async |name: String| (!self.confirm(&name, deadline).await).then_some(name);
        let doubts = stream::iter(answer.safe_hosts()).map(doubt).buffer_unordered(MAX_CALLS);
        let doubted = BTreeSet::from_iter(doubts.collect::<Vec<_>>().await.into_iter().flatten());
        if !doubted.is_empty() {
            answer.take_back(&doubted);
        }
        Ok(answer)
    }

    /// Whether the host bears out the ledger.
    pub(crate) async fn confirms(&self, name: &str) -> bool {
        self.confirm(name, Instant::now() + PATIENCE).await
    }

    async fn confirm(&self, name: &str, deadline: Instant) -> bool {
        let last = self.with_presence(name, |presence| presence.last_word.clone());
        let Ok(mut last) = timeout_at(deadline, last.lock_owned()).await else { return false };
        if last.is_some_and(|word| self.is_recent(name, word) && self.bears_out(name, word)) {
            return true;
        } else if Instant::now() >= deadline {
            return false;
        }
        let (this, host) = (self.shared(), name.to_owned());
        let call = spawn(async move {
            *last = this.ask_for_word(&host).await;
            last.is_some_and(|word| this.bears_out(&host, word))
        });
        matches!(timeout_at(deadline, call).await, Ok(Ok(true)))
    }

    async fn ask_for_word(&self, name: &str) -> Option<Word> {
        let (peer, asked) = (self.store.view().hosts.get(name)?.peer()?, Instant::now());
        let host = self.host_client(&peer, CALL_BUDGET);
        let found = host.inventory(false, Vec::new(), None).await.ok()?;
        if leftover(&found).is_some() {
            self.suspect(name);
            return None;
        }
        let cordon = found.stored_cordon.or(found.unstored_cordon);
        let (boot, digest) = (found.boot, found.record.own);
        Some(Word { asked, answered: Instant::now(), boot, digest, cordon })
    }

    fn is_recent(&self, name: &str, word: Word) -> bool {
        let cordoned = self.store.view().tally.cordoned as u32;
        let is_of_this_intent =
            self.store.view().host_is(name, |host| word.asked.elapsed() < host.age_of_intent());
        word.answered.elapsed() < SHARED_FOR + SHARED_PER_CORDONED_HOST * cordoned
            && is_of_this_intent
            && self.store.has_been_current_since(word.asked)
    }

    /// The host must have the ledger's intent, or one of those since it was found empty.
    fn bears_out(&self, name: &str, word: Word) -> bool {
        let view = self.store.view();
        view.host_is(name, |host| {
            let is_known = |stamp: Stamp| {
                host.status.emptied.is_some_and(|emptied| emptied.intent <= stamp)
                    && host.intent.ancestors.contains(&stamp)
            };
            let is_told = word.digest == view.carried.own(name).label.digest;
            host.boot() == Some(word.boot) && (is_told || word.cordon.is_some_and(is_known))
        })
    }
}

pub fn blocker(host: &str) -> Blocker {
    Blocker { guest: String::new(), host: host.into(), reason: UNCONFIRMED.into() }
}

impl Claims for Host {
    fn safe_hosts(&self) -> Vec<String> {
        Vec::from_iter(self.safe_to_reboot.then(|| self.name.clone()))
    }

    fn take_back(&mut self, doubted: &BTreeSet<String>) {
        self.safe_to_reboot &= !doubted.contains(&self.name);
    }
}

impl Claims for Cordoned {
    fn safe_hosts(&self) -> Vec<String> {
        self.host.safe_hosts()
    }

    fn take_back(&mut self, doubted: &BTreeSet<String>) {
        self.host.take_back(doubted);
    }
}

impl Claims for Drain {
    fn safe_hosts(&self) -> Vec<String> {
        self.hosts.iter().filter(|it| it.safe_to_reboot).map(|it| it.name.clone()).collect()
    }

    fn take_back(&mut self, doubted: &BTreeSet<String>) {
        self.hosts.iter_mut().for_each(|it| it.safe_to_reboot &= !doubted.contains(&it.name));
        self.blockers.extend(
            self.hosts.iter().filter(|it| doubted.contains(&it.name)).map(|it| blocker(&it.name)),
        );
    }
}

impl<T: Claims> Claims for Page<T> {
    fn safe_hosts(&self) -> Vec<String> {
        BTreeSet::from_iter(self.items.iter().flat_map(T::safe_hosts)).into_iter().collect()
    }

    fn take_back(&mut self, doubted: &BTreeSet<String>) {
        self.items.iter_mut().for_each(|item| item.take_back(doubted));
    }
}
