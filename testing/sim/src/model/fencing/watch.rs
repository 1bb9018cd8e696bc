//! The model's own rules for when a guest is started again, from what, and in which run state.
//!
//! No daemon runs these. A controller derives the same facts from the guest's record, its moves and
//! the copies of its stops, and the simulator checks that code.

use std::collections::BTreeSet;

use stillpoint_handoff::restart::SavedCopy;
use stillpoint_handoff::{AttemptId, Era, Side};

/// No stamp of the guest's earlier life matches after this.
const EPOCH_JUMP: u64 = 1 << 32;

/// What is known of one host. Learn it after reading the watch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Finding {
    Silent,
    /// It has a process of the guest, if only a stopped copy.
    Present,
    /// It has none, has voided its pass, and will not begin the guest's open move.
    Absent,
    /// Its fence [says so](stillpoint_handoff::fence::Fence::is_off).
    Off,
}

/// A guest's run state, as far as these rules read it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Standing {
    pub epoch: u64,
    /// It is off, suspended or held for good.
    pub is_stopped: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Restart {
    pub standing: Standing,
    /// Whose saved memory it resumes from. With none, it boots afresh.
    pub memory: Option<Side>,
}

/// The ledger's record of where a guest may be, and how it would come back.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Watch<H: Ord> {
    restarts_on_failure: bool,
    hosts: BTreeSet<H>,
    standing: (Standing, Era),
    /// The last move, unless the guest has been started since.
    attempt: Option<(AttemptId, Era)>,
    sighted_in: Option<Era>,
}

impl<H: Ord> Watch<H> {
    pub fn new(host: H, restarts_on_failure: bool, standing: Standing, era: Era) -> Self {
        let (hosts, standing) = ([host].into(), (standing, era));
        Self { restarts_on_failure, hosts, standing, attempt: None, sighted_in: None }
    }

    /// Those that may have the guest.
    pub fn hosts(&self) -> &BTreeSet<H> {
        &self.hosts
    }

    /// A host's first report in an era shows a process of the guest.
    pub fn find_on(&mut self, host: H) {
        self.hosts.insert(host);
    }

    /// A call in this era has found it on the host with the right to run, perhaps `leaving`. No host
    /// of a forgotten move or restart can then have it.
    pub fn sight(&mut self, host: H, leaving: Option<AttemptId>, era: Era) {
        if leaving.is_none_or(|attempt| self.attempt == Some((attempt, era))) {
            self.hosts.insert(host);
            self.sighted_in = Some(era);
        }
    }

    pub fn is_sighted(&self, era: Era) -> bool {
        self.sighted_in == Some(era)
    }

    /// Part of the transaction that records the move.
    pub fn begin_move(&mut self, attempt: AttemptId, to: H, era: Era) {
        self.hosts.insert(to);
        self.attempt = Some((attempt, era));
    }

    /// The move is settled, and the guest went on at the other host. A restart may have overtaken that.
    pub fn end_move(&mut self, attempt: AttemptId, emptied: &H, era: Era) {
        if self.attempt == Some((attempt, era)) {
            self.hosts.remove(emptied);
        }
    }

    /// Takes a run state that a host read in the era `read_in`. A stop is durable once this has
    /// returned true and is recorded.
    pub fn copy(&mut self, standing: Standing, read_in: Era, era: Era) -> bool {
        let is_current = read_in == era && standing >= self.standing.0;
        if is_current {
            self.standing = (standing, era);
        }
        is_current
    }

    /// `are_hosts_known` says that every host was [known](stillpoint_handoff::fence::Fence::is_known) in this era
    /// when the watch was read.
    pub fn restart(
        &mut self,
        on: H,
        finding: impl Fn(&H) -> Finding,
        saved: Option<SavedCopy>,
        are_hosts_known: bool,
        era: Era,
    ) -> Option<Restart> {
        let are_hosts_known = are_hosts_known || self.is_sighted(era);
        let is_gone = |host| matches!(finding(host), Finding::Absent | Finding::Off);
        if !(self.restarts_on_failure && are_hosts_known && self.hosts.iter().all(is_gone)) {
            return None;
        }
        // An earlier era may have recorded a stop or a restart, and lost it.
        let (last, copied_in) = self.standing;
        let is_stopped = last.is_stopped || copied_in != era;
        let saved = saved.filter(|it| it.is_latest() && self.attempt == Some((it.attempt, era)));
        let standing = Standing { epoch: last.epoch + EPOCH_JUMP, is_stopped };
        (self.hosts, self.standing, self.attempt) = ([on].into(), (standing, era), None);
        Some(Restart { standing, memory: saved.map(|it| it.side) })
    }
}
