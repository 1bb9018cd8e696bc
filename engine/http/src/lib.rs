//! Stillpoint's HTTPS API: the server, the client and the tokens.

pub mod access;
mod bodies;
mod client;
mod clock;
mod runner;
mod server;

pub use bodies::*;
pub use client::{Client, ClientConfig, Download, Owed, Unconfirmed, proves_no_hold, weightier};
pub use runner::Patcher;
pub use server::{Api, ControllerSide, HostSide, Metrics, Reading, Registrar, openapi};
pub use server::{confine_panics, is_panic_confined};
