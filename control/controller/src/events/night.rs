//! The report of a rollout or drain. It comes from the log alone, so it outlasts their records.

use std::collections::BTreeMap;

use stillpoint_api::{BY_ITSELF, Code, GAP, LogEvent, Night, NightTurn, Problem, Result};
use stillpoint_state::events::{Filter, Totals};
use stillpoint_state::hosts::problems::SHUTDOWN_DUE;

use super::read::Piece;
use crate::Controller;

const MAX_LISTED: usize = 1000;
const WORST: usize = 5;

const STARTS: &str = "rollout_started drain_started";
const ENDS: &str = "rollout_done rollout_cancelled drain_done drain_cancelled";
const STOPS: &str = "rollout_paused rollout_halted rollout_resumed rollout_changed soak_began \
     soak_ended patch_retried host_skipped";
const TURNS: &str = "host_emptying patch_began patch_done patch_failed";
const GUESTS: &str = "guest_lost guest_found guest_recovered guest_restarted last_resort \
     memory_differed memory_not_compared guest_stays guest_blocks_patch guest_not_started";
const INCIDENTS: &str = "gap log_began ledger_restarted host_fenced host_retired token_created token_revoked \
     keys_rotated keys_dropped";
const PROBLEMS: &str = "host_problem switch_broken power_not_cut";

fn is_among(kinds: &str, event: &LogEvent) -> bool {
    kinds.split(' ').any(|kind| kind == event.kind)
}

/// The whole log, and the cursors between which a night lies.
struct Shelf {
    pieces: Vec<Piece>,
    first: Option<String>,
    last: Option<String>,
    cut_short: Vec<String>,
}

impl Shelf {
    async fn list(
        &mut self,
        name: &str,
        drain: Option<&str>,
        kinds: &str,
    ) -> Result<Vec<LogEvent>> {
        self.list_some(name, drain, kinds, |_| true).await
    }

    async fn list_some(
        &mut self,
        name: &str,
        drain: Option<&str>,
        kinds: &str,
        is_wanted: impl Fn(&LogEvent) -> bool,
    ) -> Result<Vec<LogEvent>> {
        let filter = Filter { drain, kinds: kinds.split(' ').collect(), ..Filter::default() };
        // A patch may end after its rollout was cancelled.
        let last = self.last.as_ref().filter(|_| drain.is_none());
        let mut events = Vec::new();
        for piece in self.pieces.iter().filter(|piece| piece.last_cursor() >= self.first.as_ref()) {
            events.extend(piece.events(&filter).await?.into_iter().filter(|event| {
                Some(&event.cursor) >= self.first.as_ref()
                    && last.is_none_or(|it| event.cursor <= *it)
                    && is_wanted(event)
            }));
            if events.len() > MAX_LISTED {
                events.truncate(MAX_LISTED);
                self.cut_short.push(name.into());
                break;
            }
            if last.is_some() && piece.last_cursor() >= last {
                break;
            }
        }
        Ok(events)
    }

    async fn repairs(&mut self, id: &str, failures: &[LogEvent]) -> Result<Vec<LogEvent>> {
        if failures.is_empty() {
            return Ok(Vec::new());
        }
        let failed = BTreeMap::from_iter(failures.iter().map(|it| (&it.host, &it.cursor)));
        let is_later = |it: &LogEvent| failed.get(&it.host).is_some_and(|at| it.cursor > **at);
        let later =
            self.list_some("repairs", Some(id), "patch_reported patch_done", is_later).await?;
        // A host that was still down at the word is done only when it is back.
        let first_words = BTreeMap::from_iter(later.iter().rev().map(|it| (&it.host, &it.actor)));
        let done = later.iter().filter(|it| it.kind == "patch_done");
        Ok(done.map(|it| it.clone().by(first_words[&it.host])).collect())
    }

