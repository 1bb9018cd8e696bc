//! What a controller is started with.

use std::sync::Arc;
use std::time::SystemTime;

/// Dates records for people to read. No decision rests on it, so it may jump.
pub type WallClock = Arc<dyn Fn() -> SystemTime + Send + Sync>;

#[derive(Clone)]
pub struct ControllerConfig {
    /// Where hosts and other controllers reach this one, as `HOST:PORT`.
    pub address: String,
    pub wall_clock: WallClock,
}

impl ControllerConfig {
    /// The defaults, with the system's clock.
    pub fn new(address: impl Into<String>) -> Self {
        Self { address: address.into(), wall_clock: Arc::new(SystemTime::now) }
    }
}
