//! The client of Stillpoint's HTTPS API, and the tokens and bodies that it shares with the server.

pub mod access;
mod bodies;
mod client;
pub mod clock;
mod runner;

pub use bodies::*;
pub use client::{
    Client, ClientConfig, Direct, Download, Owed, Unconfirmed, proves_no_hold, weightier,
};
pub use runner::Patcher;
