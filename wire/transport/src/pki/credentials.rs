//! One node's key and certificate, and the TLS settings that follow from them.

use std::fmt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock, OnceLock};

use parking_lot::RwLock;
use rustls::client::WebPkiServerVerifier;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{
    ClientHello, NoServerSessionStorage, ResolvesServerCert, WebPkiClientVerifier,
};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use stillpoint_protocol::{Identity, Keyring};
use tokio::sync::watch;

use super::files::{read, write_private};
use super::*;

/// Between nodes: AES-128-GCM, the fastest suite on a server's processor, and X25519.
pub(super) static NODE_CRYPTO: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![aws_lc_rs::kx_group::X25519],
        ..aws_lc_rs::default_provider()
    })
});

const VERSIONS_FIT: &str = "the provider has a suite for these versions";

/// Clones share the key and certificate, and follow when those are [replaced](Self::replace).
#[derive(Clone)]
pub struct Credentials {
    identity: Identity,
    cluster_id: String,
    material: Arc<RwLock<Arc<Material>>>,
    revoked: Revoked,
    standing: watch::Sender<Standing>,
}

pub(super) struct Material {
    ca_pem: String,
    pub certificate_pem: String,
    key_pem: String,
    roots: Arc<RootCertStore>,
    verifier: Arc<dyn ClientCertVerifier>,
    pub signer: Arc<CertifiedKey>,
    for_dialling: OnceLock<Arc<ClientConfig>>,
    for_accepting: OnceLock<Arc<ServerConfig>>,
    outdated: Outdated,
}

/// Whether the credentials have been replaced since this was taken from them.
#[derive(Clone, Default)]
pub(crate) struct Outdated(Arc<AtomicBool>);

impl Outdated {
    pub fn is_so(&self) -> bool {
        self.0.load(Ordering::Acquire)
    }
}

/// Only the first certificate of each text counts.
fn trusting(authorities: &[&str]) -> Result<(Arc<RootCertStore>, Arc<dyn ClientCertVerifier>)> {
    let mut roots = RootCertStore::empty();
    for pem in authorities {
        let ca = CertificateDer::from_pem_slice(pem.as_bytes()).map_err(invalid(CA_FILE))?;
        roots.add(ca).map_err(invalid(CA_FILE))?;
    }
    let roots = Arc::new(roots);
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), NODE_CRYPTO.clone());
    Ok((roots, verifier.build().map_err(invalid(CA_FILE))?))
}

impl Credentials {
    /// Fails unless the authority signed the certificate and the key belongs to it.
    pub fn from_pem(ca_pem: String, certificate_pem: String, key_pem: String) -> Result<Self> {
        Self::new(&[&ca_pem], ca_pem.clone(), certificate_pem, key_pem)
    }

    pub(super) fn with_keyring(
        keyring: &Keyring,
        certificate_pem: String,
        key_pem: String,
    ) -> Result<Self> {
        let authorities = Vec::from_iter(keyring.sets.values().map(|set| &*set.ca_pem));
        Self::new(&authorities, ca_bundle(keyring), certificate_pem, key_pem)
    }

    pub(super) fn new(
        authorities: &[&str],
        ca_pem: String,
        certificate_pem: String,
        key_pem: String,
    ) -> Result<Self> {
        let (roots, verifier) = trusting(authorities)?;
        let certificate = CertificateDer::from_pem_slice(certificate_pem.as_bytes())
            .map_err(invalid(CERTIFICATE_FILE))?;
        let key = PrivateKeyDer::from_pem_slice(key_pem.as_bytes()).map_err(invalid(KEY_FILE))?;

        let cluster_id = cluster_id::first(&ca_pem)?;
        verifier
            .verify_client_cert(&certificate, &[], UnixTime::now())
            .map_err(invalid(format!("{CA_FILE} does not vouch for {CERTIFICATE_FILE}")))?;
        let identity =
            Subject::of(&certificate).map(|subject| subject.identity).ok_or_else(|| {
                PkiError::Invalid(format!("{CERTIFICATE_FILE} names no controller or host"))
            })?;
        let signer = CertifiedKey::from_der(vec![certificate], key, &NODE_CRYPTO)
            .map_err(invalid(format!("{KEY_FILE} does not belong to {CERTIFICATE_FILE}")))?;
        let (signer, (for_dialling, for_accepting, outdated)) = (signer.into(), Default::default());
        let material = Material {
            ca_pem,
            certificate_pem,
            key_pem,
            roots,
            verifier,
            signer,
            for_dialling,
            for_accepting,
            outdated,
        };
        let material = Arc::new(RwLock::new(material.into()));
        let (revoked, standing) = Default::default();
        Ok(Self { identity, cluster_id, material, revoked, standing })
    }

