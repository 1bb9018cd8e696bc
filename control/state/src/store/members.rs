//! The ledger's own members. Thousands of hosts ask in a night, so they share the answers.

use stillpoint_api::Result;
use stillpoint_ledger::Member;
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::{Store, problem};

/// The last list, and when it was asked for.
pub type Roster = Mutex<Option<(Instant, Vec<Member>)>>;

impl Store {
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
