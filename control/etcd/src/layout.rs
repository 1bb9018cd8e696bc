//! Where one cluster's ledger lies in etcd's keys.
//!
//! | Under `stillpoint/CLUSTER/` | Holds |
//! | --- | --- |
//! | `e/KEY` | an entry |
//! | `incarnation` | a [`Sign`] |
//! | `knock`, `answer` | nothing; [`trust`](crate::trust) goes by when they were written |
//! | `tick` | nothing; written so that a transaction without a put gets a revision |

use stillpoint_handoff::Incarnation;
use stillpoint_ledger::{Entry, FORMAT, LedgerError, Result};

use crate::proto::{KeyValue, Range};

/// Outside every cluster's keys, since members do not know whose ledger they hold. It is written when
/// the store may have lost writes, which ends every incarnation, and holds the cause.
pub(crate) const DOUBT: &[u8] = b"stillpoint-doubt";

/// Each doubt also leaves a key here, which ends in a random number and is never deleted.
const MARKS: &str = "stillpoint-doubt/";

/// Among the marks, but not one. Its random value tells a store from one that was begun anew.
pub const BIRTH: &[u8] = b"stillpoint-doubt/birth";

/// Each member that was replaced, for whichever members come after its successor.
const REPLACED: &str = "stillpoint-replaced/";

pub fn replaced_key(member: u64) -> Vec<u8> {
    format!("{REPLACED}{member:x}").into_bytes()
}

pub fn replaced() -> Range {
    starting_with(REPLACED.into())
}

/// See [`rotation`](crate::rotation).
pub const ROTATION_ORDER: &[u8] = b"stillpoint-rotation/order";

/// A lock, which holds the peer URL of the one member that may restart.
pub const ROTATION_TURN: &[u8] = b"stillpoint-rotation/turn";

pub fn rotation_report(peer_url: &str) -> Vec<u8> {
    format!("stillpoint-rotation/report/{peer_url}").into_bytes()
}

pub(crate) fn new_mark() -> Vec<u8> {
    format!("{MARKS}{:x}", rand::random::<u64>()).into_bytes()
}

pub fn read_mark(key: &[u8]) -> Option<u64> {
    u64::from_str_radix(str::from_utf8(key).ok()?.strip_prefix(MARKS)?, 16).ok()
}

pub fn marks() -> Range {
    starting_with(MARKS.into())
}

fn starting_with(key: Vec<u8>) -> Range {
    // No UTF-8 text has this byte, so it sorts after every key with the prefix.
    let range_end = [&key[..], &[0xff]].concat();
    Range { key, range_end, ..Range::default() }
}

pub(crate) struct Layout {
    entries: Vec<u8>,
    pub incarnation: Vec<u8>,
    pub knock: Vec<u8>,
    pub answer: Vec<u8>,
    pub tick: Vec<u8>,
}

impl Layout {
    pub fn new(cluster_id: &str) -> Self {
        let [entries, incarnation, knock, answer, tick] =
            ["e/", "incarnation", "knock", "answer", "tick"]
                .map(|name| format!("stillpoint/{cluster_id}/{name}").into_bytes());
        Self { entries, incarnation, knock, answer, tick }
    }

    /// Those that hold no entry.
    pub fn own_keys(&self) -> Vec<Vec<u8>> {
        [&self.incarnation, &self.knock, &self.answer, &self.tick].map(Vec::clone).into()
    }

    pub fn key(&self, key: &str) -> Vec<u8> {
        [&self.entries, key.as_bytes()].concat()
    }

    pub fn range(&self, prefix: &str) -> Range {
        starting_with(self.key(prefix))
    }

    /// None for a key that the ledger's users did not write.
    pub fn entry(&self, stored: KeyValue) -> Option<Entry> {
        let key = str::from_utf8(stored.key.strip_prefix(&self.entries[..])?).ok()?.to_owned();
        Some(Entry { key, value: stored.value.into(), revision: stored.mod_revision })
    }
}

/// The layout's version, a space, and the incarnation. Every request requires this very value.
#[derive(Clone, Copy)]
pub(crate) struct Sign {
    pub incarnation: Incarnation,
    /// From [`FORMAT`] to [`EXCLUSIVE`].
    pub version: u64,
}

/// The same layout as [`FORMAT`], under a number that every earlier release refuses.
pub(crate) const EXCLUSIVE: u64 = 3;

impl Sign {
    pub fn write(self) -> Vec<u8> {
        format!("{} {}", self.version, self.incarnation).into_bytes()
    }

    pub fn read(value: &[u8]) -> Result<Self> {
        let damaged = || LedgerError::Invalid("the ledger's incarnation in etcd is damaged".into());
        let text = str::from_utf8(value).map_err(|_| damaged())?;
        let (version, incarnation) = text.split_once(' ').ok_or_else(damaged)?;
        let version = version.parse().map_err(|_| damaged())?;
        if !(FORMAT..=EXCLUSIVE).contains(&version) {
            return Err(LedgerError::Invalid(format!(
                "etcd holds a ledger of format {version}, and this Stillpoint reads up to {EXCLUSIVE}"
            )));
        }
        let incarnation = incarnation.parse().map_err(|_| damaged())?;
        Ok(Self { incarnation, version })
    }
}
