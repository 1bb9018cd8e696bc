//! What a ledger that may have forgotten something knows, and does not know yet.
//!
//! Each incarnation first *gathers*: for a few seconds the hosts that are alive report, and changes
//! wait. From then on everything works, except for answers that say that something does not exist.
//! Those need an [`AllAnswered`], and name the hosts that they wait for. Both facts are in the
//! ledger, so every controller gives the same answers.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stillpoint_api::{Code, Doubts, Problem, Result};
use stillpoint_handoff::Incarnation;
use stillpoint_protocol::{CopyReport, Inventory, Role};
use stillpoint_store::Revision;
use tokio::time::{Instant, sleep};

use crate::Controller;
use crate::hosts::heartbeat_interval;
use crate::key::Key;
use crate::records::{GuestRecord, Life};
use crate::store::Edit;
use crate::view::{HostEntry, Stored, View};

/// Gathering ends by then, even if hosts are still trickling in.
const LONGEST: Duration = Duration::from_secs(60);

/// How long a call that changes something waits for gathering to end.
const PATIENCE: Duration = Duration::from_secs(6);

const MAX_NAMED: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// The ledger began empty and no host has answered, so there is nothing to gather.
    New,
    Gathering,
    Gathered,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StageRecord {
    incarnation: Incarnation,
    stage: Stage,
}

/// What one incarnation has settled about a host.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Account {
    pub incarnation: Incarnation,
    /// An administrator has said not to wait for it.
    pub excused: bool,
    /// It has answered, but with a guest's process or saved copy that the ledger cannot account for yet.
    pub is_unsure: bool,
    /// By this revision it had been seen with exactly the guests that the ledger gave it.
    pub agreed_at: Option<Revision>,
}

#[derive(Default)]
pub struct Recovery {
    /// None until this incarnation has recorded one, which counts as gathering.
    stage: Option<Stage>,
    /// The hosts that have joined, and have neither answered, nor been retired or excused.
    unanswered: BTreeSet<String>,
    /// Those that are only excused.
    excused: BTreeSet<String>,
    /// Not counting those that are known only from a retirement.
    has_hosts: bool,
    /// When this controller last saw a host answer for the first time, or learned of one.
    last_news: Option<Instant>,
}

/// Evidence that what the view lacks does not exist.
pub struct AllAnswered(());

impl AllAnswered {
    pub fn not_found(self, detail: impl Display) -> Problem {
        Problem::new(Code::NotFound, detail)
    }
}

impl View {
    pub fn is_gathering(&self) -> bool {
        matches!(self.recovery.stage, None | Some(Stage::Gathering))
            || self.record.horizon().is_behind
    }

    pub fn unanswered(&self) -> impl ExactSizeIterator<Item = &str> {
        self.recovery.unanswered.iter().map(String::as_str)
    }

    /// For lists. A ledger that no host has answered yet may know of some from a move.
    pub fn awaited(&self) -> impl Iterator<Item = &str> {
        let heard_of =
            (!self.recovery.has_hosts).then(|| self.hosts.values()).into_iter().flatten();
        self.unanswered().chain(heard_of.filter(|host| !host.mark.retired).map(|host| &*host.name))
    }

    pub fn awaits(&self, host: &str) -> bool {
        self.recovery.unanswered.contains(host)
    }

    /// An empty ledger that no host has reached cannot tell a new cluster from a lost one.
    pub fn has_all_answers(&self) -> bool {
        !self.is_gathering() && self.recovery.has_hosts && self.recovery.unanswered.is_empty()
    }

    /// Or else a retryable refusal, which begins with `doubt` and names the hosts.
    pub fn all_answered(&self, doubt: impl Display) -> Result<AllAnswered> {
        if self.has_all_answers() {
            return Ok(AllAnswered(()));
        }
        let mut hosts = self.unanswered().take(MAX_NAMED).collect::<Vec<_>>().join(", ");
        if let more @ 1.. = self.unanswered().len().saturating_sub(MAX_NAMED) {
            hosts += &format!(" and {more} more");
        }
        Err(Problem::unsent(match (hosts.is_empty(), self.is_gathering()) {
            (true, true) => format!("{doubt}: {}", behind()),
            (true, false) => format!("{doubt}: no host has reported to the ledger yet"),
            (false, _) => format!(
                "{doubt}: since it started, the ledger has not heard from {hosts}. \
                 Wait, or use `host excuse` or `host retire`"
            ),
        }))
    }

    /// Whether the guest may be called lost. Its record says only that its host lacks it. Unless it
    /// was seen there in this incarnation, it may have made a move that the ledger has forgotten.
    pub fn is_lost(&self, guest: &Stored<GuestRecord>) -> bool {
        let agreed_at = self.hosts.get(&guest.host).and_then(|host| host.account.agreed_at);
        let was_seen = agreed_at.is_some_and(|revision| guest.revision > revision)
            && guest.inferred_in != Some(self.incarnation);
        guest.life == Life::Lost
            && (was_seen || self.has_all_answers())
            && self.may_run_unreported(guest).is_none()
    }

