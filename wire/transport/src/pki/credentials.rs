//! One node's key and certificate, and the TLS settings that follow from them.

use std::fmt;
use std::path::Path;
use std::sync::{Arc, LazyLock};

use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use stillpoint_protocol::Identity;

use super::files::{read, write_private};
use super::*;

/// Between nodes: AES-128-GCM, the fastest suite on a server's processor, and X25519.
static NODE_CRYPTO: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![aws_lc_rs::kx_group::X25519],
        ..aws_lc_rs::default_provider()
    })
});

const VERSIONS_FIT: &str = "the provider has a suite for these versions";

#[derive(Clone)]
pub struct Credentials {
    ca_pem: String,
    certificate_pem: String,
    key_pem: String,
    identity: Identity,
    cluster_id: String,
    roots: Arc<RootCertStore>,
    verifier: Arc<dyn ClientCertVerifier>,
    signer: Arc<SingleCertAndKey>,
    revoked: Revoked,
}

impl Credentials {
    /// Fails unless the authority signed the certificate and the key belongs to it.
    pub fn from_pem(ca_pem: String, certificate_pem: String, key_pem: String) -> Result<Self> {
        let ca = CertificateDer::from_pem_slice(ca_pem.as_bytes()).map_err(invalid(CA_FILE))?;
        let certificate = CertificateDer::from_pem_slice(certificate_pem.as_bytes())
            .map_err(invalid(CERTIFICATE_FILE))?;
        let key = PrivateKeyDer::from_pem_slice(key_pem.as_bytes()).map_err(invalid(KEY_FILE))?;

        let cluster_id = cluster_id::first(&ca_pem)?;
        let mut roots = RootCertStore::empty();
        roots.add(ca).map_err(invalid(CA_FILE))?;
        let roots = Arc::new(roots);
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), NODE_CRYPTO.clone())
                .build()
                .map_err(invalid(CA_FILE))?;
        verifier
            .verify_client_cert(&certificate, &[], UnixTime::now())
            .map_err(invalid(format!("{CA_FILE} does not vouch for {CERTIFICATE_FILE}")))?;
        let identity =
            Subject::of(&certificate).map(|subject| subject.identity).ok_or_else(|| {
                PkiError::Invalid(format!("{CERTIFICATE_FILE} names no controller or host"))
            })?;
        let signer = CertifiedKey::from_der(vec![certificate], key, &NODE_CRYPTO)
            .map_err(invalid(format!("{KEY_FILE} does not belong to {CERTIFICATE_FILE}")))?;
        let signer = Arc::new(signer.into());
        Ok(Self {
            ca_pem,
            certificate_pem,
            key_pem,
            identity,
            cluster_id,
            roots,
            verifier,
            signer,
            revoked: Revoked::default(),
        })
    }

    /// For a cluster whose authority may have had another certificate before.
    pub fn in_cluster(self, id: &str) -> Result<Self> {
        Ok(Self { cluster_id: cluster_id::check(id)?, ..self })
    }

    /// Reads [`CA_FILE`], [`CERTIFICATE_FILE`], [`KEY_FILE`] and [`CLUSTER_ID_FILE`].
    pub fn load(dir: &Path) -> Result<Self> {
        Self::from_pem(read(dir, CA_FILE)?, read(dir, CERTIFICATE_FILE)?, read(dir, KEY_FILE)?)
            .map_err(invalid(dir.display()))?
            .in_cluster(&cluster_id_in(dir)?)
    }

    pub fn save(&self, dir: &Path) -> Result<()> {
        store_cluster_id(dir, &self.cluster_id)?;
        write_private(dir, CA_FILE, &self.ca_pem)?;
        write_private(dir, KEY_FILE, &self.key_pem)?;
        write_private(dir, CERTIFICATE_FILE, &self.certificate_pem)
    }

    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    /// Which hosts' certificates a network with these credentials refuses.
    pub fn revoked(&self) -> &Revoked {
        &self.revoked
    }

    pub fn ca_pem(&self) -> &str {
        &self.ca_pem
    }

    /// Sixteen hex digits that all nodes of one cluster share.
    pub fn cluster_id(&self) -> String {
        self.cluster_id.clone()
    }

    /// For the HTTPS API, whose clients bring a token instead of a certificate. ALPN is left unset.
    pub fn api_server_config(&self) -> ServerConfig {
        ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
            .with_safe_default_protocol_versions()
            .expect(VERSIONS_FIT)
            .with_no_client_auth()
            .with_cert_resolver(self.signer.clone())
    }

    /// Accepts only nodes of this cluster, each with a full handshake.
    pub fn node_server_config(&self) -> ServerConfig {
        let mut config = ServerConfig::builder_with_provider(NODE_CRYPTO.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect(VERSIONS_FIT)
            .with_client_cert_verifier(self.verifier.clone())
            .with_cert_resolver(self.signer.clone());
        config.send_tls13_tickets = 0;
        config.enable_secret_extraction = true;
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config
    }

    /// Trusts only this cluster's authority, and presents this node's certificate.
    pub fn node_client_config(&self) -> ClientConfig {
        let mut config = ClientConfig::builder_with_provider(NODE_CRYPTO.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect(VERSIONS_FIT)
            .with_root_certificates(self.roots.clone())
            .with_client_cert_resolver(self.signer.clone());
        config.resumption = rustls::client::Resumption::disabled();
        config.enable_secret_extraction = true;
        config
    }
}

/// Leaves the key out.
impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "credentials of {} in cluster {}", describe(&self.identity), self.cluster_id())
    }
}
