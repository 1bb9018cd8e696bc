//! A set of hosts, given by names and labels.

use std::collections::BTreeSet;

use serde::{Deserialize, Deserializer, Serialize};
use stillpoint_api::labels::{self, Trim};

use crate::view::HostEntry;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Selector {
    pub names: BTreeSet<String>,
    #[serde(deserialize_with = "read_labels")]
    labels: BTreeSet<(String, String)>,
}

fn read_labels<'a, D: Deserializer<'a>>(input: D) -> Result<BTreeSet<(String, String)>, D::Error> {
    let stored = Vec::<(String, String)>::deserialize(input)?;
    Ok(stored.into_iter().map(|(key, value)| (key.trimmed(), value.trimmed())).collect())
}

impl Selector {
    /// Each term is a host's name or `KEY=VALUE`, and a host matches if any term does.
    pub fn new(terms: &[String]) -> Self {
        let mut selector = Self::default();
        for term in terms {
            match labels::split(term) {
                Some((key, value)) => selector.labels.insert((key.into(), value.into())),
                None => selector.names.insert(term.trim().into()),
            };
        }
        selector
    }

    pub fn is_empty(&self) -> bool {
        self.names.is_empty() && self.labels.is_empty()
    }

    /// Whether it has every term of `other`.
    pub fn includes(&self, other: &Self) -> bool {
        self.names.is_superset(&other.names) && self.labels.is_superset(&other.labels)
    }

    /// A label that none of these hosts has, as `KEY=VALUE`.
    pub fn unused_label<'a>(&self, hosts: impl Iterator<Item = &'a HostEntry>) -> Option<String> {
        let mut unused: BTreeSet<_> = self.labels.iter().map(|(key, value)| (key, value)).collect();
        for host in hosts {
            if unused.is_empty() {
                break;
            }
            host.labels().iter().for_each(|label| _ = unused.remove(&label));
        }
        unused.first().map(|(key, value)| format!("{key}={value}"))
    }

    pub fn matches(&self, host: &HostEntry) -> bool {
        self.names.contains(&host.name)
            || self.labels.iter().any(|(key, value)| host.has_label(key, value))
    }
}
