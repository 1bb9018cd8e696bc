//! Feeds a machine its own stream: each byte once, however often it arrives.

use stillpoint_machine::{Machine, Pipe};

use crate::error::{Result, TransferError, ask};
use crate::packing::{Codec, Codecs};

#[derive(Default)]
pub(super) struct Inlet {
    pipe: Option<Box<dyn Pipe>>,
    fed_bytes: u64,
    codecs: Codecs,
    unpacked: Vec<u8>,
}

impl Inlet {
    /// The machine ends its pipe with each saved state, so the next piece gets another.
    pub fn reopen(&mut self) {
        self.pipe = None;
    }

    /// `piece` lies at `offset` in the stream. Each pass feeds at least one of its bytes.
    pub async fn feed(
        &mut self,
        machine: &dyn Machine,
        offset: u64,
        piece: &[u8],
        packing: Option<(Codec, u32)>,
    ) -> Result<()> {
        if offset > self.fed_bytes {
            let gap = format!("it skips from byte {} to {offset}", self.fed_bytes);
            return Err(TransferError::Malformed(gap));
        }
        let piece = match packing {
            Some((codec, length)) => {
                self.unpacked.resize(length as usize, 0);
                self.codecs.unpack(codec, piece, &mut self.unpacked)?;
                &self.unpacked
            }
            None => piece,
        };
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
