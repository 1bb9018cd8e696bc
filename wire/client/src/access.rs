//! Bearer tokens.
//!
//! A token is a JWT signed with the cluster's Ed25519 key. Controllers keep that key, and hosts only
//! its public half. So any node checks a token alone, with no controller and no ledger, and a stolen
//! host cannot make one.

use std::collections::HashMap;
use std::fs;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use stillpoint_api::{Bearer, Code, Descent, Labels, Problem, foreign_token};
use stillpoint_protocol::{FIRST_KEYS, Keyring, SigningKey};
use stillpoint_transport::pki::{cluster_id_in, stored_keyring};
use utoipa::ToSchema;

/// In a controller's identity folder: the key that signs tokens until the first rotation.
pub const SIGNING_KEY_FILE: &str = "token.key";
/// In every node's identity folder: the key that checks them. It is no secret.
pub const CHECKING_KEY_FILE: &str = "token.pub";

/// A signature check costs more than a whole pause, so this many good tokens are remembered.
const MAX_REMEMBERED: usize = 1024;

/// What a token allows. Each scope from `read` on includes those before it, but only `admin` opens consoles,
/// and `holds` runs no patches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    /// An invitation: fetching one host's certificate.
    Join,
    /// One guest's console, and nothing else.
    Console,
    /// Looking, without stopping a guest or reading its memory.
    Read,
    /// Beginning and finishing the patches of rollouts: what a runner needs.
    Patches,
    /// Holds of its own, checksums and snapshots: what a backup job needs.
    Holds,
    /// Everything.
    Admin,
}

impl Scope {
    pub fn includes(self, needed: Self) -> bool {
        self >= needed && (self, needed) != (Self::Holds, Self::Patches)
    }
}

/// As a list's query takes them.
pub fn written(labels: &Labels) -> String {
    Vec::from_iter(labels.iter().map(|(key, value)| format!("{key}={value}"))).join(",")
}

impl std::fmt::Display for Scope {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}

/// What a token says of its bearer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claims {
    #[serde(rename = "jti")]
    pub id: String,
    #[serde(rename = "sub")]
    pub name: String,
    pub scope: Scope,
    /// In seconds since 1970.
    #[serde(rename = "exp", default, skip_serializing_if = "Option::is_none")]
    pub expires_at: Option<u64>,
    /// In an invitation: what the host's certificate will name.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub addresses: Vec<String>,
    /// In an invitation: the generation of that certificate.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub generation: Option<u32>,
    /// In an invitation: the name was retired when this was made, and using it ends that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub reinstates: bool,
    /// In an invitation: its use is recorded. Release 0.5.0 recorded none.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub once: bool,
    /// No ledger has a record of it, and a new cluster needs it before any host can vouch for it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub founding: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub descent: Option<Descent>,
    /// In one from `token sign`, and in an invitation: milliseconds since 1970.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub signed_at_ms: Option<u64>,
    /// The only path that it opens.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub only: Option<String>,
    /// The id of the guest whose console it opens, whoever has the name in that path by now.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub guest_id: Option<String>,
    /// It is only for the guests that have all of these.
    #[serde(default, skip_serializing_if = "Labels::is_empty")]
    #[serde(deserialize_with = "stillpoint_api::labels::read_trimmed")]
    pub labels: Labels,
    /// The id of the keys that signed it.
    #[serde(default, skip_serializing_if = "stillpoint_api::is_first_key_set")]
    pub key_set: u64,
    /// A controller that was restored from before a rotation has only dropped keys. Whoever has its
    /// folder signs tokens that outlast the drop of the keys before these.
    #[serde(default, skip_serializing_if = "stillpoint_api::is_first_key_set")]
    pub outlasts: u64,
    /// The cluster's id, by which a node that lacks new keys tells that it is itself behind.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cluster: Option<String>,
}

impl From<&Claims> for stillpoint_api::Token {
    fn from(claims: &Claims) -> Self {
        Self {
            id: claims.id.clone(),
            name: Some(claims.name.clone()),
            scope: Some(match claims.console() {
                Some(guest) => format!("{} of {guest}", claims.scope),
                None if claims.labels.is_empty() => claims.scope.to_string(),
                None => format!("{} of {}", claims.scope, written(&claims.labels)),
            }),
            guest_id: claims.guest_id.clone(),
            expires_at_s: claims.expires_at,
            revoked: false,
            key_set: claims.key_set,
            key_dropped: false,
            descent: None,
        }
    }
}

impl Claims {
    pub fn new(name: &str, scope: Scope, ttl: Option<Duration>) -> Self {
        let expires_at = ttl.map(|ttl| jsonwebtoken::get_current_timestamp() + ttl.as_secs());
        Self {
            id: crate::new_request_id(),
            name: name.into(),
            scope,
            expires_at,
            addresses: Vec::new(),
            generation: None,
            reinstates: false,
            once: false,
            founding: true,
            descent: None,
            signed_at_ms: None,
            only: None,
            guest_id: None,
            labels: Labels::new(),
            key_set: FIRST_KEYS,
            outlasts: FIRST_KEYS,
            cluster: None,
        }
    }

