//! The file that holds a cluster's keys once they have been rotated. It then overrules the files of
//! the first keys, so that each step of a rotation is one atomic write.

use std::path::Path;

use stillpoint_protocol::Keyring;

use super::{PkiError, Result};

pub const KEYRING_FILE: &str = "keyring.json";

pub fn stored_keyring(dir: &Path) -> Result<Option<Keyring>> {
    let path = dir.join(KEYRING_FILE);
    let text = stillpoint_os::read_if_present(&path);
    let parse = |text: String| {
        let keyring = serde_json::from_str(&text).ok().filter(Keyring::is_whole);
        keyring.ok_or_else(|| PkiError::Invalid(format!("{} is damaged", path.display())))
    };
    text.map_err(|cause| PkiError::Invalid(cause.to_string()))?.map(parse).transpose()
}

/// Its authorities, oldest first: release 0.4.0 reads only one.
pub fn ca_bundle(keyring: &Keyring) -> String {
    keyring.sets.values().map(|set| format!("{}\n", set.ca_pem.trim_end())).collect()
}
