//! Cuts a host's power when that is due or ordered, and finds out whether that has worked.

use std::time::Duration;

use stillpoint_api::{HostState, Problem, Result};
use stillpoint_state::alarm::Alarm;
use stillpoint_state::fencing::record::{self, FenceRecord, PARTITION};
use stillpoint_state::key::Key;
use stillpoint_state::records::HostRecord;
use stillpoint_state::store::Edit;
use tokio::time::{Instant, sleep};
use tracing::warn;

use super::broken;
use super::guards::{ANSWERS, Knocks};
use super::warrant::Asker;
use crate::Controller;
use crate::hosts::uncalled::without_note;
use crate::switches::Warrant;

const LOOK_EVERY: Duration = Duration::from_secs(1);
const LOOK_AT_FILE_EVERY: Duration = Duration::from_millis(100);
const FIRST_PAUSE: Duration = Duration::from_secs(5);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

/// What ends an agent.
#[derive(Debug, PartialEq)]
enum Wrong {
    MachineStirs,
    FileChanged,
}

impl Controller {
    /// Cuts a silent host when that is due, and ends the cuts that dead controllers have left.
    pub(crate) async fn tend_cuts(&self, name: &str, alarm: &Alarm) {
        let Some(switches) = self.config.switches.as_deref() else { return };
        let (mut pause, mut due, mut knocked_at) = (FIRST_PAUSE, Instant::now(), None);
        loop {
            let policy = switches.policy();
            let (silent_since, is_being_cut, stays_spared) = {
                let view = self.store.view();
                let Some(host) = view.hosts.get(name).filter(|_| self.keeps_host(&view, name))
                else {
                    return;
                };
                // Its turn's end wakes this again.
                let is_candidate = host.state() == HostState::Silent
                    && !host.is_expected_down()
                    && switches.switch_of(name).is_some();
                let record = host.record.as_ref().filter(|_| is_candidate);
                let stays_spared = FenceRecord::of(&view, name).lasting_reason().is_some()
                    || view.looks_partitioned(host);
                (record.map(|record| record.written), host.is_being_cut(), stays_spared)
            };
            match silent_since {
                _ if is_being_cut => _ = self.end_abandoned_cuts(name, policy).await,
                None => return,
                Some(_) if stays_spared => {
                    if !policy.may_cut || self.note_spared(name, None).await.is_ok() {
                        return;
                    }
                }
                // At once, and even if cuts are allowed only later, since it may not answer for long.
                Some(since) if knocked_at.replace(since) != Some(since) => {
                    if let Ok(Knocks::Answered) = self.knock_at(name).await {
                        self.note_life(name, ANSWERS).await;
                    }
                    continue;
                }
                Some(_) if !policy.may_cut => return,
                Some(since) if since.elapsed() >= policy.cut_after && due <= Instant::now() => {
                    let mut outcome = self.check_may_cut_now(name);
                    if outcome.is_ok() {
                        outcome =
                            self.cut(name, Asker::Nobody).await.map(drop).map_err(|it| it.detail);
                        (due, pause) = (Instant::now() + pause, LONGEST_PAUSE.min(pause * 2));
                    }
                    if let Err(reason) = outcome {
                        let _ = self.note_spared(name, Some(reason)).await;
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

    /// With no `reason`, it is spared until it is back.
    async fn note_spared(&self, name: &str, reason: Option<String>) -> Result<()> {
        let noted = self.store.transact(|edit| {
            let (view, host) = (edit.view, self.host_named(edit.view, name)?);
            let reason = self.check_may_cut(view, host).err().or(reason.clone());
            let Some(reason) = reason.filter(|_| host.state() == HostState::Silent) else {
                return Ok(None);
            };
            let spared = Some(format!("its power is not cut: {reason}"));
            Ok(record::amend(edit, name, |record| {
                // The others may be back sooner.
                if view.looks_partitioned(host) {
                    record.spare_until_back(PARTITION);
                }
                (std::mem::replace(&mut record.spared, spared) != record.spared).then_some(reason)
            }))
        });
        if let Some(reason) = noted.await? {
            warn!(host = name, reason, "the silent host's power is not cut");
        }
        Ok(())
    }

    /// Returns once the host is fenced. False if it has needed no cut.
    pub(super) async fn cut(&self, name: &str, asker: Asker) -> Result<bool> {
        let Some(warrant) = self.decide_cut(name, asker).await? else { return Ok(false) };
        warn!(host = name, is_asked = warrant.is_ordered(), "cutting the host's power");
        let lapse = warrant.switch.policy().lapse;
        // An agent takes seconds to log in. Ending it meanwhile keeps the command from the switch.
        let sent = tokio::select! {
            biased;
            sent = warrant.switch.cut(&warrant) => Ok(sent),
            cause = self.until_cut_is_wrong(name, &warrant) => Err(cause),
        };
        if sent != Ok(Ok(())) {
            self.fencing.cuts.lock().end_after(name, lapse);
        }
        match sent {
            Ok(Ok(())) => {}
            Ok(Err(trouble)) => {
                self.note_trouble(name, Some(&trouble)).await?;
                return Err(broken(name, &trouble));
            }
            Err(cause) => {
                warn!(host = name, ?cause, "the cut is called off");
                return Err(match cause {
                    Wrong::MachineStirs => Problem::unsent(self.note_life(name, ANSWERS).await),
                    Wrong::FileChanged => Problem::unreachable(
                        "the fence file has changed and the agent was ended, but it may have sent \
                         \"off\" before",
                    ),
                });
            }
        }
        let confirmed = self.confirm_cut(name, asker).await;
        // An agent may report success before the switch has acted.
        let lapse = if confirmed.is_ok() { Duration::ZERO } else { lapse };
        self.fencing.cuts.lock().end_after(name, lapse);
        self.restate_cuts().await;
        confirmed.map(|()| true)
    }

    async fn until_cut_is_wrong(&self, name: &str, warrant: &Warrant) -> Wrong {
        let changed = async {
            while warrant.switch.is_current().await {
                sleep(LOOK_AT_FILE_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            () = self.until_it_stirs(name), if !warrant.is_ordered() => Wrong::MachineStirs,
            () = changed => Wrong::FileChanged,
        }
    }

    async fn confirm_cut(&self, name: &str, asker: Asker) -> Result<()> {
        /// A late heartbeat may list the host as up again, and void an answer.
        const TRIES: usize = 3;
        let request = match asker {
            Asker::Operator(request) => Some(request.id),
            Asker::Nobody => None,
        };
        let silence = |edit: &mut Edit| {
            let host = self.host_named(edit.view, name)?;
            if let Some(old) = host.record.as_ref().filter(|_| host.is_heard() && request.is_some())
            {
                let record = HostRecord { silent: true, ..without_note(old) };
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
}
