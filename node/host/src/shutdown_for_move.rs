//! Shutdowns that a move orders or meets. A guest's own authority starts it afterwards.

use std::time::Duration;

use stillpoint_machine::{Machine, MachineError, Result, Status};
use stillpoint_protocol::{Ability, COMMAND_BUDGET, Plan, Release};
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

/// Fails if the destination would drop the guest's shutdown. Only a seal makes a success final.
pub async fn check_is_kept(machine: &dyn Machine, plan: &Plan) -> Result<()> {
    // An old controller names no release, but orders a restart only where it works.
    if plan.restarts || plan.destination.is_some_and(|it| it.can(Ability::ShutDownAndStart)) {
        return Ok(());
    }
    match machine.status().await {
        // Nobody wants this one obeyed, and it would hold the guest back for ten minutes.
        Ok(status) if status.state.is_restarting() && plan.destination.is_none() => Ok(()),
        Ok(status) if status.state.pending_shutdown().is_some() => failed(format!(
            "the guest has a shutdown under way, and {} is not known to run a release that keeps it",
            plan.attempt.ticket.to
        )),
        // A sealed state that has outlived its process must still be handed over.
        Ok(_) | Err(MachineError::Gone) => Ok(()),
        Err(cause) => Err(cause),
    }
}

/// Refuses a start with which an old process would forget to boot the VM that a move has shut down.
pub fn check_start(status: &Status) -> Result<()> {
    let is_obeying = status.state.is_restarting() && status.state.pending_shutdown().is_some();
    if is_obeying && !Release::of_build(status.build.as_deref()).can(Ability::StartOnceOff) {
        let cause =
            "a move has asked the guest to shut down, and it boots again by itself once it has";
        return Err(MachineError::Invalid(cause.into()));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use stillpoint_runstate::{AttemptId, Authority};

    use super::*;

    #[test]
    fn only_an_old_process_is_spared_a_start_while_it_obeys_a_move() {
        let mut guest = Authority::owner();
        let takes_start = |guest: &Authority, build: &str| {
            let status = serde_json::json!({"state": guest.state(), "steps": [], "build": build});
            check_start(&serde_json::from_value(status).unwrap()).is_ok()
        };
        assert!(takes_start(&guest, "0.5.0"));
        guest.order(&Order::ShutDownFor { attempt: AttemptId(1), within: LOOK_EVERY }).unwrap();
        assert!(!takes_start(&guest, "0.5.0") && takes_start(&guest, "0.5.1"));
    }
}
