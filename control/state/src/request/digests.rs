//! What hosts carry of requests whose receipts only the ledger has.
//!
//! A Bloom filter never misses a request, but takes a few new ones for repeats. So it is asked only
//! by a ledger that has lost the receipts, which a witness among those shows.

use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::{Deserialize, Serialize};
use stillpoint_api::{Code, Problem, Result};

use crate::key::{Key, hash, hash_with};
use crate::records::is_zero;
use crate::store::Edit;
use crate::view::{Receipt, View};

/// A filter has a bit for each `u16`.
const BYTES: usize = 8192;
const BITS_A_REQUEST: u64 = 8;

/// Two cover the time for which a request is kept, and a ledger that forgets begins another.
const MAX_FILTERS: usize = 3;

/// So few are taken for no other request. They need no witness, and a change of every guest's
/// rules thus uses up no receipts.
const FEW: usize = 8;

/// The wall clock's time, and how long a request that is served now is remembered.
#[derive(Clone, Copy)]
pub struct Window {
    pub wall_ms: u64,
    pub keep: Duration,
}

impl Window {
    fn keep_ms(self) -> u64 {
        u64::try_from(self.keep.as_millis()).unwrap_or(u64::MAX).max(1)
    }
}

/// The requests that one record has served lately, however many.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Digests {
    /// Oldest first.
    filters: Vec<Filter>,
    /// The witness names this too, unless the ledger has lost receipts.
    last: u64,
    /// Requests up to this time may be in no filter, since a controller of 0.4.0 has dropped those.
    #[serde(default, skip_serializing_if = "is_zero")]
    lacking_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Filter {
    until_ms: u64,
    requests: usize,
    /// The witness was missing, and has been written again since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    lacks_receipts: bool,
    bits: Bits,
}

fn witness(subject: &str) -> u64 {
    hash_with(hash("witness"), subject)
}

/// Names a receipt, which lasts as long as a request's does, and by no wall clock.
const RECALL: &str = "recall of lost records";

/// The same, for a recall that has shown a loss. Not each does.
const LOSS: &str = "loss of writes";

/// None if this incarnation has written it.
fn once_more(view: &View, name: &str) -> Option<(Key, Receipt)> {
    let target = hash(&view.incarnation.to_string());
    let is_due = view.receipts.get(hash(name)).is_none_or(|it| it.target != target);
    is_due.then(|| (Key::Receipt(hash(name)), Receipt { target, ..Receipt::default() }))
}

/// Comes before hosts give back what the ledger has lost.
pub fn note_recall(edit: &mut Edit) {
    if let Some((key, receipt)) = once_more(edit.view, RECALL) {
        edit.put(key, &receipt);
    }
}

pub(crate) fn note_loss(edit: &mut Edit) {
    if let Some((key, receipt)) = once_more(edit.view, LOSS) {
        edit.put_if_it_fits(key, &receipt);
    }
}

pub fn has_lately_lost_writes(view: &View) -> bool {
    view.receipts.get(hash(LOSS)).is_some()
}

/// Whether a request whose receipt was lost may be recent, whatever the wall clock says of it.
pub fn has_lately_recalled(view: &View) -> bool {
    view.receipts.get(hash(RECALL)).is_some()
}

impl Digests {
    pub fn is_empty(&self) -> bool {
        self.filters.is_empty() && self.lacking_ms == 0
    }

    fn live(&self, wall_ms: u64) -> impl Iterator<Item = &Filter> {
        self.filters.iter().filter(move |filter| wall_ms < filter.until_ms)
    }

    pub fn count(&self, wall_ms: u64) -> usize {
        self.live(wall_ms).map(|filter| filter.requests).sum()
    }

    fn lacks_witness(&self, view: &View, subject: &str) -> bool {
        view.receipts.get(witness(subject)).is_none_or(|witness| witness.target != self.last)
    }

    fn without_receipts(&self, view: &View, subject: &str) -> impl Iterator<Item = &Filter> {
        let lacks_witness = self.lacks_witness(view, subject);
        self.filters.iter().filter(move |filter| filter.lacks_receipts || lacks_witness)
    }

    /// Refuses a request that has no receipt, if the ledger may have lost that.
    pub fn check_new(&self, view: &View, subject: &str, request: u64, wall_ms: u64) -> Result<()> {
        let is_in_doubt = |filter: &Filter| {
            filter.may_have(request) && (wall_ms < filter.until_ms || has_lately_recalled(view))
        };
        if self.without_receipts(view, subject).any(is_in_doubt) { Err(too_old()) } else { Ok(()) }
    }

