//! What a host learns from a handshake that another node does not finish.
//!
//! A host that a rotation has left out can make no call, so this is all the news that it gets.

use std::sync::Arc;

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{CertificateError, DigitallySignedStruct, Error, OtherError, SignatureScheme};
use stillpoint_protocol::Identity;
use x509_cert::der::Decode;

/// Whether the cluster still has the keys that certified this node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    #[default]
    Good,
    /// It has started in the middle of a rotation, which may have ended while it was down.
    Unconfirmed,
    /// Another node claims later keys of this cluster, which this node cannot verify.
    InDoubt,
    /// A controller has proved that it has later keys, and does not know this node's authority.
    Dropped,
}

/// The organization in a certificate's subject. A cluster's first keys give none.
pub(super) fn origin(cluster_id: &str, key_set: u64) -> String {
    format!("stillpoint-{cluster_id}-{key_set}")
}

/// The cluster and the set of keys that a certificate claims to be from.
fn origin_of(certificate: &CertificateDer<'_>) -> Option<(String, u64)> {
    let certificate = x509_cert::Certificate::from_der(certificate).ok()?;
    let subject = certificate.tbs_certificate().subject().to_string();
    let origin = subject.split(',').find_map(|part| part.strip_prefix("O=stillpoint-"))?;
    let (cluster_id, key_set) = origin.split_once('-')?;
    Some((cluster_id.into(), key_set.parse().ok()?))
}

#[derive(thiserror::Error)]
#[error("it is from a rotation of the keys that this node has missed")]
struct LaterKeys;

/// rustls prints this form.
impl std::fmt::Debug for LaterKeys {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{self}")
    }
}

impl Standing {
    /// What a failure to greet a peer shows, if anything. An alert counts only once the handshake has
    /// proved that the peer has `later` keys. One that was itself left out sends the same.
    pub(crate) fn after(error: &std::io::Error, later: Option<&Identity>) -> Option<Self> {
        match error.get_ref()?.downcast_ref()? {
            Error::AlertReceived(rustls::AlertDescription::UnknownCA) => match later? {
                Identity::Controller => Some(Self::Dropped),
                Identity::Host(_) => Some(Self::InDoubt),
            },
            Error::InvalidCertificate(CertificateError::Other(OtherError(cause))) => {
                cause.is::<LaterKeys>().then_some(Self::InDoubt)
            }
            _ => None,
        }
    }
}

/// Takes exactly the certificates that `usual` takes, and only tells one more kind of refusal apart.
#[derive(Debug)]
pub(super) struct Verifier {
    pub usual: Arc<WebPkiServerVerifier>,
    pub cluster_id: String,
    pub own: CertificateDer<'static>,
}

impl Verifier {
    fn claims_later_keys(&self, certificate: &CertificateDer<'_>) -> bool {
        let own = origin_of(&self.own).map(|(_, key_set)| key_set);
        origin_of(certificate)
            .is_some_and(|(cluster, key_set)| cluster == self.cluster_id && Some(key_set) > own)
    }
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        match self.usual.verify_server_cert(shown, intermediates, name, ocsp, now) {
            Err(Error::InvalidCertificate(CertificateError::UnknownIssuer))
                if self.claims_later_keys(shown) =>
            {
                Err(CertificateError::Other(OtherError(Arc::new(LaterKeys))).into())
            }
            verdict => verdict,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.usual.supported_verify_schemes()
    }
}
