//! Signs the certificates of one cluster.

use std::path::Path;

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, SanType, date_time_ymd,
};
use rustls::pki_types::ServerName;
use stillpoint_protocol::{FIRST_KEYS, Identity};

use super::files::{read, write_private};
use super::key::PublicKey;
use super::*;

pub struct Authority {
    cluster_id: String,
    key_set: u64,
    certificate_pem: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    pub fn generate() -> Result<Self> {
        let NewKey(key) = NewKey::generate()?;
        let params = authority_params(&key);
        let certificate = params.self_signed(&key).map_err(invalid("cannot sign the authority"))?;
        let certificate_pem = certificate.pem();
        Ok(Self {
            cluster_id: cluster_id::first(&certificate_pem)?,
            key_set: FIRST_KEYS,
            certificate_pem,
            issuer: Issuer::new(params, key),
        })
    }

    /// The one that signs now, by [`KEYRING_FILE`], or else by [`CA_FILE`] and [`CA_KEY_FILE`].
    pub fn load(dir: &Path) -> Result<Self> {
        let signing =
            stored_keyring(dir)?.and_then(|mut it| it.sets.remove_entry(&it.signs_certificates));
        let (key_set, certificate_pem, key_pem) = match signing {
            Some((id, set)) => (id, set.ca_pem, set.ca_key_pem),
            None => (FIRST_KEYS, read(dir, CA_FILE)?, None),
        };
        let key = KeyPair::from_pem(&key_pem.map_or_else(|| read(dir, CA_KEY_FILE), Ok)?)
            .map_err(invalid(dir.join(CA_KEY_FILE).display()))?;
        let authority = Self {
            cluster_id: cluster_id_in(dir)?,
            key_set,
            certificate_pem,
            issuer: Issuer::new(authority_params(&key), key),
        };
        let mismatch = format!("{CA_KEY_FILE} in {} does not belong to {CA_FILE}", dir.display());
        authority.issue(&Identity::Controller, &[]).map_err(invalid(mismatch))?;
        Ok(authority)
    }

    pub(super) fn from_pem(certificate_pem: &str, key_pem: &str) -> Result<Self> {
        let NewKey(key) = NewKey::from_pem(key_pem)?;
        Ok(Self {
            cluster_id: cluster_id::first(certificate_pem)?,
            key_set: FIRST_KEYS,
            certificate_pem: certificate_pem.into(),
            issuer: Issuer::new(authority_params(&key), key),
        })
    }

    pub fn save(&self, dir: &Path) -> Result<()> {
        store_cluster_id(dir, &self.cluster_id)?;
        write_private(dir, CA_KEY_FILE, self.key_pem())?;
        write_private(dir, CA_FILE, &self.certificate_pem)
    }

    pub fn cluster_id(&self) -> &str {
        &self.cluster_id
    }

    pub fn key_pem(&self) -> String {
        self.issuer.key().serialize_pem()
    }

    pub fn ca_pem(&self) -> &str {
        &self.certificate_pem
    }

    /// A new key and its certificate. `extra_names` are the IP addresses and DNS names under which
    /// clients reach the node's API.
    pub fn issue(&self, identity: &Identity, extra_names: &[String]) -> Result<Credentials> {
        let key = NewKey::generate()?;
        let certificate = self.certify(&identity.clone().into(), extra_names, &key.public_pem())?;
        key.into_credentials(self.certificate_pem.clone(), certificate)?
            .in_cluster(&self.cluster_id)
    }

    /// The certificate, in PEM, for a [`NewKey`] that stays with its node.
    pub fn certify(
        &self,
        subject: &Subject,
        extra_names: &[String],
        public_key_pem: &str,
    ) -> Result<String> {
        let key = PublicKey::from_pem(public_key_pem)?;
        let common_name = match &subject.identity {
            Identity::Controller => "controller",
            Identity::Host(name) => {
                stillpoint_api::check_name("host", name)
                    .map_err(|problem| PkiError::Invalid(problem.detail))?;
                name
            }
        };
        let mut params = timeless_params(common_name);
        if self.key_set != FIRST_KEYS {
            let origin = standing::origin(&self.cluster_id, self.key_set);
            params.distinguished_name.push(DnType::OrganizationName, origin);
        }
        let uri = subject.uri().try_into().map_err(invalid("the node's name"))?;
        params.subject_alt_names.push(SanType::URI(uri));
        for name in extra_names.iter().map(String::as_str).chain([NODE_NAME]) {
            params.subject_alt_names.push(alternative_name(name)?);
        }
        params.is_ca = IsCa::ExplicitNoCa;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        // Python's strict verification wants it.
        params.use_authority_key_identifier_extension = true;
        let certificate = params.signed_by(&key, &self.issuer).map_err(invalid("cannot sign"))?;
        Ok(certificate.pem())
    }
}

/// Whether a certificate can name this.
pub fn check_address(name: &str) -> Result<()> {
    alternative_name(name).map(drop)
}

fn alternative_name(name: &str) -> Result<SanType> {
    let refusal = || PkiError::Invalid(format!("{name:?} is neither an IP address nor a DNS name"));
    match ServerName::try_from(name) {
        Ok(ServerName::IpAddress(address)) => Ok(SanType::IpAddress(address.into())),
        Ok(_) => name.try_into().map(SanType::DnsName).map_err(|_| refusal()),
        Err(_) => Err(refusal()),
    }
}

/// Derived from the key alone, so that loading an authority needs no certificate parser.
fn authority_params(key: &KeyPair) -> CertificateParams {
    let name = format!("Stillpoint authority {}", &fingerprint(key.public_key_raw())[..16]);
    let mut params = timeless_params(&name);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    params
}

/// Valid on any clock: a host that boots in 1970 or far ahead must still be able to hand over its
/// guests. A host loses its rights by being revoked or retired, not by a date.
fn timeless_params(common_name: &str) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.not_before = date_time_ymd(1970, 1, 1);
    params.not_after = date_time_ymd(9999, 12, 31);
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, common_name);
    params
}