    /// An excused host that may run the guest, of whose death there is no sign.
    fn may_run_unreported(&self, guest: &GuestRecord) -> Option<&String> {
        let excused = &self.recovery.excused;
        let other = excused.first().filter(|_| guest.host_unknown);
        excused.get(&guest.host).or(other).filter(|_| guest.is_unreported)
    }

    /// Whether a guest that has not been seen on its host may have gone to one that has not answered.
    pub fn may_have_moved(&self, guest: &GuestRecord) -> bool {
        let may_have_it = |host: &HostEntry| {
            let is_given_up = host.mark.retired && host.retiree_may_run(self, guest);
            !host.audited && host.name != guest.host && (host.account.excused || is_given_up)
        };
        self.unanswered().any(|host| host != guest.host)
            || !self.host_is(&guest.host, |it| it.audited) && self.hosts.values().any(may_have_it)
    }

    pub fn doubts_about(&self, guest: &Stored<GuestRecord>) -> Doubts {
        let can_tell = |host: &HostEntry| host.is_usable() && host.uncalled().is_none();
        let is_missing = guest.life == Life::Lost;
        Doubts {
            unconfirmed: match is_missing {
                true => !self.is_lost(guest),
                false => !self.host_is(&guest.host, can_tell),
            },
            // Its carriers cannot tell whether they were cut off before the ledger ended.
            maybe_deleted: guest.maybe_deleted || guest.is_unreported && self.is_lost(guest),
            host_unknown: is_missing && guest.host_unknown && guest.rescued.is_none(),
            rules_unknown: false,
        }
    }

    /// The answer to a call on a guest whose record says [`Life::Lost`].
    pub fn lost(&self, guest: &Stored<GuestRecord>) -> Problem {
        let (name, host) = (&guest.facts.name, &guest.host);
        if self.is_coming_back(guest) {
            return Problem::unsent(format!("{name} was saved in a move, and is being recovered"));
        }
        if let Some(host) = self.may_run_unreported(guest) {
            return Problem::unsent(format!(
                "{name} may run on {host}, which is silent. Wait, or use `host retire`"
            ));
        }
        match self.all_answered(format_args!("{name} is not on {host}, and may be elsewhere")) {
            Err(doubt) if !self.is_lost(guest) => doubt,
            _ => Problem::new(Code::Lost, format!("{name} is lost: its process on {host} is gone")),
        }
    }

    pub fn write_stage(&mut self, record: Option<StageRecord>, now: Instant) {
        self.recovery.stage =
            record.filter(|it| it.incarnation == self.incarnation).map(|it| it.stage);
        self.recovery.last_news = Some(now);
    }

    /// Follows a write about the host.
    pub fn index_recovery(&mut self, name: &str, now: Instant) {
        let (host, recovery) = (&self.hosts[name], &mut self.recovery);
        let has_joined = self.record.has_joined(name);
        let has_answered = host.audited && !host.account.is_unsure;
        let is_settled = has_answered || host.mark.retired || host.account.excused;
        let has_changed = match has_joined && !is_settled {
            true => recovery.unanswered.insert(name.to_owned()),
            false => recovery.unanswered.remove(name),
        };
        match host.account.excused && !host.audited && !host.mark.retired {
            true => recovery.excused.insert(name.to_owned()),
            false => recovery.excused.remove(name),
        };
        recovery.has_hosts |= host.record.is_some() || has_joined && !host.mark.retired;
        if has_changed || host.record.as_ref().is_some_and(|record| record.since == now) {
            recovery.last_news = Some(now);
        }
    }
}

pub fn set_stage(edit: &mut Edit, stage: Stage) {
    edit.put(Key::Stage, &StageRecord { incarnation: edit.view.incarnation, stage });
}

/// Even a host that carries nothing starts a gathering: it may have lost its disk with the ledger.
pub fn note_first_answer(edit: &mut Edit) {
    if matches!(edit.view.recovery.stage, None | Some(Stage::New)) {
        set_stage(edit, Stage::Gathering);
    }
}

/// Records that the host has been seen with all its guests, if a loss there would need that.
pub fn note_agreement(edit: &mut Edit, name: &str) {
    let view = edit.view;
    let Some(host) = view.hosts.get(name).filter(|_| !view.has_all_answers()) else { return };
    if host.account.agreed_at.is_none() {
        let (incarnation, agreed_at) = (view.incarnation, Some(view.revision));
        edit.put(Key::Account(name.into()), &Account { incarnation, agreed_at, ..host.account });
    }
}

