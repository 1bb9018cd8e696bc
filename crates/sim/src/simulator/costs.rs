//! Faults may cost time and attempts, but only so much, and nothing may be lost without one.

use std::time::Duration;

use stillpoint_history::{Event, Fault, Harm, Nanos};

use super::profile::Profile;

/// While a source can reach a working ledger, a failed attempt stops its guest for at most this.
const LONGEST_STALL: Duration = Duration::from_secs(2);

/// How long controllers may take to pick up their work after a fault among them.
const TAKEOVER: Nanos = 5_000_000_000;

/// Once nothing disturbs it, a copy of a few pages ends within this.
const LONGEST_COPY: Duration = Duration::from_secs(15);

pub struct Stretch {
    pub host: String,
    pub from: Nanos,
    pub until: Nanos,
}

/// Something that only a fault can excuse.
pub enum Cost {
    /// A final pause that ended with the guest still on its source.
    Stall(Stretch),
    /// From an attempt's start on its source, until the seal or the abort.
    Copy(Stretch),
    /// An attempt that had time aborted, or a call was turned away.
    Setback(String),
    /// A living guest was called lost or unknown. Only a ledger that has forgotten, and has been
    /// kept from hearing a host since, may do that.
    Mistake(String),
}

pub fn unexcused(costs: &[Cost], events: &[Event], profile: &Profile) -> Vec<String> {
    let calm_from = profile.calm_from();
    let faults = events.iter().filter_map(|event| match event {
        Event::Fault(fault) if fault.harm != Harm::LedgerRestarted => Some(fault),
        _ => None,
    });
    let faults: Vec<_> = faults.collect();
    let noise = profile.noise;
    let loses_time = noise.loses_time();
    let complaint = |cost: &Cost| match cost {
        Cost::Copy(copy) => {
            let disturbed = faults.iter().filter_map(|fault| fault.until).chain([calm_from]);
            let time = Duration::from_nanos(
                copy.until.saturating_sub(disturbed.fold(copy.from, Nanos::max)),
            );
            (time > LONGEST_COPY)
                .then(|| format!("a copy from {} took {time:?} of calm", copy.host))
        }
        Cost::Mistake(what) => {
            let forgot = |fault: &&Fault| fault.harm == Harm::LedgerForgot;
            let is_excused =
                faults.iter().any(forgot) && (loses_time || !faults.iter().all(forgot));
            (!is_excused).then(|| what.clone())
        }
        _ if loses_time => None,
        Cost::Stall(stall) => {
            let time = Duration::from_nanos(stall.until - stall.from);
            let is_excused = faults.iter().any(|fault| excuses(fault, stall));
            (time > LONGEST_STALL && !is_excused)
                .then(|| format!("an abort on {} stalled its guest for {time:?}", stall.host))
        }
        Cost::Setback(what) => {
            (faults.is_empty() && noise.reset == 0).then(|| format!("without any fault, {what}"))
        }
    };
    costs.iter().filter_map(complaint).collect()
}

fn excuses(fault: &Fault, stall: &Stretch) -> bool {
    let on_control = matches!(fault.harm, Harm::ControlDisturbed | Harm::LedgerForgot);
    let has_lasted = fault.until.is_none_or(|until| until + TAKEOVER >= stall.from);
    (on_control || fault.node == stall.host) && fault.from <= stall.until && has_lasted
}
