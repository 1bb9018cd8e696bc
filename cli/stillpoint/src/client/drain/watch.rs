//! Waits for a drain, and announces its hosts.

use std::collections::{BTreeMap, HashSet};
use std::ops::ControlFlow;
use std::time::Instant;

use anyhow::Result;
use clap::Args;
use stillpoint_api::{Drain, DrainState, DrainedHost, Limit, LostGuest, Span};

use super::describe::{blockers, headline, losses};
use crate::client::Session;
use crate::client::waiting::{follow, how_to_go_on};
use crate::exit::Unfinished;
use crate::terminal::{self, Progress, Tame, bytes, seconds};

#[derive(Args)]
pub struct Patience {
    /// Stop waiting once the drain has been blocked for this long, or `forever`
    #[arg(long, value_name = "DURATION", default_value = "10s")]
    wait_blocked: Limit<Span>,
}

/// What this run has told its user. The exit code speaks of that, and not of the drain's past.
#[derive(Default)]
struct Told {
    /// Safe to reboot, or retired.
    hosts: HashSet<String>,
    lost: BTreeMap<String, LostGuest>,
}

impl Told {
    fn tell(&mut self, drain: &Drain, json: bool, bar: &Progress) {
        // A drain takes back the loss of a VM that has returned as it was, stopped.
        let has_ended = matches!(drain.state, DrainState::Done | DrainState::Cancelled);
        let is_taken_back = |id: &String, _: &mut LostGuest| {
            has_ended && drain.lost.iter().all(|it| it.guest_id != *id)
        };
        for (_, loss) in self.lost.extract_if(.., is_taken_back) {
            if drain.blockers.iter().all(|it| it.guest != loss.guest) {
                bar.above(|| terminal::note(format!("{} is back, whole", Tame(&loss.guest))));
            }
        }
        for loss in &drain.lost {
            if self.lost.insert(loss.guest_id.clone(), loss.clone()).is_none() {
                bar.above(|| terminal::note(format!("{} is lost", Tame(&loss.guest))));
            }
        }
        for host in drain.hosts.iter().filter(|host| host.safe_to_reboot || host.retired) {
            if self.hosts.insert(host.name.clone()) {
                let name = Tame(&host.name);
                bar.above(|| match (host.retired, json) {
                    (true, _) => terminal::note(format!("{name} is retired")),
                    (false, true) => terminal::note(format!("{name} is safe to reboot")),
                    (false, false) => terminal::print(format!("{name} is safe to reboot")),
                });
            }
        }
    }

    fn missing<'a>(&self, drain: &'a Drain) -> impl Iterator<Item = &'a DrainedHost> {
        drain.hosts.iter().filter(|host| !self.hosts.contains(&host.name))
    }

    /// Why the command must not exit with 0.
    fn failures(&self, drain: &Drain) -> Vec<String> {
        let mut failures = Vec::new();
        match drain.state {
            DrainState::Done => {
                failures.extend(self.missing(drain).map(|host| match host.cordoned {
                    true => format!("{} was emptied, but is not safe to reboot now", host.name),
                    false => format!("{} is not safe to reboot: its cordon was ended", host.name),
                }));
                if !failures.is_empty() && !drain.blockers.is_empty() {
                    failures.push(blockers(&drain.blockers).to_string());
                }
            }
            DrainState::Cancelled => {
                failures
                    .push("the drain was cancelled; its cordons stay until they are ended".into());
                if !drain.blockers.is_empty() {
                    failures.push(blockers(&drain.blockers).to_string());
                }
            }
            DrainState::Running | DrainState::Blocked => failures.push(format!(
                "the drain is blocked\n{}\n{}",
                blockers(&drain.blockers),
                how_to_go_on("drain", &drain.id)
            )),
        }
        if !self.lost.is_empty() {
            failures.push(format!("guests were lost in the drain\n{}", losses(self.lost.values())));
        }
        failures
    }
}

/// Without `--json`, stdout gets one line for each host, the moment that it is safe, and no other.
pub async fn watch(session: &Session, id: &str, Patience { wait_blocked }: Patience) -> Result<()> {
    let mut bar = Progress::new();
    let (mut all_told, mut blocked_since) = (Told::default(), None);
    let mut estimate = (None, Instant::now());
    let told = &mut all_told;
    let look = move |drain: &Drain| {
        told.tell(drain, session.json, &bar);
        // A host that was emptied is safe again once its daemon, or the ledger, is back.
        let may_return = told.missing(drain).any(|host| host.cordoned);
        match drain.state {
            DrainState::Running => blocked_since = None,
            DrainState::Cancelled => return ControlFlow::Break(()),
            DrainState::Done if !may_return => return ControlFlow::Break(()),
            DrainState::Blocked | DrainState::Done => {
                let blocked_for = blocked_since.get_or_insert_with(Instant::now).elapsed();
                if wait_blocked.0.is_some_and(|Span(patience)| blocked_for >= patience) {
                    return ControlFlow::Break(());
                }
            }
        }
        if estimate.0 != drain.time_left_s || drain.in_flight == 0 {
            estimate = (drain.time_left_s, Instant::now());
        }
        let headline = headline(drain, estimate.1.elapsed().as_secs_f64());
        bar.show(drain.moved_bytes, drain.remaining_bytes, &headline);
        ControlFlow::Continue(())
    };
    let drain = follow(("drain", id), async || session.client.drain(id).await, look).await?;
    if session.json {
        terminal::print_json(&drain);
    }
    let failures = all_told.failures(&drain);
    if !failures.is_empty() {
        return Err(Unfinished(failures.join("\n")).into());
    }
    let (time, size) = (seconds(drain.elapsed_s), bytes(drain.moved_bytes));
    terminal::note(format!("drained in {time}; guests moved: {} ({size})", drain.moved_guests));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loss_fails_the_command_unless_the_drain_has_taken_it_back() {
        let (mut told, bar) = (Told::default(), Progress::new());
        let blocked = serde_json::json!({
            "id": "1", "state": "blocked", "dry_run": false, "doubts": [], "hosts": [],
            "blockers": [], "lost": [{"guest": "vm", "guest_id": "2", "host": "a"}], "in_flight": 0,
            "moved_guests": 0, "moved_bytes": 0, "remaining_bytes": 0, "elapsed_s": 0,
        });
        let blocked: Drain = serde_json::from_value(blocked).unwrap();
        let named = Drain { state: DrainState::Done, ..blocked.clone() };
        let whole = Drain { lost: Vec::new(), ..named.clone() };
        let failures = [blocked, named, whole].map(|drain| {
            told.tell(&drain, false, &bar);
            told.failures(&drain).concat().contains("guests were lost")
        });
        assert_eq!(failures, [true, true, false]);
    }
}
