//! Shutdowns that a move orders or meets. A guest's own authority starts it afterwards.

use std::time::Duration;

use stillpoint_machine::{Machine, MachineError, Result};
use stillpoint_protocol::{COMMAND_BUDGET, Plan};
use stillpoint_runstate::Order;
use tokio::time::{Instant, sleep};

const LOOK_EVERY: Duration = Duration::from_millis(20);
/// Of the attempt's time. The rest is for its copy.
const SHARE: f64 = 0.75;

fn failed<T>(cause: impl Into<String>) -> Result<T> {
    Err(MachineError::Failed(cause.into()))
}

/// Returns once the guest is at rest, if the plan asks for that. It is never forced.
pub async fn shut_down(machine: &dyn Machine, plan: &Plan) -> Result<()> {
    if !plan.restarts {
        return Ok(());
    }
    let attempt = plan.attempt.ticket.attempt;
    let (began, patience) = (Instant::now(), plan.time_left.mul_f64(SHARE));
    machine.order(&Order::ShutDownFor { attempt, within: plan.time_left }, COMMAND_BUDGET).await?;
    loop {
        let state = machine.status().await?.state;
        let shutdown = state.pending_shutdown();
        if state.is_at_rest() {
            return Ok(());
        } else if !shutdown.is_some_and(|it| it.is_for(attempt) || !state.is_restarting()) {
            return failed("a caller has called the guest's shutdown off");
        } else if began.elapsed() >= patience {
            let seconds = patience.as_secs();
            return failed(format!(
                "the guest has not shut down within {seconds} s of its power button"
            ));
        }
        sleep(LOOK_EVERY).await;
    }
}

/// A move that restarts its guest has no blackout limit, so it must end if the guest is to run.
pub async fn check_at_rest(machine: &dyn Machine, plan: &Plan) -> Result<()> {
    if plan.restarts && !machine.status().await?.state.is_at_rest() {
        return failed("a caller has let the guest run, and this move has no blackout limit");
    }
    Ok(())
}

/// Returns when [`check_at_rest`] fails.
pub async fn until_roused(machine: &dyn Machine, plan: &Plan) -> MachineError {
    if !plan.restarts {
        return std::future::pending().await;
    }
    loop {
        sleep(LOOK_EVERY).await;
        if let Err(cause) = check_at_rest(machine, plan).await {
            return cause;
        }
    }
}
