//! Long lists and files: bounded in the memory that they hold, and in how long a reader may stall.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::{AppendHeaders, IntoResponse, Response};
use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use serde::Serialize;
use stillpoint_api::{
    Code, DEFAULT_EVENTS, EventPage, EventQuery, Filter, FleetService, MAX_EVENTS, Page, Problem,
    Result,
};
use tokio::sync::{Semaphore, SemaphorePermit, mpsc};
use tokio::time::timeout;

use crate::Api;
use crate::exchange::Refusal;

pub const CHUNK_BYTES: usize = 256 << 10;
/// A list of at most this many items is answered like any other call.
const SHORT_LIST: usize = 1000;
/// Lists that may be long are built this many at a time, which leaves cores for commands.
const BUILDERS: usize = 2;
/// The items of a longer list are read this many at a time.
const PART: u32 = 10_000;
const TURN_WITHIN: Duration = Duration::from_secs(10);
/// What all the replies that are being sent may hold together.
const BUDGET_MIB: usize = 512;
/// Any number of readers may get a page of so many events at once.
const FEW_EVENTS: u32 = 100;
const EVENTS_TURN_WITHIN: Duration = Duration::from_secs(1);
const STALL: Duration = Duration::from_secs(30);

const JSON: &str = "application/json";

pub type Bulky = Result<Response, Refusal>;

pub struct Bulk {
    builders: Semaphore,
    event_builders: Semaphore,
    budget: Arc<Semaphore>,
}

fn overloaded() -> Problem {
    Problem::new(Code::Overloaded, "too many long lists and files are being sent; page with limit")
}

impl Bulk {
    pub fn new() -> Self {
        let [builders, event_builders] = [BUILDERS; 2].map(Semaphore::new);
        Self { builders, event_builders, budget: Arc::new(Semaphore::new(BUDGET_MIB)) }
    }

    /// `L` is the list's JSON form. A long list is read and sent in parts, so that it is never whole
    /// in memory.
    pub async fn list<L, T, F>(
        self: &Arc<Self>,
        filter: Filter,
        page: impl Fn(Filter) -> F + Send + Sync + 'static,
    ) -> Bulky
    where
        L: From<Page<T>> + Serialize + Send + 'static,
        T: Serialize + Send + 'static,
        F: Future<Output = Result<Page<T>>> + Send,
    {
        let mut parts = Parts { bulk: self.clone(), filter, page, awaited: Vec::new() };
        let began = tokio::time::Instant::now().into();
        let (first, is_last) = parts.read().await?;
        parts.filter.began = Some(began);
        if is_last {
            return self.encode(first.items.len(), L::from(first)).await;
        }
        let (head, _) = envelope::<L, T>(None, Vec::new());
        let first = [head, items_of(first.items).await].concat();
        // While one part is sent, the next is encoded, and the one after that is read.
        let held_bytes = 4 * first.len();
        let rest = stream::try_unfold(Some(parts), async |parts| {
            let Some(mut parts) = parts else { return Ok(None) };
            let (Page { items, next, .. }, is_last) =
                parts.read().await.map_err(io::Error::other)?;
            let end = is_last.then(|| envelope::<L, T>(next, std::mem::take(&mut parts.awaited)).1);
            let comma = if items.is_empty() { Vec::new() } else { vec![b','] };
            let json =
                async { Ok([comma, items_of(items).await, end.unwrap_or_default()].concat()) };
            io::Result::Ok(Some((json, (!is_last).then_some(parts))))
        });
        let rest = rest.try_buffered(2);
        let json = stream::iter([Ok(first)]).chain(rest).map_ok(chunks_of).try_flatten();
        self.send(JSON, None, held_bytes, json)
    }

