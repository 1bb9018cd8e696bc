//! The tokens that were made or revoked, and the rules by which that changes.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stillpoint_api::{Code, Descent, Problem, Result, Token};
use stillpoint_protocol::{Revocations, floor_id, late_id};

/// With the limits on a name and on labels, it keeps the book under a transaction's limit of a MiB.
pub const MAX_ISSUED: usize = 2048;
pub const MAX_SPENT: usize = 256;
/// After this, a repeat of the request makes an expired token anew.
const KEEP_EXPIRED_S: u64 = 12 * 3600;
/// A repeat may come through a controller whose clock is this far behind.
const CLOCKS_DIFFER_S: u64 = 300;

/// The scope in the record of a host's certificates.
pub const CERTIFICATE: &str = "certificate";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Issued {
    #[serde(flatten)]
    pub record: Token,
    /// As it was asked for. Release 0.4.0 keeps none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ttl_s: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub descent: Option<Descent>,
}

impl Issued {
    pub fn new(mut record: Token, ttl_s: Option<u64>) -> Self {
        Self { descent: record.descent.take(), record, ttl_s }
    }

    fn opens_an_unknown_console(&self) -> bool {
        let Token { guest_id, scope, .. } = &self.record;
        guest_id.is_none() && scope.as_ref().is_some_and(|it| it.starts_with("console"))
    }

    fn is_repeated_by(&self, wanted: &Self) -> bool {
        let (first, again) = (&self.record, &wanted.record);
        let is_as_long = match (first.expires_at_s, again.expires_at_s) {
            _ if self.ttl_s.is_some() => self.ttl_s == wanted.ttl_s,
            // A repeat comes later, and so asks for an end that is no earlier.
            (Some(first), Some(again)) => first <= again.saturating_add(CLOCKS_DIFFER_S),
            (first, again) => first == again,
        };
        is_as_long
            && (&first.name, &first.scope, &first.guest_id)
                == (&again.name, &again.scope, &again.guest_id)
    }
}

#[derive(Clone, Default, PartialEq)]
pub struct TokenBook {
    /// A record goes only when its room is needed, since a wrong clock makes any token look dead.
    pub issued: BTreeMap<String, Issued>,
    pub revoked: Arc<Revocations>,
    /// The latest ids of certificates that a join revoked as it took the next, oldest first.
    pub spent: Vec<String>,
    /// The latest expiry in a record that was dropped unrevoked. Its id may be given out again.
    pub(super) forgotten_until_s: u64,
}

fn is_long_dead(expiry: u64, now_s: u64) -> bool {
    expiry < now_s.saturating_sub(KEEP_EXPIRED_S)
}

impl TokenBook {
    pub fn is_revoked(&self, id: &str) -> bool {
        self.revoked.contains(id)
    }

    pub fn describe(&self, id: &str) -> Token {
        let issued = self.issued.get(id).map(|it| it.record.clone()).unwrap_or_default();
        let descent = self.issued.get(id).and_then(|it| it.descent.clone());
        Token { id: id.into(), revoked: self.has_ended(id), descent, ..issued }
    }

    fn has_ended(&self, id: &str) -> bool {
        let descent = self.issued.get(id).and_then(|it| it.descent.as_ref());
        self.is_revoked(id) || descent.is_some_and(|it| self.revoked.is_late(it))
    }

    pub fn issue(&mut self, mut token: Issued, now_s: u64) -> Result<()> {
        let reused = || Problem::invalid("the request id was used before for another token");
        let id = token.record.id.clone();
        match self.issued.get(&id) {
            Some(old) if !old.record.expires_at_s.is_some_and(|it| is_long_dead(it, now_s)) => {
                if token.record.guest_id.is_some() && old.opens_an_unknown_console() {
                    let detail = "release 0.5.0 did not record whose console this request id was \
                                  for; use a new id";
                    return Err(Problem::new(Code::TooOld, detail));
                }
                return old.is_repeated_by(&token).then_some(()).ok_or_else(reused);
            }
            None if self.issued.len() >= MAX_ISSUED => self.drop_a_dead_one(now_s)?,
            _ => {}
        }
        let expiry = &mut token.record.expires_at_s;
        if let Some((wanted, floor)) = expiry.zip(self.revoked.floor())
            && wanted <= floor
        {
            return Err(Problem::invalid(format!(
                "a controller's clock has been ahead of this one's, so a ttl must be over {}s",
                floor.saturating_sub(now_s)
            )));
        }
        // A revoked token that is made anew must not outlive its revocation.
        if let Some(revoked_until) = self.revoked.expiry_of(&id) {
            *expiry = Some(expiry.ok_or_else(reused)?.min(revoked_until));
        }
        self.forget(&id);
        self.issued.insert(id, token);
        Ok(())
    }

