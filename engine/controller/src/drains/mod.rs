//! Drains. The order is one record, and each host's evacuation another. One controller plans the
//! evacuations, each moves the guests of the hosts that it keeps, and any can report a drain.

pub(crate) mod api;
pub(crate) mod choice;
mod cut_paths;
mod dead_ends;
pub(crate) mod evacuation;
mod fit;
pub(crate) mod forecast;
mod inspection;
pub(crate) mod losses;
pub(crate) mod model;
mod mover;
pub(crate) mod outlook;
pub(crate) mod overlap;
mod pace;
pub(crate) mod planner;
mod rations;
pub(crate) mod record;
pub(crate) mod report;
pub(crate) mod setbacks;
mod standstill;
pub(crate) mod stuck;
pub(crate) mod tend;
mod traffic;

pub use mover::Mailbox;
