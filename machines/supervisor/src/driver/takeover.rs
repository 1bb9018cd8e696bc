//! The handoff with libvirt, as calls to a VM's supervisor.

use std::os::fd::OwnedFd;
use std::time::Duration;

use async_trait::async_trait;
use stillpoint_handoff::takeover::Ours;
use stillpoint_machine::takeover::{Look, Takeover, TheirQemu};
use stillpoint_machine::{Machine, MachineError, Result};

use super::failed;
use super::machine::ProcessMachine;
use crate::protocol::{Call, Reply, TakeoverCall};

const PING_EVERY: Duration = Duration::from_millis(100);

impl ProcessMachine {
    async fn take_step(&self, call: TakeoverCall, stream: Option<OwnedFd>) -> Result<Reply> {
        self.calls.call(Call::Takeover(call), Vec::from_iter(stream)).await
    }
}

fn misfit() -> MachineError {
    failed("understand the guest process", "its reply does not fit the call")
}

#[async_trait]
impl Takeover for ProcessMachine {
    async fn look(&self) -> Result<Look> {
        let look = match self.take_step(TakeoverCall::Look, None).await {
            Ok(Reply::Takeover(look)) => look,
            Ok(_) => return Err(misfit()),
            Err(MachineError::Gone) => Look { ours: Ours::Gone, failure: None, minds_disks: true },
            Err(cause) => return Err(cause),
        };
        if look.ours == Ours::Gone {
            self.destroy().await;
        }
        Ok(look)
    }

    async fn receive(&self, theirs: &TheirQemu, stream: OwnedFd) -> Result<()> {
        self.take_step(TakeoverCall::BeginImport, Some(stream)).await?;
        self.take_step(TakeoverCall::Receive(theirs.clone()), None).await.map(drop)
    }

    async fn mend(&self) -> Result<u64> {
        match self.take_step(TakeoverCall::Mend, None).await? {
            Reply::Count(pages) => Ok(pages),
            _ => Err(misfit()),
        }
    }

    async fn start(&self, runs: bool) -> Result<()> {
        self.take_step(TakeoverCall::Start { runs }, None).await.map(drop)
    }

    async fn doubt(&self) -> Result<()> {
        self.take_step(TakeoverCall::Doubt, None).await.map(drop)
    }

    async fn seal_and_send(&self, stream: OwnedFd, within: Duration) -> Result<()> {
        self.take_step(TakeoverCall::BeginExport, Some(stream)).await?;
        // The supervisor takes the final pause itself, so no reply asks for these.
        let keep_alive = async {
            while self.perform(Call::Ping).await.is_ok() {
                tokio::time::sleep(PING_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            sent = self.take_step(TakeoverCall::SealAndSend { within }, None) => sent.map(drop),
            () = keep_alive => Err(MachineError::Silent),
        }
    }
}
