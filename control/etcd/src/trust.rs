//! Decides whether the store behind a new connection still has every write of its incarnation.
//!
//! Nothing in the store can say: a backup holds the incarnation too, and a restored cluster can have
//! the same cluster id. But no restore leaves a connection standing. So trust passes from connection
//! to connection. A new one writes `knock`, and any controller that has a trusted one answers by
//! writing `answer` through that. An answer after the knock shows that both lead to the same living
//! store. If none comes, the writes may be gone, and the knocker begins a new incarnation, for which
//! its connection can be trusted from the start.
//!
//! A member that votes with an old disk can lose writes under a connection that stands. Whoever
//! knows that this may have happened casts doubt, and the next controller to look begins an incarnation.

use std::time::Duration;

use stillpoint_handoff::Incarnation;
use stillpoint_ledger::{Result, Revision};
use tokio::time::sleep;
use tonic::Code;

use crate::connection::Connection;
use crate::layout::{BIRTH, DOUBT, Layout, Sign, new_mark};
use crate::proto::{Compare, KeyValue, Operation, Txn, TxnReply};
use crate::session::failure;

const LISTEN_EVERY: Duration = Duration::from_millis(50);

/// About 3 s. Counted in reads, so that time for which this process was frozen does not count.
const LISTENS: usize = 60;

/// The ledger's own keys, at one instant.
pub(crate) struct Door {
    /// None if there has never been one, or if it is in doubt.
    pub incarnation: Option<Incarnation>,
    /// The sign's, which outlasts the incarnation.
    pub version: u64,
    knocked_at: Revision,
    answered_at: Revision,
    doubted_at: Revision,
}

impl Door {
    pub async fn read(connection: &Connection, layout: &Layout) -> Result<Self> {
        let keys = [&layout.incarnation[..], &layout.knock, &layout.answer, DOUBT];
        let reads = Txn::of(keys.map(|key| Operation::get(key.into())).into());
        let mut found = connection.call(reads).await.map_err(failure)?.found();
        let [incarnation, knock, answer, doubt] = keys.map(|_| found.next().flatten());
        let written_at = |stored: Option<KeyValue>| stored.map_or(0, |stored| stored.mod_revision);
        let sign = incarnation.as_ref().map(|stored| Sign::read(&stored.value)).transpose()?;
        let doubted_at = written_at(doubt);
        Ok(Self {
            incarnation: sign
                .map(|it| it.incarnation)
                .filter(|_| written_at(incarnation) > doubted_at),
            version: sign.map_or(stillpoint_ledger::FORMAT, |it| it.version),
            doubted_at,
            knocked_at: written_at(knock),
            answered_at: written_at(answer),
        })
    }

    fn is_knocked_on(&self) -> bool {
        self.knocked_at > self.answered_at
    }

    /// Begins a new incarnation, which also answers every knock. Returns false if another answer has
    /// come since this was read.
    pub async fn reincarnate(&self, connection: &Connection, layout: &Layout) -> Result<bool> {
        let incarnation = Incarnation(rand::random());
        self.put_up(Sign { incarnation, version: self.version }, connection, layout).await
    }

    /// Returns false if an answer or a doubt has come since this was read. A later sign would hide
    /// that doubt.
    pub async fn put_up(
        &self,
        sign: Sign,
        connection: &Connection,
        layout: &Layout,
    ) -> Result<bool> {
        let mut compare = vec![Compare::written_at(layout.answer.clone(), self.answered_at)];
        if self.incarnation == Some(sign.incarnation) {
            compare.push(Compare::written_at(DOUBT.into(), self.doubted_at));
        }
        let transaction = Txn {
            compare,
            success: vec![
                Operation::put(layout.incarnation.clone(), sign.write()),
                Operation::put(layout.answer.clone(), Vec::new()),
            ],
            failure: Vec::new(),
        };
        Ok(write(connection, transaction).await?.succeeded)
    }
}

async fn touch(connection: &Connection, key: &[u8]) -> Result<Revision> {
    let put = Txn::of(vec![Operation::put(key.to_vec(), Vec::new())]);
    Ok(write(connection, put).await?.header.revision)
}

/// Some versions of etcd let nested writes through a space alarm, and the ledger's are nested. While
/// those go on, so must knocks and doubts. Each of these may safely take effect twice.
async fn write(connection: &Connection, transaction: Txn) -> Result<TxnReply> {
    match connection.call(transaction.clone()).await {
        Err(status) if status.code() == Code::ResourceExhausted => {
            let nested = Txn::of(vec![Operation::nested(transaction)]);
            let reply = connection.call(nested).await.map_err(failure)?;
            let succeeded = reply.responses.first().is_some_and(|inner| inner.txn.succeeded);
            Ok(TxnReply { succeeded, ..reply })
        }
        outcome => outcome.map_err(failure),
    }
}

/// Why what controllers know may not be what the store holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Doubt {
    /// A member has voted with a disk that nobody could vouch for.
    Election,
    /// A member has served another store.
    Divergence,
}

/// Ends every incarnation. All who have the same doubt in one term end them only once.
pub async fn cast_doubt(connection: &Connection, doubt: Doubt, term: u64) -> Result<()> {
    let cause = format!("{doubt:?} in term {term}").into_bytes();
    let transaction = Txn {
        compare: vec![Compare::holds(DOUBT.into(), cause.clone())],
        success: Vec::new(),
        failure: vec![Operation::put(DOUBT.into(), cause), Operation::put(new_mark(), Vec::new())],
    };
    write(connection, transaction).await.map(drop)
}

/// For a member that has founded the store. The first to call counts.
pub async fn note_birth(connection: &Connection) -> Result<()> {
    let random = format!("{:x}", rand::random::<u64>()).into_bytes();
    let transaction = Txn {
        compare: vec![Compare::written_at(BIRTH.into(), 0)],
        ..Txn::of(vec![Operation::put(BIRTH.into(), random)])
    };
    write(connection, transaction).await.map(drop)
}

pub(crate) async fn knock(connection: &Connection, layout: &Layout) -> Result<Revision> {
    // A ledger of another format is not written to.
    Door::read(connection, layout).await?;
    touch(connection, &layout.knock).await
}

/// Returns once `connection` can be trusted. While this controller `can_answer` through another
/// one, it keeps waiting rather than begin an incarnation.
pub(crate) async fn earn(
    connection: &Connection,
    layout: &Layout,
    knocked_at: Revision,
    can_answer: impl Fn() -> bool,
) -> Result<()> {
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

/// Answers a waiting knock, or a doubt. `connection` must be trusted.
pub(crate) async fn answer(connection: &Connection, layout: &Layout) -> Result<()> {
    let door = Door::read(connection, layout).await?;
    if door.incarnation.is_none() {
        if door.reincarnate(connection, layout).await? {
            tracing::warn!("etcd may have lost writes: began a new incarnation");
        }
    } else if door.is_knocked_on() {
        touch(connection, &layout.answer).await?;
    }
    Ok(())
}
