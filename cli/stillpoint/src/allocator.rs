//! A controller, a swarm or a scenario's client allocates with mimalloc, and every other process with
//! the system's allocator.
//!
//! A controller's view is large and is read at random, so it gains from huge pages and from quick
//! frees across threads. A guest's process must stay small. See `journal/swarm-at-full-size.md`.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use mimalloc::MiMalloc;

#[global_allocator]
static ALLOCATOR: Either = Either;

static PREFERS_SPEED: AtomicBool = AtomicBool::new(false);

unsafe extern "C" {
    /// mimalloc's constructor, which `.cargo/config.toml` keeps from running by itself. It maps a
    /// table that takes a whole huge page where the address happens to be aligned.
    fn _mi_auto_process_init();
}

/// For the rest of the process.
pub fn prefer_speed() {
    // SAFETY: It takes nothing, and acts only once.
    unsafe { _mi_auto_process_init() };
    PREFERS_SPEED.store(true, Relaxed);
}

struct Either;

/// A thread that holds one of mimalloc's blocks has seen the flag, which was set before it was made.
fn is_mimallocs(block: *mut u8) -> bool {
    // SAFETY: It takes any address, and reads only mimalloc's own tables.
    PREFERS_SPEED.load(Relaxed) && unsafe { mimalloc::sys::mi_any_heap_contains(block.cast()) }
}

/// Makes the call on mimalloc if the condition holds, and else on the system's allocator.
macro_rules! either {
    ($condition:expr, $($call:tt)*) => {
        // SAFETY: The caller's promises are passed on, and a block goes back to where it came from.
        unsafe { if $condition { MiMalloc.$($call)* } else { System.$($call)* } }
    };
}

// SAFETY: Each call is one call of a sound allocator.
unsafe impl GlobalAlloc for Either {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        either!(PREFERS_SPEED.load(Relaxed), alloc(layout))
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        either!(PREFERS_SPEED.load(Relaxed), alloc_zeroed(layout))
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        either!(is_mimallocs(block), dealloc(block, layout))
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        either!(is_mimallocs(block), realloc(block, layout, size))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_from_before_the_change_stay_with_the_system() {
        let mut early = vec![7u8; 100];
        prefer_speed();
        let mut late = early.clone();
        for size in [1 << 10, 1 << 26, 10] {
            for block in [&mut early, &mut late] {
                block.resize(size, 7);
                block.shrink_to_fit();
            }
            assert!(!is_mimallocs(early.as_mut_ptr()) && is_mimallocs(late.as_mut_ptr()));
            assert!(early == late);
        }
    }
}
