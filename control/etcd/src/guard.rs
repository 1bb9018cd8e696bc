//! Keeps every request to one incarnation.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use stillpoint_handoff::Incarnation;
use stillpoint_ledger::{LedgerError, Result, Revision};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::connection::Connection;
use crate::layout::{EXCLUSIVE, Sign};
use crate::proto::{Compare, Operation, Range, RangeReply, Txn, TxnReply};
use crate::session::{Seat, Session, failure, unavailable};
use crate::trust::Door;

pub(crate) struct Guard {
    pub session: Arc<Session>,
    pub incarnation: Incarnation,
    /// What the sign was last seen to say.
    pub version: AtomicU64,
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
        Sign::read(value).is_ok_and(|sign| sign.incarnation == self.incarnation)
    }

    fn sign(&self) -> Sign {
        let version = self.version.load(Ordering::Acquire);
        Sign { incarnation: self.incarnation, version }
    }

    pub async fn shut_out_older(&self) -> Result<()> {
        let (seat, layout) = (self.session.choose().await?, &self.session.layout);
        let sign = Sign { version: EXCLUSIVE, ..self.sign() };
        let change = async {
            loop {
                let door = Door::read(&seat.connection, layout).await?;
                if door.incarnation != Some(self.incarnation) {
                    return Err(LedgerError::Reincarnated);
                }
                if door.version == EXCLUSIVE || door.put_up(sign, &seat.connection, layout).await? {
                    return Ok(());
                }
            }
        };
        self.session.while_seated(&seat, change).await
    }

    /// Runs `transaction` if the sign names this incarnation, in any version.
    async fn call(&self, member: &Connection, mut transaction: Txn) -> Result<TxnReply> {
        let key = &self.session.layout.incarnation;
        transaction.failure = vec![Operation::get(key.clone())];
        loop {
            let sign = self.sign();
            let spare = (sign.version < EXCLUSIVE).then(|| transaction.clone());
            transaction.compare.push(Compare::holds(key.clone(), sign.write()));
            let reply = member.call(transaction).await.map_err(failure)?;
            if reply.succeeded {
                return Ok(reply);
            }
            let found = reply.responses.first().and_then(|response| response.range.kvs.first());
            let found = found.and_then(|stored| Sign::read(&stored.value).ok());
            let found = found
                .filter(|it| it.incarnation == self.incarnation)
                .ok_or(LedgerError::Reincarnated)?;
            if found.version == sign.version {
                return Ok(reply);
            }
            self.version.store(found.version, Ordering::Release);
            let spare = spare.filter(|_| found.version > sign.version);
            transaction = spare.ok_or_else(|| unavailable("etcd has lost writes"))?;
        }
    }

    /// `transaction` takes effect at most once, and only in this incarnation.
    pub async fn send(&self, seat: &Seat, transaction: Txn) -> Result<TxnReply> {
        let (newest, sent) = (self.newest.load(Ordering::Acquire), Instant::now());
        let reply = self.session.while_seated(seat, self.call(&seat.connection, transaction)).await;
        self.session.leadership.note_request(sent.elapsed());
        let reply = reply?;
        if reply.header.revision < newest {
            return Err(self.end_incarnation(seat).await);
        }
        self.newest.fetch_max(reply.header.revision, Ordering::AcqRel);
        self.term.fetch_max(reply.header.raft_term, Ordering::AcqRel);
        Ok(reply)
    }

    /// Reads as of a fixed revision, which needs no trusted member. None in another incarnation.
    pub async fn read_from(&self, member: &Connection, range: Range) -> Result<Option<RangeReply>> {
        match self.call(member, Txn::of(vec![Operation::range(range)])).await {
            Err(LedgerError::Reincarnated) => Ok(None),
            reply => Ok(reply?.responses.pop().map(|it| it.range)),
        }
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
