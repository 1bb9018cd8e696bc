//! The types of Stillpoint's HTTP API, and the services that stand behind its routes.

mod census;
mod drain;
mod guest;
mod host;
mod migration;
mod problem;
mod service;
mod token;
mod units;

pub use census::*;
pub use drain::*;
pub use guest::*;
pub use host::*;
pub use migration::*;
pub use problem::*;
pub use service::*;
pub use token::*;
pub use units::*;

/// How an enum's variant is spelt in the API.
pub fn word(variant: &impl serde::Serialize) -> String {
    serde_json::to_value(variant).ok().and_then(|v| v.as_str().map(Into::into)).unwrap_or_default()
}
