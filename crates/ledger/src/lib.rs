//! The store in which controllers record placements and decisions: compare-and-swap, ranges and
//! watches behind one trait.

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::stream::BoxStream;
use stillpoint_handoff::Incarnation;

/// Counts the ledger's transactions. Comparable only within one [`Incarnation`].
pub type Revision = u64;

/// The most conditions, and the most writes, in one transaction: etcd's default, less what the
/// ledger adds for itself.
pub const MAX_OPERATIONS: usize = 120;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub key: String,
    pub value: Bytes,
    /// When it was last written.
    pub revision: Revision,
}

#[derive(Clone, Debug, Default)]
pub struct Transaction {
    /// Each key must have been last written at this revision; 0 means that it must be absent.
    pub conditions: Vec<(String, Revision)>,
    /// `None` deletes. A key appears at most once.
    pub writes: Vec<(String, Option<Bytes>)>,
}

/// What one transaction wrote.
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
    #[error("{0}")]
    Invalid(String),
}

pub type Result<T, E = LedgerError> = std::result::Result<T, E>;

/// A linearizable store, for one incarnation. Callers bound their own waits.
#[async_trait]
pub trait Ledger: Send + Sync {
    /// New whenever the store may have lost a write: at every start of the embedded ledger.
    fn incarnation(&self) -> Incarnation;

    /// Several keys at one instant, at most [`MAX_OPERATIONS`].
    async fn get(&self, keys: &[String]) -> Result<Vec<Option<Entry>>>;

    /// Every entry under `prefix` in key order, as of the revision that is returned.
    async fn range(&self, prefix: &str) -> Result<(Vec<Entry>, Revision)>;

    /// Returns the revision once the writes are durable, or `None` if a condition failed.
    async fn commit(&self, transaction: Transaction) -> Result<Option<Revision>>;

    /// Every change after `revision`, in order and without gaps. It rides out lost connections, and
    /// ends only after `Compacted` or `Reincarnated`.
    fn watch(&self, revision: Revision) -> BoxStream<'static, Result<Change>>;
}

/// Opens a ledger, at start and after [`LedgerError::Reincarnated`].
#[async_trait]
pub trait LedgerSource: Send + Sync {
    async fn open(&self) -> Result<std::sync::Arc<dyn Ledger>>;
}
