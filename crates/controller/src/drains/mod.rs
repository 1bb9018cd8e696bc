//! Drains. The order is one record; everything else about a drain is derived from the view, so any
//! controller can report it, and each moves the guests of the hosts that it keeps.

mod api;
pub(crate) mod choice;
mod forecast;
pub(crate) mod losses;
pub(crate) mod outlook;
pub(crate) mod overlap;
mod planner;
mod rations;
pub(crate) mod record;
pub(crate) mod report;
pub(crate) mod setbacks;
mod stuck;
pub(crate) mod tend;

pub use planner::Mailbox;
