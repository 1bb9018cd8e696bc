//! Faults may cost time and attempts, but only so much, and nothing may be lost without one.

use std::ops::Range;
use std::time::Duration;

use stillpoint_checker::{Event, Fault, Harm, Nanos};
use stillpoint_handoff::Ticket;

use super::fleet::Fleet;
use super::local_disks::time_for_larger_memory;
use super::network::LATEST_MESSAGE;

/// Unless one of its two hosts has a fault, an attempt stops its guest for at most this.
const LONGEST_STALL: Duration = Duration::from_secs(1);

/// How long two hosts may take to find each other again after a fault.
const RECONNECT: Nanos = 2_000_000_000;

/// For how long after a fault calls may still be turned away, and moves abort.
const AFTERMATH: Nanos = 10_000_000_000;

/// Once nothing disturbs it, a copy of a few pages ends within this.
const LONGEST_COPY: Duration = Duration::from_secs(15);

pub struct Stretch {
    pub ticket: Ticket,
    pub from: Nanos,
    pub until: Nanos,
}

/// Something that only a fault can excuse.
pub enum Cost {
    /// A final pause, until it was lifted or either copy went on.
    Stall(Stretch),
    /// From an attempt's start on its source, until the seal or the abort.
    Copy(Stretch),
    /// An attempt that had time aborted, or a call was turned away. It began at that time.
    Setback(String, Nanos),
    /// A final answer denied what exists, or an acknowledged order, rule or limit did not hold.
    Mistake(String),
    /// The ledger acted on what it had before a loss, and has had no word of since.
    Lapse(String),
    /// A guest was recovered from a file that a later move or recovery had outdated.
    OldState(String),
    /// A restart forgot a snapshot, whose first call lasted from one time until the other.
    Retaken(String, Range<Nanos>),
}

pub fn unexcused(costs: &[(Nanos, Cost)], events: &[Event], fleet: &Fleet) -> Vec<String> {
    let faults = events.iter().filter_map(|event| match event {
        Event::Fault(fault) if fault.harm != Harm::LedgerRestarted => Some(fault),
        _ => None,
    });
    let faults: Vec<_> = faults.collect();
    let complaints = costs.iter().map(|(at, cost)| {
        let earlier = faults.iter().copied().filter(|fault| fault.from <= *at);
        complaint(cost, *at, &earlier.collect::<Vec<_>>(), fleet)
    });
    complaints.flatten().collect()
}

/// Only the `faults` that had begun `at` the time of the cost can excuse it.
fn complaint(cost: &Cost, at: Nanos, faults: &[&Fault], fleet: &Fleet) -> Option<String> {
    let (storm, noise, calm_from) = (&fleet.storm, fleet.profile.noise, fleet.profile.calm_from());
    let loses_time = noise.loses_time();
    let noise_ends = calm_from + LATEST_MESSAGE.as_nanos() as Nanos + RECONNECT;
    let forgot_at = storm.forgettings.lock().first().copied().filter(|first| *first <= at);
    let lost_a_disk = storm.wipes.lock().iter().any(|(_, wiped)| *wiped <= at)
        || faults.iter().any(|it| it.harm.ends_machine() && it.until.is_none());
    let unless = |is_excused: bool, what: &String| (!is_excused).then(|| what.clone());
    match cost {
        // The hosts' record of the later move is gone.
        Cost::OldState(what) => {
            unless(lost_a_disk || faults.iter().any(|it| it.harm.ends_machine()), what)
        }
        // Its host could not tell enough others.
        Cost::Retaken(what, call) => {
            let hinders = |it: &&Fault| {
                it.harm != Harm::LedgerForgot && it.from <= call.end && has_lasted(it, call.start)
            };
            unless(loses_time && call.start <= noise_ends || faults.iter().any(hinders), what)
        }
        Cost::Stall(stall) => {
            let time = Duration::from_nanos(stall.until - stall.from);
            let is_excused = loses_time && stall.from <= noise_ends
                || faults.iter().any(|fault| excuses(fault, stall));
            (time > LONGEST_STALL && !is_excused)
                .then(|| format!("attempt {} stalled its guest for {time:?}", stall.ticket.attempt))
        }
        _ if storm.deceived_at.get().is_some_and(|deceived| *deceived <= at) => None,
        Cost::Copy(copy) => {
            let disturbed = faults.iter().filter_map(|fault| fault.until).chain([calm_from]);
            let time = Duration::from_nanos(
                copy.until.saturating_sub(disturbed.fold(copy.from, Nanos::max)),
            );
            (time > LONGEST_COPY + time_for_larger_memory(&fleet.profile))
                .then(|| format!("a copy from {} took {time:?} of calm", copy.ticket.from))
        }
        // Both the ledger and the hosts that it heard have lost the list of hosts.
        Cost::Mistake(what) => unless(forgot_at.is_some() && lost_a_disk, what),
        // The ledger has lost it, and has been kept from hearing the hosts that have it.
        Cost::Lapse(what) => {
            let is_deaf = |forgot_at| {
                let mut others = faults.iter().filter(|it| it.harm != Harm::LedgerForgot);
                loses_time || lost_a_disk || others.any(|it| has_lasted(it, forgot_at))
            };
            unless(forgot_at.is_some_and(is_deaf), what)
        }
        Cost::Setback(what, began) => {
            let since = began.saturating_sub(AFTERMATH);
            // A host whose switch has not confirmed its cut takes no guest until that cannot act.
            let lapse = fleet
                .profile
                .fencing
                .as_ref()
                .map(|it| (it.timeout + it.lapse).as_nanos() as Nanos);
            let may_be_cut = |it: &Fault| {
                it.harm.ends_machine() && lapse.is_some_and(|lapse| it.from + lapse >= since)
            };
            let is_excused = (loses_time || noise.reset > 0) && since <= noise_ends
                || faults.iter().any(|it| has_lasted(it, since) || may_be_cut(it));
            (!is_excused).then(|| format!("without a recent fault, {what}"))
        }
    }
}

fn has_lasted(fault: &Fault, time: Nanos) -> bool {
    fault.until.is_none_or(|until| until + RECONNECT >= time)
}

fn excuses(fault: &Fault, stall: &Stretch) -> bool {
    [&stall.ticket.from, &stall.ticket.to].contains(&&fault.node) && has_lasted(fault, stall.from)
}
