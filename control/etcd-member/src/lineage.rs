//! Tells whether a store has grown from a given point, however long ago that was.
//!
//! Revisions and terms repeat after a restore, and hashes reach back only to the last compaction.
//! But members that are restored cast doubt, and each doubt leaves a random mark for good.

use std::time::Duration;

use anyhow::{Context, Result};
use stillpoint_etcd::connection::Connection;
use stillpoint_etcd::layout::{marks, read_mark};
use stillpoint_etcd::proto::{Header, Operation, Range, Txn};
use stillpoint_etcd::watch::FIRST_REVISION;
use tokio::time::timeout;

const READ_TIME: Duration = Duration::from_secs(2);
const FIRST_LEADERS_TERM: u64 = 2;

/// A place in the history of one store.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Point {
    pub revision: u64,
    /// A digest of the marks up to there.
    pub marks: u64,
}

pub(crate) struct Lineage {
    pub header: Header,
    /// Each with its revision.
    marks: Vec<(u64, u64)>,
}

impl Lineage {
    /// A linearizable read.
    pub async fn read(member: &Connection) -> Result<Self> {
        Self::read_from(member, marks()).await
    }

    /// What the member has applied, which it can say without a majority.
    pub async fn read_applied(member: &Connection) -> Result<Self> {
        Self::read_from(member, Range { serializable: true, ..marks() }).await
    }

    async fn read_from(member: &Connection, marks: Range) -> Result<Self> {
        let read = member.call(Txn::of(vec![Operation::range(marks)]));
        let reply = timeout(READ_TIME, read).await.context("a member does not answer")??;
        let stored = reply.responses.into_iter().flat_map(|response| response.range.kvs);
        let marks = stored.filter_map(|it| Some((it.mod_revision, read_mark(&it.key)?))).collect();
        Ok(Self { header: reply.header, marks })
    }

    pub fn tip(&self) -> Point {
        self.at(self.header.revision)
    }

    /// Whether it has been written to, and is past its first election.
    pub fn has_outlived_a_leader(&self) -> bool {
        self.header.revision > FIRST_REVISION && self.header.raft_term > FIRST_LEADERS_TERM
    }

    /// `point` must have been taken before this was read.
    pub fn has_passed(&self, point: Point) -> bool {
        point.revision <= self.header.revision && self.at(point.revision) == point
    }

    /// Whether it has got as far by another way. A store that is only behind has not.
    pub fn has_bypassed(&self, point: Point) -> bool {
        point.revision <= self.header.revision && !self.has_passed(point)
    }

    fn at(&self, revision: u64) -> Point {
        let earlier = self.marks.iter().filter(|(written_at, _)| *written_at <= revision);
        Point { revision, marks: earlier.fold(0, |digest, (_, mark)| digest ^ mark) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn store(revision: u64, marks: &[(u64, u64)]) -> Lineage {
        Lineage { header: Header { revision, ..Header::default() }, marks: marks.into() }
    }

    #[test]
    fn a_store_has_passed_only_the_points_of_its_own_past() {
        let point = store(20, &[(5, 0xa)]).tip();
        assert!(store(20, &[(5, 0xa)]).has_passed(point));
        assert!(store(90, &[(5, 0xa), (21, 0xb)]).has_passed(point));
        for restored in [
            store(19, &[(5, 0xa)]),
            store(20, &[(5, 0xa), (20, 0xb)]),
            store(90, &[(5, 0xa), (12, 0xb), (50, 0xc)]),
            store(90, &[(5, 0xb)]),
            store(90, &[]),
        ] {
            assert!(!restored.has_passed(point));
        }
    }

    #[test]
    fn a_store_that_is_behind_or_ahead_has_not_bypassed_a_point() {
        let point = store(20, &[(5, 0xa)]).tip();
        for same_branch in [store(4, &[]), store(19, &[(5, 0xa)]), store(90, &[(5, 0xa), (21, 1)])]
        {
            assert!(!same_branch.has_bypassed(point));
        }
        assert!(store(20, &[(5, 0xb)]).has_bypassed(point));
    }
}
