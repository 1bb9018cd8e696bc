//! Keeps the withdrawals that this daemon owes for the next one, each in a file.
//!
//! The file is on the disk, since its guest may outlive this machine by moving. A second one is in
//! memory, in case the disk fails.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use stillpoint_api::{Code, CommandCall, GuestReply, Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_machine::lines;
use stillpoint_protocol::{COMMAND_BUDGET, Shelf};
use stillpoint_runstate::{DeliveryId, Request};
use tokio::time::{sleep, timeout};
use tracing::warn;

use crate::runtime_files::RuntimeFiles;
use crate::{Disk, Host};

const SUFFIX: &str = ".withdrawal";
const MAX_BYTES: usize = 64 << 10;
const READ_AGAIN_AFTER: Duration = Duration::from_secs(2);

fn file_of(guest: GuestId, delivery: DeliveryId) -> String {
    format!("{guest}.{delivery}{SUFFIX}")
}

fn guest_in(file: &str) -> Option<GuestId> {
    file.strip_suffix(SUFFIX)?.split_once('.')?.0.parse().ok()
}

impl Host {
    pub(crate) async fn write_withdrawal(
        &self,
        guest: GuestId,
        request: &Request,
    ) -> io::Result<()> {
        let _ = self.runtime_files.write(&file_of(guest, request.delivery), request);
        self.shelf().put(guest, request).await
    }

    /// One that the disk never took is not erased later.
    pub(crate) fn note_withdrawn(&self, guest: GuestId, delivery: DeliveryId) {
        self.runtime_files.remove(&file_of(guest, delivery));
    }

    pub(crate) async fn remove_withdrawal(
        &self,
        guest: GuestId,
        delivery: DeliveryId,
    ) -> io::Result<()> {
        self.note_withdrawn(guest, delivery);
        self.shelf().remove(guest, delivery).await
    }

    /// Takes up what the last daemon still owed.
    pub(crate) async fn resume_withdrawals(self: Arc<Self>) {
        let (found, shelf) =
            (|guest, request| self.courier.take_up(&self, guest, request), self.shelf());
        tokio::join!(biased; read_from_memory(&self.runtime_files, &found), shelf.read_all(&found));
    }

    /// For a client that may know no other server. None if this host is retired.
    pub(crate) async fn pass_on_withdrawal(
        &self,
        guest: &str,
        call: CommandCall,
    ) -> Option<Result<GuestReply>> {
        let passed = self
            .uplink
            .call(|to| Box::pin(to.withdraw_for_client(guest.into(), call.clone(), call.delivery)));
        let late = |_| Problem::unreachable("the guest has left, and no controller answers");
        match timeout(COMMAND_BUDGET, passed).await.map_err(late).flatten() {
            Ok((guest_id, answer)) => Some(Ok(GuestReply::Answer { guest_id, answer })),
            Err(refusal) if refusal.code == Code::Forbidden => None,
            // An earlier controller may have been reached.
            Err(problem) => Some(Err(Problem { unsent: false, ..problem })),
        }
    }

    fn shelf(&self) -> DiskShelf {
        DiskShelf(self.disk.clone())
    }
}

/// Tries until it has read each, since the disk may have no copy.
async fn read_from_memory(memory: &RuntimeFiles, found: &(dyn Fn(GuestId, Request) + Sync)) {
    let passes = |error: &io::Error| {
        error.raw_os_error().is_some() && error.kind() != io::ErrorKind::NotFound
    };
    let mut unread = loop {
        match memory.names() {
            Err(error) if passes(&error) => sleep(READ_AGAIN_AFTER).await,
            names => break names.unwrap_or_default(),
        }
    };
    loop {
        unread.retain(|file| {
            let Some(guest) = guest_in(file) else { return false };
            let read = memory.read(file).map(|request| request.map(|it| found(guest, it)));
            read.is_err_and(|error| passes(&error))
        });
        if unread.is_empty() {
            return;
        }
        sleep(READ_AGAIN_AFTER).await;
    }
}

/// Withdrawals as files. A controller keeps its own this way too.
pub struct DiskShelf(pub Arc<dyn Disk>);

#[async_trait]
impl Shelf for DiskShelf {
    async fn put(&self, guest: GuestId, withdrawal: &Request) -> io::Result<()> {
        self.0.write(&file_of(guest, withdrawal.delivery), lines::to_file(withdrawal)?).await
    }

    async fn remove(&self, guest: GuestId, delivery: DeliveryId) -> io::Result<()> {
        match self.0.remove(&file_of(guest, delivery)).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        }
    }

    async fn read_all(&self, found: &(dyn Fn(GuestId, Request) + Sync)) {
        let Err(error) = self.read_once(found).await else { return };
        warn!(%error, "cannot read the withdrawals on the disk, and keeps trying");
        while self.read_once(found).await.is_err() {
            sleep(READ_AGAIN_AFTER).await;
        }
    }
}

impl DiskShelf {
    async fn read_once(&self, found: &(dyn Fn(GuestId, Request) + Sync)) -> io::Result<()> {
        let mut outcome = Ok(());
        for (file, _) in self.0.list().await? {
            let Some(guest) = guest_in(&file) else { continue };
            match self.0.read(&file, 0, MAX_BYTES).await.map(|json| lines::from_file(&json)) {
                Ok(Ok(request)) => found(guest, request),
                Ok(Err(error)) => warn!(file, %error, "ignoring a damaged withdrawal"),
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use stillpoint_runstate::Command;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_withdrawal_in_memory_that_cannot_be_read_is_read_again() {
        let folder = tempfile::tempdir().unwrap();
        let (memory, request) =
            (RuntimeFiles(Some(folder.path().into())), Request::new("it", Command::Withdraw));
        let (file, found) =
            (file_of(GuestId(1), request.delivery), parking_lot::Mutex::new(Vec::new()));
        fs::create_dir(folder.path().join(&file)).unwrap();
        let mend = async {
            fs::remove_dir(folder.path().join(&file)).unwrap();
            memory.write(&file, &request).unwrap();
        };
        let note = |guest, _| found.lock().push(guest);
        tokio::join!(biased; read_from_memory(&memory, &note), mend);
        assert_eq!(*found.lock(), [GuestId(1)]);
    }
}
