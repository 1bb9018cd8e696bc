//! A controller from before 0.6.0 drops parts of the records that it rewrites. One that runs keeps
//! the ledger open to itself, so the newer one gives way if it comes second.

use std::sync::Arc;
use std::time::Duration;

use stillpoint_api::Problem;
use stillpoint_protocol::Release;
use stillpoint_state::view::View;
use tokio::time::{Instant, sleep};

use crate::Controller;

/// One that was there first writes its record several times in this.
const FIRST_LOOK: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(100);
const COMPLAIN_EVERY: Duration = Duration::from_secs(60);

/// A record that is not rewritten was left by a controller that has stopped.
fn refusal(view: &View) -> Option<Problem> {
    let (address, _) = view.members.iter().find(|(_, it)| {
        it.release < Some(Release::OLDEST) && !it.was_missed && it.written > it.since
    })?;
    Some(Problem::invalid(format!(
        "the controller at {address} runs a release before 0.6.0, which cannot share a ledger \
         with this one; upgrade it to 0.6.0 first, or stop it"
    )))
}

/// Returns if such a controller was running when this one started. One that comes later is only
/// logged, or it would end all the others.
pub async fn until_older_controller_is_found(controller: Arc<Controller>) -> Problem {
    let store = &controller.store;
    while store.check_loaded().is_err() {
        sleep(LOOK_EVERY).await;
    }
    let began = Instant::now();
    while began.elapsed() < FIRST_LOOK {
        if let Some(problem) = refusal(&store.view()) {
            return problem;
        }
        sleep(LOOK_EVERY).await;
    }
    loop {
        sleep(COMPLAIN_EVERY).await;
        if let Some(problem) = refusal(&store.view()) {
            tracing::error!(%problem, "an older controller has started");
        }
    }
}
