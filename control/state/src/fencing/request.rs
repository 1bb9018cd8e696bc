//! An operator's request to fence a host is recorded with its target before it acts, so that no
//! repeat acts on a later boot or silence.
//!
//! Its receipt has its terms, the host's fence has its target, and the host's intent, which other
//! hosts carry, has its digest for a ledger that loses both.

use serde::{Deserialize, Serialize};
use stillpoint_api::{Code, Problem, Result};
use stillpoint_handoff::Era;
use stillpoint_protocol::Entropy;

use super::record::{self, FenceRecord, MAX_REQUESTS};
use crate::hosts::cordons::check_known;
use crate::hosts::intent;
use crate::key::{Key, hash, hash_with};
use crate::request::{Window, push_latest, reused};
use crate::store::Edit;
use crate::view::{HostEntry, Receipt, View};

/// What a request's first try has met. A ledger of another era may have forgotten a later boot.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Aim {
    pub request: u64,
    boot: Option<u64>,
    era: Era,
}

#[derive(Clone, Copy, PartialEq)]
pub struct FenceRequest {
    pub id: u64,
    terms: u64,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Progress {
    New,
    /// It is recorded, and its target is still there.
    Open,
    Served,
}

fn outlived(what: &str) -> Problem {
    let detail = format!(
        "an earlier try of this request did not finish, and {what} may have changed since; \
         look how things stand, and use a new id if need be"
    );
    Problem::new(Code::TooOld, detail)
}

/// If no other host is up, none can carry a request, and this one must be fenced all the same.
pub fn can_be_carried(view: &View, host: &str) -> bool {
    view.hosts.values().any(|other| other.is_up() && other.name != host)
}

impl FenceRequest {
    pub fn new(id: Option<&str>, terms: &str, entropy: &Entropy) -> Self {
        Self { id: id.map_or_else(|| entropy.draw(), hash), terms: hash(terms) }
    }

    fn key(self, host: &HostEntry) -> u64 {
        hash_with(hash_with(self.id, "fence"), &host.name)
    }

    fn rack_key(self) -> u64 {
        hash_with(self.id ^ self.terms, "fence of a rack")
    }

    fn aim(self, host: &HostEntry, era: Era) -> Aim {
        Aim { request: self.id, boot: host.boot(), era }
    }

    /// Refuses a repeat that must not act, and has not been served.
    pub fn progress(
        self,
        view: &View,
        host: &HostEntry,
        era: Era,
        wall_ms: u64,
    ) -> Result<Progress> {
        let record = FenceRecord::of(view, &host.name);
        match view.receipts.get(self.key(host)) {
            Some(first) if first.target != self.terms => Err(reused()),
            _ if record.has_served(self.id) => Ok(Progress::Served),
            _ if record.open.contains(&self.aim(host, era)) => Ok(Progress::Open),
            Some(_) => Err(outlived(&host.name)),
            None => intent::check_never_served(view, host, self.key(host), wall_ms)
                .map(|()| Progress::New),
        }
    }

    /// Returns whether the request has yet to act.
    pub fn record(self, edit: &mut Edit, host: &HostEntry, window: Window) -> Result<bool> {
        let (view, era) = (edit.view, edit.era());
        match self.progress(view, host, era, window.wall_ms)? {
            Progress::New if view.is_gathering() => {
                return Err(Problem::unsent("the ledger has only just started"));
            }
            Progress::New => {}
            known => return Ok(known == Progress::Open),
        }
        match check_known(view, host) {
            Ok(()) => intent::amend_for(edit, host, self.key(host), window, |_| {}),
            Err(unknown) if can_be_carried(view, &host.name) => return Err(unknown),
            Err(_) => {}
        }
        edit.put(
            Key::Receipt(self.key(host)),
            &Receipt { target: self.terms, ..Receipt::default() },
        );
        let aim = self.aim(host, era);
        record::amend(edit, &host.name, |it| push_latest(&mut it.open, aim, MAX_REQUESTS));
        Ok(true)
    }

    /// The hosts that a rack's first try has chosen and not yet fenced. None if this is the first.
    /// They may have left the rack since, or a lost ledger may lack their labels.
    pub fn rest_of_rack(self, view: &View, era: Era, wall_ms: u64) -> Result<Option<Vec<String>>> {
        let (mut rest, mut recorded) = (Vec::new(), 0);
        for host in view.hosts.values() {
            if view.receipts.get(self.key(host)).is_some_and(|it| it.target != self.terms) {
                continue;
            }
            let progress = self.progress(view, host, era, wall_ms)?;
            recorded += u64::from(progress != Progress::New);
            rest.extend((progress == Progress::Open).then(|| host.name.clone()));
        }
        match view.receipts.get(self.rack_key()) {
            Some(chosen) if recorded < chosen.target => Err(outlived("the rack")),
            _ => Ok((recorded > 0).then_some(rest)),
        }
    }

    /// A rack has too many hosts for one transaction, so their number is recorded first.
    pub fn record_rack(self, edit: &mut Edit, hosts: usize, wall_ms: u64) -> Result<()> {
        if self.rest_of_rack(edit.view, edit.era(), wall_ms)?.is_some() {
            return Err(Problem::unsent("another try of this request is under way"));
        }
        let chosen = Receipt { target: hosts as u64, ..Receipt::default() };
        edit.put(Key::Receipt(self.rack_key()), &chosen);
        Ok(())
    }
}
