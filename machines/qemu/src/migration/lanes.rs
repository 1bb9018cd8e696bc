//! What a lane does with a VM's RAM: it reads its pages, or stores them.
#![allow(unsafe_code)]

use stillpoint_machine::{DEVICE_PAGES, MachineError, PAGE_BYTES, PageNumber, Result};
use stillpoint_supervisor::lanes::Store;
use stillpoint_supervisor::meter::Gauges;
use stillpoint_supervisor::words::Words;

use crate::board::Shared;

impl Store for Shared {
    fn pages(&self) -> PageNumber {
        (self.ram.read().bytes / PAGE_BYTES as u64) as PageNumber + DEVICE_PAGES
    }

    fn gauges(&self) -> &Gauges {
        &self.signals.gauges
    }

    fn read(&self, pages: &[PageNumber], buffer: &mut Words) -> Result<Vec<bool>> {
        let departure = self.board.lock().departure.clone();
        let departure =
            departure.ok_or(MachineError::Failed("the VM is not being moved".into()))?;
        // SAFETY: the daemon lends the buffer for the call.
        departure.tracker()?.read(pages, unsafe { buffer.as_bytes() })
    }

    fn write(&self, pages: &[PageNumber], zeroed: &[PageNumber], buffer: &mut Words) -> Result<()> {
        self.board.lock().check_inlet()?;
        // SAFETY: the daemon lends the buffer for the call.
        let written = self.intake.write(pages, zeroed, unsafe { buffer.as_bytes() });
        // The relay knows why there is no QEMU to take them.
        written.map_err(|cause| self.board.lock().check_inlet().err().unwrap_or(cause))
    }
}
