//! The signed record: the part of the ledger that hosts carry, and give back when it forgets.
//!
//! Guests and attempts are found again by asking their hosts. Which hosts have joined, their machines,
//! cordons, settings and retirements, drains, tokens, uplinks, guests' rules and lost guests exist
//! only as records, so hosts carry signed copies. So they do of each guest's definition, since its
//! host may be lost with the ledger.
//!
//! Entries and hosts are placed on one ring by hash. A host carries the sector from its own entry
//! to the sixth host after it, and every revocation. Each host is thus named by the five before it,
//! so once every known host has answered, every host is known. A host also carries its own guests'
//! rules, so the ledger has those back before it can move one of them.

mod floor;
mod horizon;
pub mod index;
pub mod living;
mod revocations;
mod share;

use std::fmt;

use stillpoint_handoff::GuestId;
use stillpoint_protocol::record::{HOLDER, HORIZON, REVOKED, host_subject, rules_subject};

pub use self::floor::{Floor, raise_floor};
pub use self::horizon::Horizon;
pub use self::index::{Index, guest_name};
use crate::records::DrainId;

/// What an entry is about.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    /// That it has joined, and its intent.
    Host(String),
    /// The machine that has a host's name.
    Holder(String),
    Drain(DrainId),
    /// Of its list of hosts.
    DrainPart(DrainId, u32),
    Floor,
    Horizon,
    /// A living guest's definition.
    Guest(GuestId),
    Rules(GuestId),
    Grave(GuestId),
    Deletion(GuestId),
    /// A lost guest's record.
    Loss(GuestId),
    /// A request that has begun a migration.
    Order(u64),
    /// The digests of earlier ones.
    OrderBatch(u8),
    /// The invitations that were used under a host's name.
    Joins(String),
    Rack(String),
    Token(String),
    Revoked(String),
}

impl Subject {
    /// None for a kind that a later release has added.
    pub fn parse(text: &str) -> Option<Self> {
        let (kind, rest) = text.split_once('/').unwrap_or((text, ""));
        Some(match kind {
            "host" => Self::Host(rest.into()),
            "holder" => Self::Holder(rest.into()),
            "drain" => Self::Drain(rest.parse().ok()?),
            "part" => {
                let (id, number) = rest.split_once('/')?;
                Self::DrainPart(id.parse().ok()?, number.parse().ok()?)
            }
            "floor" => Self::Floor,
            HORIZON => Self::Horizon,
            "guest" => Self::Guest(rest.parse().ok()?),
            "rules" => Self::Rules(rest.parse().ok()?),
            "grave" => Self::Grave(rest.parse().ok()?),
            "deletion" => Self::Deletion(rest.parse().ok()?),
            "loss" => Self::Loss(rest.parse().ok()?),
            "order-batch" => Self::OrderBatch(rest.parse().ok()?),
            "order" => Self::Order(rest.parse().ok()?),
            "joins" => Self::Joins(rest.into()),
            "rack" => Self::Rack(rest.into()),
            "token" => Self::Token(rest.into()),
            "revoked" => Self::Revoked(rest.into()),
            _ => return None,
        })
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Host(name) => f.write_str(&host_subject(name)),
            Self::Holder(name) => write!(f, "{HOLDER}{name}"),
            Self::Drain(id) => write!(f, "drain/{id}"),
            Self::DrainPart(id, number) => write!(f, "part/{id}/{number}"),
            Self::Floor => f.write_str("floor"),
            Self::Horizon => f.write_str(HORIZON),
            Self::Guest(id) => write!(f, "guest/{id}"),
            Self::Rules(id) => f.write_str(&rules_subject(*id)),
            Self::Grave(id) => write!(f, "grave/{id}"),
            Self::Deletion(id) => write!(f, "deletion/{id}"),
            Self::Loss(id) => write!(f, "loss/{id}"),
            Self::OrderBatch(number) => write!(f, "order-batch/{number}"),
            Self::Order(request) => write!(f, "order/{request}"),
            Self::Joins(name) => write!(f, "joins/{name}"),
            Self::Rack(name) => write!(f, "rack/{name}"),
            Self::Token(id) => write!(f, "token/{id}"),
            Self::Revoked(id) => write!(f, "{REVOKED}{id}"),
        }
    }
}
