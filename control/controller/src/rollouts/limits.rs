//! A rollout's limits, as a start gives them and a resume changes them.

use std::collections::BTreeMap;
use std::time::Duration;

use jiff::tz::TimeZone;
use stillpoint_api::{NewRollout, Problem, Result, ResumeRollout, Until, check_label};
use stillpoint_state::drains::record::DrainRecord;
use stillpoint_state::request::hash_terms;
use stillpoint_state::rollouts::record::{Canary, Rollout, Soak};
use stillpoint_state::view::View;

const PATCH_TIMEOUT: Duration = Duration::from_secs(3600);

const MAX_LIMITED_KEYS: usize = 8;

pub fn window_end(until: Option<&Until>, wall_ms: u64) -> Result<Option<u64>> {
    let Some(until) = until else { return Ok(None) };
    match until.resolve(wall_ms, TimeZone::UTC).map_err(Problem::invalid)? {
        end if end > wall_ms => Ok(Some(end)),
        _ => Err(Problem::invalid("until is in the past")),
    }
}

fn check(terms: &Rollout) -> Result<()> {
    let refusal = match terms {
        Rollout { max_hosts_down: 0, .. } => "max_hosts_down is at least 1".into(),
        Rollout { max_emptying: Some(0), .. } => "max_hosts_at_once is at least 1".into(),
        _ if terms.max_down_per.values().any(|it| *it == 0) => "max_down_per is at least 1".into(),
        _ if terms.max_down_per.len() > MAX_LIMITED_KEYS => {
            format!("max_down_per has at most {MAX_LIMITED_KEYS} keys")
        }
        _ => {
            return terms
                .max_down_per
                .keys()
                .try_for_each(|it| check_label("max_down_per", it, "1"));
        }
    };
    Err(Problem::invalid(refusal))
}

/// A misspelt key would limit nothing.
pub fn check_labelled(
    view: &View,
    order: &DrainRecord,
    keys: &BTreeMap<String, u32>,
) -> Result<()> {
    for key in keys.keys() {
        let mut hosts = order.hosts.iter().map(|name| &view.hosts[name]);
        if let Some(host) = hosts.find(|host| host.label(key).is_none() && !host.intent.retired) {
            let detail = format!("max_down_per needs the label {key}, which {} lacks", host.name);
            return Err(Problem::invalid(detail));
        }
    }
    Ok(())
}

/// All but the window, which may be given relative to the first delivery.
pub fn of_start(new: &NewRollout) -> Result<Rollout> {
    let soak = new.soak.map(|span| span.0).filter(|length| !length.is_zero());
    let terms = Rollout {
        max_hosts_down: new.max_hosts_down.unwrap_or(1),
        max_emptying: new.max_hosts_at_once,
        max_failures: new.max_failures.unwrap_or(0),
        max_down_per: new.max_down_per.clone(),
        checks: new.checks,
        soak: soak.map(|length| Soak { length, ..Soak::default() }),
        patch_timeout: new.patch_timeout.map_or(PATCH_TIMEOUT, |span| span.0),
        replace_failed: new.replace_failed,
        canary: new.canary.or(soak.map(|_| 1)).map(|hosts| Canary { hosts, trial: 0 }),
        first_budget: Some(hash_terms(&(&new.until, new.max_failures.unwrap_or(0)))),
        ..Rollout::default()
    };
    check(&terms)?;
    if new.canary.is_some_and(|canary| !(1..=terms.max_hosts_down).contains(&canary)) {
        return Err(Problem::invalid("canary is from 1 to max_hosts_down"));
    }
    if terms.patch_timeout.is_zero() {
        return Err(Problem::invalid("patch_timeout must be more than zero"));
    }
    if new.hosts.is_empty() && new.labels.is_empty() {
        return Err(Problem::invalid("a rollout needs hosts, or labels to find them by"));
    }
    Ok(terms)
}

/// A hash of those that its request gave, but for the window and the failures.
pub fn first_limits(terms: &Rollout) -> u64 {
    let Rollout { max_hosts_down, max_emptying, patch_timeout, replace_failed, .. } = terms;
    let (canaries, soak) =
        (terms.canary.map(|it| it.hosts), terms.soak.as_ref().map(|it| it.length));
    let counts = (max_hosts_down, max_emptying, &terms.max_down_per, canaries);
    let others = (patch_timeout, replace_failed, terms.checks, soak);
    terms.first_limits.unwrap_or_else(|| hash_terms(&(counts, others)))
}

/// Whether it has keys that 0.5.1 lacks.
pub fn changes_limits(resume: &ResumeRollout) -> bool {
    let ResumeRollout { until, max_failures, request_id, .. } = resume.clone();
    *resume != ResumeRollout { until, max_failures, request_id, ..ResumeRollout::default() }
}

pub fn resume(terms: &mut Rollout, resume: &ResumeRollout, wall_ms: u64) -> Result<()> {
    if changes_limits(resume) {
        terms.first_limits = Some(first_limits(terms));
    }
    let kept = terms.until_ms.filter(|end| *end > wall_ms);
    terms.until_ms = window_end(resume.until.as_ref(), wall_ms)?.or(kept);
    terms.max_failures = resume.max_failures.unwrap_or(terms.max_failures);
    terms.max_hosts_down = resume.max_hosts_down.unwrap_or(terms.max_hosts_down);
    terms.max_emptying = resume.max_hosts_at_once.or(terms.max_emptying);
    terms.checks = resume.checks.unwrap_or(terms.checks);
    resume.max_down_per.iter().for_each(|limits| terms.max_down_per.clone_from(limits));
    match (terms.soak.as_mut().filter(|soak| !soak.is_over), resume.soak) {
        (Some(soak), Some(length)) if length.0.is_zero() => {
            *soak = Soak { length: length.0, is_over: true, ..Soak::default() }
        }
        (Some(soak), length) => {
            soak.length = length.map_or(soak.length, |it| it.0);
            if soak.trouble.take().is_some() {
                soak.watched.clear();
            }
        }
        (None, Some(length)) if !length.0.is_zero() => {
            return Err(Problem::invalid("the rollout has no soak that is still to end"));
        }
        (None, _) => {}
    }
    check(terms)
}
