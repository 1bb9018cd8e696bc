//! A cluster's certificate authority, and the credentials with which a node proves its [`Identity`].

mod authority;
mod cluster_id;
mod credentials;
mod etcd;
mod files;
mod key;
mod keyring;
mod renewal;
mod standing;
mod subject;

use std::io;
use std::path::PathBuf;

pub use authority::{Authority, check_address};
pub use cluster_id::{CLUSTER_ID_FILE, cluster_id_in, store_cluster_id};
pub use credentials::Credentials;
pub(crate) use credentials::Outdated;
pub use etcd::{ETCD_FOLDER, EtcdFolder, certify_etcd_member, new_etcd_authority};
pub use files::write_private;
pub use key::NewKey;
pub use keyring::{KEYRING_FILE, ca_bundle, stored_keyring};
pub use standing::Standing;
use stillpoint_protocol::Identity;
pub(crate) use subject::Pass;
pub use subject::{Revoked, Subject};

/// The authority's certificate, in its own folder and in every node's.
pub const CA_FILE: &str = "ca.pem";
pub const CA_KEY_FILE: &str = "ca-key.pem";
pub const CERTIFICATE_FILE: &str = "cert.pem";
pub const KEY_FILE: &str = "key.pem";

/// Every node's certificate carries this name, and nodes dial each other under it. Who a node is
/// stands in a URI instead, because DNS names ignore case and host names do not.
pub const NODE_NAME: &str = "node.stillpoint.invalid";

#[derive(Debug, thiserror::Error)]
pub enum PkiError {
    #[error("{}: {cause}", path.display())]
    File { path: PathBuf, cause: io::Error },
    #[error("{0}")]
    Invalid(String),
}

pub type Result<T, E = PkiError> = std::result::Result<T, E>;

/// For `map_err`: says what a library's error was about.
fn invalid<E: std::fmt::Display>(what: impl std::fmt::Display) -> impl FnOnce(E) -> PkiError {
    move |cause| PkiError::Invalid(format!("{what}: {cause}"))
}

/// An identity as error messages put it.
pub fn describe(identity: &Identity) -> String {
    match identity {
        Identity::Controller => "a controller".to_owned(),
        Identity::Host(name) => format!("host {name}"),
    }
}

/// The SHA-256 of `bytes`, in hex.
pub fn fingerprint(bytes: &[u8]) -> String {
    let digest = aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, bytes);
    digest.as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
}
