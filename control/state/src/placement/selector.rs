//! A set of hosts, given by names and labels.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::view::HostEntry;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Selector {
    pub names: BTreeSet<String>,
    labels: BTreeSet<(String, String)>,
}

impl Selector {
    /// Each term is a host's name or `KEY=VALUE`, and a host matches if any term does.
    pub fn new(terms: &[String]) -> Self {
        let mut selector = Self::default();
        for term in terms {
            match term.split_once('=') {
                Some((key, value)) => selector.labels.insert((key.into(), value.into())),
                None => selector.names.insert(term.clone()),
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
