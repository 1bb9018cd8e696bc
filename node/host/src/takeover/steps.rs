//! What each step of the rules does.

use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use serde_json::json;
use stillpoint_api::Result;
use stillpoint_handoff::takeover::{Ours, Record, Step};
use stillpoint_machine::MachineError;
use stillpoint_machine::takeover::Takeover;
use tokio::time::{Instant, timeout, timeout_at};
use tracing::{info, warn};

use super::definition::Remains;
use super::driver::{Driver, Task};
use super::export::runs_under_libvirt;
use super::failed;
use super::import::process_of;
use super::process::Process;
use super::record::Stored;
use crate::notes::Notes;
use crate::problem_of;
use crate::record::DISK_PATIENCE;

/// How long their QEMU may stop the guest for its last pages.
const DOWNTIME_MS: u32 = 50;
/// Beyond the copy's own time, for a supervisor that does not answer.
const GRACE: Duration = Duration::from_secs(30);
const LIBVIRT_GLANCE: Duration = Duration::from_secs(2);

fn out_of_turn() -> stillpoint_api::Problem {
    failed("that step needs the daemon that has begun the handoff")
}

impl Driver {
    /// True once the record is gone.
    pub(super) async fn take(&mut self, step: Step, ours: Ours) -> Result<bool> {
        if let Some(reason) = self.reason_to_yield(step, ours).await? {
            return self.yield_to_libvirt(reason).await.map(|()| false);
        }
        match step {
            Step::Wait | Step::CallOff => {}
            Step::Write(record) => self.write(record).await?,
            Step::Forget => return self.forget().await.map(|()| true),
            Step::List => {
                self.stored.is_listed = true;
                // The guest is stopped, and `forget` insists on this.
                let _ = timeout(DISK_PATIENCE, self.stored.write(&*self.host.disk)).await;
            }
            Step::Unlist => self.unlist().await?,

            Step::LaunchOurs => self.launch_ours().await?,
            Step::Mend { .. } => {
                let pages = self.in_time(self.our_copy()?.mend()).await?;
                info!(guest = self.stored.guest.name, pages, "mended");
            }
            Step::SealAndSend => self.seal_and_send().await?,
            Step::StartOurs { runs } => self.in_time(self.our_copy()?.start(runs)).await?,
            Step::DoubtOurs => self.in_time(self.our_copy()?.doubt()).await?,
            Step::EndOurs => self.end_ours().await,

            Step::Undefine => self.bar_definition().await?,
            Step::Define if self.stored.definition.is_none() => {
                return self.forget().await.map(|()| true);
            }
            Step::Define => self.lift_bar().await?,
            Step::LaunchTheirs => self.launch_theirs().await?,
            Step::StartStream => self.start_stream().await?,
            Step::CancelStream => {
                let (libvirt, stored) = self.libvirt().await?;
                libvirt.ask_qemu(&stored.domain, "migrate_cancel").await?;
            }
            Step::Freeze { .. } => self.their_process()?.freeze().await.map_err(failed)?,
            Step::Thaw => self.their_process()?.thaw().map_err(failed)?,
            Step::Confirm { .. } => self.confirm().await?,
            Step::ResumeTheirs => {
                let (libvirt, stored) = self.libvirt().await?;
                libvirt.resume(&stored.domain).await?;
            }
            Step::KillTheirs => self.their_process()?.kill().await.map_err(failed)?,
        }
        Ok(false)
    }

    fn their_process(&self) -> Result<&Process> {
        self.theirs.as_ref().ok_or_else(|| failed("libvirt's QEMU has ended"))
    }

    pub(super) fn our_copy(&self) -> Result<&dyn Takeover> {
        let copy = self.ours.as_ref().ok_or_else(|| failed("our copy has ended"))?;
        copy.machine.takeover().ok_or_else(|| failed("the guest is no VM"))
    }

    async fn in_time<T>(&self, call: impl Future<Output = Result<T, MachineError>>) -> Result<T> {
        let answer = timeout_at(self.deadline.max(Instant::now()) + GRACE, call).await;
        answer.unwrap_or(Err(MachineError::Silent)).map_err(problem_of)
    }

