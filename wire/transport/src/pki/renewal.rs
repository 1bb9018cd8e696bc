//! Exchanges a certificate for one with a new key. The name, generation and addresses stay, so a
//! renewal gains its holder nothing, and a revocation covers it.

use std::net::IpAddr;

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use stillpoint_protocol::{CertificateRequest, Identity};
use x509_cert::der::Decode;
use x509_cert::ext::pkix::SubjectAltName;
use x509_cert::ext::pkix::name::GeneralName;

use super::credentials::NODE_CRYPTO;
use super::*;

/// No handshake signs a text that begins so.
fn message(public_key_pem: &str) -> Vec<u8> {
    format!("stillpoint\0renewal\0{public_key_pem}").into_bytes()
}

impl Credentials {
    pub fn request_for(&self, key: &NewKey) -> Result<CertificateRequest> {
        let (own, public_key_pem) = (self.material(), key.public_pem());
        let schemes = NODE_CRYPTO.signature_verification_algorithms.supported_schemes();
        let signer = (own.signer.key.choose_scheme(&schemes))
            .ok_or_else(|| PkiError::Invalid(format!("{KEY_FILE} is of an unknown kind")))?;
        let signature = signer.sign(&message(&public_key_pem)).map_err(invalid("cannot sign"))?;
        let certificate_pem = own.certificate_pem.clone();
        Ok(CertificateRequest { certificate_pem, public_key_pem, signature })
    }
}

impl Authority {
    /// The old certificate must be that of `node`, and one that `judge` would accept.
    pub fn renew(
        &self,
        node: &Identity,
        request: &CertificateRequest,
        judge: &Credentials,
    ) -> Result<String> {
        let refusal = |why| PkiError::Invalid(format!("the certificate to renew {why}"));
        let old = CertificateDer::from_pem_slice(request.certificate_pem.as_bytes()).ok();
        let old = (old.filter(|old| judge.trusts(old)))
            .ok_or_else(|| refusal("is not from this cluster"))?;
        let subject = (Subject::of(&old).filter(|subject| subject.identity == *node))
            .ok_or_else(|| refusal("is another node's"))?;
        if !has_signed(&old, request) {
            return Err(refusal("belongs to another key"));
        }
        if judge.revoked().pass_of(&old).is_none_or(|mut pass| pass.check().is_err()) {
            return Err(refusal("is revoked"));
        }
        let addresses = addresses_in(&old).ok_or_else(|| refusal("cannot be read"))?;
        self.certify(&subject, &addresses, &request.public_key_pem)
    }
}

fn has_signed(certificate: &CertificateDer<'_>, request: &CertificateRequest) -> bool {
    let Ok(signer) = webpki::EndEntityCert::try_from(certificate) else { return false };
    let message = message(&request.public_key_pem);
    let mut algorithms = NODE_CRYPTO.signature_verification_algorithms.all.iter();
    algorithms.any(|it| signer.verify_signature(*it, &message, &request.signature).is_ok())
}

fn addresses_in(certificate: &CertificateDer<'_>) -> Option<Vec<String>> {
    let certificate = x509_cert::Certificate::from_der(certificate).ok()?;
    let (_, SubjectAltName(names)) = certificate.tbs_certificate().get_extension().ok()??;
    let address = |name| match name {
        GeneralName::DnsName(name) => Some(name.to_string()).filter(|name| name != NODE_NAME),
        GeneralName::IpAddress(octets) => {
            let v4 = <[u8; 4]>::try_from(octets.as_bytes()).map(IpAddr::from);
            let v6 = <[u8; 16]>::try_from(octets.as_bytes()).map(IpAddr::from);
            Some(v4.or(v6).ok()?.to_string())
        }
        _ => None,
    };
    Some(names.into_iter().filter_map(address).collect())
}