    /// A controller that runs already then takes it, even if no host has answered it.
    pub fn dated(self) -> Self {
        Self { signed_at_ms: Some(now_ms()), ..self }
    }

    /// That of a token which this one makes now.
    pub fn descent_of_next(&self) -> Option<Descent> {
        let own = || Descent { founder: self.id.clone(), at_ms: now_ms() };
        self.descent.clone().or(self.founding.then(own))
    }

    /// A node of 0.4.0 would overlook the labels, so to that the token opens no path.
    pub fn confined_to(self, labels: Labels) -> Self {
        Self { only: (!labels.is_empty()).then(String::new).or(self.only), labels, ..self }
    }

    /// The guest whose console it opens, as its maker has named that.
    fn console(&self) -> Option<&str> {
        let path = self.only.as_ref().filter(|_| self.scope == Scope::Console)?;
        path.split('/').nth(3)
    }

    /// What a token says. Use it only if something else vouches for this very token.
    pub fn unverified(token: &str) -> Option<Self> {
        jsonwebtoken::dangerous::insecure_decode_claims(token).ok()
    }

    pub fn only_path(&self) -> Option<&String> {
        self.only.as_ref().filter(|_| self.labels.is_empty())
    }
}

fn now_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

impl From<&Claims> for Bearer {
    fn from(claims: &Claims) -> Self {
        let key_set = Some(claims.key_set.max(claims.outlasts));
        let descent = claims.descent.clone().map(Box::new);
        Self { expires_at_s: claims.expires_at, key_set, descent, ..Self::of(&claims.id) }
    }
}

/// Makes tokens.
pub struct Signer {
    pkcs8: Vec<u8>,
    public: Vec<u8>,
    pub key_set: u64,
    cluster: Option<String>,
}

impl Signer {
    pub fn generate() -> Self {
        let pkcs8 = Ed25519KeyPair::generate().and_then(|pair| pair.to_pkcs8());
        Self::from_pkcs8(pkcs8.expect("the system has randomness").as_ref().to_vec())
            .expect("a new key is well formed")
    }

    /// The one that signs tokens now.
    pub fn load(identity: &Path) -> io::Result<Self> {
        match stored_keyring(identity).map_err(io::Error::other)? {
            Some(it) => Self::of(&it, it.signs_tokens, cluster_of(identity)?)
                .ok_or_else(|| not_a_key(identity)),
            None => Self::load_first(identity),
        }
    }

    pub fn of(keyring: &Keyring, key_set: u64, cluster: String) -> Option<Self> {
        let pkcs8 = keyring.sets.get(&key_set)?.token_pkcs8.clone()?;
        let cluster = (key_set != FIRST_KEYS).then_some(cluster);
        Some(Self { key_set, cluster, ..Self::from_pkcs8(pkcs8)? })
    }

    /// The cluster's first, which goes on signing what hosts carry for the ledger.
    pub fn load_first(identity: &Path) -> io::Result<Self> {
        let path = identity.join(SIGNING_KEY_FILE);
        Self::from_pkcs8(read(&path)?).ok_or_else(|| not_a_key(&path))
    }

    fn from_pkcs8(pkcs8: Vec<u8>) -> Option<Self> {
        let public = Ed25519KeyPair::from_pkcs8(&pkcs8).ok()?.public_key().as_ref().to_vec();
        Some(Self { pkcs8, public, key_set: FIRST_KEYS, cluster: None })
    }

    pub fn save_for_controller(&self, identity: &Path) -> io::Result<()> {
        write_private(identity, SIGNING_KEY_FILE, &self.pkcs8)?;
        self.save_for_host(identity)
    }

    pub fn save_for_host(&self, identity: &Path) -> io::Result<()> {
        write_private(identity, CHECKING_KEY_FILE, &self.public)
    }

    /// What a host keeps as [`CHECKING_KEY_FILE`].
    pub fn checking_key(&self) -> &[u8] {
        &self.public
    }

    pub fn pkcs8(&self) -> &[u8] {
        &self.pkcs8
    }

    /// The same key, for what controllers sign besides tokens.
    pub fn signing_key(&self) -> SigningKey {
        SigningKey::from_pkcs8(&self.pkcs8).expect("the key was checked when it was loaded")
    }

    pub fn checker(&self) -> Checker {
        Checker::new(&[&self.public])
    }

    pub fn sign(&self, claims: &Claims) -> String {
        let key = EncodingKey::from_ed_der(&self.pkcs8);
        let claims =
            &Claims { key_set: self.key_set, cluster: self.cluster.clone(), ..claims.clone() };
        jsonwebtoken::encode(&Header::new(Algorithm::EdDSA), claims, &key)
            .expect("the key was checked when it was loaded")
    }
}

/// What a host has in [`CHECKING_KEY_FILE`].
pub fn first_checking_key(identity: &Path) -> io::Result<Vec<u8>> {
    let path = identity.join(CHECKING_KEY_FILE);
    let public = read(&path)?;
    if public.len() != aws_lc_rs::signature::ED25519_PUBLIC_KEY_LEN {
        return Err(not_a_key(&path));
    }
    Ok(public)
}

