//! etcd's authorities. Like the rest of a [`Keyring`](super::Keyring) they only advance.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use stillpoint_api::Result;

/// The secrets are absent from one that was read from a folder, such as the first.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct EtcdAuthority {
    pub ca_pem: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca_key_pem: Option<String>,
    /// The key and certificate with which all controllers call etcd.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub client_pem: Option<String>,
}

/// Leaves the keys out.
impl fmt::Debug for EtcdAuthority {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("EtcdAuthority").finish_non_exhaustive()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EtcdKeys {
    /// All that are trusted. Any before the oldest have been dropped.
    pub authorities: BTreeMap<u64, EtcdAuthority>,
    pub signs: u64,
    /// No member trusts an authority before this one any more.
    pub enforced: u64,
}

impl EtcdKeys {
    pub fn oldest(&self) -> u64 {
        self.authorities.keys().next().copied().unwrap_or(0)
    }

    pub fn newest(&self) -> u64 {
        self.authorities.keys().next_back().copied().unwrap_or(0)
    }

    pub fn drop_before(&mut self, id: u64) {
        self.authorities = self.authorities.split_off(&id);
    }

    pub fn merge(&mut self, other: Self) {
        let oldest = self.oldest().max(other.oldest());
        for (id, theirs) in other.authorities {
            let own = self.authorities.entry(id).or_insert_with(|| theirs.clone());
            own.ca_key_pem = own.ca_key_pem.take().or(theirs.ca_key_pem);
            own.client_pem = own.client_pem.take().or(theirs.client_pem);
        }
        self.drop_before(oldest);
        self.signs = self.signs.max(other.signs);
        self.enforced = self.enforced.max(other.enforced);
    }

    /// For members, who get it through etcd.
    pub fn without_secrets(mut self) -> Self {
        self.authorities.values_mut().for_each(|it| (it.ca_key_pem, it.client_pem) = (None, None));
        self
    }

    pub fn stage(&self) -> EtcdStage {
        let Self { signs, enforced, .. } = *self;
        EtcdStage { authorities: self.authorities.keys().copied().collect(), signs, enforced }
    }
}

/// Whom a controller or a member trusts, and who has signed its certificate.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EtcdStage {
    pub authorities: BTreeSet<u64>,
    pub signs: u64,
    /// Only controllers keep this.
    pub enforced: u64,
}

impl EtcdStage {
    pub fn has_reached(&self, other: &Self) -> bool {
        super::covers(&self.authorities, &other.authorities)
            && self.signs >= other.signs
            && self.enforced >= other.enforced
    }
}

/// etcd's members, as a rotation deals with them. `count` is how many there must be.
#[async_trait]
pub trait EtcdMembers: Send + Sync {
    async fn count(&self) -> Result<usize>;
    /// Refuses unless each serves, and could store new keys.
    async fn call_the_roll(&self, keys: &EtcdKeys, count: usize) -> Result<()>;
    /// Returns once each runs with these keys. They restart for that, one at a time.
    async fn bring_to(&self, keys: &EtcdKeys, count: usize) -> Result<()>;
    /// No further member restarts, if etcd can be told.
    async fn stand_down(&self);
}
