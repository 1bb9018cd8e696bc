//! The rules for a guest's local disks, of which a move makes a second copy.
//!
//! No lock joins two copies of a file, and marks do not outlive a power cut. So a file's name is its
//! durable mark, and a guest starts only where every disk has its plain name.
//!
//! ```text
//! source:       PATH ─► PATH.leaving ─► removed, or PATH again
//! destination:  PATH.incoming ◄─► PATH
//!                     └─► removed, or used by the next try
//! ```
//!
//! - [`Folder`] says what a host does with its files, and what it may [`Claim`] of them.
//! - [`Debt`] is what a source has yet to send.
//! - [`Lineage`] keeps a disk from booting once an operator has given it up.
//! - [`Tenants`] keep one from booting whose folder has gone back in time.
//!
//! `journal/local-disk-rules.md` has the order of the steps.

mod debt;
mod folder;
mod lineage;
mod tenants;

pub use debt::{Debt, Extents};
pub use folder::{Claim, Folder, Name, Next, Note, Step};
pub use lineage::{Generation, Lineage};
pub use tenants::{Tenant, Tenants};

stillpoint_runstate::opaque_id! {
    /// Names a VM's local disks on every host. It is the id of the first guest that had them.
    DiskSet
}
