//! Rollouts: hosts take turns to be emptied, patched and returned.

use std::collections::BTreeMap;
use std::str::FromStr;
use std::time::{Duration, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{Blocker, IfStuck, LostGuest, NewDrain, Span};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct NewRollout {
    pub hosts: Vec<String>,
    /// Also every host that has all of these labels.
    #[serde(with = "serde_with::rust::maps_duplicate_key_is_error")]
    pub labels: BTreeMap<String, String>,
    /// The most hosts from `emptying` until `done`, with those that have failed. 1 by default.
    pub max_hosts_down: Option<u32>,
    /// By a label's key, such as `rack`: the most hosts with one value of it that are down, in any
    /// rollout's turn, failed or silent. All rollouts keep this while this one is unfinished.
    #[serde(with = "serde_with::rust::maps_duplicate_key_is_error")]
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub max_down_per: BTreeMap<String, u32>,
    /// Each turn begins as `checking`, and no guest moves until a runner has passed the host.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub checks: bool,
    /// Further hosts wait until the canaries have run guests for this long. With it, `canary` is 1
    /// by default.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub soak: Option<Span>,
    /// More failed hosts than this halt the rollout.
    pub max_failures: Option<u32>,
    /// A failed host stays cordoned but gives up its turn, while the fleet has room. So does one
    /// that is fenced before its patch, which does not count against `max_failures`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub replace_failed: bool,
    /// Begins with this many hosts down, and doubles that each time as many have returned healthy.
    /// It halts if the first so many all fail.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub canary: Option<u32>,
    /// A host that stays `patching` for longer has failed. An hour by default.
    pub patch_timeout: Option<Span>,
    pub until: Option<Until>,
    /// Takes over each host's running domains just before its turn. A host with one that cannot be
    /// taken keeps them all, and gets no turn.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub import: Option<crate::ImportTerms>,
    /// Changes nothing, and answers with the waves, the blockers and the expected time.
    pub dry_run: bool,
    /// What a dry run takes a patch to last. 5 minutes by default.
    pub patch_time: Option<Span>,
    /// This and the rest are as for a drain.
    pub reason: Option<String>,
    pub deadline: Option<Span>,
    pub max_blackout: Option<Span>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub blackout_ceiling: Option<Span>,
    #[serde(skip_serializing_if = "IfStuck::is_wait")]
    pub if_stuck: IfStuck,
    pub max_in_flight: Option<u32>,
    pub per_host: Option<u32>,
    pub per_destination: Option<u32>,
    pub max_hosts_at_once: Option<u32>,
    pub prefer: Vec<String>,
    pub avoid: Vec<String>,
    pub request_id: Option<String>,
}

impl NewRollout {
    /// Its hosts, and how they are emptied.
    pub fn drain(&self) -> NewDrain {
        let it = self.clone();
        NewDrain {
            hosts: it.hosts,
            labels: it.labels,
            reason: it.reason,
            deadline: it.deadline,
            max_blackout: it.max_blackout,
            blackout_ceiling: it.blackout_ceiling,
            if_stuck: it.if_stuck,
            urgent: false,
            max_in_flight: it.max_in_flight,
            per_host: it.per_host,
            per_destination: it.per_destination,
            max_hosts_at_once: it.max_hosts_at_once,
            prefer: it.prefer,
            avoid: it.avoid,
            import: it.import,
            dry_run: it.dry_run,
            request_id: it.request_id,
        }
    }
}

impl From<NewDrain> for NewRollout {
    fn from(it: NewDrain) -> Self {
        Self {
            hosts: it.hosts,
            labels: it.labels,
            reason: it.reason,
            deadline: it.deadline,
            max_blackout: it.max_blackout,
            blackout_ceiling: it.blackout_ceiling,
            if_stuck: it.if_stuck,
            max_in_flight: it.max_in_flight,
            per_host: it.per_host,
            per_destination: it.per_destination,
            max_hosts_at_once: it.max_hosts_at_once,
            prefer: it.prefer,
            avoid: it.avoid,
            import: it.import,
            dry_run: it.dry_run,
            request_id: it.request_id,
            ..Self::default()
        }
    }
}

/// The end of a window: seconds since 1970, an RFC 3339 time, a duration from now such as `6h`, or
/// the next `06:00` in UTC.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum Until {
    Seconds(f64),
    Text(String),
}

