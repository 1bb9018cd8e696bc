//! A live controller's record.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stillpoint_api::OldestHold;
use stillpoint_protocol::Release;

/// What a live controller tells the others.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Member {
    pub boot: u64,
    /// The highest [format](crate::format) that it lets the ledger have. Zero for 0.4.0.
    pub format: u32,
    /// None before 0.5.1.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub release: Option<Release>,
    /// The longest of its last few round trips, to the ledger or to hosts, and hold-ups.
    pub lag: Duration,
    /// It has no share of the work, but serves calls and finishes the moves that it began.
    pub is_aside: bool,
    /// Another controller has set it aside, and it has not written since.
    pub was_missed: bool,
    /// Without it, 0.4.0 writes the whole book of tokens at each change.
    pub reads_token_changes: bool,
    /// It obeys the floor of revocations, and reads those that the book has no room for.
    pub expires_revocations: bool,
    /// It may have sent an "off" that the ledger has forgotten.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_switches: bool,
    /// On the hosts that report to it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub oldest_hold: Option<OldestHold>,
}
