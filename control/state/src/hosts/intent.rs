//! What operators have said of a host: its cordons, its settings, and whether it is retired.

use std::collections::BTreeSet;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use stillpoint_api::Result;
use stillpoint_protocol::DiskSet;
use stillpoint_protocol::record::Lineage;

use super::absence::Absence;
use super::retirees::Retirees;
use super::settings::Settings;
use crate::drains::record::DrainRecord;
use crate::fencing::budget::Cut;
use crate::key::Key;
use crate::records::{DrainId, Stamp};
use crate::request::{Digests, Window, push_latest};
use crate::rollouts::record::Turn;
use crate::rollouts::turns;
use crate::store::Edit;
use crate::view::{HostEntry, View};

/// Ended cordons that are kept although their drains are not known to run. A ledger that forgets
/// may get such a drain back as running, and must not cordon the host for it again.
const SPARE_ENDED: usize = 16;

/// Plain cordons that are remembered after their end.
const ENDED_IDS: usize = 16;

/// How many of a host's cordons and uncordons a ledger that forgets can still answer.
pub const REMEMBERED_REQUESTS: usize = 8;

/// A host that has missed more writes than this takes the next for a fork, which is then merged.
pub const ANCESTORS: usize = 32;

stillpoint_runstate::opaque_id! {
    /// Names a cordon among those of its host. A drain's has the drain's id.
    CordonId
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, remote = "Self")]
pub struct Intent {
    /// Rises with every write.
    pub stamp: Stamp,
    /// The latest stamps that it was written over, oldest first. Once some have been left out, the
    /// first is zero, so that a host takes it for a fork of any older intent that is not listed.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub ancestors: Vec<Stamp>,
    #[serde(skip_serializing_if = "Lineage::is_empty")]
    pub lineage: Lineage,
    pub retired: bool,
    /// How often a new machine has taken the name after a retirement.
    pub lives: u64,
    #[serde(skip_serializing_if = "Retirees::is_empty")]
    pub retirees: Retirees,
    /// Oldest first.
    pub cordons: Vec<Cordon>,
    /// Drains' cordons that were ended, oldest first.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub ended: Vec<Cordon>,
    /// The same for the last few others, for a ledger that has lost its receipts.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub ended_ids: Vec<CordonId>,
    #[serde(skip_serializing_if = "Absence::is_empty")]
    pub absence: Absence,
    /// Its parts in rollouts, oldest first.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub turns: Vec<Turn>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub stays: Vec<crate::rollouts::stays::Stay>,
    /// The ledger's members that were on the machine when it was called safe to reboot.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub ledger_members: BTreeSet<String>,
    /// Hashes of the last few request ids, for a ledger that has lost its receipts.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub requests: Vec<u64>,
    #[serde(skip_serializing_if = "Digests::is_empty")]
    pub digests: Digests,
    /// The last hour's automatic cuts of its power, for a ledger that has lost its budgets.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub cuts: Vec<Cut>,
    /// The latest lines that its copies of local disks were offered, for a ledger that has lost them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub offered_lines: Vec<(DiskSet, u64)>,
    /// In format 1, all drains shared a host's one cordon. This is when that was last ended.
    pub lifted: Stamp,
    /// The last intent under which the host was found empty before that.
    pub emptied: Stamp,
    #[serde(skip_serializing_if = "Settings::is_empty")]
    pub settings: Settings,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cordon {
    pub id: CordonId,
    /// A token's name. Format 1 recorded none.
    pub owner: Option<String>,
    pub reason: Option<String>,
    pub drain: Option<DrainId>,
    /// On the wall clock. That of format 1 has a stamp here.
    pub since: u64,
    /// Whether the host has been called safe to reboot under it.
    pub found_safe: bool,
    /// The same but for the guests that stay, which only this cordon's rollout may rely on.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub found_ready: bool,
}

impl Serialize for Intent {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for Intent {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct EitherFormat {
            #[serde(default)]
            cordoned: bool,
            #[serde(flatten, with = "Intent")]
            intent: Intent,
        }
        let EitherFormat { cordoned, mut intent } = EitherFormat::deserialize(deserializer)?;
        intent
            .cordons
            .extend(cordoned.then(|| Cordon::new(CordonId(intent.stamp.into()), intent.stamp)));
        Ok(intent)
    }
}

impl Cordon {
    pub fn new(id: CordonId, since: u64) -> Self {
        Self {
            id,
            owner: None,
            reason: None,
            drain: None,
            since,
            found_safe: false,
            found_ready: false,
        }
    }

    pub fn of_drain(id: DrainId, order: &DrainRecord) -> Self {
        let (owner, reason) = (order.owner.clone(), order.reason.clone());
        Self { owner, reason, drain: Some(id), ..Self::new(CordonId(id.0), order.began_ms()) }
    }

    /// Whether it is the one cordon of format 1.
    pub fn is_shared(&self) -> bool {
        self.owner.is_none() && self.drain.is_none()
    }
}

impl Intent {
    pub fn reinstate(&mut self) {
        (self.retired, self.lives) = (false, self.lives + 1);
    }

