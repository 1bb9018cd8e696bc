//! Stores the pages that lanes bring straight in the RAM of a QEMU that waits for its stream.

use std::io;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, RwLock};
use stillpoint_machine::{MachineError, PAGE_BYTES, PageNumber, Result};
use stillpoint_runstate::Refusal;
use stillpoint_supervisor::server::cannot;

use super::records::ZEROS;
use super::tally::{Tally, hash};
use crate::process::memory::Ram;

/// The daemon has given up by then.
const OPENS_WITHIN: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Intake {
    stage: RwLock<Stage>,
    is_decided: Mutex<bool>,
    has_opened: Condvar,
}

#[derive(Default)]
enum Stage {
    #[default]
    Early,
    Open(Ram, Tally),
    /// With the sum of what was stored.
    Shut(u64),
}

impl Intake {
    /// Call it once this QEMU is the one that will load the stream.
    pub fn open(&self, ram: &Ram) -> io::Result<()> {
        if !ram.is_reachable() {
            return Ok(());
        }
        // The source does not send zeros. No QEMU that we know writes before it loads.
        let mut page = [0; PAGE_BYTES];
        let touched = ram.page_map().and_then(|map| map.touched(0..ram.bytes));
        let touched = touched.unwrap_or_else(|_| std::iter::once(0..ram.bytes).collect());
        for offset in touched.into_iter().flat_map(|run| run.step_by(PAGE_BYTES)) {
            ram.read_chunk(offset, &mut page)?;
            if page != ZEROS {
                ram.write_pages(&[(offset / PAGE_BYTES as u64) as PageNumber], &ZEROS)?;
            }
        }
        if let stage @ Stage::Early = &mut *self.stage.write() {
            *stage = Stage::Open(ram.clone(), Tally::new(ram.bytes));
        }
        self.end_wait();
        Ok(())
    }

    /// Returns the sum of what was stored. No write is under way afterwards.
    pub fn shut(&self) -> u64 {
        let mut stage = self.stage.write();
        let sum = match &*stage {
            Stage::Early => 0,
            Stage::Open(_, stored) => stored.sum(),
            Stage::Shut(sum) => *sum,
        };
        *stage = Stage::Shut(sum);
        drop(stage);
        self.end_wait();
        sum
    }

    fn end_wait(&self) {
        *self.is_decided.lock() = true;
        self.has_opened.notify_all();
    }

    pub fn write(&self, pages: &[PageNumber], zeroed: &[PageNumber], buffer: &[u8]) -> Result<()> {
        self.has_opened.wait_while_for(&mut self.is_decided.lock(), |it| !*it, OPENS_WITHIN);
        let Stage::Open(ram, stored) = &*self.stage.read() else {
            return Err(MachineError::Refused(Refusal::WrongAttempt));
        };
        let buffer = &buffer[..pages.len() * PAGE_BYTES];
        let numbers = pages.iter().chain(zeroed).map(|page| u64::from(*page));
        let written = ram.write_pages(pages, buffer);
        (written.and_then(|()| zeroed.iter().try_for_each(|it| ram.write_pages(&[*it], &ZEROS))))
            .map_err(cannot("write the VM's memory"))?;
        stored.note(numbers.zip(buffer.chunks(PAGE_BYTES).map(hash).chain(std::iter::repeat(0))));
        Ok(())
    }
}
