//! Plays a [`Scenario`] on a lab through the public API, records a history, checks the promises
//! and reports what clients and guests saw.

mod attached;
mod campaign;
mod commands;
mod faults;
mod fencing;
mod floor;
mod format;
mod inspection;
mod links;
mod meters;
mod narrator;
mod operator;
mod placement;
mod play;
mod population;
mod recorder;
mod report;
mod retry;
mod rolling;
mod seed;
mod sick;
mod silences;
mod snapshot;
mod storm;
mod timeline;
mod venue;
mod witness;

pub use campaign::CampaignArgs;
pub use commands::{CheckArgs, RunArgs, WitnessArgs, demo};
pub use faults::harm_of;
pub use format::Scenario;
pub use inspection::steps_often;
pub use links::most_at_once;
pub use narrator::Narrator;
pub use recorder::{FaultMark, Recorder};
pub use report::{Impact, LostWork, Report, Spread};
pub use retry::{persist, persist_for};
