use stillpoint_ledger::*;

use crate::suite::{self, commit, put, read};

#[tokio::test]
async fn conforms() {
    suite::run(Memory::new().open().await.unwrap()).await;
}

#[tokio::test]
async fn a_restored_disk_is_a_new_incarnation() {
    let source = Memory::new();
    let old = source.open().await.unwrap();
    assert_eq!(old.incarnation(), source.open().await.unwrap().incarnation());
    commit(&*old, put("key", "kept")).await;
    let backup = source.backup();
    let watch = old.watch(commit(&*old, put("key", "forgotten")).await);

    source.restore(backup);
    let new = source.open().await.unwrap();
    suite::the_old_incarnation_is_shut_out(&*old, watch, &*new).await;
    source.restart();
    assert_eq!(read(&*source.open().await.unwrap(), "key").await.unwrap().value, "kept");
    source.restore(Backup::default());
    assert_eq!(source.open().await.unwrap().range("").await.unwrap(), (vec![], 0));
}

#[tokio::test]
async fn a_watcher_that_falls_too_far_behind_is_told() {
    let source = Memory::new();
    let ledger = source.open().await.unwrap();
    for _ in 0..40 {
        commit(&*ledger, put("key", &"x".repeat(1_000_000))).await;
    }
    suite::a_compacted_watch_ends(&*ledger, 0).await;
    source.compact();
    suite::a_compacted_watch_ends(&*ledger, 40).await;
}
