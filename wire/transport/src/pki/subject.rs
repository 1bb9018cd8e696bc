//! Whom a certificate names, and whether the cluster still honours it.
//!
//! A host's certificates come in generations. Revoking one adds its id to the ids of revoked tokens,
//! which every node keeps, and later invitations yield the next.

use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use stillpoint_api::{Code, Problem};
use stillpoint_protocol::Identity;

use super::files::read;
use super::{CERTIFICATE_FILE, PkiError, Result, describe, fingerprint};

const CONTROLLER_URI: &str = "stillpoint://cluster/controller";
const HOST_URI_PREFIX: &str = "stillpoint://cluster/host/";

/// The list is behind a busy lock, so a connection does not ask at each call.
const RECHECK_AFTER: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Subject {
    pub identity: Identity,
    /// How often this host had been revoked when it was invited. Always 0 for a controller.
    pub generation: u32,
}

impl Subject {
    pub fn host(name: &str, generation: u32) -> Self {
        Self { identity: Identity::Host(name.to_owned()), generation }
    }

    /// Whom a certificate names, if exactly one node. Only a verified certificate proves it.
    pub(super) fn of(certificate: &CertificateDer<'_>) -> Option<Self> {
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        let host = match certificate.valid_uri_names().collect::<Vec<_>>()[..] {
            [CONTROLLER_URI] => return Some(Identity::Controller.into()),
            [uri] => uri.strip_prefix(HOST_URI_PREFIX)?,
            _ => return None,
        };
        let (name, generation) = host.split_once('/').unwrap_or((host, "0"));
        Some(Self::host(name, generation.parse().ok()?))
    }

    /// Whom an identity folder's certificate names, whatever has become of its key.
    pub fn in_folder(dir: &Path) -> Result<Self> {
        let path = dir.join(CERTIFICATE_FILE);
        let pem = read(dir, CERTIFICATE_FILE)?;
        let certificate = CertificateDer::from_pem_slice(pem.as_bytes()).ok();
        let subject = certificate.as_ref().and_then(Self::of);
        subject.ok_or_else(|| PkiError::Invalid(format!("{} names no node", path.display())))
    }

    pub(super) fn uri(&self) -> String {
        match (&self.identity, self.generation) {
            (Identity::Controller, _) => CONTROLLER_URI.to_owned(),
            (Identity::Host(name), 0) => format!("{HOST_URI_PREFIX}{name}"),
            (Identity::Host(name), generation) => format!("{HOST_URI_PREFIX}{name}/{generation}"),
        }
    }

    /// Has the form of a token's id. Ledgers and hosts store it, so it never changes.
    pub fn revocation_id(&self) -> String {
        fingerprint(self.uri().as_bytes())[..32].to_owned()
    }
}

impl From<Identity> for Subject {
    fn from(identity: Identity) -> Self {
        Self { identity, generation: 0 }
    }
}

type IsRevoked = Box<dyn Fn(&str) -> bool + Send + Sync>;

/// What a node has heard of revocations. Clones share it.
#[derive(Clone, Default)]
pub struct Revoked(Arc<OnceLock<IsRevoked>>);

impl Revoked {
    /// Only the first call counts. Until then, nothing is revoked.
    pub fn ask(&self, is_revoked: impl Fn(&str) -> bool + Send + Sync + 'static) {
        _ = self.0.set(Box::new(is_revoked));
    }

    pub(crate) fn pass_of(&self, certificate: &CertificateDer<'_>) -> Option<Pass> {
        let subject = Subject::of(certificate)?;
        let id = (subject.identity != Identity::Controller).then(|| subject.revocation_id());
        Some(Pass { identity: subject.identity, id, revoked: self.clone(), good_at: None })
    }
}

/// What the certificate at the other end of one connection is worth.
pub(crate) struct Pass {
    pub identity: Identity,
    /// A controller has none: it holds the authority's key, and could sign itself another.
    id: Option<String>,
    revoked: Revoked,
    good_at: Option<Instant>,
}

impl Pass {
    pub fn check(&mut self) -> Result<(), Problem> {
        let (Some(id), Some(is_revoked)) = (&self.id, self.revoked.0.get()) else { return Ok(()) };
        if self.good_at.is_none_or(|then| then.elapsed() >= RECHECK_AFTER) {
            if is_revoked(id) {
                let holder = describe(&self.identity);
                let detail =
                    format!("the certificate of {holder} is revoked; join it again with --replace");
                return Err(Problem::new(Code::Forbidden, detail));
            }
            self.good_at = Some(Instant::now());
        }
        Ok(())
    }
}
