//! One host's fence, and what is known of its switch.

use std::mem::take;

use serde::{Deserialize, Serialize};
use stillpoint_api::{HostProblem, HostState};
use stillpoint_handoff::Era;
use stillpoint_handoff::fence::{self, Boot, Fence};
use stillpoint_ledger::Revision;

use super::request::Aim;
use crate::key::Key;
use crate::request::push_latest;
use crate::store::Edit;
use crate::view::{HostEntry, View};

pub(super) const MAX_REQUESTS: usize = 16;

pub const PARTITION: &str = "it fell silent together with others, as in a partition";

/// Only a host that was fenced, or has had trouble, has one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct FenceRecord {
    /// Its cuts are by the boots of controllers.
    pub fence: Fence<u64>,
    /// Why the last use of its switch failed.
    pub trouble: Option<String>,
    /// The switch has said "off" of a host that answered, and has not been right since.
    pub has_lied: bool,
    /// Nothing cuts it unasked until it is back. 0.5.0 knew only one cause, and obeys this name.
    #[serde(rename = "is_partitioned")]
    stays_spared: bool,
    why_it_stays_spared: Option<String>,
    /// Why its power is not cut, although it is silent and that is allowed.
    pub spared: Option<String>,
    /// Hashes of operators' last requests, so that a late repeat does not end a later boot.
    served: Vec<u64>,
    /// Those that may yet act. The host's return ends them.
    pub(super) open: Vec<Aim>,
    /// Tells a new cut from one that is restated.
    pub cuts_begun: u64,
}

impl Default for FenceRecord {
    fn default() -> Self {
        Self {
            fence: Fence::new(Boot::default(), Era::default()),
            trouble: None,
            has_lied: false,
            stays_spared: false,
            why_it_stays_spared: None,
            spared: None,
            served: Vec::new(),
            open: Vec::new(),
            cuts_begun: 0,
        }
    }
}

impl FenceRecord {
    pub fn of(view: &View, host: &str) -> Self {
        let stored = view.hosts.get(host).and_then(|host| host.fence.as_ref());
        stored.map(|it| it.record.clone()).unwrap_or_default()
    }

    pub fn has_served(&self, request: u64) -> bool {
        self.served.contains(&request)
    }

    /// The host is off, which is all that any open request wanted.
    pub fn serve(&mut self, request: Option<u64>) {
        for request in take(&mut self.open).into_iter().map(|aim| aim.request).chain(request) {
            if !self.has_served(request) {
                push_latest(&mut self.served, request, MAX_REQUESTS);
            }
        }
    }

    /// Why the host keeps its power until it is back, if it does.
    pub fn lasting_reason(&self) -> Option<&str> {
        self.stays_spared.then(|| self.why_it_stays_spared.as_deref().unwrap_or(PARTITION))
    }

    /// The first reason stands.
    pub fn spare_until_back(&mut self, reason: &str) {
        if !self.stays_spared {
            (self.stays_spared, self.why_it_stays_spared) = (true, Some(reason.into()));
        }
    }

    /// Whatever is on behind its switch from now on is another boot.
    pub fn note_off(&mut self) {
        (self.stays_spared, self.spared) = (false, None);
        self.spare_until_back("it has been found off since it fell silent, and may be booting");
    }
}

/// The host as it was before its switch was called. Most hosts have no fence that could count their
/// returns, so any write to the host's own record voids it too.
#[derive(Clone, Copy, PartialEq)]
pub struct Question {
    pub fence: fence::Question,
    host: Revision,
}

impl Question {
    pub fn about(view: &View, host: &str, era: Era) -> Self {
        let fence = FenceRecord::of(view, host).fence.question(era);
        Self { fence, host: view.revision_of(&Key::Host(host.into())) }
    }

    pub fn is_current(self, edit: &Edit, host: &str) -> bool {
        self == Self::about(edit.view, host, edit.era())
    }
}

/// Writes the record if `change` has changed it, and the ledger is upgraded.
pub fn amend<T>(edit: &mut Edit, host: &str, change: impl FnOnce(&mut FenceRecord) -> T) -> T {
    let old = FenceRecord::of(edit.view, host);
    let mut new = old.clone();
    let result = change(&mut new);
    if !edit.view.is_upgraded() {
        return result;
    }
    if new != old {
        edit.require(Key::Host(host.into()));
        edit.put(Key::Fence(host.into()), &new);
    }
    if new.fence != old.fence {
        // Whatever gives the host a guest writes this too, and so cannot miss a cut.
        edit.touch(Key::HostGuard(host.into()));
    }
    result
}

/// Goes with the write that records a host as up again.
pub fn note_return(edit: &mut Edit, host: &str, boot: u64) {
    let era = edit.era();
    if edit.view.host_is(host, |host| host.fence.is_some() && !host.is_up()) {
        amend(edit, host, |record| {
            record.fence.hear(Boot(boot.into()), era);
            // The very boot that was called off may be back, if that word was wrong.
            record.fence.doubt();
            (record.stays_spared, record.why_it_stays_spared, record.spared) = (false, None, None);
            record.open.clear();
        });
    }
}

impl HostEntry {
    /// Whether it is shown as off. Only [`is_off`](Self::is_off) lets anything start.
    pub fn is_fenced(&self) -> bool {
        self.state() == HostState::Fenced
    }

    /// Whether every process that it was given has ended.
    pub fn is_off(&self, era: Era) -> bool {
        !self.is_up() && self.fence.as_ref().is_some_and(|it| it.fence.is_off(era))
    }

    /// Whether the ledger says that its heartbeats arrive.
    pub fn is_heard(&self) -> bool {
        self.is_up() || self.uncalled().is_some()
    }

    pub fn is_being_cut(&self) -> bool {
        self.fence.as_ref().is_some_and(|it| !it.fence.open_cuts().is_empty())
    }

    /// Whether somebody was told that they may take it down, or has begun to.
    pub fn is_expected_down(&self) -> bool {
        self.handed_out.is_some() || self.intent.was_cleared() || self.is_ready_to_go_down()
    }

    pub(crate) fn open_cut(&self) -> Option<HostProblem> {
        let detail = "its switch was told to cut its power, and may yet do so";
        self.is_being_cut().then(|| HostProblem::new("being_fenced", detail))
    }

    /// These keep no guest away, or one wrong password would close the whole fleet.
    pub fn switch_problems(&self) -> impl Iterator<Item = HostProblem> {
        self.fence.iter().filter(|_| !self.intent.retired).flat_map(|record| {
            let broken = record.trouble.iter().map(|it| (HostProblem::SWITCH_BROKEN, it));
            let spared = record.spared.iter().map(|it| (HostProblem::NOT_CUT, it));
            broken.chain(spared).map(|(code, detail)| HostProblem::new(code, detail))
        })
    }

    /// For a host that does not answer: what is known of it, and what to do.
    pub fn why_away(&self) -> String {
        match self.is_fenced() {
            true => format!(
                "{} is fenced, and so known to be off; power it on, or retire it",
                self.name
            ),
            false => crate::drains::blockers::retire_it(&self.name),
        }
    }
}
