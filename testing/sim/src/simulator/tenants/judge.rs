//! Judges what drains and rollouts do to tenants' guests, by every change of their processes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_api::{BY_ITSELF, IfPinned, LogEvent, NewGuest};
use stillpoint_checker::Nanos;
use stillpoint_runstate::{Command, DOUBT_HOLDER, Epoch, Request, RunState, State, Tenure};

use crate::simulator::guest::Copy;
use crate::simulator::stage::Stage;

/// By the guests' names.
#[derive(Default)]
pub struct Judge(Mutex<BTreeMap<String, Wishes>>);

#[derive(Default)]
pub struct Wishes {
    /// Its owner has not been told that the permission is withdrawn.
    pub may_be_shut_down: bool,
    /// Its owner has given that permission. A withdrawal cannot call back a patch that has begun.
    pub was_allowed_to_stay: bool,
    /// How long it takes to obey its power button. None if it ignores the next shutdown.
    pub obeys_after: Option<Duration>,
    ignored: Option<Epoch>,
    /// As if it were booting.
    pub misses_next_press: bool,
    /// Its owner may have had it shut down, and has not started it since.
    is_wanted_off: bool,
    /// Its owner was told that this outlives the host.
    pub is_off_for_good: bool,
    /// A rollout has shut it down, and since then it has neither booted nor been shut down by its owner.
    pub is_owed_a_start: bool,
    /// The boot that a rollout next asks for fails, as with a disk that is missing.
    pub breaks_in_its_patch: bool,
    pub fails_next_boot: bool,
    pub shutdowns: u32,
    pub shut_down_at: Nanos,
    /// When the log last said that it is lost, or was not started.
    pub named_at: Option<Nanos>,
    pub home: String,
    notice: Option<Duration>,
    /// When the log got each notice since its last move, by id.
    told: BTreeMap<String, Nanos>,
    /// Those that its owner has tried to acknowledge.
    pub acknowledged: BTreeSet<String>,
    generation: u64,
    was_leaving: bool,
    last_shutdown: Option<Epoch>,
}

impl Wishes {
    /// How soon it obeys a press for the shutdown with this stamp, if it does.
    pub fn press(&mut self, stamp: Epoch) -> Option<Duration> {
        if self.obeys_after.is_none() {
            (self.obeys_after, self.ignored) = (Some(Duration::from_millis(2)), Some(stamp));
        }
        let is_missed = std::mem::take(&mut self.misses_next_press);
        self.obeys_after.filter(|_| !is_missed && self.ignored != Some(stamp))
    }

    fn check_notice(&self, stage: &Stage, copy: &Copy, deed: &str) {
        let Some(notice) = self.notice else { return };
        let is_long_ago = |at: &Nanos| Duration::from_nanos(stage.now() - at) >= notice;
        if self.told.values().any(is_long_ago) {
            stage.mark(format_args!("notice: it has run, and the guest is {deed}"));
        } else if self.told.keys().any(|id| self.acknowledged.contains(id)) {
            stage.mark("notice: an acknowledgement has ended the wait");
        } else {
            stage.fail(format_args!("{copy} is {deed} without {notice:?} of notice"));
        }
    }
}

impl Judge {
    pub fn add(&self, guest: &NewGuest, obeys_after: Option<Duration>) {
        let (rules, notice) = (guest.rules(), guest.notice.map(|span| span.0));
        let may_be_shut_down = rules.pinned && rules.if_pinned == IfPinned::Shutdown;
        let wishes = Wishes {
            may_be_shut_down,
            was_allowed_to_stay: may_be_shut_down,
            obeys_after,
            notice,
            ..Wishes::default()
        };
        self.0.lock().insert(guest.name.clone(), wishes);
    }

    /// None if it is no tenant's guest.
    pub fn with<T>(&self, name: &str, look: impl FnOnce(&mut Wishes) -> T) -> Option<T> {
        self.0.lock().get_mut(name).map(look)
    }

    #[cfg(test)]
    pub fn waive_notice(&self, name: &str) {
        self.with(name, |wishes| wishes.notice = None);
    }

    /// For a value that the ledger's log has taken.
    pub fn note_events(&self, stage: &Stage, value: &[u8]) {
        if self.0.lock().is_empty() {
            return;
        }
        let events: Vec<LogEvent> = serde_json::from_slice(value).expect("the engine wrote it");
        let is_bad = |it: &&LogEvent| matches!(&*it.kind, "guest_lost" | "guest_not_started");
        for guest in events.iter().filter(is_bad).flat_map(|event| &event.guest) {
            self.with(guest, |wishes| wishes.named_at = Some(stage.now()));
        }
        for event in events.into_iter().filter(|event| event.kind == "notice_given") {
            let (guest, id) = event.guest.zip(event.subject).expect("a notice names both");
            self.with(&guest, |wishes| _ = wishes.told.entry(id).or_insert(stage.now()));
        }
    }

