//! Nodes on loopback: calls, streams, failures and strangers.

mod calls;
mod fixture;
mod silence;
mod strangers;
mod streams;
