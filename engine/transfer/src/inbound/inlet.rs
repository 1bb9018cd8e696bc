//! Feeds a machine its own stream: each byte once, however often it arrives.

use stillpoint_machine::{Machine, Pipe};

use crate::error::{Result, TransferError, ask};

#[derive(Default)]
pub(super) struct Inlet {
    pipe: Option<Box<dyn Pipe>>,
    fed_bytes: u64,
    zstd: Option<zstd::bulk::Decompressor<'static>>,
}

impl Inlet {
    /// `piece` lies at `offset` in the stream. Each pass feeds at least one of its bytes.
    pub async fn feed(
        &mut self,
        machine: &dyn Machine,
        offset: u64,
        piece: &[u8],
        unpacked: Option<u32>,
    ) -> Result<()> {
        if offset > self.fed_bytes {
            let gap = format!("it skips from byte {} to {offset}", self.fed_bytes);
            return Err(TransferError::Malformed(gap));
        }
        let plain = unpacked.map(|length| self.unpack(piece, length as usize)).transpose()?;
        let (machine, piece) = (machine.streaming()?, plain.as_deref().unwrap_or(piece));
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

    fn unpack(&mut self, packed: &[u8], length: usize) -> Result<Vec<u8>> {
        let plain = self.zstd.get_or_insert_default().decompress(packed, length);
        plain.ok().filter(|plain| plain.len() == length).ok_or_else(|| {
            TransferError::Malformed(format!("a piece does not unpack to {length} bytes"))
        })
    }
}
