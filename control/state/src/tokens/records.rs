//! How the ledger holds the book of tokens: whole, with the latest changes beside it, and a key for
//! each revocation. Earlier releases also list up to 10,000 revocations in the book.
//!
//! Each member of etcd keeps its last 100,000 writes in memory, so a large book must be written seldom.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stillpoint_protocol::floor_in;

use super::TokenBook;
use super::book::Issued;
use crate::key::Key;
use crate::store::Edit;
use crate::view::View;

/// The two records then cost about the same. A book of no more entries is always written whole.
const MAX_CHANGES: usize = 100;

/// Of a transaction's MiB. Only a book of an earlier release is larger. The changes beside it then
/// grow, until it has shrunk.
const MAX_WHOLE_BYTES: usize = 960 << 10;

/// How many listed revocations get a key of their own at each change of such a book.
const UNLISTED_AT_ONCE: usize = 16;

/// How many revocations one transaction may add, and how many expired keys it deletes.
pub const AT_ONCE: usize = 48;

#[derive(Default, Serialize, Deserialize)]
pub struct Whole {
    issued: BTreeMap<String, Issued>,
    revoked: BTreeSet<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    spent: Vec<String>,
    #[serde(default)]
    forgotten_until_s: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Changes {
    /// None if it was dropped.
    issued: BTreeMap<String, Option<Issued>>,
    revoked: BTreeSet<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    spent: Option<Vec<String>>,
    #[serde(default)]
    forgotten_until_s: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Revocation {
    expires_at_s: Option<u64>,
}

#[derive(Default)]
pub struct Records {
    whole: Whole,
    changes: Changes,
    /// The expiry under each [`Key::Revocation`].
    keyed: BTreeMap<String, Option<u64>>,
}

impl Changes {
    fn between(old: &Whole, new: &Whole) -> Self {
        let ids = old.issued.keys().chain(new.issued.keys());
        let changed = ids.filter(|id| old.issued.get(*id) != new.issued.get(*id));
        Self {
            issued: changed.map(|id| (id.clone(), new.issued.get(id).cloned())).collect(),
            revoked: new.revoked.difference(&old.revoked).cloned().collect(),
            spent: (old.spent != new.spent).then(|| new.spent.clone()),
            forgotten_until_s: new.forgotten_until_s,
        }
    }

    fn len(&self) -> usize {
        self.issued.len() + self.revoked.len()
    }
}

impl Records {
    fn listed(&self) -> impl Iterator<Item = &String> {
        self.whole.revoked.iter().chain(&self.changes.revoked)
    }

    fn book(&self) -> TokenBook {
        let Self { whole, changes, keyed } = self;
        let mut issued = whole.issued.clone();
        for (id, token) in &changes.issued {
            match token {
                Some(token) => issued.insert(id.clone(), token.clone()),
                None => issued.remove(id),
            };
        }
        // A key behind the floor was of an earlier token with that id.
        let floor = self.listed().filter_map(|id| floor_in(id)).max();
        let expiry = |id: &String| keyed.get(id).copied().filter(|it| *it > floor).flatten();
        let listed = self.listed().map(|id| (id.as_str(), expiry(id)));
        let all = listed.chain(keyed.iter().map(|(id, expiry)| (id.as_str(), *expiry)));
        TokenBook {
            issued,
            revoked: Arc::new(all.collect()),
            spent: changes.spent.as_ref().unwrap_or(&whole.spent).clone(),
            forgotten_until_s: whole.forgotten_until_s.max(changes.forgotten_until_s),
        }
    }
}

impl View {
    pub fn write_token_book(&mut self, whole: Whole) {
        if self.revision_of(&Key::TokenChanges) == 0 {
            self.token_records.changes = Changes::default();
        }
        self.token_records.whole = whole;
        self.show_tokens();
    }

    pub fn write_token_changes(&mut self, mut changes: Changes) {
        // They are deleted just before the whole book takes them in, and must not lapse in between.
        changes.revoked.append(&mut self.token_records.changes.revoked);
        self.token_records.changes = changes;
        self.show_tokens();
    }

    /// Only a key behind the floor is ever deleted.
    pub fn write_revocation(&mut self, id: &str, record: Option<Revocation>) {
        let keyed = &mut self.token_records.keyed;
        let Some(Revocation { expires_at_s }) = record else {
            keyed.remove(id);
            return;
        };
        keyed.insert(id.into(), expires_at_s);
        if !self.tokens.revoked.covers(id, expires_at_s) {
            Arc::make_mut(&mut self.tokens.revoked).insert(id, expires_at_s);
            self.carried.note_revocation(id, expires_at_s);
        }
    }

    fn show_tokens(&mut self) {
        let new = self.token_records.book();
        self.carried.note_tokens(&self.tokens, &new);
        self.tokens = new;
    }
}

/// `book` has at most [`AT_ONCE`] revocations that the view lacks.
pub fn write(edit: &mut Edit, book: &TokenBook) {
    crate::events::note_tokens(edit, book);
    let (records, before) = (&edit.view.token_records, &edit.view.tokens.revoked);
    let expired = records.keyed.iter().filter(|(_, it)| it.is_some() && **it <= before.floor());
    expired.take(AT_ONCE).for_each(|(id, _)| edit.delete(Key::Revocation(id.clone())));

    let put_key = |edit: &mut Edit, id: &str, expires_at_s| {
        edit.put(Key::Revocation(id.into()), &Revocation { expires_at_s })
    };
    let has_dropped = records.listed().any(|id| !book.is_revoked(id));
    let lacks_key = |id: &&String| records.keyed.get(*id) != Some(&book.revoked.expiry_of(id));
    let listed = records.listed().filter(|id| book.is_revoked(id)).filter(lacks_key);
    let mut revoked: BTreeSet<_> = listed.cloned().collect();
    for (id, expires_at_s) in book.revoked.iter().filter(|(id, it)| !before.covers(id, *it)) {
        match floor_in(id) {
            // So that it comes in one write with the end of what it covers.
            Some(_) => _ = revoked.insert(id.into()),
            None => put_key(edit, id, expires_at_s),
        }
    }
    let TokenBook { issued, spent, forgotten_until_s, .. } = book.clone();
    let (old, new) = (&records.whole, Whole { issued, revoked, spent, forgotten_until_s });
    let changes = Changes::between(old, &new);
    let is_large = old.issued.len() + old.revoked.len() > MAX_CHANGES;
    if !is_large || changes.len() > MAX_CHANGES || changes.spent.is_some() || has_dropped {
        if serde_json::to_vec(&new).is_ok_and(|it| it.len() <= MAX_WHOLE_BYTES) {
            return edit.put(Key::Tokens, &new);
        }
        let listed = new.revoked.iter().filter(|id| floor_in(id).is_none());
        listed.take(UNLISTED_AT_ONCE).for_each(|id| put_key(edit, id, book.revoked.expiry_of(id)));
    }
    edit.require(Key::Tokens);
    edit.put(Key::TokenChanges, &changes);
}
