//! Guests, in words.

use stillpoint_api::{Code, Doubts, Guest, GuestState, GuestSummary, Problem, Recovered};
use stillpoint_http::{History, Released};
use stillpoint_protocol::Release;

use super::vm::add_vm;
use crate::client::placement::add_rules;
use crate::client::{Session, or_dash};
use crate::terminal::{Table, Tame, bytes, note, seconds, word};

/// A repeat answers with the guest as it is now, which may never have run.
pub fn refuse_if_lost(Guest { name, host, state, .. }: &Guest) -> Result<(), Problem> {
    if *state != GuestState::Lost {
        return Ok(());
    }
    let detail = format!(
        "this request has put {name} on {host}, and it is lost; see: stillpoint guest recover {name}"
    );
    Err(Problem::new(Code::Lost, detail))
}

pub fn show_created(session: &Session, guest: &Guest) -> Result<(), Problem> {
    refuse_if_lost(guest)?;
    let Guest { name, host, id, .. } = guest;
    session.show(guest, |_| Tame(format!("created {name} on {host}, with id {id}")));
    Ok(())
}

pub fn recovered(Recovered { guest, warning }: &Recovered) -> String {
    let (name, host, state) = (Tame(&guest.name), Tame(&guest.host), word(&guest.state));
    let text = format!("recovered {name} on {host}, {state}\n{}", Tame(warning));
    match guest.state {
        GuestState::Running => text,
        _ => format!(
            "{text}\nIt is not running, because:\n  {}",
            why_not_running(guest).join("\n  ")
        ),
    }
}

pub fn warn_unless_durable(durable: Option<bool>) {
    if durable == Some(false) {
        note(
            "warning: other hosts have not copied this yet, so a recovery may undo it if the guest's host dies now",
        );
    }
}

pub fn released(released: &Released) -> String {
    match released.holds_left {
        0 => word(&released.state),
        1 => format!("{}; 1 hold is left", word(&released.state)),
        left => format!("{}; {left} holds are left", word(&released.state)),
    }
}

const LOST_OR_DELETED: &str = "lost or deleted";

fn place(host: &str, doubts: Doubts) -> String {
    if doubts.host_unknown { format!("unknown, once {host}") } else { host.to_owned() }
}

pub fn add_row(table: &mut Table, guest: &GuestSummary, state: Option<&str>) {
    let moving = guest.migration.as_ref().map(|_| "moving");
    let saved = guest.rescued.as_ref().map(|_| "saved");
    let misplaced = guest.broken_rule.as_ref().map(|_| "misplaced");
    let doubts = guest.doubts;
    let state = match guest.lost {
        true if doubts.maybe_deleted => Some(LOST_OR_DELETED),
        lost => state.or(lost.then_some("lost")),
    };
    let unconfirmed = doubts.unconfirmed.then_some("unconfirmed");
    let words: Vec<_> =
        [state.or(unconfirmed), saved, moving, misplaced].into_iter().flatten().collect();
    let (state, memory) = (words.join(", "), bytes(guest.memory_bytes));
    let state = if state.is_empty() { "-" } else { &state };
    let host = place(&guest.host, doubts);
    table.row(&[&guest.name, &host, &state, &guest.vcpus, &memory, &guest.id]);
}

/// What the ledger knows of a guest whose host does not answer.
pub fn describe_listed(guest: &GuestSummary) -> Table {
    let mut facts = Table::default();
    facts
        .row(&[&"name", &guest.name])
        .row(&[&"id", &guest.id])
        .row(&[&"host", &place(&guest.host, guest.doubts)])
        .row(&[&"size", &format!("{} vCPUs, {}", guest.vcpus, bytes(guest.memory_bytes))])
        .row(&[&"state", &"unknown"]);
    guest.vm.iter().for_each(|vm| add_vm(&mut facts, vm));
    add_rules(&mut facts, &guest.rules, guest.broken_rule.as_ref());
    facts
}

