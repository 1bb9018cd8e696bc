//! What the daemons, the client and the lab all ask of the operating system.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

/// Catches SIGINT and SIGTERM from this call on, and resolves at the first. SIGHUP is left as it
/// is, for `nohup`.
pub fn interrupted() -> impl Future<Output = ()> {
    let [mut interrupt, mut terminate] = [SignalKind::interrupt(), SignalKind::terminate()]
        .map(|kind| signal(kind).expect("these signals can be caught"));
    async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    }
}

/// Returns the new limit, which children inherit. The usual 1,024 is less than one controller's
/// connections.
pub fn allow_all_open_files() -> u64 {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // If this is refused, the limit that is read next says so.
    _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}
