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

    pub fn matches(&self, host: &HostEntry) -> bool {
        self.names.contains(&host.name)
            || self.labels.iter().any(|(key, value)| host.has_label(key, value))
    }
}
