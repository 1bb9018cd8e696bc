//! A trial: sends a page that has crossed before as its XOR with the bytes that were sent.

use std::collections::HashMap;

use parking_lot::Mutex;
use stillpoint_copy::{Batch, PAGE_BYTES, Page};

const SHARDS: usize = 64;
/// 1 GiB in all.
const PAGES_PER_SHARD: usize = 4096;

pub(crate) struct SentBytes([Mutex<HashMap<Page, Box<[u8]>>>; SHARDS]);

impl SentBytes {
    pub fn new() -> Self {
        Self(std::array::from_fn(|_| Mutex::default()))
    }

    /// Turns the known pages in `bytes` into differences, and returns them.
    pub fn subtract(&self, batch: &Batch, bytes: &mut [u8], keep: &[bool]) -> Vec<Page> {
        let mut known = Vec::new();
        for page in &batch.zeroed {
            self.0[*page as usize % SHARDS].lock().remove(page);
        }
        for ((&page, new), &keep) in batch.filled.iter().zip(bytes.chunks_mut(PAGE_BYTES)).zip(keep)
        {
            let mut shard = self.0[page as usize % SHARDS].lock();
            if let Some(old) = shard.get_mut(&page) {
                for (new, old) in new.iter_mut().zip(old.iter_mut()) {
                    (*new, *old) = (*new ^ *old, *new);
                }
                known.push(page);
            } else if keep && shard.len() < PAGES_PER_SHARD {
                shard.insert(page, Box::from(&*new));
            }
        }
        known
    }

    /// What was in flight may or may not have landed.
    pub fn forget(&self) {
        self.0.iter().for_each(|shard| shard.lock().clear());
    }
}
