//! The latest pauses that this server has let in, and that their clients may have to withdraw.
//!
//! A token can expire or be revoked between a pause and its withdrawal. It then still opens that
//! one call, which can only undo what it did while it was good.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};

use axum::http::request::Parts;
use parking_lot::Mutex;
use stillpoint_http::access::Claims;
use stillpoint_http::{OWN_ID, Resume};

/// It remembers between this many and twice as many.
const GENERATION: usize = 16_384;

#[derive(Default)]
pub struct Tries {
    hasher: RandomState,
    newer_and_older: Mutex<[HashSet<u64>; 2]>,
}

impl Tries {
    /// `path` is the request's, of which all but the verb counts.
    fn key(&self, by: &Claims, path: &str, request_id: &str, try_id: Option<&str>) -> u64 {
        let guest = path.rsplit_once('/').map(|(guest, _)| guest);
        self.hasher.hash_one((&by.id, guest, request_id, try_id))
    }

    pub fn note(&self, by: &Claims, path: &str, request_id: &str, try_id: Option<&str>) {
        let key = self.key(by, path, request_id, try_id);
        let [newer, older] = &mut *self.newer_and_older.lock();
        if newer.len() >= GENERATION {
            *older = std::mem::take(newer);
        }
        newer.insert(key);
    }

    pub fn forget(&self, by: &Claims, path: &str, request_id: &str, try_id: Option<&str>) {
        let key = self.key(by, path, request_id, try_id);
        self.newer_and_older.lock().iter_mut().for_each(|keys| _ = keys.remove(&key));
    }

    /// Whether this resume withdraws one of the bearer's.
    pub fn is_withdrawn_by(&self, by: &Claims, resume: &Parts, body: &[u8]) -> bool {
        let Ok(Resume {
            epoch: None, pause_request_id: Some(pause), try_id, guest_id: None, ..
        }) = serde_json::from_slice(body)
        else {
            return false;
        };
        let key = self.key(by, resume.uri.path(), &pause, try_id.as_deref());
        (try_id.is_some() || resume.headers.contains_key(OWN_ID))
            && self.newer_and_older.lock().iter().any(|keys| keys.contains(&key))
    }
}
