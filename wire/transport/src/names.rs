//! Looks up nodes' names, and remembers the answers for when the name servers are slow or dead.
//!
//! An old address is never unsafe, since whoever answers there must prove who it is.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

/// How long a dial waits for a fresh answer when it has an old one.
const PATIENCE: Duration = Duration::from_millis(50);
/// Each takes a thread.
const LOOKUPS_AT_ONCE: usize = 256;
const MAX_NAMES: usize = 100_000;

pub(crate) static NAMES: LazyLock<Arc<Names>> =
    LazyLock::new(|| Names::new(|name| Ok(name.to_socket_addrs()?.collect())));

type Lookup = Shared<BoxFuture<'static, Result<Vec<SocketAddr>, String>>>;

pub(crate) struct Names {
    /// By `HOST:PORT`.
    entries: Mutex<HashMap<String, Entry>>,
    lookups: Semaphore,
    ask: fn(&str) -> io::Result<Vec<SocketAddr>>,
}

#[derive(Default)]
struct Entry {
    known: Vec<SocketAddr>,
    /// The one that is under way, and its start.
    lookup: Option<(Lookup, Instant)>,
}

impl Names {
    fn new(ask: fn(&str) -> io::Result<Vec<SocketAddr>>) -> Arc<Self> {
        Arc::new(Self { entries: Mutex::default(), lookups: Semaphore::new(LOOKUPS_AT_ONCE), ask })
    }

    pub async fn resolve(self: &Arc<Self>, name: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = name.parse() {
            return Ok(vec![address]);
        }
        let (known, (lookup, began)) = self.with_entry(name, |entry| {
            let start = || (self.clone().start_lookup(name.to_owned()), Instant::now());
            (entry.known.clone(), entry.lookup.get_or_insert_with(start).clone())
        });
        if known.is_empty() {
            return lookup.await.map_err(io::Error::other);
        }
        Ok(timeout_at(began + PATIENCE, lookup).await.ok().and_then(Result::ok).unwrap_or(known))
    }

    pub fn known(&self, name: &str) -> Vec<SocketAddr> {
        self.entries.lock().get(name).map(|entry| entry.known.clone()).unwrap_or_default()
    }

    /// Takes another's answer, until this node has one of its own.
    pub fn suggest(&self, name: &str, addresses: Vec<SocketAddr>) {
        if !addresses.is_empty() && self.known(name).is_empty() {
            self.with_entry(name, |entry| entry.known = addresses);
        }
    }

    fn with_entry<T>(&self, name: &str, work: impl FnOnce(&mut Entry) -> T) -> T {
        let mut entries = self.entries.lock();
        if entries.len() >= MAX_NAMES {
            entries.clear();
        }
        work(entries.entry(name.to_owned()).or_default())
    }

    /// It runs to its end even if nobody waits, so that a slow answer serves the next dial.
    fn start_lookup(self: Arc<Self>, name: String) -> Lookup {
        let lookup = async move {
            let _turn = self.lookups.acquire().await;
            let (ask, asked) = (self.ask, name.clone());
            let found = match stillpoint_os::try_on_thread(move || ask(&asked)) {
                Ok(found) => found.await,
                Err((ask, _)) if self.known(&name).is_empty() => ask(),
                Err((_, no_thread)) => Err(no_thread),
            };
            self.with_entry(&name, |entry| {
                entry.lookup = None;
                found.iter().for_each(|addresses| entry.known.clone_from(addresses));
            });
            found.map_err(|error| error.to_string())
        };
        let lookup = lookup.boxed().shared();
        tokio::spawn(lookup.clone());
        lookup
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU16;
    use std::sync::atomic::Ordering::SeqCst;

    use super::*;

    fn at(port: u16) -> Vec<SocketAddr> {
        vec![([192, 0, 2, 1], port).into()]
    }

    #[tokio::test]
    async fn an_old_answer_serves_while_the_name_server_hangs_and_a_new_one_replaces_it() {
        /// Zero makes lookups wait.
        static ANSWER: AtomicU16 = AtomicU16::new(1);
        let names = Names::new(|_| {
            while ANSWER.load(SeqCst) == 0 {
                std::thread::sleep(Duration::from_millis(1));
            }
            Ok(at(ANSWER.load(SeqCst)))
        });
        assert_eq!(names.resolve("a:1").await.unwrap(), at(1));
        ANSWER.store(0, SeqCst);
        names.suggest("a:1", at(7));
        names.suggest("b:1", at(8));
        assert_eq!(names.resolve("a:1").await.unwrap(), at(1));
        assert_eq!(names.resolve("b:1").await.unwrap(), at(8));
        ANSWER.store(2, SeqCst);
        while names.known("b:1") != at(2) {
            tokio::task::yield_now().await;
        }
    }

    #[tokio::test]
    async fn a_failed_lookup_forgets_nothing() {
        let names = Names::new(|_| Err(io::Error::other("no name server")));
        assert_eq!(names.resolve("a:1").await.unwrap_err().to_string(), "no name server");
        names.suggest("a:1", at(1));
        for _ in 0..2 {
            assert_eq!(names.resolve("a:1").await.unwrap(), at(1));
        }
    }
}
