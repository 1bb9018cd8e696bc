//! Cuts a host's power. The ledger knows of the cut before the switch does, and keeps guests off the
//! host until the switch can no longer act on it.

use std::collections::btree_map::Entry;
use std::time::Duration;

use stillpoint_api::{HostState, Problem, Result};
use stillpoint_handoff::Era;
use stillpoint_handoff::fence::{Ending, Grounds};
use stillpoint_state::alarm::Alarm;
use stillpoint_state::fencing::budget::Cuts;
use stillpoint_state::fencing::record::{self, FenceRecord, Question};
use stillpoint_state::key::Key;
use stillpoint_state::records::HostRecord;
use stillpoint_state::store::Edit;
use stillpoint_state::view::View;
use tokio::time::Instant;
use tracing::warn;

use super::ask::LIE;
use super::broken;
use crate::Controller;
use crate::switches::{FencePolicy, Switches};

const LOOK_EVERY: Duration = Duration::from_secs(1);
const FIRST_PAUSE: Duration = Duration::from_secs(5);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

/// A controller that is held up for longer, after it has gathered its grounds, sends no `off`.
const SEND_WITHIN: Duration = Duration::from_secs(5);

const ANNOUNCING: Duration = Duration::from_secs(1);

/// From its record until the switch can no longer act on it.
fn longest_cut(policy: FencePolicy) -> Duration {
    SEND_WITHIN + policy.timeout + policy.lapse
}

/// Who wants a host's power cut.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Asker {
    Nobody,
    /// With the hash of the request. No guard or budget overrules an operator.
    Operator(u64),
}

impl Controller {
    /// Cuts a silent host when that is due, and ends the cuts that dead controllers have left.
    pub(crate) async fn tend_cuts(&self, name: &str, alarm: &Alarm) {
        let Some(switches) = self.config.switches.as_deref() else { return };
        let (mut pause, mut due) = (FIRST_PAUSE, Instant::now());
        loop {
            let policy = switches.policy();
            let (silent_for, is_being_cut, is_partitioned) = {
                let view = self.store.view();
                let Some(host) = view.hosts.get(name).filter(|_| self.keeps_host(&view, name))
                else {
                    return;
                };
                let is_candidate = policy.may_cut
                    && switches.has_switch(name)
                    && host.state() == HostState::Silent
                    && !FenceRecord::of(&view, name).is_partitioned;
                // Its turn's end wakes this again.
                let record =
                    host.record.as_ref().filter(|_| is_candidate && !host.is_expected_down());
                let silent_for = record.map(|record| record.written.elapsed());
                (silent_for, host.is_being_cut(), view.looks_partitioned(host))
            };
            match silent_for {
                _ if is_being_cut => _ = self.end_abandoned_cuts(name, policy).await,
                None => return,
                Some(_) if is_partitioned => _ = self.note_spared(name, None).await,
                Some(time) if time >= policy.cut_after && due <= Instant::now() => {
                    let has_called = self.check_may_cut_now(name).is_ok();
                    if let Err(reason) = self.cut_unasked(switches, name).await {
                        let _ = self.note_spared(name, Some(reason)).await;
                    }
                    if has_called {
                        (due, pause) = (Instant::now() + pause, LONGEST_PAUSE.min(pause * 2));
                    }
                }
                Some(_) => {}
            }
            alarm.sleep(LOOK_EVERY).await;
        }
    }

    fn check_may_cut_now(&self, name: &str) -> Result<(), String> {
        let view = self.store.view();
        self.check_may_cut(&view, self.host_named(&view, name).map_err(|it| it.detail)?)
    }

    /// Or says why not.
    async fn cut_unasked(&self, switches: &dyn Switches, name: &str) -> Result<(), String> {
        self.check_may_cut_now(name)?;
        let question = self.question_about(name).await.map_err(|it| it.detail)?;
        // Only a machine that the cheap check does not find is worth the whole fleet's knocks.
        let search = async {
            self.check_answers_nobody(name).await?;
            self.check_reaches_nobody(name).await
        };
        let (read, search) = tokio::join!(biased; self.read_switch(switches, name), search);
        if read.map_err(|_| "its switch is broken")? {
            return Ok(());
        }
        search?;
        // Last, since a switch may take half a minute, in which the machine may come back.
        let (near, heard) =
            tokio::join!(biased; self.check_answers_nobody(name), self.check_is_unheard(name));
        near.and(heard)?;
        self.cut(switches, name, question, Asker::Nobody).await.map_err(|it| it.detail)
    }

