//! The memory that keeps a repeated request from acting twice.
//!
//! It is a log that only grows at one end, so a migration sends most of it while the guest runs
//! and only the newest entries in the final pause. Of older entries it keeps only digests.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU32;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;

use crate::archive::Record;
use crate::digests::{Digest, Digests, Remnant, Run, Sorted};
use crate::served::{Kind, Served, Tally};
use crate::{Answer, AttemptId, Command, DeliveryId, Epoch, Refusal, RunState};

/// How many receipts a guest keeps. A command leaves one, and a withdrawal two.
pub const RECEIPT_WINDOW: usize = 32_768;

/// What a receipt is filed under.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Key(#[serde(with = "serde_bytes")] [u8; 16]);

impl Key {
    fn of(namespace: u64, bytes: &[u8]) -> Self {
        Self(XxHash3_128::oneshot_with_seed(namespace, bytes).to_le_bytes())
    }

    pub fn request(id: &str) -> Self {
        Self::of(0, id.as_bytes())
    }

    pub fn withdrawn(delivery: DeliveryId) -> Self {
        Self::of(1, &delivery.0.to_le_bytes())
    }

    pub fn lapsed(hold: Epoch) -> Self {
        Self::of(2, &hold.to_le_bytes())
    }

    pub fn abandoned(attempt: AttemptId) -> Self {
        Self::of(3, &attempt.0.to_le_bytes())
    }

    /// Its owner has ended it by the pause's request id.
    pub fn cancelled(hold: Epoch) -> Self {
        Self::of(4, &hold.to_le_bytes())
    }

    /// Somebody other than its owner has ended it.
    pub fn broken(hold: Epoch) -> Self {
        Self::of(5, &hold.to_le_bytes())
    }

    /// One of very many deliveries that were granted this hold.
    pub fn granted(hold: Epoch, delivery: DeliveryId) -> Self {
        Self::of(6, &[&hold.to_le_bytes()[..], &delivery.0.to_le_bytes()].concat())
    }

    /// The guest was booted in a lost one's place.
    pub fn successor() -> Self {
        Self::of(7, &[])
    }

    /// Its receipt says who took this snapshot's hold.
    pub fn taker(hold: Epoch) -> Self {
        Self::of(16, &hold.to_le_bytes())
    }

    /// Its receipt names the caller that has barred this request id, unless another has too.
    pub fn sole_barrer(id: &str) -> Self {
        Self::of(40, id.as_bytes())
    }

    /// Its receipt has the timeout of the shutdown with this request id.
    pub fn timeout(id: &str) -> Self {
        Self::of(48, id.as_bytes())
    }

    /// The guest has lost its memory under this hold.
    pub fn died_under(hold: Epoch) -> Self {
        Self::of(17, &hold.to_le_bytes())
    }

    /// Their receipts have a state's `restarted_at` and `restarts`.
    pub fn of_restart() -> [Self; 2] {
        [Self::of(18, &[]), Self::of(19, &[])]
    }

    /// Its receipt has the second in which the inherited sieves end.
    pub fn inherited_sieves() -> Self {
        Self::of(20, &[])
    }

    /// An earlier guest of the name has served more under automatic ids than it has passed on.
    pub fn forgetful_namesake() -> Self {
        Self::of(21, &[])
    }

    /// Its receipt has the first epoch of a guest that follows another of its name.
    pub fn first_epoch() -> Self {
        Self::of(22, &[])
    }

    /// Stands for any key with this digest, of which an earlier process had a receipt.
    pub fn inherited(digest: u64) -> Self {
        Self(u128::from(digest).to_le_bytes())
    }

    /// Its digest, as a number.
    pub fn short(&self) -> u64 {
        u64::from_le_bytes(self.digest())
    }

    /// Digests are in the order of their keys.
    fn digest(&self) -> Digest {
        self.0.as_chunks().0[0]
    }
}

/// Three of the verbs of a [`fingerprint`].
const SUSPEND: u32 = 4;
const POWER: u32 = 6;
const SNAPSHOT: u32 = 7;

