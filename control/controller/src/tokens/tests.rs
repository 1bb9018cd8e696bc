use std::collections::BTreeMap;

use stillpoint_api::{Bearer, Code, Token};
use stillpoint_state::key::Key;
use stillpoint_state::store::Edit;
use stillpoint_state::tokens::TokenBook;
use stillpoint_state::tokens::book::{Issued, MAX_ISSUED, MAX_SPENT};
use stillpoint_state::tokens::records;
use stillpoint_state::view::View;
use tokio::time::Instant;

use super::restore;

const YEARS_AHEAD: u64 = 1 << 30;

fn id(number: usize) -> String {
    format!("{number:032x}")
}

fn token(number: usize, expires_at_s: Option<u64>) -> Issued {
    let (name, scope) = (Some("n".repeat(63)), Some("admin".into()));
    let record = Token { id: id(number), name, scope, expires_at_s, ..Token::default() };
    Issued::new(record, expires_at_s.map(|_| 1 << 32))
}

fn takes(book: &TokenBook, number: usize, expires_at_s: Option<u64>) -> bool {
    book.revoked.check(&Bearer { expires_at_s, ..Bearer::of(&id(number)) }).is_ok()
}

/// A ledger, and a view that follows it.
struct Followed(BTreeMap<String, bytes::Bytes>, View);

impl Followed {
    fn new() -> Self {
        Self(BTreeMap::new(), View::new(stillpoint_handoff::Incarnation(1)))
    }

    /// With so many revocations, as release 0.4.0 writes them.
    fn with_revoked(count: usize) -> Self {
        let (mut ledger, revoked) = (Self::new(), Vec::from_iter((20_000..).take(count).map(id)));
        let book = serde_json::json!({"issued": {}, "revoked": revoked});
        ledger.edit(|edit| edit.put(Key::Tokens, &book));
        ledger
    }

    /// Returns how many bytes it wrote.
    fn edit(&mut self, build: impl FnOnce(&mut Edit)) -> usize {
        let (Self(ledger, view), claims, mut bytes) = (self, Default::default(), 0);
        let mut edit = Edit::new(view, &claims);
        build(&mut edit);
        let transaction = edit.transaction();
        transaction.check().unwrap();
        view.revision += 1;
        for (key, value) in transaction.writes {
            let parsed = Key::parse(&key).unwrap();
            view.apply(&parsed, value.as_deref(), Instant::now(), &mut Vec::new()).unwrap();
            bytes += value.as_ref().map_or(0, |value| value.len());
            ledger.remove(&key);
            ledger.extend(value.map(|value| (key, value)));
        }
        bytes
    }

    fn change(&mut self, change: impl Fn(&mut TokenBook)) -> usize {
        let mut book = self.1.tokens.clone();
        change(&mut book);
        let bytes = self.edit(|edit| records::write(edit, &book));
        assert!(self.1.tokens == book);
        bytes
    }

    /// A controller that starts now knows what this one does.
    #[track_caller]
    fn assert_is_read_back(&self) {
        let mut read = Self::new().1;
        for (key, value) in &self.0 {
            read.load(&Key::parse(key).unwrap(), value, 1, Instant::now()).unwrap();
        }
        assert!(read.tokens == self.1.tokens);
        assert_eq!(read.carried.revocations_digest(), self.1.carried.revocations_digest());
    }
}

#[test]
fn a_repeat_does_not_renew_a_token_that_expired_in_the_last_12_hours() {
    let mut book = TokenBook::default();
    book.issue(token(0, Some(10)), 0).unwrap();
    let mut repeat_at = |now_s: u64| {
        book.issue(token(now_s as usize, None), now_s).unwrap();
        book.issue(token(0, Some(now_s + 10)), now_s).unwrap();
        book.describe(&id(0)).expires_at_s.unwrap()
    };
    assert_eq!([11, 43_210, 43_211].map(&mut repeat_at), [10, 10, 43_221]);
}

