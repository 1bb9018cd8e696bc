//! All the keys of one identity folder.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use stillpoint_api::Result;
use stillpoint_http::access::{CHECKING_KEY_FILE, Signer, first_checking_key};
use stillpoint_protocol::{FIRST_KEYS, Identity, KeySet, Keyring};
use stillpoint_transport::pki::{
    Authority, CA_FILE, CA_KEY_FILE, Credentials, KEY_FILE, KEYRING_FILE, ca_bundle,
    stored_keyring, write_private,
};

use crate::failed;

pub struct Contents {
    pub keyring: Keyring,
    pub credentials: Credentials,
    /// A controller that was not given the authority's key does all but sign certificates.
    pub authority: Option<Arc<Authority>>,
    pub certified_by: u64,
    pub certified_at: SystemTime,
}

impl Contents {
    pub fn load(dir: &Path) -> Result<Self> {
        let credentials = Credentials::load(dir).map_err(failed)?;
        let is_controller = *credentials.identity() == Identity::Controller;
        let has_ca_key = is_controller && dir.join(CA_KEY_FILE).exists();
        let authority = has_ca_key.then(|| Authority::load(dir)).transpose().map_err(failed)?;
        let signer = is_controller.then(|| Signer::load(dir)).transpose().map_err(failed)?;
        let keyring = match stored_keyring(dir).map_err(failed)? {
            Some(keyring) => keyring,
            None => Keyring::first(KeySet {
                ca_pem: credentials.ca_pem(),
                token_public: match &signer {
                    Some(signer) => signer.checking_key().into(),
                    None => first_checking_key(dir).map_err(failed)?,
                },
                ca_key_pem: authority.as_ref().map(Authority::key_pem),
                token_pkcs8: signer.map(|signer| signer.pkcs8().into()),
            }),
        };
        let issuer = keyring.sets.iter().rfind(|(_, set)| credentials.is_signed_by(&set.ca_pem));
        let certified_by = issuer.map_or(FIRST_KEYS, |(id, _)| *id);
        let written = dir.join(KEY_FILE).metadata().and_then(|file| file.modified());
        let (certified_at, authority) = (written.map_err(failed)?, authority.map(Arc::new));
        Ok(Self { keyring, credentials, authority, certified_by, certified_at })
    }
}

/// Replaces the folder's keyring. The first keys need no file for that.
pub fn store_keyring(dir: &Path, keyring: &Keyring) -> Result<()> {
    if keyring.newest() != FIRST_KEYS {
        let json = serde_json::to_vec(keyring).map_err(failed)?;
        write_private(dir, KEYRING_FILE, json).map_err(failed)?;
    } else if dir.join(KEYRING_FILE).exists() {
        fs::remove_file(dir.join(KEYRING_FILE)).map_err(failed)?;
    }
    store_copies(dir, keyring)
}

/// For readers that know no keyring: HTTPS clients, and release 0.4.0.
pub fn store_copies(dir: &Path, keyring: &Keyring) -> Result<()> {
    let (bundle, signing) = (ca_bundle(keyring), &keyring.sets[&keyring.signs_tokens]);
    for (file, bytes) in [(CA_FILE, bundle.as_bytes()), (CHECKING_KEY_FILE, &signing.token_public)]
    {
        if !fs::read(dir.join(file)).is_ok_and(|stored| stored == bytes) {
            write_private(dir, file, bytes).map_err(failed)?;
        }
    }
    Ok(())
}
