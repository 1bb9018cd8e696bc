//! The ledger's keys.

use std::fmt;

use serde::{Deserialize, Serialize};
use stillpoint_handoff::{AttemptId, GuestId};
use stillpoint_runstate::DeliveryId;
use twox_hash::XxHash3_64;

use crate::records::DrainId;

/// Names and request ids share this many guards.
const NAME_GUARDS: u64 = 4096;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Key {
    Format,
    Stage,
    Floor,
    /// When a revoked token expires. It is written ahead of the book that lists the id.
    Revocation(String),
    Horizon,
    /// What [`Key::Tokens`] does not have yet.
    TokenChanges,
    Tokens,
    Member(String),
    Host(String),
    /// Which machine has the name, for hosts to carry.
    Holder(String),
    Intent(String),
    /// The invitations that were used under a host's name.
    Joins(String),
    Status(String),
    /// Of the host's guests.
    Notices(String),
    Account(String),
    Snapshots(String),
    Fence(String),
    /// The hosts whose power was lately cut unasked.
    Cuts,
    RollCall,
    Guest(GuestId),
    Rules(GuestId),
    /// Of a guest that was deleted when it was lost.
    Grave(GuestId),
    /// Of a guest that its host has deleted.
    Deletion(GuestId),
    Rack(String),
    Attempt(AttemptId),
    /// When a request began a migration, for hosts to carry.
    Order(u64),
    /// The digests of orders that were trimmed.
    OrderBatch(u8),
    Drain(DrainId),
    /// Of its list of hosts.
    DrainPart(DrainId, u32),
    Turns(DrainId),
    /// Why a rollout's waiting hosts get no turn.
    Obstacles(DrainId),
    /// The end of what a host's patch has written.
    PatchLog(DrainId, String),
    Evacuation(String),
    /// Of an uncordon, or a change that its record no longer lists, by its request.
    Receipt(u64),
    /// The events of one transaction, until a segment has them.
    Events(u64),
    /// By the first revision that it covers.
    EventSegment(u64),
    /// A segment of the ledger that the cluster had before.
    EventArchive(u32),
    /// Of a failed pause, until the guest has confirmed it.
    Withdrawal(GuestId, DeliveryId),
    /// One bucket of the names that deleted guests had.
    UsedNames(u16),
    /// Has no value. The ledger has lost guests, so any name may have been used.
    NamesLost,
    /// Of the block that begins with this seat. Its value, if any, is its owner.
    Seat(Seat),
    /// Has no value. Whatever adds load to the host rewrites it, so two decisions that each counted
    /// the host's room or attempts cannot both be made.
    HostGuard(String),
    /// The same, for decisions that a name or a request id is unused.
    NameGuard(u64),
}

/// One of a limited number. An attempt takes one from each pool that limits it, so a limit
/// holds exactly without a counter on which all attempts would conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Seat {
    pub pool: Pool,
    pub number: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pool {
    Fleet,
    Drain(DrainId),
}

/// The same on every controller and in every version.
pub fn hash(text: &str) -> u64 {
    XxHash3_64::oneshot(text.as_bytes())
}

pub fn hash_with(seed: u64, text: &str) -> u64 {
    XxHash3_64::oneshot_with_seed(seed, text.as_bytes())
}

impl Key {
    pub fn name_guard(hash: u64) -> Self {
        Self::NameGuard(hash % NAME_GUARDS)
    }

