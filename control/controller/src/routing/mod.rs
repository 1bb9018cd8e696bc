//! Finds a guest's host, and carries calls to it.

mod commands;
pub mod hearsay;
pub mod roll_call;
mod route;
