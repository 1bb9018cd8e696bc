//! What hosts keep for a ledger that forgets.
//!
//! Guests can be found again by asking their hosts, but operators' wishes exist only as records.
//! So each host keeps its own mark, and a few *archivists* also keep the other hosts' marks and the
//! drains. That covers a host that is wiped, or dead, at the same time as the ledger.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stillpoint_wire::Standing;

use crate::key::{Key, hash_with};
use crate::records::{DrainId, DrainRecord, FORMAT, Mark, Stamp};
use crate::store::Edit;
use crate::view::View;

const ARCHIVISTS: usize = 5;

/// The archive has every wish that is in force, and this many of the newest that are not.
const LIFTED_MARKS: usize = 1024;
const ENDED_DRAINS: usize = 8;

/// A version is a counter, and below it a fingerprint of the content. A heartbeat therefore shows
/// whether its host is up to date, with nothing about that in the ledger.
const FINGERPRINT_BITS: u32 = 20;
const FINGERPRINT: u64 = (1 << FINGERPRINT_BITS) - 1;

#[derive(Default, Serialize, Deserialize)]
pub struct Memo<M = Mark, D = DrainRecord> {
    format: u32,
    marks: BTreeMap<String, M>,
    drains: BTreeMap<DrainId, D>,
}

pub fn archivists(view: &View) -> impl Iterator<Item = &str> {
    view.ring.iter().take(ARCHIVISTS).map(|(_, name)| name.as_str())
}

type Contents<'a> = (Vec<(&'a str, &'a Mark)>, Vec<(DrainId, &'a DrainRecord)>);

/// What the host should keep now.
fn contents<'a>(view: &'a View, name: &'a str) -> Contents<'a> {
    let own =
        view.hosts.get(name).map(|host| (name, &host.mark)).filter(|(_, mark)| mark.stamp > 0);
    let (mut marks, mut drains) = (Vec::from_iter(own), Vec::new());
    if archivists(view).any(|archivist| archivist == name) {
        let mut lifted = 0;
        for (_, other) in view.marked.iter().rev().filter(|(_, other)| other != name) {
            let mark = &view.hosts[other].mark;
            lifted += usize::from(!mark.is_cordoned());
            if mark.is_cordoned() || lifted <= LIFTED_MARKS {
                marks.push((other, mark));
            }
        }
        drains.extend(view.drains.iter().map(|(id, drain)| (*id, &drain.record)));
        drains.sort_by_key(|(_, drain)| (drain.ended.is_some(), std::cmp::Reverse(drain.version)));
        drains.truncate(view.running_drains().count() + ENDED_DRAINS);
    }
    (marks, drains)
}

fn fingerprint(marks: &[(&str, &Mark)], drains: &[(DrainId, &DrainRecord)]) -> u64 {
    let marks = marks.iter().map(|(name, mark)| hash_with(mark.stamp, name));
    let drains = drains.iter().map(|(id, drain)| hash_with(drain.version ^ id.0 as u64, ""));
    marks.chain(drains).fold(0, u64::wrapping_add) & FINGERPRINT
}

/// Whether a host with this version keeps what it should. Version 0 never does: a host that has
/// been told anything shows by that alone that it has a past.
pub fn is_current(view: &View, name: &str, version: u64) -> bool {
    let (marks, drains) = contents(view, name);
    version != 0 && version & FINGERPRINT == fingerprint(&marks, &drains)
}

/// What must replace the standing that the host has, if anything.
pub fn successor(view: &View, name: &str, old: &Standing) -> Option<Standing> {
    let cordoned = view.host_is(name, |host| host.mark.is_cordoned());
    if is_current(view, name, old.version) && old.cordoned == cordoned {
        return None;
    }
    let (marks, drains) = contents(view, name);
    // Counting from the newest stamp makes a later wish win over an earlier one that is delayed.
    let stamps =
        marks.iter().map(|(_, mark)| mark.stamp).chain(drains.iter().map(|(_, d)| d.version));
    let counter = stamps.fold((old.version >> FINGERPRINT_BITS) + 1, Stamp::max);
    let version = counter << FINGERPRINT_BITS | fingerprint(&marks, &drains);
    let memo = Memo {
        format: FORMAT,
        marks: marks.into_iter().map(|(name, mark)| (name.to_owned(), mark)).collect(),
        drains: drains.into_iter().collect(),
    };
    Some(Standing {
        version,
        cordoned,
        memo: serde_json::to_value(memo).expect("it has only string keys"),
    })
}

impl Memo {
    /// Empty for a new host, and for a memo that this version cannot read.
    pub fn of(standing: &Standing) -> Self {
        Self::deserialize(&standing.memo)
            .ok()
            .filter(|memo| memo.format <= FORMAT)
            .unwrap_or_default()
    }

    pub fn stamp_of(&self, host: &str) -> Option<Stamp> {
        self.marks.get(host).map(|mark| mark.stamp)
    }

    /// Writes back what the ledger has forgotten about `host`, or about `everything`.
    pub fn restore(&self, edit: &mut Edit, host: &str, everything: bool) {
        let view = edit.view;
        for (name, mark) in self.marks.iter().filter(|(name, _)| everything || *name == host) {
            let known = view.hosts.get(name).map(|host| &host.mark);
            let is_newer = known
                .is_none_or(|known| !known.retired && (mark.retired || mark.stamp > known.stamp));
            if is_newer && !edit.is_full() {
                edit.put(Key::Mark(name.clone()), mark);
            }
        }
        // After the marks, so that a host that was uncordoned is not drained again.
        let trimmed = view.format.as_ref().map_or(0, |format| format.trimmed);
        for (id, drain) in self.drains.iter().filter(|_| everything) {
            let known = view.drains.get(id).map_or(trimmed, |known| known.version);
            if drain.version > known && !edit.is_full() {
                edit.put(Key::Drain(*id), drain);
                // A drain's record can be large, so each has a transaction to itself.
                edit.close();
            }
        }
    }
}
