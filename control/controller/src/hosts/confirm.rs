//! No answer calls a host safe to reboot on the ledger's word alone, for that may have gone back.
//! The host is asked whether it still obeys its cordon, and has nothing.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use stillpoint_api::{Blocker, Cordoned, Drain, Host, Page, Result};
use stillpoint_protocol::spawn;
use stillpoint_state::records::Stamp;
use stillpoint_state::view::View;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout_at};

use super::audit::CALL_BUDGET;
use super::safety::{has_last_copy, leftover};
use crate::Controller;

/// How long an answer waits for hosts. What they say later serves the next one.
const PATIENCE: Duration = Duration::from_secs(1);
const MAX_CALLS: usize = 256;

pub const UNCONFIRMED: &str =
    "it has not confirmed to this controller that it is empty and cordoned";

/// Answers share a host's word. A lapse in hearing from the ledger ends that, and so does reading the
/// host's intent anew, since only then can the ledger have gone back unnoticed. A word that is
/// merely older than this is renewed, if the [`Budget`] allows.
const SHARED_FOR: Duration = Duration::from_millis(500);
const SHARED_PER_CORDONED_HOST: Duration = Duration::from_millis(10);

/// To hosts that have been asked before, by all controllers together.
const REPEATS_A_SECOND: u32 = 500;

/// Keeps those who poll from flooding the fleet with calls. It has the time up to which it is spent.
#[derive(Default)]
pub struct Budget(parking_lot::Mutex<Option<Instant>>);

impl Budget {
    /// Allows one call `every` so long, and a `burst` after a rest.
    fn take(&self, every: Duration, burst: u32) -> bool {
        let (mut spent, now) = (self.0.lock(), Instant::now());
        let next = spent.map_or(now, |spent| spent.max(now)) + every;
        let has_room = next <= now + every * burst;
        if has_room {
            *spent = Some(next);
        }
        has_room
    }
}

/// It is locked while the host is asked.
pub type LastWord = Arc<Mutex<Asking>>;

#[derive(Default)]
pub struct Asking {
    /// The stamp of the intent under which the host was last asked.
    intent: Option<Stamp>,
    /// What it said, if it has nothing.
    word: Option<Word>,
}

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
        let is_needed = |view: &View| view.host_is(name, |host| has_last_copy(view, host));
        if is_needed(&self.store.view()) {
            self.suspect(name);
            return false;
        }
        let last = self.with_presence(name, |presence| presence.last_word.clone());
        let Ok(mut last) = timeout_at(deadline, last.lock_owned()).await else { return false };
        {
            let view = self.store.view();
            let word =
                last.word.filter(|it| self.stands(&view, name, *it) && bears_out(&view, name, *it));
            let cordoned = view.tally.cordoned as u32;
            let lifetime = SHARED_FOR + SHARED_PER_CORDONED_HOST * cordoned;
            let intent = view.hosts.get(name).map(|host| host.intent.stamp);
            let every = Duration::from_secs(view.members.len().max(1) as u64) / REPEATS_A_SECOND;
            if word.is_some_and(|word| word.answered.elapsed() < lifetime)
                || Instant::now() >= deadline
                || last.intent == intent
                    && !self.confirmations.take(every, cordoned + REPEATS_A_SECOND)
            {
                return word.is_some();
            }
            last.intent = intent;
        }
        let (this, host) = (self.shared(), name.to_owned());
        let call = spawn(async move {
            last.word = this.ask_for_word(&host).await;
            last.word.is_some_and(|word| bears_out(&this.store.view(), &host, word))
        });
        matches!(timeout_at(deadline, call).await, Ok(Ok(true)))
    }

    async fn ask_for_word(&self, name: &str) -> Option<Word> {
        let (peer, asked) = (self.store.view().hosts.get(name)?.peer()?, Instant::now());
        let host = self.host_client(&peer, CALL_BUDGET);
        let found = host.inventory(false, Vec::new(), None).await.ok()?;
        if self.store.view().hosts.get(name).is_none_or(|host| leftover(host, &found).is_some()) {
            self.suspect(name);
            return None;
        }
        let cordon = found.stored_cordon.or(found.unstored_cordon);
        let (boot, digest) = (found.boot, found.record.own);
        Some(Word { asked, answered: Instant::now(), boot, digest, cordon })
    }

    /// Whether the ledger cannot have gone back unnoticed since the host spoke.
    fn stands(&self, view: &View, name: &str, word: Word) -> bool {
        view.host_is(name, |host| word.asked.elapsed() < host.age_of_intent())
            && self.store.has_been_current_since(word.asked)
    }
}

/// The host must have the ledger's intent, or one of those since it was found empty.
fn bears_out(view: &View, name: &str, word: Word) -> bool {
    view.host_is(name, |host| {
        let is_known = |stamp: Stamp| {
            host.status.emptied.is_some_and(|emptied| emptied.intent <= stamp)
                && host.intent.ancestors.contains(&stamp)
        };
        let is_told = word.digest == view.carried.own(name).label.digest;
        host.boot() == Some(word.boot) && (is_told || word.cordon.is_some_and(is_known))
    })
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
