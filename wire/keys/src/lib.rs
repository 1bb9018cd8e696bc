//! Renews nodes' certificates, and rotates a cluster's authorities and token key.
//!
//! The keys live in identity folders alone, so no fault of the ledger touches them. Each node has a
//! [`Keeper`] of its own. A controller's [`Warden`] brings keepers up to date, and advances a
//! rotation once they all have its last step. See `journal/key-rotation.md`.

mod added;
mod endpoint;
mod etcd;
mod folder;
mod keeper;
mod receipts;
mod rotation;
mod shut_out;
mod upkeep;
mod warden;

pub use added::note_added_controller;
pub use endpoint::WithKeys;
pub use folder::store_keyring;
pub use keeper::Keeper;
pub use upkeep::{keep_controller_current, keep_host_current};
pub use warden::Warden;

fn failed(cause: impl std::fmt::Display) -> stillpoint_api::Problem {
    stillpoint_api::Problem::new(stillpoint_api::Code::Failed, cause.to_string())
}
