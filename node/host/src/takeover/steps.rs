//! What each step of the rules does.

use std::io::ErrorKind;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use serde_json::json;
use stillpoint_api::Result;
use stillpoint_handoff::takeover::{Direction, Ours, Record, Step, Theirs, View};
use stillpoint_machine::MachineError;
use stillpoint_machine::takeover::Takeover;
use tokio::time::{Instant, timeout, timeout_at};
use tracing::{info, warn};

use super::definition::can_boot;
use super::driver::{Driver, Task};
use super::export::runs_under_libvirt;
use super::failed;
use super::import::process_of;
use super::libvirt::awaits_reboot;
use super::process::Process;
use super::record::{Course, Setback, Stored};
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
    pub(super) async fn take(&mut self, step: Step, view: &View) -> Result<bool> {
        if let Some(setback) = self.reason_to_yield(step, view).await? {
            return self.yield_to_libvirt(setback).await.map(|()| false);
        }
        match step {
            Step::Wait | Step::CallOff => {}
            Step::Write(record) => self.write(record).await?,
            Step::Forget => return self.forget().await.map(|()| true),
            Step::List => {
                self.stored.is_listed = true;
                // The guest is stopped, and `forget` insists on this.
                let _ =
                    timeout(DISK_PATIENCE, self.stored.write(&*self.host.disk, &self.course)).await;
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
            Step::Confirm { .. } => self.confirm(view.theirs).await?,
            Step::ResumeTheirs => {
                let (libvirt, stored) = self.libvirt().await?;
                libvirt.resume(&stored.domain).await?;
            }
            Step::LockTheirs => {
                let (libvirt, Stored { domain, .. }) = self.libvirt().await?;
                let active = json!({"active": true});
                libvirt.tell_qemu(domain, "blockdev-set-active", active, None).await?;
                self.has_locked_theirs = true;
            }
            Step::KillTheirs => match self.their_process()?.kill().await {
                Err(cause) if cause.kind() == ErrorKind::PermissionDenied => {
                    let (libvirt, stored) = self.libvirt().await?;
                    libvirt.destroy(&stored.domain).await?;
                }
                killed => killed.map_err(failed)?,
            },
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
        let written = stored.write(&*self.host.disk, &self.course).await;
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
    async fn reason_to_yield(&mut self, step: Step, view: &View) -> Result<Option<Setback>> {
        let is_export = !self.stored.is_import();
        let is_ours_current = match step {
            Step::List if !self.stored.record.is_committed => false,
            Step::DoubtOurs if is_export && self.have_disks_been_written().await => {
                return Ok(Some(self.remains().await?.unwrap_or(Setback::Ended)));
            }
            Step::DoubtOurs if is_export => false,
            Step::Forget if is_export && view.is_listed && view.ours == Ours::Gone => false,
            Step::StartOurs { .. } if is_export => true,
            Step::EndOurs if is_export && view.theirs == Theirs::Gone => {
                return Ok(Some(self.remains().await.ok().flatten().unwrap_or(Setback::Ended)));
            }
            _ => return Ok(None),
        };
        // With a new image, our copy has the file that has become a base.
        Ok(self.remains().await?.filter(|it| *it == Setback::Saved || !is_ours_current))
    }

    async fn yield_to_libvirt(&mut self, setback: Setback) -> Result<()> {
        self.course.setback = Some(setback);
        if !self.stored.is_import() {
            self.write(Record { is_committed: true, ..self.stored.record }).await?;
        }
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
        let (libvirt, Stored { domain, .. }) = self.libvirt().await?;
        let own = libvirt.ask_qemu(domain, "query-migrate-parameters").await?;
        let limits = ["max-bandwidth", "downtime-limit"].map(|key| (key, own[key].clone()));
        self.course.limits = Some(limits.into_iter().collect());
        self.write(self.stored.record).await?;
        let stream = self.connect_theirs().await?;
        let Task::Import(arrival) = &self.task else { return Err(out_of_turn()) };
        self.in_time(self.our_copy()?.receive(&arrival.theirs, stream)).await?;
        let (libvirt, Stored { domain, .. }) = self.libvirt().await?;
        let haste = json!({"max-bandwidth": 1u64 << 40, "downtime-limit": DOWNTIME_MS});
        libvirt.tell_qemu(domain, "migrate-set-parameters", haste, None).await?;
        libvirt.tell_qemu(domain, "migrate", json!({"uri": "fd:stillpoint"}), None).await?;
        Ok(())
    }

    async fn confirm(&mut self, theirs: Theirs) -> Result<()> {
        let task = std::mem::replace(&mut self.task, Task::Finish);
        let (libvirt, Stored { domain, record, socket, .. }) = self.libvirt().await?;
        if record.direction == Direction::Export && theirs == Theirs::Gone {
            return Ok(libvirt.hear_its_end().await?);
        }
        libvirt.pass_barrier(domain).await?;
        let Task::Import(arrival) = task else { return Ok(()) };
        if libvirt.heard()?.was_reset || awaits_reboot(socket, domain).await {
            return Err(failed("the domain was rebooted meanwhile"));
        } else if can_boot(libvirt, domain).await? {
            return Err(failed("the domain was defined again meanwhile"));
        }
        // After a snapshot, say, our copy would run on the file that has become its base.
        match arrival.translator.read(libvirt, domain).await? {
            Ok(now) if now.guest == arrival.definition => Ok(()),
            _ => Err(failed("the domain's devices were changed meanwhile")),
        }
    }

    async fn launch_theirs(&mut self) -> Result<()> {
        let Task::Export(departure) = &self.task else { return Err(out_of_turn()) };
        let (xml, copy) = (departure.incoming.clone(), departure.copy.clone());
        self.bar_definition().await?;
        self.may_have_stray = true;
        self.libvirt().await?.0.create_paused(&xml).await?;
        // A file may have been replaced just before libvirt opened it.
        self.host.check_files_for_domain(&copy).await?;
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
        self.in_time(self.our_copy()?.seal_and_send(stream, within)).await?;
        self.note_dates().await;
        Ok(())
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
            (stored.definition, self.course.setback) = (None, Some(Setback::StartedElsewhere));
        }
        stored.write(&*self.host.disk, &self.course).await.map_err(failed)?;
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
            if let Some(limits) = self.course.limits.clone() {
                let (libvirt, _) = self.libvirt().await?;
                // It fails if that QEMU has ended.
                let _ =
                    libvirt.tell_qemu(&stored.domain, "migrate-set-parameters", limits, None).await;
            }
        }
        if stored.is_listed && stored.is_import() {
            // From here on, a guest that has no process must count as lost.
            stored.write(&*host.disk, &self.course).await.map_err(failed)?;
            let id = stored.guest.id;
            host.note(|notes| _ = notes.residents.insert(id, (stored.guest, 0)));
            self.until_noted(|notes| notes.resident(id).is_some()).await?;
        }
        let mut is_done = true;
        match stored.definition.filter(|_| !stored.is_listed) {
            Some(definition) => self.finish_definition(definition.autostart).await?,
            // The bar keeps it safe, and the guest takes no command meanwhile.
            None => {
                let removed = timeout(LIBVIRT_GLANCE, self.remove_definition()).await;
                is_done = matches!(removed, Ok(Ok(())));
            }
        }
        if is_done {
            host.remove_handoff().await.map_err(failed)?;
        } else {
            let course = Course { is_over: true, ..self.course.clone() };
            self.stored.write(&*host.disk, &course).await.map_err(failed)?;
            self.course = course;
        }
        host.update(|registry| registry.with_libvirt = None);
        host.beat_now.notify_one();
        Ok(())
    }
}
