//! Drains. The order is one record, and each host's evacuation another. One controller plans the
//! evacuations, each moves the guests of the hosts that it keeps, and any can report a drain.

pub mod api;
mod arrivals;
pub mod choice;
pub mod crawls;
mod cut_paths;
mod dead_ends;
pub mod desk;
mod fitness;
pub mod forecast;
mod imports;
mod inspection;
pub mod last_resort;
pub mod model;
mod mover;
mod notices;
pub mod outlook;
pub mod overlap;
pub mod pace;
pub mod planner;
mod precedence;
mod queue;
pub mod report;
pub mod setbacks;
pub mod slow_hosts;
mod stagger;
mod stalling;
mod standstill;
pub mod stuck;
pub mod survey;
pub mod tend;
mod traffic;
pub mod usher;

pub use self::mover::Mailbox;

pub use stillpoint_state::drains::losses;
