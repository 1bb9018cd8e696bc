//! Our copy's part in the [handoff with libvirt](stillpoint_handoff::takeover).
//!
//! `LaunchOurs` is a launch with [`Start::Awaiting`](crate::Start::Awaiting), and `EndOurs` is
//! [`destroy`](crate::Machine::destroy). Until a handoff ends, the copy's tenure has a ticket that
//! [`is_with_libvirt`], and about which no other host knows.

use std::os::fd::OwnedFd;
use std::time::Duration;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
pub use stillpoint_handoff::takeover::DOUBTING_HOLDER;
use stillpoint_handoff::takeover::Ours;
use stillpoint_runstate::Ticket;

use crate::Result;

/// Stands in a ticket for the other host. No host can have this name.
pub const LIBVIRT: &str = "(libvirt)";

pub fn is_with_libvirt(ticket: &Ticket) -> bool {
    ticket.from == LIBVIRT || ticket.to == LIBVIRT
}

/// The process of a domain.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TheirQemu {
    pub pid: u32,
    /// Its monitor's answer to `info ramblock`.
    pub blocks: String,
    /// The paths of the writable images whose write cache is off. None if it was not asked.
    #[serde(default)]
    pub uncached: Option<Vec<String>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Look {
    pub ours: Ours,
    /// Why its stream has failed, if it has.
    pub failure: Option<String>,
    /// Whether [`Takeover::doubt`] looks at the disks, as that of release 0.6.0 does not.
    #[serde(default)]
    pub minds_disks: bool,
}

/// The supervisor keeps all that these calls change, so any daemon may go on.
#[async_trait]
pub trait Takeover: Send + Sync {
    /// It first calls off an export that has not sealed, so that [`Ours::Owner`] stays true. After
    /// [`Ours::Gone`] no process is left. An error means that the answer is unknown.
    async fn look(&self) -> Result<Look>;

    /// Loads the plain stream that their QEMU writes to the other end of this socket. The stream
    /// ends when that end closes, so the caller must not keep it. It refuses a QEMU whose memory it
    /// cannot read, or has no room for.
    async fn receive(&self, theirs: &TheirQemu, stream: OwnedFd) -> Result<()>;

    /// Copies each page that differs from their frozen process, and returns how many did.
    async fn mend(&self) -> Result<u64>;

    /// Gives a loaded copy the right, paused unless it `runs`. A sealed one gets its own state back.
    async fn start(&self, runs: bool) -> Result<()>;

    /// The same, but under a hold of [`DOUBTING_HOLDER`]: a pause, or a power-off if its disks have
    /// been written since its stream.
    async fn doubt(&self) -> Result<()>;

    /// Writes a plain stream to this socket, from whose other end their QEMU loads. It gives up if
    /// it has not sealed `within` this time. After an error, only a look says whether it has.
    async fn seal_and_send(&self, stream: OwnedFd, within: Duration) -> Result<()>;
}