    async fn write(&mut self, record: Record) -> Result<()> {
        let stored = Stored { record, ..self.stored.clone() };
        let written = stored.write(&*self.host.disk).await;
        // A commit that has failed may be on the disk. It means nothing without our copy.
        if written.is_err() && stored.is_import() {
            self.end_ours().await;
            self.stored.record.is_committed = false;
        }
        written.map_err(|cause| failed(format!("the host cannot write its record: {cause}")))?;
        self.stored = stored;
        Ok(())
    }

    /// The rules take the end of their QEMU for the end of their copy. So before a step that keeps
    /// the guest for that reason, this says whether libvirt has something later than we have.
    async fn reason_to_yield(&mut self, step: Step, ours: Ours) -> Result<Option<&'static str>> {
        let is_export = !self.stored.is_import();
        let is_ours_current = match step {
            Step::List if !self.stored.record.is_committed => false,
            Step::DoubtOurs if is_export => false,
            Step::Forget if is_export && self.stored.is_listed && ours == Ours::Gone => false,
            Step::StartOurs { .. } if is_export => true,
            _ => return Ok(None),
        };
        Ok(match self.remains().await? {
            Remains::Memory => Some("libvirt has saved it meanwhile"),
            // Our copy has the file that has become a base.
            Remains::NewImage if !is_ours_current => {
                Some("it got a new image meanwhile, and libvirt's QEMU has ended")
            }
            _ => None,
        })
    }

    async fn yield_to_libvirt(&mut self, reason: &'static str) -> Result<()> {
        if !self.stored.is_import() {
            self.write(Record { is_committed: true, ..self.stored.record }).await?;
        }
        self.yielded = Some(reason);
        self.end_ours().await;
        Ok(())
    }

    async fn launch_ours(&mut self) -> Result<()> {
        // A transient domain has had no step for that.
        if self.stored.definition.is_none() {
            self.bar_definition().await?;
        }
        let Task::Import(arrival) = &self.task else { return Err(out_of_turn()) };
        let (host, launch) = (&self.host, self.stored.report());
        let copy = host.launch(&launch, arrival.origin.clone(), |_, copy| copy.clone()).await?;
        let machine = self.ours.insert(copy).machine.clone();
        host.until_online(&*machine, Instant::now() + GRACE).await?;
        self.start_clock();
        Ok(())
    }

    /// Gives their QEMU one end of a new stream, and returns the other.
    async fn connect_theirs(&mut self) -> Result<OwnedFd> {
        let (ours, theirs) = UnixStream::pair().map_err(failed)?;
        let (libvirt, stored) = self.libvirt().await?;
        let name = json!({"fdname": "stillpoint"});
        libvirt.tell_qemu(&stored.domain, "getfd", name, Some(theirs.as_fd())).await?;
        Ok(ours.into())
    }

    async fn start_stream(&mut self) -> Result<()> {
        let stream = self.connect_theirs().await?;
        let Task::Import(arrival) = &self.task else { return Err(out_of_turn()) };
        self.in_time(self.our_copy()?.receive(&arrival.theirs, stream)).await?;
        let (libvirt, Stored { domain, .. }) = self.libvirt().await?;
        let haste = json!({"max-bandwidth": 1u64 << 40, "downtime-limit": DOWNTIME_MS});
        libvirt.tell_qemu(domain, "migrate-set-parameters", haste, None).await?;
        libvirt.tell_qemu(domain, "migrate", json!({"uri": "fd:stillpoint"}), None).await?;
        Ok(())
    }

    async fn confirm(&mut self) -> Result<()> {
        let task = std::mem::replace(&mut self.task, Task::Finish);
        let (libvirt, Stored { domain, .. }) = self.libvirt().await?;
        let Task::Import(arrival) = task else { return Ok(libvirt.hear_its_end().await?) };
        libvirt.pass_barrier(domain).await?;
        // After a snapshot, say, our copy would run on the file that has become its base.
        match arrival.translator.read(libvirt, domain).await? {
            Ok(now) if now.guest == arrival.definition => Ok(()),
            _ => Err(failed("the domain's devices were changed meanwhile")),
        }
    }

    async fn launch_theirs(&mut self) -> Result<()> {
        let Task::Export(departure) = &self.task else { return Err(out_of_turn()) };
        let xml = departure.incoming.clone();
        self.bar_definition().await?;
        self.may_have_stray = true;
        self.libvirt().await?.0.create_paused(&xml).await?;
        self.stream = Some(self.connect_theirs().await?);
        let (libvirt, Stored { domain, .. }) = self.libvirt().await?;
        let process = process_of(libvirt, domain).await?;
        let stream = json!({"uri": "fd:stillpoint"});
        libvirt.tell_qemu(domain, "migrate-incoming", stream, None).await?;
        self.stored.theirs = Some(process.id);
        (self.theirs, self.may_have_stray) = (Some(process), false);
        self.write(self.stored.record).await
    }

    async fn seal_and_send(&mut self) -> Result<()> {
        let (stream, copy) = self.stream.take().zip(self.ours.clone()).ok_or_else(out_of_turn)?;
        // A command may have been on its way as the record was written.
        let state = self.in_time(self.host.refresh(&copy)).await?;
        if runs_under_libvirt(&self.stored.guest.name, &state)? != self.stored.record.runs {
            return Err(failed("it was paused or resumed meanwhile"));
        }
        let within = self.start_clock();
        self.in_time(self.our_copy()?.seal_and_send(stream, within)).await
    }

    /// If this machine has been down, the guest may have been started elsewhere. So the ledger lets
    /// go before libvirt can boot the domain.
    async fn unlist(&mut self) -> Result<()> {
        let Stored { guest, generation, cause, .. } = self.stored.clone();
        let ask = self.host.uplink.call(|controller| {
            Box::pin(controller.let_go(guest.clone(), generation, cause.clone()))
        });
        let mut stored = Stored { is_listed: false, ..self.stored.clone() };
        if ask.await? {
            self.host.disown_disks(&guest).await?;
            let id = guest.id;
            self.host.note(|notes| notes.add_deletion(guest, Some(generation)));
            self.host.beat_now.notify_one();
            // A later daemon knows a repeat of the export by that.
            self.until_noted(|notes| notes.deleted_below(id).is_some()).await?;
        } else {
            warn!(guest = guest.name, "it has been started elsewhere, so libvirt does not get it");
            stored.definition = None;
        }
        stored.write(&*self.host.disk).await.map_err(failed)?;
        self.stored = stored;
        Ok(())
    }

    async fn until_noted(&mut self, has_it: impl Fn(&Notes) -> bool) -> Result<()> {
        let is_noted = self.host.until(|it| has_it(&it.stored_notes).then_some(()));
        timeout(GRACE, is_noted).await.map_err(|_| failed("the host cannot write its notes"))
    }

    async fn forget(&mut self) -> Result<()> {
        let (host, stored) = (self.host.clone(), self.stored.clone());
        if let Some(copy) = &self.ours {
            let _ = timeout(GRACE, host.refresh(copy)).await;
        }
        if !stored.is_listed && stored.is_import() {
            host.disown_disks(&stored.guest).await?;
        }
        if stored.is_listed && stored.is_import() {
            // From here on, a guest that has no process must count as lost.
            stored.write(&*host.disk).await.map_err(failed)?;
            let id = stored.guest.id;
            host.note(|notes| _ = notes.residents.insert(id, (stored.guest, 0)));
            self.until_noted(|notes| notes.resident(id).is_some()).await?;
        }
        match stored.definition.filter(|_| !stored.is_listed) {
            Some(definition) => self.finish_definition(definition.autostart).await?,
            // The bar keeps it safe, and the guest takes no command until the record is gone.
            None => {
                let removed = timeout(LIBVIRT_GLANCE, self.remove_definition()).await;
                self.leaves_definition = !matches!(removed, Ok(Ok(())));
            }
        }
        Stored::remove(&*host.disk).await.map_err(failed)?;
        host.update(|registry| registry.with_libvirt = None);
        host.beat_now.notify_one();
        Ok(())
    }
}
