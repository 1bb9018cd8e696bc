//! The version of the ledger's records. Whatever a controller of 0.4.0 would misread is written only
//! to a ledger that [is upgraded](View::is_upgraded), which no such controller can use.

use std::fmt::Display;

use serde::{Deserialize, Serialize};
use stillpoint_api::{Code, Problem, Result};

use crate::view::View;

/// A controller refuses a ledger of a higher format, and reads all lower ones.
/// No controller before 0.7.0 can use a ledger that has it.
pub const FORMAT: u32 = 4;

/// That of 0.5.0 to 0.6.0, which has all features.
pub const FULL_FORMAT: u32 = 3;

/// That of 0.4.0. A ledger keeps it only while a controller that needs it is alive.
pub const SHARED_FORMAT: u32 = 2;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Format {
    pub version: u32,
}

impl View {
    /// Ask in the edit that writes: a ledger that is lost or rolled back has to be upgraded again.
    pub fn is_upgraded(&self) -> bool {
        self.format.as_ref().is_some_and(|format| format.version >= FULL_FORMAT)
    }

    pub fn has_newest_format(&self) -> bool {
        self.format.as_ref().is_some_and(|format| format.version == FORMAT)
    }

    /// Refuses a `feature` that needs an upgraded ledger. The refusal is retryable unless an operator
    /// has to act.
    pub fn check_upgraded(&self, feature: impl Display) -> Result<()> {
        if self.is_upgraded() {
            return Ok(());
        }
        let lack = format!("the ledger must have format {FULL_FORMAT} for {feature}");
        let older = Vec::from_iter(self.controllers_below(FULL_FORMAT)).join(", ");
        if older.is_empty() {
            return Err(Problem::unsent(format!("{lack}, and will within seconds")));
        }
        let detail =
            format!("{lack}, but keeps an older one for the controllers at {older}; upgrade each");
        Err(Problem::new(Code::NotReady, detail))
    }

    /// The listed controllers that keep the ledger from this `format`.
    pub fn controllers_below(&self, format: u32) -> impl Iterator<Item = &str> {
        self.members.iter().filter(move |(_, it)| it.format < format).map(|(address, _)| &**address)
    }
}
