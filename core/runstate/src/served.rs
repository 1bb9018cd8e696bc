//! The latest requests that a guest has served. Unlike its receipts, they are few enough to be copied.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

/// Of each kind.
pub(crate) const SERVED_KEPT: usize = 32;

/// Digests of requests, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct Served {
    /// Reboots, suspends, shutdowns and starts. No flood of pauses pushes them out.
    pub(crate) drastic: VecDeque<u64>,
    pub(crate) others: VecDeque<u64>,
}

impl Served {
    /// Release 0.5.0 keeps none.
    pub fn is_empty(&self) -> bool {
        self.drastic.is_empty() && self.others.is_empty()
    }

    pub(crate) fn add(&mut self, digest: u64, is_drastic: bool) {
        let kept = if is_drastic { &mut self.drastic } else { &mut self.others };
        if !kept.contains(&digest) {
            kept.push_back(digest);
        }
        if kept.len() > SERVED_KEPT {
            kept.pop_front();
        }
    }

    /// Each with whether it is drastic.
    pub(crate) fn all(&self) -> impl Iterator<Item = (u64, bool)> {
        let others = self.others.iter().map(|it| (*it, false));
        self.drastic.iter().map(|it| (*it, true)).chain(others)
    }
}