#[test]
fn a_used_request_id_is_refused_with_any_other_ttl() {
    let mut book = TokenBook::default();
    let mut ask = |(now_s, ttl_s): (u64, Option<u64>)| {
        let wanted = Issued { ttl_s, ..token(0, ttl_s.map(|ttl_s| now_s + ttl_s)) };
        book.issue(wanted, now_s).is_ok()
    };
    let asked = [(0, Some(60)), (9, Some(61)), (9, Some(59)), (9, None), (9, Some(60))];
    assert_eq!(asked.map(&mut ask), [true, false, false, false, true]);
}

#[test]
fn a_full_book_fits_a_transaction_and_makes_room_only_from_dead_tokens() {
    // Release 0.4.0 takes back so many from hosts.
    Followed::with_revoked(15_000).change(|book| {
        book.spent = (0..MAX_SPENT).map(id).collect();
        book.issue(token(0, Some(10)), 0).unwrap();
        (1..MAX_ISSUED).for_each(|number| book.issue(token(number, Some(1 << 40)), 0).unwrap());
        let (first, second) = (token(MAX_ISSUED, None), token(MAX_ISSUED + 1, None));
        assert_eq!(book.issue(first.clone(), 10).unwrap_err().code, Code::NoCapacity);
        book.issue(first, 11).unwrap();
        assert!(book.issue(second.clone(), 11).is_err());
        book.revoke(&id(MAX_ISSUED));
        book.issue(second, 11).unwrap();
        assert!(book.describe(&id(MAX_ISSUED)).revoked);
    });
}

#[test]
fn a_change_of_a_full_book_writes_little() {
    let (mut ledger, mut bytes) = (Followed::new(), 0);
    let whole = ledger.change(|book| {
        (0..MAX_ISSUED).for_each(|number| book.issue(token(number, None), 0).unwrap())
    });
    for number in 0..120 {
        bytes += ledger.change(|book| book.revoke(&id(number)));
        assert!(number > 0 || bytes < 4096, "a revocation writes {bytes} bytes");
        bytes += ledger.change(|book| book.issue(token(MAX_ISSUED + number, None), 0).unwrap());
        if number % 17 == 0 {
            ledger.assert_is_read_back();
        }
    }
    let book = &ledger.1.tokens;
    assert_eq!((book.issued.len(), book.revoked.iter().len()), (MAX_ISSUED, 120));
    assert!(bytes / 240 < whole / 20, "one change writes {} bytes", bytes / 240);
}

#[test]
fn a_clock_that_is_years_ahead_drops_no_record() {
    let mut book = TokenBook::default();
    book.issue(token(0, Some(3600)), 0).unwrap();
    book.issue(token(1, None), YEARS_AHEAD).unwrap();
    assert_eq!(book.describe(&id(0)), token(0, Some(3600)).record);
}

#[test]
fn a_token_is_revoked_after_10_000_others_that_never_expire() {
    let mut ledger = Followed::with_revoked(10_000);
    ledger.change(|book| book.revoke(&id(0)));
    assert!(!takes(&ledger.1.tokens, 0, None));
    ledger.assert_is_read_back();
}

#[test]
fn expired_revocations_leave_the_ledger_and_their_tokens_stay_refused() {
    let mut ledger = Followed::new();
    for number in 0..300 {
        ledger.change(|book| {
            book.issue(token(number, Some(number as u64)), 0).unwrap();
            book.revoke(&id(number));
            book.raise_floor(8, YEARS_AHEAD);
        });
        ledger.assert_is_read_back();
        assert!(ledger.0.len() < 20 && ledger.1.tokens.revoked.iter().len() < 20);
    }
    let book = &ledger.1.tokens;
    assert!((0..300).all(|number| !takes(book, number, Some(number as u64))));
    // If that clock was wrong and the last eight have yet to expire, no good token is refused.
    assert!(takes(book, 1000, Some(292)));
    let refusal = book.clone().issue(token(1000, Some(5)), 0).unwrap_err();
    assert!(refusal.detail.contains("a ttl must be over"), "{refusal}");

    // A host with an old disk brings none of them back.
    ledger.edit(|edit| assert!(!restore(edit, Vec::new(), &[(&id(7), Some(7))])));
}