impl Kind {
    pub fn of(fingerprint: u32, is_chosen: bool) -> Self {
        match (fingerprint & 7, is_chosen) {
            (SUSPEND | POWER, true) => Self::Drastic,
            (SUSPEND | POWER, false) => Self::DrasticAutomatic,
            (SNAPSHOT, true) => Self::Snapshot,
            (_, true) => Self::Chosen,
            (_, false) => Self::Other,
        }
    }
}

/// Tells a repeat from another command that reuses its id.
pub(crate) fn fingerprint(command: &Command) -> u32 {
    let (verb, subject) = match command {
        Command::Pause { .. } | Command::Withdraw => (0, 0),
        Command::Renew { epoch, .. } => (1, *epoch),
        Command::Resume { epoch } => (2, *epoch),
        Command::CancelPause { request_id } => {
            (3, XxHash3_128::oneshot(request_id.as_bytes()) as _)
        }
        Command::Suspend => (SUSPEND, 0),
        Command::Wake { epoch } => (5, *epoch),
        Command::Reboot => (POWER, 0),
        Command::Snapshot { .. } => (SNAPSHOT, 0),
        // The verbs are used up, and a reboot has no subject.
        Command::Shutdown { force, .. } => (POWER, 1 + u64::from(*force)),
        Command::Start { after } => (POWER, after.map_or(3, |epoch| epoch.wrapping_add(4))),
    };
    (subject as u32) << 3 | verb
}

