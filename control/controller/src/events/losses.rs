//! Logs the losses that become certain with no write of their guests, as when a last host answers.

use stillpoint_state::guests::life::{tell_losses, untold_losses};

use crate::Controller;

/// Hashed to pick the controller that does it.
const SUBJECT: &str = "losses";

impl Controller {
    /// If this fails, the next call does the same.
    pub(crate) async fn log_late_losses(&self) {
        let is_due = {
            let view = self.store.view();
            self.inherits(&view, SUBJECT) && untold_losses(&view).next().is_some()
        };
        if is_due {
            let _ = self.store.transact_in_batches(tell_losses).await;
        }
    }
}
