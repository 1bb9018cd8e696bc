//! Reads the log in slices, and unpacks segments without holding the view.

use std::collections::VecDeque;
use std::sync::Arc;

use stillpoint_api::{BY_ITSELF, EventPage, GAP, LogEvent, Problem, Result};
use stillpoint_handoff::Incarnation;
use stillpoint_ledger::Revision;
use stillpoint_state::events::{Cursor, Filter, Segment, Stretch, Totals};
use stillpoint_state::view::View;

use crate::Controller;

pub enum Piece {
    Packed(Arc<Segment>),
    Loose(Vec<LogEvent>),
}

impl Piece {
    pub async fn events(&self, filter: &Filter<'_>) -> Result<Vec<LogEvent>> {
        match self {
            Self::Packed(segment) if segment.may_have(filter) => {
                tokio::task::yield_now().await;
                segment.unpack(filter)
            }
            Self::Packed(_) => Ok(Vec::new()),
            Self::Loose(events) => {
                Ok(events.iter().filter(|it| filter.passes(it)).cloned().collect())
            }
        }
    }

    pub fn totals(&self, drain: &str) -> Option<Totals> {
        match self {
            Self::Packed(segment) => segment.drains.get(drain).cloned(),
            Self::Loose(events) => {
                let mut totals = None::<Totals>;
                let events = events.iter().filter(|event| event.drain.as_deref() == Some(drain));
                events.for_each(|event| totals.get_or_insert_default().add(event));
                totals
            }
        }
    }

    pub fn last_cursor(&self) -> Option<&String> {
        match self {
            Self::Packed(segment) => segment.last_cursor.as_ref(),
            Self::Loose(events) => events.last().map(|event| &event.cursor),
        }
    }
}

pub struct Walk<'a> {
    controller: &'a Controller,
    incarnation: Incarnation,
    /// The first revision that has not been taken from the view.
    pub next: Revision,
    taken: VecDeque<Piece>,
}

impl<'a> Walk<'a> {
    pub fn new(controller: &'a Controller, view: &View, from: Revision) -> Self {
        let next = from.max(view.log.first_kept());
        Self { controller, incarnation: view.incarnation, next, taken: VecDeque::new() }
    }

    pub fn check(&self, view: &View) -> Result<()> {
        match view.incarnation == self.incarnation && view.log.first_kept() <= self.next {
            true => Ok(()),
            false => Err(Problem::unsent("the log changed while it was being read")),
        }
    }

    pub fn has_more_packed(&self) -> bool {
        !self.taken.is_empty() || self.next < self.controller.store.view().log.first_loose()
    }

    pub async fn piece(&mut self) -> Result<Option<Piece>> {
        if self.taken.is_empty() {
            let read = |view: &View| self.check(view).map(|()| view.events_from(self.next));
            match self.controller.read_slice(read).await? {
                Some(Stretch::Packed(segments)) => {
                    self.next = segments.last().map_or(self.next, |segment| segment.last + 1);
                    self.taken.extend(segments.into_iter().map(Piece::Packed));
                }
                Some(Stretch::Loose(events, last)) => {
                    self.next = last + 1;
                    self.taken.push_back(Piece::Loose(events));
                }
                None => {}
            }
        }
        Ok(self.taken.pop_front())
    }
}

impl Controller {
    pub(super) fn walk(&self, from: Revision) -> Walk<'_> {
        let view = self.store.view();
        let mut walk = Walk::new(self, &view, from);
        if walk.next == 0 {
            walk.taken.extend(view.log.archive.values().cloned().map(Piece::Packed));
        }
        walk
    }

    pub(super) async fn page_of_events(
        &self,
        after: Cursor,
        filter: &Filter<'_>,
        limit: usize,
    ) -> Result<EventPage> {
        let mut walk = self.walk(0);
        let gap = self.gap_after(after, filter).await?;
        let after = gap.as_ref().map_or(Ok(after), |gap| gap.cursor.parse())?;
        let (mut events, mut next) = (Vec::from_iter(gap), after.to_string());
        walk.next = walk.next.max(after.revision);
        while events.len() < limit
            && let Some(piece) = walk.piece().await?
        {
            if let Some(last) = piece.last_cursor().filter(|last| **last > next) {
                events
                    .extend(piece.events(filter).await?.into_iter().filter(|it| it.cursor > next));
                next.clone_from(last);
            }
        }
        let is_full = events.len() >= limit;
        if is_full {
            events.truncate(limit);
            next.clone_from(&events[limit - 1].cursor);
        }
        Ok(EventPage { events, next, is_full })
    }

    /// A ledger loses only its latest writes, so the history up to an event that it has is whole.
    /// The gap's own cursor is where to go on.
    async fn gap_after(&self, after: Cursor, filter: &Filter<'_>) -> Result<Option<LogEvent>> {
        // For a reader who has been told of the gap at the log's start.
        let start = Cursor { rank: 1, ..Cursor::default() };
        let (all, first_kept) = (Filter::default(), self.store.view().log.first_kept());
        if after == start || (after.revision, first_kept) == (0, 0) {
            return Ok(None);
        }
        let (wanted, mut there) = (after.to_string(), Vec::new());
        if let Some(piece) = self.walk(after.revision).piece().await? {
            if piece.last_cursor() == Some(&wanted) {
                return Ok(None);
            }
            there = piece.events(&all).await?;
        }
        if there.iter().any(|event| event.cursor == wanted) {
            return Ok(None);
        }
        let mut gap = LogEvent { cursor: start.to_string(), ..LogEvent::new(GAP).by(BY_ITSELF) };
        if after.revision < first_kept {
            gap.time = there.first().map_or(0.0, |event| event.time);
            let gap = gap.detail("older events were dropped, to keep the log within its bound");
            return Ok(Some(gap).filter(|gap| filter.passes(gap)));
        }
        gap.time = after.wall_ms as f64 / 1e3;
        let (mut walk, later) = (self.walk(0), Filter { since: Some(gap.time), ..all.clone() });
        while let Some(piece) = walk.piece().await? {
            if let Some(first) = piece.events(&later).await?.first() {
                let before =
                    piece.events(&all).await?.into_iter().rfind(|it| it.cursor < first.cursor);
                gap.cursor = before.map_or(gap.cursor, |event| event.cursor);
                break;
            }
            gap.cursor = piece.last_cursor().cloned().unwrap_or(gap.cursor);
        }
        Ok(Some(gap.detail("the ledger has lost the event at that cursor, and perhaps others")))
    }
}
