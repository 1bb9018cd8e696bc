//! How the ledger holds the book of tokens: whole, with the latest changes beside it.
//!
//! Each member of etcd keeps its last 100,000 writes in memory, so a large book must be written seldom.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stillpoint_api::Token;

use super::TokenBook;
use crate::key::Key;
use crate::store::Edit;
use crate::view::View;

/// The two records then cost about the same. A book of no more entries is always written whole.
const MAX_CHANGES: usize = 100;

#[derive(Default, Serialize, Deserialize)]
pub struct Changes {
    /// None if it was dropped.
    issued: BTreeMap<String, Option<Token>>,
    revoked: BTreeSet<String>,
}

#[derive(Default)]
pub struct Records {
    whole: TokenBook,
    changes: Changes,
}

impl Changes {
    fn between(old: &TokenBook, new: &TokenBook) -> Self {
        let ids = old.issued.keys().chain(new.issued.keys());
        let changed = ids.filter(|id| old.issued.get(*id) != new.issued.get(*id));
        Self {
            issued: changed.map(|id| (id.clone(), new.issued.get(id).cloned())).collect(),
            revoked: new.revoked.difference(&old.revoked).cloned().collect(),
        }
    }

    fn len(&self) -> usize {
        self.issued.len() + self.revoked.len()
    }
}

impl Records {
    fn book(&self) -> TokenBook {
        let mut book = self.whole.clone();
        for (id, token) in &self.changes.issued {
            match token {
                Some(token) => book.issued.insert(id.clone(), token.clone()),
                None => book.issued.remove(id),
            };
        }
        for id in &self.changes.revoked {
            Arc::make_mut(&mut book.revoked).insert(id.clone());
        }
        book
    }
}

impl View {
    pub fn write_token_book(&mut self, whole: TokenBook) {
        self.token_records.whole = whole;
        self.show_tokens();
    }

    pub fn write_token_changes(&mut self, mut changes: Changes) {
        // They are deleted just before the whole book takes them in, and must not lapse in between.
        let Records { whole, changes: old } = &mut self.token_records;
        changes.revoked.extend(old.revoked.difference(&whole.revoked).cloned());
        *old = changes;
        self.show_tokens();
    }

    fn show_tokens(&mut self) {
        let new = self.token_records.book();
        self.record.note_tokens(&self.tokens, &new);
        self.tokens = new;
    }
}

pub fn write(edit: &mut Edit, book: &TokenBook) {
    let whole = &edit.view.token_records.whole;
    let changes = Changes::between(whole, book);
    let is_large = whole.issued.len() + whole.revoked.len() > MAX_CHANGES;
    let fits = changes.len() <= MAX_CHANGES && whole.spent == book.spent;
    if is_large && fits {
        edit.require(Key::Tokens);
        edit.put(Key::TokenChanges, &changes);
    } else {
        edit.put(Key::Tokens, book);
    }
}
