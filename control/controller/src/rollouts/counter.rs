//! Hands out the hosts that runners ask for, many in one write.
//!
//! All such writes of a rollout conflict, which keeps its limits exact. One for each host would
//! allow a rollout only as many turns a second as the ledger answers writes in a row.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use stillpoint_api::{Cause, Problem, Result, TurnState};
use stillpoint_protocol::spawn;
use stillpoint_state::key::Key;
use stillpoint_state::store::Edit;
use tokio::sync::oneshot;

use super::patching::begin;
use crate::Controller;

pub struct Request {
    pub host: String,
    pub claim: u64,
    /// The host has just told this controller that it is empty and cordoned.
    pub is_confirmed: bool,
    pub cause: Option<Arc<Cause>>,
}

type Waiter = (Request, oneshot::Sender<Result<bool>>);

/// Those who wait, for each rollout that has a write under way.
#[derive(Default)]
pub struct Counter(Mutex<BTreeMap<String, Vec<Waiter>>>);

impl Controller {
    /// Returns whether this request had the host already.
    pub(super) async fn claim_host(&self, id: &str, request: Request) -> Result<bool> {
        let (answer, answered) = oneshot::channel();
        let start = || {
            spawn(self.shared().serve_counter(id.to_owned()));
            Vec::new()
        };
        self.rollout_counter
            .0
            .lock()
            .entry(id.into())
            .or_insert_with(start)
            .push((request, answer));
        answered.await.map_err(|_| Problem::unreachable("this controller is stopping"))?
    }

    async fn serve_counter(self: Arc<Self>, id: String) {
        let mut waiters = Vec::<Waiter>::new();
        loop {
            {
                let mut queues = self.rollout_counter.0.lock();
                waiters.append(queues.entry(id.clone()).or_default());
                waiters.retain(|(_, answer)| !answer.is_closed());
                if waiters.is_empty() {
                    return drop(queues.remove(&id));
                }
            }
            let requests = || waiters.iter().map(|(request, _)| request);
            let answers =
                self.transact_for_client(|edit| Ok(self.grant(edit, &id, requests()))).await;
            let answers = answers.unwrap_or_else(|problem| vec![Some(Err(problem)); waiters.len()]);
            for (waiter, answer) in std::mem::take(&mut waiters).into_iter().zip(answers) {
                match answer {
                    Some(answer) => _ = waiter.1.send(answer),
                    None => waiters.push(waiter),
                }
            }
        }
    }

    /// None for each request that must wait for the next write. The first never does.
    fn grant<'r>(
        &self,
        edit: &mut Edit,
        id: &str,
        requests: impl Iterator<Item = &'r Request>,
    ) -> Vec<Option<Result<bool>>> {
        let mut answers = Vec::new();
        for Request { host: name, claim, is_confirmed, cause } in requests {
            // The view does not show what this edit has written.
            if edit.is_full() || edit.has_written(&Key::Intent(name.clone())) {
                answers.push(None);
                continue;
            }
            edit.causes.extend(cause.clone().map(|cause| (name.clone(), cause)));
            let granted = answers.iter().filter(|it| matches!(it, Some(Ok(false)))).count() as u32;
            answers.push(Some(self.turn_named(edit.view, id, name).and_then(|(rollout, host)| {
                if rollout.state_of(host) == TurnState::Ready && !is_confirmed {
                    // Not final, since another controller may have a path to the host.
                    return Err(Problem::unsent(format!(
                        "{name} has not confirmed to this controller that it is empty and cordoned"
                    )));
                }
                begin(edit, rollout, host, *claim, granted, self.wall_ms())
            })));
        }
        answers
    }
}
