//! Ids that remember the request that made them.
//!
//! The upper half of a guest's, migration's or drain's id is a hash of the request id, and the lower
//! half is random. A repeat thus finds the first answer through any controller with no record of its
//! own, even after the ledger was rebuilt from the hosts, and still no id is ever used twice.

mod digests;

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use stillpoint_api::{Code, Problem, Result};
use stillpoint_protocol::Entropy;

pub(crate) use self::digests::note_loss;
pub use self::digests::{
    Digests, Window, has_lately_lost_writes, has_lately_recalled, note_recall,
};
use crate::key::{Key, hash, hash_with};
use crate::records::Stamp;
use crate::store::Edit;
use crate::view::{Receipt, View};

/// The most that a list of the latest things has after a merge.
const MERGED: usize = 32;

/// The terms of a request that can have no repeat, or that an earlier release has served.
const UNKNOWN: u64 = 0;

/// Uncordons that are remembered at once, in the whole cluster.
pub const MAX_RECEIPTS: usize = 500_000;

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
        ids_of(request_of(self.value), wrap)
    }

    /// Makes the transaction fail if another delivery of the request gets there first.
    pub fn guard(self, edit: &mut Edit) {
        if self.has_request {
            edit.touch(Key::name_guard(request_of(self.value)));
        }
    }
}

/// The hash of the request that was given this id, if one was.
pub fn request_of(id: u128) -> u64 {
    (id >> 64) as u64
}

/// The ids that the request with this hash can be given.
pub fn ids_of<T>(request: u64, wrap: impl Fn(u128) -> T) -> RangeInclusive<T> {
    let first = u128::from(request) << 64;
    wrap(first)..=wrap(first | u128::from(u64::MAX))
}

/// Adds to a list of the latest things, and returns the one that makes way. A merged list stays
/// longer than `kept`, so each of its parts lasts as long as it would have alone.
pub fn push_latest<T>(latest: &mut Vec<T>, new: T, kept: usize) -> Option<T> {
    latest.push(new);
    (latest.len() > kept).then(|| latest.remove(0))
}

/// Keeps both lists, since no clock tells which is the later. Returns those that do not fit.
pub fn merge_latest<T: Copy + PartialEq>(latest: &mut Vec<T>, forgotten: &[T]) -> Vec<T> {
    latest.retain(|it| !forgotten.contains(it));
    let room = MERGED.saturating_sub(forgotten.len()).max(MERGED / 2);
    let mut surplus: Vec<T> = latest.drain(..latest.len().saturating_sub(room)).collect();
    latest.splice(..0, forgotten.iter().copied());
    surplus.extend(latest.drain(..latest.len().saturating_sub(MERGED)));
    surplus
}

/// Hashes of the last few requests that changed a record, so that a late repeat of one does not
/// undo a later one. An earlier one has a receipt, under the record's `subject`.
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
        merge_latest(&mut self.0, &earlier.0);
    }

    pub fn has(&self, view: &View, subject: &str, request: u64) -> bool {
        self.0.contains(&request) || view.receipts.get(hash_with(request, subject)).is_some()
    }

    /// None for a repeat.
    pub fn and(&self, edit: &mut Edit, subject: &str, request: u64) -> Result<Option<Self>> {
        let change = Change { request, terms: UNKNOWN };
        Ok(self.and_change(&Asked::default(), edit, subject, change)?.map(|(served, _)| served))
    }

    /// None for a repeat. An id that has made another change is refused.
    fn and_change(
        &self,
        terms: &Asked,
        edit: &mut Edit,
        subject: &str,
        change: Change,
    ) -> Result<Option<(Self, Asked)>> {
        let request = change.request;
        if self.has(edit.view, subject, request) {
            let receipt = edit.view.receipts.get(hash_with(request, subject));
            let first = terms.of(request).or(receipt.map(|it| it.target)).unwrap_or(UNKNOWN);
            return if [UNKNOWN, change.terms].contains(&first) { Ok(None) } else { Err(reused()) };
        }
        let mut served = self.clone();
        let earlier = push_latest(&mut served.0, request, Self::REMEMBERED);
        if earlier.is_some() && edit.view.receipts.len() >= MAX_RECEIPTS / 2 {
            let detail = format!("{} changes are remembered already", MAX_RECEIPTS / 2);
            return Err(Problem::new(Code::Overloaded, detail));
        }
        if let Some(request) = &earlier {
            let receipt =
                Receipt { target: terms.of(*request).unwrap_or(UNKNOWN), ..Receipt::default() };
            edit.put(Key::Receipt(hash_with(*request, subject)), &receipt);
        }
        let terms = Asked(vec![(request, change.terms)]).and(terms, &served);
        Ok(Some((served, terms)))
    }
}

/// Hashes of a request's id and of what it asks for.
#[derive(Clone, Copy)]
pub struct Change {
    request: u64,
    terms: u64,
}

impl Change {
    pub fn new(request_id: Option<&str>, asked: &impl Serialize, entropy: &Entropy) -> Self {
        match request_id {
            Some(id) => Self { request: hash(id), terms: hash_terms(asked) },
            None => Self { request: entropy.draw(), terms: UNKNOWN },
        }
    }

    /// What a record remembers of its requests once it has served this one too. None for a repeat.
    /// What is `known` ends with the time of the record's last change.
    pub fn serve(
        self,
        edit: &mut Edit,
        subject: &str,
        known: Option<(&Served, &Asked, &Digests, Stamp)>,
        window: Window,
    ) -> Result<Option<(Served, Asked, Digests)>> {
        let known = known.map(|(served, terms, digests, changed)| {
            let dropped = (served.0.len() >= Served::REMEMBERED).then_some(changed);
            (served.clone(), terms.clone(), digests.or_lacking(dropped))
        });
        let (served, terms, mut digests) = known.unwrap_or_default();
        let Some((served, terms)) = served.and_change(&terms, edit, subject, self)? else {
            return Ok(None);
        };
        digests.check_whole(edit.view, window)?;
        digests.check_new(edit.view, subject, self.request, window.wall_ms)?;
        digests.note(edit, subject, self.request, window);
        Ok(Some((served, terms, digests)))
    }
}

/// What the [`Served`] requests asked for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Asked(Vec<(u64, u64)>);

impl Asked {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn of(&self, request: u64) -> Option<u64> {
        self.0.iter().find(|it| it.0 == request && it.1 != UNKNOWN).map(|it| it.1)
    }

    /// What either knows of the `served` requests.
    pub fn and(&self, other: &Self, served: &Served) -> Self {
        let known = |request: &u64| Some((*request, self.of(*request).or(other.of(*request))?));
        Self(served.0.iter().filter_map(known).collect())
    }
}

/// For a request that is safe to repeat: refuses it if it was first made with other terms.
pub fn bind_terms(edit: &mut Edit, request: &str, asked: &impl Serialize) -> Result<()> {
    let (key, target) = (hash(request), hash_terms(asked));
    match edit.view.receipts.get(key) {
        Some(first) if first.target != target => return Err(reused()),
        Some(_) => {}
        None => edit.put(Key::Receipt(key), &Receipt { target, ..Receipt::default() }),
    }
    Ok(())
}

pub fn hash_terms(asked: &impl Serialize) -> u64 {
    hash(&serde_json::to_string(asked).expect("a request has only string keys"))
}

pub fn reused() -> Problem {
    Problem::invalid("the request id was used before for a different request")
}
