//! Remembers which cordons a silent host may still hold, however many are ended before it is back.

use serde::{Deserialize, Serialize};

use super::mark::{CordonId, Mark};
use crate::view::HostEntry;

/// A host's latest silence. It is kept afterwards, since the host is heard before its mark is merged.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Absence {
    /// Those that stood when it began, or had just been ended.
    cordons: Vec<CordonId>,
    /// The boot in which the host fell silent. None once it has been heard again.
    boot: Option<u64>,
}

impl Absence {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// At each write over the host's mark.
    pub fn note(&mut self, host: &HostEntry) {
        let boot = host.record.as_ref().filter(|record| record.silent).map(|record| record.boot);
        if boot.is_some() && boot != self.boot {
            let Mark { cordons, ended, ended_ids, .. } = &host.mark;
            let ids = cordons.iter().chain(ended).map(|cordon| cordon.id);
            self.cordons = ids.chain(ended_ids.iter().copied()).collect();
        }
        self.boot = boot;
    }
}

/// The cordons that the host may have held while it was silent, and that have been ended.
pub fn ended(mark: &Mark) -> Vec<CordonId> {
    let stands = |id: &CordonId| mark.cordons.iter().any(|cordon| cordon.id == *id);
    mark.absence.cordons.iter().copied().filter(|id| !stands(id)).collect()
}
