//! The ledger's own members. Thousands of hosts ask in a night, so they share the answers.

use stillpoint_api::Result;
use stillpoint_ledger::Member;
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::{Store, problem};

/// The last list, and when it was asked for.
pub type Roster = Mutex<Option<(Instant, Vec<Member>)>>;

impl Store {
    /// Adds the cuts that the members have yet to notice.
    pub async fn find_new_cuts(&self, members: &mut [Member]) -> Result<()> {
        let ledger = self.state.read().ledger()?;
        let listen = || self.bounded(async { Ok(ledger.hard_of_hearing().await) });
        // Busy members may seem to miss a pulse once.
        let deaf = if listen().await?.len() > 1 { listen().await? } else { return Ok(()) };
        for member in members.iter_mut().filter(|member| deaf.contains(&member.name)) {
            member.unreached.extend(deaf.iter().filter(|it| **it != member.name).cloned());
        }
        Ok(())
    }

    /// Asks afresh unless the time of the last list `will_do`.
    pub async fn members(&self, will_do: impl Fn(Instant) -> bool) -> Result<Vec<Member>> {
        let ledger = self.state.read().ledger()?;
        self.bounded(async {
            let mut last = self.roster.lock().await;
            if let Some((_, members)) = last.as_ref().filter(|(asked, _)| will_do(*asked)) {
                return Ok(members.clone());
            }
            let asked = Instant::now();
            let members = ledger.members().await.map_err(problem)?;
            *last = Some((asked, members.clone()));
            Ok(members)
        })
        .await
    }
}
