//! The real server and client, over real sockets, in front of one guest's real authority.

mod document;
mod failover;
mod lateness;
mod limits;
mod refusals;
mod reruns;
mod rig;
mod strangers;
mod tokens;
