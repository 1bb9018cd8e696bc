//! The limits on cutting that the ledger alone can judge: budgets, and signs of a partition.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stillpoint_handoff::Era;
use tokio::time::Instant;

use super::Power;
use crate::hosts::cordons::check_known;
use crate::hosts::{heartbeat_interval, intent};
use crate::key::Key;
use crate::store::Edit;
use crate::view::{HostEntry, View};

const HOUR: Duration = Duration::from_secs(3600);

/// Keeps the record of an hour's cuts small.
pub const MAX_BUDGET: u32 = 1000;

/// So many silent hosts may be a partition.
const SEVERAL: usize = 3;
const TOGETHER: Duration = Duration::from_secs(60);

/// A controller that has just started finds a host silent within the longer of these.
const SOON: Duration = Duration::from_secs(15);
const HEARTBEATS_TO_MISS: u32 = 6;

/// How many hosts may lose their power unasked within an hour.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Budget {
    pub rack: u32,
    /// None is a hundredth of the fleet, and at least three.
    pub fleet: Option<u32>,
}

impl Default for Budget {
    fn default() -> Self {
        Self { rack: 2, fleet: None }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cut {
    host: String,
    /// Of its daemon. Another try at the same boot costs nothing more.
    boot: Option<u64>,
    /// The host may leave it within the hour.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    rack: Option<String>,
    /// 0.5.0 goes by this, and so does a ledger that has lost its own list.
    wall_ms: u64,
    /// When this controller learned of it. Wall clocks jump, so its hour counts from here.
    #[serde(skip)]
    seen: Option<Instant>,
}

impl Cut {
    fn is_recent(&self) -> bool {
        self.seen.is_none_or(|seen| seen.elapsed() < HOUR)
    }

    fn is_near(&self, wall_ms: u64) -> bool {
        Duration::from_millis(self.wall_ms.abs_diff(wall_ms)) < HOUR
    }

    fn target(&self) -> (&str, Option<u64>) {
        (&self.host, self.boot)
    }
}

/// The last hour's. They share one key, so that two controllers cannot both spend the last.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Cuts {
    cuts: Vec<Cut>,
    /// The boots of the controllers that have recorded all their open cuts in that era.
    #[serde(default)]
    restated: (Era, BTreeSet<u64>),
}

impl Cuts {
    /// Follows a write of the record.
    pub(crate) fn replace(&mut self, mut new: Self) {
        for cut in &mut new.cuts {
            let known =
                self.cuts.iter().find(|it| it.wall_ms == cut.wall_ms && it.host == cut.host);
            cut.seen = known.map_or(Some(Instant::now()), |known| known.seen);
        }
        *self = new;
    }

    pub fn has_old_ones(&self) -> bool {
        !self.cuts.iter().all(Cut::is_recent)
    }

    /// Or a controller that starts later would count them for another hour.
    pub fn drop_old_ones(edit: &mut Edit) {
        let mut all = edit.view.power.cuts.clone();
        all.cuts.retain(Cut::is_recent);
        edit.put(Key::Cuts, &all);
    }

    pub fn are_restated_by(&self, controller: u64, era: Era) -> bool {
        self.restated.0 == era && self.restated.1.contains(&controller)
    }

    pub fn note_restated(edit: &mut Edit, controller: u64) {
        let (old, era) = (&edit.view.power.cuts, edit.era());
        let others = edit.view.members.values().map(|member| member.boot);
        let boots = others.filter(|boot| old.are_restated_by(*boot, era)).chain([controller]);
        edit.put(Key::Cuts, &Self { cuts: old.cuts.clone(), restated: (era, boots.collect()) });
    }
}

impl Budget {
    /// Or says why it cannot.
    pub fn spend(self, edit: &mut Edit, host: &HostEntry, wall_ms: u64) -> Result<(), String> {
        let view = edit.view;
        let mut cuts = view.power.cuts.cuts.clone();
        cuts.retain(Cut::is_recent);
        for carried in view.hosts.values().flat_map(|it| &it.intent.cuts) {
            if carried.is_near(wall_ms) && cuts.iter().all(|it| it.target() != carried.target()) {
                cuts.push(carried.clone());
            }
        }
        let is_another = |cut: &Cut| cut.target() != (&*host.name, host.boot());
        cuts.retain(is_another);
        let fleet = self.fleet.unwrap_or((view.tally.hosts as u32 / 100).clamp(3, MAX_BUDGET));
        if cuts.len() >= fleet as usize {
            return Err(format!("the fleet's budget of {fleet} cuts an hour is spent"));
        }
        if let Some(rack) = host.rack() {
            let is_mate = |cut: &&Cut| {
                cut.rack.as_deref() == Some(rack)
                    || view.host_is(&cut.host, |it| it.rack() == Some(rack))
            };
            if cuts.iter().filter(is_mate).count() >= self.rack as usize {
                return Err(format!("rack {rack}'s budget of {} cuts an hour is spent", self.rack));
            }
        }
        check_known(view, host).map_err(|unknown| unknown.detail)?;
        let rack = host.rack().map(Into::into);
        let new = Cut { host: host.name.clone(), boot: host.boot(), rack, wall_ms, seen: None };
        intent::amend(edit, host, wall_ms, |intent| {
            intent.cuts.retain(|cut| is_another(cut) && cut.is_near(wall_ms));
            intent.cuts.push(new.clone());
        });
        cuts.push(new);
        edit.put(Key::Cuts, &Cuts { cuts, restated: view.power.cuts.restated.clone() });
        Ok(())
    }
}

impl View {
    /// Whether so many hosts have fallen silent with this one that the network is the likelier cause.
    pub fn looks_partitioned(&self, host: &HostEntry) -> bool {
        let Power { unexplained, expected_down, .. } = &self.power;
        let has_fallen_with_it = |name: &String| {
            let both = self.hosts[name].record.as_ref().zip(host.record.as_ref());
            both.is_some_and(|(other, own)| {
                // Its silence may be of any age. A host that fell with it is missed soon after the start.
                let is_from_before = other.inherited && other.written == other.since;
                let gap = if is_from_before {
                    heartbeat_interval(self) * HEARTBEATS_TO_MISS
                } else {
                    TOGETHER
                };
                other.written.elapsed().abs_diff(own.written.elapsed()) < gap.clamp(SOON, TOGETHER)
            })
        };
        let lacking = SEVERAL.max(self.tally.hosts.div_ceil(10)).saturating_sub(unexplained.len());
        if lacking <= expected_down.len()
            && expected_down.iter().filter(|it| has_fallen_with_it(it)).take(lacking).count()
                == lacking
        {
            return true;
        }
        let is_gone = |name: &&String| {
            let has_failed = self.host_is(name, |it| it.is_fenced() && !it.is_expected_down());
            unexplained.contains(*name)
                || (has_failed || expected_down.contains(*name)) && has_fallen_with_it(name)
        };
        let mates = host.rack().and_then(|rack| self.racks.get(rack)).into_iter().flatten();
        mates.filter(is_gone).count() >= SEVERAL
    }
}
