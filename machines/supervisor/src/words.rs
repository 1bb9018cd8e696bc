//! Mapped memory that threads and processes share. Every access is atomic, so none is a data race.
#![allow(unsafe_code)]

use std::io;
use std::ops::{Deref, Range};
use std::os::fd::{AsFd, AsRawFd};
use std::sync::atomic::AtomicU64;

use memmap2::{Advice, MmapOptions, MmapRaw, UncheckedAdvice};

pub struct Words(MmapRaw);

impl Words {
    /// Private zeros, which cost nothing until they are written.
    pub fn zeroed(count: usize) -> io::Result<Self> {
        Ok(Self(MmapOptions::new().len(count * 8).map_anon()?.into()))
    }

    /// The start of `file`, which must stay at least that long.
    pub fn shared(file: impl AsFd, count: usize) -> io::Result<Self> {
        MmapOptions::new().len(count * 8).map_raw(file.as_fd().as_raw_fd()).map(Self)
    }

    /// # Safety
    ///
    /// No other process may touch them while the bytes are borrowed.
    pub unsafe fn as_bytes(&mut self) -> &mut [u8] {
        // SAFETY: the mapping lives as long as `self`, which no other thread can reach meanwhile.
        unsafe { std::slice::from_raw_parts_mut(self.0.as_mut_ptr(), self.0.len()) }
    }

    /// Gives private words back to the kernel. They read as zero afterwards.
    pub fn discard(&self) {
        // SAFETY: every access is atomic, so to other threads this is one more writer.
        let _ = unsafe { self.0.unchecked_advise(UncheckedAdvice::DontNeed) };
    }

    /// Gets these words from the kernel as a write would, and changes none. It needs Linux 5.14.
    pub fn populate(&self, words: Range<usize>) -> io::Result<()> {
        self.0.advise_range(Advice::PopulateWrite, words.start * 8, words.len() * 8)
    }

    pub fn prefer_huge_pages(&self) {
        // A kernel without them is only slower.
        let _ = self.0.advise(Advice::HugePage);
    }

    pub fn avoid_huge_pages(&self) {
        let _ = self.0.advise(Advice::NoHugePage);
    }
}

impl Deref for Words {
    type Target = [AtomicU64];

    #[inline]
    fn deref(&self) -> &[AtomicU64] {
        // SAFETY: the mapping is page-aligned, readable and writable, and lives as long as `self`.
        // Any bits are a valid `AtomicU64`, and this process reaches them in no other way.
        unsafe { std::slice::from_raw_parts(self.0.as_ptr().cast(), self.0.len() / 8) }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering::Relaxed;

    use super::*;

    #[test]
    fn populating_keeps_what_was_written() {
        let words = Words::zeroed(1 << 16).unwrap();
        words[600].store(7, Relaxed);
        words.populate(512..1 << 16).unwrap();
        assert_eq!(words.iter().map(|word| word.load(Relaxed)).sum::<u64>(), 7);
    }
}
