//! Room into which the kernel copies a guest's memory.

use std::ops::{Deref, DerefMut};

use crate::PAGE_BYTES;

/// It begins with a page. The allocator's own would begin 16 bytes into one, and AMD's processors
/// copy whole pages to such a place at half their speed.
pub struct PageBuffer {
    bytes: Vec<u8>,
    start: usize,
}

impl PageBuffer {
    pub fn new(pages: usize) -> Self {
        let mut bytes = vec![0; (pages + 1) * PAGE_BYTES];
        let start = bytes.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
        bytes.truncate(start + pages * PAGE_BYTES);
        Self { bytes, start }
    }
}

impl Deref for PageBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[self.start..]
    }
}

impl DerefMut for PageBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.bytes[self.start..]
    }
}
