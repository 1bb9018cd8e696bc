//! A host's disk, which can be slow, full, rolled back or emptied.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use stillpoint_host::{Disk, NewFile};

use super::dice::pass;
use super::stage::Stage;

pub type Files = BTreeMap<String, Bytes>;

/// How many faults of each kind are in force on a disk.
#[derive(Default)]
pub struct Troubles {
    pub slow: AtomicU32,
    pub full: AtomicU32,
}

impl Troubles {
    pub async fn delay(&self, stage: &Stage) {
        pass(stage.dice.millis(if self.slow.load(Relaxed) > 0 { 1500 } else { 1 })).await;
    }

    pub fn is_full(&self) -> bool {
        self.full.load(Relaxed) > 0
    }
}

#[derive(Clone)]
pub struct Platter {
    stage: Arc<Stage>,
    pub files: Arc<Mutex<Files>>,
    pub troubles: Arc<Troubles>,
}

impl Platter {
    pub fn new(stage: Arc<Stage>) -> Self {
        Self { stage, files: Arc::default(), troubles: Arc::default() }
    }

    async fn write(&self) -> io::Result<()> {
        self.troubles.delay(&self.stage).await;
        if self.troubles.is_full() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }
}

#[async_trait]
impl Disk for Platter {
    async fn create(&self, name: &str) -> io::Result<Box<dyn NewFile>> {
        self.write().await?;
        Ok(Box::new(Draft { disk: self.clone(), name: name.into(), bytes: Vec::new() }))
    }

    async fn read(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.troubles.delay(&self.stage).await;
        let file = self.files.lock().get(name).cloned().ok_or(io::ErrorKind::NotFound)?;
        let rest = file.get(offset as usize..).unwrap_or_default();
        Ok(rest[..length.min(rest.len())].into())
    }

    async fn list(&self) -> io::Result<Vec<(String, u64)>> {
        Ok(self.files.lock().iter().map(|(name, file)| (name.clone(), file.len() as u64)).collect())
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        self.files.lock().remove(name).map(drop).ok_or(io::ErrorKind::NotFound.into())
    }

    fn path(&self, name: &str) -> String {
        name.into()
    }
}

struct Draft {
    disk: Platter,
    name: String,
    bytes: Vec<u8>,
}

#[async_trait]
impl NewFile for Draft {
    async fn append(&mut self, bytes: Vec<u8>) -> io::Result<()> {
        self.disk.write().await?;
        self.bytes.extend(bytes);
        Ok(())
    }

    async fn commit(self: Box<Self>) -> io::Result<()> {
        self.disk.write().await?;
        self.disk.files.lock().insert(self.name, self.bytes.into());
        self.disk.troubles.delay(&self.disk.stage).await;
        Ok(())
    }
}
