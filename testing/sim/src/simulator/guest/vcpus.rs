//! Guest memory, with one word standing for each page, and the code that writes it.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stillpoint_api::Workload;
use stillpoint_machine::snapshot::{Header, Reader};
use stillpoint_machine::{PAGE_BYTES, PageNumber};

use crate::simulator::dice::Dice;

pub struct Memory {
    pub words: Vec<u64>,
    pub dirty: BTreeSet<PageNumber>,
    /// False for a page that is untouched or discarded.
    pub is_mapped: Vec<bool>,
    /// Kept by every writer.
    pub checksum: u64,
}

pub fn term(page: PageNumber, word: u64) -> u64 {
    word.wrapping_mul(2 * u64::from(page) + 1).rotate_left(page)
}

impl Memory {
    pub fn new(pages: PageNumber) -> Self {
        let (words, is_mapped) = (vec![0; pages as usize], vec![false; pages as usize]);
        Self { words, dirty: BTreeSet::new(), is_mapped, checksum: 0 }
    }

    pub fn store(&mut self, page: PageNumber, word: u64) {
        self.is_mapped[page as usize] = true;
        let old = std::mem::replace(&mut self.words[page as usize], word);
        self.checksum = self.checksum.wrapping_sub(term(page, old)).wrapping_add(term(page, word));
    }

    /// The same, and the log sees it.
    pub fn write(&mut self, page: PageNumber, word: u64) {
        self.store(page, word);
        self.dirty.insert(page);
    }

    /// As in a kernel, that erases the page's write from the log.
    pub fn discard(&mut self, page: PageNumber) {
        self.store(page, 0);
        self.dirty.remove(&page);
        self.is_mapped[page as usize] = false;
    }

    /// Reads a whole snapshot file.
    pub fn restore(&mut self, file: &[u8]) -> std::io::Result<Header> {
        let (mut reader, mut bytes) = (Reader::open(file)?, [0; PAGE_BYTES]);
        while let Some(page) = reader.next_page(&mut bytes)? {
            self.store(page, Self::read(page, &bytes).unwrap_or(u64::MAX));
        }
        Ok(reader.header().clone())
    }

    pub fn sum(&self) -> u64 {
        (0..).zip(&self.words).fold(0, |sum, (page, word)| sum.wrapping_add(term(page, *word)))
    }

    /// A page of an even word repeats it, and so compresses and changes all over. A page of an odd
    /// word is noise that stays the same but for its first bytes.
    pub fn spell(page: PageNumber, word: u64, bytes: &mut [u8]) {
        let mut noise = u64::from(page) + 1;
        for chunk in bytes.as_chunks_mut::<8>().0 {
            noise = noise.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(1);
            *chunk = if word & 1 == 0 { word } else { noise }.to_le_bytes();
        }
        bytes[..8].copy_from_slice(&word.to_le_bytes());
    }

    /// The word that `bytes` spell, unless they were damaged on the way.
    pub fn read(page: PageNumber, bytes: &[u8]) -> Option<u64> {
        let (word, mut spelt) = (u64::from_le_bytes(*bytes.first_chunk()?), [0; PAGE_BYTES]);
        Self::spell(page, word, &mut spelt);
        (spelt == bytes).then_some(word)
    }
}

/// All the state that travels beside memory and the authority.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Vcpus {
    /// One for each millisecond of execution.
    pub steps: u64,
    written: Vec<PageNumber>,
    writes_a_second: u64,
    reboot_every_ms: Option<u64>,
    pub reboots_at_step: Option<u64>,
}

impl Vcpus {
    pub fn boot(workload: &Workload, memory: &mut Memory, dice: &Dice) -> Self {
        let mut pages: Vec<_> = (0..memory.words.len() as PageNumber).collect();
        dice.shuffle(&mut pages);
        let share = |share: f64| (share * memory.words.len() as f64).ceil() as usize;
        let (filled, written) = (share(workload.fill), share(workload.working_set).max(1));
        pages[..filled].iter().for_each(|page| memory.store(*page, dice.word()));
        let mut vcpus = Self {
            written: pages[..written].into(),
            writes_a_second: workload
                .write_rate
                .0
                .map_or(100_000, |rate| rate.0 / PAGE_BYTES as u64),
            reboot_every_ms: workload.reboot_every.0.map(|span| span.0.as_millis() as u64),
            ..Self::default()
        };
        vcpus.plan_reboot(dice);
        vcpus
    }

    /// `limit` is the most pages that may turn dirty in a second.
    pub fn run(&mut self, time: Duration, limit: Option<u64>, memory: &mut Memory, dice: &Dice) {
        let before = self.steps;
        self.steps += time.as_millis() as u64;
        let due = |rate: u64| (self.steps * rate / 1000 - before * rate / 1000) as usize;
        let most_dirty = limit.map_or(usize::MAX, |limit| memory.dirty.len() + due(limit));
        for _ in 0..due(self.writes_a_second).min(3 * self.written.len()) {
            if memory.dirty.len() < most_dirty {
                self.write(memory, dice);
            }
        }
    }

    pub fn reset(&mut self, memory: &mut Memory, dice: &Dice) {
        (0..3).for_each(|_| self.write(memory, dice));
        self.plan_reboot(dice);
    }

    fn write(&self, memory: &mut Memory, dice: &Dice) {
        let page = dice.pick(&self.written);
        memory.write(page, if dice.percent(5) { 0 } else { dice.word() });
    }

    #[cfg(test)]
    pub fn writes_to(&self, page: PageNumber) -> bool {
        self.written.contains(&page)
    }

    fn plan_reboot(&mut self, dice: &Dice) {
        self.reboots_at_step =
            self.reboot_every_ms.map(|mean| self.steps + dice.range(1..=2 * mean));
    }
}
