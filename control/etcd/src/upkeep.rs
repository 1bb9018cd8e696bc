//! What every controller does for the store in the background.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use stillpoint_ledger::{Result, Revision};
use tokio::time::{sleep, timeout};
use tonic::Code;

use crate::connection::Connection;
use crate::layout::{DOUBT, Layout};
use crate::proto::{Compact, Txn, Watch, WatchFrom};
use crate::session::{Session, failure};
use crate::trust;

const LISTEN_AGAIN_AFTER: Duration = Duration::from_millis(100);
const NEWS_AT_ONCE: usize = 64;

/// A chore that takes longer is left for the next round.
const CHORE_TIME: Duration = Duration::from_secs(10);

async fn chore<T>(
    session: &Session,
    work: impl AsyncFnOnce(&Connection) -> Result<T>,
) -> Option<T> {
    let seat = session.choose().await.ok()?;
    timeout(CHORE_TIME, session.while_seated(&seat, work(&seat.connection))).await.ok()?.ok()
}

/// Vouches for new connections, this controller's and the others', and answers doubts.
pub(crate) async fn answer_knocks(session: &Session) {
    loop {
        chore(session, async |connection| listen(connection, &session.layout).await).await;
        sleep(LISTEN_AGAIN_AFTER).await;
    }
}

async fn listen(connection: &Connection, layout: &Layout) -> Result<()> {
    let watch = |key: &[u8]| Watch { create: WatchFrom { key: key.into(), ..Default::default() } };
    let knocks = connection.watch(watch(&layout.knock)).await.map_err(failure)?;
    let doubts = connection.watch(watch(DOUBT)).await.map_err(failure)?;
    // Each watch begins with a reply, so nothing that came before it is missed.
    let mut news = stream::select(knocks, doubts).ready_chunks(NEWS_AT_ONCE);
    while news.next().await.is_some() {
        trust::answer(connection, layout).await?;
    }
    Ok(())
}

/// etcd keeps every old value until it is told otherwise, and stops taking writes when it is full.
/// Each round drops what was already old in the round before.
pub(crate) async fn compact(session: &Session, history: Duration) {
    let mut compacted: Revision = 0;
    loop {
        let now = chore(session, async |connection| {
            Ok(connection.call(Txn::default()).await.map_err(failure)?.header.revision)
        });
        let now = now.await;
        sleep(history).await;
        if let Some(revision) = now.filter(|revision| *revision != compacted) {
            let request = Compact { revision, physical: false };
            match chore(session, async |connection| Ok(connection.call(request).await)).await {
                // Out of range means that another controller has gone further.
                Some(Err(status)) if status.code() != Code::OutOfRange => {
                    tracing::warn!("cannot drop etcd's old values: {}", failure(status));
                }
                Some(_) => compacted = revision,
                None => {}
            }
        }
    }
}
