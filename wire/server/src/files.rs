//! Reads a host's snapshot files for clients, and never delivers all of a damaged one.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use futures_util::{Stream, StreamExt};
use parking_lot::Mutex;
use stillpoint_api::{Code, Problem, Result, Snapshot};
use stillpoint_machine::snapshot::Verifier;
use tokio_util::io::ReaderStream;
use tracing::warn;

use crate::bulk::CHUNK_BYTES;

#[derive(Default)]
pub struct Files {
    /// By path: when a damaged file was last changed, and what is wrong with it. A reply that has
    /// begun can only break off, so the next one gives the cause.
    damaged: Arc<Mutex<HashMap<String, (SystemTime, String)>>>,
}

impl Files {
    pub async fn read(
        &self,
        snapshot: &Snapshot,
    ) -> Result<impl Stream<Item = io::Result<Bytes>> + use<>> {
        let path = snapshot.path.clone();
        let failed =
            |cause: String| Problem::new(Code::Failed, format!("cannot read {path}: {cause}"));
        let open = async {
            let file = tokio::fs::File::open(&path).await?;
            io::Result::Ok((file.metadata().await?.modified()?, file))
        };
        let (changed, file) = open.await.map_err(|cause| failed(cause.to_string()))?;
        // Said once, since the fault may have lain in one read and not in the file.
        if let Some((_, cause)) = self.damaged.lock().remove(&path).filter(|it| it.0 == changed) {
            return Err(failed(cause));
        }
        let (mut verifier, mut left) = (Verifier::default(), snapshot.file_bytes);
        let damaged = self.damaged.clone();
        Ok(ReaderStream::with_capacity(file, CHUNK_BYTES).map(move |chunk| {
            let checked = chunk.and_then(|chunk| {
                verifier.add(&chunk)?;
                left = left.saturating_sub(chunk.len() as u64);
                if left == 0 { verifier.finish().map(|()| chunk) } else { Ok(chunk) }
            });
            checked.inspect_err(|error| {
                warn!(path, %error, "broke off a fetch");
                damaged.lock().insert(path.clone(), (changed, error.to_string()));
            })
        }))
    }
}
