//! The cluster's id, which names its guest processes and its keys in etcd.
//!
//! It starts as a hash of the authority's first certificate, and is stored so that it outlives that.

use std::path::Path;

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use super::files::{read, write_private};
use super::{CA_FILE, PkiError, Result, fingerprint, invalid};

pub const CLUSTER_ID_FILE: &str = "cluster-id";
const DIGITS: usize = 16;

pub(super) fn first(ca_pem: &str) -> Result<String> {
    let ca = CertificateDer::from_pem_slice(ca_pem.as_bytes()).map_err(invalid(CA_FILE))?;
    Ok(fingerprint(&ca)[..DIGITS].to_owned())
}

pub(super) fn check(id: &str) -> Result<String> {
    if id.len() == DIGITS && id.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f')) {
        return Ok(id.to_owned());
    }
    Err(PkiError::Invalid(format!("a cluster's id is {DIGITS} lower-case hex digits")))
}

fn stored(dir: &Path) -> Result<Option<String>> {
    match read(dir, CLUSTER_ID_FILE) {
        Ok(text) => {
            check(text.trim()).map(Some).map_err(invalid(dir.join(CLUSTER_ID_FILE).display()))
        }
        Err(PkiError::File { cause, .. }) if cause.kind() == std::io::ErrorKind::NotFound => {
            Ok(None)
        }
        Err(error) => Err(error),
    }
}

/// The id of an identity folder. One of release 0.2 has not stored it yet.
pub fn cluster_id_in(dir: &Path) -> Result<String> {
    stored(dir)?.map_or_else(|| first(&read(dir, CA_FILE)?), Ok)
}

/// Writes nothing if the folder has this id stored already.
pub fn store_cluster_id(dir: &Path, id: &str) -> Result<()> {
    if stored(dir).is_ok_and(|stored| stored.as_deref() == Some(id)) {
        return Ok(());
    }
    write_private(dir, CLUSTER_ID_FILE, format!("{id}\n"))
}
