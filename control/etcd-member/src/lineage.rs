//! Tells whether a store has grown from a given point, however long ago that was.
//!
//! Revisions and terms repeat after a restore, and hashes reach back only to the last compaction.
//! But members that are restored cast doubt, and each doubt leaves a random mark for good.

use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result};
use stillpoint_etcd::connection::Connection;
use stillpoint_etcd::layout::{BIRTH, marks, read_mark};
use stillpoint_etcd::proto::{Header, Operation, Range, Txn};
use stillpoint_etcd::watch::FIRST_REVISION;
use tokio::time::timeout;

const READ_TIME: Duration = Duration::from_secs(2);
const FIRST_LEADERS_TERM: u64 = 2;

/// A place in the history of one store.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Point {
    pub revision: u64,
    /// A digest of the marks up to there.
    pub marks: u64,
}

pub(crate) struct Lineage {
    pub header: Header,
    /// Empty if an earlier release founded the store.
    pub birth: Vec<u8>,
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
        let stored = reply.responses.iter().flat_map(|response| &response.range.kvs);
        let birth = stored.clone().find(|it| it.key == BIRTH).map(|it| it.value.clone());
        let marks = stored.filter_map(|it| Some((it.mod_revision, read_mark(&it.key)?))).collect();
        Ok(Self { header: reply.header, birth: birth.unwrap_or_default(), marks })
    }

    pub fn tip(&self) -> Point {
        self.at(self.header.revision)
    }

    /// Whether it has been written to, and is past its first election.
    pub fn has_outlived_a_leader(&self) -> bool {
        let unused = FIRST_REVISION + u64::from(!self.birth.is_empty());
        self.header.revision > unused && self.header.raft_term > FIRST_LEADERS_TERM
    }

    /// `point` must have been taken before this was read.
    pub fn has_passed(&self, point: Point) -> bool {
        point.revision <= self.header.revision && self.at(point.revision) == point
    }

    pub fn past(&self) -> Past {
        Past { tip: self.tip(), marks: self.marks.clone() }
    }

    fn at(&self, revision: u64) -> Point {
        point_at(revision, &self.marks)
    }
}

fn point_at(revision: u64, marks: &[(u64, u64)]) -> Point {
    let earlier = marks.iter().filter(|(written_at, _)| *written_at <= revision);
    Point { revision, marks: earlier.fold(0, |digest, (_, mark)| digest ^ mark) }
}

/// What is known of a store without asking etcd. It is written as numbers between commas.
#[derive(Clone, Default)]
pub(crate) struct Past {
    pub tip: Point,
    /// They do not add up to the tip if an earlier release has noted that.
    pub marks: Vec<(u64, u64)>,
}

impl Past {
    pub fn parse(text: &str) -> Option<Self> {
        let numbers: Vec<_> = text.split(',').map(|it| it.parse().ok()).collect::<Option<_>>()?;
        let ([[revision, digest], marks @ ..], []) = numbers.as_chunks() else { return None };
        let tip = Point { revision: *revision, marks: *digest };
        Some(Self { tip, marks: marks.iter().map(|pair| (*pair).into()).collect() })
    }

    /// Whether the two are of different branches. One that is only behind the other is not.
    pub fn has_parted_from(&self, other: &Self) -> bool {
        self.has_bypassed(other.tip) || other.has_bypassed(self.tip)
    }

    fn has_bypassed(&self, point: Point) -> bool {
        let has_passed = |point: Point| point_at(point.revision, &self.marks) == point;
        point.revision <= self.tip.revision && has_passed(self.tip) && !has_passed(point)
    }
}

impl fmt::Display for Past {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{},{}", self.tip.revision, self.tip.marks)?;
        self.marks.iter().try_for_each(|(revision, mark)| write!(out, ",{revision},{mark}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn store(revision: u64, marks: &[(u64, u64)]) -> Lineage {
        let header = Header { revision, ..Header::default() };
        Lineage { header, birth: Vec::new(), marks: marks.into() }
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
    fn a_store_that_is_behind_or_ahead_is_of_the_same_branch() {
        let past = |store: Lineage| Past::parse(&store.past().to_string()).unwrap();
        let own = past(store(20, &[(5, 0xa)]));
        for same in [store(4, &[]), store(19, &[(5, 0xa)]), store(90, &[(5, 0xa), (21, 1)])] {
            assert!(!own.has_parted_from(&past(same)));
        }
        for other in [store(20, &[(5, 0xb)]), store(9, &[(5, 0xb)]), store(90, &[])] {
            assert!(own.has_parted_from(&past(other)));
        }
    }

    #[test]
    fn the_note_of_an_earlier_release_is_judged_only_by_a_store_that_has_got_as_far() {
        let noted = Past { tip: store(20, &[(5, 0xa)]).tip(), marks: Vec::new() };
        assert!(!noted.has_parted_from(&store(9, &[(5, 0xa)]).past()));
        assert!(noted.has_parted_from(&store(30, &[(5, 0xb)]).past()));
    }
}
