//! The rules that placement keeps, and the settings of hosts and racks.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::labels::{Trim, read_trimmed};
use crate::{IfPinned, IfStuck, Limit, MAX_NOTICE, Problem, Rate, Restart, Span, check_name};
use serde_with::rust::double_option;

pub type Labels = BTreeMap<String, String>;

/// The label that names a host's rack.
pub const RACK: &str = "rack";

/// Every placement of a member looks at all the others.
pub const MAX_GROUP: usize = 256;

pub const MAX_LABELS: usize = 32;
const MAX_KEY_BYTES: usize = 63;
const MAX_VALUE_BYTES: usize = 128;

/// On a slower link a page takes seconds, and the copy would pass for stalled.
const SLOWEST_LINK: Rate = Rate(64 << 10);
pub const MAX_HOST_VCPUS: u32 = 1_000_000;

/// What operators have said of a guest. It stays with the guest wherever that goes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Rules {
    /// For selecting guests.
    #[serde(deserialize_with = "read_trimmed")]
    pub labels: BTreeMap<String, String>,
    /// Labels that its host must have.
    #[serde(deserialize_with = "read_trimmed")]
    pub requires: BTreeMap<String, String>,
    #[serde(deserialize_with = "read_trimmed")]
    pub spread: Option<Spread>,
    /// It is never moved, and blocks a drain by name.
    pub pinned: bool,
    /// No move of it gets a higher limit on its blackout.
    pub max_blackout: Option<Span>,
    /// The least share of its speed that a throttle leaves it, from 0 to 1.
    pub min_progress: Option<f64>,
    /// Whether it is started again once its process is known to be gone.
    pub restart: Restart,
    /// What a drain may do if live moves keep failing. By default the drain says.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub if_stuck: Option<IfStuck>,
    /// What a rollout does with it while it is pinned.
    #[serde(skip_serializing_if = "IfPinned::is_wait")]
    pub if_pinned: IfPinned,
    /// How long before a drain moves it or shuts it down it is told so. At most an hour.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub notice: Option<Span>,
}

/// No two guests of a group share a host or a value of `by`, and no two move at once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Spread {
    pub group: String,
    /// `host` (the default), or a host label such as `rack`.
    #[serde(default = "Spread::by_host")]
    pub by: String,
}

impl Spread {
    fn by_host() -> String {
        "host".to_owned()
    }

    /// None if the group is spread by host.
    pub fn label(&self) -> Option<&str> {
        Some(self.by.as_str()).filter(|by| *by != "host")
    }
}

impl Trim for Spread {
    fn trimmed(self) -> Self {
        Self { by: self.by.trimmed(), ..self }
    }
}

impl Rules {
    /// Whether a rollout may patch its host under it.
    pub fn may_stay(&self) -> bool {
        self.pinned && self.if_pinned == IfPinned::Shutdown
    }

    pub fn check(&self) -> Result<(), Problem> {
        check_labels("labels", &self.labels)?;
        check_labels("requires", &self.requires)?;
        if let Some(Spread { group, by }) = &self.spread {
            check_name("spread group", group)?;
            check_label("spread.by", by, "")?;
        }
        if self.max_blackout.is_some_and(|span| span.0.is_zero()) {
            return Err(Problem::invalid("max_blackout must be more than zero"));
        }
        if let Some(span) = self.notice.filter(|span| span.0.is_zero() || span.0 > MAX_NOTICE) {
            let detail = format!("notice is more than zero and at most 1h, not {span}");
            return Err(Problem::invalid(detail));
        }
        match self.min_progress {
            Some(share) if !(0.0..=1.0).contains(&share) => {
                Err(Problem::invalid(format!("min_progress is a share from 0 to 1, not {share}")))
            }
            _ => Ok(()),
        }
    }
}

/// Labels are written as `KEY=VALUE,KEY=VALUE`, so neither part can hold a separator.
pub fn check_label(what: &str, key: &str, value: &str) -> Result<(), Problem> {
    let is_plain = |text: &str| !text.contains(|c: char| c == ',' || c.is_control());
    let rule = if !(1..=MAX_KEY_BYTES).contains(&key.len()) || !is_plain(key) || key.contains('=') {
        format!("key is 1 to {MAX_KEY_BYTES} bytes, without '=', ',' or control characters")
    } else if value.len() > MAX_VALUE_BYTES || !is_plain(value) {
        format!("value is at most {MAX_VALUE_BYTES} bytes, without ',' or control characters")
    } else if let Some(text) = [key, value].into_iter().find(|text| text.trim() != *text) {
        format!("key and value neither begin nor end with a space, unlike {text:?}")
    } else {
        return Ok(());
    };
    Err(Problem::invalid(format!("{what}: a label's {rule}")))
}

pub fn check_label_count(what: &str, count: usize) -> Result<(), Problem> {
    if count <= MAX_LABELS {
        return Ok(());
    }
    Err(Problem::invalid(format!("{what} would have {count} keys, and the limit is {MAX_LABELS}")))
}

fn check_labels(what: &str, labels: &Labels) -> Result<(), Problem> {
    check_label_count(what, labels.len())?;
    labels.iter().try_for_each(|(key, value)| check_label(what, key, value))
}

fn check_rate(what: &str, limit: Limit<Rate>) -> Result<(), Problem> {
    match limit.0 {
        Some(rate) if rate < SLOWEST_LINK => Err(Problem::invalid(format!(
            "{what} is at least {SLOWEST_LINK}, or \"unlimited\", not {rate}"
        ))),
        _ => Ok(()),
    }
}

/// Sets the keys that it has, and removes those that are null.
pub type LabelChange = BTreeMap<String, Option<String>>;

