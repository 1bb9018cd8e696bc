//! Keeps the ledger's list of open cuts true, whatever it forgets and whichever controller dies. A host
//! takes no guest while a switch may still act on a cut.

use std::collections::BTreeMap;
use std::time::Duration;

use stillpoint_api::{Problem, Result};
use stillpoint_handoff::Era;
use stillpoint_handoff::fence::Ending;
use stillpoint_state::fencing::budget::Cuts;
use stillpoint_state::fencing::record::{self, FenceRecord};
use stillpoint_state::view::{HostEntry, View};
use tokio::time::Instant;

use super::warrant::SEND_WITHIN;
use crate::Controller;
use crate::switches::FencePolicy;

const ANNOUNCING: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct OpenCuts {
    /// This controller's, with when each ends once its agent has.
    own: BTreeMap<String, Option<Instant>>,
    /// Numbers them, so that late news of one's end does not end the next.
    begun: u64,
    /// Other controllers', by host and boot.
    witnessed: BTreeMap<(String, u64), Witnessed>,
}

struct Witnessed {
    /// 0.5.0 gives none, and does not tell of the end.
    number: Option<u64>,
    /// The last that had it.
    era: Era,
    lapses: Instant,
}

impl OpenCuts {
    fn is_open(&self, host: &str) -> bool {
        self.own.get(host).is_some_and(|end| end.is_none_or(|end| Instant::now() < end))
    }

    /// Returns the cut's number.
    pub fn begin(&mut self, host: &str) -> Result<u64> {
        if self.is_open(host) {
            return Err(Problem::unsent(match self.own[host] {
                None => format!("the power of {host} is being cut already"),
                Some(_) => format!("the last cut of {host} has failed, and has yet to lapse"),
            }));
        }
        self.own.insert(host.into(), None);
        self.begun += 1;
        Ok(self.begun)
    }

    pub fn end_after(&mut self, host: &str, lapse: Duration) {
        self.own.insert(host.into(), Some(Instant::now() + lapse));
    }
}

/// From its record until the switch can no longer act on it.
fn longest_cut(policy: FencePolicy) -> Duration {
    SEND_WITHIN + policy.timeout + policy.lapse
}

impl Controller {
    /// The others restate the cut if the ledger forgets it, since this controller may be dead by then.
    pub(super) async fn announce_cut(&self, name: &str, number: u64, era: Era) -> Result<()> {
        let (host, by) = (name.to_owned(), self.boot);
        let answers = self.ask_controllers(ANNOUNCING, |to| {
            Box::pin(to.witness_cut(host.clone(), by, era, Some(number)))
        });
        match answers.await.iter().any(|(_, answer)| matches!(answer, Ok(false))) {
            true => Err(Problem::unsent("the ledger has just had an election or a restart")),
            false => Ok(()),
        }
    }

    pub(crate) fn remember_cut(
        &self,
        host: String,
        by: u64,
        era: Era,
        number: Option<u64>,
    ) -> bool {
        let policy = self.config.switches.as_ref().map(|it| it.policy()).unwrap_or_default();
        let cut = Witnessed { number, era, lapses: Instant::now() + longest_cut(policy) };
        self.fencing.cuts.lock().witnessed.insert((host, by), cut);
        self.store.era(&self.store.view()) == era
    }

    pub(crate) fn forget_cut(&self, host: String, by: u64, up_to: u64) {
        let (all, cut) = (&mut self.fencing.cuts.lock().witnessed, (host, by));
        if all.get(&cut).and_then(|it| it.number).is_some_and(|number| number <= up_to) {
            all.remove(&cut);
        }
    }

    /// A controller that has missed the end of this one's cut may have restated it.
    pub(super) fn deny_ended_cut(&self, host: &HostEntry) {
        if host.fence.as_ref().is_some_and(|it| it.fence.open_cuts().contains(&self.boot)) {
            self.fencing.cuts.lock().own.entry(host.name.clone()).or_insert(Some(Instant::now()));
        }
    }

