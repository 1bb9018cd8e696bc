//! The latest requests that began migrations, as entries of the signed record.
//!
//! A lost ledger gets no finished migration back. These let it refuse the repeat of one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stillpoint_api::{Code, Problem, Result};
use stillpoint_protocol::record::Version;

use crate::key::Key;
use crate::store::Edit;
use crate::view::View;

/// The hash of each request, and the wall clock's time when it was served.
#[derive(Default)]
pub struct Orders {
    all: BTreeMap<u64, u64>,
    by_time: BTreeSet<(u64, u64)>,
}

impl Orders {
    pub fn version(&self, request: u64) -> Version {
        Version { rank: 0, stamp: self.all.get(&request).copied().unwrap_or(0) }
    }

    pub fn set(&mut self, request: u64, wall_ms: Option<u64>) {
        if let Some(old) = self.all.remove(&request) {
            self.by_time.remove(&(old, request));
        }
        self.all.extend(wall_ms.map(|at| (request, at)));
        self.by_time.extend(wall_ms.map(|at| (at, request)));
    }
}

impl View {
    /// For a request that has no attempt. After `keep` its id is free, as in a ledger that is whole.
    pub fn check_not_ordered(&self, request: u64, wall_ms: u64, keep: Duration) -> Result<()> {
        let is_kept = |at: &u64| Duration::from_millis(wall_ms.saturating_sub(*at)) < keep;
        if !self.record.orders.all.get(&request).is_some_and(is_kept) {
            return Ok(());
        }
        let served = "this request has begun a migration, whose record the ledger has lost";
        // One that is still under way comes back with its hosts.
        self.all_answered(served)?;
        Err(Problem::new(Code::TooOld, format!("{served}; look where the guest is")))
    }

    /// Whether one that a host still carries is of those that were trimmed.
    pub fn has_trimmed_order(&self, version: Version) -> bool {
        let orders = &self.record.orders.by_time;
        orders.len() >= self.graves_kept()
            && orders.first().is_some_and(|(oldest, _)| version.stamp <= *oldest)
    }
}

/// By number alone, since hosts would give back one that went by age.
pub fn trim(edit: &mut Edit) {
    let orders = &edit.view.record.orders.by_time;
    let surplus = orders.len().saturating_sub(edit.view.graves_kept());
    for (_, request) in orders.iter().take(surplus) {
        if edit.is_full() {
            return;
        }
        edit.delete(Key::Order(*request));
    }
}
