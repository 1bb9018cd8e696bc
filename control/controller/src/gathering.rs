//! Notes the hosts' answers to a ledger that may have forgotten, and ends its gathering.

use std::sync::Arc;
use std::time::Duration;

use stillpoint_api::{Problem, Result};
use stillpoint_ledger::Revision;
use stillpoint_protocol::{CopyReport, Inventory, Role};
use stillpoint_state::gathering::{Account, Stage, behind, set_stage};
use stillpoint_state::guests::ownership::is_forgotten_recovery;
use stillpoint_state::hosts::heartbeat_interval;
use stillpoint_state::key::Key;
use stillpoint_state::records::Life;
use stillpoint_state::store::Edit;
use stillpoint_state::view::View;
use tokio::time::{Instant, sleep};

use crate::Controller;

/// Gathering ends by then, even if hosts are still trickling in.
const LONGEST: Duration = Duration::from_secs(60);

/// How long a call that changes something waits for gathering to end.
const PATIENCE: Duration = Duration::from_secs(6);

/// Even a host that carries nothing starts a gathering: it may have lost its disk with the ledger.
pub fn note_first_answer(edit: &mut Edit) {
    if matches!(edit.view.gathering.stage, None | Some(Stage::New)) {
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
    let is_news = is_news && copy.generation >= known.generation;
    (is_news || is_forgotten_recovery(known, name, copy)) && !is_noted
}

/// A host's first answer is not whole until each of its guests' processes has said what it is,
/// it has read its saved copies, and the ledger has taken that in. This also notes what its
/// list of revocations is worth.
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
    let is_fresh = inventory.has_all_revocations || inventory.record.own == 0;
    let has_no_old_list =
        old.has_no_old_list || is_first && is_fresh && !view.has_enough_vouchers();
    let is_news = (is_unsure, has_no_old_list) != (old.is_unsure, old.has_no_old_list);
    if is_news && !edit.has_written(&key) {
        edit.put(
            key,
            &Account { incarnation: view.incarnation, is_unsure, has_no_old_list, ..old },
        );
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
                let heartbeats = if view.gathering.unanswered.is_empty() { 2 } else { 3 };
                let quiet =
                    view.gathering.last_news.map_or(began, |news| news.max(began)).elapsed();
                quiet >= heartbeat_interval(view) * heartbeats || began.elapsed() >= LONGEST
            };
            let end = |edit: &mut Edit, judged_by: Revision| {
                let horizon = edit.view.carried.horizon();
                let is_judged = edit.view.revision_of(&Key::Horizon) == judged_by;
                if is_on(edit.view) && is_due(edit.view) && is_judged {
                    if horizon.is_behind {
                        edit.put(Key::Horizon, &horizon.caught_up());
                    }
                    let has_hosts = edit.view.gathering.has_hosts;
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
        view.is_gathering() && (!view.hosts.is_empty() || view.gathering.stage.is_some())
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
