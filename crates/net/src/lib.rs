//! Certificates, and the mutually authenticated network between nodes.

pub mod pki;
