//! Finds an edit's events by comparing its writes with the view, so no writer can forget one.

use stillpoint_api::{BY_ITSELF, BY_UNKNOWN, Cause, HostProblem, LogEvent, Size, Token};
use stillpoint_handoff::GuestId;
use stillpoint_runstate::is_same_recovery;

use crate::drains::losses::{losses, was_off};
use crate::drains::record::{DrainRecord, Ending};
use crate::fencing::record::FenceRecord;
use crate::format::{FULL_FORMAT, Format};
use crate::hosts::intent::{Cordon, Intent};
use crate::hosts::{holder, problems};
use crate::key::Key;
use crate::records::{DrainId, GuestRecord, HostRecord, Life, RackRecord, RulesRecord};
use crate::rollouts::events as rollouts;
use crate::rollouts::record::Stop;
use crate::store::Edit;
use crate::tokens::TokenBook;
use crate::view::{Stored, View};

pub fn upgrades(edit: &Edit) -> bool {
    edit.written::<Format>(&Key::Format).is_some_and(|format| format.version >= FULL_FORMAT)
}

pub fn of(edit: &Edit) -> Vec<LogEvent> {
    let mut events = Vec::new();
    for key in edit.written_keys() {
        of_key(edit, key, &mut events);
    }
    events.retain(|found| !is_attributed(edit, found));
    events
}

fn is_attributed(edit: &Edit, found: &LogEvent) -> bool {
    let is_same = |it: &LogEvent| (&it.kind, &it.guest_id) == (&found.kind, &found.guest_id);
    found.actor == BY_UNKNOWN && edit.events.iter().any(is_same)
}

fn of_key(edit: &Edit, key: &Key, events: &mut Vec<LogEvent>) -> Option<()> {
    let view = edit.view;
    match key {
        Key::Format if !view.is_upgraded() => events
            .push(seen("log_began").detail("the ledger was empty, or of a release without a log")),
        Key::Stage if view.gathering.stage.is_none() && view.revision_of(key) > 0 => events.push(
            seen("ledger_restarted").detail("if its disks were old, events are missing here"),
        ),
        Key::Guest(id) => {
            let (old, new) = (view.guests.get(id)?, edit.written(key)?);
            let found = [of_start(old, &new), of_loss(view, old, &new), of_guest(edit, old, &new)];
            events.extend(found.into_iter().flatten().filter(|_| !has_stayed(view, old, &new)));
        }
        Key::Rules(id) => {
            let (guest, new): (_, RulesRecord) = (view.guests.get(id)?, edit.written(key)?);
            if guest.life != Life::Starting && !new.is_remnant() && new.rules != *view.rules.of(*id)
            {
                events.push(about(guest, "guest_changed").detail(&*json(&new.rules)));
            }
        }
        Key::Host(name) => {
            let found = of_host(view, name, &edit.written(key)?);
            events.extend(found.into_iter().map(|it| it.host(name)));
        }
        Key::Intent(name) => {
            let found = of_intent(view, &view.hosts.get(name)?.intent, &edit.written(key)?);
            events.extend(found.into_iter().map(|event| event.host(name)));
        }
        Key::Fence(name) => {
            let found = of_fence(&FenceRecord::of(view, name), &edit.written(key)?);
            events.extend(found.map(|event| event.host(name)));
        }
        Key::Drain(id) => {
            let new = edit.written(key)?;
            events.extend(of_drain(view, *id, &new));
            events.extend(rollouts::of_terms(view, *id, &new));
        }
        Key::Rack(name) => {
            let uplink = edit.written::<RackRecord>(key)?.uplink_bytes_s;
            let detail = uplink.map_or("no uplink".into(), |it| format!("uplink {it} bytes/s"));
            let event = LogEvent::new("rack_changed").subject(name).detail(&*detail);
            events.extend((uplink != view.uplink(name)).then_some(event));
        }
        _ => {}
    }
    Some(())
}