    /// One that is revoked or has lost its key, if there is any, and else the one that expired first.
    fn drop_a_dead_one(&mut self, now_s: u64) -> Result<()> {
        let oldest_keys = self.revoked.oldest_keys();
        let end = |token: &Token| match self.has_ended(&token.id) || token.key_set < oldest_keys {
            true => Some(None),
            false => token.expires_at_s.filter(|end| *end < now_s).map(Some),
        };
        let dead = self.issued.iter().filter_map(|(id, it)| Some((end(&it.record)?, id))).min();
        let id = dead.map(|(_, id)| id.clone()).ok_or_else(|| {
            let detail = format!("{MAX_ISSUED} tokens are in use; revoke one first");
            Problem::new(Code::NoCapacity, detail)
        })?;
        self.forget(&id);
        Ok(())
    }

    fn forget(&mut self, id: &str) {
        let unrevoked = self.issued.remove(id).filter(|_| !self.is_revoked(id));
        let expiry = unrevoked.and_then(|it| it.record.expires_at_s);
        self.forgotten_until_s = self.forgotten_until_s.max(expiry.unwrap_or(0));
    }

    /// It makes no room, so a token that was dropped stays away.
    pub fn restore(&mut self, token: Issued) -> bool {
        let fits = self.issued.len() < MAX_ISSUED || self.issued.contains_key(&token.record.id);
        self.issued.extend(fits.then(|| (token.record.id.clone(), token)));
        fits
    }

    pub fn revoke_certificates(&mut self, host: &str, id: &str, now_s: u64) {
        // The record only says what the id is, so a full book goes without.
        let (name, scope) = (Some(host.into()), Some(CERTIFICATE.into()));
        let record = Token { id: id.into(), name, scope, ..Token::default() };
        let _ = self.issue(Issued::new(record, None), now_s);
        self.revoke(id);
    }

    /// Revokes a retired machine's certificates for the one join that replaces it.
    pub fn spend(&mut self, host: &str, id: &str, now_s: u64) -> Result<()> {
        if self.is_revoked(id) {
            let detail =
                format!("{host} has joined, or been revoked, since this invitation was made");
            return Err(Problem::new(Code::Unauthorized, detail));
        }
        self.spent.push(id.into());
        self.spent.drain(..self.spent.len().saturating_sub(MAX_SPENT));
        self.revoke_certificates(host, id, now_s);
        Ok(())
    }

    pub fn revoke(&mut self, id: &str) {
        if !self.is_revoked(id) {
            let expiry = self.issued.get(id).and_then(|it| it.record.expires_at_s);
            let expiry = expiry.map(|it| it.max(self.forgotten_until_s));
            Arc::make_mut(&mut self.revoked).insert(id, expiry);
        }
    }

    /// An empty ledger takes a founding token until hosts bring its revocation back. This mark comes
    /// back with that, and ends what the token has made meanwhile. Such a token has no record.
    pub fn end_descent_from(&mut self, id: &str, now_ms: u64) {
        if self.issued.contains_key(id) || self.revoked.late_ids(id).next().is_some() {
            return;
        }
        // Another controller's clock may be ahead.
        let made = self.issued.values().filter_map(|it| it.descent.as_ref());
        let latest = made.filter(|it| it.founder == id).map(|it| it.at_ms).fold(now_ms, u64::max);
        let first_late = Descent { founder: id.into(), at_ms: latest + 1 };
        Arc::make_mut(&mut self.revoked).insert(&late_id(&first_late), None);
    }

    /// Puts all but the last `kept` expired revocations behind the floor. That rewrites the whole
    /// book, so it waits until a quarter as many are due.
    pub fn raise_floor(&mut self, kept: usize, now_s: u64) {
        let expiries = self.revoked.iter().filter_map(|(_, expiry)| expiry);
        let mut dead: Vec<_> = expiries.filter(|it| is_long_dead(*it, now_s)).collect();
        if dead.len() > kept + kept / 4 {
            dead.sort_unstable();
            Arc::make_mut(&mut self.revoked).insert(&floor_id(dead[dead.len() - kept - 1]), None);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_repeat_of_a_console_token_of_0_5_is_not_called_another_request() {
        let token = |scope: &str, guest_id| Issued {
            record: Token { scope: Some(scope.into()), guest_id, ..Token::default() },
            ttl_s: None,
            descent: None,
        };
        let mut book = TokenBook::default();
        book.issue(token("console", None), 0).unwrap();
        let repeat = book.issue(token("console of g", Some("7".into())), 0);
        assert_eq!(repeat.unwrap_err().code, Code::TooOld);
    }

    #[test]
    fn tokens_whose_key_was_dropped_make_room() {
        let token = |number: usize, key_set| Issued {
            record: Token { id: number.to_string(), key_set, ..Token::default() },
            ttl_s: None,
            descent: None,
        };
        let mut book = TokenBook::default();
        (0..MAX_ISSUED).for_each(|it| book.issue(token(it, it.min(7) as u64), 0).unwrap());
        book.revoke("keys-from-7");
        let issued = (MAX_ISSUED..).take_while(|it| book.issue(token(*it, 7), 0).is_ok());
        assert_eq!(issued.count(), 7);
    }
}
