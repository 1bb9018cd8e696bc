//! After a site's power cut, any host may have any lost guest. Each is then asked once which guests it
//! knows of, and a restart asks only those that know of its own.
//!
//! No host can get a guest before its record or the ledger's era changes. So an answer holds for all
//! guests whose records are older than its question. See `journal/restarts-after-a-blackout.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use stillpoint_api::{Code, Problem, Result};
use stillpoint_handoff::{Era, GuestId};
use stillpoint_ledger::Revision;
use stillpoint_protocol::Acquaintances;
use stillpoint_state::records::Life;
use stillpoint_state::view::View;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use super::snapshots::HOSTS_AT_ONCE;
use super::survey::ASK_BUDGET;
use crate::Controller;

/// In a fleet this small, a guest's neighbours are a good part of all hosts.
pub const FEW_HOSTS: usize = 16;

/// While more are silent, no restart tries them for itself.
const MOST_SILENT: usize = 64;

const ASK_SILENT_EVERY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Book(Mutex<Option<Answers>>);

struct Answers {
    era: Era,
    /// When all hosts were last asked, and how many there were.
    asked: Option<(Revision, usize)>,
    ended: Instant,
    /// How long the last calls took. The hosts then get as long a rest.
    took: Duration,
    /// When each host was last asked and has answered.
    heard: BTreeMap<String, Revision>,
    /// Those that the last calls did not reach.
    silent: BTreeSet<String>,
    /// Those that are off, of release 0.5.1, or cannot read their disks.
    unable: BTreeSet<String>,
    knowers: BTreeMap<GuestId, BTreeSet<String>>,
}

impl Answers {
    fn new(era: Era) -> Self {
        let (asked, took, heard, silent, unable, knowers) = Default::default();
        Self { era, asked, ended: Instant::now(), took, heard, silent, unable, knowers }
    }

    fn note(&mut self, view: &View, host: String, asked: Revision, known: Acquaintances) {
        let named = known.names.iter().flat_map(|name| view.guests_named(name));
        let guests = known.ids.iter().filter_map(|id| view.guests.get(id)).chain(named);
        for guest in guests.filter(|it| it.life == Life::Lost || it.revision > asked) {
            self.knowers.entry(guest.facts.id).or_default().insert(host.clone());
        }
        self.heard.insert(host, asked);
    }

    fn suspects(&self, guest: GuestId, since: Revision) -> Result<BTreeSet<String>> {
        let is_unheard = |host: &&String| self.heard.get(*host).is_none_or(|asked| *asked < since);
        let silent = Vec::from_iter(self.silent.iter().filter(is_unheard).take(MOST_SILENT + 1));
        if silent.len() > MOST_SILENT {
            return Err(Problem::unsent(format!(
                "it may be on a host that does not answer: {}, or one of over {MOST_SILENT} others",
                silent[0]
            )));
        }
        let knowers = self.knowers.get(&guest).into_iter().flatten();
        Ok(knowers.chain(silent).chain(self.unable.iter().filter(is_unheard)).cloned().collect())
    }
}

impl Controller {
    /// The hosts that have not denied all knowledge of the guest, whose record has stood in this `era`
    /// `since` that revision.
    pub(super) async fn who_may_know(
        &self,
        guest: GuestId,
        (era, since): (Era, Revision),
    ) -> Result<BTreeSet<String>> {
        let mut book = self.acquaintances.0.lock().await;
        book.take_if(|answers| answers.era != era);
        let answers = book.get_or_insert_with(|| Answers::new(era));
        let count = self.store.view().hosts.len();
        if answers.asked.is_none_or(|(asked, hosts)| asked < since || hosts != count) {
            sleep_until(answers.ended + answers.took).await;
            let all = Vec::from_iter(self.store.view().hosts.keys().cloned());
            // A caller may give up halfway.
            (answers.asked, answers.unable) = Default::default();
            let count = all.len();
            answers.asked = Some((self.ask_for_acquaintances(answers, all).await?, count));
        } else if answers.ended.elapsed() > ASK_SILENT_EVERY.max(answers.took) {
            let silent = Vec::from_iter(answers.silent.iter().cloned());
            self.ask_for_acquaintances(answers, silent).await?;
        }
        answers.suspects(guest, since)
    }

    /// Returns the revision before the first call.
    async fn ask_for_acquaintances(
        &self,
        answers: &mut Answers,
        hosts: Vec<String>,
    ) -> Result<Revision> {
        let (era, began) = (answers.era, Instant::now());
        let revision = {
            let view = self.store.view();
            let changed = || Problem::unsent("the ledger has just changed");
            (self.store.era(&view) == era).then_some(view.revision).ok_or_else(changed)?
        };
        let ask = |name: String| async move {
            let answer = self.acquaintances_of(&name, era).await;
            (name, answer)
        };
        let mut calls = stream::iter(hosts).map(ask).buffer_unordered(HOSTS_AT_ONCE);
        while let Some((host, answer)) = calls.next().await {
            answers.silent.remove(&host);
            match answer {
                Ok(known) => answers.note(&self.store.view(), host, revision, known),
                Err(problem) if problem.code == Code::Unreachable => {
                    _ = answers.silent.insert(host)
                }
                Err(_) => _ = answers.unable.insert(host),
            }
        }
        (answers.ended, answers.took) = (Instant::now(), began.elapsed());
        Ok(revision)
    }

    async fn acquaintances_of(&self, name: &str, era: Era) -> Result<Acquaintances> {
        tokio::task::consume_budget().await;
        let (peer, keeper) = {
            let view = self.store.view();
            if view.host_is(name, |host| host.intent.retired || host.is_off(era)) {
                return Err(Problem::invalid("it is off"));
            }
            let peer = view.hosts.get(name).filter(|host| host.is_up()).and_then(|it| it.peer());
            (
                peer.ok_or_else(|| Problem::unsent("it is silent"))?,
                view.keeper(name).map(String::from),
            )
        };
        let deadline = Instant::now() + ASK_BUDGET;
        self.router
            .ask_one_of_many((&peer, keeper), deadline, |it| Box::pin(it.acquaintances()))
            .await
    }
}