/// Whoever's call has happened to notice it, nobody asked for it.
fn seen(kind: &str) -> LogEvent {
    LogEvent::new(kind).by(BY_ITSELF)
}

fn json(value: &impl serde::Serialize) -> String {
    serde_json::to_string(value).expect("records have only string keys")
}

fn about(guest: &GuestRecord, kind: &str) -> LogEvent {
    LogEvent::new(kind).by(BY_UNKNOWN).guest(&guest.facts.name, guest.facts.id).host(&guest.host)
}

/// A create counts as made, even if the first news of its guest is a loss or a deletion.
fn of_start(old: &GuestRecord, new: &GuestRecord) -> Option<LogEvent> {
    let cause = old.creation.as_ref().and_then(|creation| creation.cause.as_ref());
    let event = match (old.life, new.life, &old.replaces) {
        (Life::Starting, Life::Live, Some(lost)) => {
            let is_unasked = cause.is_some_and(|it| it.actor == BY_ITSELF);
            let kind = if is_unasked { "guest_restarted" } else { "guest_recovered" };
            about(new, kind).detail(&*format!("booted afresh, in place of {lost}"))
        }
        (Life::Starting, Life::Live | Life::Lost | Life::Deleted, None) => {
            about(old, "guest_created")
        }
        _ => return None,
    };
    // An audit may learn of it before the call does.
    Some(match cause {
        Some(cause) => event.caused_by(cause),
        None => event,
    })
}

/// Whether the guest is back off after its host's patch, as planned. That is no loss and no restart.
fn has_stayed(view: &View, old: &GuestRecord, new: &GuestRecord) -> bool {
    (old.life, new.life) == (Life::Lost, Life::Live)
        && old.is_loss_untold
        && was_off(old)
        && view.is_off_for_reboot(old)
}

/// Only once the guest is known not to live on a silent host.
fn of_loss(view: &View, old: &Stored<GuestRecord>, new: &GuestRecord) -> Option<LogEvent> {
    let is_news = match (old.life, new.life) {
        (Life::Starting | Life::Live, Life::Lost) => !new.is_loss_untold,
        _ if !old.is_loss_untold => false,
        (Life::Lost, Life::Lost) => !new.is_loss_untold,
        (Life::Lost, Life::Live) => !is_same_recovery(old.generation, new.generation),
        _ => view.is_lost(old) || old.successor.is_some(),
    };
    let last = if new.life == Life::Lost { new } else { old };
    is_news.then(|| about(last, "guest_lost").by(BY_ITSELF))
}

/// An audit may learn of it before the call does.
fn of_return(old: &GuestRecord, new: &GuestRecord) -> LogEvent {
    let had_pass = old.trail.as_ref().is_some_and(|it| it.tried.contains(&new.host));
    match old.recovered_by.clone().or_else(super::current_cause) {
        Some(cause) if cause.actor != BY_ITSELF || !had_pass => {
            about(new, "guest_recovered").caused_by(&cause)
        }
        _ if had_pass => about(new, "guest_restarted").by(BY_ITSELF),
        _ => about(new, "guest_recovered"),
    }
}

fn of_guest(edit: &Edit, old: &GuestRecord, new: &GuestRecord) -> Option<LogEvent> {
    Some(match (old.life, new.life) {
        (Life::Lost, Life::Live) if is_same_recovery(old.generation, new.generation) => {
            (!old.is_loss_untold).then(|| about(new, "guest_found").by(BY_ITSELF))?
        }
        (Life::Lost, Life::Live) => of_return(old, new),
        (Life::Live, Life::Live) if old.facts.edition() < new.facts.edition() => {
            let (facts, memory) = (&new.facts, Size(new.facts.memory_bytes));
            let detail = format!("edition {}: {} vCPUs, {memory}", facts.edition(), facts.vcpus);
            let event = about(new, "guest_changed").detail(&*detail);
            // An audit may learn of it before the call does.
            match old.change.as_ref().and_then(|change| change.cause.as_ref()) {
                Some(cause) => event.caused_by(cause),
                None => event,
            }
        }
        (Life::Lost, Life::Deleted) if is_replaced(edit, old) => return None,
        (Life::Starting | Life::Live | Life::Lost, Life::Deleted) => about(old, "guest_deleted"),
        _ => return None,
    })
}

