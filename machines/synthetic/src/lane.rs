//! Moves pages between the guest's memory and a lane's buffer.

use stillpoint_machine::{PageNumber, Result};
use stillpoint_runstate::Refusal;
use stillpoint_supervisor::lanes::Store;
use stillpoint_supervisor::meter::Gauges;

use crate::guest::Guest;
use crate::memory::PAGE_WORDS;
use crate::memory::words::{Words, copy_words, is_zero, load_words};

impl Store for Guest {
    fn pages(&self) -> PageNumber {
        self.memory.pages()
    }

    fn gauges(&self) -> &Gauges {
        &self.gauges
    }

    fn read(&self, pages: &[PageNumber], buffer: &mut Words) -> Result<Vec<bool>> {
        let mut slots = buffer.chunks(PAGE_WORDS);
        let copy = |page: &PageNumber| {
            let words = self.memory.page(*page);
            let zero = is_zero(words);
            if !zero {
                copy_words(words, slots.next().expect("the count was checked"));
            }
            zero
        };
        Ok(pages.iter().map(copy).collect())
    }

    fn write(&self, pages: &[PageNumber], zeroed: &[PageNumber], buffer: &mut Words) -> Result<()> {
        let memory = &self.memory;
        let written = self.intake.while_open(|| {
            let mut writer = memory.writer();
            for (page, slot) in pages.iter().zip(buffer.chunks(PAGE_WORDS)) {
                memory.fault_in(*page);
                writer.place(*page, |words| load_words(slot, words));
            }
            for page in zeroed.iter().filter(|page| memory.was_ever_written(**page)) {
                writer.place(*page, |words| words.fill(0));
            }
        });
        written.ok_or(Refusal::WrongAttempt.into())
    }
}
