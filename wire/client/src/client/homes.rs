//! The hosts of the guests that this client has called, as controllers last named them.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock, Weak};

use hyper::header::HeaderValue;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use stillpoint_api::{Problem, Result};
use tokio::time::{Instant, timeout_at};

use super::failover::parse;
use super::server::{Call, Failure, Server};

/// It remembers between this many guests and twice as many.
const GENERATION: usize = 1 << 20;

/// When a client sends a command straight to the guest's host, if it knows that.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Direct {
    Never,
    #[default]
    WithoutControllers,
    /// No controller then checks that the host has not been retired.
    Always,
}

pub struct Home {
    url: HeaderValue,
    /// Made when it is first needed. None if the URL is malformed.
    server: OnceLock<Option<Box<Server>>>,
}

pub struct Homes {
    pub direct: Direct,
    tls: rustls::ClientConfig,
    token: String,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    /// By the guest as a path names it, the newer first.
    guests: [HashMap<Box<str>, Arc<Home>>; 2],
    hosts: HashMap<HeaderValue, Weak<Home>>,
}

fn guest_in(path: &str) -> Option<&str> {
    path.strip_prefix("/v1/guests/")?.split('/').next()
}

impl Homes {
    pub fn new(direct: Direct, tls: rustls::ClientConfig, token: String) -> Self {
        Self { direct, tls, token, known: Mutex::default() }
    }

    /// Takes a controller's word on the guest in `path`. If that names no host, the guest may be lost
    /// or its host retired, so none is tried.
    pub fn note(&self, path: &str, url: Option<&HeaderValue>) {
        let Some(guest) = guest_in(path).filter(|_| self.direct != Direct::Never) else { return };
        let Known { guests: [newer, older], hosts } = &mut *self.known.lock();
        if url.is_some() && newer.get(guest).map(|home| &home.url) == url {
            return;
        }
        drop((newer.remove(guest), older.remove(guest)));
        // A header shares the buffer of its whole response.
        let Some(url) = url.and_then(|it| HeaderValue::from_bytes(it.as_bytes()).ok()) else {
            return;
        };
        let home = hosts.get(&url).and_then(Weak::upgrade).unwrap_or_else(|| {
            let home = Arc::new(Home { url: url.clone(), server: OnceLock::new() });
            hosts.insert(url, Arc::downgrade(&home));
            home
        });
        if newer.len() >= GENERATION {
            *older = std::mem::take(newer);
        }
        newer.insert(guest.into(), home);
    }

    /// For a guest that was called by its name, and will be by its id.
    pub fn note_alias(&self, path: &str, alias: &str) {
        if let Some(home) = self.of(path) {
            self.note(alias, Some(&home.url));
        }
    }

    pub fn of(&self, path: &str) -> Option<Arc<Home>> {
        let guest = guest_in(path)?;
        self.known.lock().guests.iter().find_map(|guests| guests.get(guest).cloned())
    }

    /// For a command that a host has refused since the guest has `left`, perhaps naming the new host.
    pub async fn follow<T: DeserializeOwned>(&self, call: &Call, left: Problem) -> Result<T> {
        let home = self.of(&call.path).filter(|_| left.moved_to.is_some());
        let server = home.as_deref().and_then(|home| self.server(home)).ok_or(left)?;
        let deadline = Instant::now() + call.pace.limit();
        match timeout_at(deadline, server.fetch(call, deadline)).await {
            Ok(Ok(body)) => parse(&body),
            Ok(Err(Failure::Refused(it) | Failure::Astray(it) | Failure::Broken(it))) => Err(it),
            Err(_) => Err(Problem::unreachable(format!("{} did not answer", server.url))),
        }
    }

    pub fn server<'a>(&self, home: &'a Home) -> Option<&'a Server> {
        let make = || Server::new(home.url.to_str().ok()?, &self.tls, &self.token, None).ok();
        home.server.get_or_init(|| make().map(Box::new)).as_deref()
    }
}