    /// The same key and certificate, trusting the authorities of `keyring`.
    pub fn under(&self, keyring: &Keyring) -> Result<Self> {
        let own = self.material();
        Self::with_keyring(keyring, own.certificate_pem.clone(), own.key_pem.clone())?
            .in_cluster(&self.cluster_id)
    }

    /// For a cluster whose authority may have had another certificate before.
    pub fn in_cluster(self, id: &str) -> Result<Self> {
        Ok(Self { cluster_id: cluster_id::check(id)?, ..self })
    }

    /// Reads [`CERTIFICATE_FILE`], [`KEY_FILE`], [`CLUSTER_ID_FILE`], and [`KEYRING_FILE`] or else
    /// [`CA_FILE`].
    pub fn load(dir: &Path) -> Result<Self> {
        let keyring = stored_keyring(dir)?;
        let ca_pem = if keyring.is_none() { read(dir, CA_FILE)? } else { String::new() };
        let (certificate_pem, key_pem) = (read(dir, CERTIFICATE_FILE)?, read(dir, KEY_FILE)?);
        let with = |certificate_pem: &str| match &keyring {
            Some(keyring) => Self::with_keyring(keyring, certificate_pem.into(), key_pem.clone()),
            None => Self::from_pem(ca_pem.clone(), certificate_pem.into(), key_pem.clone()),
        };
        let beside_key = key_pem.find("-----BEGIN CERTIFICATE").map(|start| &key_pem[start..]);
        with(&certificate_pem)
            .or_else(|error| beside_key.and_then(|pem| with(pem).ok()).ok_or(error))
            .map_err(invalid(dir.display()))?
            .in_cluster(&cluster_id_in(dir)?)
    }

    pub fn save(&self, dir: &Path) -> Result<()> {
        let own = self.material();
        store_cluster_id(dir, &self.cluster_id)?;
        write_private(dir, CA_FILE, &own.ca_pem)?;
        write_private(dir, KEY_FILE, &own.key_pem)?;
        self.save_certificate(dir)
    }

    /// The key's file gets the certificate too, so that a crash between the two writes leaves a pair.
    pub fn save_renewed(&self, dir: &Path) -> Result<()> {
        let own = self.material();
        write_private(dir, KEY_FILE, [&*own.key_pem, &own.certificate_pem].concat())?;
        self.save_certificate(dir)
    }

    /// Writes nothing if the folder has it.
    pub fn save_certificate(&self, dir: &Path) -> Result<()> {
        let pem = self.certificate_pem();
        if read(dir, CERTIFICATE_FILE).is_ok_and(|stored| stored == pem) {
            return Ok(());
        }
        write_private(dir, CERTIFICATE_FILE, pem)
    }

    /// From now on, handshakes use the key, certificate and authorities of `new`. Open connections
    /// take no more calls from this node, nor from a peer whose authority is gone.
    pub fn replace(&self, new: &Self) {
        let new = new.material();
        let mut own = self.material.write();
        if own.certificate_pem != new.certificate_pem {
            self.standing.send_replace(Standing::Good);
        }
        if (&own.ca_pem, &own.certificate_pem) != (&new.ca_pem, &new.certificate_pem) {
            std::mem::replace(&mut *own, new).outdated.0.store(true, Ordering::Release);
        }
    }

    pub(super) fn material(&self) -> Arc<Material> {
        self.material.read().clone()
    }