    /// Such a cut ends as an abandoned one does. Returns whether this era has them all.
    async fn restate_witnessed_cuts(&self, era: Era) -> bool {
        let forgotten = {
            let all = &mut self.fencing.cuts.lock().witnessed;
            all.retain(|_, cut| Instant::now() < cut.lapses);
            Vec::from_iter(all.iter().filter(|(_, it)| it.era != era).map(|(cut, _)| cut.clone()))
        };
        for cut @ (host, by) in &forgotten {
            let restated = self.store.transact(|edit| {
                record::amend(edit, host, |it| it.fence.restate_cut(*by, true));
                Ok(edit.view.is_upgraded() && edit.era() == era)
            });
            if !matches!(restated.await, Ok(true)) {
                return false;
            }
            self.fencing.cuts.lock().witnessed.entry(cut.clone()).and_modify(|it| it.era = era);
        }
        true
    }

    async fn restate_own_cut(&self, name: &str) -> Result<()> {
        let restated = self.store.transact(|edit| {
            let is_open = self.fencing.cuts.lock().is_open(name);
            record::amend(edit, name, |it| it.fence.restate_cut(self.boot, is_open));
            Ok(is_open)
        });
        let was_open = restated.await?;
        let up_to = {
            let cuts = &mut *self.fencing.cuts.lock();
            if was_open || cuts.is_open(name) || cuts.own.remove(name).is_none() {
                return Ok(());
            }
            cuts.begun
        };
        let (host, by) = (name.to_owned(), self.boot);
        self.ask_controllers(ANNOUNCING, |to| Box::pin(to.cut_has_ended(host.clone(), by, up_to)))
            .await;
        Ok(())
    }

    /// Makes the ledger say of this controller's cuts what is true, whatever it has forgotten.
    pub(super) async fn restate_cuts(&self) {
        let era = self.store.era(&self.store.view());
        let mut is_whole = self.restate_witnessed_cuts(era).await;
        let hosts = Vec::from_iter(self.fencing.cuts.lock().own.keys().cloned());
        for name in &hosts {
            is_whole &= self.restate_own_cut(name).await.is_ok();
        }
        let is_due =
            |view: &View| view.is_upgraded() && !view.power.cuts.are_restated_by(self.boot, era);
        if is_whole && self.config.switches.is_some() && is_due(&self.store.view()) {
            let noted = self.store.transact(|edit| {
                if edit.era() == era {
                    Cuts::note_restated(edit, self.boot);
                }
                Ok(())
            });
            let _ = noted.await;
        }
    }

    /// Refuses to give the host a guest while an "off" may be on its way there. After the ledger may
    /// have lost a write, that holds for every host until each controller has restated its cuts.
    pub(crate) fn check_keeps_its_power(&self, view: &View, host: &str) -> Result<()> {
        let may_cut = self.config.switches.as_ref().is_some_and(|it| it.policy().may_cut);
        let (era, mut members) = (self.store.era(view), view.members.values());
        let is_in_doubt = may_cut
            && view.is_upgraded()
            && members.any(|it| it.has_switches && !view.power.cuts.are_restated_by(it.boot, era));
        let doubt = || Problem::unsent(format!("a controller may be cutting the power of {host}"));
        let fence = FenceRecord::of(view, host).fence;
        fence.keeps_its_power(!is_in_doubt).then_some(()).ok_or_else(doubt)
    }

    /// No agent outlives its timeout, even if its controller is dead or frozen.
    pub(super) async fn end_abandoned_cuts(&self, name: &str, policy: FencePolicy) -> Result<()> {
        let ended = self.store.transact(|edit| {
            let fence = edit.view.hosts.get(name).and_then(|host| host.fence.as_ref());
            if let Some(old) = fence.filter(|it| it.written.elapsed() >= longest_cut(policy)) {
                record::amend(edit, name, |record| {
                    let cuts = old.fence.open_cuts().iter();
                    cuts.for_each(|by| record.fence.end_cut(by, Ending::Lapsed))
                });
            }
            Ok(())
        });
        ended.await
    }
}
