//! Logs the losses that become certain with no write of their guests, as when a last host answers.

use stillpoint_state::guests::life::{tell_losses, untold_losses};
use stillpoint_state::view::View;

use crate::Controller;

/// Hashed to pick the controller that does it.
const SUBJECT: &str = "losses";

impl Controller {
    pub(crate) fn has_late_losses(&self, view: &View) -> bool {
        untold_losses(view).next().is_some() && self.inherits(view, SUBJECT)
    }

    /// If this fails, it is called again.
    pub(crate) async fn log_late_losses(&self) {
        let _ = self.store.transact_in_batches(tell_losses).await;
    }
}
