//! What every ledger must do. Each check keeps to keys of its own, so that all can share one ledger.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::stream::{BoxStream, StreamExt};
use stillpoint_ledger::*;

pub type Watch = BoxStream<'static, Result<Change>>;

pub fn put(key: &str, value: &str) -> Transaction {
    put_if(&[], key, value)
}

pub fn put_if(conditions: &[(&str, Revision)], key: &str, value: &str) -> Transaction {
    Transaction {
        conditions: conditions.iter().map(|(key, at)| (key.to_string(), *at)).collect(),
        writes: vec![(key.to_owned(), Some(Bytes::from(value.to_owned())))],
    }
}

fn writes(writes: impl IntoIterator<Item = (String, Option<Bytes>)>) -> Transaction {
    Transaction { conditions: Vec::new(), writes: writes.into_iter().collect() }
}

pub async fn commit(ledger: &dyn Ledger, transaction: Transaction) -> Revision {
    ledger.commit(transaction).await.unwrap().expect("its conditions hold")
}

pub async fn read(ledger: &dyn Ledger, key: &str) -> Option<Entry> {
    ledger.range(key).await.unwrap().0.into_iter().find(|entry| entry.key == key)
}

pub async fn next(watch: &mut Watch) -> Option<Result<Change>> {
    tokio::time::timeout(Duration::from_secs(30), watch.next()).await.expect("the watch hangs")
}

/// Passes over the changes that a ledger makes for itself.
async fn change_at(watch: &mut Watch, revision: Revision) -> Change {
    loop {
        let change = next(watch).await.unwrap().unwrap();
        if change.revision >= revision {
            return change;
        }
        assert_eq!(change.writes, []);
    }
}

pub async fn run(ledger: Arc<dyn Ledger>) {
    conditions_compare_revisions(&*ledger).await;
    a_failed_transaction_writes_nothing(&*ledger).await;
    a_range_is_ordered_and_keeps_to_its_prefix(&*ledger).await;
    a_watch_shows_each_transaction_once(&*ledger).await;
    the_limits_are_exact(&*ledger).await;
    racing_writers_lose_no_update(&*ledger).await;
    a_crowd_of_transactions_is_decided_one_by_one(&*ledger).await;
    a_long_range_is_of_one_instant(&*ledger).await;
    the_revision_has_every_acknowledged_write(&*ledger).await;
}

/// `old` and its `watch` were opened before the ledger began the incarnation of `new`.
pub async fn the_old_incarnation_is_shut_out(old: &dyn Ledger, mut watch: Watch, new: &dyn Ledger) {
    use LedgerError::Reincarnated;
    assert_ne!(old.incarnation(), new.incarnation());
    assert!(matches!(old.commit(put("late", "x")).await, Err(Reincarnated)));
    assert!(matches!(old.range("").await, Err(Reincarnated)));
    assert_eq!(read(new, "late").await, None);
    commit(new, put("news", "x")).await;
    assert!(matches!(next(&mut watch).await, Some(Err(Reincarnated))));
    assert!(next(&mut watch).await.is_none());
    assert!(matches!(old.revision().await, Err(LedgerError::Reincarnated)));
}

/// `revision` lies before the oldest change that is kept.
pub async fn a_compacted_watch_ends(ledger: &dyn Ledger, revision: Revision) {
    let mut watch = ledger.watch(revision);
    assert!(matches!(next(&mut watch).await, Some(Err(LedgerError::Compacted))));
    assert!(next(&mut watch).await.is_none());
    let mut watch = ledger.watch(ledger.range("none/").await.unwrap().1);
    let revision = commit(ledger, put("after-compaction", "x")).await;
    assert_eq!(change_at(&mut watch, revision).await.revision, revision);
}

async fn conditions_compare_revisions(ledger: &dyn Ledger) {
    let first = commit(ledger, put_if(&[("cas", 0)], "cas", "1")).await;
    assert_eq!(ledger.commit(put_if(&[("cas", 0)], "cas", "2")).await.unwrap(), None);
    let second = commit(ledger, put_if(&[("cas", first)], "cas", "")).await;
    assert!(second > first);
    assert_eq!(ledger.commit(put_if(&[("cas", first)], "cas", "3")).await.unwrap(), None);
    let expected = Entry { key: "cas".into(), value: Bytes::new(), revision: second };
    assert_eq!(read(ledger, "cas").await, Some(expected));
    commit(ledger, writes([("cas".into(), None)])).await;
    assert_eq!(ledger.commit(put_if(&[("cas", second)], "cas", "4")).await.unwrap(), None);
    commit(ledger, put_if(&[("cas", 0)], "cas", "5")).await;
}

