//! Lists, built a slice at a time so that a long one never holds up a command.

use stillpoint_api::{Filter, Page, Problem, Result};
use stillpoint_state::view::View;

use crate::Controller;

/// How many entries are looked at under one hold of the view, which should last about 0.2 ms.
pub const SLICE: usize = 512;
/// One that is listed counts as this many more.
const LISTING: usize = 3;

pub const MAX_AWAITED: usize = 100;

pub struct Pager<T> {
    items: Vec<T>,
    limit: usize,
    /// Where this slice stopped, unless it reached the end.
    stopped_at: Option<String>,
}

impl<T> Pager<T> {
    /// Takes `entries` in order, until the slice or the page is full.
    pub fn fill<E>(
        &mut self,
        entries: impl Iterator<Item = E>,
        cursor: impl Fn(&E) -> String,
        item: impl Fn(&E) -> Option<T>,
    ) {
        let (mut entries, mut work) = (entries.peekable(), 0);
        while let Some(entry) = entries.next() {
            let item = item(&entry);
            work += 1 + if item.is_some() { LISTING } else { 0 };
            self.items.extend(item);
            if self.items.len() == self.limit || work >= SLICE {
                self.stopped_at = entries.peek().map(|_| cursor(&entry));
                return;
            }
        }
    }
}

impl Controller {
    /// `slice` fills the pager with what comes after the cursor that it is given.
    pub(crate) async fn page<T>(
        &self,
        filter: &Filter,
        slice: impl Fn(&View, Option<&str>, &mut Pager<T>) -> Result<()>,
    ) -> Result<Page<T>> {
        let limit = limit_of(filter)?;
        self.store.sync().await?;
        let mut pager = Pager { items: Vec::new(), limit, stopped_at: None };
        let mut after = filter.after.clone();
        loop {
            self.read_slice(|view| slice(view, after.as_deref(), &mut pager)).await?;
            after = pager.stopped_at.take();
            if after.is_none() || pager.items.len() == limit {
                let view = self.store.view();
                let mut awaited = Vec::from_iter(view.awaited().take(MAX_AWAITED).map(Into::into));
                if awaited.is_empty() && !view.has_heard_a_host() {
                    awaited = self.missing_hosts(&view, "", MAX_AWAITED);
                }
                return Ok(Page { items: pager.items, next: after, awaited });
            }
        }
    }
}

pub fn limit_of(filter: &Filter) -> Result<usize> {
    match filter.limit {
        Some(0) => Err(Problem::invalid("limit is at least 1")),
        limit => Ok(limit.map_or(usize::MAX, |limit| limit as usize)),
    }
}

/// Reads a cursor of the form `FIRST.SECOND`.
pub fn split_cursor<A: std::str::FromStr, B: std::str::FromStr>(cursor: &str) -> Result<(A, B)> {
    let parts = cursor.split_once('.').and_then(|(a, b)| Some((a.parse().ok()?, b.parse().ok()?)));
    parts.ok_or_else(|| Problem::invalid("after is not the next of an earlier page of this list"))
}

/// The filter's `state`, if it is one of `known`.
pub fn wanted_state<'a>(filter: &'a Filter, known: &[&str]) -> Result<Option<&'a str>> {
    match filter.state.as_deref() {
        Some(state) if !known.contains(&state) => {
            Err(Problem::invalid(format!("state is one of {}, not {state:?}", known.join(", "))))
        }
        state => Ok(state),
    }
}