/// The fingerprint leaves the ttl out, and the last release must find the same one.
fn ttl_digest(ttl: Option<Duration>) -> NonZeroU32 {
    let nanos = ttl.map_or(u128::MAX, |ttl| ttl.as_nanos());
    NonZeroU32::new(XxHash3_128::oneshot(&nanos.to_le_bytes()) as u32).unwrap_or(NonZeroU32::MIN)
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Receipt {
    Answered {
        fingerprint: u32,
        outcome: Result<Answer, Refusal>,
    },
    /// The key alone says what happened.
    Noted,
    /// Cancels an earlier receipt under this key.
    Void,
}

impl Receipt {
    /// In a form that earlier releases carry.
    pub fn of_number(number: u64) -> Self {
        Self::Answered { fingerprint: 0, outcome: Ok(Answer::accepted(number)) }
    }

    pub fn number(&self) -> Option<u64> {
        match self {
            Self::Answered { outcome: Ok(Answer::Accepted { epoch, .. }), .. } => Some(*epoch),
            _ => None,
        }
    }

    /// For an [inherited](Key::inherited) key, so that [`Receipts::served`] can tell its kind.
    pub fn inherited(kind: Kind) -> Self {
        let fingerprint = match kind {
            Kind::Drastic => POWER,
            Kind::Snapshot => SNAPSHOT,
            _ => 0,
        };
        Self::Answered { fingerprint, outcome: Ok(Answer::accepted(0)) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "PackedEntry", from = "PackedEntry")]
struct Entry {
    key: Key,
    epoch: Epoch,
    receipt: Receipt,
    /// Its digest is kept by time, and not by number. It travels beside the entry.
    is_lasting: bool,
    /// The [`ttl_digest`] of its request, if that is known. It travels beside the entry too.
    ttl: Option<NonZeroU32>,
}

/// A window's worth of field names would treble what a move carries, so the usual receipts travel
/// without them. These forms never change: a receipt that has more to say goes whole.
#[derive(Serialize, Deserialize)]
struct PackedEntry(Key, Epoch, Packed);

#[derive(Serialize, Deserialize)]
enum Packed {
    Whole(Receipt),
    #[serde(rename = "h")]
    Held(u32, Epoch, bool),
    #[serde(rename = "a")]
    Accepted(u32, Epoch),
    #[serde(rename = "r")]
    Released(u32, Epoch, RunState, u32),
}

impl From<Entry> for PackedEntry {
    fn from(Entry { key, epoch: filed_at, receipt, .. }: Entry) -> Self {
        let packed = match receipt {
            Receipt::Answered { fingerprint, outcome: Ok(ref answer) } => match *answer {
                Answer::Held { epoch, was_executing, .. } => {
                    Packed::Held(fingerprint, epoch, was_executing)
                }
                Answer::Accepted { epoch, .. } => Packed::Accepted(fingerprint, epoch),
                Answer::Released { epoch, state, holds_left, .. } => {
                    Packed::Released(fingerprint, epoch, state, holds_left)
                }
                _ => Packed::Whole(receipt),
            },
            _ => Packed::Whole(receipt),
        };
        Self(key, filed_at, packed)
    }
}

impl From<PackedEntry> for Entry {
    fn from(PackedEntry(key, filed_at, packed): PackedEntry) -> Self {
        let answered = |fingerprint, answer| Receipt::Answered { fingerprint, outcome: Ok(answer) };
        let receipt = match packed {
            Packed::Whole(receipt) => receipt,
            Packed::Held(fingerprint, epoch, was_executing) => {
                answered(fingerprint, Answer::held(epoch, was_executing))
            }
            Packed::Accepted(fingerprint, epoch) => answered(fingerprint, Answer::accepted(epoch)),
            Packed::Released(fingerprint, epoch, state, holds_left) => {
                answered(fingerprint, Answer::released(epoch, state, holds_left))
            }
        };
        // For a sender that does not say.
        let is_lasting = matches!(receipt, Receipt::Answered { .. });
        Self { key, epoch: filed_at, receipt, is_lasting, ttl: None }
    }
}

/// A stretch of a guest's receipts, on its way to another host.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReceiptBatch {
    first: u64,
    /// Set if the entries before `first` are forgotten: the epoch of the newest of them.
    horizon: Option<Epoch>,
    entries: Vec<Entry>,
    /// The digests of what was asked for and has left the window.
    #[serde(default)]
    runs: Vec<Run>,
    #[serde(default)]
    oblivion: Option<Epoch>,
    /// For each entry, 1 if it is lasting.
    #[serde(default, with = "serde_bytes")]
    lasting: Vec<u8>,
    /// For each entry, the four bytes of its `ttl`, or zeros. Empty if none has one.
    #[serde(default, with = "serde_bytes")]
    ttls: Vec<u8>,
    /// Set if the receiver lacks runs that are gone. These and `runs` then replace all that it has.
    #[serde(default)]
    remnants: Option<VecDeque<Remnant>>,
}

impl ReceiptBatch {
    /// Where the next batch starts.
    pub fn end(&self) -> u64 {
        self.first.saturating_add(self.entries.len() as u64)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Receipts {
    window: usize,
    /// The position of the oldest entry in the guest's whole log.
    first: u64,
    entries: VecDeque<Entry>,
    newest: BTreeMap<Key, u64>,
    /// The epoch of the newest forgotten entry.
    horizon: Option<Epoch>,
    digests: Digests,
}

impl Receipts {
    pub fn new(window: usize) -> Self {
        let (entries, newest, digests) = Default::default();
        Self { window, first: 0, entries, newest, horizon: None, digests }
    }

    fn end(&self) -> u64 {
        self.first + self.entries.len() as u64
    }

    pub fn get(&self, key: Key) -> Option<&Receipt> {
        let position = self.newest.get(&key)?;
        Some(&self.entries[(position - self.first) as usize].receipt)
            .filter(|receipt| **receipt != Receipt::Void)
    }

    /// Adds its request's ttl to the receipt under `key`.
    pub fn note_ttl(&mut self, key: Key, ttl: Option<Duration>) {
        if let Some(position) = self.newest.get(&key) {
            self.entries[(position - self.first) as usize].ttl = Some(ttl_digest(ttl));
        }
    }

    /// Whether the request whose receipt is under `key` is known to have named another.
    pub fn had_another_ttl(&self, key: Key, ttl: Option<Duration>) -> bool {
        let first = self.newest.get(&key).map(|at| &self.entries[(at - self.first) as usize]);
        first.and_then(|entry| entry.ttl).is_some_and(|first| first != ttl_digest(ttl))
    }

    /// Whether something was filed under `key`, and only its digest is left.
    pub fn has_faded(&self, key: Key) -> bool {
        let is_inherited = || self.newest.contains_key(&Key::inherited(key.short()));
        !self.newest.contains_key(&key) && (is_inherited() || self.digests.has(key.digest()))
    }

    /// Whether an earlier process's archive has it.
    pub fn has_inherited(&self, key: Key) -> bool {
        self.digests.has_inherited(key.digest())
    }

    pub fn inherit<'a>(&mut self, records: impl Iterator<Item = Record<'a>>, now: Duration) {
        let before = self.digests.remnants.len();
        self.digests.inherit(records, now);
        if self.digests.remnants.len() == before {
            return;
        }
        // Every release passes remnants on if the log's first run seems to be gone.
        let gap = 2 * self.window as u64;
        let ends = self.digests.runs.iter_mut().map(|run| &mut run.end);
        ends.chain(self.newest.values_mut()).chain([&mut self.first]).for_each(|it| *it += gap);
        if self.digests.runs.is_empty() {
            let (sorted, lasting) = Default::default();
            self.digests.runs.push_back(Run { end: gap, epoch: 0, sorted, lasting });
        }
        self.horizon.get_or_insert(0);
    }

    /// Gives `record` each lasting digest from `position` on, and perhaps earlier ones. The last record
    /// has the `tally`. Returns where to go on.
    pub fn archive(&self, position: u64, tally: Tally, mut record: impl FnMut(Record)) -> u64 {
        let mut digests = Vec::new();
        if position < self.first {
            let Digests { runs, remnants, .. } = &self.digests;
            let lacks_remnants = self.has_lost_runs_after(position);
            for Remnant { sorted, until, .. } in remnants.iter().filter(|_| lacks_remnants) {
                record(Record { until: *until, tally: None, digests: sorted.all() });
            }
            let runs = runs.iter().filter(|run| position < run.end);
            runs.for_each(|run| digests.extend(run.lasting.all()));
        }
        let entries = self.entries.iter().skip(position.saturating_sub(self.first) as usize);
        let lasting = entries.filter(|it| it.is_lasting && self.get(it.key).is_some());
        digests.extend(lasting.map(|entry| entry.key.digest()));
        record(Record { until: None, tally: Some(tally), digests: &digests });
        self.end()
    }

    fn has_lost_runs_after(&self, position: u64) -> bool {
        let oldest = self.digests.runs.front();
        oldest.is_some_and(|run| position < run.end.saturating_sub(self.window as u64))
    }

    /// For a sender that has not listed what it has served.
    pub fn served(&self, now: Duration) -> Served {
        let (mut served, Digests { runs, remnants, .. }) = (Served::default(), &self.digests);
        let older = runs.iter().map(|it| &it.lasting).chain(remnants.iter().map(|it| &it.sorted));
        let older = older.flat_map(Sorted::all).map(|it| u64::from_le_bytes(*it));
        served.add_older_of_any_kind(older, now);
        for Entry { key, receipt, is_lasting, .. } in &self.entries {
            let Receipt::Answered { fingerprint, .. } = receipt else { continue };
            let kind = Kind::of(*fingerprint, *is_lasting);
            if !matches!(kind, Kind::Other) {
                served.add_new(key.short(), kind, now);
            }
        }
        served
    }

    /// For a key that says all by itself.
    pub fn has_noted(&self, key: Key) -> bool {
        self.get(key).is_some() || self.has_faded(key)
    }

    /// Whether all that was filed at `epoch` or later has left at least a digest.
    pub fn recognise_back_to(&self, epoch: Epoch) -> bool {
        self.digests.oblivion.is_none_or(|oblivion| oblivion < epoch)
    }

    /// Whether everything that was filed at `epoch` or later is still here.
    pub fn reach_back_to(&self, epoch: Epoch) -> bool {
        // The gap that carries an inheritance has had no entries.
        let is_gap = |run: &Run| run.end == self.first && run.sorted.all().is_empty();
        self.horizon.is_none_or(|horizon| horizon < epoch)
            || self.digests.runs.back().is_some_and(is_gap)
    }

    pub fn has_room_for_lasting(&self) -> bool {
        self.digests.has_room(self.window)
    }

    pub fn advance(&mut self, now: Duration) {
        self.digests.advance(now);
    }

    pub fn file(&mut self, key: Key, epoch: Epoch, receipt: Receipt) {
        self.file_as(false, key, epoch, receipt);
    }

    pub fn file_as(&mut self, is_lasting: bool, key: Key, epoch: Epoch, receipt: Receipt) {
        if self.entries.len() == self.window
            && let Some(oldest) = self.entries.pop_front()
        {
            if self.newest.get(&oldest.key) == Some(&self.first) {
                self.newest.remove(&oldest.key);
            }
            self.horizon = Some(oldest.epoch);
            self.first += 1;
        }
        self.newest.insert(key, self.end());
        self.entries.push_back(Entry { key, epoch, receipt, is_lasting, ttl: None });
        // The window now holds all that the last run does not.
        if self.end().is_multiple_of(self.window as u64) {
            let entries = self.newest.values().map(|at| &self.entries[(at - self.first) as usize]);
            let valid = entries.filter(|entry| entry.receipt != Receipt::Void);
            let digest = |entry: &Entry| entry.key.digest();
            let lasting = Sorted::new(valid.clone().filter(|entry| entry.is_lasting).map(digest));
            let run =
                Run { end: self.end(), epoch, sorted: Sorted::new(valid.map(digest)), lasting };
            self.digests.add(run, self.window);
        }
    }

    pub fn since(&self, position: u64) -> ReceiptBatch {
        let first = position.clamp(self.first, self.end());
        let fills_the_gap = |run: &&Run| {
            position < first.min(run.end) && run.end.saturating_sub(self.window as u64) < first
        };
        let entries = self.entries.range((first - self.first) as usize..);
        let ttl = |entry: &Entry| entry.ttl.map_or(0, NonZeroU32::get).to_le_bytes();
        let has_ttls = entries.clone().any(|entry| entry.ttl.is_some());
        ReceiptBatch {
            first,
            ttls: entries.clone().filter(|_| has_ttls).flat_map(ttl).collect(),
            horizon: self.horizon.filter(|_| first == self.first),
            lasting: entries.clone().map(|entry| entry.is_lasting.into()).collect(),
            entries: entries.cloned().collect(),
            remnants: self.has_lost_runs_after(position).then(|| self.digests.remnants.clone()),
            runs: self.digests.runs.iter().filter(fills_the_gap).cloned().collect(),
            oblivion: self.digests.oblivion,
        }
    }

    /// Batches may overlap, but a gap is allowed only where the sender has itself forgotten.
    pub fn absorb(&mut self, batch: ReceiptBatch) -> Result<(), Refusal> {
        if batch.first > self.end() {
            if batch.horizon.is_none() || batch.end() == u64::MAX {
                return Err(Refusal::WrongAttempt);
            }
            let mut digests = std::mem::take(&mut self.digests);
            // A sender of 0.3.0 or earlier has kept nothing of the gap.
            let oblivion = if batch.runs.is_empty() { batch.horizon } else { batch.oblivion };
            digests.oblivion = digests.oblivion.max(oblivion);
            if let Some(remnants) = batch.remnants {
                (digests.remnants, digests.runs) = (remnants, VecDeque::new());
            }
            batch.runs.into_iter().for_each(|run| digests.add(run, self.window));
            let (first, horizon) = (batch.first, batch.horizon);
            *self = Self { first, horizon, digests, ..Self::new(self.window) };
        }
        let known = (self.end() - batch.first) as usize;
        for (place, entry) in batch.entries.into_iter().enumerate().skip(known) {
            let is_lasting = batch.lasting.get(place).map_or(entry.is_lasting, |flag| *flag != 0);
            self.file_as(is_lasting, entry.key, entry.epoch, entry.receipt);
            let ttl = batch.ttls.as_chunks().0.get(place).map_or(0, |it| u32::from_le_bytes(*it));
            self.entries.back_mut().into_iter().for_each(|it| it.ttl = NonZeroU32::new(ttl));
        }
        Ok(())
    }
}
