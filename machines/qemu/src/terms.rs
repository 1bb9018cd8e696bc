//! What an incoming copy tells its source before the stream. One of release 0.4.0 tells nothing.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Terms {
    /// Lanes can write to its RAM.
    #[serde(default)]
    pub takes_pages: bool,
    /// The digest of its kernel, initrd and firmware.
    #[serde(default)]
    pub boot: Option<[u8; 32]>,
    /// It can take the shared images while its source still bars other writers.
    #[serde(default)]
    pub shares_locks: bool,
}
