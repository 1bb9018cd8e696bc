use std::fs;

use stillpoint_ledger::*;

use crate::suite::{self, commit, put};

#[tokio::test]
async fn conforms_and_keeps_everything_through_a_restart() {
    let dir = tempfile::tempdir().unwrap();
    let source = Embedded::at(dir.path().join("new/ledger.redb"));
    let old = source.open().await.unwrap();
    suite::run(old.clone()).await;
    let before = old.range("").await.unwrap();
    let watch = old.watch(before.1);

    let new = source.open().await.unwrap();
    assert!(new.range("").await.unwrap() == before);
    suite::the_old_incarnation_is_shut_out(&*old, watch, &*new).await;
    suite::a_compacted_watch_ends(&*new, before.1 - 1).await;
}

#[tokio::test]
async fn a_second_controller_is_kept_out() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("ledger.redb");
    let (first, second) = (Embedded::at(&path), Embedded::at(&path));
    let ledger = first.open().await.unwrap();
    let error = second.open().await.err().unwrap();
    assert!(error.to_string().contains("another controller"), "{error}");
    commit(&*ledger, put("key", "1")).await;
    drop(first);
    assert_eq!(second.open().await.unwrap().range("").await.unwrap().0.len(), 1);
}

#[tokio::test]
async fn a_foreign_damaged_or_newer_file_is_refused_and_left_alone() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("ledger.redb");
    let refusal = async || match Embedded::at(&path).open().await.err().unwrap() {
        LedgerError::Invalid(why) => why,
        other => panic!("{other}"),
    };
    let source = Embedded::at(&path);
    commit(&*source.open().await.unwrap(), put("key", "a placement")).await;
    drop(source);
    let sound = fs::read(&path).unwrap();

    let mut flipped = sound.clone();
    flipped[sound.windows(11).position(|bytes| bytes == b"a placement").unwrap()] ^= 1;
    for bytes in [b"not a ledger".repeat(1000), sound[..sound.len() / 2].to_vec(), flipped] {
        fs::write(&path, &bytes).unwrap();
        assert!(refusal().await.contains("is damaged or is not a ledger"));
        assert_eq!(fs::metadata(&path).unwrap().len(), bytes.len() as u64);
    }

    fs::write(&path, sound).unwrap();
    let database = redb::Database::open(&path).unwrap();
    let transaction = database.begin_write().unwrap();
    let counters = redb::TableDefinition::<&str, u64>::new("counters");
    transaction.open_table(counters).unwrap().insert("format", 2).unwrap();
    transaction.commit().unwrap();
    drop(database);
    assert!(refusal().await.contains("of format 2, and this Stillpoint reads format 1"));
}
