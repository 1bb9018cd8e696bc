//! Values that controllers sign, so that a host can carry them and cannot alter them.

use std::fmt;
use std::marker::PhantomData;
use std::sync::Arc;

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use base64::prelude::{BASE64_STANDARD_NO_PAD as BASE64, Engine};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// A `T` as JSON, with a signature over exactly that text. It is never encoded again, so it still
/// verifies after passing through a release whose `T` has other fields.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Signed<T> {
    body: Arc<str>,
    signature: Arc<str>,
    #[serde(skip)]
    kind: PhantomData<fn() -> T>,
}

impl<T: DeserializeOwned> Signed<T> {
    /// What it claims. Use this only if it came from a controller or the ledger, or to decide
    /// whether it is worth verifying.
    pub fn unverified(&self) -> Option<T> {
        serde_json::from_str(&self.body).ok()
    }
}

impl<T> Signed<T> {
    pub fn body(&self) -> &str {
        &self.body
    }
}

impl<T> Clone for Signed<T> {
    fn clone(&self) -> Self {
        Self { body: self.body.clone(), signature: self.signature.clone(), kind: PhantomData }
    }
}

impl<T> PartialEq for Signed<T> {
    fn eq(&self, other: &Self) -> bool {
        self.body == other.body && self.signature == other.signature
    }
}

impl<T> Eq for Signed<T> {}

impl<T> fmt::Debug for Signed<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Signed").field(&self.body).finish()
    }
}

/// The Ed25519 key that all controllers of a cluster share.
#[derive(Clone)]
pub struct SigningKey(Arc<Ed25519KeyPair>);

impl SigningKey {
    pub fn from_pkcs8(pkcs8: &[u8]) -> Option<Self> {
        Some(Self(Arc::new(Ed25519KeyPair::from_pkcs8(pkcs8).ok()?)))
    }

    /// A key that anybody can guess, for simulations and tests.
    pub fn insecure(seed: u8) -> Self {
        Self(Arc::new(Ed25519KeyPair::from_seed_unchecked(&[seed; 32]).expect("any seed is a key")))
    }

    /// `domain` names the purpose, so that what was signed for one cannot serve another.
    pub fn sign<T: Serialize>(&self, domain: &str, value: &T) -> Signed<T> {
        let body = serde_json::to_string(value).expect("signed values have only string keys");
        let signature = BASE64.encode(self.0.sign(&message(domain, &body)));
        Signed { body: body.into(), signature: signature.into(), kind: PhantomData }
    }

    /// The value, if this key signed it for `domain`.
    pub fn verify<T: DeserializeOwned>(&self, domain: &str, signed: &Signed<T>) -> Option<T> {
        let signature = BASE64.decode(&*signed.signature).ok()?;
        let public = UnparsedPublicKey::new(&ED25519, self.0.public_key().as_ref());
        public.verify(&message(domain, &signed.body), &signature).ok()?;
        signed.unverified()
    }
}

/// The same key signs tokens, whose text never contains a zero byte.
fn message(domain: &str, body: &str) -> Vec<u8> {
    format!("stillpoint\0{domain}\0{body}").into_bytes()
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Older {
        host: String,
    }

    fn carried<T, U>(signed: &Signed<T>, change: impl Fn(String) -> String) -> Signed<U> {
        serde_json::from_str(&change(serde_json::to_string(signed).unwrap())).unwrap()
    }

    #[test]
    fn a_signature_holds_only_for_its_key_its_domain_and_its_text() {
        let (key, value) = (SigningKey::insecure(1), Older { host: "alpha".into() });
        let signed = key.sign("one", &value);
        assert_eq!(key.verify("one", &signed), Some(value));
        assert_eq!(key.verify("two", &signed), None);
        assert_eq!(SigningKey::insecure(2).verify("one", &signed), None);
        let forged: Signed<Older> = carried(&signed, |text| text.replace("alpha", "bravo"));
        assert_eq!(key.verify("one", &forged), None);
    }

    #[test]
    fn a_field_that_one_release_lacks_survives_the_trip_through_it() {
        let (key, newer) = (SigningKey::insecure(1), json!({"host": "a", "rack": 7}));
        let older: Signed<Older> = carried(&key.sign("one", &newer), |text| text);
        assert_eq!(key.verify("one", &older), Some(Older { host: "a".into() }));
        let back: Signed<Value> = carried(&older, |text| text);
        assert_eq!(key.verify("one", &back), Some(newer));
    }
}
