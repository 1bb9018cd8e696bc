//! Stillpoint's HTTPS API: the server, the client and the tokens.

pub mod access;
mod bodies;
mod client;

pub use bodies::*;
pub use client::{Client, ClientConfig};
