//! For whom a task works. Each call that it makes to another node names that client's token.
//!
//! A task that it spawns works for the daemon, so no revocation stops a daemon from cleaning up.

use stillpoint_api::Bearer;

tokio::task_local! {
    static BEARER: Option<Bearer>;
}

pub fn on_behalf_of<F: Future>(bearer: Option<Bearer>, work: F) -> impl Future<Output = F::Output> {
    BEARER.scope(bearer, work)
}

/// None if the task works for the daemon itself.
pub fn current_bearer() -> Option<Bearer> {
    BEARER.try_with(Clone::clone).ok().flatten()
}
