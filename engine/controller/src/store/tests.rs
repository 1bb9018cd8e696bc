//! The store on a ledger in memory.

use std::sync::Arc;
use std::time::Duration;

use stillpoint_store::{LedgerSource, Memory, Transaction};
use tokio::time::sleep;

use super::Store;
use crate::key::Key;

/// The clock is paused, so this returns only when nothing else is left to do.
async fn settle() {
    sleep(Duration::from_secs(10)).await;
}

async fn follow(ledger: &Arc<Memory>) -> Arc<Store> {
    let (store, ledger) = (Arc::<Store>::default(), ledger.clone());
    let follower = store.clone();
    tokio::spawn(async move { follower.follow(ledger, |_, _| {}).await });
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
