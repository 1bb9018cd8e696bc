//! What is stored beside a mark. Other builds must be able to read it.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use serde::{Deserialize, Serialize};
use stillpoint_api::Comparison;
use stillpoint_handoff::Side;
use stillpoint_protocol::{Attempt, Mandate, Peer, Signed};

use crate::copy::GuestCopy;

#[derive(Serialize, Deserialize)]
pub struct Label {
    pub attempt: Attempt,
    /// None for a mark that was assumed, as is `peer`.
    pub signed: Option<Signed<Attempt>>,
    pub side: Side,
    /// The copy's process.
    pub instance: u64,
    pub peer: Option<Peer>,
    /// Counts this host's marks from 1. Those of version 0.3 have none.
    #[serde(default)]
    pub serial: u64,
    #[serde(default, skip_serializing_if = "is_unset")]
    pub is_pledged: AtomicBool,
    /// The mark was damaged, and has been assumed since.
    #[serde(default, skip_serializing_if = "is_unset")]
    pub is_restored: AtomicBool,
    /// The guest has left that process in a later attempt.
    #[serde(default, skip_serializing_if = "is_unset")]
    pub has_gone_on: AtomicBool,
    /// A final pause has overrun its limit, or has not been seen to end.
    #[serde(default, skip_serializing_if = "is_unset")]
    pub may_have_overrun: AtomicBool,
    /// This source is the witness that its destination revives the guest.
    #[serde(default, skip_serializing_if = "is_unset")]
    pub has_heard_revival: AtomicBool,
    /// This source said go before it was recalled.
    #[serde(default, skip_serializing_if = "is_unset")]
    pub has_given: AtomicBool,
    /// A controller has given its destination up, and may abort on this source's last answer.
    #[serde(default, skip_serializing_if = "is_unset")]
    pub bears_no_witness: AtomicBool,
    /// Of a source whose guest has left.
    #[serde(default, skip_serializing_if = "has_none")]
    pub comparison: Mutex<Option<Comparison>>,
    /// That has found a difference, and the guest has had its hold.
    #[serde(default, skip_serializing_if = "is_unset")]
    pub has_held_guest: AtomicBool,
    /// Why a finished part did not move its guest.
    #[serde(default, skip_serializing_if = "has_none")]
    pub reason: Mutex<Option<String>>,
}

fn is_unset(flag: &AtomicBool) -> bool {
    !flag.load(SeqCst)
}

fn has_none<T>(value: &Mutex<Option<T>>) -> bool {
    value.lock().is_ok_and(|it| it.is_none())
}

impl Label {
    pub fn new(attempt: &Attempt, mandate: Mandate, side: Side, copy: &GuestCopy) -> Self {
        let (signed, peer) = (Some(mandate.signed), Some(mandate.peer));
        Self { signed, peer, ..Self::assumed(attempt.clone(), side, copy) }
    }

    pub fn assumed(attempt: Attempt, side: Side, copy: &GuestCopy) -> Self {
        Self {
            attempt,
            signed: None,
            side,
            instance: copy.machine.instance(),
            peer: None,
            serial: 0,
            is_pledged: false.into(),
            is_restored: false.into(),
            has_gone_on: false.into(),
            may_have_overrun: false.into(),
            has_heard_revival: false.into(),
            has_given: false.into(),
            bears_no_witness: false.into(),
            comparison: Mutex::default(),
            has_held_guest: false.into(),
            reason: Mutex::default(),
        }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("a label has only string keys")
    }
}