    /// With no `reason`, it is spared as part of a partition.
    async fn note_spared(&self, name: &str, reason: Option<String>) -> Result<()> {
        let noted = self.store.transact(|edit| {
            let (view, host) = (edit.view, self.host_named(edit.view, name)?);
            let reason = self.check_may_cut(view, host).err().or(reason.clone());
            let Some(reason) = reason.filter(|_| host.state() == HostState::Silent) else {
                return Ok(None);
            };
            let spared = Some(format!("its power is not cut: {reason}"));
            Ok(record::amend(edit, name, |record| {
                record.is_partitioned |= view.looks_partitioned(host);
                (std::mem::replace(&mut record.spared, spared) != record.spared).then_some(reason)
            }))
        });
        if let Some(reason) = noted.await? {
            warn!(host = name, reason, "the silent host's power is not cut");
        }
        Ok(())
    }

    /// Returns once the host is fenced. The switch was found to be its machine's after the `question`.
    pub(super) async fn cut(
        &self,
        switches: &dyn Switches,
        name: &str,
        question: Question,
        asker: Asker,
    ) -> Result<()> {
        let (policy, began) = (switches.policy(), Instant::now());
        match self.fencing.cuts.lock().entry(name.into()) {
            Entry::Occupied(open) if open.get().is_none() => {
                return Err(Problem::unsent(format!("the power of {name} is being cut already")));
            }
            Entry::Occupied(_) => {
                let detail = format!("the last cut of {name} has failed, and has yet to lapse");
                return Err(Problem::unsent(detail));
            }
            Entry::Vacant(free) => free.insert(None),
        };
        let begin = |edit: &mut Edit| self.begin_cut(edit, name, question, asker, policy);
        let begun = async { self.announce_cut(name, self.store.transact(begin).await?).await };
        let begun = begun.await.and_then(|()| {
            let late = || Problem::unsent("the controller was held up");
            (began.elapsed() < SEND_WITHIN).then_some(()).ok_or_else(late)
        });
        if let Err(unsent) = begun {
            // If it was recorded all the same, it is restated as ended.
            self.fencing.cuts.lock().insert(name.into(), Some(Instant::now()));
            return Err(unsent);
        }
        warn!(host = name, is_asked = asker != Asker::Nobody, "cutting the host's power");
        // An agent takes seconds to log in. Ending it meanwhile keeps the command from the switch.
        let sent = tokio::select! {
            biased;
            sent = switches.cut(name) => Some(sent),
            () = self.until_it_stirs(name), if asker == Asker::Nobody => None,
        };
        if sent != Some(Ok(())) {
            self.fencing.cuts.lock().insert(name.into(), Some(Instant::now() + policy.lapse));
            let Some(Err(trouble)) = sent else {
                warn!(host = name, "the machine is back, so the cut is called off");
                return Err(Problem::unsent(format!("{name} has returned")));
            };
            self.note_trouble(name, Some(&trouble)).await?;
            return Err(broken(name, &trouble));
        }
        let confirmed = self.confirm_cut(name, asker).await;
        // An agent may report success before the switch has acted.
        let lapse = if confirmed.is_ok() { Duration::ZERO } else { policy.lapse };
        self.fencing.cuts.lock().insert(name.into(), Some(Instant::now() + lapse));
        self.restate_cuts().await;
        confirmed
    }

    fn begin_cut(
        &self,
        edit: &mut Edit,
        name: &str,
        question: Question,
        asker: Asker,
        policy: FencePolicy,
    ) -> Result<Era> {
        let (view, era) = (edit.view, edit.era());
        view.check_upgraded("fencing")?;
        let host = self.host_named(view, name)?;
        if FenceRecord::of(view, name).has_lied {
            return Err(broken(name, LIE));
        }
        let mut guard = Ok(());
        if asker == Asker::Nobody {
            edit.require(Key::Intent(name.into()));
            guard = self.check_may_cut(view, host);
            guard = guard.and_then(|()| policy.budget.spend(edit, host, self.wall_ms()));
        }
        let grounds = Grounds { is_allowed: policy.may_cut, is_guarded: guard.is_err() };
        let has_begun = question.is_current(edit, name)
            && record::amend(edit, name, |record| {
                // This very cut may have been restated already.
                record.fence.restate_cut(self.boot, false);
                record.spared = None;
                record.fence.begin_cut(self.boot, question.fence, grounds, era)
            });
        let changed = || format!("{name} has just returned or fallen silent");
        has_begun.then_some(era).ok_or_else(|| Problem::unsent(guard.err().unwrap_or_else(changed)))
    }