impl Until {
    /// In milliseconds since 1970. A time of day is read in `zone`.
    pub fn resolve(&self, now_ms: u64, zone: jiff::tz::TimeZone) -> Result<u64, String> {
        let text = match self {
            Self::Seconds(seconds) => return Ok((seconds * 1e3) as u64),
            Self::Text(text) => text.trim(),
        };
        if let Ok(Span(from_now)) = Span::from_str(text) {
            return Ok(now_ms + from_now.as_millis() as u64);
        }
        let next = || {
            let now = jiff::Timestamp::try_from(UNIX_EPOCH + Duration::from_millis(now_ms))?;
            let time = jiff::civil::Time::strptime("%H:%M", text)
                .or_else(|_| jiff::civil::Time::strptime("%H:%M:%S", text))?;
            let today = now.to_zoned(zone.clone()).date();
            let on = |day: jiff::civil::Date| zone.to_ambiguous_timestamp(day.to_datetime(time));
            // The hour in which the clocks go back comes twice.
            let both = [on(today).compatible()?, on(today).later()?];
            match both.into_iter().find(|time| *time > now) {
                Some(time) => Ok(time),
                None => on(today.tomorrow()?).compatible(),
            }
        };
        match text.parse().or_else(|_| next()) {
            Ok(time) => Ok(time.as_millisecond().max(0) as u64),
            Err(_) => Err(format!(
                "{text:.60} is not a time; write it like 06:00, 6h or 2030-01-31T06:00:00+01:00"
            )),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RolloutState {
    Running,
    /// No host can get on. It keeps trying.
    Blocked,
    /// By a caller, or by the end of its window.
    Paused,
    /// Too many hosts have failed, or all its canaries, or failed hosts hold all its turns.
    Halted,
    /// Every host is `done` or, within the budget, `failed`.
    Done,
    Cancelled,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TurnState {
    Waiting,
    /// Only in a rollout with `checks`: it is cordoned, and waits for a runner's `check`.
    Checking,
    Emptying,
    /// It is safe to reboot, for the caller whose `begin` succeeds.
    Ready,
    Patching,
    Done,
    Failed,
}

/// Times are in seconds since 1970.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Rollout {
    pub id: String,
    pub state: RolloutState,
    /// Why it is paused or halted.
    pub detail: Option<String>,
    /// Changes with its `state` and its hosts'. Pass it as `seen` to wait for that.
    pub version: String,
    pub dry_run: bool,
    pub max_hosts_down: u32,
    #[serde(default)]
    pub max_down_per: BTreeMap<String, u32>,
    #[serde(default)]
    pub checks: bool,
    #[serde(default)]
    pub soak: Option<Soak>,
    pub max_failures: u32,
    #[serde(default)]
    pub replace_failed: bool,
    #[serde(default)]
    pub canary: Option<u32>,
    pub patch_timeout_s: f64,
    pub until: Option<f64>,
    pub hosts: Vec<RolloutHost>,
    /// Pass it as `changed_since` to have hosts left out that have not changed since this answer.
    #[serde(default)]
    pub cursor: Option<String>,
    /// Whether `hosts` leaves those out.
    #[serde(default)]
    pub partial: bool,
    pub blockers: Vec<Blocker>,
    /// Up to 100 hosts that make its moves slow, or that its plans have left for being slow.
    #[serde(default)]
    pub slow_hosts: Vec<crate::SlowHost>,
    /// For a dry run: what it could not check, and why the real one may end otherwise.
    #[serde(default)]
    pub doubts: Vec<String>,
    /// For a dry run with `import`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub domains: Option<crate::DomainCount>,
    pub lost: Vec<LostGuest>,
    pub in_flight: u32,
    /// Among the migrations that are still remembered. For a dry run, those that it expects.
    pub moved_guests: u32,
    pub since: f64,
    pub elapsed_s: f64,
    /// By the turns so far. Null until one has ended, and while it is blocked, paused or halted. For
    /// a dry run, the expected time.
    pub time_left_s: Option<f64>,
    /// For a dry run: the hosts that would be down together, in order.
    pub waves: Vec<Vec<String>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Soak {
    pub length_s: f64,
    /// When it ends, while the canaries soak. That is later if one falls silent, or a controller restarts.
    pub until: Option<f64>,
    pub is_over: bool,
}

impl Rollout {
    pub fn hosts_in(&self, state: TurnState) -> impl Iterator<Item = &RolloutHost> {
        self.hosts.iter().filter(move |host| host.state == state)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RolloutHost {
    pub name: String,
    pub state: TurnState,
    /// Why it has failed, what it waits for after `finish`, or that it was retired unpatched.
    pub detail: Option<String>,
    /// The ledger has restarted, and a host that may know of a later state has not answered it.
    #[serde(default)]
    pub unconfirmed: bool,
    /// Whether the rollout's cordon is on it.
    pub cordoned: bool,
    /// It has failed and given up its turn, and so does not count against `max_hosts_down`.
    #[serde(default)]
    pub replaced: bool,
    /// It counts as `failed`, since it was not patched, but not against `max_failures`.
    #[serde(default)]
    pub skipped: bool,
    /// How often it was told to try again.
    #[serde(default)]
    pub retries: u32,
    /// While it is `checking`: what to pass to `check`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ticket: Option<String>,
    /// Its pinned guests that the rollout has shut down and has yet to start, or would shut down.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shut_down: Vec<String>,
    /// How many of its guests' notices are running, or would be given.
    #[serde(default)]
    pub notices: u32,
    /// When it became `emptying`, `patching`, and `done` or `failed`.
    pub emptying_at: Option<f64>,
    pub patching_at: Option<f64>,
    pub ended_at: Option<f64>,
    /// Only in the answer to `begin`: how long a patch that starts now may take. It is 0 for a
    /// repeat that comes after `until`, and the patch must then not start.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub patch_left_s: Option<f64>,
    /// Only in the answer to `begin`, and only if all controllers know it: what to pass to `finish`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub patch_number: Option<u32>,
}

/// A runner's word on a host that is `checking`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Check {
    /// The host's. A word with an earlier one changes nothing.
    pub ticket: String,
    /// Whether the host may be emptied. If not, it waits again, and is checked again later.
    pub ok: bool,
    /// Why not, for the report. At most 200 bytes.
    pub reason: Option<String>,
    pub request_id: Option<String>,
}

pub const MAX_PATCH_OUTPUT_BYTES: usize = 4096;

/// The end of what a host's latest patch has written.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PatchLog {
    pub text: String,
    /// As its runner said.
    pub ok: bool,
    pub patch_number: u32,
}

/// The last [`MAX_PATCH_OUTPUT_BYTES`] at most.
pub fn end_of_output(text: &str) -> &str {
    &text[text.ceil_char_boundary(text.len().saturating_sub(MAX_PATCH_OUTPUT_BYTES))..]
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Seen {
    /// While this is the rollout's `version`, the answer waits, for up to a second.
    pub seen: Option<String>,
    /// The `cursor` of an earlier answer. The answer may then be `partial`.
    pub changed_since: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Finish {
    /// Whether the host is patched and healthy.
    pub ok: bool,
    /// Why not, for the report. At most 200 bytes.
    pub reason: Option<String>,
    /// With `ok`: also if the host has failed, since it has been repaired.
    #[serde(default)]
    pub force: bool,
    /// With `ok`: also if it offers VMs less than before its patch, or has a new problem.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub accept_changes: bool,
    /// From the answer to `begin`. With it, a late word is not taken for that on a later patch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub patch_number: Option<u32>,
    /// What the patch has written. The last 4,096 bytes are kept.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub output: Option<String>,
    pub request_id: Option<String>,
}

impl Finish {
    pub fn new(outcome: Result<(), String>) -> Self {
        Self {
            ok: outcome.is_ok(),
            reason: outcome.err(),
            force: false,
            accept_changes: false,
            patch_number: None,
            output: None,
            request_id: None,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ResumeRollout {
    /// Without it, a window that has not ended stays, and one that has is dropped.
    pub until: Option<Until>,
    /// This and the rest are as at the start, and stay if they are left out.
    pub max_failures: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_hosts_down: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_hosts_at_once: Option<u32>,
    /// Replaces all such limits.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_down_per: Option<BTreeMap<String, u32>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub checks: Option<bool>,
    /// Changes a soak that is not over. `0s` ends it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub soak: Option<Span>,
    pub request_id: Option<String>,
}

/// What an operator may tell a rollout.
#[derive(Clone, Debug, PartialEq)]
pub enum RolloutOrder {
    Pause,
    Resume(ResumeRollout),
    Cancel,
    Retry(String),
    Skip(String),
}

#[async_trait::async_trait]
pub trait RolloutService: Send + Sync {
    /// `caller` is the name of the token, which owns the rollout's cordons.
    async fn start_rollout(&self, new: NewRollout, caller: &str) -> crate::Result<Rollout>;
    async fn rollout(&self, id: &str, seen: Seen) -> crate::Result<Rollout>;
    async fn rollouts(&self, filter: crate::Filter) -> crate::Result<crate::Page<Rollout>>;
    async fn steer_rollout(
        &self,
        id: &str,
        order: RolloutOrder,
        request_id: &str,
    ) -> crate::Result<Rollout>;
    /// Only `request_id` tells a repeat from a second caller.
    async fn begin_patch(
        &self,
        id: &str,
        host: &str,
        request_id: &str,
    ) -> crate::Result<RolloutHost>;
    async fn finish_patch(&self, id: &str, host: &str, word: Finish) -> crate::Result<RolloutHost>;
    async fn check_host(&self, id: &str, host: &str, word: Check) -> crate::Result<RolloutHost>;
    async fn patch_log(&self, id: &str, host: &str) -> crate::Result<PatchLog>;
}

#[cfg(test)]
mod tests {
    use jiff::tz::{TimeZone, offset};

    use super::*;

    #[test]
    fn a_time_of_day_is_its_next_occurrence_in_the_zone() {
        const HOUR: u64 = 3_600_000;
        let at_22_utc = |text: &str, hours| {
            Until::Text(text.into()).resolve(22 * HOUR, TimeZone::fixed(offset(hours)))
        };
        assert_eq!(at_22_utc("23:00", 0), Ok(23 * HOUR));
        assert_eq!(at_22_utc("06:00", 0), Ok(30 * HOUR));
        assert_eq!(at_22_utc("06:00", 3), Ok(27 * HOUR));
        assert_eq!(at_22_utc("6h", 3), Ok(28 * HOUR));
        assert_eq!(at_22_utc("1970-01-02T06:00:00+01:00", 3), Ok(29 * HOUR));
        assert!(at_22_utc("25:00", 0).is_err() && at_22_utc("1970-01-02T06:00", 0).is_err());
    }

    #[test]
    fn a_time_in_the_hour_that_is_repeated_comes_twice() {
        let minutes_from = |now: &str| {
            let now = now.parse::<jiff::Timestamp>().unwrap().as_millisecond() as u64;
            let zone = TimeZone::posix("EST5EDT,M3.2.0,M11.1.0").unwrap();
            (Until::Text("01:45".into()).resolve(now, zone).unwrap() - now) / 60_000
        };
        assert_eq!(minutes_from("2030-11-03T01:10-04:00"), 35);
        assert_eq!(minutes_from("2030-11-03T01:10-05:00"), 35);
        assert_eq!(minutes_from("2030-11-03T01:50-05:00"), 24 * 60 - 5);
    }
}
