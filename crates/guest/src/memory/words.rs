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
    if copy(from.as_ptr().cast(), to.as_mut_ptr(), from.len().min(to.len())) {
        return;
    }
    for (from, to) in from.iter().zip(to) {
        *to = from.load(Relaxed);
    }
}

pub fn store_words(from: &[u64], to: &[AtomicU64]) {
    if copy(from.as_ptr(), to.as_ptr().cast_mut().cast(), from.len().min(to.len())) {
        return;
    }
    for (from, to) in from.iter().zip(to) {
        to.store(*from, Relaxed);
    }
}

#[allow(unsafe_code)]
pub fn copy(from: *const u64, to: *mut u64, count: usize) -> bool {
    use stillpoint_runstate::trial;
    if count != 512 {
        return false;
    }
    // SAFETY: the callers pass whole pages.
    unsafe {
        if trial('m') {
            std::arch::asm!("rep movsb", inout("rsi") from => _, inout("rdi") to => _, inout("rcx") count * 8 => _, options(nostack, preserves_flags));
        } else if trial('c') {
            std::ptr::copy_nonoverlapping(from, to, count);
        }
    }
    trial('m') || trial('c')
}

#[allow(unsafe_code)]
pub fn prefetch(words: &[AtomicU64]) {
    use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
    let lines = if stillpoint_runstate::trial('p') {
        64
    } else if stillpoint_runstate::trial('q') {
        8
    } else {
        0
    };
    for line in words.chunks(8).take(lines) {
        // SAFETY: a prefetch changes nothing.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(line.as_ptr().cast()) };
    }
}
