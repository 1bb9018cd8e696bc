//! Compares a store that is too large to hash with the others', a page of keys at a time.
//!
//! etcd has no checksum for a stored value, so only this mends one that has rotted there.

use std::time::Duration;

use futures_util::future::try_join_all;
use stillpoint_etcd::compare::{LARGEST_HASHED_WHOLE, is_small};
use stillpoint_etcd::connection::Connection;
use stillpoint_etcd::proto::*;
use tokio::time::timeout;

use crate::others::Majority;

const PAGE_KEYS: u64 = 1024;
const READ_TIME: Duration = Duration::from_secs(2);
/// Sorts after every key, and after every key with a prefix that it follows.
const LAST_BYTE: u8 = 0xff;

/// How far the present pass has come.
#[derive(Default)]
pub(crate) struct Scrub {
    /// Empty before the first key.
    from: Vec<u8>,
    /// A read keeps to the keys that share so many bytes with `from`. etcd walks its index over a
    /// whole range, whatever the limit, and takes no write meanwhile.
    shared: usize,
}

impl Scrub {
    /// Reads on for about a page. Returns whether a majority agrees on another one than `own` has.
    pub async fn finds_rot(&mut self, own: &Connection, others: &Majority, revision: u64) -> bool {
        if others.voters.iter().all(|voter| voter.status.store_bytes <= LARGEST_HASHED_WHOLE)
            && is_small(own).await
        {
            return false;
        }
        let mut keys = 0;
        while keys < PAGE_KEYS {
            let range = Range { revision, ..self.next() };
            let members = [own].into_iter().chain(others.voters.iter().map(|it| &it.connection));
            let reads = members.map(|it| it.call(Txn::of(vec![Operation::range(range.clone())])));
            let Ok(Ok(replies)) = timeout(READ_TIME, try_join_all(reads)).await else { break };
            // Versions of etcd differ in what they count beyond the limit.
            let page_of = |mut reply: TxnReply| RangeReply {
                count: 0,
                ..reply.responses.pop().unwrap_or_default().range
            };
            let pages: Vec<_> = replies.into_iter().map(page_of).collect();
            let copies = |page: &RangeReply| pages.iter().filter(|it| *it == page).count();
            if pages.iter().any(|it| *it != pages[0] && others.outnumber_the_rest(copies(it))) {
                return true;
            }
            keys += pages[0].kvs.len() as u64;
            self.pass(&pages[0]);
            if self.from.is_empty() {
                break;
            }
        }
        false
    }

    fn next(&self) -> Range {
        let key = if self.from.is_empty() { vec![0] } else { self.from.clone() };
        let range_end = [&self.from[..self.shared], &[LAST_BYTE]].concat();
        Range { key, range_end, limit: PAGE_KEYS, ..Range::default() }
    }

    fn pass(&mut self, page: &RangeReply) {
        *self = match (page.kvs.first().zip(page.kvs.last()), self.shared) {
            (Some((first, last)), _) if page.more => Self {
                from: [&last.key[..], &[0]].concat(),
                shared: first.key.iter().zip(&last.key).take_while(|(a, b)| a == b).count(),
            },
            (_, 0) => Self::default(),
            (_, shared) => Self { from: self.next().range_end, shared: shared - 1 },
        };
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_pass_reads_each_key_once_and_seldom_walks_far() {
        let guests = (0..100_000u32).map(|it| format!("e/g/{:08x}", it.wrapping_mul(0x9e37_79b9)));
        let rest = ["a", "e/g", "e/h/1", "z"].map(String::from);
        let store: BTreeSet<_> = guests.chain(rest).map(String::into_bytes).collect();
        let (mut scrub, mut read, mut walked) = (Scrub::default(), Vec::new(), 0);
        while read.is_empty() || !scrub.from.is_empty() {
            let Range { key, range_end, limit, .. } = scrub.next();
            let found = store.range(key..range_end);
            let stored = |key: &Vec<u8>| KeyValue { key: key.clone(), ..KeyValue::default() };
            let kvs: Vec<_> = found.clone().take(limit as usize).map(stored).collect();
            let count = found.count();
            walked += count;
            read.extend(kvs.iter().map(|it| it.key.clone()));
            scrub.pass(&RangeReply { more: count > kvs.len(), kvs, count: 0 });
        }
        assert!(read.iter().eq(&store));
        assert!(walked < 16 * store.len(), "{walked}");
    }
}