async fn a_failed_transaction_writes_nothing(ledger: &dyn Ledger) {
    let at = commit(ledger, put("atomic/a", "1")).await;
    let mut transaction = put_if(&[("atomic/a", at), ("atomic/b", at)], "atomic/c", "1");
    transaction.writes.push(("atomic/a".into(), None));
    assert_eq!(ledger.commit(transaction).await.unwrap(), None);
    assert_eq!(read(ledger, "atomic/c").await, None);
    assert_eq!(read(ledger, "atomic/a").await.unwrap().revision, at);
}

async fn a_range_is_ordered_and_keeps_to_its_prefix(ledger: &dyn Ledger) {
    let keys = ["r/é", "r0", "r/b", "r", "r/", "r.", "r/a\0z", "r/a", ""];
    let value = Bytes::from_static(&[0, 255, 0]);
    let at = commit(ledger, writes(keys.map(|key| (key.into(), Some(value.clone()))))).await;
    let (entries, revision) = ledger.range("r/").await.unwrap();
    assert!(revision >= at);
    let found: Vec<_> = entries.iter().map(|entry| entry.key.as_str()).collect();
    assert_eq!(found, ["r/", "r/a", "r/a\0z", "r/b", "r/é"]);
    assert!(entries.iter().all(|entry| entry.value == value && entry.revision == at));
    let (everything, _) = ledger.range("").await.unwrap();
    assert!(keys.iter().all(|key| everything.iter().any(|entry| entry.key == *key)));
}

async fn a_watch_shows_each_transaction_once(ledger: &dyn Ledger) {
    let start = commit(ledger, put("w/before", "1")).await;
    let mut live = ledger.watch(start);
    let set = |key: &str| (key.to_owned(), Some(Bytes::from_static(b"v")));
    let delete = |key: &str| (key.to_owned(), None);
    let mut expected = Vec::new();
    for (asked, seen) in [
        (vec![set("w/b"), set("w/a")], vec![set("w/b"), set("w/a")]),
        (vec![delete("w/a"), delete("w/absent")], vec![delete("w/a")]),
        (vec![delete("w/absent")], vec![]),
        (vec![], vec![]),
        (vec![set("w/b")], vec![set("w/b")]),
    ] {
        expected.push(Change { revision: commit(ledger, writes(asked)).await, writes: seen });
        assert_eq!(ledger.commit(put_if(&[("w/before", 0)], "w/c", "1")).await.unwrap(), None);
    }
    let mut late = ledger.watch(start);
    for change in expected {
        assert_eq!(change_at(&mut live, change.revision).await, change);
        assert_eq!(change_at(&mut late, change.revision).await, change);
    }
}

async fn the_limits_are_exact(ledger: &dyn Ledger) {
    let keys = |count| (0..count).map(|index| format!("limit/{index}"));
    let absent = |count| keys(count).map(|key| (key, 0)).collect();
    let filled = |count| writes(keys(count).map(|key| (key, Some(Bytes::new()))));
    let sized = |bytes: usize| put("big", &"x".repeat(bytes - "big".len()));
    let too_many = MAX_OPERATIONS + 1;
    for (transaction, complaint) in [
        (filled(too_many), "at most 120 writes"),
        (Transaction { conditions: absent(too_many), ..filled(1) }, "at most 120 conditions"),
        (sized(MAX_TRANSACTION_BYTES + 1), "at most 1048576 bytes"),
        (writes([("twice".into(), None), ("twice".into(), None)]), "\"twice\" twice"),
    ] {
        let error = ledger.commit(transaction).await.unwrap_err();
        assert!(matches!(&error, LedgerError::Invalid(why) if why.contains(complaint)), "{error}");
    }

    let fullest = Transaction { conditions: absent(MAX_OPERATIONS), ..filled(MAX_OPERATIONS) };
    commit(ledger, fullest).await;
    assert_eq!(ledger.range("limit/").await.unwrap().0.len(), MAX_OPERATIONS);
    commit(ledger, sized(MAX_TRANSACTION_BYTES)).await;
    assert_eq!(read(ledger, "big").await.unwrap().value.len(), MAX_TRANSACTION_BYTES - 3);
}

