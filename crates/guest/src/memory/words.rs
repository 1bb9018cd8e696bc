//! Mapped memory that threads and processes share. Every access is atomic, so none is a data race.

use std::io;
use std::ops::Deref;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use memmap2::{Advice, MmapOptions, MmapRaw};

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

    pub fn prefer_huge_pages(&self) {
        // A kernel without them is only slower.
        let _ = self.0.advise(Advice::HugePage);
    }
}

impl Deref for Words {
    type Target = [AtomicU64];

    #[allow(unsafe_code)]
    fn deref(&self) -> &[AtomicU64] {
        // SAFETY: the mapping is page-aligned, readable and writable, and lives as long as `self`.
        // Any bits are a valid `AtomicU64`, and this process reaches them in no other way.
        unsafe { std::slice::from_raw_parts(self.0.as_ptr().cast(), self.0.len() / 8) }
    }
}

pub fn load_words(from: &[AtomicU64], to: &mut [u64]) {
    for (from, to) in from.iter().zip(to) {
        *to = from.load(Relaxed);
    }
}

pub fn store_words(from: &[u64], to: &[AtomicU64]) {
    for (from, to) in from.iter().zip(to) {
        to.store(*from, Relaxed);
    }
}