    /// The others restate the cut if the ledger forgets it, since this controller may be dead by then.
    async fn announce_cut(&self, name: &str, era: Era) -> Result<()> {
        let (host, by) = (name.to_owned(), self.boot);
        let answers =
            self.ask_controllers(ANNOUNCING, |to| Box::pin(to.witness_cut(host.clone(), by, era)));
        match answers.await.iter().any(|(_, answer)| matches!(answer, Ok(false))) {
            true => Err(Problem::unsent("the ledger has just had an election or a restart")),
            false => Ok(()),
        }
    }

    pub(crate) fn remember_cut(&self, host: String, by: u64, era: Era) -> bool {
        let policy = self.config.switches.as_ref().map(|it| it.policy()).unwrap_or_default();
        self.fencing
            .witnessed
            .lock()
            .insert((host, by), (era, Instant::now() + longest_cut(policy)));
        self.store.era(&self.store.view()) == era
    }

    /// Such a cut ends as an abandoned one does. Returns whether this era has them all.
    async fn restate_witnessed_cuts(&self, era: Era) -> bool {
        let forgotten = {
            let all = &mut *self.fencing.witnessed.lock();
            all.retain(|_, (_, lapses)| Instant::now() < *lapses);
            Vec::from_iter(all.iter().filter(|(_, it)| it.0 != era).map(|(cut, _)| cut.clone()))
        };
        for cut @ (host, by) in &forgotten {
            let restated = self.store.transact(|edit| {
                record::amend(edit, host, |it| it.fence.restate_cut(*by, true));
                Ok(edit.view.is_upgraded() && edit.era() == era)
            });
            if !matches!(restated.await, Ok(true)) {
                return false;
            }
            self.fencing.witnessed.lock().entry(cut.clone()).and_modify(|it| it.0 = era);
        }
        true
    }

    async fn confirm_cut(&self, name: &str, asker: Asker) -> Result<()> {
        /// A late heartbeat may list the host as up again, and void an answer.
        const TRIES: usize = 3;
        let request = match asker {
            Asker::Operator(request) => Some(request),
            Asker::Nobody => None,
        };
        let silence = |edit: &mut Edit| {
            let host = self.host_named(edit.view, name)?;
            if let Some(old) = host.record.as_ref().filter(|it| !it.silent && request.is_some()) {
                let record = HostRecord { silent: true, ..old.record.clone() };
                edit.put(Key::Host(name.into()), &record);
            }
            Ok(())
        };
        for _ in 0..TRIES {
            self.store.transact(silence).await?;
            if self.ask_switch(name, request).await? {
                return Ok(());
            }
        }
        let trouble = "it took the command \"off\", but the host is not known to be off".to_owned();
        self.note_trouble(name, Some(&trouble)).await?;
        Err(broken(name, &trouble))
    }

    /// Makes the ledger say of this controller's cuts what is true, whatever it has forgotten.
    pub(super) async fn restate_cuts(&self) {
        let era = self.store.era(&self.store.view());
        let mut is_whole = self.restate_witnessed_cuts(era).await;
        let hosts = Vec::from_iter(self.fencing.cuts.lock().keys().cloned());
        for name in &hosts {
            let is_open = || {
                let lapses = self.fencing.cuts.lock().get(name).copied();
                lapses.is_some_and(|at| at.is_none_or(|at| Instant::now() < at))
            };
            let restated = self.store.transact(|edit| {
                let is_open = is_open();
                record::amend(edit, name, |it| it.fence.restate_cut(self.boot, is_open));
                Ok(is_open)
            });
            let restated = restated.await;
            is_whole &= restated.is_ok();
            if matches!(restated, Ok(false)) && !is_open() {
                self.fencing.cuts.lock().remove(name);
            }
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
        match is_in_doubt || view.host_is(host, |host| host.is_being_cut()) {
            true => {
                Err(Problem::unsent(format!("a controller may be cutting the power of {host}")))
            }
            false => Ok(()),
        }
    }

    /// No agent outlives its timeout, even if its controller is dead or frozen.
    async fn end_abandoned_cuts(&self, name: &str, policy: FencePolicy) -> Result<()> {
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
