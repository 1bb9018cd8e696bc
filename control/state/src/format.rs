//! The version of the ledger's records. Whatever a controller of 0.4.0 would misread is written only
//! to a ledger that [is upgraded](View::is_upgraded), which no such controller can use.

use std::collections::BTreeSet;
use std::fmt::Display;

use serde::{Deserialize, Serialize};
use stillpoint_api::{Code, Problem, Result};

use crate::view::View;

/// A controller refuses a ledger of a higher format, and reads all lower ones.
pub const FORMAT: u32 = 3;

/// That of 0.4.0. A ledger keeps it while such a controller may need it.
pub const SHARED_FORMAT: u32 = 2;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Format {
    pub version: u32,
    /// The controllers that needed this version when they were last seen. Some may be down.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub kept_for: BTreeSet<String>,
    /// Some host is too old to say which other controllers there are.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_hosts: bool,
}

impl View {
    /// Ask in the edit that writes: a ledger that is lost or rolled back has to be upgraded again.
    pub fn is_upgraded(&self) -> bool {
        self.format.as_ref().is_some_and(|format| format.version >= FORMAT)
    }

    /// Refuses a `feature` that needs an upgraded ledger. The refusal is retryable unless an operator
    /// has to act.
    pub fn check_upgraded(&self, feature: impl Display) -> Result<()> {
        if self.is_upgraded() {
            return Ok(());
        }
        let lack = format!("the ledger must have format {FORMAT} for {feature}");
        let older = Vec::from_iter(self.older_controllers()).join(", ");
        if older.is_empty() && self.format.as_ref().is_some_and(|format| format.awaits_hosts) {
            let detail = format!(
                "{lack}, but keeps an older one until every host is upgraded or retired, since only \
                 hosts know of an old controller that is down. If there is none, start a controller \
                 with `--upgrade-ledger now`"
            );
            return Err(Problem::new(Code::NotReady, detail));
        } else if older.is_empty() {
            return Err(Problem::unsent(format!("{lack}, and will within a minute")));
        }
        let advice =
            "Upgrade each. If one is gone for good, start another with `--upgrade-ledger now`";
        let detail =
            format!("{lack}, but keeps an older one for the controllers at {older}. {advice}");
        Err(Problem::new(Code::NotReady, detail))
    }

    /// Those that were last seen needing an older format, whether or not they are alive.
    pub fn older_controllers(&self) -> BTreeSet<String> {
        let noted = self.format.iter().flat_map(|format| &format.kept_for);
        let absent = noted.filter(|address| !self.members.contains_key(*address));
        let listed = self.members.iter().filter(|(_, member)| member.format < FORMAT);
        absent.chain(listed.map(|(address, _)| address)).cloned().collect()
    }
}