    /// Unpacks only the segments whose own worst are the worst.
    async fn worst(
        &self,
        id: &str,
        of_totals: fn(&Totals) -> f64,
        of_event: fn(&LogEvent) -> Option<f64>,
    ) -> Result<Vec<LogEvent>> {
        let mut peaks = Vec::new();
        for piece in &self.pieces {
            peaks.extend(piece.totals(id).map(|totals| (of_totals(&totals), piece)));
        }
        peaks.sort_by(|a, b| b.0.total_cmp(&a.0));
        let mut events = Vec::new();
        for (_, piece) in peaks.iter().take(WORST) {
            events.extend(piece.events(&Filter { drain: Some(id), ..Filter::default() }).await?);
        }
        let length = |event: &LogEvent| of_event(event).unwrap_or(0.0);
        events.retain(|event| length(event) > 0.0);
        events.sort_by(|a, b| length(b).total_cmp(&length(a)));
        events.truncate(WORST);
        Ok(events)
    }
}

fn turns(events: Vec<LogEvent>) -> Vec<NightTurn> {
    let (mut turns, mut places) = (Vec::new(), BTreeMap::new());
    for LogEvent { host, kind, time, actor, .. } in events {
        let host = host.unwrap_or_default();
        let place = *places.entry(host.clone()).or_insert_with(|| {
            turns.push(NightTurn { host, ..NightTurn::default() });
            turns.len() - 1
        });
        let turn = &mut turns[place];
        match &*kind {
            "host_emptying" => turn.emptying_at = Some(time),
            "patch_began" => (turn.patching_at, turn.patched_by) = (Some(time), Some(actor)),
            end => (turn.ended_at, turn.failed) = (Some(time), end == "patch_failed"),
        }
    }
    turns
}

impl Controller {
    pub(super) async fn tell_night(&self, id: &str) -> Result<Night> {
        let (mut walk, mut pieces, mut counts) = (self.walk(0), Vec::new(), BTreeMap::new());
        while let Some(piece) = walk.piece().await? {
            for (kind, count) in piece.totals(id).into_iter().flat_map(|totals| totals.counts) {
                *counts.entry(kind).or_default() += count;
            }
            pieces.push(piece);
        }
        if counts.is_empty() {
            let detail = format!("the event log has nothing on {id:?}");
            return Err(Problem::new(Code::NotFound, detail));
        }
        let mut shelf = Shelf { pieces, first: None, last: None, cut_short: Vec::new() };
        let course = shelf.list("course", Some(id), &[STARTS, STOPS, ENDS].join(" ")).await?;
        let cursor = |event: &LogEvent| event.cursor.clone();
        shelf.first = course.first().filter(|event| is_among(STARTS, event)).map(cursor);
        shelf.last = course.last().filter(|event| is_among(ENDS, event)).map(cursor);
        let mut incidents = shelf.list("incidents", None, INCIDENTS).await?;
        if shelf.first.is_none() {
            let gap = LogEvent::new(GAP).by(BY_ITSELF);
            incidents.insert(0, gap.detail("the log does not go back to its start"));
        }
        // Listed apart, so that they crowd out no other incident. A patch's reboot is no problem.
        let is_unplanned = |it: &LogEvent| it.subject.as_deref() != Some(SHUTDOWN_DUE);
        incidents.extend(shelf.list_some("incidents", None, PROBLEMS, is_unplanned).await?);
        shelf.cut_short.dedup();
        let failures = shelf.list("failures", Some(id), "patch_failed").await?;
        Ok(Night {
            id: id.into(),
            course,
            counts,
            turns: turns(shelf.list("turns", Some(id), TURNS).await?),
            repairs: shelf.repairs(id, &failures).await?,
            failures,
            aborts: shelf.list("aborts", Some(id), "migration_aborted").await?,
            worst_blackouts: shelf.worst(id, |it| it.blackout_ms, |it| it.blackout_ms).await?,
            worst_stalls: shelf.worst(id, |it| it.stall_ms, |it| it.stall_ms).await?,
            guests: shelf.list("guests", None, GUESTS).await?,
            incidents,
            cut_short: shelf.cut_short,
        })
    }
}