/// Checks tokens. Clones share their keys.
#[derive(Clone)]
pub struct Checker {
    validation: Validation,
    /// Oldest first. Dropped ones stay, since their tokens can still withdraw their own pauses.
    keys: Arc<RwLock<Vec<Arc<CheckingKey>>>>,
    remembered: Arc<RwLock<HashMap<String, Verified>>>,
    /// The cluster's id, and the sets of keys that are trusted.
    own: Arc<RwLock<(String, Vec<u64>)>>,
}

struct CheckingKey {
    public: Vec<u8>,
    is_dropped: AtomicBool,
}

type Verified = (Arc<Claims>, Arc<CheckingKey>);

impl Checker {
    pub fn load(identity: &Path) -> io::Result<Self> {
        Ok(match stored_keyring(identity).map_err(io::Error::other)? {
            Some(keyring) => Self::of(&keyring, cluster_of(identity)?),
            None => Self::new(&[&first_checking_key(identity)?]),
        })
    }

    pub fn of(keyring: &Keyring, cluster: String) -> Self {
        let checker = Self::new(&[]);
        checker.own.write().0 = cluster;
        checker.trust_only(keyring);
        checker
    }

    fn new(trusted: &[&[u8]]) -> Self {
        let mut validation = Validation::new(Algorithm::EdDSA);
        // Expiry is optional, and is checked at each use instead.
        validation.required_spec_claims.clear();
        validation.validate_exp = false;
        let (keys, remembered, own) = Default::default();
        let checker = Self { validation, keys, remembered, own };
        checker.trust(trusted);
        checker
    }

    pub fn trust_only(&self, keyring: &Keyring) {
        self.trust(&Vec::from_iter(keyring.sets.values().map(|set| &*set.token_public)));
        self.own.write().1 = keyring.sets.keys().copied().collect();
    }

    fn trust(&self, trusted: &[&[u8]]) {
        let mut keys = self.keys.write();
        for public in trusted {
            if keys.iter().all(|key| key.public != *public) {
                keys.push(CheckingKey { public: public.to_vec(), is_dropped: false.into() }.into());
            }
        }
        keys.iter().for_each(|key| key.is_dropped.store(!trusted.contains(&&*key.public), SeqCst));
    }

    /// The claims of a token that this cluster's keys signed and that has not expired.
    pub fn check(&self, token: &str) -> Result<Arc<Claims>, Problem> {
        let (claims, key) = self.verify(token)?;
        if key.is_dropped.load(SeqCst) {
            return Err(foreign_token());
        }
        if claims.expires_at.is_some_and(|end| end < jsonwebtoken::get_current_timestamp()) {
            return Err(Problem::new(Code::Unauthorized, "the token has expired"));
        }
        Ok(claims)
    }

    /// The same, but it may have expired, or its key may have been dropped.
    pub fn check_signature(&self, token: &str) -> Result<Arc<Claims>, Problem> {
        Ok(self.verify(token)?.0)
    }

    fn verify(&self, token: &str) -> Result<Verified, Problem> {
        if let Some(known) = self.remembered.read().get(token) {
            return Ok(known.clone());
        }
        let decode = |key: Arc<CheckingKey>| {
            let public = DecodingKey::from_ed_der(&key.public);
            let decoded = jsonwebtoken::decode::<Claims>(token, &public, &self.validation).ok()?;
            Some((Arc::new(decoded.claims), key))
        };
        // In this order, so that no set is named whose key is missing.
        let (cluster, sets) = self.own.read().clone();
        let keys = self.keys.read().clone();
        let verified = keys.into_iter().rev().find_map(decode);
        let verified = verified.ok_or_else(|| unverified(token, &cluster, &sets))?;
        let mut remembered = self.remembered.write();
        if remembered.len() >= MAX_REMEMBERED {
            remembered.clear();
        }
        remembered.insert(token.into(), verified.clone());
        Ok(verified)
    }
}

/// Anybody can write such claims, but they gain only another refusal.
fn unverified(token: &str, cluster: &str, sets: &[u64]) -> Problem {
    let is_of_later_keys = |it: Claims| {
        it.cluster.as_deref() == Some(cluster)
            && sets.first() < Some(&it.key_set)
            && !sets.contains(&it.key_set)
    };
    match Claims::unverified(token).is_some_and(is_of_later_keys) {
        true => Problem::unsent("this node has missed a rotation, and lacks the key of this token"),
        false => foreign_token(),
    }
}

fn cluster_of(identity: &Path) -> io::Result<String> {
    cluster_id_in(identity).map_err(io::Error::other)
}

fn naming(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

fn not_a_key(path: &Path) -> io::Error {
    naming(path, io::Error::new(io::ErrorKind::InvalidData, "this is not a token key"))
}

fn read(path: &Path) -> io::Result<Vec<u8>> {
    fs::read(path).map_err(|error| naming(path, error))
}

fn write_private(dir: &Path, name: &str, bytes: &[u8]) -> io::Result<()> {
    stillpoint_transport::pki::write_private(dir, name, bytes).map_err(io::Error::other)
}
