//! What controllers and hosts say to each other, and the network that carries it.
//!
//! Daemons reach the world only through [`Network`], [`spawn`], `tokio::time` and [`Entropy`], so the
//! simulator runs them unchanged.

mod attempts;
mod bearer;
mod delay;
mod delivery;
mod disks;
mod entropy;
mod hearing;
mod inspection;
mod keys;
mod machine;
mod messages;
mod network;
mod peer_clock;
pub mod record;
mod release;
mod restart;
mod revocations;
mod services;
mod signed;
mod snapshots;
mod stays;
mod stops;
mod task;
mod traffic;

pub use attempts::{LOST_WRITES_HOLDER, Mandate, Report, Shortfall, Statement};
pub use bearer::{current_bearer, on_behalf_of};
pub use delay::RecentDelay;
pub use delivery::{COMMAND_BUDGET, Courier, Deliver, Reminder, Shelf, reminds_of, uncopied_stops};
pub use disks::*;
pub use entropy::Entropy;
pub use hearing::{KNOCK_PATIENCE, SignOfLife, SignsOfLife, Stray, Wanted};
pub use inspection::Inspection;
pub use keys::*;
pub use machine::{MachineFacts, MachineUuid};
pub use messages::*;
pub use network::{Endpoint, Identity, Network, Path, PathState, Peer, Stream};
pub use peer_clock::{BEGIN_WITHIN, PeerClock};
pub use release::Release;
pub use restart::RestartOrder;
pub use revocations::*;
pub use services::*;
pub use signed::{Signed, SigningKey};
pub use snapshots::*;
pub use stays::*;
pub use stops::*;
pub use task::{Scope, spawn, spawn_in};
pub use traffic::Traffic;
