//! What an incoming copy tells its source before the stream.

use serde::{Deserialize, Serialize};
use stillpoint_runstate::AttemptId;

use crate::files::bases::Holding;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Terms {
    /// A source of 0.6.0 refuses a destination without it.
    #[serde(default)]
    pub takes_devices: bool,
    /// The digest of its kernel, initrd and firmware.
    #[serde(default)]
    pub boot: Option<[u8; 32]>,
    /// It can take the shared images while its source still bars other writers.
    #[serde(default)]
    pub shares_locks: bool,
    /// It keeps off a disk's write cache that the guest has turned off. One of 0.6.0 does not.
    #[serde(default)]
    pub keeps_caches: bool,
}

/// All that a destination has told its source.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Receipt {
    /// The attempt that left its files.
    pub left_by: Option<AttemptId>,
    /// None until it has looked for them.
    pub bases: Option<Vec<Holding>>,
    /// It has every base, and has emptied its files if it was told to.
    pub has_files: bool,
    /// The number of the latest flush that is done.
    pub flushed: u64,
}