    pub fn parse(text: &str) -> Option<Self> {
        let (kind, rest) = text.split_once('/').unwrap_or((text, ""));
        Some(match kind {
            "format" => Self::Format,
            "stage" => Self::Stage,
            "floor" => Self::Floor,
            "revocation" => Self::Revocation(rest.into()),
            "horizon" => Self::Horizon,
            "token-changes" => Self::TokenChanges,
            "tokens" => Self::Tokens,
            "member" => Self::Member(rest.into()),
            "host" => Self::Host(rest.into()),
            "holder" => Self::Holder(rest.into()),
            "mark" => Self::Intent(rest.into()),
            "joins" => Self::Joins(rest.into()),
            "status" => Self::Status(rest.into()),
            "notices" => Self::Notices(rest.into()),
            "account" => Self::Account(rest.into()),
            "snapshots" => Self::Snapshots(rest.into()),
            "fence" => Self::Fence(rest.into()),
            "cuts" => Self::Cuts,
            "roll-call" => Self::RollCall,
            "guest" => Self::Guest(rest.parse().ok()?),
            "rules" => Self::Rules(rest.parse().ok()?),
            "grave" => Self::Grave(rest.parse().ok()?),
            "deletion" => Self::Deletion(rest.parse().ok()?),
            "rack" => Self::Rack(rest.into()),
            "order-batch" => Self::OrderBatch(rest.parse().ok()?),
            "order" => Self::Order(rest.parse().ok()?),
            "attempt" => Self::Attempt(rest.parse().ok()?),
            "drain" => Self::Drain(rest.parse().ok()?),
            "part" => {
                let (id, number) = rest.split_once('/')?;
                Self::DrainPart(id.parse().ok()?, number.parse().ok()?)
            }
            "evacuation" => Self::Evacuation(rest.into()),
            "turns" => Self::Turns(rest.parse().ok()?),
            "obstacles" => Self::Obstacles(rest.parse().ok()?),
            "patch-log" => {
                let (id, host) = rest.split_once('/')?;
                Self::PatchLog(id.parse().ok()?, host.into())
            }
            "receipt" => Self::Receipt(rest.parse().ok()?),
            "events" => Self::Events(rest.parse().ok()?),
            "event-segment" => Self::EventSegment(rest.parse().ok()?),
            "event-archive" => Self::EventArchive(rest.parse().ok()?),
            "withdrawal" => {
                let (guest, delivery) = rest.split_once('/')?;
                Self::Withdrawal(guest.parse().ok()?, delivery.parse().ok()?)
            }
            "used-names" => Self::UsedNames(rest.parse().ok()?),
            "names-lost" => Self::NamesLost,
            "seat" => {
                let (pool, number) = rest.split_once('/')?;
                let pool =
                    if pool == "fleet" { Pool::Fleet } else { Pool::Drain(pool.parse().ok()?) };
                Self::Seat(Seat { pool, number: number.parse().ok()? })
            }
            "host-guard" => Self::HostGuard(rest.into()),
            "name-guard" => Self::NameGuard(rest.parse().ok()?),
            _ => return None,
        })
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Format => f.write_str("format"),
            Self::Stage => f.write_str("stage"),
            Self::Floor => f.write_str("floor"),
            Self::Revocation(id) => write!(f, "revocation/{id}"),
            Self::Horizon => f.write_str("horizon"),
            Self::TokenChanges => f.write_str("token-changes"),
            Self::Tokens => f.write_str("tokens"),
            Self::Member(address) => write!(f, "member/{address}"),
            Self::Host(name) => write!(f, "host/{name}"),
            Self::Holder(name) => write!(f, "holder/{name}"),
            Self::Intent(name) => write!(f, "mark/{name}"),
            Self::Joins(name) => write!(f, "joins/{name}"),
            Self::Status(name) => write!(f, "status/{name}"),
            Self::Notices(name) => write!(f, "notices/{name}"),
            Self::Account(name) => write!(f, "account/{name}"),
            Self::Snapshots(name) => write!(f, "snapshots/{name}"),
            Self::Fence(name) => write!(f, "fence/{name}"),
            Self::Cuts => f.write_str("cuts"),
            Self::RollCall => f.write_str("roll-call"),
            Self::Guest(id) => write!(f, "guest/{id}"),
            Self::Rules(id) => write!(f, "rules/{id}"),
            Self::Grave(id) => write!(f, "grave/{id}"),
            Self::Deletion(id) => write!(f, "deletion/{id}"),
            Self::Rack(name) => write!(f, "rack/{name}"),
            Self::OrderBatch(number) => write!(f, "order-batch/{number}"),
            Self::Order(request) => write!(f, "order/{request}"),
            Self::Attempt(id) => write!(f, "attempt/{id}"),
            Self::Drain(id) => write!(f, "drain/{id}"),
            Self::DrainPart(id, number) => write!(f, "part/{id}/{number}"),
            Self::Evacuation(name) => write!(f, "evacuation/{name}"),
            Self::Turns(id) => write!(f, "turns/{id}"),
            Self::Obstacles(id) => write!(f, "obstacles/{id}"),
            Self::PatchLog(id, host) => write!(f, "patch-log/{id}/{host}"),
            Self::Receipt(request) => write!(f, "receipt/{request}"),
            Self::Seat(Seat { pool: Pool::Fleet, number }) => write!(f, "seat/fleet/{number}"),
            Self::Seat(Seat { pool: Pool::Drain(id), number }) => write!(f, "seat/{id}/{number}"),
            Self::Events(number) => write!(f, "events/{number}"),
            Self::EventSegment(first) => write!(f, "event-segment/{first}"),
            Self::EventArchive(number) => write!(f, "event-archive/{number}"),
            Self::Withdrawal(guest, delivery) => write!(f, "withdrawal/{guest}/{delivery}"),
            Self::UsedNames(bucket) => write!(f, "used-names/{bucket}"),
            Self::NamesLost => f.write_str("names-lost"),
            Self::HostGuard(name) => write!(f, "host-guard/{name}"),
            Self::NameGuard(bucket) => write!(f, "name-guard/{bucket}"),
        }
    }
}
