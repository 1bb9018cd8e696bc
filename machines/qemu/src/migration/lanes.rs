//! What a lane does with a VM's RAM: it reads the pages that QEMU has named, or stores them.
#![allow(unsafe_code)]

use stillpoint_machine::{MachineError, PAGE_BYTES, PageNumber, Result};
use stillpoint_supervisor::lanes::Store;
use stillpoint_supervisor::meter::Gauges;
use stillpoint_supervisor::server::cannot;
use stillpoint_supervisor::words::Words;

use crate::board::Shared;

impl Store for Shared {
    fn pages(&self) -> PageNumber {
        (self.ram.read().bytes / PAGE_BYTES as u64) as PageNumber
    }

    fn gauges(&self) -> &Gauges {
        &self.signals.gauges
    }

    fn read(&self, pages: &[PageNumber], buffer: &mut Words) -> Result<Vec<bool>> {
        let outgoing = self.board.lock().outgoing.clone();
        let Some(naming) = outgoing.as_ref().and_then(|it| it.naming()) else {
            outgoing.map(|it| it.flow()).transpose()?;
            return Err(MachineError::Failed("the VM's stream names no pages".into()));
        };
        // SAFETY: the daemon lends the buffer for the call.
        naming.read(pages, unsafe { buffer.as_bytes() }).map_err(cannot("read the VM's memory"))
    }

    fn write(&self, pages: &[PageNumber], zeroed: &[PageNumber], buffer: &mut Words) -> Result<()> {
        // SAFETY: the daemon lends the buffer for the call.
        let written = self.intake.write(pages, zeroed, unsafe { buffer.as_bytes() });
        // The relay knows why there is no QEMU to take them.
        written.map_err(|cause| self.board.lock().check_inlet().err().unwrap_or(cause))
    }
}