    /// Its digests, with what a controller of 0.4.0 has dropped of them. Each request is a write.
    pub fn known_digests(&self) -> Digests {
        let dropped = self.ancestors.iter().rev().nth(REMEMBERED_REQUESTS - 1).copied();
        self.digests.or_lacking(dropped.filter(|_| self.requests.len() >= REMEMBERED_REQUESTS))
    }

    /// Whether the host itself must refuse guests.
    pub fn is_cordoned(&self) -> bool {
        self.retired || !self.cordons.is_empty()
    }

    /// Whether `cordon` keeps guests off the host for this drain.
    pub fn serves(&self, cordon: &Cordon, id: DrainId, order: &DrainRecord) -> bool {
        let shares = order.owner.is_none() && (self.lifted..=cordon.since).contains(&order.stamp);
        cordon.drain == Some(id) || cordon.is_shared() && shares
    }

    /// The drain's cordon, if it is written here and has not been ended.
    pub fn cordon_of(&self, id: DrainId, order: &DrainRecord) -> Option<&Cordon> {
        self.cordons.iter().find(|cordon| self.serves(cordon, id, order))
    }

    pub fn ended_cordon_of(&self, id: DrainId) -> Option<&Cordon> {
        self.ended.iter().find(|cordon| cordon.drain == Some(id))
    }

    /// `emptied` is [`HostEntry::emptied`].
    pub fn end(&mut self, ids: &[CordonId], emptied: Stamp) {
        for cordon in self.cordons.extract_if(.., |cordon| ids.contains(&cordon.id)) {
            if cordon.is_shared() {
                (self.lifted, self.emptied) = (self.stamp, emptied);
            } else if cordon.drain.is_some() {
                self.ended.push(Cordon { reason: None, ..cordon });
            } else {
                push_latest(&mut self.ended_ids, cordon.id, ENDED_IDS);
            }
        }
        if !self.was_cleared() {
            self.ledger_members.clear();
        }
    }
}

/// A drain has too many hosts for one transaction, so it cordons them from the moment that it is
/// recorded, before their intents say so.
pub fn unwritten_cordons<'a>(view: &'a View, host: &'a HostEntry) -> impl Iterator<Item = Cordon> {
    let orders = host.open_drains().map(|(id, _)| (id, &view.drains[&id].record));
    let unwritten = orders.filter(|(id, order)| host.intent.cordon_of(*id, order).is_none());
    unwritten.map(|(id, order)| Cordon::of_drain(id, order))
}

pub fn cordons<'a>(view: &'a View, host: &'a HostEntry) -> impl Iterator<Item = Cordon> {
    host.intent.cordons.iter().cloned().chain(unwritten_cordons(view, host))
}

/// Names the witness of [`Intent::digests`], which fences, retirements and excuses share with cordons.
pub fn digests_subject(host: &HostEntry) -> String {
    format!("cordons/{}", host.name)
}

/// For a request that has no receipt, since the ledger may have lost that.
pub fn check_never_served(view: &View, host: &HostEntry, digest: u64, wall_ms: u64) -> Result<()> {
    host.intent.digests.check_new(view, &digests_subject(host), digest, wall_ms)
}

/// Writes the intent, with a request among its digests.
pub fn amend_for<T>(
    edit: &mut Edit,
    host: &HostEntry,
    digest: u64,
    window: Window,
    change: impl FnOnce(&mut Intent) -> T,
) -> T {
    let mut digests = host.intent.known_digests();
    digests.note(edit, &digests_subject(host), digest, window);
    amend(edit, host, window.wall_ms, |intent| {
        intent.digests = digests;
        change(intent)
    })
}

/// The only way to write an intent. `change` gets it with its new stamp, and with all its cordons.
pub fn amend<T>(
    edit: &mut Edit,
    host: &HostEntry,
    wall_ms: u64,
    change: impl FnOnce(&mut Intent) -> T,
) -> T {
    let mut intent = Intent { stamp: edit.view.next_stamp(wall_ms), ..host.intent.clone() };
    intent.cordons.extend(unwritten_cordons(edit.view, host));
    intent.ancestors.push(host.intent.stamp);
    intent.lineage.add(edit.view.carried.own(&host.name).label);
    intent.absence.note(host);
    let result = change(&mut intent);
    if intent.lives > host.intent.lives {
        turns::keep_done(edit.view, host, &mut intent, wall_ms);
    }
    intent.settings.note_changes(&host.intent.settings, intent.stamp);
    if intent.ancestors.len() > ANCESTORS {
        intent.ancestors.splice(..=intent.ancestors.len() - ANCESTORS, [0]);
    }
    intent.lineage.retain(&intent.ancestors);
    let old: Vec<Cordon> =
        intent.ended.drain(..intent.ended.len().saturating_sub(SPARE_ENDED)).collect();
    let runs = |cordon: &Cordon| cordon.drain.is_some_and(|id| host.drains.contains_key(&id));
    intent.ended.splice(..0, old.into_iter().filter(runs));
    edit.put(Key::Intent(host.name.clone()), &intent);
    result
}
