//! The latest requests that a guest has served. Unlike its receipts, they are few enough to be copied.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

/// No flood of one kind pushes out another.
#[derive(Clone, Copy)]
pub(crate) enum Kind {
    /// Reboots, suspends, shutdowns and starts.
    Drastic,
    /// Pauses, renewals and snapshots under ids that their callers chose, and may repeat much later.
    Chosen,
    Other,
}

impl Kind {
    pub fn kept(self) -> usize {
        if matches!(self, Self::Chosen) { 256 } else { 32 }
    }
}

/// Digests of requests, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct Served {
    pub(crate) drastic: VecDeque<u64>,
    chosen: VecDeque<u64>,
    others: VecDeque<u64>,
}

impl Served {
    /// How many digests it has.
    pub fn len(&self) -> usize {
        self.drastic.len() + self.chosen.len() + self.others.len()
    }

    /// Release 0.5.0 keeps none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub(crate) fn add(&mut self, digest: u64, kind: Kind) {
        let kept = match kind {
            Kind::Drastic => &mut self.drastic,
            Kind::Chosen => &mut self.chosen,
            Kind::Other => &mut self.others,
        };
        if !kept.contains(&digest) {
            kept.push_back(digest);
        }
        if kept.len() > kind.kept() {
            kept.pop_front();
        }
    }

    pub(crate) fn forget_pause(&mut self, digest: u64) {
        self.chosen.retain(|it| *it != digest);
        self.others.retain(|it| *it != digest);
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = (u64, Kind)> {
        [(&self.drastic, Kind::Drastic), (&self.chosen, Kind::Chosen), (&self.others, Kind::Other)]
            .into_iter()
            .flat_map(|(kept, kind)| kept.iter().map(move |it| (*it, kind)))
    }
}
