//! What uncordons did, so that no repeat of one, or of a cordon that it ended, acts again.
//! One that ended nothing also stands for any other request that has been [`Served`](crate::request::Served).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::apply::toggle;
use crate::hosts::intent::CordonId;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Receipt {
    /// A hash of the cordon or the drain that it named, or of the change that it asked for.
    pub target: u64,
    pub ended: Vec<CordonId>,
    /// Whether other cordons remained. Only earlier releases read it.
    pub cordoned: bool,
    /// Whether it was an uncordon by force. 0.5.0 did not note that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub forced: Option<bool>,
}

#[derive(Default)]
pub struct Receipts {
    by_request: BTreeMap<u64, (Receipt, Instant)>,
    by_age: BTreeSet<(Instant, u64)>,
    ended: BTreeSet<CordonId>,
}

impl Receipts {
    pub fn get(&self, request: u64) -> Option<&Receipt> {
        self.by_request.get(&request).map(|(receipt, _)| receipt)
    }

    pub fn len(&self) -> usize {
        self.by_request.len()
    }

    pub fn ended_cordon(&self, among: RangeInclusive<CordonId>) -> Option<CordonId> {
        self.ended.range(among).next().copied()
    }

    /// When each request's was seen, oldest first.
    pub fn by_age(&self) -> impl Iterator<Item = (Instant, u64)> {
        self.by_age.iter().copied()
    }

    pub(super) fn set(&mut self, request: u64, receipt: Option<Receipt>, now: Instant) {
        let (old, new) = (self.by_request.remove(&request), receipt.map(|it| (it, now)));
        for (entry, add) in [(&old, false), (&new, true)] {
            let Some((receipt, seen)) = entry else { continue };
            toggle(&mut self.by_age, (*seen, request), add);
            receipt.ended.iter().for_each(|id| toggle(&mut self.ended, *id, add));
        }
        self.by_request.extend(new.map(|new| (request, new)));
    }
}
