//! Follows the copies that sources tell of in their heartbeats. One that is slow is recorded, so that
//! every controller learns from it before it ends. One that crawls is given up for a better host.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_api::Progress;
use stillpoint_handoff::{AttemptId, Side};
use stillpoint_protocol::{RunningCopy, spawn};
use stillpoint_state::placement::Demand;
use stillpoint_state::records::AttemptRecord;
use stillpoint_state::view::{HostEntry, Stored, View};
use tokio::time::Instant;

use super::pace::Reading;
use super::setbacks::Setbacks;
use super::slow_hosts::rate_text;
use crate::Controller;

/// A copy is given up only after it has been measured for so long.
const LEAST_EVIDENCE: Duration = Duration::from_secs(2);

/// Beginning again must look so many times as fast, and save this much, since both are guesses.
const LEAST_GAIN: f64 = 2.0;
const LEAST_SAVED_S: f64 = 5.0;

/// Of the idlest hosts, so many are tried as the better one.
const ALTERNATIVES: usize = 64;

/// The attempts whose writes are under way. A ledger that hangs gets no more of them.
#[derive(Default)]
pub struct Lookout(Mutex<BTreeSet<AttemptId>>);

#[derive(Debug, PartialEq)]
pub enum Finding {
    Record(Box<Progress>),
    GiveUp(String),
}

fn is_copying(record: &AttemptRecord) -> bool {
    record.decision.is_in_flight() && !record.decision.is_over()
}

pub fn review(
    view: &View,
    setbacks: &Setbacks,
    source: &HostEntry,
    copies: &[RunningCopy],
    now: Instant,
) -> Vec<(AttemptId, Finding)> {
    let sending =
        || view.attempts_of(source).filter(|it| is_copying(it) && it.ticket().from == source.name);
    let figures_of = |record: &AttemptRecord| {
        copies.iter().copied().find(|copy| copy.attempt == record.ticket().attempt)
    };
    let mut findings = Vec::new();
    for (record, copy) in sending().filter_map(|it| Some((it, figures_of(it)?))) {
        let Some(reading) = setbacks.pace.read(view, record, copy, now) else { continue };
        if record.progress.as_ref().is_none_or(|it| it.path_bytes_s.is_none()) {
            if setbacks.pace.is_news(&reading, now) {
                let RunningCopy { sent_bytes, remaining_bytes, .. } = copy;
                let path_bytes_s = Some(copy.path_bytes_s);
                let figures =
                    Progress { sent_bytes, remaining_bytes, path_bytes_s, ..Progress::default() };
                findings.push((copy.attempt, Finding::Record(figures.into())));
            }
        } else if reading.crawls() && copy.time() >= LEAST_EVIDENCE {
            // Those that are queued behind it would crawl too.
            for other in sending().filter(|it| it.ticket().to == record.ticket().to) {
                let (id, crawl) =
                    (other.ticket().attempt, Crawl { view, setbacks, reading: &reading, now });
                let unsent = RunningCopy { sent_bytes: 0, remaining_bytes: u64::MAX, ..copy };
                let own = figures_of(other)
                    .map(|it| RunningCopy { path_bytes_s: copy.path_bytes_s, ..it });
                let reason = crawl.reason_to_give_up(other, own.unwrap_or(unsent));
                let reason = reason.filter(|_| findings.iter().all(|(it, _)| *it != id));
                findings.extend(reason.map(|reason| (id, Finding::GiveUp(reason))));
            }
        }
    }
    findings
}

struct Crawl<'a> {
    view: &'a View,
    setbacks: &'a Setbacks,
    reading: &'a Reading<'a>,
    now: Instant,
}

impl Crawl<'_> {
    /// Only a guest's first try is given up, so a wrong guess costs one abort and never the move.
    fn reason_to_give_up(
        &self,
        record: &Stored<AttemptRecord>,
        copy: RunningCopy,
    ) -> Option<String> {
        let Self { view, setbacks, now, .. } = *self;
        let (ticket, guest) = (record.ticket(), view.guests.get(&record.attempt.guest.id)?);
        let (from, to) = (&view.hosts[&ticket.from], &view.hosts[&ticket.to]);
        let order = &view.drains[&from.drain().filter(|it| record.drain() == Some(*it))?];
        let is_slow = |host: &HostEntry| {
            setbacks.pace.slow_since(view, &from.name, &host.name, now).is_some()
        };
        if setbacks.of(view, guest.facts.id).is_some() || order.prefer.matches(to) || !is_slow(to) {
            return None;
        }
        // The second time, the source is the likelier cause.
        let suspects = Vec::from_iter(setbacks.pace.suspects_of(&from.name, now));
        if suspects.len() > 1 && suspects.iter().any(|(name, _)| **name == to.name) {
            return None;
        }
        let bytes =
            view.bytes_to_move(guest).min(copy.sent_bytes.saturating_add(copy.remaining_bytes));
        let staying_s = copy.remaining_bytes.min(bytes) as f64 / copy.path_bytes_s.max(1) as f64;
        let demand = Demand::of(view, &guest.facts).ok()?;
        let is_better = |host: &HostEntry| {
            let path = view.path_bytes_s(from, host).unwrap_or(u64::MAX).min(self.reading.expected);
            let rate = path / if host.inbound > 0 { 2 } else { 1 };
            let anew_s = bytes as f64 * self.reading.copies as f64 / rate.max(1) as f64;
            staying_s >= (anew_s * LEAST_GAIN).max(anew_s + LEAST_SAVED_S)
                && !is_slow(host)
                && !order.avoid.matches(host)
                && !order.last_resort.matches(host)
                && setbacks.rests_until(&host.name, now).is_none()
                && setbacks.pace.dead_ends.cuts.found_at(from, &host.name).is_none()
                && demand.check(host).is_ok()
        };
        let mut idlest = view.openings.iter().take(ALTERNATIVES).map(|(.., it)| &view.hosts[it]);
        idlest.any(is_better).then(|| {
            let rate = rate_text(copy.path_bytes_s);
            format!("the path to {} carried only {rate}, so it starts again elsewhere", to.name)
        })
    }
}

impl Controller {
    /// It waits for nothing.
    pub(crate) fn review_copies(&self, view: &View, source: &HostEntry, copies: &[RunningCopy]) {
        let findings = review(view, &self.setbacks.lock(), source, copies, Instant::now());
        for (id, finding) in findings {
            if !self.lookout.0.lock().insert(id) {
                continue;
            }
            let this = self.shared();
            spawn(async move {
                // If it fails, the next heartbeat finds the same.
                let _ = match finding {
                    Finding::GiveUp(reason) => this.call_off(id, &(reason, None)).await,
                    Finding::Record(figures) => {
                        let record = |_: &View, record: &mut AttemptRecord| {
                            if is_copying(record) {
                                record.absorb(Side::Source, &figures);
                            }
                        };
                        this.amend_known(id, record).await
                    }
                };
                this.lookout.0.lock().remove(&id);
            });
        }
    }

    /// Has the sources of a slow destination planned again, without waiting for their next news.
    pub(crate) fn turn_away_from(&self, view: &View, to: &str) {
        let (Some(host), now) = (view.hosts.get(to), Instant::now()) else { return };
        for from in view.attempts_of(host).map(|it| &it.ticket().from).filter(|it| *it != to) {
            if self.setbacks.lock().pace.host_slow_since(view, from, to, now).is_some()
                && self.inherits(view, super::planner::SUBJECT)
            {
                self.planner.note_urgently(from);
            }
        }
    }
}
