//! Fencing, and the restarts that follow it.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// When a guest is started again unasked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Restart {
    #[default]
    Never,
    /// Once its process is known to be gone.
    OnFailure,
}

impl Restart {
    pub fn is_never(&self) -> bool {
        *self == Self::Never
    }
}

impl std::str::FromStr for Restart {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "never" => Ok(Self::Never),
            "on-failure" => Ok(Self::OnFailure),
            _ => Err("it is \"never\" or \"on-failure\""),
        }
    }
}

/// With neither flag, it cuts the host's power.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct FenceHost {
    /// Only tests the switch, and that it is this machine's.
    pub check: bool,
    /// Your word that the machine is off, in place of its switch's. If it is not, its guests run twice.
    pub powered_off: bool,
    pub request_id: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct FenceRack {
    /// Your word that each silent machine of the rack is off. It must be true.
    pub powered_off: bool,
    pub request_id: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FencedRack {
    pub rack: String,
    /// Its hosts that are fenced now.
    pub fenced: Vec<String>,
}