    /// A process of the guest has started. One from a saved copy is judged as any guest's recovery.
    pub fn note_start(&self, stage: &Stage, copy: &Copy, is_from_saved_copy: bool) {
        let state = copy.state();
        self.with(&copy.shape.name, |wishes| {
            // A shutdown that was not copied may be undone.
            wishes.is_wanted_off &= wishes.is_off_for_good || !state.tenure.has_right();
            if state.generation > 0 && state.tenure.has_right() && !is_from_saved_copy {
                stage.mark("stay: the guest is back after a reboot");
                if !state.is_off() && !state.is_held() && state.suspended_at.is_none() {
                    stage.fail(format_args!(
                        "P8: {copy} is started again, and was never allowed to"
                    ));
                }
            }
        });
    }

    /// `copy` has accepted the request, which has changed its state from `before`.
    pub fn note_command(&self, stage: &Stage, copy: &Copy, request: &Request, before: &State) {
        let is_rollouts = request.caller.as_deref() == Some(BY_ITSELF);
        let is_tenants = self.with(&copy.shape.name, |wishes| match request.command {
            Command::Shutdown { force, .. } if is_rollouts => {
                (wishes.shutdowns, wishes.shut_down_at) = (wishes.shutdowns + 1, stage.now());
                wishes.is_owed_a_start = true;
                // It has ignored its owner's shutdown until that was given up.
                if before.shutdown.is_some_and(|it| !it.is_pending()) {
                    (wishes.is_wanted_off, wishes.is_off_for_good) = (false, false);
                }
                stage.mark("stay: a rollout shuts a guest down");
                wishes.check_notice(stage, copy, "shut down");
                let is_stopping = before.pending_shutdown().is_some() && !before.is_restarting();
                let breach = [
                    (!wishes.may_be_shut_down, "without its owner's permission"),
                    (force, "by force"),
                    (before.is_held() || before.suspended_at.is_some(), "although it is held"),
                    (before.is_off() || is_stopping, "in place of its owner"),
                    (!copy.has_stay_on_disk(), "before the intent to start it is on disk"),
                ];
                for (_, how) in breach.into_iter().filter(|(is_so, _)| *is_so) {
                    stage.fail(format_args!("P8: a rollout shuts {copy} down {how}"));
                }
            }
            Command::Start { .. } if is_rollouts => {
                stage.mark("stay: a rollout starts a guest again");
                wishes.fails_next_boot =
                    before.is_off() && std::mem::take(&mut wishes.breaks_in_its_patch);
                if wishes.is_wanted_off || wishes.is_off_for_good {
                    stage.fail(format_args!(
                        "P8: a rollout starts {copy}, which its owner wants off"
                    ));
                }
            }
            Command::Shutdown { .. } => {
                if before.shutdown.is_some_and(|it| it.is_for_patch) {
                    stage.mark("stay: an owner's shutdown cancels the start");
                }
                (wishes.is_wanted_off, wishes.is_owed_a_start) = (true, false);
            }
            Command::Start { .. } | Command::Reboot => {
                wishes.fails_next_boot = false;
                (wishes.is_wanted_off, wishes.is_off_for_good) = (false, false);
            }
            _ => {}
        });
        if is_rollouts && is_tenants.is_none() {
            stage.fail(format_args!("P8: a rollout sends {copy} {:?}", request.command));
        }
    }

    /// After every change of `copy`. Only drains move these guests.
    pub fn observe(&self, stage: &Stage, copy: &Copy) {
        let state = copy.state();
        let follow = |wishes: &mut Wishes| {
            if std::mem::replace(&mut wishes.generation, state.generation) != state.generation {
                wishes.told.clear();
            }
            wishes.home.clone_from(&copy.host);
            let is_leaving = matches!(state.tenure, Tenure::Leaving(_));
            if !std::mem::replace(&mut wishes.was_leaving, is_leaving) && is_leaving {
                wishes.check_notice(stage, copy, "moved");
            }
            // A fault may undo its owner's start or shutdown, and bring the rollout's back.
            if state.shutdown.is_some_and(|it| it.is_for_patch) {
                wishes.last_shutdown = state.shutdown.map(|it| it.epoch);
            }
            wishes.is_owed_a_start |= state.run_state() == RunState::Stopped
                && state.shutdown.is_some_and(|it| Some(it.epoch) == wishes.last_shutdown);
            let is_in_doubt = state.holds.iter().any(|hold| hold.holder == DOUBT_HOLDER);
            let is_stopping = state.pending_shutdown().is_some() && !state.is_restarting();
            // Its owner's hold keeps a guest that has been started from its boot.
            let is_kept = state.run_state() != RunState::Stopped && state.is_at_rest();
            wishes.is_owed_a_start &= is_in_doubt || is_stopping || state.is_off() && !is_kept;
        };
        if state.tenure.has_right() {
            self.with(&copy.shape.name, follow);
        }
    }
}
