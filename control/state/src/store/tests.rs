//! The store on a ledger in memory.

use std::sync::Arc;
use std::time::Duration;

use stillpoint_ledger::{LedgerSource, Memory, Transaction};
use tokio::time::{Instant, sleep};

use super::{Store, edit};
use crate::hosts::intent::Intent;
use crate::key::Key;
use crate::records::DrainId;
use crate::rollouts::record::{Stage, Turn};
use crate::view::View;

/// The clock is paused, so this returns only when nothing else is left to do.
async fn settle() {
    sleep(Duration::from_secs(10)).await;
}

async fn follow(ledger: &Arc<Memory>) -> Arc<Store> {
    let (store, ledger) = (Arc::<Store>::default(), ledger.clone());
    let follower = store.clone();
    tokio::spawn(async move { follower.follow(ledger, |_| Ok(()), |_, _| {}).await });
    settle().await;
    store
}

async fn write(ledger: &Memory, key: &str, value: Option<&'static str>) {
    let writes = vec![(key.to_owned(), value.map(Into::into))];
    let transaction = Transaction { conditions: Vec::new(), writes };
    ledger.open().await.unwrap().commit(transaction).await.unwrap();
    settle().await;
}

#[tokio::test(start_paused = true)]
async fn nothing_is_served_from_a_ledger_with_a_malformed_record() {
    for key in ["tokens", "mark/a"] {
        let ledger = Arc::new(Memory::new());
        let running = follow(&ledger).await;
        write(&ledger, key, Some("{")).await;
        let restarted = follow(&ledger).await;
        for store in [&running, &restarted] {
            let refusal = store.check_loaded().expect_err("it serves without the record");
            assert!(refusal.detail.contains(key), "{refusal}");
            assert!(store.sync().await.is_err());
        }
        write(&ledger, key, None).await;
        assert!(running.check_loaded().is_ok() && restarted.check_loaded().is_ok());
    }
}

#[tokio::test(start_paused = true)]
async fn a_record_that_could_not_be_read_back_is_never_written() {
    let store = follow(&Arc::new(Memory::new())).await;
    let written = store.transact(|edit| {
        edit.put(Key::Tokens, &f64::NAN);
        Ok(())
    });
    assert!(written.await.is_err(), "it was written");
    settle().await;
    store.check_loaded().unwrap();
}

#[tokio::test(start_paused = true)]
async fn reading_the_ledger_again_gives_only_a_new_patch_a_new_start() {
    let (store, ledger) = (Store::default(), Memory::new().open().await.unwrap());
    let read_with = |rollout| {
        let turn = Turn { stage: Stage::Patching, ..Turn::new(DrainId(rollout), 0) };
        let intent =
            serde_json::to_vec(&Intent { turns: vec![turn], ..Intent::default() }).unwrap();
        let mut view = View::new(ledger.incarnation());
        view.load(&Key::Intent("a".into()), &intent, 1, Instant::now()).unwrap();
        store.replace(ledger.clone(), view, |_, _| {});
        store.view().hosts["a"].handed_out.unwrap().seen
    };
    let began = read_with(1);
    settle().await;
    assert_eq!(read_with(1), began);
    assert_eq!(read_with(2), Instant::now());
}

#[tokio::test(start_paused = true)]
async fn a_revocation_is_remembered_while_the_ledger_lacks_it() {
    let ledger = Arc::new(Memory::new());
    let store = follow(&ledger).await;
    write(&ledger, "tokens", Some(r#"{"issued": {}, "revoked": ["first"]}"#)).await;
    write(&ledger, "tokens", Some(r#"{"issued": {}, "revoked": ["second"]}"#)).await;
    assert_eq!(
        ["first", "second", "third"].map(|id| store.revoked().contains(id)),
        [true, true, false]
    );
}

#[test]
fn a_record_has_a_checksum_and_is_still_plain_json() {
    let value = edit::encode("key", &[1]);
    assert_eq!(serde_json::from_slice::<[u8; 1]>(&value).unwrap(), [1]);
    assert!(!stillpoint_ledger::is_intact("key", &[b"[2]", &value[3..]].concat()));
}
