//! Takes over the event log of the ledger that the cluster had before.

use stillpoint_api::{Code, Problem, Result};
use stillpoint_ledger::LedgerSource;
use stillpoint_state::events::Segment;
use stillpoint_state::key::Key;
use stillpoint_state::store::Edit;
use stillpoint_state::view::View;
use tokio::time::Instant;

use crate::Controller;

pub struct EarlierEvents(Vec<Segment>);

fn unreadable(cause: impl std::fmt::Display) -> Problem {
    Problem::new(Code::Failed, cause)
}

impl EarlierEvents {
    /// It keeps its thread for as long as packing the whole log takes.
    pub async fn read(source: &dyn LedgerSource) -> Result<Self> {
        let ledger = source.open().await.map_err(unreadable)?;
        let (entries, _) = ledger.range("").await.map_err(unreadable)?;
        let mut view = View::new(ledger.incarnation());
        for entry in entries {
            if let Some(key) = Key::parse(&entry.key) {
                view.load(&key, &entry.value, entry.revision, Instant::now())
                    .map_err(unreadable)?;
            }
        }
        view.archive().map(Self)
    }
}

impl Controller {
    /// A repeat goes on where the last try has stopped.
    pub async fn import_events(&self, EarlierEvents(segments): &EarlierEvents) -> Result<()> {
        for (number, segment) in (0..).zip(segments) {
            let store = |edit: &mut Edit| {
                edit.view.check_upgraded("the event log")?;
                if !edit.view.log.archive.contains_key(&number) {
                    edit.put(Key::EventArchive(number), segment);
                }
                Ok(())
            };
            self.store.transact(store).await?;
        }
        Ok(())
    }
}
