//! Reads and writes runs of shared words.
#![allow(unsafe_code)]

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

pub use stillpoint_supervisor::words::Words;

pub fn is_zero(words: &[AtomicU64]) -> bool {
    words.chunks(8).all(|line| line.iter().fold(0, |bits, word| bits | word.load(Relaxed)) == 0)
}

pub fn load_words(from: &[AtomicU64], to: &mut [u64]) {
    assert_eq!(from.len(), to.len());
    // SAFETY: both have that length, `from` is atomic, and `to` is ours alone.
    if !unsafe { copy_at_once(from.as_ptr().cast(), to.as_mut_ptr(), to.len()) } {
        from.iter().zip(to).for_each(|(from, to)| *to = from.load(Relaxed));
    }
}

pub fn store_words(from: &[u64], to: &[AtomicU64]) {
    assert_eq!(from.len(), to.len());
    // SAFETY: both have that length, `from` is only read, and `to` is atomic.
    if !unsafe { copy_at_once(from.as_ptr(), to.as_ptr().cast_mut().cast(), to.len()) } {
        from.iter().zip(to).for_each(|(from, to)| to.store(*from, Relaxed));
    }
}

pub fn copy_words(from: &[AtomicU64], to: &[AtomicU64]) {
    assert_eq!(from.len(), to.len());
    // SAFETY: both have that length and are atomic.
    if !unsafe { copy_at_once(from.as_ptr().cast(), to.as_ptr().cast_mut().cast(), to.len()) } {
        from.iter().zip(to).for_each(|(from, to)| to.store(from.load(Relaxed), Relaxed));
    }
}

/// The compiler does not vectorise atomics. This copies as relaxed atomic accesses would, so unlike
/// `memcpy` it may race with them. It declines a short run, for which it costs more than it saves.
///
/// # Safety
///
/// `count` aligned words must be readable at `from` and writable at `to`, and any other thread must
/// reach them only atomically.
#[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
unsafe fn copy_at_once(from: *const u64, to: *mut u64, count: usize) -> bool {
    #[cfg(target_arch = "x86_64")]
    if count >= 128 {
        // SAFETY: it touches the caller's words alone, and tears none of them.
        unsafe {
            std::arch::asm!(
                "rep movsq",
                inout("rsi") from => _,
                inout("rdi") to => _,
                inout("rcx") count => _,
                options(nostack, preserves_flags),
            );
        }
        return true;
    }
    false
}