    /// Only 0.4.0 leaves none in a record whose list of requests is full. Those that have left the
    /// list were made by `dropped_ms`.
    pub fn or_lacking(&self, dropped_ms: Option<u64>) -> Self {
        let lacking_ms = dropped_ms.filter(|_| self.is_empty()).unwrap_or(self.lacking_ms);
        Self { lacking_ms, ..self.clone() }
    }

    /// Refuses every request that has no receipt, while nothing tells a repeat from a new one.
    pub fn check_whole(&self, view: &View, window: Window) -> Result<()> {
        let left = self.lacking_ms.saturating_add(window.keep_ms()).saturating_sub(window.wall_ms);
        if self.lacking_ms == 0 || left == 0 || !has_lately_lost_writes(view) {
            return Ok(());
        }
        let detail = format!(
            "the ledger has lost writes, and a controller of 0.4.0 has kept no other trace of \
             earlier requests; for {} more minutes, none can be told from a repeat",
            left.div_ceil(60_000)
        );
        Err(Problem::new(Code::TooOld, detail))
    }

    /// Adds the request, and writes the witness.
    pub fn note(&mut self, edit: &mut Edit, subject: &str, request: u64, window: Window) {
        let key = Key::Receipt(witness(subject));
        let lacks_witness = !edit.has_written(&key) && self.lacks_witness(edit.view, subject);
        let needs_witness = !lacks_witness || self.count(window.wall_ms) >= FEW;
        for filter in &mut self.filters {
            filter.lacks_receipts |=
                lacks_witness && (needs_witness || filter.until_ms <= window.wall_ms);
        }
        self.add(request, window, has_lately_recalled(edit.view));
        if needs_witness {
            edit.put(key, &Receipt { target: request, ..Receipt::default() });
        }
    }

    /// The last request had no receipt even when it was added.
    pub fn note_lost_receipt(&mut self) {
        self.filters.last_mut().into_iter().for_each(|filter| filter.lacks_receipts = true);
    }

    fn add(&mut self, request: u64, window: Window, doubts_clock: bool) {
        let (wall_ms, keep) = (window.wall_ms, window.keep_ms());
        let until_ms = wall_ms.saturating_add(keep);
        let mut new = Filter { until_ms, requests: 1, ..Filter::default() };
        bits_of(request).for_each(|bit| new.bits.set(bit));
        self.last = request;
        self.filters.retain(|it| wall_ms < it.until_ms || doubts_clock && it.lacks_receipts);
        match self.filters.last_mut() {
            Some(open) if !open.lacks_receipts && open.until_ms / keep == until_ms / keep => {
                open.absorb(&new)
            }
            _ => self.push(new),
        }
    }

    /// For a later record, whose subject has none of their receipts. Only filters of one period are
    /// joined, or a name that is reused all the time would never lose a request.
    pub fn for_namesake(&self, view: &View, window: Window) -> Self {
        let is_kept = |it: &&Filter| window.wall_ms < it.until_ms || has_lately_recalled(view);
        let period = |filter: &Filter| filter.until_ms / window.keep_ms();
        let mut heir = Self::default();
        for filter in self.filters.iter().filter(is_kept) {
            match heir.filters.iter_mut().find(|it| period(it) == period(filter)) {
                Some(same) => same.absorb(filter),
                None => heir.push(Filter { lacks_receipts: true, ..filter.clone() }),
            }
        }
        heir
    }

    /// Takes in those of a record that the ledger had forgotten.
    pub fn merge(&mut self, mut forgotten: Self) {
        self.lacking_ms = self.lacking_ms.max(forgotten.lacking_ms);
        // A host that has only missed many writes is merged too, and no receipt is lost then.
        forgotten.filters.retain(|other| !self.filters.iter().any(|own| own.covers(other)));
        let own = std::mem::take(&mut self.filters);
        let others = forgotten.filters.into_iter().map(|it| Filter { lacks_receipts: true, ..it });
        others.chain(own).for_each(|filter| self.push(filter));
    }

    fn push(&mut self, filter: Filter) {
        self.filters.push(filter);
        if self.filters.len() > MAX_FILTERS {
            let second = self.filters.remove(1);
            self.filters[0].absorb(&second);
        }
    }
}

