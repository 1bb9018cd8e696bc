//! Decides whether the store behind a new connection still has every write of its incarnation.
//!
//! Nothing in the store can say: a backup holds the incarnation too, and a restored cluster can have
//! the same cluster id. But no restore leaves a connection standing. So trust passes from connection
//! to connection. A new one writes `knock`, and any controller that has a trusted one answers by
//! writing `answer` through that. An answer after the knock shows that both lead to the same living
//! store. If none comes, the writes may be gone, and the knocker begins a new incarnation, for which
//! its connection can be trusted from the start.

use std::time::Duration;

use stillpoint_handoff::Incarnation;
use stillpoint_ledger::{Result, Revision};
use tokio::time::sleep;

use crate::connection::Connection;
use crate::layout::{Layout, read_incarnation, write_incarnation};
use crate::proto::{Compare, KeyValue, Operation, Txn};
use crate::session::failure;

const LISTEN_EVERY: Duration = Duration::from_millis(50);

/// About 3 s. Counted in reads, so that time for which this process was frozen does not count.
const LISTENS: usize = 60;

/// The ledger's own keys, at one instant.
pub(crate) struct Door {
    pub incarnation: Option<Incarnation>,
    knocked_at: Revision,
    answered_at: Revision,
}

impl Door {
    pub async fn read(connection: &Connection, layout: &Layout) -> Result<Self> {
        let keys = [&layout.incarnation, &layout.knock, &layout.answer];
        let reads = Txn::of(keys.map(|key| Operation::get(key.clone())).into());
        let mut found = connection.call(reads).await.map_err(failure)?.found();
        let [incarnation, knock, answer] = keys.map(|_| found.next().flatten());
        let written_at = |stored: Option<KeyValue>| stored.map_or(0, |stored| stored.mod_revision);
        Ok(Self {
            incarnation: incarnation.map(|stored| read_incarnation(&stored.value)).transpose()?,
            knocked_at: written_at(knock),
            answered_at: written_at(answer),
        })
    }

    pub fn is_knocked_on(&self) -> bool {
        self.knocked_at > self.answered_at
    }

    /// Begins a new incarnation, which also answers every knock. Returns false if another answer has
    /// come since this was read.
    pub async fn reincarnate(&self, connection: &Connection, layout: &Layout) -> Result<bool> {
        let incarnation = write_incarnation(Incarnation(rand::random()));
        let transaction = Txn {
            compare: vec![Compare::written_at(layout.answer.clone(), self.answered_at)],
            success: vec![
                Operation::put(layout.incarnation.clone(), incarnation),
                Operation::put(layout.answer.clone(), Vec::new()),
            ],
            failure: Vec::new(),
        };
        Ok(connection.call(transaction).await.map_err(failure)?.succeeded)
    }
}

async fn touch(connection: &Connection, key: &[u8]) -> Result<Revision> {
    let write = Txn::of(vec![Operation::put(key.to_vec(), Vec::new())]);
    Ok(connection.call(write).await.map_err(failure)?.header.revision)
}

/// Returns once `connection` can be trusted. While this controller `can_answer` through another
/// one, it keeps waiting rather than begin an incarnation.
pub(crate) async fn earn(
    connection: &Connection,
    layout: &Layout,
    can_answer: impl Fn() -> bool,
) -> Result<()> {
    // A ledger of another format is not written to.
    Door::read(connection, layout).await?;
    let knocked_at = touch(connection, &layout.knock).await?;
    let mut unanswered = 0;
    loop {
        let door = Door::read(connection, layout).await?;
        if door.answered_at > knocked_at {
            return Ok(());
        }
        unanswered = if can_answer() { 0 } else { unanswered + 1 };
        let is_deserted = door.incarnation.is_none() || unanswered > LISTENS;
        if is_deserted && door.reincarnate(connection, layout).await? {
            if door.incarnation.is_some() {
                tracing::warn!("no controller stayed connected to etcd: began a new incarnation");
            }
            return Ok(());
        }
        sleep(LISTEN_EVERY).await;
    }
}

/// Answers a waiting knock. `connection` must be trusted.
pub(crate) async fn answer(connection: &Connection, layout: &Layout) -> Result<()> {
    let door = Door::read(connection, layout).await?;
    if door.is_knocked_on() {
        touch(connection, &layout.answer).await?;
    }
    Ok(())
}