/// Gives what this edit has done to the guest to a caller whom only its host has seen.
pub fn attribute(edit: &mut Edit, guest: GuestId, cause: &Cause) {
    let mut events = Vec::new();
    of_key(edit, &Key::Guest(guest), &mut events);
    events.retain(|event| event.actor == BY_UNKNOWN && !is_attributed(edit, event));
    for event in events {
        edit.log(event.caused_by(cause));
    }
}

fn is_replaced(edit: &Edit, lost: &GuestRecord) -> bool {
    lost.successor.as_deref().is_some_and(|id| {
        let new = edit.written::<GuestRecord>(&Key::Guest(*id)).map(|it| it.life);
        new.or(edit.view.guests.get(id).map(|it| it.life)) == Some(Life::Live)
    })
}

fn of_host(view: &View, name: &str, new: &HostRecord) -> Vec<LogEvent> {
    let (old, mut events) = (holder::record_of(view, name), Vec::new());
    if let Some(old) = old.filter(|old| old.boot != new.boot) {
        // The record takes a new machine before its daemon, and the holder only with that.
        let then = holder::noted_boot(view, name).unwrap_or(old.facts.machine.boot);
        let has_rebooted = then != new.facts.machine.boot;
        events.push(seen(if has_rebooted { "host_rebooted" } else { "host_daemon_restarted" }));
    }
    if old.is_none_or(|old| old.silent != new.silent) {
        events.push(seen(if new.silent { "host_silent" } else { "host_up" }));
    }
    let known = old.map(|old| problems::recorded(name, old)).unwrap_or_default();
    for problem in problems::recorded(name, new).iter().filter(|it| !known.contains(it)) {
        let is_qemus = problem.code == HostProblem::QEMU_UNUSABLE;
        let lead = if is_qemus { "its QEMU is unusable: " } else { "" };
        let detail = format!("{lead}{}", problem.detail);
        events.push(seen("host_problem").subject(&problem.code).detail(&*detail));
    }
    events
}

fn of_fence(old: &FenceRecord, new: &FenceRecord) -> impl Iterator<Item = LogEvent> + use<> {
    let is_cut = new.cuts_begun > old.cuts_begun;
    let is_found_off = new.fence.was_found_off() && !old.fence.was_found_off();
    let news = |kind, old: &Option<String>, new: &Option<String>| {
        (new.is_some() && new != old).then(|| seen(kind).detail(new.as_deref()))
    };
    let events = [
        is_cut.then(|| LogEvent::new("power_cut_began")),
        is_found_off.then(|| LogEvent::new("host_fenced")),
        news("switch_broken", &old.trouble, &new.trouble),
        news("power_not_cut", &old.spared, &new.spared),
    ];
    events.into_iter().flatten()
}

