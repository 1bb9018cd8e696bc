//! Waits for a drain, and announces its hosts.

use std::collections::HashSet;
use std::ops::ControlFlow;
use std::time::Instant;

use anyhow::Result;
use clap::Args;
use stillpoint_api::{Drain, DrainState, Limit, Span};

use super::describe::{blockers, headline};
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

/// Without `--json`, stdout gets one line for each host, the moment that it is safe, and no other.
pub async fn watch(session: &Session, id: &str, Patience { wait_blocked }: Patience) -> Result<()> {
    let mut bar = Progress::new();
    let (mut announced, mut blocked_since) = (HashSet::new(), None);
    let mut estimate = (None, Instant::now());
    let told = &mut announced;
    let look = move |drain: &Drain| {
        for host in drain.hosts.iter().filter(|host| host.safe_to_reboot) {
            if !session.json && told.insert(host.name.clone()) {
                bar.above(|| terminal::print(format!("{} is safe to reboot", Tame(&host.name))));
            }
        }
        match drain.state {
            DrainState::Done | DrainState::Cancelled => return ControlFlow::Break(()),
            DrainState::Running => blocked_since = None,
            DrainState::Blocked => {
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
    let failure = match drain.state {
        DrainState::Done => {
            let untold = drain.hosts.iter().filter(|host| !announced.contains(&host.name));
            for host in untold.filter(|host| !host.safe_to_reboot) {
                let name = Tame(&host.name);
                terminal::note(format!(
                    "{name} is done, but not safe to reboot now; see `host list`"
                ));
            }
            let (time, size) = (seconds(drain.elapsed_s), bytes(drain.moved_bytes));
            terminal::note(format!(
                "drained in {time}; guests moved: {} ({size})",
                drain.moved_guests
            ));
            return Ok(());
        }
        DrainState::Cancelled => "the drain was cancelled; its hosts stay cordoned".into(),
        _ => format!("the drain is blocked\n{}\n{}", blockers(&drain), how_to_go_on("drain", id)),
    };
    Err(Unfinished(failure).into())
}