/// Whether the host has a guest that its record does not account for. An audit leaves a record
/// alone that was written after the inventory was asked for, or that a move may yet change.
fn is_unrecorded(edit: &Edit, name: &str, copy: &CopyReport) -> bool {
    let Some(known) = edit.view.guests.get(&copy.guest.id) else { return false };
    let is_noted = edit.has_written(&Key::Guest(copy.guest.id))
        || known.dispute.as_ref().is_some_and(|it| it.host == name);
    let is_news = match (&copy.role, known.life) {
        (Role::Owner(_) | Role::Sealed(_), Life::Lost) => true,
        (Role::Owner(_), Life::Live) => known.host != name || copy.generation > known.generation,
        _ => false,
    };
    is_news && !is_noted && copy.generation >= known.generation
}

/// A host's first answer is not whole until each of its guests' processes has said what it is,
/// it has read its saved copies, and the ledger has taken that in.
pub fn note_unknown_copies(edit: &mut Edit, name: &str, inventory: &Inventory) {
    let (view, key) = (edit.view, Key::Account(name.into()));
    let is_unexpected = |copy: &CopyReport| {
        let known = view.guests.get(&copy.guest.id);
        copy.role == Role::Unknown
            && known.is_none_or(|it| it.host != name || it.life == Life::Lost)
            || is_unrecorded(edit, name, copy)
    };
    let host = view.hosts.get(name);
    let old = host.map(|host| host.account).unwrap_or_default();
    let is_first = old.is_unsure || host.is_none_or(|host| !host.audited);
    let is_unsure =
        is_first && (inventory.rescues.is_none() || inventory.copies.iter().any(is_unexpected));
    if is_unsure != old.is_unsure && !edit.has_written(&key) {
        edit.put(key, &Account { incarnation: view.incarnation, is_unsure, ..old });
    }
}

impl Controller {
    /// Ends each gathering once no host has turned up for a while.
    pub(crate) async fn end_gatherings(self: Arc<Self>) {
        loop {
            let far = Instant::now() + LONGEST;
            if !self.store.wait_for(Key::Stage, far, View::is_gathering).await {
                continue;
            }
            let (incarnation, began) = (self.store.view().incarnation, Instant::now());
            let is_on = |view: &View| view.is_gathering() && view.incarnation == incarnation;
            let is_due = |view: &View| {
                let heartbeats = if view.recovery.unanswered.is_empty() { 2 } else { 3 };
                let quiet = view.recovery.last_news.map_or(began, |news| news.max(began)).elapsed();
                quiet >= heartbeat_interval(view) * heartbeats || began.elapsed() >= LONGEST
            };
            let end = |edit: &mut Edit, judged_by: Revision| {
                let horizon = edit.view.record.horizon();
                let is_judged = edit.view.revision_of(&Key::Horizon) == judged_by;
                if is_on(edit.view) && is_due(edit.view) && is_judged {
                    if horizon.is_behind {
                        edit.put(Key::Horizon, &horizon.caught_up());
                    }
                    let has_hosts = edit.view.recovery.has_hosts;
                    set_stage(edit, if has_hosts { Stage::Gathered } else { Stage::New });
                }
                Ok(())
            };
            while is_on(&self.store.view()) {
                if is_due(&self.store.view()) {
                    let ((), mustered) =
                        tokio::join!(biased; self.introduce_strangers(), self.muster_guests());
                    if let Ok(judged_by) = mustered
                        && self.store.transact(|edit| end(edit, judged_by)).await.is_ok()
                        && !is_on(&self.store.view())
                    {
                        self.deal_first_shares().await;
                        break;
                    }
                }
                sleep(Duration::from_millis(100)).await;
            }
            if let Err(waiting) = self.store.view().all_answered("some answers wait") {
                tracing::info!("{waiting}");
            }
        }
    }

    pub(crate) fn is_behind(&self, view: &View) -> bool {
        view.is_gathering()
    }

    /// `not_found`, if that can be known.
    pub(crate) fn absent(&self, view: &View, kind: &str, name: &str) -> Problem {
        match view.all_answered(format_args!("no {kind} {name:?} is known")) {
            Ok(evidence) => evidence.not_found(format_args!("there is no {kind} {name:?}")),
            Err(doubt) => doubt,
        }
    }

    /// Whether a ledger that has restarted may have cordons wrong.
    pub(crate) fn may_lack_cordons(&self) -> bool {
        let view = self.store.view();
        view.is_gathering() && (!view.hosts.is_empty() || view.recovery.stage.is_some())
    }

    /// Returns when the view is current, and the ledger has heard from the hosts that are alive.
    pub(crate) async fn caught_up(&self) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            if !self.store.wait_for(Key::Stage, deadline, |view| !view.is_gathering()).await {
                return Err(behind());
            }
            self.store.sync().await?;
            if !self.store.view().is_gathering() {
                return Ok(());
            }
        }
    }
}

fn behind() -> Problem {
    Problem::unsent("the ledger has just started, and is still hearing from the hosts")
}
