//! The streams that carry a guest's pages from one host to another.
//!
//! The source drives an [`Outbound`] and the destination an [`Inbound`]. Both draw on their host's
//! [`Link`]. What to send and when to stop is decided by `stillpoint-precopy`; this crate does the
//! waiting. `docs/copy.md` describes the copy, and `core/precopy/README.md` proves that it ends.

mod error;
mod frame;
mod inbound;
mod link;
mod outbound;
mod packing;
mod runner;
#[cfg(feature = "testing")]
pub mod testing;

use std::time::Duration;

pub use error::{Loss, TransferError};
pub use frame::{Greeting, read_greeting};
pub use inbound::Inbound;
pub use link::{Link, Timer};
pub use outbound::{Answers, Outbound};
pub use stillpoint_precopy::{Comparing, Miss, Pauses, Terms};

/// A stream with nothing to send says so this often, and is answered.
const PING_EVERY: Duration = Duration::from_millis(250);
/// The source takes a stream that has not answered for this long as broken.
const SILENCE: Duration = Duration::from_secs(1);
/// The source gives up when it has failed to reconnect for this long.
const RETRY_FOR: Duration = Duration::from_secs(3);
