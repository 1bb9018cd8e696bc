//! Feeds a machine its own stream: each byte once, however often it arrives.

use stillpoint_machine::{Machine, Pipe};

use crate::error::{Result, TransferError, ask};

#[derive(Default)]
pub(super) struct Inlet {
    pipe: Option<Box<dyn Pipe>>,
    fed_bytes: u64,
}

impl Inlet {
    /// `piece` lies at `offset` in the stream. Each pass feeds at least one of its bytes.
    pub async fn feed(&mut self, machine: &dyn Machine, offset: u64, piece: &[u8]) -> Result<()> {
        if offset > self.fed_bytes {
            let gap = format!("it skips from byte {} to {offset}", self.fed_bytes);
            return Err(TransferError::Malformed(gap));
        }
        let machine = machine.streaming()?;
        let pipe = match &mut self.pipe {
            Some(pipe) => pipe,
            none => none.insert(ask(machine.open_inlet()).await?),
        };
        while let Some(rest @ [_, ..]) = piece.get((self.fed_bytes - offset) as usize..) {
            match ask(pipe.write(rest)).await {
                Ok(taken) => self.fed_bytes += taken as u64,
                // The machine knows why it takes no more.
                Err(cause) => return Err(ask(machine.flow()).await.err().unwrap_or(cause)),
            }
        }
        Ok(())
    }
}
