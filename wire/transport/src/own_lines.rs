//! Calls that share their connections with no others.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use stillpoint_api::Result;
use stillpoint_protocol::{Network, Peer, Stream};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::caller::Pool;
use crate::dial::Dialer;

pub(crate) struct OwnLines {
    pool: Arc<Pool>,
    _closes: DropGuard,
}

impl OwnLines {
    pub fn new(dialer: Dialer, closed: CancellationToken) -> Self {
        Self { pool: Pool::new(dialer, closed.clone()), _closes: closed.drop_guard() }
    }
}

#[async_trait]
impl Network for OwnLines {
    async fn call(&self, to: &Peer, request: Bytes, budget: Duration) -> Result<Bytes> {
        self.pool.call(to, request, budget).await
    }

    async fn open_stream(&self, _: &Peer) -> io::Result<Box<dyn Stream>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn stream_bytes(&self) -> u64 {
        0
    }
}
