//! Whether a host may take a guest. Creates, moves and plans all ask here.

use std::collections::BTreeMap;
use std::fmt;

pub type Labels = BTreeMap<String, String>;

/// The label that says which uplink a host is behind.
pub const RACK: &str = "rack";

/// No two guests of `group` share a host, or else a value of the label `by`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spread<'a> {
    pub group: &'a str,
    /// `host`, or a label's key.
    pub by: &'a str,
}

/// What a guest asks of its host.
#[derive(Clone, Copy, Debug)]
pub struct Needs<'a> {
    pub bytes: u64,
    pub vcpus: u32,
    pub requires: &'a Labels,
    pub spread: Option<Spread<'a>>,
}

/// What a host has to give.
#[derive(Clone, Copy, Debug)]
pub struct Offer<'a> {
    pub name: &'a str,
    pub labels: &'a Labels,
    pub free_bytes: u64,
    /// None is no limit.
    pub free_vcpus: Option<u32>,
}

/// The rule that a placement would break. It reads on from the host's name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Breach {
    /// It cannot run the guest's machine. Only the caller can tell.
    Machine(String),
    Requires {
        key: String,
        value: String,
    },
    /// The host lacks the label that the group is spread by.
    NoDomain {
        group: String,
        by: String,
    },
    Spread {
        group: String,
        by: String,
    },
    /// Only a plan tells these two apart from `Machine`.
    DiskName,
    Disk,
    Vcpus,
    Memory,
}

/// What two members of a group that is spread `by` this must not share.
pub fn domain<'a>(by: &str, host: &'a str, labels: &'a Labels) -> Option<&'a str> {
    if by == "host" { Some(host) } else { labels.get(by).map(String::as_str) }
}

/// `peers` are the names and labels of the hosts that have, or are getting, another member of the
/// guest's group. Room is judged last, so a lack of it means that every rule would be kept.
pub fn check<'a>(
    needs: &Needs,
    offer: &Offer,
    peers: impl IntoIterator<Item = (&'a str, &'a Labels)>,
) -> Result<(), Breach> {
    let is_missing = |(key, value): &(&String, &String)| offer.labels.get(*key) != Some(*value);
    if let Some((key, value)) = needs.requires.iter().find(is_missing) {
        return Err(Breach::Requires { key: key.clone(), value: value.clone() });
    }
    if let Some(Spread { group, by }) = needs.spread {
        let Some(own) = domain(by, offer.name, offer.labels) else {
            return Err(Breach::NoDomain { group: group.into(), by: by.into() });
        };
        if peers.into_iter().any(|(name, labels)| domain(by, name, labels) == Some(own)) {
            return Err(Breach::Spread { group: group.into(), by: by.into() });
        }
    }
    if offer.free_vcpus.is_some_and(|free| free < needs.vcpus) {
        return Err(Breach::Vcpus);
    }
    if offer.free_bytes < needs.bytes { Err(Breach::Memory) } else { Ok(()) }
}

impl fmt::Display for Breach {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Machine(cause) => f.write_str(cause),
            Self::Requires { key, value } => {
                write!(f, "lacks the label {key}={value}, which the guest requires")
            }
            Self::NoDomain { group, by } => {
                write!(f, "has no {by} label, by which the group {group} is spread")
            }
            Self::Spread { group, by } => {
                write!(f, "would put two of the spread group {group} in one {by}")
            }
            Self::DiskName => f.write_str("has another VM's local disk under the same name"),
            Self::Disk => f.write_str("has too little free space in its local folder"),
            Self::Vcpus => f.write_str("has too few free vcpus"),
            Self::Memory => f.write_str("has too little free memory"),
        }
    }
}
