//! Certificates, and the mutually authenticated network between nodes.
//!
//! A node listens on one port. Each connection is TLS 1.3 with a certificate on both sides, then a
//! hello each way that gives the protocol's version and the connection's purpose: the calls of one
//! node to another, or one stream of pages.

mod call_back;
mod caller;
mod dial;

mod frame;
mod half_open;
mod hello;
mod knock;
mod names;
mod network;
mod own_lines;
mod path;
pub mod pki;
mod reserve;
mod sealed;
mod server;
mod socket;
mod stream;
mod tally;
mod tcp;

pub use frame::MAX_MESSAGE_BYTES;
pub use hello::PROTOCOL_VERSION;
pub use network::TlsNetwork;
pub use path::Marks;
pub use tcp::{connect_tcp, listen, since_last_bytes};
