//! Shuts down a guest that no live move can carry. Its own authority starts it afterwards.

use std::time::Duration;

use stillpoint_machine::{Machine, MachineError, Result};
use stillpoint_protocol::{COMMAND_BUDGET, Plan};
use stillpoint_runstate::{Order, RunState};
use tokio::time::{Instant, sleep};

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// Of the attempt's time. The rest is for its copy.
const SHARE: f64 = 0.75;

/// Returns once the guest does not run, if the plan asks for that. It is never forced.
pub async fn shut_down(machine: &dyn Machine, plan: &Plan) -> Result<()> {
    if !plan.restarts {
        return Ok(());
    }
    let order = Order::ShutDownFor { attempt: plan.attempt.ticket.attempt, within: plan.time_left };
    let (began, patience) = (Instant::now(), plan.time_left.mul_f64(SHARE));
    machine.order(&order, COMMAND_BUDGET).await?;
    loop {
        let state = machine.status().await?.state;
        // A brief pause only puts its shutdown off.
        let is_still = state.run_state() != RunState::Running && !state.stops().is_empty();
        let is_pending = state.pending_shutdown().is_some();
        if state.is_off() || is_still || !is_pending && state.run_state() != RunState::Running {
            return Ok(());
        } else if !is_pending {
            return Err(MachineError::Failed(
                "a caller has called the guest's shutdown off".into(),
            ));
        } else if began.elapsed() >= patience {
            let seconds = patience.as_secs();
            let cause =
                format!("the guest has not shut down within {seconds} s of its power button");
            return Err(MachineError::Failed(cause));
        }
        sleep(LOOK_EVERY).await;
    }
}
