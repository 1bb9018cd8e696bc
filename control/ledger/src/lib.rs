//! The store in which controllers record placements and decisions: compare-and-swap, ranges and
//! watches behind one trait.
//!
//! [`Embedded`] keeps it in a file of one controller. [`Memory`] is for tests and the simulator.
//! A fleet's ledger is in `stillpoint-etcd`.

mod checksum;
mod embedded;
mod member;
mod memory;
mod store;

use std::collections::BTreeSet;

use async_trait::async_trait;
use bytes::Bytes;
pub use checksum::{has_checksum, is_intact, with_checksum};
pub use embedded::Embedded;
use futures_util::stream::{self, BoxStream};
pub use member::{Condition, Member, keeps_majority};
pub use memory::{Backup, Memory};
use stillpoint_handoff::Incarnation;

/// Counts the ledger's transactions, its own included. Comparable only within one [`Incarnation`].
pub type Revision = u64;

/// The most conditions, and the most writes, in one transaction: etcd's default, less what the
/// ledger adds for itself.
pub const MAX_OPERATIONS: usize = 120;

/// The most bytes of keys and values in one transaction. etcd's default request limit is 1.5 MiB.
pub const MAX_TRANSACTION_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub key: String,
    pub value: Bytes,
    /// When it was last written.
    pub revision: Revision,
}

pub type Parts = BoxStream<'static, Result<Vec<Entry>>>;

#[derive(Clone, Debug, Default)]
pub struct Transaction {
    /// Each key must have been last written at this revision; 0 means that it must be absent.
    pub conditions: Vec<(String, Revision)>,
    /// `None` deletes. A key appears at most once.
    pub writes: Vec<(String, Option<Bytes>)>,
}

impl Transaction {
    /// Every ledger refuses the same transactions, so that none fails only in a fleet.
    pub fn check(&self) -> Result<()> {
        check_count("conditions", self.conditions.len())?;
        check_count("writes", self.writes.len())?;
        let condition_bytes: usize = self.conditions.iter().map(|(key, _)| key.len()).sum();
        let bytes = condition_bytes + bytes_in(&self.writes);
        if bytes > MAX_TRANSACTION_BYTES {
            return Err(LedgerError::Invalid(format!(
                "a transaction holds at most {MAX_TRANSACTION_BYTES} bytes, not {bytes}"
            )));
        }
        let mut written = BTreeSet::new();
        match self.writes.iter().find(|(key, _)| !written.insert(key)) {
            Some((key, _)) => {
                Err(LedgerError::Invalid(format!("a transaction writes {key:?} twice")))
            }
            None => Ok(()),
        }
    }
}

/// Refuses more than [`MAX_OPERATIONS`] of `what` in one transaction.
fn check_count(what: &str, count: usize) -> Result<()> {
    if count > MAX_OPERATIONS {
        return Err(LedgerError::Invalid(format!(
            "a transaction has at most {MAX_OPERATIONS} {what}, not {count}"
        )));
    }
    Ok(())
}

fn bytes_in(writes: &[(String, Option<Bytes>)]) -> usize {
    writes.iter().map(|(key, value)| key.len() + value.as_ref().map_or(0, Bytes::len)).sum()
}

/// What one or more whole transactions wrote, without their deletions of keys that were absent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    pub revision: Revision,
    pub writes: Vec<(String, Option<Bytes>)>,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum LedgerError {
    /// A write may or may not have happened.
    #[error("the ledger is unavailable: {0}")]
    Unavailable(String),
    /// That revision is no longer kept. Read again, and watch from there.
    #[error("the ledger has compacted that revision")]
    Compacted,
    /// The store behind this handle may have lost writes. Nothing was done; open it again.
    #[error("the ledger has a new incarnation")]
    Reincarnated,
    /// No replica that answers has this key's value [intact](is_intact).
    #[error("its record {0} fails its checksum on every member that answers")]
    Damaged(String),
    #[error("{0}")]
    Invalid(String),
}

pub type Result<T, E = LedgerError> = std::result::Result<T, E>;

/// A linearizable store, for one incarnation. Callers bound their own waits. A value that was written
/// [`with_checksum`] is never given back damaged.
#[async_trait]
pub trait Ledger: Send + Sync {
    /// New whenever the store may have lost a write: at every start of the embedded ledger.
    fn incarnation(&self) -> Incarnation;

    /// The latest term that a reply has shown. A store that can lose writes within an incarnation
    /// does so only between two terms. None for a store that cannot.
    fn term(&self) -> Option<u64> {
        None
    }

    /// Every entry under `prefix` in key order, as of the revision that is returned. A watch
    /// from an earlier revision reaches that one.
    async fn range(&self, prefix: &str) -> Result<(Vec<Entry>, Revision)>;

    /// Every entry, as [`range`](Self::range) gives them, in parts. `splits` are ascending keys
    /// that divide them about evenly, so that several parts can be fetched at once.
    async fn scan(&self, _splits: Vec<String>) -> Result<(Parts, Revision)> {
        let (entries, revision) = self.range("").await?;
        Ok((Box::pin(stream::iter([Ok(entries)])), revision))
    }

    /// A revision that has every write which was acknowledged before this call.
    async fn revision(&self) -> Result<Revision> {
        // Any range gives it, and this one is empty.
        Ok(self.range("\u{10FFFF}").await?.1)
    }

    /// Returns the revision once the writes are durable, or `None` if a condition failed. Every
    /// success has a new revision and a [`Change`], even if it wrote nothing. Concurrent
    /// transactions that write different keys may share them.
    async fn commit(&self, transaction: Transaction) -> Result<Option<Revision>>;

    /// Every change after `revision`, in order and without gaps. It rides out lost connections, and
    /// ends only after `Compacted` or `Reincarnated`.
    fn watch(&self, revision: Revision) -> BoxStream<'static, Result<Change>>;

    /// From now on no earlier release's controller can read or write, not even one that has the ledger open.
    /// The incarnation goes on. A ledger that lives in its controller has nobody to shut out.
    async fn shut_out_older(&self) -> Result<()> {
        Ok(())
    }

    /// Asks every replica afresh, which takes a second if one is silent. Fails without a majority.
    /// Empty for a ledger that lives in its controller.
    async fn members(&self) -> Result<Vec<Member>> {
        Ok(Vec::new())
    }

    /// The replicas that miss a peer, whether or not they have noticed. It listens for two seconds.
    async fn hard_of_hearing(&self) -> std::collections::BTreeSet<String> {
        Default::default()
    }

    fn condition(&self) -> Condition {
        Condition::default()
    }
}

/// Opens a ledger, at start and after [`LedgerError::Reincarnated`].
#[async_trait]
pub trait LedgerSource: Send + Sync {
    async fn open(&self) -> Result<std::sync::Arc<dyn Ledger>>;
}

/// The version of the layout in which a ledger keeps its entries.
pub const FORMAT: u64 = 1;

pub fn check_format(place: impl std::fmt::Display, format: u64) -> Result<()> {
    if format != FORMAT {
        return Err(LedgerError::Invalid(format!(
            "{place} holds a ledger of format {format}, and this Stillpoint reads format {FORMAT}"
        )));
    }
    Ok(())
}