fn too_old() -> Problem {
    Problem::new(
        Code::TooOld,
        "this request id has probably been served, but its answer is gone; \
         look how things stand, and use a new id if need be",
    )
}

fn bits_of(request: u64) -> impl Iterator<Item = u16> {
    let seed = hash_with(request, "bits");
    (0..BITS_A_REQUEST).map(move |number| hash_with(seed ^ number, "") as u16)
}

impl Filter {
    fn may_have(&self, request: u64) -> bool {
        bits_of(request).all(|bit| self.bits.has(bit))
    }

    fn covers(&self, other: &Self) -> bool {
        self.until_ms >= other.until_ms && other.bits.all().iter().all(|bit| self.bits.has(*bit))
    }

    fn absorb(&mut self, other: &Self) {
        self.until_ms = self.until_ms.max(other.until_ms);
        self.requests += other.requests;
        self.lacks_receipts |= other.lacks_receipts;
        other.bits.all().into_iter().for_each(|bit| self.bits.set(bit));
    }
}

/// The numbers of the set bits, until a bitmap is no longer. Most records have few requests.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
struct Bits(Vec<u8>);

impl Bits {
    fn listed(&self) -> Option<&[[u8; 2]]> {
        (self.0.len() < BYTES).then(|| self.0.as_chunks().0)
    }

    fn has(&self, bit: u16) -> bool {
        match self.listed() {
            Some(listed) => listed.contains(&bit.to_le_bytes()),
            None => self.0[usize::from(bit / 8)] & 1 << (bit % 8) != 0,
        }
    }

    fn all(&self) -> Vec<u16> {
        match self.listed() {
            Some(listed) => listed.iter().copied().map(u16::from_le_bytes).collect(),
            None => (0..=u16::MAX).filter(|bit| self.has(*bit)).collect(),
        }
    }

    fn set(&mut self, bit: u16) {
        if self.0.len() + 2 < BYTES {
            return self.0.extend(bit.to_le_bytes());
        }
        if self.listed().is_some() {
            let listed = std::mem::replace(self, Self(vec![0; BYTES]));
            listed.all().into_iter().for_each(|bit| self.set(bit));
        }
        self.0[usize::from(bit / 8)] |= 1 << (bit % 8);
    }
}

impl From<Bits> for String {
    fn from(bits: Bits) -> Self {
        STANDARD.encode(bits.0)
    }
}

impl TryFrom<String> for Bits {
    type Error = base64::DecodeError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        STANDARD.decode(text).map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn has(digests: &Digests, request: u64, wall_ms: u64) -> bool {
        digests.live(wall_ms).any(|filter| filter.may_have(request))
    }

    fn at(wall_ms: u64) -> Window {
        Window { wall_ms, keep: Duration::from_secs(1) }
    }

    #[test]
    fn no_request_is_missed_and_few_new_ones_are_refused() {
        for (served, most_refused, most_bytes) in
            [(2, 0, 150), (500, 0, 11_100), (2000, 5, 11_100), (4000, 100, 11_100)]
        {
            let mut digests = Digests::default();
            (0..served).for_each(|request| digests.add(request, at(0), false));
            let text = serde_json::to_string(&digests).unwrap();
            let digests: Digests = serde_json::from_str(&text).unwrap();
            let is_refused = |request: &u64| has(&digests, *request, 0);
            assert!((0..served).all(|request| is_refused(&request)));
            let refused = (served..served + 100_000).filter(is_refused).count();
            assert!(refused <= most_refused, "{refused} after {served}");
            assert!(text.len() <= most_bytes, "{} bytes for {served}", text.len());
        }
    }

    #[test]
    fn a_name_that_is_reused_all_the_time_keeps_each_request_for_its_time() {
        let (view, mut digests) = (View::default(), Digests::default());
        for now in (0..10_000).step_by(10) {
            if now % 70 == 0 {
                digests = digests.for_namesake(&view, at(now));
            }
            digests.add(now, at(now), false);
            assert!(has(&digests, now.saturating_sub(990), now));
            assert!(now < 2000 || !has(&digests, now - 2000, now));
        }
    }

    #[test]
    fn a_busy_record_keeps_each_request_for_its_time_and_at_most_twice_that() {
        let mut digests = Digests::default();
        for now in (0..10_000).step_by(10) {
            digests.add(now, at(now), false);
            assert!(has(&digests, now.saturating_sub(990), now));
            assert!(now < 2000 || !has(&digests, now - 2000, now));
        }
    }
}
