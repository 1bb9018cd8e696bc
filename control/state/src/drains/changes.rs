//! The hosts that have changed since the planner last asked, so that it copies only those.

use std::sync::Arc;

use parking_lot::Mutex;

/// It lists a host once at most, and none until it has been asked.
#[derive(Default)]
pub struct Changes(Mutex<Log>);

#[derive(Default)]
struct Log {
    /// How often it has been asked.
    round: u64,
    first: Bookmark,
    last: Bookmark,
    hosts: Vec<String>,
}

/// Stands for one reading of one view.
#[derive(Clone, Default)]
pub struct Bookmark(Arc<()>);

/// The round in which a host was last listed.
#[derive(Debug, Default)]
pub(super) struct Filed(u64);

impl Changes {
    pub(super) fn note(&mut self, host: &str, filed: &mut Filed) {
        let log = self.0.get_mut();
        if std::mem::replace(&mut filed.0, log.round) != log.round {
            log.hosts.push(host.to_owned());
        }
    }

    /// Whether `seen` is of another view than this one, which it then stands for.
    pub fn is_new_view(&self, seen: &mut Bookmark) -> bool {
        let first = self.0.lock().first.clone();
        !Arc::ptr_eq(&std::mem::replace(seen, first).0, &seen.0)
    }

    /// Moves the bookmark. None if any host may have changed, as in a view that was read anew.
    pub fn since(&self, bookmark: &mut Bookmark) -> Option<Vec<String>> {
        let mut log = self.0.lock();
        let is_latest = Arc::ptr_eq(&bookmark.0, &log.last.0);
        *bookmark = Bookmark::default();
        (log.round, log.last) = (log.round + 1, bookmark.clone());
        Some(std::mem::take(&mut log.hosts)).filter(|_| is_latest)
    }
}
