//! The embedded ledger on a disk that fills up. The limit on file size that stands in for the disk
//! binds the whole process, so this test has one to itself.

use bytes::Bytes;
use futures_util::{FutureExt, StreamExt};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use stillpoint_ledger::*;
use tokio::signal::unix::{SignalKind, signal};

fn put(index: usize) -> Transaction {
    let value = Bytes::from(vec![index as u8; 100_000]);
    Transaction { conditions: vec![], writes: vec![(format!("{index:04}"), Some(value))] }
}

#[tokio::test]
async fn a_full_disk_refuses_writes_until_there_is_room() {
    // Unhandled, the signal would end the process instead of failing the write.
    let _handler = signal(SignalKind::from_raw(rustix::process::Signal::XFSZ.as_raw())).unwrap();
    let dir = tempfile::tempdir().unwrap();
    let source = Embedded::at(dir.path().join("ledger.redb"));
    let ledger = source.open().await.unwrap();
    let roomy = getrlimit(Resource::Fsize);
    setrlimit(Resource::Fsize, Rlimit { current: Some(4 << 20), ..roomy }).unwrap();

    let mut written = 0;
    while ledger.commit(put(written)).await.is_ok() {
        written += 1;
        assert!(written < 100, "the disk never filled");
    }
    setrlimit(Resource::Fsize, Rlimit { current: Some(0), ..roomy }).unwrap();
    let refused = ledger.commit(put(written + 1)).await;
    let (entries, revision) = ledger.range("").await.unwrap();
    let mut watch = ledger.watch(revision);
    let seen_early = watch.next().now_or_never();
    setrlimit(Resource::Fsize, roomy).unwrap();
    assert!(matches!(refused, Err(LedgerError::Unavailable(why)) if why.contains("cannot write")));
    assert!(written > 0 && entries.len() == written && seen_early.is_none());

    ledger.commit(put(999)).await.unwrap().unwrap();
    assert_eq!(watch.next().await.unwrap().unwrap().writes[0].0, "0999");
    let shown = ledger.range("").await.unwrap();
    assert_eq!(shown.0.len(), written + 1);
    assert!(source.open().await.unwrap().range("").await.unwrap() == shown);
}