/// What is left out stays as it is, and null clears a rule. Labels change key by key: null removes
/// one, and `{}` removes all.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct GuestChange {
    #[serde(with = "double_option", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<BTreeMap<String, Option<String>>>)]
    pub labels: Option<Option<LabelChange>>,
    #[serde(with = "double_option", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<BTreeMap<String, Option<String>>>)]
    pub requires: Option<Option<LabelChange>>,
    #[serde(with = "double_option", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Spread>)]
    pub spread: Option<Option<Spread>>,
    #[serde(with = "double_option", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<bool>)]
    pub pinned: Option<Option<bool>>,
    #[serde(with = "double_option", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Span>)]
    pub max_blackout: Option<Option<Span>>,
    #[serde(with = "double_option", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<f64>, minimum = 0, maximum = 1)]
    pub min_progress: Option<Option<f64>>,
    #[serde(with = "double_option", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Restart>)]
    pub restart: Option<Option<Restart>>,
    #[serde(with = "double_option", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<IfStuck>)]
    pub if_stuck: Option<Option<IfStuck>>,
    #[serde(with = "double_option", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<IfPinned>)]
    pub if_pinned: Option<Option<IfPinned>>,
    #[serde(with = "double_option", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Span>)]
    pub notice: Option<Option<Span>>,
    /// This and the next two are for a VM that is stopped.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub vcpus: Option<u16>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub memory: Option<crate::Size>,
    /// Keys of its definition, each of which replaces the old one. Null is the default. A card
    /// without a `mac` keeps that of the card in its place, and a larger `size` grows a disk.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub vm: Option<serde_json::Map<String, serde_json::Value>>,
    pub request_id: Option<String>,
}

impl GuestChange {
    pub fn apply_to(&self, old: &Rules) -> Result<Rules, Problem> {
        let merge = |old: &Labels, change: &Option<Option<LabelChange>>| match change {
            None => old.clone(),
            Some(Some(change)) if !change.is_empty() => merged(old, change),
            Some(_) => Labels::new(),
        };
        let new = Rules {
            labels: merge(&old.labels, &self.labels),
            requires: merge(&old.requires, &self.requires),
            spread: self.spread.as_ref().unwrap_or(&old.spread).clone(),
            pinned: self.pinned.map_or(old.pinned, Option::unwrap_or_default),
            max_blackout: self.max_blackout.unwrap_or(old.max_blackout),
            if_stuck: self.if_stuck.unwrap_or(old.if_stuck),
            if_pinned: self.if_pinned.map_or(old.if_pinned, Option::unwrap_or_default),
            notice: self.notice.unwrap_or(old.notice),
            min_progress: self.min_progress.unwrap_or(old.min_progress),
            restart: self.restart.map_or(old.restart, Option::unwrap_or_default),
        };
        new.check()?;
        // Else the removal of a mistyped key would pass for done.
        for (what, change) in [("labels", &self.labels), ("requires", &self.requires)] {
            change
                .iter()
                .flatten()
                .flatten()
                .try_for_each(|(key, _)| check_label(what, key, ""))?;
        }
        Ok(new)
    }
}

pub fn merged(labels: &Labels, change: &LabelChange) -> Labels {
    let kept = labels.iter().filter(|(key, _)| !change.contains_key(*key));
    let set = change.iter().filter_map(|(key, value)| Some((key, value.as_ref()?)));
    kept.chain(set).map(|(key, value)| (key.clone(), value.clone())).collect()
}

/// Overrides what a host's daemon was started with. What is left out stays as it is, and null goes
/// back to the daemon's own.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct HostChange {
    /// What migrations may use each way: a rate, or `unlimited`.
    #[serde(with = "double_option", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, example = "10Gbit")]
    pub link: Option<Option<Limit<Rate>>>,
    /// Key by key. Null removes one, and `{}` goes back to the daemon's own.
    #[serde(with = "double_option", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<BTreeMap<String, Option<String>>>)]
    pub labels: Option<Option<LabelChange>>,
    /// The most that it offers. Null goes back to the daemon's own.
    #[serde(with = "double_option", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u32>, maximum = 1_000_000)]
    pub vcpus: Option<Option<u32>>,
    pub request_id: Option<String>,
}

impl HostChange {
    pub fn check(&self) -> Result<(), Problem> {
        self.link.flatten().map_or(Ok(()), |link| check_rate("link", link))?;
        for (key, value) in self.labels.iter().flatten().flatten() {
            check_label("labels", key, value.as_deref().unwrap_or_default())?;
        }
        match self.vcpus.flatten() {
            Some(vcpus) if vcpus > MAX_HOST_VCPUS => {
                Err(Problem::invalid(format!("vcpus is at most {MAX_HOST_VCPUS}, not {vcpus}")))
            }
            _ => Ok(()),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RackChange {
    /// What migrations may send into the rack, and out of it. Null or `unlimited` clears it.
    #[serde(deserialize_with = "Option::deserialize")]
    #[schema(value_type = Option<String>, example = "40Gbit", required = true)]
    pub uplink: Option<Limit<Rate>>,
    pub request_id: Option<String>,
}

impl RackChange {
    pub fn check(&self, rack: &str) -> Result<(), Problem> {
        // An uplink that was stored under a name with spaces can still be cleared.
        let clears = self.uplink.is_none_or(|uplink| uplink.0.is_none());
        check_label("the rack's name", RACK, if clears { rack.trim() } else { rack })?;
        self.uplink.map_or(Ok(()), |uplink| check_rate("uplink", uplink))
    }
}

/// The hosts that have one value of the label `rack`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Rack {
    pub name: String,
    /// Null if the uplink has no limit.
    pub uplink_bytes_s: Option<u64>,
    pub hosts: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RackList {
    pub racks: Vec<Rack>,
}
