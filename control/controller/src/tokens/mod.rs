//! Makes, revokes and checks tokens.

pub mod check;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use stillpoint_api::{Result, Token, is_token_id};
use stillpoint_protocol::Revocations;
use stillpoint_state::carried::Subject;
use stillpoint_state::key::Key;
use stillpoint_state::store::Edit;
use stillpoint_state::tokens::TokenBook;
use stillpoint_state::tokens::book::{CERTIFICATE, Issued};
use stillpoint_state::tokens::records::{self, AT_ONCE};
use stillpoint_state::view::View;
use tokio::time::{Instant, sleep};

use crate::Controller;

const RETRY_AFTER: Duration = Duration::from_millis(200);
/// Tokens. Even the largest that a release has stored then take a tenth of a transaction.
const RESTORED_AT_ONCE: usize = 100;

impl Controller {
    pub(crate) async fn note_token(&self, record: Token, ttl_s: Option<u64>) -> Result<Token> {
        self.caught_up().await?;
        let (now_s, id, token) =
            (self.wall_ms() / 1000, record.id.clone(), Issued::new(record, ttl_s));
        let issue = |book: &mut TokenBook, _: &View| {
            book.issue(token.clone(), now_s).map(|()| book.describe(&id))
        };
        let noted = self.edit_tokens(issue).await?;
        self.entrust(Subject::Token(id)).await?;
        Ok(noted)
    }

    /// Succeeds only once every host has it.
    pub(crate) async fn note_revocation(&self, id: &str) -> Result<Token> {
        self.caught_up().await?;
        let (kept, now_ms) = (self.config.keep_expired_revocations, self.wall_ms());
        let revoke = |book: &mut TokenBook, view: &View| {
            book.revoke(id);
            book.end_descent_from(id, now_ms);
            let mut trimmed = book.clone();
            trimmed.raise_floor(kept, now_ms / 1000);
            if trimmed.revoked.floor() > book.revoked.floor() && all_obey_a_floor(view) {
                *book = trimmed;
            }
            Ok(Token { revoked: true, ..book.describe(id) })
        };
        let token = self.edit_tokens(revoke).await?;
        let owner = token.name.as_deref().filter(|_| token.scope.as_deref() == Some(CERTIFICATE));
        self.announce_revocation(&token, owner).await?;
        Ok(token)
    }

    /// Returns false, and does nothing, if a join has exchanged these certificates for the next.
    pub(crate) async fn note_host_revocation(&self, host: &str, id: &str) -> Result<bool> {
        self.caught_up().await?;
        let now_s = self.wall_ms() / 1000;
        let revoke = |book: &mut TokenBook, _: &View| {
            if book.spent.iter().any(|spent| spent == id) {
                return Ok(None);
            }
            book.revoke_certificates(host, id, now_s);
            Ok(Some(book.describe(id)))
        };
        let Some(record) = self.edit_tokens(revoke).await? else { return Ok(false) };
        self.publish([Subject::Token(id.into())]).await;
        self.announce_revocation(&record, Some(host)).await.map(|()| true)
    }

    pub(crate) async fn list_tokens(&self) -> Result<Vec<Token>> {
        self.caught_up().await?;
        let book = &self.store.view().tokens;
        let revoked = book.revoked.iter().map(|(id, _)| id).filter(|id| is_token_id(id));
        let ids: BTreeSet<_> = book.issued.keys().map(String::as_str).chain(revoked).collect();
        Ok(ids.into_iter().map(|id| book.describe(id)).collect())
    }

    /// Keeps every revocation that this controller has seen, and gives a ledger those that it lacks.
    pub(crate) async fn remember_revocations(self: Arc<Self>) {
        let mut known = self.config.revoked.clone();
        let lacks_some = |list: &Revocations, known: &Revocations| {
            known.iter().any(|(id, expiry)| is_missing(list, id, expiry))
        };
        loop {
            let differs = |view: &View| {
                !known.covers_all(&view.tokens.revoked) || lacks_some(&view.tokens.revoked, &known)
            };
            if !self.store.wait_for(Key::Tokens, Instant::now() + RETRY_AFTER * 300, differs).await
            {
                continue;
            }
            let recorded = self.store.view().tokens.revoked.clone();
            if !known.covers_all(&recorded) {
                known = known.iter().chain(recorded.iter()).collect();
                self.config.on_revocation.iter().for_each(|observer| observer(&known));
            }
            if lacks_some(&recorded, &known) {
                let all = Vec::from_iter(known.iter());
                let give_back = |edit: &mut Edit| {
                    if restore(edit, Vec::new(), &all) {
                        edit.close();
                    }
                };
                _ = self.store.transact_in_batches(give_back).await;
                sleep(RETRY_AFTER).await;
            }
        }
    }

    pub(crate) async fn edit_tokens<T>(
        &self,
        change: impl Fn(&mut TokenBook, &View) -> Result<T>,
    ) -> Result<T> {
        self.store.transact(|edit| change_book(edit, &change)).await
    }
}

fn is_missing(list: &Revocations, id: &str, expiry: Option<u64>) -> bool {
    !list.contains(id) && !list.covers(id, expiry)
}

/// A node of 0.4.0 needs each id.
fn all_obey_a_floor(view: &View) -> bool {
    let obeys =
        |name| view.hosts[name].record.as_ref().is_some_and(|it| it.facts.expires_revocations);
    view.members.values().all(|member| member.expires_revocations)
        && view.members_of_the_ring().all(obeys)
}

fn change_book<T>(
    edit: &mut Edit,
    change: impl Fn(&mut TokenBook, &View) -> Result<T>,
) -> Result<T> {
    let mut book = edit.view.tokens.clone();
    let result = change(&mut book, edit.view)?;
    if book != edit.view.tokens {
        records::write(edit, &book);
    }
    Ok(result)
}

/// Writes some of what the ledger lacks of these. False if it lacks nothing.
pub fn restore(edit: &mut Edit, tokens: Vec<Issued>, revoked: &[(&str, Option<u64>)]) -> bool {
    if tokens.is_empty() && revoked.is_empty() {
        return false;
    }
    let (before, mut book) = (&edit.view.tokens, edit.view.tokens.clone());
    let is_news = |it: &Issued| before.issued.get(&it.record.id) != Some(it);
    let mut room = RESTORED_AT_ONCE;
    for token in tokens.into_iter().filter(is_news) {
        room -= usize::from(room > 0 && book.restore(token));
    }
    let missing = revoked.iter().filter(|(id, expiry)| is_missing(&before.revoked, id, *expiry));
    for (id, expiry) in missing.take(AT_ONCE) {
        Arc::make_mut(&mut book.revoked).insert(id, *expiry);
    }
    let is_news = book != *before;
    if is_news {
        edit.is_restoring = true;
        records::write(edit, &book);
    }
    is_news
}
