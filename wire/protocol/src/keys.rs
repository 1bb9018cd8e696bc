//! A cluster's keys, and how far their rotation has come.
//!
//! Every part of a [`Keyring`] only advances, so copies merge in any order and need no ledger.

mod etcd;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use stillpoint_api::{Bearer, LogEvent, Result};

pub use self::etcd::{EtcdAuthority, EtcdKeys, EtcdMembers, EtcdStage};
use crate::Peer;

/// The id of the keys with which a cluster was made. Later ones have higher ids.
pub const FIRST_KEYS: u64 = 0;

/// An authority and a token key, which are made and dropped together.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct KeySet {
    pub ca_pem: String,
    pub token_public: Vec<u8>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca_key_pem: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token_pkcs8: Option<Vec<u8>>,
}

/// Leaves the keys out.
impl fmt::Debug for KeySet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("KeySet").finish_non_exhaustive()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Keyring {
    /// All that are trusted. Any before the oldest have been dropped.
    pub sets: BTreeMap<u64, KeySet>,
    pub signs_tokens: u64,
    pub signs_certificates: u64,
    /// Only controllers have these, once a rotation has reached etcd.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub etcd: Option<EtcdKeys>,
}

impl Keyring {
    pub fn first(set: KeySet) -> Self {
        let sets = [(FIRST_KEYS, set)].into();
        Self { sets, signs_tokens: FIRST_KEYS, signs_certificates: FIRST_KEYS, etcd: None }
    }

    pub fn is_whole(&self) -> bool {
        [self.signs_tokens, self.signs_certificates].iter().all(|id| self.sets.contains_key(id))
    }

    pub fn oldest(&self) -> u64 {
        self.sets.keys().next().copied().unwrap_or(FIRST_KEYS)
    }

    pub fn newest(&self) -> u64 {
        self.sets.keys().next_back().copied().unwrap_or(FIRST_KEYS)
    }

    pub fn drop_before(&mut self, id: u64) {
        self.sets = self.sets.split_off(&id);
    }

    pub fn merge(&mut self, other: Self) {
        let oldest = self.oldest().max(other.oldest());
        for (id, set) in other.sets {
            self.sets.entry(id).or_insert(set);
        }
        self.drop_before(oldest);
        self.signs_tokens = self.signs_tokens.max(other.signs_tokens);
        self.signs_certificates = self.signs_certificates.max(other.signs_certificates);
        if let Some(theirs) = other.etcd {
            self.etcd.get_or_insert_with(|| theirs.clone()).merge(theirs);
        }
    }

    pub fn without_ca_keys(mut self) -> Self {
        self.sets.values_mut().for_each(|set| set.ca_key_pem = None);
        let for_etcd = self.etcd.iter_mut().flat_map(|etcd| etcd.authorities.values_mut());
        for_etcd.for_each(|authority| authority.ca_key_pem = None);
        self
    }

    pub fn for_hosts(mut self) -> Self {
        self.sets.values_mut().for_each(|set| set.token_pkcs8 = None);
        Self { etcd: None, ..self }.without_ca_keys()
    }

    pub fn stage(&self) -> KeyStage {
        let Self { signs_tokens, signs_certificates, .. } = *self;
        let (sets, etcd) = (self.sets.keys().copied().collect(), self.etcd.as_ref());
        KeyStage { sets, signs_tokens, signs_certificates, etcd: etcd.map(EtcdKeys::stage) }
    }
}

/// A [`Keyring`] without its keys.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeyStage {
    pub sets: BTreeSet<u64>,
    pub signs_tokens: u64,
    pub signs_certificates: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub etcd: Option<EtcdStage>,
}

/// Whether `own` has dropped all that `other` has, and has all of its later ones.
fn covers(own: &BTreeSet<u64>, other: &BTreeSet<u64>) -> bool {
    let oldest = own.first();
    oldest >= other.first() && other.iter().all(|id| Some(id) < oldest || own.contains(id))
}

impl KeyStage {
    /// Whether merging `other` would change nothing.
    pub fn has_reached(&self, other: &Self) -> bool {
        let has_etcd = |theirs| self.etcd.as_ref().is_some_and(|own| own.has_reached(theirs));
        covers(&self.sets, &other.sets)
            && other.etcd.as_ref().is_none_or(has_etcd)
            && self.signs_tokens >= other.signs_tokens
            && self.signs_certificates >= other.signs_certificates
    }
}

/// What a node uses, and has on its disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeKeys {
    pub stage: KeyStage,
    /// The set that signed its certificate.
    pub certified_by: u64,
    /// Its certificate has reached the age for renewal.
    pub is_due: bool,
    pub has_ca_key: bool,
    /// Release 0.5.1 would drop [`Keyring::etcd`].
    #[serde(default)]
    pub keeps_etcd_keys: bool,
    /// The addresses of the controllers that were made from its folder. Only `keys_show` lists them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub added: Vec<String>,
}

