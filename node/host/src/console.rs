//! Carries calls on a VM's serial port to its process, and waits for output.

use std::time::Duration;

use stillpoint_api::{ConsoleCall, ConsoleOutput, Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_machine::{MachineError, Printed, Typed};
use tokio::time::{Instant, sleep};

use crate::Host;

const LOOK_EVERY: Duration = Duration::from_millis(25);

impl Host {
    pub(crate) async fn use_console(
        &self,
        guest: GuestId,
        call: ConsoleCall,
        deadline: Instant,
    ) -> Result<ConsoleOutput> {
        call.check()?;
        let ConsoleCall { input, after, wait, request_id } = call;
        let request_id = request_id.ok_or_else(|| Problem::invalid("request_id is missing"))?;
        let mut typed = (!input.is_empty()).then_some(Typed { request_id, bytes: input });
        let patience = deadline.saturating_duration_since(Instant::now()) * 2 / 3;
        let until = Instant::now() + wait.map_or(Duration::ZERO, |it| it.0).min(patience);
        loop {
            let keys = typed.as_ref();
            let printed = self.at_owner(guest, deadline, |copy| async move {
                if copy.machine.shape().machine.is_none() {
                    return Err(MachineError::Invalid("only a real VM has a console".into()));
                }
                copy.machine.console(keys, after).await
            });
            let Printed { bytes, next, skipped } = printed.await?;
            if !bytes.is_empty() || Instant::now() + LOOK_EVERY >= until {
                return Ok(ConsoleOutput { output: bytes, next, skipped });
            }
            typed = None;
            sleep(LOOK_EVERY).await;
        }
    }
}
