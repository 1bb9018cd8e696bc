//! A transaction, built from the view.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use stillpoint_api::LogEvent;
use stillpoint_ledger::{MAX_OPERATIONS, Revision, Transaction, with_checksum};

use super::Claims;
use crate::key::Key;
use crate::view::View;

/// One more record of the largest size then still fits a transaction.
const BATCH_BYTES: usize = 64 << 10;
/// Of a transaction's MiB. The rest is for its keys and events.
const MOST_BYTES: usize = 960 << 10;

pub type Sequel = Box<dyn FnOnce(Revision) + Send + Sync>;

pub fn encode(key: &str, record: &impl Serialize) -> Bytes {
    with_checksum(key, serde_json::to_vec(record).expect("records have only string keys")).into()
}

/// Every key that it writes or requires must still be as `view` has it.
pub struct Edit<'a> {
    pub view: &'a View,
    /// The ledger's. The edit is written in this one or a later one.
    pub term: Option<u64>,
    /// The run of the controller that writes it.
    pub(crate) author: Option<u64>,
    /// How often the ledger has refused it. It is also built again after a wait for a claim.
    pub refusals: u64,
    claims: &'a Claims,
    pub(super) conditions: BTreeMap<Key, Revision>,
    pub(super) writes: BTreeMap<Key, Option<Bytes>>,
    pub(super) sequel: Option<Sequel>,
    closed: bool,
    pub(crate) events: Vec<LogEvent>,
    /// It gives back what the ledger has lost, so none of that has just happened.
    pub is_restoring: bool,
    /// Such an edit writes this one only in case it was lost.
    pub(crate) precaution: Option<Key>,
    /// If it serves several calls at once: who asked for the change of each host.
    pub causes: BTreeMap<String, std::sync::Arc<stillpoint_api::Cause>>,
}

impl<'a> Edit<'a> {
    pub fn new(view: &'a View, claims: &'a Claims) -> Self {
        let (conditions, writes, events, is_restoring) = Default::default();
        Self {
            view,
            term: None,
            author: None,
            refusals: 0,
            claims,
            conditions,
            writes,
            sequel: None,
            closed: false,
            events,
            is_restoring,
            precaution: None,
            causes: BTreeMap::new(),
        }
    }

    pub fn require(&mut self, key: Key) {
        let revision = self.view.revision_of(&key);
        self.conditions.insert(key, revision);
    }

    /// For a write that the view may not show yet. Call it after writing the key.
    pub fn require_at(&mut self, key: Key, revision: Revision) {
        self.conditions.insert(key, revision);
    }

    pub fn put(&mut self, key: Key, record: &impl Serialize) {
        let value = encode(&key.to_string(), record);
        self.put_bytes(key, value);
    }

    /// For a record that is added to a finished edit. It leaves room for the edit's events.
    pub(crate) fn put_if_it_fits(&mut self, key: Key, record: &impl Serialize) {
        let value = encode(&key.to_string(), record);
        if self.conditions.len() + 2 <= MAX_OPERATIONS && self.bytes() + value.len() <= MOST_BYTES {
            self.put_bytes(key, value);
        }
    }

    /// For a value that this very key has had, with its checksum if it had one.
    pub fn put_bytes(&mut self, key: Key, value: Bytes) {
        self.write(key, Some(value));
    }

    /// Rewrites a key that has no value: a guard or a seat.
    pub fn touch(&mut self, key: Key) {
        self.write(key, Some(Bytes::new()));
    }

    pub fn delete(&mut self, key: Key) {
        self.write(key, None);
    }

    fn write(&mut self, key: Key, value: Option<Bytes>) {
        // The whole book is written from the view, which has the changes in it.
        match key {
            Key::Tokens if self.view.revision_of(&Key::TokenChanges) > 0 => {
                self.delete(Key::TokenChanges)
            }
            Key::Tokens => self.require(Key::TokenChanges),
            _ => {}
        }
        self.require(key.clone());
        self.writes.insert(key, value);
    }

    /// Runs when the ledger has acknowledged this edit, which the view may not show yet.
    pub fn once_durable(&mut self, sequel: impl FnOnce(Revision) + Send + Sync + 'static) {
        self.sequel = Some(Box::new(sequel));
    }

    /// For an event that the writes themselves do not show. An edit that writes nothing logs nothing.
    pub fn log(&mut self, event: LogEvent) {
        self.events.push(event);
    }

    pub(crate) fn written_keys(&self) -> impl Iterator<Item = &Key> {
        self.writes.keys()
    }

    pub(crate) fn value_of(&self, key: &Key) -> Option<&[u8]> {
        self.writes.get(key)?.as_deref()
    }

    pub fn written<T: DeserializeOwned>(&self, key: &Key) -> Option<T> {
        serde_json::from_slice(self.value_of(key)?).ok()
    }

    pub fn has_written(&self, key: &Key) -> bool {
        self.writes.contains_key(key)
    }

    /// Whether another transaction of this controller is writing the key now.
    pub fn is_claimed(&self, key: &Key) -> bool {
        self.claims.lock().contains_key(key)
    }

    /// Whether a batch must stop here. There is still room for the largest single step, and for its events.
    pub fn is_full(&self) -> bool {
        self.closed || self.conditions.len() + 13 > MAX_OPERATIONS || self.bytes() > BATCH_BYTES
    }

    fn bytes(&self) -> usize {
        self.writes.values().flatten().map(Bytes::len).sum()
    }

    /// Ends the batch early.
    pub fn close(&mut self) {
        self.closed = true;
    }

    pub fn transaction(&self) -> Transaction {
        let conditions = self.conditions.iter().map(|(key, revision)| (key.to_string(), *revision));
        let writes = self.writes.iter().map(|(key, value)| (key.to_string(), value.clone()));
        Transaction { conditions: conditions.collect(), writes: writes.collect() }
    }
}
