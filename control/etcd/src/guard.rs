//! Keeps every request to one incarnation.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use stillpoint_handoff::Incarnation;
use stillpoint_ledger::{LedgerError, Result, Revision};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::connection::Connection;
use crate::layout::write_incarnation;
use crate::proto::{Compare, Operation, Range, RangeReply, Txn, TxnReply};
use crate::session::{Seat, Session, failure, unavailable};
use crate::trust::Door;

pub(crate) struct Guard {
    pub session: Arc<Session>,
    pub incarnation: Incarnation,
    /// The highest revision of any reply or change.
    pub newest: AtomicU64,
    /// The highest Raft term of any reply. Only a new leader can lack a write that was acknowledged.
    pub term: AtomicU64,
    /// Keeps the session connected.
    pub _background: Arc<AbortOnDropHandle<()>>,
}

impl Guard {
    /// Whether this value of the incarnation's key is ours.
    pub fn is_named_by(&self, value: &[u8]) -> bool {
        value == write_incarnation(self.incarnation)
    }

    /// Sends `transaction` once, to take effect only in this incarnation.
    pub async fn send(&self, seat: &Seat, mut transaction: Txn) -> Result<TxnReply> {
        let key = &self.session.layout.incarnation;
        transaction.compare.push(Compare::holds(key.clone(), write_incarnation(self.incarnation)));
        transaction.failure = vec![Operation::get(key.clone())];
        let newest = self.newest.load(Ordering::Acquire);
        let call = async { seat.connection.call(transaction).await.map_err(failure) };
        let sent = Instant::now();
        let reply = self.session.while_seated(seat, call).await;
        self.session.leadership.note_request(sent.elapsed());
        let reply = reply?;
        let found = reply.responses.first().and_then(|response| response.range.kvs.first());
        if !reply.succeeded && !found.is_some_and(|stored| self.is_named_by(&stored.value)) {
            return Err(LedgerError::Reincarnated);
        }
        if reply.header.revision < newest {
            return Err(self.end_incarnation(seat).await);
        }
        self.newest.fetch_max(reply.header.revision, Ordering::AcqRel);
        self.term.fetch_max(reply.header.raft_term, Ordering::AcqRel);
        Ok(reply)
    }

    /// Reads as of a fixed revision, which needs no trusted member. None in another incarnation.
    pub async fn read_from(&self, member: &Connection, range: Range) -> Result<Option<RangeReply>> {
        let key = self.session.layout.incarnation.clone();
        let compare = vec![Compare::holds(key, write_incarnation(self.incarnation))];
        let read = Txn { compare, ..Txn::of(vec![Operation::range(range)]) };
        Ok(member.call(read).await.map_err(failure)?.responses.pop().map(|it| it.range))
    }

    /// etcd has gone back in time under a living connection. That takes a member which voted with an
    /// old disk.
    async fn end_incarnation(&self, seat: &Seat) -> LedgerError {
        tracing::error!("etcd has lost writes: beginning a new incarnation");
        let layout = &self.session.layout;
        // Every later reply leads here again, in case the write below fails.
        self.newest.store(Revision::MAX, Ordering::Release);
        if let Ok(door) = Door::read(&seat.connection, layout).await
            && door.incarnation == Some(self.incarnation)
        {
            let _ = door.reincarnate(&seat.connection, layout).await;
        }
        unavailable("etcd has lost writes")
    }
}
