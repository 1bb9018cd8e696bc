//! Asks a silent host's switch, and records that the host is off. This harms nobody, so it has no guard.

use std::time::Duration;

use futures_util::future::OptionFuture;
use stillpoint_api::Result;
use stillpoint_handoff::fence::Status;
use stillpoint_protocol::MachineUuid;
use stillpoint_state::alarm::Alarm;
use stillpoint_state::fencing::record::{self, FenceRecord, Question};
use stillpoint_state::store::Edit;
use tokio::time::Instant;
use tracing::warn;

use super::broken;
use crate::Controller;
use crate::hosts::repair;
use crate::switches::Switch;

const FIRST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(10);
/// For a host that is empty, or behind a partition.
const LONGEST_IDLE_PAUSE: Duration = Duration::from_secs(30);

pub(super) const LIE: &str = "it has said \"off\" while the host answered";
/// This says nothing about the switch, and ends with the host's first heartbeat.
const NO_RECORD: &str = "the ledger has lost the UUID of the host's machine";

enum Need {
    Question { is_urgent: bool },
    Burial,
}

impl Controller {
    pub(crate) async fn watch_power(&self, name: &str, alarm: &Alarm) {
        let (mut pause, mut due) = (FIRST_PAUSE, Instant::now());
        while let Some(need) = self.need_of_power(name) {
            let is_urgent = match need {
                Need::Burial if self.bury_fenced(name).await.is_ok() => return,
                Need::Burial => {
                    alarm.sleep(FIRST_PAUSE).await;
                    continue;
                }
                Need::Question { is_urgent } => is_urgent,
            };
            if due <= Instant::now() {
                if !self.is_only_rebooting(name) {
                    let turn = (!is_urgent).then(|| self.fencing.idle_questions.acquire());
                    let _turn = OptionFuture::from(turn).await;
                    let _ = self.ask_switch(name, None).await;
                }
                due = Instant::now() + pause;
                pause = (pause * 2).min(if is_urgent { LONGEST_PAUSE } else { LONGEST_IDLE_PAUSE });
            } else {
                alarm.sleep_until(due).await;
            }
        }
    }

    fn need_of_power(&self, name: &str) -> Option<Need> {
        let view = self.store.view();
        let host = view.hosts.get(name).filter(|host| !host.is_up() && !host.intent.retired)?;
        self.keeps_host(&view, name).then(|| match host.is_off(self.store.era(&view)) {
            true => Need::Burial,
            false => {
                let is_awaited = host.is_fenced() || !host.is_vacant();
                Need::Question { is_urgent: is_awaited && !view.looks_partitioned(host) }
            }
        })
    }

    /// A rollout reboots every host, and nothing waits for their switches.
    fn is_only_rebooting(&self, name: &str) -> bool {
        let view = self.store.view();
        view.host_is(name, |host| host.handed_out.is_some() && host.is_at_rest())
            && view.is_known_in(name, self.store.era(&view))
    }

    /// Returns whether the host is fenced now. An operator's `request` is noted with that.
    pub(super) async fn ask_switch(&self, name: &str, request: Option<u64>) -> Result<bool> {
        let _turn = self.fencing.questions.acquire().await;
        let question = self.question_about(name).await?;
        let found = match self.switch_of(name) {
            Ok(switch) => self.read_switch(&*switch, name).await,
            Err(none) => {
                self.note_answer(name, question, false, None).await?;
                return self.forget_switch(name).await.and(Err(none));
            }
        };
        let has_lied = FenceRecord::of(&self.store.view(), name).has_lied;
        let found = if has_lied { found.and(Err(LIE.into())) } else { found };
        let is_fenced = self.note_answer(name, question, found == Ok(true), request).await?;
        self.note_trouble(name, self.trouble_of_file().or(found.clone().err()).as_ref()).await?;
        found.map(|_| is_fenced).map_err(|trouble| broken(name, &trouble))
    }

