//! The pauses that this server has let in, and that their clients may have to withdraw.
//!
//! A token can end between a pause and its withdrawal. It then still opens that one call, which can
//! only undo what it did while it was good. The server remembers the latest tries, whose answers may
//! be lost. A hold can last much longer, so its answer has a receipt that needs no memory.

use std::collections::HashMap;

use aws_lc_rs::{constant_time, hmac};
use axum::http::request::Parts;
use parking_lot::Mutex;
use stillpoint_http::access::Claims;
use stillpoint_http::{OWN_ID, RECEIPT, Resume};

/// It remembers between this many and twice as many.
const GENERATION: usize = 16_384;

pub struct Tries {
    key: hmac::Key,
    /// Whether each can still be withdrawn.
    newer_and_older: Mutex<[HashMap<u128, bool>; 2]>,
}

/// One trip of a pause.
pub struct Try<'a> {
    pub by: &'a Claims,
    /// The request's, of which all but the verb counts.
    pub path: &'a str,
    pub request_id: &'a str,
    pub try_id: Option<&'a str>,
}

impl Tries {
    /// Its receipts are good for every server with the same `secret`.
    pub fn new(secret: &[u8]) -> Self {
        Self { key: hmac::Key::new(hmac::HMAC_SHA256, secret), newer_and_older: Mutex::default() }
    }

    fn seal(&self, value: impl serde::Serialize) -> u128 {
        let tag = hmac::sign(&self.key, &serde_json::to_vec(&value).expect("they are strings"));
        u128::from_le_bytes(tag.as_ref().as_chunks().0[0])
    }

    fn seal_of(&self, Try { by, path, request_id, try_id }: &Try) -> u128 {
        self.seal((&by.id, path.rsplit_once('/').map(|(guest, _)| guest), request_id, try_id))
    }

    fn remember(&self, seal: u128, is_open: bool) {
        let [newer, older] = &mut *self.newer_and_older.lock();
        if newer.len() >= GENERATION {
            *older = std::mem::take(newer);
        }
        newer.insert(seal, is_open);
    }

    fn recall(&self, seal: u128) -> Option<bool> {
        self.newer_and_older.lock().iter().find_map(|tries| tries.get(&seal).copied())
    }

    /// Returns its receipt. One half vouches for the `token`, whose key a restart may forget.
    pub fn note(&self, token: &str, pause: &Try) -> String {
        let seal = self.seal_of(pause);
        self.remember(seal, true);
        format!("{:032x}{seal:032x}", self.seal(token))
    }

    /// Its withdrawal has been answered, so an ended token has no more business with it.
    pub fn close(&self, pause: &Try) {
        self.remember(self.seal_of(pause), false);
    }

    /// Those of a token that this request's receipt was given to.
    pub fn claims_by_receipt(&self, token: &str, resume: &Parts) -> Option<Claims> {
        has_seal(resume, 0, self.seal(token)).then(|| Claims::unverified(token))?
    }

    /// Whether this resume withdraws one of the bearer's.
    pub fn is_withdrawn_by(&self, by: &Claims, resume: &Parts, body: &[u8]) -> bool {
        let Ok(Resume {
            epoch: None, pause_request_id: Some(pause), try_id, guest_id: None, ..
        }) = serde_json::from_slice(body)
        else {
            return false;
        };
        let (path, try_id) = (resume.uri.path(), try_id.as_deref());
        let seal = self.seal_of(&Try { by, path, request_id: &pause, try_id });
        (try_id.is_some() || resume.headers.contains_key(OWN_ID))
            && self.recall(seal).unwrap_or_else(|| has_seal(resume, 1, seal))
    }
}

fn has_seal(request: &Parts, half: usize, seal: u128) -> bool {
    let shown = request.headers.get(RECEIPT).and_then(|it| it.as_bytes().chunks(32).nth(half));
    let wanted = format!("{seal:032x}");
    shown.is_some_and(|it| constant_time::verify_slices_are_equal(it, wanted.as_bytes()).is_ok())
}
