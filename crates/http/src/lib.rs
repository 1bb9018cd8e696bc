//! Stillpoint's HTTPS API: the server, the client and the tokens.

pub mod access;
mod bodies;
mod client;
mod server;

pub use bodies::*;
pub use client::{Client, ClientConfig};
pub use server::{Api, openapi};
