//! Nodes in one process, with real folders and real TLS.

mod renewal;
mod rig;
mod rotation;
