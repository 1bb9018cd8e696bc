//! The limits on cutting that the ledger alone can judge: budgets, and signs of a partition.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stillpoint_handoff::Era;

use crate::key::Key;
use crate::store::Edit;
use crate::view::{HostEntry, View};

const HOUR_MS: u64 = 3_600_000;

/// Keeps the record of an hour's cuts small.
pub const MAX_BUDGET: u32 = 1000;

/// So many silent hosts may be a partition.
const SEVERAL: usize = 3;
const TOGETHER: Duration = Duration::from_secs(60);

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

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Cut {
    host: String,
    /// Of its daemon. Another try at the same boot costs nothing more.
    boot: Option<u64>,
    wall_ms: u64,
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
        let counts = |cut: &&Cut| {
            cut.wall_ms.abs_diff(wall_ms) < HOUR_MS
                && (&cut.host, cut.boot) != (&host.name, host.boot())
        };
        let mut cuts = Vec::from_iter(view.power.cuts.cuts.iter().filter(counts).cloned());
        let fleet = self.fleet.unwrap_or((view.tally.hosts as u32 / 100).clamp(3, MAX_BUDGET));
        if cuts.len() >= fleet as usize {
            return Err(format!("the fleet's budget of {fleet} cuts an hour is spent"));
        }
        if let Some(rack) = host.rack() {
            let is_mate = |cut: &&Cut| view.host_is(&cut.host, |it| it.rack() == Some(rack));
            if cuts.iter().filter(is_mate).count() >= self.rack as usize {
                return Err(format!("rack {rack}'s budget of {} cuts an hour is spent", self.rack));
            }
        }
        cuts.push(Cut { host: host.name.clone(), boot: host.boot(), wall_ms });
        edit.put(Key::Cuts, &Cuts { cuts, restated: view.power.cuts.restated.clone() });
        Ok(())
    }
}

impl View {
    /// Whether so many hosts have fallen silent with this one that the network is the likelier cause.
    pub fn looks_partitioned(&self, host: &HostEntry) -> bool {
        let silent = &self.power.unexplained;
        if silent.len() >= SEVERAL.max(self.tally.hosts.div_ceil(10)) {
            return true;
        }
        let quiet_for = |host: &HostEntry| host.record.as_ref().map(|it| it.written.elapsed());
        let has_fallen_with_it = |mate: &HostEntry| {
            let times = quiet_for(mate).zip(quiet_for(host));
            mate.is_fenced()
                && !mate.is_expected_down()
                && times.is_some_and(|(one, other)| one.abs_diff(other) < TOGETHER)
        };
        let mates = host.rack().and_then(|rack| self.racks.get(rack)).into_iter().flatten();
        let gone = mates.filter(|it| silent.contains(*it) || self.host_is(it, has_fallen_with_it));
        gone.count() >= SEVERAL
    }
}
