//! The events of the embedded ledger that a cluster had before it was converted to etcd.
//!
//! They lie at revision 0, before all of the new ledger's, and go with its first segment.

use stillpoint_api::{LogEvent, Result};

use super::{Cursor, Filter, SEGMENT_EVENTS, Segment, Stretch};
use crate::view::View;

/// After the cursor of a gap at the log's start.
const RANK: u16 = 2;

impl View {
    /// The whole log, for another ledger. The same records always give the same segments.
    pub fn archive(&self) -> Result<Vec<Segment>> {
        let (mut segments, mut last_ms) = (Vec::new(), 0);
        let mut pack = |mut events: Vec<LogEvent>| {
            for event in &mut events {
                // Only this part of their cursors can order them, whatever clocks did.
                last_ms = ((event.time * 1e3).round() as u64).max(last_ms + 1);
                event.cursor = Cursor { revision: 0, rank: RANK, wall_ms: last_ms }.to_string();
            }
            segments.extend((!events.is_empty()).then(|| Segment::pack(0, 0, &events)));
        };
        let (mut next, mut loose) = (self.log.first_kept(), Vec::new());
        while let Some(stretch) = self.events_from(next) {
            match stretch {
                Stretch::Packed(packed) => {
                    for segment in packed {
                        pack(segment.unpack(&Filter::default())?);
                        next = segment.last + 1;
                    }
                }
                Stretch::Loose(events, last) => {
                    loose.extend(events);
                    next = last + 1;
                    if loose.len() >= SEGMENT_EVENTS {
                        pack(std::mem::take(&mut loose));
                    }
                }
            }
        }
        pack(loose);
        Ok(segments)
    }
}