    pub(crate) fn outdated(&self) -> Outdated {
        self.material().outdated.clone()
    }

    pub(crate) fn trusts(&self, certificate: &CertificateDer<'_>) -> bool {
        self.material().verifier.verify_client_cert(certificate, &[], UnixTime::now()).is_ok()
    }

    /// Whether a verified certificate is from a later authority than this node's own.
    pub(crate) fn is_later(&self, certificate: &CertificateDer<'_>) -> bool {
        let own = self.material();
        let place = |certificate| {
            let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
            own.roots.roots.iter().position(|root| *root.subject == *certificate.issuer())
        };
        place(certificate) > place(&own.signer.cert[0])
    }

    pub fn is_signed_by(&self, ca_pem: &str) -> bool {
        let own = &self.material().signer.cert[0];
        trusting(&[ca_pem])
            .is_ok_and(|(_, it)| it.verify_client_cert(own, &[], UnixTime::now()).is_ok())
    }

    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    /// Which hosts' certificates a network with these credentials refuses.
    pub fn revoked(&self) -> &Revoked {
        &self.revoked
    }

    /// That of a host's present certificate.
    pub fn standing(&self) -> watch::Receiver<Standing> {
        self.standing.subscribe()
    }

    /// A drop is final, since a controller that was left out too still admits this node.
    pub fn note_standing(&self, new: Standing) {
        let change = |old: &mut _| *old != Standing::Dropped && std::mem::replace(old, new) != new;
        self.standing.send_if_modified(change);
    }

    /// Only this node knows it. It lasts until the node gets a new key.
    pub fn secret(&self) -> String {
        fingerprint(self.material().key_pem.as_bytes())
    }

    pub fn ca_pem(&self) -> String {
        self.material().ca_pem.clone()
    }

    pub fn certificate_pem(&self) -> String {
        self.material().certificate_pem.clone()
    }

    /// Whether a client that dials this IP address or DNS name takes the certificate.
    pub fn is_valid_for(&self, address: &str) -> bool {
        let check = || {
            let certificate =
                CertificateDer::from_pem_slice(self.certificate_pem().as_bytes()).ok()?;
            let certificate = webpki::EndEntityCert::try_from(&certificate).ok()?;
            certificate.verify_is_valid_for_subject_name(&address.try_into().ok()?).ok()
        };
        check().is_some()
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
            .with_cert_resolver(Arc::new(self.clone()))
    }

    /// Accepts only nodes of this cluster, each with a full handshake.
    pub fn node_server_config(&self) -> Arc<ServerConfig> {
        let own = self.material();
        own.for_accepting.get_or_init(|| own.server_config().into()).clone()
    }

    /// Trusts only this cluster's authorities, and presents this node's certificate.
    pub fn node_client_config(&self) -> Arc<ClientConfig> {
        let own = self.material();
        own.for_dialling.get_or_init(|| own.client_config(&self.cluster_id).into()).clone()
    }
}

impl ResolvesServerCert for Credentials {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.material().signer.clone())
    }
}

impl Material {
    fn server_config(&self) -> ServerConfig {
        let mut config = ServerConfig::builder_with_provider(NODE_CRYPTO.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect(VERSIONS_FIT)
            .with_client_cert_verifier(self.verifier.clone())
            .with_cert_resolver(Arc::new(SingleCertAndKey::from(self.signer.clone())));
        config.send_tls13_tickets = 0;
        config.enable_secret_extraction = true;
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config
    }

    fn client_config(&self, cluster_id: &str) -> ClientConfig {
        let usual =
            WebPkiServerVerifier::builder_with_provider(self.roots.clone(), NODE_CRYPTO.clone());
        let verifier = standing::Verifier {
            usual: usual.build().expect("an authority has vouched for this node"),
            cluster_id: cluster_id.into(),
            own: self.signer.cert[0].clone(),
        };
        let mut config = ClientConfig::builder_with_provider(NODE_CRYPTO.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect(VERSIONS_FIT)
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier))
            .with_client_cert_resolver(Arc::new(SingleCertAndKey::from(self.signer.clone())));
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
