//! Plans how hosts are emptied. It has no I/O, threads or clocks.
//!
//! A caller describes the hosts, and the guests that a plan may move, as a [`Fleet`]. A plan that is
//! found stays applied to it, so the next one does not count on the same room.

mod backlog;
mod choice;
mod domains;
mod evacuate;
mod fleet;
pub mod links;
mod rebalance;
mod refusal;
mod rules;
mod search;
mod together;
mod turns;

pub use backlog::{AtOnce, Backlog};
pub use choice::Terms;
pub use domains::{Domains, Group, group_of};
pub use evacuate::{Outcome, Plan, Step};
pub use fleet::{Disks, Fleet, Guest, Host, Mobility, Standing};
pub use refusal::{Refusal, Why};
pub use rules::{Breach, Labels, Needs, Offer, RACK, Spread, check, domain};
pub use turns::{Choice, Quorum, Rehearsal, Turn, ramp, restore_order};