    /// `list` gives the number of items, and their JSON form.
    pub async fn reply<L: Serialize + Send + 'static>(
        &self,
        limit: Option<u32>,
        list: impl Future<Output = Result<(usize, L)>>,
    ) -> Bulky {
        let turn = self.turn(limit).await?;
        let (items, list) = list.await?;
        drop(turn);
        self.encode(items, list).await
    }

    /// The wait is for a short page. A longer one is read in a turn of its own, and a reader who gets
    /// none has the short one, which says that more follow.
    pub async fn events<F: Future<Output = Result<EventPage>>>(
        &self,
        query: EventQuery,
        read: impl Fn(EventQuery) -> F,
    ) -> Bulky {
        let limit = query.limit.unwrap_or(DEFAULT_EVENTS);
        // Also one that will be refused.
        if limit <= FEW_EVENTS || limit > MAX_EVENTS {
            return Ok(axum::Json(read(query).await?).into_response());
        }
        let short = read(EventQuery { limit: Some(FEW_EVENTS), ..query.clone() }).await?;
        if short.is_full
            && let Ok(_turn) = timeout(EVENTS_TURN_WITHIN, self.event_builders.acquire()).await
        {
            let json = to_json(read(EventQuery { wait: None, ..query }).await?).await;
            let length = json.len();
            if let Ok(long) = self.send(JSON, Some(length as u64), length, chunks_of(json)) {
                return Ok(long);
            }
        }
        Ok(axum::Json(short).into_response())
    }

    /// Lists that may be long wait for one.
    async fn turn(&self, limit: Option<u32>) -> Result<Option<SemaphorePermit<'_>>> {
        if limit.is_some_and(|limit| limit as usize <= SHORT_LIST) {
            return Ok(None);
        }
        let turn = timeout(TURN_WITHIN, self.builders.acquire()).await;
        // The runtime prefers a task that was just woken, so builders that hand on their turns
        // would keep its threads from all others.
        tokio::task::yield_now().await;
        Ok(turn.map_err(|_| overloaded())?.ok())
    }

    async fn encode<L: Serialize + Send + 'static>(&self, items: usize, list: L) -> Bulky {
        if items <= SHORT_LIST {
            return Ok(axum::Json(list).into_response());
        }
        let json = to_json(list).await;
        self.send(JSON, Some(json.len() as u64), json.len(), chunks_of(json))
    }

    /// Sends `length` bytes, if that is known, from a source that holds `held_bytes` of memory
    /// until it is dropped.
    pub fn send(
        &self,
        content_type: &'static str,
        length: Option<u64>,
        held_bytes: usize,
        chunks: impl Stream<Item = io::Result<Bytes>> + Send + 'static,
    ) -> Bulky {
        let weight = held_bytes.div_ceil(1 << 20).min(BUDGET_MIB) as u32;
        let room = self.budget.clone().try_acquire_many_owned(weight).map_err(|_| overloaded())?;
        let (sender, receiver) = mpsc::channel(1);
        tokio::spawn(async move {
            let _room = room;
            let mut chunks = std::pin::pin!(chunks);
            while let Ok(chunk) = timeout(STALL, chunks.next()).await {
                let is_end = chunk.is_none();
                if sender.send_timeout(chunk, STALL).await.is_err() || is_end {
                    break;
                }
            }
        });
        // A body that was cut off ends with an error, which every client notices.
        let body = stream::try_unfold(receiver, async |mut receiver| {
            let chunk = receiver.recv().await.ok_or(io::ErrorKind::TimedOut)?;
            io::Result::Ok(chunk.transpose()?.map(|chunk| (chunk, receiver)))
        });
        let length = AppendHeaders(length.map(|length| (CONTENT_LENGTH, length)));
        Ok(([(CONTENT_TYPE, content_type)], length, Body::from_stream(body)).into_response())
    }
}

type Lister<T> = fn(&dyn FleetService, Filter) -> BoxFuture<'_, Result<Page<T>>>;

impl Api {
    /// One of the fleet's lists, whose JSON form is `L`.
    pub(crate) async fn list<L, T>(&self, filter: Filter, page: Lister<T>) -> Bulky
    where
        L: From<Page<T>> + Serialize + Send + 'static,
        T: Serialize + Send + 'static,
    {
        let fleet = self.controller()?.fleet.clone();
        let page = move |filter| {
            let fleet = fleet.clone();
            async move { page(&*fleet, filter).await }
        };
        self.bulk.list::<L, _, _>(filter, page).await
    }
}

/// What is left of a list.
struct Parts<P> {
    bulk: Arc<Bulk>,
    filter: Filter,
    page: P,
    /// Of the first part that awaited any host.
    awaited: Vec<String>,
}

impl<T, F: Future<Output = Result<Page<T>>>, P: Fn(Filter) -> F> Parts<P> {
    /// The next part, and whether the reply ends with it.
    async fn read(&mut self) -> Result<(Page<T>, bool)> {
        let _turn = self.bulk.turn(self.filter.limit).await?;
        let asked = self.filter.limit.map_or(PART, |limit| limit.min(PART));
        let part = (self.page)(Filter { limit: Some(asked), ..self.filter.clone() }).await?;
        self.filter.after.clone_from(&part.next);
        self.filter.limit = self.filter.limit.map(|limit| limit - asked);
        if self.awaited.is_empty() {
            self.awaited.clone_from(&part.awaited);
        }
        // A short page with a `next` has met a limit of its own.
        let is_full = part.next.is_some() && part.items.len() == asked as usize;
        Ok((part, !is_full || self.filter.limit == Some(0)))
    }
}

async fn to_json(value: impl Serialize + Send + 'static) -> Vec<u8> {
    let json = tokio::task::spawn_blocking(move || serde_json::to_vec(&value)).await;
    json.expect("encoding does not panic").expect("lists have only string keys")
}

/// Without their brackets.
async fn items_of(items: Vec<impl Serialize + Send + 'static>) -> Vec<u8> {
    let json = to_json(items).await;
    json[1..json.len() - 1].to_vec()
}

