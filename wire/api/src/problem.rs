//! Refusals, as `application/problem+json`.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Value;
use stillpoint_runstate::Refusal;
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    StaleEpoch,
    HoldLapsed,
    Suspended,
    VcpuUnresponsive,
    SwitchingOver,
    /// The outcome is unknown.
    Unreachable,
    NotHere,
    NotFound,
    AlreadyExists,
    AlreadyMigrating,
    /// No host, or not the named one, has the room or would keep the guest's rules.
    NoCapacity,
    Pinned,
    /// A rollout's host is not at that step of its turn.
    NotReady,
    TooLate,
    /// The guest no longer remembers whether it has served this request.
    TooOld,
    Lost,
    Overloaded,
    Invalid,
    Unauthorized,
    Forbidden,
    #[serde(other)]
    Failed,
}

impl Code {
    pub fn status(self) -> u16 {
        match self {
            Self::Invalid => 400,
            Self::Unauthorized => 401,
            Self::Forbidden => 403,
            Self::NotFound | Self::NotHere => 404,
            Self::Lost => 410,
            Self::Overloaded => 429,
            Self::Failed => 500,
            Self::VcpuUnresponsive | Self::SwitchingOver | Self::Unreachable => 503,
            Self::StaleEpoch
            | Self::HoldLapsed
            | Self::Suspended
            | Self::AlreadyExists
            | Self::AlreadyMigrating
            | Self::NoCapacity
            | Self::Pinned
            | Self::NotReady
            | Self::TooLate
            | Self::TooOld => 409,
        }
    }

    fn is_retryable(self) -> bool {
        matches!(
            self,
            Self::VcpuUnresponsive | Self::SwitchingOver | Self::Unreachable | Self::Overloaded
        )
    }
}

/// Why a call was refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{detail}")]
#[serde(remote = "Self")]
pub struct Problem {
    pub code: Code,
    /// Names the cause.
    pub detail: String,
    /// Whether the same call, under the same request id, may succeed later.
    pub retryable: bool,
    /// With `not_here`: where the guest went, if that is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub moved_to: Option<String>,
    /// With `too_old`: the guest's epoch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub epoch: Option<u64>,
    /// With `unreachable`: the call certainly reached nobody, so there is nothing to withdraw.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unsent: bool,
    /// A later release's code, which this one treats as `failed`, and passes on as it came.
    #[serde(skip)]
    pub later_code: Option<Box<str>>,
}

impl Serialize for Problem {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Some(code) = &self.later_code else { return Self::serialize(self, serializer) };
        let mut json = Self::serialize(self, serde_json::value::Serializer)
            .map_err(serde::ser::Error::custom)?;
        json["code"] = Value::from(&**code);
        json.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Problem {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let json = Value::deserialize(deserializer)?;
        let problem = Self::deserialize(&json).map_err(serde::de::Error::custom)?;
        let later = |code: &&str| problem.code == Code::Failed && *code != "failed";
        Ok(Self { later_code: json["code"].as_str().filter(later).map(Into::into), ..problem })
    }
}

impl Problem {
    pub fn new(code: Code, detail: impl fmt::Display) -> Self {
        Self {
            code,
            detail: detail.to_string(),
            retryable: code.is_retryable(),
            moved_to: None,
            epoch: None,
            unsent: false,
            later_code: None,
        }
    }

    pub fn invalid(detail: impl fmt::Display) -> Self {
        Self::new(Code::Invalid, detail)
    }

    pub fn unreachable(detail: impl fmt::Display) -> Self {
        Self::new(Code::Unreachable, detail)
    }

    pub fn unsent(detail: impl fmt::Display) -> Self {
        Self { unsent: true, ..Self::unreachable(detail) }
    }

    /// Whether the call may have taken effect, or still may.
    pub fn outcome_unknown(&self) -> bool {
        self.code == Code::Unreachable && !self.unsent
    }
}

impl From<Refusal> for Problem {
    fn from(refusal: Refusal) -> Self {
        let code = match refusal {
            Refusal::StaleEpoch(_) => Code::StaleEpoch,
            Refusal::HoldLapsed(_) => Code::HoldLapsed,
            Refusal::Suspended(_) => Code::Suspended,
            Refusal::VcpuUnresponsive => Code::VcpuUnresponsive,
            Refusal::SwitchingOver => Code::SwitchingOver,
            Refusal::Capturing | Refusal::TooManyHolds | Refusal::TooManyIds => Code::Overloaded,
            Refusal::Cancelled | Refusal::WrongAttempt => Code::TooLate,
            Refusal::TooOld(epoch) => {
                return Self { epoch: Some(epoch), ..Self::new(Code::TooOld, refusal) };
            }
            Refusal::RequestIdReused => Code::Invalid,
            Refusal::HeldByAnother(_) => Code::Forbidden,
            Refusal::Ended => Code::NotHere,
        };
        Self::new(code, refusal)
    }
}
