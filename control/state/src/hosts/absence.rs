//! Remembers which cordons a silent host may still hold, however many are ended before it is back.

use serde::{Deserialize, Serialize};

use super::intent::{Cordon, CordonId, Intent};
use crate::view::HostEntry;

/// A host's latest silence. It is kept afterwards, since the host is heard before its intent is merged.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Absence {
    /// Those that stood when it began, or had just been ended. A rollout takes its cordon again under
    /// the same id, so a drain's has its time too.
    cordons: Vec<(CordonId, Option<u64>)>,
    /// The boot in which the host fell silent. None once it has been heard again.
    boot: Option<u64>,
}

impl Absence {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// At each write over the host's intent.
    pub fn note(&mut self, host: &HostEntry) {
        let boot = host.record.as_ref().filter(|record| record.silent).map(|record| record.boot);
        if boot.is_some() && boot != self.boot {
            let Intent { cordons, ended, ended_ids, .. } = &host.intent;
            let plain = ended_ids.iter().map(|id| (*id, None));
            self.cordons = cordons.iter().chain(ended).map(identity).chain(plain).collect();
        }
        self.boot = boot;
    }
}

fn identity(cordon: &Cordon) -> (CordonId, Option<u64>) {
    (cordon.id, cordon.drain.map(|_| cordon.since))
}

/// Whether the host may have held the cordon while it was silent, and it has been ended.
pub fn has_ended(intent: &Intent, cordon: &Cordon) -> bool {
    intent.absence.cordons.contains(&identity(cordon))
        && intent.cordons.iter().all(|standing| standing.id != cordon.id)
}
