//! The certificates for etcd. They have an authority of their own, because etcd admits anybody whom
//! its authority has signed, and hosts must not be among them.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use stillpoint_protocol::Identity;
pub use stillpoint_transport::pki::ETCD_FOLDER as TLS_FOLDER;
use stillpoint_transport::pki::{Authority, CA_FILE, CERTIFICATE_FILE, KEY_FILE};
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// In a member's identity folder once it has run. It keeps a member that lost its disk from
/// founding the cluster a second time.
pub const FORMED_FILE: &str = "etcd-formed";

/// Makes an authority and fills the given identity folders. Each member comes with the addresses
/// under which it is reached, and from which it dials the others.
pub fn provision(
    controllers: impl IntoIterator<Item = impl AsRef<Path>>,
    members: impl IntoIterator<Item = (impl AsRef<Path>, Vec<String>)>,
) -> Result<()> {
    let authority = Authority::generate()?;
    let issue = |dir: &Path, names: &[String]| {
        authority.issue(&Identity::Controller, names)?.save(&dir.join(TLS_FOLDER))
    };
    controllers.into_iter().try_for_each(|dir| issue(dir.as_ref(), &[]))?;
    members.into_iter().try_for_each(|(dir, names)| issue(dir.as_ref(), &names))?;
    Ok(())
}

/// Any that etcd itself would take, so that an operator can bring their own authority.
struct Files {
    dir: PathBuf,
    roots: RootCertStore,
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
    provider: Arc<CryptoProvider>,
}

impl Files {
    fn read(identity: &Path) -> Result<Self> {
        let dir = identity.join(TLS_FOLDER);
        let naming = |file: &str| format!("cannot read {}", dir.join(file).display());
        let certificates = |file| {
            CertificateDer::pem_file_iter(dir.join(file))
                .and_then(Iterator::collect::<Result<Vec<_>, _>>)
                .with_context(|| naming(file))
        };
        let mut roots = RootCertStore::empty();
        for root in certificates(CA_FILE)? {
            roots.add(root).with_context(|| naming(CA_FILE))?;
        }
        let key =
            PrivateKeyDer::from_pem_file(dir.join(KEY_FILE)).with_context(|| naming(KEY_FILE))?;
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut chain = certificates(CERTIFICATE_FILE)?;
        // A rotation writes the key first, with its certificate beside it.
        if CertifiedKey::from_der(chain.clone(), key.clone_key(), &provider).is_err() {
            chain = certificates(KEY_FILE).ok().filter(|it| !it.is_empty()).unwrap_or(chain);
        }
        Ok(Self { chain, dir, roots, key, provider })
    }
}

pub(crate) fn connector(identity: &Path, protocol: &[u8]) -> Result<TlsConnector> {
    let Files { dir, roots, chain, key, provider } = Files::read(identity)?;
    let mut config = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_client_auth_cert(chain, key)
        .with_context(|| format!("cannot use the certificate in {}", dir.display()))?;
    config.alpn_protocols = vec![protocol.into()];
    Ok(Arc::new(config).into())
}

/// Admits whom etcd would.
pub(crate) fn acceptor(identity: &Path) -> Result<TlsAcceptor> {
    let Files { roots, chain, key, provider, .. } = Files::read(identity)?;
    let callers = WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone());
    let config = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_client_cert_verifier(callers.build()?)
        .with_single_cert(chain, key)?;
    Ok(Arc::new(config).into())
}
