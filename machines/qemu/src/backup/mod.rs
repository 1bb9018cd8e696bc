//! Offers a VM's disks as they were at one instant, while it runs on.
//!
//! From that instant a filter copies each cluster to a scratch file before the guest first overwrites
//! it. Readers see the disk through that filter, so no write waits for them. If the copy fails, the
//! backup does, and never the write. Nothing of it outlives QEMU, or needs the daemon to end.

mod job;
pub mod qcow2;
mod scratch;
mod still;
pub mod uploads;

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use stillpoint_api::{Backup, BackupCall, Code, NewBackup, Problem, Result, Vm};
use stillpoint_machine::Shape;
use stillpoint_runstate::{AttemptId, Tenure};

use self::job::Job;
use crate::board::Shared;
use crate::files::Policy;

const KEPT_REQUESTS: usize = 128;

/// The control thread's part.
pub(crate) struct Backups {
    shared: Arc<Shared>,
    policy: Policy,
    /// With the request that began it.
    latest: Option<(NewBackup, Arc<Job>)>,
    /// The one for whose end a move has had to wait.
    in_the_way: Option<(AttemptId, Arc<Job>)>,
}

fn failed(cause: impl std::fmt::Display) -> Problem {
    Problem::new(Code::Failed, format!("cannot begin a backup: {cause}"))
}

fn new_id() -> Result<String> {
    let mut random = [0; 8];
    let source = std::fs::File::open("/dev/urandom");
    source.and_then(|mut it| std::io::Read::read_exact(&mut it, &mut random)).map_err(failed)?;
    let time = jiff::Timestamp::now().strftime("%Y%m%d-%H%M%S");
    Ok(format!("{time}-{:012x}", u64::from_be_bytes(random) >> 16))
}

impl Backups {
    pub fn new(shared: Arc<Shared>, policy: Policy) -> Self {
        Self { shared, policy, latest: None, in_the_way: None }
    }

    /// With a `reader`, it is also sent the file of the disk that it names.
    pub fn serve(
        &mut self,
        shape: &Shape,
        call: BackupCall,
        reader: Option<(String, OwnedFd)>,
    ) -> Result<Backup> {
        let job = match &call {
            BackupCall::Begin(new) => self.begin(shape, new)?,
            BackupCall::Show(id) | BackupCall::End(id) => self.find(id)?,
        };
        if matches!(call, BackupCall::End(_)) {
            job.end("it was deleted");
        }
        reader.map(|(disk, socket)| job.add_reader(&disk, socket.into())).transpose()?;
        Ok(job.show())
    }

    /// Ends any backup, and returns whether QEMU is as it was before.
    pub fn make_way_for_move(&mut self, attempt: AttemptId) -> bool {
        let Some((_, job)) = self.latest.as_ref().filter(|(_, job)| !job.is_cleared()) else {
            return true;
        };
        job.end("the VM began to move");
        self.in_the_way = Some((attempt, job.clone()));
        false
    }

    /// How long that may have stopped the guest.
    pub fn stall_for(&self, attempt: AttemptId) -> Duration {
        let ended = self.in_the_way.as_ref().filter(|it| it.0 == attempt);
        ended.map(|(_, job)| job.last_stall()).unwrap_or_default()
    }

    fn find(&self, id: &str) -> Result<Arc<Job>> {
        let job = self.latest.as_ref().map(|it| it.1.clone()).filter(|job| job.show().id == id);
        let detail = "the VM's host offers no such backup; a move or a restart ends one";
        // A controller takes `not_found` to be said of the guest.
        job.ok_or_else(|| Problem::new(Code::TooLate, detail))
    }

    fn begin(&mut self, shape: &Shape, new: &NewBackup) -> Result<Arc<Job>> {
        let request =
            new.request_id.as_ref().map(|id| twox_hash::XxHash3_64::oneshot(id.as_bytes()));
        match &self.latest {
            Some((first, job)) if first == new => return Ok(job.clone()),
            Some((first, _)) if first.request_id == new.request_id => {
                return Err(stillpoint_runstate::Refusal::RequestIdReused.into());
            }
            _ if request.is_some_and(|it| self.shared.backup_requests.lock().contains(&it)) => {
                return Err(Problem::new(Code::TooLate, "the backup of that request has ended"));
            }
            Some((_, job)) if !job.is_over() => {
                let detail = format!(
                    "the VM's backup {} is under way. It ends a minute after its last read",
                    job.show().id
                );
                return Err(Problem::new(Code::AlreadyExists, detail));
            }
            _ => {}
        }
        let vm = Vm::described_by(shape.machine.as_deref().unwrap_or_default())?;
        let state = self.shared.control.with(|authority| authority.state().clone());
        if !vm.writes_disks() {
            return Err(Problem::invalid("the VM writes to no disk; take a snapshot of it"));
        } else if state.tenure != Tenure::Owner {
            let detail = "the VM is being moved; back it up afterwards";
            return Err(Problem::new(Code::AlreadyMigrating, detail));
        } else if state.is_off() {
            let detail = "the VM is stopped, and has no QEMU to read its disks; start it first";
            return Err(Problem::new(Code::NotReady, detail));
        }
        let backup = Backup {
            id: new_id()?,
            guest: shape.name.clone(),
            guest_id: shape.id.to_string(),
            vcpus: shape.vcpus,
            memory_bytes: shape.memory_bytes,
            vm,
            clock_offset_s: state.clock_offset_s.filter(|it| *it != 0),
            ..Backup::default()
        };
        let job = Job::start(self.shared.clone(), self.policy.clone(), backup, new.parent.clone());
        let job = job.map_err(failed)?;
        let served = &mut *self.shared.backup_requests.lock();
        served.extend(request);
        served.drain(..served.len().saturating_sub(KEPT_REQUESTS));
        Ok(self.latest.insert((new.clone(), job)).1.clone())
    }
}
