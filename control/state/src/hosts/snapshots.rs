//! The snapshots that a host is known to keep.

use stillpoint_api::SnapshotsKept;
use stillpoint_protocol::snapshots_digest;

use crate::key::Key;
use crate::store::Edit;

/// The ledger knows a host's snapshots only so that retiring it can name them.
#[derive(Debug, Default)]
pub struct Snapshots {
    pub kept: SnapshotsKept,
    pub digest: u64,
}

impl Snapshots {
    pub fn new(kept: SnapshotsKept) -> Self {
        Self { digest: snapshots_digest(&kept), kept }
    }

    pub fn note(edit: &mut Edit, host: &str, kept: &SnapshotsKept) {
        let known = edit.view.hosts.get(host).map_or(0, |host| host.snapshots.digest);
        if known != snapshots_digest(kept) {
            edit.put(Key::Snapshots(host.into()), kept);
        }
    }
}