fn of_intent(view: &View, old: &Intent, new: &Intent) -> Vec<LogEvent> {
    let mut events = crate::rollouts::stays::events(view, old, new);
    if old.retired != new.retired {
        events.push(LogEvent::new(if new.retired { "host_retired" } else { "host_replaced" }));
    }
    let settings = |it: &Intent| json(&(&it.settings.link, &it.settings.labels, it.settings.vcpus));
    if settings(old) != settings(new) {
        let detail = format!("link, labels and vCPUs: {}", settings(new));
        events.push(LogEvent::new("host_changed").detail(&*detail));
    }
    let of_cordon =
        |kind, cordon: &Cordon| LogEvent::new(kind).subject(cordon.id).drain(cordon.drain);
    // A turn's own events say that.
    let is_turn = |cordon: &Cordon| rollouts::tells_of_cordon(old, new, cordon);
    for cordon in &new.cordons {
        let before = old.cordons.iter().find(|it| it.id == cordon.id);
        if before.is_none() && !is_turn(cordon) {
            let event = of_cordon("host_cordoned", cordon).detail(cordon.reason.as_deref());
            let of_drain = cordon.drain.map(|_| cordon.owner.as_deref().unwrap_or(BY_UNKNOWN));
            events.push(event.by(of_drain.unwrap_or_default()));
        }
        let is_rolled =
            cordon.drain.and_then(|id| view.drains.get(&id)?.rollout.as_ref()).is_some();
        if cordon.found_safe && before.is_none_or(|it| !it.found_safe) && !is_rolled {
            events.push(of_cordon("host_safe_to_reboot", cordon).by(BY_ITSELF));
        }
    }
    let has_ended = |cordon: &&Cordon| new.cordons.iter().all(|it| it.id != cordon.id);
    let ended = old.cordons.iter().filter(has_ended).filter(|cordon| !is_turn(cordon));
    events.extend(ended.map(|cordon| of_cordon("host_uncordoned", cordon)));
    events.extend(new.turns.iter().filter_map(|it| rollouts::of_turn(old.turn(it.rollout), it)));
    events
}

fn of_drain(view: &View, id: DrainId, new: &DrainRecord) -> Option<LogEvent> {
    let old = view.drains.get(&id).map(|it| &it.record);
    let state = |it: &DrainRecord| {
        let stop = it.rollout.as_ref().and_then(|it| it.stop);
        ((it.ended, stop), it.is_out_of_turns && stop.is_none())
    };
    let (verb, detail, actor) = match state(new).0 {
        _ if old.is_none() => ("started", new.reason.as_deref(), ""),
        _ if old.map(state) == Some(state(new)) => return None,
        (Some(Ending::Done), _) => ("done", None, BY_ITSELF),
        (Some(Ending::Cancelled), _) => ("cancelled", None, ""),
        (None, Some(Stop::Paused)) => ("paused", None, ""),
        (None, Some(Stop::WindowEnded)) => ("paused", Some("its window has ended"), BY_ITSELF),
        (None, Some(_)) => {
            let trouble = new.rollout.as_ref().and_then(|terms| terms.soak_trouble());
            ("halted", Some(trouble.map_or("too many hosts have failed", |it| it)), BY_ITSELF)
        }
        (None, None) if new.is_out_of_turns => {
            ("halted", Some("failed hosts hold all its turns"), "")
        }
        (None, None) => ("resumed", None, ""),
    };
    let noun = match new.rollout {
        Some(_) => "rollout",
        None if new.is_rebalance => "rebalance",
        None => "drain",
    };
    let event = LogEvent::new(&format!("{noun}_{verb}")).by(actor).drain(Some(id)).detail(detail);
    Some(LogEvent { lost: new.ended.map(|_| losses(view, id, new).len() as u32), ..event })
}

/// The book is stored in parts, so its writer compares it.
pub fn note_tokens(edit: &mut Edit, new: &TokenBook) {
    let old = &edit.view.tokens;
    let event = |kind, token: Token| {
        let detail = token.name.zip(token.scope).map(|(name, scope)| format!("{name} ({scope})"));
        LogEvent::new(kind).subject(token.id).detail(detail.as_deref())
    };
    for id in new.issued.keys().filter(|id| !old.issued.contains_key(*id) && !new.is_revoked(id)) {
        edit.log(event("token_created", new.describe(id)));
    }
    let ids = new.revoked.iter().map(|(id, _)| id);
    for id in ids.filter(|id| stillpoint_api::is_token_id(id) && !old.is_revoked(id)) {
        edit.log(event("token_revoked", new.describe(id)));
    }
}