impl NodeKeys {
    pub fn needs_certificate(&self) -> bool {
        self.is_due || self.certified_by < self.stage.signs_certificates
    }
}

/// Asks that a new key get all that the old key's certificate says.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CertificateRequest {
    pub certificate_pem: String,
    pub public_key_pem: String,
    /// Of the new key, by the old.
    pub signature: Vec<u8>,
}

/// What a host's keys say of a token, beyond its signature.
pub trait KeyJudge: Send + Sync {
    /// Refuses it if a rotation has dropped its key, or may have.
    fn check_key_of(&self, bearer: &Bearer) -> Result<()>;
    /// The host has all the revocations of a current ledger, and so knows of every drop.
    fn note_ledgers_word(&self);
}

/// The nodes that the ledger lists. No other gets a key or a certificate.
#[async_trait]
pub trait Roster: Send + Sync {
    /// It fails unless the list is known to be whole.
    async fn all_nodes(&self) -> Result<Nodes>;
    /// It fails for a retired host.
    async fn host_in_service(&self, name: &str) -> Result<Peer>;
    fn live_controllers(&self) -> Vec<String>;
    /// Names a member of etcd whose machine may go down at any moment, and says why.
    async fn member_at_risk(&self) -> Result<Option<String>>;
    fn log(&self, event: LogEvent);
    /// Revokes the tokens of all keys before this set, for the nodes that keep those keys.
    async fn revoke_keys_before(&self, key_set: u64) -> Result<()>;
    /// The oldest keys at the first try of this request to rotate. It refuses other terms.
    async fn first_try(&self, request_id: &str, without: &[String]) -> Result<Option<u64>>;
    async fn note_try(&self, request_id: &str, without: &[String], oldest: u64) -> Result<()>;
    /// Notes the terms under which an invitation is made. False if it has had others.
    async fn bind(&self, subject: &str, terms: &str) -> Result<bool>;
    /// False if another key has used the invitation.
    async fn note_use(&self, host: &str, used: &InvitationUse) -> Result<bool>;
    fn has_noted_use(&self, host: &str, used: &InvitationUse) -> bool;
}

/// That an invitation has certified a key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InvitationUse {
    pub invitation: String,
    /// Its fingerprint.
    pub key: String,
    pub expires_at_s: u64,
}

pub struct Nodes {
    /// With those that were there lately, and may return.
    pub controllers: BTreeSet<String>,
    /// All but the retired, each with its address if that is known.
    pub hosts: BTreeMap<String, Option<Peer>>,
    /// The machines that get no new keys but may run guests, each with why, by what leaves it out.
    pub outsiders: BTreeMap<String, String>,
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every whole keyring over three sets.
    fn all() -> Vec<Keyring> {
        let set = |id: u64| KeySet {
            ca_pem: id.to_string(),
            token_public: Vec::new(),
            ca_key_pem: None,
            token_pkcs8: None,
        };
        let ring = |number: u64| Keyring {
            sets: (0..3).filter(|id| number >> id & 1 == 1).map(|id| (id, set(id))).collect(),
            signs_tokens: number / 8 % 3,
            signs_certificates: number / 24,
            etcd: None,
        };
        let plain = Vec::from_iter((0..72).map(ring).filter(Keyring::is_whole));
        let with_etcd =
            plain.iter().filter(|it| it.signs_tokens == it.signs_certificates).map(|it| {
                let authorities =
                    it.sets.keys().map(|id| (*id, EtcdAuthority::default())).collect();
                let etcd =
                    Some(EtcdKeys { authorities, signs: it.signs_tokens, enforced: it.oldest() });
                Keyring { etcd, ..Keyring::first(set(0)) }
            });
        with_etcd.chain(plain.clone()).collect()
    }

    fn merged(one: &Keyring, other: &Keyring) -> Keyring {
        let mut both = one.clone();
        both.merge(other.clone());
        both
    }

    #[test]
    fn keyrings_merge_alike_in_any_order_and_never_go_back() {
        let all = all();
        for (a, b) in all.iter().flat_map(|a| all.iter().map(move |b| (a, b))) {
            let both = merged(a, b);
            assert!(both.is_whole() && both.stage().has_reached(&a.stage()), "{a:?} {b:?}");
            assert_eq!(both, merged(b, a));
            assert_eq!(a.stage().has_reached(&b.stage()), both == *a);
            all.iter().for_each(|c| assert_eq!(merged(&both, c), merged(a, &merged(b, c))));
        }
    }
}