pub fn describe(guest: &Guest) -> String {
    let state =
        if guest.doubts.maybe_deleted { LOST_OR_DELETED.into() } else { word(&guest.state) };
    let mut facts = Table::default();
    facts
        .row(&[&"name", &guest.name])
        .row(&[&"id", &guest.id])
        .row(&[&"host", &place(&guest.host, guest.doubts)])
        .row(&[&"pid", &or_dash(guest.pid)])
        .row(&[&"size", &format!("{} vCPUs, {}", guest.vcpus, bytes(guest.memory_bytes))])
        .row(&[&"state", &state])
        .row(&[&"epoch", &guest.epoch]);
    if let Some(shutdown) = guest.shutdown {
        let outlook = match shutdown {
            _ if shutdown.starts_again => "it boots again if it powers off within",
            _ if shutdown.force => "its power is cut in",
            _ => "it is given up in",
        };
        facts.row(&[&"shutdown", &format!("{outlook} {}", seconds(shutdown.left_s))]);
    }
    if guest.vm.is_none() {
        facts.row(&[&"steps", &guest.steps.iter().sum::<u64>()]);
    }
    facts.row(&[&"reboots", &guest.reboots]).row(&[&"moves", &guest.moves]);
    if let Some(build) = &guest.build {
        let renewal = if guest.outdated {
            "; its host has another build or QEMU, and a move renews it"
        } else {
            ""
        };
        facts.row(&[&"build", &format!("{build}{renewal}")]);
    }
    let lacks_guards = |vm| Release::of_build(guest.build.as_deref()).lacks_guards_for(vm);
    if guest.state != GuestState::Stopped && guest.vm.iter().any(lacks_guards) {
        facts.row(&[&"warning", &Release::WITHOUT_GUARDS]);
    }
    guest.vm.iter().for_each(|vm| add_vm(&mut facts, vm));
    add_rules(&mut facts, &guest.rules, guest.broken_rule.as_ref());
    if guest.doubts.rules_unknown {
        facts.row(&[&"rules", &"unknown, until a controller has told its host"]);
    }
    match why_not_running(guest).as_slice() {
        [] => facts.to_string(),
        reasons => format!("{facts}\n\nIt is not running, because:\n  {}", reasons.join("\n  ")),
    }
}

pub fn why_not_running(guest: &Guest) -> Vec<String> {
    let name = Tame(&guest.name);
    let mut reasons = Vec::new();
    if guest.state == GuestState::Lost {
        reasons.push("its process is gone".into());
        if guest.doubts.maybe_deleted {
            let id = &guest.id;
            reasons.push(format!("  if it was deleted: stillpoint guest delete {id}"));
        }
        if guest.rescued.is_none() && !guest.locked {
            reasons.push(format!("  to boot it anew: stillpoint guest recover {name} --afresh"));
        }
    }
    if let Some(snapshot) = &guest.rescued {
        reasons.push(format!("its last copy was saved as the snapshot {}", Tame(snapshot)));
        reasons.push(format!("  to bring it back: stillpoint guest recover {name}"));
    }
    if let Some(epoch) = guest.suspended_at {
        reasons.push(format!("it was suspended at epoch {epoch}"));
        reasons.push(format!("  to end that: stillpoint guest wake {name} --epoch {epoch}"));
    }
    for hold in &guest.holds {
        let (epoch, kind, holder) = (hold.epoch, word(&hold.kind), Tame(&hold.holder));
        let until = match (hold.ttl_left_s, kind.as_str()) {
            (Some(left), _) => format!("it lapses in {} unless it is renewed", seconds(left)),
            (None, "pause" | "disk_error") => "it lasts until it is resumed".into(),
            (None, "reboot") => "the reset runs when nothing else stops the guest".into(),
            (None, "power_off" | "panic") => "it lasts until the guest is booted again".into(),
            (None, _) => "it ends by itself".into(),
        };
        let age = seconds(hold.age_s);
        reasons.push(format!("{holder} took a {kind} hold at epoch {epoch}, {age} ago; {until}"));
        if hold.holder == stillpoint_protocol::LOST_WRITES_HOLDER {
            reasons.push(format!("  to discard its memory, first: stillpoint guest reboot {name}"));
        }
        let command = match kind.as_str() {
            "pause" | "snapshot" | "disk_error" => format!("resume {name} --epoch {epoch}"),
            "power_off" | "panic" if guest.locked => continue,
            "power_off" if !guest.outdated => format!("start {name}"),
            "power_off" | "panic" => format!("reboot {name}"),
            _ => continue,
        };
        reasons.push(format!("  to end that: stillpoint guest {command}"));
    }
    if guest.locked {
        reasons.push("it stays off for a patch, until its host's turn has ended".into());
        reasons.push(format!("  to see more: stillpoint guest maintenance {name}"));
    }
    reasons
}

pub fn chronicle(history: &History) -> Table {
    let mut table = Table::default();
    table.row(&[&"AGO", &"EPOCH", &"HOST", &"WHAT", &"HOLD", &"HOLDER"]);
    for event in &history.events {
        let hold =
            event.kind.zip(event.hold).map(|(kind, epoch)| format!("{} {epoch}", word(&kind)));
        let (hold, holder) = (or_dash(hold), or_dash(event.holder.as_ref()));
        table.row(&[&seconds(event.age_s), &event.epoch, &event.host, &event.what, &hold, &holder]);
    }
    table
}
