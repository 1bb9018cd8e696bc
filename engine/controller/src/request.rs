//! Ids that remember the request that made them.
//!
//! The upper half of a guest's, migration's or drain's id is a hash of the request id, and the lower
//! half is random. A repeat thus finds the first answer through any controller with no record of its
//! own, even after the ledger was rebuilt from the hosts, and still no id is ever used twice.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use stillpoint_protocol::Entropy;

use crate::key::{Key, hash};
use crate::store::Edit;

#[derive(Clone, Copy)]
pub struct FreshId {
    pub value: u128,
    has_request: bool,
}

impl FreshId {
    pub fn new(request_id: Option<&str>, entropy: &Entropy) -> Self {
        let upper = request_id.map_or_else(|| entropy.draw(), hash);
        let value = u128::from(upper) << 64 | u128::from(entropy.draw::<u64>());
        Self { value, has_request: request_id.is_some() }
    }

    /// The ids that the same request may have been given before.
    pub fn siblings<T>(self, wrap: impl Fn(u128) -> T) -> RangeInclusive<T> {
        let lower = u128::from(u64::MAX);
        wrap(self.value & !lower)..=wrap(self.value | lower)
    }

    /// Makes the transaction fail if another delivery of the request gets there first.
    pub fn guard(self, edit: &mut Edit) {
        if self.has_request {
            edit.touch(Key::name_guard((self.value >> 64) as u64));
        }
    }
}

/// Hashes of the last few requests that changed a record, so that a late repeat of one does not
/// undo a later one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Served(Vec<u64>);

impl Served {
    const REMEMBERED: usize = 8;

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether `other` has served the last of these too.
    pub fn is_behind(&self, other: &Self) -> bool {
        self.0.last().is_none_or(|last| other.0.contains(last))
    }

    pub fn add_earlier(&mut self, earlier: &Self) {
        self.0.retain(|request| !earlier.0.contains(request));
        self.0.splice(..0, earlier.0.iter().copied());
        self.0.drain(..self.0.len().saturating_sub(Self::REMEMBERED));
    }

    /// None for a repeat.
    pub fn and(&self, request: u64) -> Option<Self> {
        let kept = &self.0[self.0.len().saturating_sub(Self::REMEMBERED - 1)..];
        (!self.0.contains(&request)).then(|| Self([kept, &[request]].concat()))
    }
}

pub fn reused() -> stillpoint_api::Problem {
    stillpoint_api::Problem::invalid("the request id was used before for a different request")
}
