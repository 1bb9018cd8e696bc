//! A host gives its domains just before its turn, so that the choice counts them among its guests,
//! and a canary is also the first to be converted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use stillpoint_api::Blocker;
use stillpoint_protocol::spawn;
use stillpoint_state::records::DrainId;
use stillpoint_state::rollouts::standing::Standing;
use tokio::time::Instant;

use super::choice::Question;
use crate::Controller;

/// For so long, a check that a host has passed lets it begin to give its domains.
const GOOD_FOR: Duration = Duration::from_secs(60);

/// How many domains the host had, or why it keeps some.
type Job = Shared<BoxFuture<'static, Result<usize, Vec<Blocker>>>>;

/// The hosts that are giving their domains, or have just done so. Losing it costs only time.
#[derive(Default)]
pub struct Imports {
    jobs: BTreeMap<String, Job>,
    /// Those of them that have been found able to.
    giving: Arc<Mutex<BTreeSet<String>>>,
    /// The last choice was among those alone.
    were_all: bool,
    /// When each host passed a check that was asked only for its domains' sake.
    vetted: BTreeMap<String, Instant>,
    /// Those of the last choice that are to get such a check.
    unvetted: BTreeSet<String>,
}

impl Imports {
    /// Else the choice would turn from each host that has gained guests to one that has yet to.
    pub fn narrow(&mut self, question: &mut Question) {
        self.jobs.retain(|host, job| question.waiting.contains(host) || !has_ended(job));
        self.were_all = self.jobs.len() >= question.vacancies;
        question.waiting.retain(|host| !self.were_all || self.jobs.contains_key(host));
    }

    pub fn note_check(&mut self, host: &str, has_passed: bool) {
        self.vetted.retain(|name, at| name != host && at.elapsed() < GOOD_FOR);
        self.vetted.extend(has_passed.then(|| (host.into(), Instant::now())));
    }

    /// Whether its next turn only asks its check. A host that is cordoned can take no domain.
    pub fn is_unvetted(&self, host: &str) -> bool {
        self.unvetted.contains(host)
    }

    /// Leaves in `chosen` the hosts that have no domains, or are unvetted. Returns why others keep theirs.
    pub fn sift(
        &mut self,
        controller: &Controller,
        id: DrainId,
        chosen: &mut Vec<String>,
        vacancies: usize,
    ) -> BTreeMap<String, Vec<Blocker>> {
        let (mut refused, mut clear) = (BTreeMap::new(), Vec::new());
        let terms = controller.store.view().drains.get(&id).and_then(|it| it.import.clone());
        let Some(terms) = terms else { return refused };
        let checks = Standing::of(&controller.store.view(), id).is_some_and(|it| it.terms.checks);
        let is_vetted = |host: &String| {
            self.jobs.contains_key(host)
                || self.vetted.get(host).is_some_and(|at| at.elapsed() < GOOD_FOR)
        };
        self.unvetted = chosen.iter().filter(|it| checks && !is_vetted(it)).cloned().collect();
        clear.extend(self.unvetted.iter().cloned());
        let start = |host: &String| -> Job {
            let (this, host, terms) = (controller.shared(), host.clone(), terms.clone());
            let giving = self.giving.clone();
            let job = spawn(async move {
                let goes_on = || {
                    giving.lock().insert(host.clone());
                    Standing::of(&this.store.view(), id).is_some_and(|it| it.is_open())
                };
                let outcome = this.import_all_of(&host, &terms, goes_on).await;
                giving.lock().remove(&host);
                outcome
            });
            job.map(|ended| ended.unwrap_or(Err(Vec::new()))).boxed().shared()
        };
        self.jobs.retain(|host, job| match job.clone().now_or_never() {
            None => true,
            Some(Err(blockers)) => {
                refused.insert(host.clone(), blockers);
                false
            }
            Some(Ok(0)) if chosen.contains(host) => {
                clear.push(host.clone());
                false
            }
            Some(Ok(0)) => !self.were_all,
            // The choice has not known of them.
            Some(Ok(_)) => {
                *job = start(host);
                true
            }
        });
        for host in chosen.iter().filter(|it| !clear.contains(it) && !refused.contains_key(*it)) {
            if self.jobs.len() + clear.len() < vacancies {
                self.jobs.entry(host.clone()).or_insert_with(|| start(host));
            }
        }
        chosen.retain(|host| clear.contains(host));
        refused
    }

    /// An earlier refusal stands until then.
    pub fn are_under_way_on(&self, host: &str) -> bool {
        self.giving.lock().contains(host)
    }
}

fn has_ended(job: &Job) -> bool {
    job.clone().now_or_never().is_some()
}