#[test]
fn no_token_outlives_the_revocation_of_its_id() {
    let mut book = TokenBook::default();
    book.issue(token(0, Some(10)), 0).unwrap();
    book.revoke(&id(0));
    assert!(book.issue(token(0, None), YEARS_AHEAD).is_err());
    book.issue(token(0, Some(YEARS_AHEAD + 10)), YEARS_AHEAD).unwrap();
    assert_eq!(book.describe(&id(0)).expires_at_s, Some(10));

    // A wrong clock drops a living token's record, and its id is then given to a shorter one.
    let mut book = TokenBook::default();
    book.issue(token(0, Some(1000)), 0).unwrap();
    (1..=MAX_ISSUED).for_each(|number| book.issue(token(number, None), YEARS_AHEAD).unwrap());
    book.revoke(&id(1));
    book.issue(token(0, Some(10)), 0).unwrap();
    book.revoke(&id(0));
    book.raise_floor(0, 100_000);
    assert!(!takes(&book, 0, Some(1000)));
}

#[test]
fn an_empty_ledger_takes_back_more_revocations_than_fit_one_transaction() {
    let (mut ledger, ids) = (Followed::new(), Vec::from_iter((0..300).map(id)));
    let all = Vec::from_iter(ids.iter().map(|id| (id.as_str(), Some(10))));
    while ledger.edit(|edit| _ = restore(edit, Vec::new(), &all)) > 0 {}
    assert_eq!(Vec::from_iter(ledger.1.tokens.revoked.iter()), all);
    ledger.assert_is_read_back();
}

/// With the longest name, and a label of 128 bytes that is made of `letter`.
fn long_token(number: usize, letter: char) -> Issued {
    let mut token = token(number, Some(u64::from(u32::MAX)));
    token.record.scope = Some(format!("admin of a={}", letter.to_string().repeat(126)));
    token.record.key_set = 1 << 41;
    token
}

/// Release 0.6.0 stores such books, and then cannot write them again.
#[test]
fn a_book_that_has_outgrown_a_transaction_takes_every_change_and_comes_back() {
    for (letter, tokens, revoked) in [('\x01', 1020, 0), ('x', 1800, 10_000)] {
        let issued = BTreeMap::from_iter((0..tokens).map(|it| (id(it), long_token(it, letter))));
        let revoked = Vec::from_iter((20_000..).take(revoked).map(id));
        let (mut ledger, book) =
            (Followed::new(), serde_json::json!({"issued": issued, "revoked": revoked}));
        ledger.edit(|edit| edit.put(Key::Tokens, &book));
        for first in (tokens..MAX_ISSUED).step_by(50) {
            ledger.change(|book| {
                let numbers = first..MAX_ISSUED.min(first + 50);
                numbers.for_each(|it| book.issue(long_token(it, 'x'), 0).unwrap());
            });
        }
        for first in (0..160).step_by(40) {
            ledger.change(|book| (first..first + 40).for_each(|it| book.revoke(&id(it))));
        }
        ledger.change(|book| book.spend("host", &id(9000), 0).unwrap());
        ledger.assert_is_read_back();

        let full = &ledger.1.tokens;
        let (mut empty, revoked) = (Followed::new(), Vec::from_iter(full.revoked.iter().take(99)));
        let issued = Vec::from_iter(full.issued.values().cloned());
        while empty.edit(|edit| _ = restore(edit, issued.clone(), &revoked)) > 0 {}
        assert!(empty.1.tokens.issued == full.issued);
        assert_eq!(Vec::from_iter(empty.1.tokens.revoked.iter()), revoked);
        empty.assert_is_read_back();
    }
}
