//! Holds each reply against the model.

use super::model::{Kind, Model, Stop};
use super::order::Timeline;
use super::requests::{Fate, Request, SUSPENDED};
use super::{Record, SECOND, Verdict, require, seconds};
use crate::*;

const PAUSE_LIMIT: Nanos = 2 * SECOND;

pub fn pauses_answer_in_time(calls: &[&Call]) -> Verdict {
    for call in calls.iter().filter(|call| matches!(call.command, Command::Pause { .. })) {
        let took = call.during.returned().saturating_sub(call.during.sent());
        require!(
            took <= PAUSE_LIMIT,
            Promise::P1,
            "pause {:?} returned {:?} after {:.3} s",
            call.request,
            call.reply,
            seconds(took)
        );
    }
    Ok(())
}

/// Each stop ends after it began and at most once, and a guest has one suspension at a time.
pub fn stops_end_once(model: &Model) -> Verdict {
    for stop in model.stops(Kind::Pause).chain(model.stops(Kind::Suspension)) {
        let (kind, Some(stamp)) = (stop.kind, stop.stamp) else { continue };
        require!(
            stop.releases <= 1,
            stop.promise(),
            "{} commands were each told that they ended the {kind:?} at epoch {stamp}",
            stop.releases
        );
        require!(
            stamp < stop.gone_by,
            stop.promise(),
            "the {kind:?} at epoch {stamp} was granted after it had been ended or cancelled"
        );
    }
    let mut suspensions: Vec<_> = model.stops(Kind::Suspension).map(Stop::sure).collect();
    suspensions.retain(|epochs| !epochs.is_empty());
    suspensions.sort_unstable_by_key(|epochs| epochs.start);
    for [earlier, later] in suspensions.array_windows() {
        require!(
            earlier.end <= later.start,
            Promise::P4,
            "it was suspended at epoch {}, though nobody had ended the suspension at epoch {}",
            later.start,
            earlier.start
        );
    }
    Ok(())
}

pub fn fit_the_model(requests: &[Request], timeline: &Timeline, model: &Model) -> Verdict {
    for request in requests {
        // Renewals name a stamp, so the time to live of a hold without one is not known.
        let stop = model.named_by(request).filter(|stop| stop.stamp.is_some());
        if let (Some(told), Some(stop)) = (request.told_lapsed(), stop) {
            require!(
                told >= stop.lapses_from.min(stop.broken_from),
                Promise::P1,
                "request {:?} was told that its hold had lapsed, before its time was over",
                request.id
            );
        }
        match request.fate {
            Fate::Granted(reply) => grant_fits(request, reply, timeline, model)?,
            Fate::Denied(code) => denial_fits(request, code, timeline, model)?,
            Fate::NotServed | Fate::Unknown => {}
        }
    }
    Ok(())
}

fn grant_fits(request: &Request, reply: &Reply, timeline: &Timeline, model: &Model) -> Verdict {
    let Request { id, command, during, .. } = request;
    let stop = model.named_by(request);
    let names_a_stop = match command {
        Command::Resume { epoch } | Command::Renew { epoch, .. } => {
            stop.is_some() || model.allows_untold_pause(*epoch)
        }
        Command::Wake { .. } => stop.is_some(),
        _ => true,
    };
    require!(names_a_stop, Promise::P4, "{command:?} was accepted, but names nothing of its kind");
    if let (Command::Renew { .. }, Some(stop)) = (command, stop) {
        require!(
            stop.gone_by > timeline.floor(during.sent()),
            Promise::P1,
            "{command:?} was accepted after that hold had ended"
        );
    }
    if let Reply::Released { state, epoch } = reply {
        let epochs = epoch.map_or_else(|| timeline.epochs(*during), |epoch| epoch..=epoch);
        require!(
            model.allows(*state, &epochs),
            Promise::P4,
            "request {id:?}, {command:?}, left it {state:?}, which the other commands rule out \
             at epochs {epochs:?}"
        );
    }
    Ok(())
}

fn denial_fits(request: &Request, code: &str, timeline: &Timeline, model: &Model) -> Verdict {
    let Request { id, command, during, .. } = request;
    let epochs = timeline.epochs(*during);
    if code == SUSPENDED {
        require!(
            model.allows(RunState::Suspended, &epochs),
            Promise::P4,
            "request {id:?} was told that it is suspended, which it was not at epochs {epochs:?}"
        );
    }
    if let Some(stop) = model.named_by(request) {
        require!(
            !(stop.sure().contains(epochs.start()) && stop.sure().contains(epochs.end())),
            stop.promise(),
            "{command:?} was refused as {code:?}, though nobody had ended that {:?}",
            stop.kind
        );
    }
    Ok(())
}

pub fn deletes_last(record: &Record, requests: &[Request]) -> Verdict {
    let deleted = requests.iter().filter(|it| it.fate == Fate::Granted(&Reply::Deleted));
    let Some(gone) = deleted.map(|request| request.during.returned()).min() else { return Ok(()) };
    let shown = record.looks.iter().any(|look| look.during.sent() > gone);
    let served = requests.iter().any(|it| it.during.sent() > gone && it.stamp().is_some());
    require!(!shown && !served, Promise::P4, "it was still there after it had been deleted");
    Ok(())
}
