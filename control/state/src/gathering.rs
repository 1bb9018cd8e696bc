//! What a ledger that may have forgotten something knows, and does not know yet.
//!
//! Each incarnation first *gathers*: for a few seconds the hosts that are alive report, and changes
//! wait. From then on everything works, except for answers that say that something does not exist.
//! Those need an [`AllAnswered`], and name the hosts that they wait for. Both facts are in the
//! ledger, so every controller gives the same answers.

use std::collections::BTreeSet;
use std::fmt::Display;

use serde::{Deserialize, Serialize};
use stillpoint_api::{Code, Doubts, Problem, Result};
use stillpoint_handoff::Incarnation;
use stillpoint_ledger::Revision;
use tokio::time::Instant;

use crate::key::Key;
use crate::records::{GuestRecord, Life};
use crate::store::Edit;
use crate::view::{HostEntry, Stored, View};

const MAX_NAMED: usize = 10;

/// Every host has each revocation that has succeeded, but an old disk looks like a good one.
const ENOUGH_VOUCHERS: usize = 3;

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
    #[serde(default, skip_serializing_if = "Option::is_none")]
    term: Option<u64>,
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
    /// Its revocations come from no old disk: its daemon has had a whole list, or it has no notes.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_no_old_list: bool,
}

#[derive(Default)]
pub struct Gathering {
    /// None until this incarnation has recorded one, which counts as gathering.
    pub stage: Option<Stage>,
    /// etcd's, when that was recorded.
    pub term: Option<u64>,
    /// The hosts that have joined, and have neither answered, nor been retired or excused.
    pub unanswered: BTreeSet<String>,
    /// Those that are only excused.
    excused: BTreeSet<String>,
    /// The first few hosts whose lists of revocations the ledger has had.
    vouchers: BTreeSet<String>,
    /// One such list is known to be whole.
    has_whole_list: bool,
    /// Not counting those that are known only from a retirement.
    pub has_hosts: bool,
    /// When this controller last saw a host answer for the first time, or learned of one.
    pub last_news: Option<Instant>,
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
        matches!(self.gathering.stage, None | Some(Stage::Gathering))
            || self.carried.horizon().is_behind
    }

    pub fn unanswered(&self) -> impl ExactSizeIterator<Item = &str> {
        self.gathering.unanswered.iter().map(String::as_str)
    }

    /// For lists. A ledger that no host has answered yet may know of some from a move.
    pub fn awaited(&self) -> impl Iterator<Item = &str> {
        let heard_of =
            (!self.gathering.has_hosts).then(|| self.hosts.values()).into_iter().flatten();
        self.unanswered()
            .chain(heard_of.filter(|host| !host.intent.retired).map(|host| &*host.name))
    }

    pub fn awaits(&self, host: &str) -> bool {
        self.gathering.unanswered.contains(host)
    }

    /// An empty ledger that no host has reached cannot tell a new cluster from a lost one.
    pub fn has_all_answers(&self) -> bool {
        !self.is_gathering() && self.gathering.has_hosts && self.gathering.unanswered.is_empty()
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
        self.is_lost_at(guest, guest.revision)
    }

    /// The same, for a record that is `written` at that revision.
    pub(crate) fn is_lost_at(
        &self,
        guest: &GuestRecord,
        written: stillpoint_ledger::Revision,
    ) -> bool {
        let agreed_at = self.hosts.get(&guest.host).and_then(|host| host.account.agreed_at);
        let was_seen = agreed_at.is_some_and(|revision| written > revision)
            && guest.inferred_in != Some(self.incarnation);
        guest.life == Life::Lost
            && (was_seen || self.has_all_answers())
            && self.may_run_unreported(guest).is_none()
            && !self.awaits_roll_call(guest)
    }

    /// An excused host that may run the guest, of whose death there is no sign.
    fn may_run_unreported(&self, guest: &GuestRecord) -> Option<&String> {
        let excused = &self.gathering.excused;
        let other = excused.first().filter(|_| guest.host_unknown);
        excused.get(&guest.host).or(other).filter(|_| guest.is_unreported)
    }

    /// Whether a guest that has not been seen on its host may have gone to one that has not answered.
    pub fn may_have_moved(&self, guest: &GuestRecord) -> bool {
        let may_have_it = |host: &HostEntry| {
            let is_given_up = host.intent.retired && host.retiree_may_run(self, guest);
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
        if self.awaits_roll_call(guest) {
            let absent =
                self.power.roll_call.iter().flat_map(|it| self.may_hide(guest, &it.absent));
            let hosts = Vec::from_iter(absent.take(MAX_NAMED)).join(", ");
            let hosts = if hosts.is_empty() { "the other hosts" } else { &hosts };
            return Problem::unsent(format!(
                "{name} is not on {host}, and may be elsewhere: etcd has had an election, and \
                 {hosts} must answer. Wait, or use `host excuse` or `host retire`"
            ));
        }
        match self.all_answered(format_args!("{name} is not on {host}, and may be elsewhere")) {
            Err(doubt) if !self.is_lost(guest) => doubt,
            _ => Problem::new(Code::Lost, format!("{name} is lost: its process on {host} is gone")),
        }
    }

    pub fn write_stage(&mut self, record: Option<StageRecord>, now: Instant) {
        self.gathering.stage =
            record.filter(|it| it.incarnation == self.incarnation).map(|it| it.stage);
        self.gathering.term = record.and_then(|it| it.term);
        self.gathering.last_news = Some(now);
    }

    /// Follows a write about the host.
    pub fn index_recovery(&mut self, name: &str, now: Instant) {
        let (host, recovery) = (&self.hosts[name], &mut self.gathering);
        let has_joined = self.carried.has_joined(name);
        let has_answered = host.audited && !host.account.is_unsure;
        let is_settled = has_answered || host.intent.retired || host.account.excused;
        let has_changed = match has_joined && !is_settled {
            true => recovery.unanswered.insert(name.to_owned()),
            false => recovery.unanswered.remove(name),
        };
        match host.account.excused && !host.audited && !host.intent.retired {
            true => recovery.excused.insert(name.to_owned()),
            false => recovery.excused.remove(name),
        };
        if host.audited && host.record.as_ref().is_some_and(|it| !it.may_lack_revocations) {
            recovery.has_whole_list |= host.account.has_no_old_list;
            if recovery.vouchers.len() < ENOUGH_VOUCHERS {
                recovery.vouchers.insert(name.to_owned());
            }
        }
        recovery.has_hosts |= host.record.is_some() || has_joined && !host.intent.retired;
        if has_changed || host.record.as_ref().is_some_and(|record| record.since == now) {
            recovery.last_news = Some(now);
        }
    }
}

pub fn set_stage(edit: &mut Edit, stage: Stage) {
    edit.put(
        Key::Stage,
        &StageRecord { incarnation: edit.view.incarnation, stage, term: edit.era().term },
    );
}

pub fn behind() -> Problem {
    Problem::unsent("the ledger has just started, and is still hearing from the hosts")
}

impl View {
    /// Whether the ledger has its revocations back, however many hosts are silent.
    pub fn has_enough_vouchers(&self) -> bool {
        self.gathering.has_whole_list || self.gathering.vouchers.len() >= ENOUGH_VOUCHERS
    }

    /// Whether more hosts have vouched than are silent. `unlisted` counts the silent ones that the
    /// ledger has not heard of.
    pub fn have_most_vouched(&self, unlisted: impl FnOnce() -> usize) -> bool {
        let vouchers = &self.gathering.vouchers;
        let silent = self.unanswered().len() - vouchers.iter().filter(|it| self.awaits(it)).count();
        vouchers.len() > silent && vouchers.len() > silent + unlisted()
    }

    /// Until one has, an empty ledger lacks every revocation that only hosts have.
    pub fn has_heard_a_host(&self) -> bool {
        self.hosts.values().any(|host| host.record.is_some())
    }
}
