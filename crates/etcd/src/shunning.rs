//! Keeps a controller from using a member that holds another store than the others.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, timeout};

use crate::compare::{self, Depth};
use crate::connection::Connection;

/// How long the first connection waits for others to be compared with.
const COMPANY_TIME: Duration = Duration::from_secs(1);

#[derive(Clone)]
struct Entrant {
    connection: Arc<Connection>,
    is_outvoted: bool,
}

/// Each new connection has all members compared, since it may be the old ones that are wrong.
pub(crate) struct Comparison {
    members: watch::Sender<Vec<Option<Entrant>>>,
    /// When the last one began. Connections that come together share one.
    began: Mutex<Option<Instant>>,
}

impl Comparison {
    pub fn new(members: usize) -> Self {
        Self { members: watch::Sender::new(vec![None; members]), began: Mutex::default() }
    }

    /// Returns the members that are outvoted, with this one counted.
    pub async fn enter(&self, member: usize, connection: &Arc<Connection>) -> Vec<usize> {
        let entrant = Entrant { connection: connection.clone(), is_outvoted: false };
        self.members.send_modify(|members| members[member] = Some(entrant));
        let has_majority =
            |members: &Vec<Option<_>>| 2 * members.iter().flatten().count() > members.len();
        let _ = timeout(COMPANY_TIME, self.members.subscribe().wait_for(has_majority)).await;
        let entered = Instant::now();
        let mut began = self.began.lock().await;
        if began.is_none_or(|began| began <= entered) {
            *began = Some(Instant::now());
            self.compare().await;
        }
        let members = self.members.borrow();
        (0..members.len()).filter(|member| is_outvoted(&members, *member)).collect()
    }

    pub fn leave(&self, member: usize) {
        self.members.send_modify(|members| members[member] = None);
    }

    pub fn is_outvoted(&self, member: usize) -> bool {
        is_outvoted(&self.members.borrow(), member)
    }

    /// Resolves when a later comparison breaks a tie in the member's favour.
    pub async fn cleared(&self, member: usize) {
        let _ = self.members.subscribe().wait_for(|members| !is_outvoted(members, member)).await;
    }

    async fn compare(&self) {
        let entrants: Vec<_> = self.members.borrow().iter().flatten().cloned().collect();
        let connections: Vec<_> = entrants.iter().map(|entrant| &*entrant.connection).collect();
        let tallies = compare::tally(&connections, Depth::Hashes).await;
        self.members.send_modify(|members| {
            for (compared, tally) in entrants.iter().zip(tallies) {
                let is_same = |it: &&mut Entrant| Arc::ptr_eq(&it.connection, &compared.connection);
                if let (Some(entrant), Some(tally)) =
                    (members.iter_mut().flatten().find(is_same), tally)
                {
                    entrant.is_outvoted = tally.is_outvoted();
                }
            }
        });
    }
}

fn is_outvoted(members: &[Option<Entrant>], member: usize) -> bool {
    members[member].as_ref().is_some_and(|entrant| entrant.is_outvoted)
}
