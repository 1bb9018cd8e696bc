//! Mapped memory that threads and processes share. Every access is atomic, so none is a data race.
#![allow(unsafe_code)]

use std::io;
use std::ops::Deref;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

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

    /// Gives private words back to the kernel. They read as zero afterwards.
    pub fn discard(&self) {
        // SAFETY: every access is atomic, so to other threads this is one more writer.
        let _ = unsafe { self.0.unchecked_advise(UncheckedAdvice::DontNeed) };
    }

    pub fn prefer_huge_pages(&self) {
        // A kernel without them is only slower.
        let _ = self.0.advise(Advice::HugePage);
    }
}

impl Deref for Words {
    type Target = [AtomicU64];

    fn deref(&self) -> &[AtomicU64] {
        // SAFETY: the mapping is page-aligned, readable and writable, and lives as long as `self`.
        // Any bits are a valid `AtomicU64`, and this process reaches them in no other way.
        unsafe { std::slice::from_raw_parts(self.0.as_ptr().cast(), self.0.len() / 8) }
    }
}

pub fn is_zero(words: &[AtomicU64]) -> bool {
    words.chunks(8).all(|line| line.iter().fold(0, |bits, word| bits | word.load(Relaxed)) == 0)
}

pub fn load_words(from: &[AtomicU64], to: &mut [u64]) {
    assert_eq!(from.len(), to.len());
    // SAFETY: both have that length, `from` is atomic, and `to` is ours alone.
    unsafe { copy(from.as_ptr().cast(), to.as_mut_ptr(), to.len()) }
}

pub fn store_words(from: &[u64], to: &[AtomicU64]) {
    assert_eq!(from.len(), to.len());
    // SAFETY: both have that length, `from` is only read, and `to` is atomic.
    unsafe { copy(from.as_ptr(), to.as_ptr().cast_mut().cast(), to.len()) }
}

pub fn copy_words(from: &[AtomicU64], to: &[AtomicU64]) {
    assert_eq!(from.len(), to.len());
    // SAFETY: both have that length and are atomic.
    unsafe { copy(from.as_ptr().cast(), to.as_ptr().cast_mut().cast(), to.len()) }
}

/// Copies as relaxed atomic accesses would, so unlike `memcpy` it may race with them.
///
/// # Safety
///
/// `count` aligned words must be readable at `from` and writable at `to`, and any other thread must
/// reach them only atomically.
unsafe fn copy(from: *const u64, to: *mut u64, count: usize) {
    // The compiler does not vectorise atomics. For a short run, this costs more than it saves.
    #[cfg(target_arch = "x86_64")]
    if count >= 128 {
        // SAFETY: it touches the caller's words alone, and tears none of them.
        return unsafe {
            std::arch::asm!(
                "rep movsq",
                inout("rsi") from => _,
                inout("rdi") to => _,
                inout("rcx") count => _,
                options(nostack, preserves_flags),
            )
        };
    }
    for index in 0..count {
        // SAFETY: the caller's words; and a relaxed load is allowed even of read-only memory.
        unsafe {
            let word = AtomicU64::from_ptr(from.add(index).cast_mut()).load(Relaxed);
            AtomicU64::from_ptr(to.add(index)).store(word, Relaxed);
        }
    }
}
