//! About a thousand events, compressed, with enough of an index that most readers can skip them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use serde_with::As;
use serde_with::base64::Base64;
use stillpoint_api::{Code, LogEvent, Problem, Result};
use stillpoint_ledger::Revision;

use super::filter::{Filter, words};
use crate::key::hash_with;

/// With these, the Bloom filter errs once in 300 times.
const BITS_A_WORD: usize = 12;
const PROBES: u64 = 7;

#[derive(Debug, Serialize, Deserialize)]
pub struct Segment {
    /// It has every event of the revisions from the first to the last of these.
    pub first: Revision,
    pub last: Revision,
    pub last_cursor: Option<String>,
    latest_time: f64,
    pub drains: BTreeMap<String, Totals>,
    #[serde(with = "As::<Base64>")]
    bloom: Vec<u8>,
    /// A line of JSON for each, under zstd.
    #[serde(with = "As::<Base64>")]
    events: Vec<u8>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    pub counts: BTreeMap<String, u64>,
    pub blackout_ms: f64,
    pub stall_ms: f64,
}

impl Totals {
    pub fn add(&mut self, event: &LogEvent) {
        *self.counts.entry(event.kind.clone()).or_default() += 1;
        self.blackout_ms = self.blackout_ms.max(event.blackout_ms.unwrap_or(0.0));
        self.stall_ms = self.stall_ms.max(event.stall_ms.unwrap_or(0.0));
    }
}

/// Each is a byte's index and a mask.
fn bits_of(word: &str, bytes: usize) -> impl Iterator<Item = (usize, u8)> {
    let hashes = (0..PROBES).map(move |seed| hash_with(seed, word));
    hashes.map(move |hash| (((hash >> 3) % bytes.max(1) as u64) as usize, 1 << (hash & 7)))
}

fn damaged(cause: impl std::fmt::Display) -> Problem {
    Problem::new(Code::Failed, format!("a segment of the event log is damaged: {cause}"))
}

impl Segment {
    pub fn pack(first: Revision, last: Revision, events: &[LogEvent]) -> Self {
        let words = BTreeSet::from_iter(events.iter().flat_map(words));
        let bytes = (words.len() * BITS_A_WORD).div_ceil(8);
        let (mut bloom, mut lines, mut drains) = (vec![0; bytes], Vec::new(), BTreeMap::new());
        for (index, mask) in words.iter().flat_map(|word| bits_of(word, bytes)) {
            bloom[index] |= mask;
        }
        for event in events {
            serde_json::to_writer(&mut lines, event).expect("events have only string keys");
            lines.push(b'\n');
            if let Some(id) = &event.drain {
                Totals::add(drains.entry(id.clone()).or_default(), event);
            }
        }
        Self {
            first,
            last,
            last_cursor: events.last().map(|event| event.cursor.clone()),
            latest_time: events.iter().map(|event| event.time).fold(0.0, f64::max),
            drains,
            bloom,
            events: zstd::bulk::compress(&lines, 1).expect("memory takes every write"),
        }
    }

    /// About what it takes in the ledger.
    pub fn bytes(&self) -> usize {
        (self.bloom.len() + self.events.len()) * 4 / 3 + 200 * (self.drains.len() + 20)
    }

    pub fn may_have(&self, filter: &Filter) -> bool {
        let is_set = |(index, mask)| self.bloom.get(index).is_some_and(|it: &u8| it & mask != 0u8);
        Some(self.latest_time) >= filter.since
            && filter.may_pass(|word| bits_of(word, self.bloom.len()).all(is_set))
    }

    pub fn unpack(&self, filter: &Filter) -> Result<Vec<LogEvent>> {
        let lines = zstd::decode_all(&*self.events).map_err(damaged)?;
        let lines = str::from_utf8(&lines).map_err(damaged)?.lines();
        // Names need no escapes, and searching is ten times as fast as parsing.
        let likely = lines.filter(|line| filter.may_pass(|word| line.contains(word)));
        let mut events: Vec<LogEvent> =
            likely.map(serde_json::from_str).collect::<Result<_, _>>().map_err(damaged)?;
        events.retain(|event| filter.passes(event));
        Ok(events)
    }
}
