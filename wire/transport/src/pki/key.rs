//! A key that is made where it will stay, so that only its public half travels to the authority.

use rcgen::{KeyPair, PKCS_ECDSA_P256_SHA256, PublicKeyData, SignatureAlgorithm};
use rustls::pki_types::SubjectPublicKeyInfoDer;
use rustls::pki_types::pem::PemObject;
use stillpoint_protocol::Keyring;

use super::{Credentials, PkiError, Result, invalid};

/// An uncompressed point on P-256, which ends the key's DER form.
const POINT_BYTES: usize = 65;

pub struct NewKey(pub(super) KeyPair);

impl NewKey {
    pub fn generate() -> Result<Self> {
        KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
            .map(Self)
            .map_err(invalid("cannot make a key"))
    }

    pub(super) fn from_pem(pem: &str) -> Result<Self> {
        KeyPair::from_pem(pem).map(Self).map_err(invalid("cannot read a key"))
    }

    pub fn public_pem(&self) -> String {
        self.0.public_key_pem()
    }

    pub fn certified(&self, keyring: &Keyring, certificate_pem: String) -> Result<Credentials> {
        Credentials::with_keyring(keyring, certificate_pem, self.0.serialize_pem())
    }

    pub fn into_credentials(self, ca_pem: String, certificate_pem: String) -> Result<Credentials> {
        Credentials::from_pem(ca_pem, certificate_pem, self.0.serialize_pem())
    }
}

pub(super) struct PublicKey([u8; POINT_BYTES]);

impl PublicKey {
    pub fn from_pem(pem: &str) -> Result<Self> {
        let parse = || {
            let der = SubjectPublicKeyInfoDer::from_pem_slice(pem.as_bytes()).ok()?;
            Some(Self(*der.last_chunk()?)).filter(|key| key.subject_public_key_info() == *der)
        };
        parse().ok_or_else(|| PkiError::Invalid("the public key is not P-256 in PEM".into()))
    }
}

impl PublicKeyData for PublicKey {
    fn der_bytes(&self) -> &[u8] {
        &self.0
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        &PKCS_ECDSA_P256_SHA256
    }
}
