//! What one copy's way to its destination allows, beyond the source's own link.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use super::{Link, Pacer};

pub(crate) struct Route {
    to: String,
    /// The highest value is no limit.
    bytes_s: AtomicU64,
    pacer: OnceLock<Arc<Pacer>>,
}

impl Route {
    /// The lowest limit of the destination's link and the uplinks on the way.
    pub fn bytes_s(&self) -> Option<u64> {
        Some(self.bytes_s.load(Relaxed)).filter(|rate| *rate < u64::MAX)
    }

    /// What all copies to that destination share, if that is less than the link.
    pub fn pacer(&self) -> Option<&Pacer> {
        self.pacer.get().map(Arc::as_ref)
    }

    fn lower(&self, link: &Link, bytes_s: u64) {
        if bytes_s < self.bytes_s.fetch_min(bytes_s, Relaxed)
            && let Some(pacer) = link.path_to(&self.to, self.bytes_s())
        {
            // One that it has already is the same.
            _ = self.pacer.set(pacer);
        }
    }
}

impl Link {
    pub(crate) fn route(&self, copy: u128, to: &str, bytes_s: Option<u64>) -> Arc<Route> {
        let route = Route { to: to.into(), bytes_s: u64::MAX.into(), pacer: OnceLock::new() };
        route.lower(self, bytes_s.unwrap_or(u64::MAX));
        let (route, mut routes) = (Arc::new(route), self.routes.lock());
        routes.retain(|_, route| route.strong_count() > 0);
        routes.insert(copy, Arc::downgrade(&route));
        route
    }

    /// Makes an outbound copy no faster than this. False if there is no such copy.
    pub fn slow_down(&self, copy: u128, bytes_s: u64) -> bool {
        let routes = self.routes.lock();
        let route = routes.get(&copy).and_then(|route| route.upgrade());
        route.inspect(|route| route.lower(self, bytes_s)).is_some()
    }
}
