//! The latest requests that began migrations, as entries of the signed record.
//!
//! A lost ledger gets no finished migration back. These let it refuse the repeat of one. Earlier
//! requests leave only their digests, in a bounded number of batches.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stillpoint_api::{Code, Problem, Result};
use stillpoint_handoff::AttemptId;
use stillpoint_protocol::record::Version;
use tokio::time::Instant;

use crate::carried::Subject;
use crate::carried::index::Item;
use crate::key::Key;
use crate::records::Stamp;
use crate::request::{Digests, Window, has_lately_recalled, ids_of, request_of};
use crate::store::Edit;
use crate::view::View;

/// Together they have room for as many migrations as the ledger keeps.
const BATCHES: u8 = 128;
const ORDERS_A_BATCH: usize = 2048;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct OrderBatch {
    stamp: Stamp,
    digests: Digests,
}

/// The hash of each request, and the wall clock's time when it was served.
#[derive(Default)]
pub struct Orders {
    all: BTreeMap<u64, u64>,
    /// When this controller saw one written or brought back. The wall clock may be ahead.
    seen: BTreeMap<u64, Instant>,
    by_time: BTreeSet<(u64, u64)>,
    batches: BTreeMap<u8, OrderBatch>,
}

impl Orders {
    pub fn version_of_batch(&self, number: u8) -> Version {
        Version { rank: 0, stamp: self.batches.get(&number).map_or(0, |batch| batch.stamp) }
    }

    pub fn set_batch(&mut self, number: u8, batch: Option<OrderBatch>) {
        self.batches.remove(&number);
        self.batches.extend(batch.map(|batch| (number, batch)));
    }

    pub fn version(&self, request: u64) -> Version {
        Version { rank: 0, stamp: self.all.get(&request).copied().unwrap_or(0) }
    }

    pub fn set(&mut self, request: u64, wall_ms: Option<u64>, seen: Option<Instant>) {
        self.seen.remove(&request);
        self.seen.extend(wall_ms.and(seen).map(|at| (request, at)));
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
        let is_kept = |at: &u64| {
            Duration::from_millis(wall_ms.saturating_sub(*at)) < keep || has_lately_recalled(self)
        };
        let is_recent =
            self.carried.orders.seen.get(&request).is_some_and(|at| at.elapsed() < keep);
        if !is_recent && !self.carried.orders.all.get(&request).is_some_and(is_kept) {
            return self.carried.orders.batches.iter().try_for_each(|(number, batch)| {
                batch.digests.check_new(
                    self,
                    &Key::OrderBatch(*number).to_string(),
                    request,
                    wall_ms,
                )
            });
        }
        let served = "this request has begun a migration, whose record the ledger has lost";
        // One that is still under way comes back with its hosts.
        self.all_answered(served)?;
        Err(Problem::new(Code::TooOld, format!("{served}; look where the guest is")))
    }

    /// Whether one that a host still carries is of those that were trimmed.
    pub fn has_trimmed_order(&self, version: Version) -> bool {
        let orders = &self.carried.orders.by_time;
        orders.len() >= self.graves_kept()
            && orders.first().is_some_and(|(oldest, _)| version.stamp <= *oldest)
    }
}

/// The entry that the edit makes for the attempt's request, as a view will have it.
pub fn written_for(edit: &Edit, attempt: AttemptId) -> Option<Arc<Item>> {
    let request = request_of(attempt.0);
    let stamp: u64 = edit.written(&Key::Order(request))?;
    let (version, value) = (Version { rank: 0, stamp }, stamp.to_string());
    Some(Item::new(&Subject::Order(request), version, value.as_bytes(), false))
}

/// By number alone, since hosts would give back one that went by age.
pub fn trim(edit: &mut Edit, keep: Duration) {
    let (view, kept) = (edit.view, edit.view.graves_kept());
    let Orders { by_time, batches, .. } = &view.carried.orders;
    let surplus = by_time.len().saturating_sub(kept);
    // A host that is awaited may have a batch, which a new one would replace.
    let is_due = !view.is_gathering() && surplus > if view.has_all_answers() { 0 } else { kept };
    // The oldest order tells the time, since a clock that once ran ahead has dated the newest.
    let Some(&(now, _)) = by_time.first().filter(|_| is_due && !edit.is_full()) else { return };

    let count = |number: &u8| batches.get(number).map_or(0, |batch| batch.digests.count(now));
    let number = (0..BATCHES).min_by_key(|number| count(number) / ORDERS_A_BATCH).unwrap_or(0);
    let OrderBatch { stamp, mut digests } = batches.get(&number).cloned().unwrap_or_default();
    let subject = Key::OrderBatch(number).to_string();
    for &(wall_ms, request) in by_time.iter().take(surplus) {
        if edit.is_full() {
            break;
        }
        edit.delete(Key::Order(request));
        digests.note(edit, &subject, request, Window { wall_ms, keep });
        if view.attempts.range(ids_of(request, AttemptId)).next().is_none() {
            digests.note_lost_receipt();
        }
    }
    let next = |stamp: Stamp| now.max(stamp + 1);
    edit.put(Key::OrderBatch(number), &OrderBatch { stamp: next(stamp), digests });
    let is_spent = |(other, batch): &(&u8, &OrderBatch)| {
        !batch.digests.is_empty()
            && count(other) == 0
            && !edit.has_written(&Key::OrderBatch(**other))
    };
    if let Some((other, batch)) = batches.iter().find(is_spent) {
        edit.put(
            Key::OrderBatch(*other),
            &OrderBatch { stamp: next(batch.stamp), ..OrderBatch::default() },
        );
    }
}
