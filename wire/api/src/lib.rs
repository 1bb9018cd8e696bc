//! The types of Stillpoint's HTTP API, and the services that stand behind its routes.

mod census;
mod doubts;
mod drain;
mod fencing;
mod guest;
mod host;
mod machine;
mod migration;
mod problem;
mod retirement;
mod rollout;
mod rules;
mod service;
mod snapshot;
mod token;
mod units;
mod words;

pub use census::*;
pub use doubts::*;
pub use drain::*;
pub use fencing::*;
pub use guest::*;
pub use host::*;
pub use machine::*;
pub use migration::*;
pub use problem::*;
pub use retirement::*;
pub use rollout::*;
pub use rules::*;
pub use service::*;
pub use snapshot::*;
pub use stillpoint_runstate::HoldKind;
pub use token::*;
pub use units::*;
pub use words::*;
