//! A write that has been decoded ahead, so that the view is not locked meanwhile.

use std::any::Any;

use bytes::Bytes;
use serde::de::DeserializeOwned;

use crate::drains::record::DrainRecord;
use crate::hosts::intent::Intent;
use crate::key::Key;
use crate::records::{AttemptRecord, GuestRecord, HostRecord};

pub(super) type Record = Box<dyn Any + Send>;

pub struct Parsed {
    pub key: Key,
    pub value: Option<Bytes>,
    /// Only for the kinds that are many or large. Others are decoded as they are applied, and so is a
    /// malformed one, which is reported then.
    pub(super) record: Option<Record>,
}

fn decode<T: DeserializeOwned + Send + 'static>(value: &[u8]) -> Option<Record> {
    Some(Box::new(serde_json::from_str::<T>(str::from_utf8(value).ok()?).ok()?))
}

impl Parsed {
    /// None for a later release's key.
    pub fn new(key: &str, value: Option<Bytes>) -> Option<Self> {
        let key = Key::parse(key)?;
        let record = value.as_deref().and_then(|value| match key {
            Key::Guest(_) => decode::<GuestRecord>(value),
            Key::Attempt(_) => decode::<AttemptRecord>(value),
            Key::Host(_) => decode::<HostRecord>(value),
            Key::Intent(_) => decode::<Intent>(value),
            Key::Drain(_) => decode::<DrainRecord>(value),
            _ => None,
        });
        Some(Self { key, value, record })
    }

    pub fn is_decoded(&self) -> bool {
        self.record.is_some()
    }
}
