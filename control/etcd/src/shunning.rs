//! Keeps a controller from using a member until its store is known to match a majority's.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, timeout};

use crate::compare::{self, Depth, Tally};
use crate::connection::Connection;

/// How long a connection waits for others to be compared with, before its health is checked again.
const COMPANY_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Verdict {
    Unknown,
    /// More than half of all members, this one included, gave the same hash.
    Matches,
    Outvoted,
}

#[derive(Clone)]
struct Entrant {
    connection: Arc<Connection>,
    verdict: Verdict,
}

/// Each new connection has all members compared, since it may be the old ones that are wrong.
pub(crate) struct Comparison {
    members: watch::Sender<Vec<Option<Entrant>>>,
    /// How many members a majority is counted among.
    voters: AtomicUsize,
    /// What a large store is compared by.
    keys: Vec<Vec<u8>>,
    /// When the last one began. Connections that come together share one.
    began: Mutex<Option<Instant>>,
}

impl Comparison {
    pub fn new(members: usize, keys: Vec<Vec<u8>>) -> Self {
        let (voters, began) = (members.into(), Mutex::default());
        Self { members: watch::Sender::new(vec![None; members]), voters, keys, began }
    }

    /// Returns its number.
    pub fn add_member(&self) -> usize {
        self.members.send_modify(|members| members.push(None));
        self.members.borrow().len() - 1
    }

    pub fn count_among(&self, voters: usize) {
        self.voters.store(voters, Ordering::Release);
    }

    /// Returns each member's verdict, with this one counted.
    pub async fn enter(&self, member: usize, connection: &Arc<Connection>) -> Vec<Verdict> {
        let entrant = Entrant { connection: connection.clone(), verdict: Verdict::Unknown };
        self.members.send_modify(|members| _ = members[member].get_or_insert(entrant));
        let voters = self.voters.load(Ordering::Acquire);
        let has_majority = |members: &Vec<Option<_>>| 2 * members.iter().flatten().count() > voters;
        let _ = timeout(COMPANY_TIME, self.members.subscribe().wait_for(has_majority)).await;
        let entered = Instant::now();
        let mut began = self.began.lock().await;
        if began.is_none_or(|began| began <= entered) {
            *began = Some(Instant::now());
            self.compare().await;
        }
        self.members.borrow().iter().map(verdict).collect()
    }

    pub fn leave(&self, member: usize) {
        self.members.send_modify(|members| members[member] = None);
    }

    pub fn verdict(&self, member: usize) -> Verdict {
        verdict(&self.members.borrow()[member])
    }

    /// The connections to the members from this number on whose stores match a majority's.
    pub fn matching_from(&self, first: usize) -> Vec<Arc<Connection>> {
        let members = self.members.borrow();
        let matching =
            members.iter().skip(first).flatten().filter(|it| it.verdict == Verdict::Matches);
        matching.map(|entrant| entrant.connection.clone()).collect()
    }

    /// Resolves when a later comparison breaks a tie in the member's favour.
    pub async fn cleared(&self, member: usize) {
        let is_cleared = |members: &Vec<_>| verdict(&members[member]) == Verdict::Matches;
        let _ = self.members.subscribe().wait_for(is_cleared).await;
    }

    async fn compare(&self) {
        let all = self.voters.load(Ordering::Acquire);
        let entrants: Vec<_> = self.members.borrow().iter().flatten().cloned().collect();
        let connections: Vec<_> = entrants.iter().map(|entrant| &*entrant.connection).collect();
        let tallies = compare::tally(&connections, Depth::Hashes(&self.keys)).await;
        let before: Vec<_> = entrants.iter().map(|entrant| entrant.verdict).collect();
        self.members.send_modify(|members| {
            for (compared, verdict) in entrants.iter().zip(judge(all, &before, &tallies)) {
                let is_same = |it: &&mut Entrant| Arc::ptr_eq(&it.connection, &compared.connection);
                if let Some(entrant) = members.iter_mut().flatten().find(is_same) {
                    entrant.verdict = verdict;
                }
            }
        });
    }
}

fn verdict(member: &Option<Entrant>) -> Verdict {
    member.as_ref().map_or(Verdict::Unknown, |entrant| entrant.verdict)
}

/// The verdicts after a comparison of some among `all` members. Silence is never in one's favour.
fn judge(all: usize, before: &[Verdict], tallies: &[Option<Tally>]) -> Vec<Verdict> {
    let matches = |tally: &Option<Tally>| tally.is_some_and(|it| 2 * (it.matching + 1) > all);
    let members = || before.iter().copied().zip(tallies);
    // A majority of nothing but newcomers may have been restored while the rest ran on.
    let is_new_majority = tallies.iter().any(matches)
        && !members().any(|(before, tally)| before == Verdict::Matches && matches(tally));
    let after = |(before, tally): (Verdict, &Option<Tally>)| match before {
        _ if matches(tally) => Verdict::Matches,
        _ if tally.is_some_and(Tally::is_outvoted) => Verdict::Outvoted,
        Verdict::Matches if is_new_majority => Verdict::Unknown,
        before => before,
    };
    members().map(after).collect()
}

#[cfg(test)]
mod tests {
    use super::Verdict::*;
    use super::*;

    const PAIRED: Option<Tally> = Some(Tally { against: 0, with: 1, matching: 1 });
    const UNHASHED: Option<Tally> = Some(Tally { against: 0, with: 2, matching: 0 });
    const ALONE: Option<Tally> = Some(Tally { against: 0, with: 0, matching: 0 });

    #[test]
    fn only_the_hashes_of_a_majority_admit_or_clear_a_member() {
        for before in [Unknown, Outvoted] {
            for tally in [None, ALONE, UNHASHED] {
                assert_eq!(judge(3, &[before], &[tally]), [before]);
            }
            assert_eq!(judge(5, &[before; 2], &[PAIRED; 2]), [before; 2]);
            assert_eq!(judge(3, &[before; 2], &[PAIRED; 2]), [Matches; 2]);
        }
    }

    #[test]
    fn a_silent_member_must_match_again_only_if_the_whole_majority_is_new() {
        let tallies = [None, PAIRED, PAIRED];
        assert_eq!(judge(3, &[Matches, Matches, Unknown], &tallies), [Matches; 3]);
        assert_eq!(judge(3, &[Matches, Unknown, Unknown], &tallies), [Unknown, Matches, Matches]);
    }
}