fn number(value: &[u8]) -> usize {
    str::from_utf8(value).unwrap().parse().unwrap()
}

async fn racing_writers_lose_no_update(ledger: &dyn Ledger) {
    const WRITERS: usize = 16;
    const EACH: usize = 8;
    let mut watch = ledger.watch(commit(ledger, put("counter", "0")).await);
    let increment = async || loop {
        let entry = read(ledger, "counter").await.unwrap();
        tokio::task::yield_now().await;
        let count = (number(&entry.value) + 1).to_string();
        let transaction = put_if(&[("counter", entry.revision)], "counter", &count);
        if ledger.commit(transaction).await.unwrap().is_some() {
            break;
        }
    };
    join_all((0..WRITERS).map(async |_| {
        for _ in 0..EACH {
            increment().await;
        }
    }))
    .await;
    assert_eq!(number(&read(ledger, "counter").await.unwrap().value), WRITERS * EACH);
    let mut count = 0;
    while count < WRITERS * EACH {
        for (_, value) in next(&mut watch).await.unwrap().unwrap().writes {
            count += 1;
            assert_eq!(number(&value.unwrap()), count);
        }
    }
}

/// Enough at once to share requests and syncs. Each of a pair writes only if the other has not, so
/// exactly one may win. Some are wide and some are large, to meet a batch's limits.
async fn a_crowd_of_transactions_is_decided_one_by_one(ledger: &dyn Ledger) {
    let key = |number: usize| format!("crowd/{number:04}");
    let outcomes = join_all((0..4000).map(|number| {
        let value = "x".repeat(if number % 501 < 6 { 400_000 } else { 1 });
        let mut transaction = put_if(&[(&key(number ^ 1), 0)], &key(number), &value);
        let width = if number % 97 == 0 { MAX_OPERATIONS } else { 1 };
        transaction.conditions.resize(width, ("absent".into(), 0));
        ledger.commit(transaction)
    }));
    let outcomes: Vec<_> = outcomes.await.into_iter().map(Result::unwrap).collect();
    assert!(outcomes.chunks(2).all(|pair| pair[0].is_some() != pair[1].is_some()));
    let winners =
        outcomes.iter().enumerate().filter_map(|(number, at)| Some((key(number), (*at)?)));
    let (entries, _) = ledger.range("crowd/").await.unwrap();
    assert!(entries.into_iter().map(|entry| (entry.key, entry.revision)).eq(winners));
}

/// Alone, and in a crowd whose reads and writes share requests.
async fn the_revision_has_every_acknowledged_write(ledger: &dyn Ledger) {
    let write_and_read = async |number: usize| {
        for _ in 0..5 {
            let written = commit(ledger, put(&format!("revision/{number}"), "x")).await;
            assert!(ledger.revision().await.unwrap() >= written);
        }
    };
    write_and_read(0).await;
    join_all((0..100).map(write_and_read)).await;
    let revision = ledger.revision().await.unwrap();
    assert!(commit(ledger, put("revision/0", "y")).await > revision);
}

/// The range takes several pages, while its first and last keys change together.
async fn a_long_range_is_of_one_instant(ledger: &dyn Ledger) {
    const KEYS: usize = 100 * MAX_OPERATIONS;
    let set = |index, round: usize| (format!("long/{index:05}"), Some(round.to_string().into()));
    for first in (0..KEYS).step_by(MAX_OPERATIONS) {
        commit(ledger, writes((first..first + MAX_OPERATIONS).map(|index| set(index, 0)))).await;
    }
    let writer = async {
        for round in 1..200 {
            commit(ledger, writes([set(0, round), set(KEYS - 1, round)])).await;
            tokio::task::yield_now().await;
        }
    };
    let reader = async {
        for _ in 0..5 {
            let (entries, revision) = ledger.range("long/").await.unwrap();
            assert_eq!(entries.len(), KEYS);
            assert!(entries.is_sorted_by(|a, b| a.key < b.key));
            assert_eq!(entries[0].value, entries[KEYS - 1].value);
            assert!(entries[0].revision <= revision);
            tokio::task::yield_now().await;
        }
    };
    tokio::join!(writer, reader);
}
