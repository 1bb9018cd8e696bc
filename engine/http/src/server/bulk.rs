//! Long lists and files: bounded in the memory that they hold, and in how long a reader may stall.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};
use serde::Serialize;
use stillpoint_api::{Code, Page, Problem, Result};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::timeout;

use super::exchange::Refusal;

pub const CHUNK_BYTES: usize = 256 << 10;
/// A list of at most this many items is answered like any other call.
const SHORT_LIST: usize = 1000;
/// Lists that may be long are built this many at a time, which leaves cores for commands.
const BUILDERS: usize = 2;
const TURN_WITHIN: Duration = Duration::from_secs(10);
/// What all the replies that are being sent may hold together.
const BUDGET_MIB: usize = 512;
const STALL: Duration = Duration::from_secs(30);

pub type Bulky = Result<Response, Refusal>;

pub struct Bulk {
    builders: Semaphore,
    budget: Arc<Semaphore>,
}

fn overloaded() -> Problem {
    Problem::new(Code::Overloaded, "too many long lists and files are being sent; page with limit")
}

impl Bulk {
    pub fn new() -> Self {
        Self { builders: Semaphore::new(BUILDERS), budget: Arc::new(Semaphore::new(BUDGET_MIB)) }
    }

    /// `L` is the list's JSON form.
    pub async fn list<L, T>(
        &self,
        limit: Option<u32>,
        page: impl Future<Output = Result<Page<T>>>,
    ) -> Bulky
    where
        L: From<Page<T>> + Serialize + Send + 'static,
    {
        let counted = async { page.await.map(|page| (page.items.len(), L::from(page))) };
        self.reply(limit, counted).await
    }

    /// `list` gives the number of items, and their JSON form.
    pub async fn reply<L: Serialize + Send + 'static>(
        &self,
        limit: Option<u32>,
        list: impl Future<Output = Result<(usize, L)>>,
    ) -> Bulky {
        let _turn = match limit {
            Some(limit) if limit as usize <= SHORT_LIST => None,
            _ => {
                let turn = timeout(TURN_WITHIN, self.builders.acquire()).await;
                // The runtime prefers a task that was just woken, so builders that hand on their
                // turns would keep its threads from all others.
                tokio::task::yield_now().await;
                Some(turn.map_err(|_| overloaded())?)
            }
        };
        let (items, list) = list.await?;
        if items <= SHORT_LIST {
            return Ok(axum::Json(list).into_response());
        }
        let json = tokio::task::spawn_blocking(move || serde_json::to_vec(&list)).await;
        let json = json.expect("encoding does not panic").expect("lists have only string keys");
        let length = json.len();
        // Copies, so that a stalled connection keeps one chunk alive rather than the whole list.
        let chunks = (0..length)
            .step_by(CHUNK_BYTES)
            .map(move |at| Ok(Bytes::copy_from_slice(&json[at..length.min(at + CHUNK_BYTES)])));
        self.send("application/json", length as u64, length, stream::iter(chunks))
    }

    /// Sends `length` bytes from a source that holds `held_bytes` of memory until it is dropped.
    pub fn send(
        &self,
        content_type: &'static str,
        length: u64,
        held_bytes: usize,
        chunks: impl Stream<Item = io::Result<Bytes>> + Send + 'static,
    ) -> Bulky {
        let weight = held_bytes.div_ceil(1 << 20).min(BUDGET_MIB) as u32;
        let room = self.budget.clone().try_acquire_many_owned(weight).map_err(|_| overloaded())?;
        let (sender, mut receiver) = mpsc::channel(1);
        tokio::spawn(async move {
            let _room = room;
            let mut chunks = std::pin::pin!(chunks);
            while let Ok(Some(chunk)) = timeout(STALL, chunks.next()).await {
                if sender.send_timeout(chunk, STALL).await.is_err() {
                    break;
                }
            }
        });
        // A body that ends early falls short of this length, which every client notices.
        let headers = [(CONTENT_TYPE, content_type.into()), (CONTENT_LENGTH, length.to_string())];
        let body = Body::from_stream(stream::poll_fn(move |context| receiver.poll_recv(context)));
        Ok((headers, body).into_response())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_reader_that_stalls_is_cut_off_and_its_memory_goes_to_the_next() {
        let bulk = Bulk::new();
        let chunks = || stream::repeat_with(|| Ok(Bytes::from_static(b"x")));
        let send = || bulk.send("text/plain", u64::MAX, BUDGET_MIB << 20, chunks());
        let Ok(stalled) = send() else { panic!("the first has room") };
        assert!(send().is_err());
        tokio::time::sleep(STALL + Duration::from_secs(1)).await;
        assert!(send().is_ok());
        assert_eq!(axum::body::to_bytes(stalled.into_body(), 2).await.unwrap(), "x");
    }
}
