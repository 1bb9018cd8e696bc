//! One suite for every ledger, and each ledger's own ways to fail.

mod embedded;
mod memory;
mod suite;