    pub(super) async fn question_about(&self, name: &str) -> Result<Question> {
        self.store.sync().await?;
        let view = self.store.view();
        view.check_upgraded("fencing")?;
        Ok(Question::about(&view, name, self.store.era(&view)))
    }

    /// That of the host's machine, if it tells this one from all others.
    pub(super) fn uuid_of(&self, name: &str) -> Result<MachineUuid, String> {
        let view = self.store.view();
        let record = view.hosts.get(name).and_then(|host| host.record.as_ref()).ok_or(NO_RECORD)?;
        if let Some(twin) = view.power.twin_of(name) {
            return Err(format!("{twin} gives the same machine UUID, so that proves nothing"));
        }
        let none = "the host gives no machine UUID; see `machine-uuid` in its settings";
        Ok(record.facts.machine.uuid.ok_or(none)?)
    }

    /// Whether the switch says "off", if it is this machine's.
    pub(super) async fn read_switch(
        &self,
        switch: &dyn Switch,
        name: &str,
    ) -> Result<bool, String> {
        let own = self.uuid_of(name)?;
        let (found, is_off) = tokio::join!(biased; switch.identify(), switch.is_off());
        match found?.as_slice() {
            found if found.contains(&own) => is_off,
            [other, ..] => Err(format!("it belongs to the machine {other}, and the host is {own}")),
            [] => Err("it gives no machine UUID".into()),
        }
    }

    /// Returns whether the host is fenced now.
    pub(super) async fn note_answer(
        &self,
        name: &str,
        question: Question,
        is_off: bool,
        request: Option<u64>,
    ) -> Result<bool> {
        let noted = self.store.transact(|edit| {
            edit.view.check_upgraded("fencing")?;
            let (host, era) = (self.host_named(edit.view, name)?, edit.era());
            let was_off = host.is_off(era);
            // A host that is listed as up may have rebooted and taken a guest, with no write.
            let counts = !host.is_heard() && question.is_current(edit, name);
            Ok(record::amend(edit, name, |record| {
                if is_off && counts {
                    record.fence.answer(question.fence, Status::Off, era);
                    record.serve(request);
                    record.note_off();
                } else if counts && host.is_fenced() && !was_off {
                    record.fence.doubt();
                }
                (was_off, record.fence.is_off(era))
            }))
        });
        let (was_off, is_off) = noted.await?;
        if is_off && !was_off {
            warn!(host = name, "the host is fenced");
        }
        Ok(is_off)
    }

    pub(super) async fn note_trouble(&self, name: &str, trouble: Option<&String>) -> Result<()> {
        if trouble.is_some_and(|it| it == NO_RECORD) {
            return Ok(());
        }
        let noted = self.store.transact(|edit| {
            Ok(record::amend(edit, name, |record| {
                std::mem::replace(&mut record.trouble, trouble.cloned()).as_ref() != trouble
            }))
        });
        match (noted.await?, trouble) {
            (true, Some(trouble)) => warn!(host = name, trouble, "the power switch is broken"),
            (true, None) => tracing::info!(host = name, "the power switch works again"),
            (false, _) => {}
        }
        Ok(())
    }

    /// Calls the guests of a host that is off lost.
    pub(super) async fn bury_fenced(&self, name: &str) -> Result<()> {
        self.caught_up().await?;
        let bury = |edit: &mut Edit| {
            if edit.view.host_is(name, |host| host.is_off(edit.era())) {
                repair::bury(edit, name);
            }
        };
        self.store.transact_in_batches(bury).await?;
        let (is_awaited, incarnation) = {
            let view = self.store.view();
            let has_record = view.host_is(name, |it| it.record.is_some() && it.is_fenced());
            (view.awaits(name) && has_record, view.incarnation)
        };
        // It cannot answer a ledger that has restarted, and has no guest left to tell of.
        if is_awaited && !self.lacks_named_guests().await {
            self.excuse_host(name, &format!("fenced in {incarnation}")).await?;
        }
        Ok(())
    }
}
