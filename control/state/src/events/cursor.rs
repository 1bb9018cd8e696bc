//! An event's place in the log.

use std::fmt;
use std::str::FromStr;

use stillpoint_api::Problem;
use stillpoint_ledger::Revision;

/// As text, it sorts in the same order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cursor {
    pub revision: Revision,
    pub rank: u16,
    /// Tells the event from one that got its place after the ledger went back.
    pub wall_ms: u64,
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:012x}.{:04x}.{:011x}", self.revision, self.rank, self.wall_ms)
    }
}

impl FromStr for Cursor {
    type Err = Problem;

    fn from_str(text: &str) -> Result<Self, Problem> {
        let read = || {
            let parts = text.splitn(3, '.').map(|part| u64::from_str_radix(part, 16).ok());
            let [revision, rank, wall_ms] = parts.collect::<Option<Vec<_>>>()?.try_into().ok()?;
            Some(Self { revision, rank: rank.try_into().ok()?, wall_ms })
        };
        let whole = read().filter(|cursor| cursor.to_string() == text);
        whole.ok_or_else(|| Problem::invalid("after is not an event's cursor or an answer's next"))
    }
}
