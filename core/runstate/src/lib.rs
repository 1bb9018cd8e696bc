//! One run-state authority for a guest, and the gate that its vCPUs pass.
//!
//! Nobody sets a guest running. It runs when this copy has the right to run, no hold exists and it
//! is not suspended. Every pause is a hold stamped with its own epoch, and a resume ends only the
//! hold that it names, so no actor can undo another's stop.
//!
//! - [`Authority`] holds the rules. It has no I/O, threads or clock.
//! - [`Gate`] keeps vCPU threads out of guest code and tells when the last one has left.
//! - [`RunControl`] joins the two, and is what a hypervisor embeds.
//!
//! ```
//! use std::time::{Duration, Instant};
//! use stillpoint_runstate::{Answer, Authority, Command, Request, RunControl};
//!
//! let control = RunControl::new(Authority::owner());
//! let deadline = Instant::now() + Duration::from_secs(2);
//!
//! let pause = Command::Pause { ttl: None, holder: "backup".into() };
//! let Answer::Held { epoch, .. } = control.submit(&Request::new("first", pause), deadline)? else {
//!     unreachable!("a pause is answered with its hold")
//! };
//! assert!(control.gate().try_enter().is_none());
//!
//! control.submit(&Request::new("second", Command::Resume { epoch }), deadline)?;
//! assert!(control.gate().try_enter().is_some());
//! # Ok::<(), stillpoint_runstate::Refusal>(())
//! ```
#![warn(missing_docs)]

mod archive;
mod authority;
mod command;
mod control;
mod digests;
mod gate;
mod history;
mod id;
mod patch;
mod receipts;
mod served;
mod sieve;
mod state;
mod stops;

pub use archive::{Archive, ArchivePart};
pub use authority::{
    Authority, DOUBT_HOLDER, LOST_WRITES_HOLDER, MAX_HOLDS, Parcel, Shutdown, Switch,
    is_recovered_since, is_same_recovery, moves_of, recovered_generation,
};
pub use command::{Answer, Command, Order, Refusal, Request, snapshot_capture_id, snapshot_try_id};
pub use control::RunControl;
pub use digests::DIGESTED_WINDOWS;
pub use gate::{Admission, Gate, Pass};
pub use history::{Change, Event, HISTORY_LENGTH, HoldName};
pub use id::{AttemptId, DeliveryId, automatic_id, is_automatic_id};
pub use patch::{Baseline, Patch};
pub use receipts::{RECEIPT_WINDOW, ReceiptBatch};
pub use served::{Served, Tally};
pub use state::{Epoch, Hold, HoldKind, RunState, State, Tenure, Ticket};
pub use stops::Stops;