/// What a list has before its items, and after them.
fn envelope<L, T>(next: Option<String>, awaited: Vec<String>) -> (Vec<u8>, Vec<u8>)
where
    L: From<Page<T>> + Serialize,
{
    let empty = L::from(Page { items: Vec::new(), next, awaited });
    let mut head = serde_json::to_vec(&empty).expect("lists have only string keys");
    let end = head.iter().position(|byte| *byte == b']').expect("a list begins with its items");
    let tail = head.split_off(end);
    (head, tail)
}

/// Copies, so that a stalled connection keeps one chunk alive rather than the whole list.
fn chunks_of(json: Vec<u8>) -> impl Stream<Item = io::Result<Bytes>> {
    let length = json.len();
    let copy = move |at| Ok(Bytes::copy_from_slice(&json[at..length.min(at + CHUNK_BYTES)]));
    stream::iter((0..length).step_by(CHUNK_BYTES).map(copy))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Serialize, serde::Deserialize, Debug, PartialEq)]
    struct Numbers {
        numbers: Vec<u32>,
        next: Option<String>,
        awaited: Vec<String>,
    }

    impl From<Page<u32>> for Numbers {
        fn from(Page { items, next, awaited }: Page<u32>) -> Self {
            Self { numbers: items, next, awaited }
        }
    }

    /// Of the numbers below `count`, from a source that fails at `broken`.
    async fn numbers(count: u32, limit: Option<u32>, broken: u32) -> Option<Numbers> {
        let page = move |filter: Filter| async move {
            let first = filter.after.map_or(0, |after| after.parse().unwrap());
            let end = count.min(first + filter.limit.filter(|limit| *limit <= PART).unwrap());
            let awaited = Vec::from_iter((first == PART).then(|| "h".into()));
            let next = (end - first == filter.limit.unwrap()).then(|| end.to_string());
            let page = Page { items: (first..end).collect(), next, awaited };
            (end <= broken).then_some(page).ok_or_else(|| Problem::unsent("the ledger is away"))
        };
        let (bulk, filter) = (Arc::new(Bulk::new()), Filter { limit, ..Filter::default() });
        let body = bulk.list::<Numbers, _, _>(filter, page).await.ok()?.into_body();
        Some(serde_json::from_slice(&axum::body::to_bytes(body, usize::MAX).await.ok()?).unwrap())
    }

    #[tokio::test]
    async fn a_list_in_parts_is_the_whole_list_or_an_error() {
        for (count, limit, next) in [
            (3, None, None),
            (2 * PART, None, None),
            (2 * PART + 1, None, None),
            (3 * PART, Some(PART + 1), Some(PART + 1)),
            (3 * PART, Some(2 * PART), Some(2 * PART)),
        ] {
            let expected = Numbers {
                numbers: (0..limit.unwrap_or(count)).collect(),
                next: next.map(|next| next.to_string()),
                awaited: Vec::from_iter((count > PART).then(|| "h".into())),
            };
            assert!(numbers(count, limit, u32::MAX).await == Some(expected), "{count}, {limit:?}");
        }
        assert_eq!(numbers(3 * PART, None, PART + 1).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_of_readers_gets_few_long_pages_of_events_at_once_and_no_refusal() {
        let (bulk, building) = (Bulk::new(), Semaphore::new(BUILDERS));
        let read = async |query: EventQuery| {
            let limit = query.limit.unwrap();
            if limit > FEW_EVENTS {
                let _one = building.try_acquire().expect("only so many are built at once");
                tokio::time::sleep(EVENTS_TURN_WITHIN * 2).await;
            }
            let events = vec![Default::default(); limit as usize];
            Ok(EventPage { events, next: String::new(), is_full: true })
        };
        let count = async |_| {
            let query = EventQuery { limit: Some(MAX_EVENTS), ..EventQuery::default() };
            let body = bulk.events(query, &read).await.ok().expect("it is served").into_body();
            let json = axum::body::to_bytes(body, usize::MAX).await.unwrap();
            serde_json::from_slice::<EventPage>(&json).unwrap().events.len() as u32
        };
        let counts = futures_util::future::join_all((0..5).map(count)).await;
        assert_eq!(counts, [MAX_EVENTS, MAX_EVENTS, FEW_EVENTS, FEW_EVENTS, FEW_EVENTS]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_reader_that_stalls_is_cut_off_and_its_memory_goes_to_the_next() {
        let bulk = Bulk::new();
        let chunks = || stream::repeat_with(|| Ok(Bytes::from_static(b"x")));
        let send = || bulk.send("text/plain", Some(u64::MAX), BUDGET_MIB << 20, chunks());
        let Ok(stalled) = send() else { panic!("the first has room") };
        assert!(send().is_err());
        tokio::time::sleep(STALL + Duration::from_secs(1)).await;
        assert!(send().is_ok());
        let rest: Vec<_> = stalled.into_body().into_data_stream().collect().await;
        assert!(matches!(&rest[..], [Ok(chunk), Err(_)] if chunk == "x"), "{rest:?}");
    }
}
