//! Packs loose events into segments, so that their records can be trimmed.

use std::time::Duration;

use stillpoint_api::Result;
use stillpoint_state::events::{SEGMENT_EVENTS, Segment};
use stillpoint_state::key::Key;
use stillpoint_state::store::Edit;
use tokio::time::Instant;

use super::read::{Piece, Walk};
use crate::Controller;

impl Controller {
    /// Packs full segments, and any that has an event of this `age`. Returns when the next is due.
    pub(crate) async fn pack_events(&self, age: Duration) -> Result<Option<Instant>> {
        let began = Instant::now();
        loop {
            let mut walk = {
                let view = self.store.view();
                let loose = view.loose_events().filter(|_| view.is_upgraded());
                let Some((oldest, is_full)) = loose else { return Ok(None) };
                if oldest > began || !is_full && oldest + age > began {
                    return Ok(Some(if is_full { oldest } else { oldest + age }));
                }
                Walk::new(self, &view, view.log.first_loose())
            };
            let (first, mut events) = (walk.next, Vec::new());
            while events.len() < SEGMENT_EVENTS
                && let Some(Piece::Loose(more)) = walk.piece().await?
            {
                events.extend(more);
            }
            let segment = Segment::pack(first, walk.next.saturating_sub(1), &events);
            let store = |edit: &mut Edit| {
                walk.check(edit.view)?;
                if edit.view.log.first_loose() == first && walk.next > first {
                    edit.put(Key::EventSegment(first), &segment);
                }
                Ok(())
            };
            self.store.transact(store).await?;
        }
    }
}
