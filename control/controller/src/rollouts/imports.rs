//! A host gives its domains just before its turn, so that the choice counts them among its guests,
//! and a canary is also the first to be converted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use stillpoint_api::Blocker;
use stillpoint_protocol::spawn;
use stillpoint_state::records::DrainId;
use stillpoint_state::rollouts::standing::Standing;

use super::choice::Question;
use crate::Controller;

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
}

impl Imports {
    /// Else the choice would turn from each host that has gained guests to one that has yet to.
    pub fn narrow(&mut self, question: &mut Question) {
        self.jobs.retain(|host, job| question.waiting.contains(host) || !has_ended(job));
        self.were_all = self.jobs.len() >= question.vacancies;
        question.waiting.retain(|host| !self.were_all || self.jobs.contains_key(host));
    }

    /// Leaves in `chosen` the hosts that have no domains. Returns why others keep theirs.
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
