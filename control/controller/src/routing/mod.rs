//! The view's side of the router: it fills the directory, and answers what no hint can.

mod commands;
mod directory;
mod slow_path;
mod without_ledger;
