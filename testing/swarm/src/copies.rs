//! How long a lightweight host's copies take.

use serde::{Deserialize, Serialize};
use stillpoint_api::{Rate, Span};

use crate::host::LightHost;

/// Copies that share a link take turns at it, so many times each.
const TURNS: u32 = 16;

#[derive(Clone, Copy, clap::Args, Serialize, Deserialize)]
pub struct Copies {
    /// The mean time that a guest's copy is taken to last
    #[arg(long, default_value = "3s")]
    pub copy_time: Span,
    /// Instead, a source's copies share a link of this rate, and take as long as their memory needs
    #[arg(long, value_name = "RATE")]
    pub link: Option<Rate>,
    /// The mean time that a destination takes to prepare
    #[arg(long, value_name = "DURATION")]
    pub prepare_time: Option<Span>,
}

impl LightHost {
    pub(crate) async fn copy(&self, bytes: u64) {
        let Some(Rate(bytes_s)) = self.copies.link else {
            return self.wait_about(self.copies.copy_time.0).await;
        };
        let turn = std::time::Duration::from_secs_f64(bytes as f64 / bytes_s as f64) / TURNS;
        let mut due = tokio::time::Instant::now();
        for _ in 0..TURNS {
            due = {
                let free_at = &mut *self.link_free_at.lock();
                *free_at = due.max(*free_at) + turn;
                *free_at
            };
            tokio::time::sleep_until(due).await;
        }
    }
}
