//! The tokens that were made or revoked, as one record in the ledger.
//!
//! Hosts get the revoked ids with their heartbeats, and hand back any that a ledger has forgotten.
//! That set only grows, so it does not matter in which order copies of it meet.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stillpoint_api::{Code, Problem, Result, Token, is_token_id};
use stillpoint_wire::{Revocations, spawn};

use crate::Controller;
use crate::key::{Key, hash};
use crate::view::View;

/// Together these keep the record under a transaction's limit of a MiB.
const MAX_ISSUED: usize = 2048;
const MAX_REVOKED: usize = 10_000;
/// Without its record, a repeat of the request would make an expired token anew.
const KEEP_EXPIRED_S: u64 = 12 * 3600;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct TokenBook {
    /// A record goes long after its token has expired, or when that is dead and its room is needed.
    issued: BTreeMap<String, Token>,
    revoked: Arc<BTreeSet<String>>,
    /// Of `revoked`, and 0 while that is empty.
    digest: u64,
}

impl TokenBook {
    pub fn is_revoked(&self, id: &str) -> bool {
        self.revoked.contains(id)
    }

    fn describe(&self, id: &str) -> Token {
        let issued = self.issued.get(id).cloned().unwrap_or_default();
        Token { id: id.into(), revoked: self.is_revoked(id), ..issued }
    }

    fn issue(&mut self, token: &Token, now_s: u64) -> Result<()> {
        if self.issued.contains_key(&token.id) {
            return Ok(());
        }
        let is_full = self.issued.len() >= MAX_ISSUED;
        let kept_s = if is_full { 0 } else { KEEP_EXPIRED_S };
        self.issued.retain(|id, old| {
            old.expires_at_s.is_none_or(|end| end >= now_s.saturating_sub(kept_s))
                && !(is_full && self.revoked.contains(id))
        });
        if self.issued.len() >= MAX_ISSUED {
            let detail = format!("{MAX_ISSUED} tokens are in use; revoke one first");
            return Err(Problem::new(Code::NoCapacity, detail));
        }
        self.issued.insert(token.id.clone(), token.clone());
        Ok(())
    }

    fn revoke(&mut self, id: &str) -> Result<()> {
        if self.is_revoked(id) {
            return Ok(());
        }
        if self.revoked.len() >= MAX_REVOKED {
            let detail = format!("{MAX_REVOKED} tokens are revoked; replace the token key instead");
            return Err(Problem::new(Code::NoCapacity, detail));
        }
        Arc::make_mut(&mut self.revoked).insert(id.into());
        self.digest = self.digest.wrapping_add(hash(id));
        Ok(())
    }
}

impl Controller {
    pub(crate) async fn note_token(&self, token: Token) -> Result<Token> {
        let now_s = self.wall_ms() / 1000;
        self.edit_tokens(|book| book.issue(&token, now_s).map(|()| book.describe(&token.id))).await
    }

    pub(crate) async fn note_revocation(&self, id: &str) -> Result<Token> {
        self.edit_tokens(|book| book.revoke(id).map(|()| book.describe(id))).await
    }

    pub(crate) async fn list_tokens(&self) -> Result<Vec<Token>> {
        self.store.sync().await?;
        let book = &self.store.view().tokens;
        let ids: BTreeSet<_> = book.issued.keys().chain(book.revoked.iter()).collect();
        Ok(ids.into_iter().map(|id| book.describe(id)).collect())
    }

    async fn edit_tokens<T>(&self, change: impl Fn(&mut TokenBook) -> Result<T>) -> Result<T> {
        let edited = self.store.transact(|edit| {
            let mut book = edit.view.tokens.clone();
            let result = change(&mut book)?;
            if book != edit.view.tokens {
                edit.put(Key::Tokens, &book);
            }
            Ok(result)
        });
        edited.await
    }

    /// Takes a heartbeat's part, and returns the pulse's.
    pub(crate) fn swap_revocations(&self, view: &View, host: Revocations) -> Option<Revocations> {
        let book = &view.tokens;
        // A host's word counts only just after the ledger has started, when it may have forgotten.
        let is_news = |id: &String| is_token_id(id) && !book.is_revoked(id);
        if host.ids.iter().any(is_news) && self.catch_up.lock().is_young() {
            let controller = self.shared();
            spawn(async move {
                let ids: Vec<_> = host.ids.iter().filter(|id| is_token_id(id)).collect();
                // If this fails, the next heartbeat brings the ids again.
                _ = controller
                    .edit_tokens(|book| ids.iter().try_for_each(|id| book.revoke(id)))
                    .await;
            });
        }
        (host.digest != book.digest)
            .then(|| Revocations { digest: book.digest, ids: book.revoked.clone() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn token(number: usize, expires_at_s: Option<u64>) -> Token {
        let (name, scope) = (Some("n".repeat(63)), Some("admin".into()));
        Token { id: format!("{number:032x}"), name, scope, expires_at_s, revoked: false }
    }

    #[test]
    fn a_repeat_does_not_renew_a_token_that_expired_in_the_last_12_hours() {
        let mut book = TokenBook::default();
        book.issue(&token(0, Some(10)), 0).unwrap();
        let mut repeat_at = |now_s: u64| {
            book.issue(&token(now_s as usize, None), now_s).unwrap();
            book.issue(&token(0, Some(now_s + 10)), now_s).unwrap();
            book.describe(&token(0, None).id).expires_at_s.unwrap()
        };
        assert_eq!([11, 43_210, 43_211].map(&mut repeat_at), [10, 10, 43_221]);
    }

    #[test]
    fn a_full_book_fits_a_transaction_and_makes_room_only_from_dead_tokens() {
        let mut book = TokenBook::default();
        book.issue(&token(0, Some(10)), 0).unwrap();
        (1..MAX_ISSUED).for_each(|number| book.issue(&token(number, Some(1 << 40)), 0).unwrap());
        let (first, second) = (token(MAX_ISSUED, None), token(MAX_ISSUED + 1, None));
        assert_eq!(book.issue(&first, 10).unwrap_err().code, Code::NoCapacity);
        book.issue(&first, 11).unwrap();
        assert!(book.issue(&second, 11).is_err());

        (1..=MAX_REVOKED).for_each(|number| book.revoke(&token(number, None).id).unwrap());
        assert!(book.revoke(&token(0, None).id).is_err());
        assert!(serde_json::to_vec(&book).unwrap().len() < 1_000_000);
        book.issue(&second, 11).unwrap();
        assert!(book.describe(&first.id).revoked);
    }
}
