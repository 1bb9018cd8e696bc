//! What the API has set for a host, and when each key was set, so that two intents can be merged.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Deserializer, Serialize};
use stillpoint_api::labels::read_trimmed;
use stillpoint_api::{HostChange, LabelChange, Limit, Rate};

use crate::records::Stamp;
use crate::request::{Asked, Digests, Served};

const LINK: &str = "link";
const VCPUS: &str = "vcpus";

/// Marks a label's key.
const LABEL: char = '=';

/// Keys whose stamps are kept although they are no longer set.
const MAX_UNSET: usize = 64;

/// Each overrides what the host's daemon says.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Settings {
    pub link: Option<Limit<Rate>>,
    /// None hides one of the daemon's.
    #[serde(deserialize_with = "read_trimmed")]
    pub labels: LabelChange,
    pub vcpus: Option<u32>,
    pub served: Served,
    #[serde(skip_serializing_if = "Asked::is_empty")]
    pub terms: Asked,
    #[serde(skip_serializing_if = "Digests::is_empty")]
    pub digests: Digests,
    /// The intent that last set each key. 0.3.0 keeps none.
    #[serde(skip_serializing_if = "BTreeMap::is_empty", deserialize_with = "read_stamps")]
    pub set_at: BTreeMap<String, Stamp>,
}

fn label_key(label: &String) -> String {
    format!("{LABEL}{label}")
}

/// A label's stamp follows its key, which is trimmed.
fn read_stamps<'a, D: Deserializer<'a>>(input: D) -> Result<BTreeMap<String, Stamp>, D::Error> {
    let mut stamps = BTreeMap::new();
    for (key, stamp) in BTreeMap::<String, Stamp>::deserialize(input)? {
        let key = key.strip_prefix(LABEL).map(|it| label_key(&it.trim().into())).unwrap_or(key);
        let latest = stamps.entry(key).or_insert(stamp);
        *latest = stamp.max(*latest);
    }
    Ok(stamps)
}

impl Settings {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// The keys that differ.
    fn differences(&self, other: &Self) -> BTreeSet<String> {
        let labels = self.labels.keys().chain(other.labels.keys());
        let labels = labels.filter(|key| self.labels.get(*key) != other.labels.get(*key));
        let link = (self.link != other.link).then(|| LINK.to_owned());
        let vcpus = (self.vcpus != other.vcpus).then(|| VCPUS.to_owned());
        labels.map(label_key).chain(link).chain(vcpus).collect()
    }

    /// A key that is given the value that it had counts too, for a forgotten intent may have another.
    pub fn note_request(&mut self, change: &HostChange, stamp: Stamp) {
        let labels = change.labels.iter().flatten().flatten().map(|(key, _)| label_key(key));
        let link = change.link.map(|_| LINK.to_owned());
        let keys = labels.chain(link).chain(change.vcpus.map(|_| VCPUS.to_owned()));
        self.set_at.extend(keys.map(|key| (key, stamp)));
    }

    /// Stamps each key that differs from `old`, unless it has come with a stamp of its own.
    pub(super) fn note_changes(&mut self, old: &Self, stamp: Stamp) {
        for key in self.differences(old) {
            if self.set_at.get(&key) == old.set_at.get(&key) {
                self.set_at.insert(key, stamp);
            }
        }
        let is_unset =
            |key: &str| key.strip_prefix(LABEL).is_some_and(|it| !self.labels.contains_key(it));
        let unset = self.set_at.iter().filter(|(key, _)| is_unset(key));
        let unset = BTreeSet::from_iter(unset.map(|(key, stamp)| (*stamp, key.clone())));
        unset.iter().rev().skip(MAX_UNSET).for_each(|(_, key)| _ = self.set_at.remove(key));
    }

    /// Takes each key from `forgotten`, unless the ledger has set it since the two intents `parted`.
    /// That is None if they list no common ancestor, and the higher stamp then decides.
    pub(super) fn merge(&mut self, forgotten: Self, parted: Option<Stamp>) {
        let is_behind = self.served.is_behind(&forgotten.served);
        let is_ahead = self.set_at.is_empty() && forgotten.served.is_behind(&self.served);
        let mut keys = self.differences(&forgotten);
        keys.extend(forgotten.set_at.keys().cloned());
        for key in keys {
            let stamp = forgotten.set_at.get(&key).copied();
            let stays = match (self.set_at.get(&key).copied(), stamp) {
                (Some(own), _) => Some(own) > stamp || parted.is_some_and(|parted| own > parted),
                // Only the requests tell what 0.3.0 has set.
                (None, Some(_)) => is_ahead && !is_behind,
                (None, None) => !is_behind,
            };
            if stays {
                continue;
            }
            match key.strip_prefix(LABEL).map(|label| (label, forgotten.labels.get(label))) {
                Some((label, Some(value))) => _ = self.labels.insert(label.into(), value.clone()),
                Some((label, None)) => _ = self.labels.remove(label),
                None if key == LINK => self.link = forgotten.link,
                None => self.vcpus = forgotten.vcpus,
            }
            self.set_at.extend(stamp.map(|stamp| (key, stamp)));
        }
        self.digests.merge(forgotten.digests);
        self.served.add_earlier(&forgotten.served);
        self.terms = self.terms.and(&forgotten.terms, &self.served);
    }
}
