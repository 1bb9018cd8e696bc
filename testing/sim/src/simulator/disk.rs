//! A host's disk, which can be slow, full, failing, rolled back or emptied.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use stillpoint_handoff::AttemptId;
use stillpoint_host::{Disk, NewFile};
use stillpoint_machine::snapshot::Verifier;

use super::dice::pass;
use super::stage::Stage;

pub type Files = BTreeMap<String, Bytes>;

/// How many faults of each kind are in force on a disk.
#[derive(Default)]
pub struct Troubles {
    pub slow: AtomicU32,
    /// No call is quicker, in milliseconds. A slow disk may draw no delay at all.
    pub least_delay: AtomicU32,
    pub full: AtomicU32,
    /// Any call may fail, and a write may land although it does.
    pub failing: AtomicU32,
    /// No file can be read.
    pub unreadable: AtomicU32,
    /// It flips a bit in each rescue. No other file is promised to be read back.
    pub damaging: AtomicU32,
}

impl Troubles {
    pub async fn delay(&self, stage: &Stage) {
        let drawn = stage.dice.millis(if self.slow.load(Relaxed) > 0 { 1500 } else { 1 });
        pass(drawn.max(Duration::from_millis(self.least_delay.load(Relaxed).into()))).await;
    }

    pub fn fails(&self, stage: &Stage) -> bool {
        self.failing.load(Relaxed) > 0 && stage.dice.percent(30)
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
    /// What a script adds to each read, and to each file's commit.
    pub lags: Arc<Mutex<(Duration, Duration)>>,
}

impl Platter {
    pub fn new(stage: Arc<Stage>) -> Self {
        Self { stage, files: Arc::default(), troubles: Arc::default(), lags: Arc::default() }
    }

    /// Whether it has an undamaged rescue of the attempt.
    pub fn has_rescue(&self, attempt: AttemptId) -> bool {
        let is_good = |file: &Bytes| {
            let mut verifier = Verifier::default();
            verifier.add(file).and_then(|()| verifier.finish()).is_ok()
        };
        let ending = format!(".{attempt}.rescue");
        self.files.lock().iter().any(|(name, file)| name.ends_with(&ending) && is_good(file))
    }

    fn fail_by_chance(&self) -> io::Result<()> {
        match self.troubles.fails(&self.stage) {
            true => Err(io::Error::other("input/output error")),
            false => Ok(()),
        }
    }

    async fn write(&self) -> io::Result<()> {
        self.troubles.delay(&self.stage).await;
        self.fail_by_chance()?;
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
        let lag = self.lags.lock().0;
        wait(lag).await;
        self.troubles.delay(&self.stage).await;
        self.fail_by_chance()?;
        let file = self.files.lock().get(name).cloned().ok_or(io::ErrorKind::NotFound)?;
        if self.troubles.unreadable.load(Relaxed) > 0 {
            return Err(io::Error::other("input/output error"));
        }
        let rest = file.get(offset as usize..).unwrap_or_default();
        Ok(rest[..length.min(rest.len())].into())
    }

    async fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.fail_by_chance()?;
        Ok(self.files.lock().iter().map(|(name, file)| (name.clone(), file.len() as u64)).collect())
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        self.fail_by_chance()?;
        self.files.lock().remove(name).map(drop).ok_or(io::ErrorKind::NotFound.into())
    }

    fn path(&self, name: &str) -> String {
        name.into()
    }
}

async fn wait(lag: Duration) {
    if !lag.is_zero() {
        tokio::time::sleep(lag).await;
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

    async fn commit(mut self: Box<Self>) -> io::Result<()> {
        let Platter { stage, files, troubles, lags } = &self.disk;
        let lag = lags.lock().1;
        wait(lag).await;
        self.disk.write().await?;
        if self.name.ends_with(".rescue") && troubles.damaging.load(Relaxed) > 0 {
            stage.mark("disk: it damages a rescue");
            let place = stage.dice.range(0..self.bytes.len());
            self.bytes[place] ^= 1;
        }
        files.lock().insert(self.name, self.bytes.into());
        troubles.delay(stage).await;
        self.disk.fail_by_chance()
    }
}
