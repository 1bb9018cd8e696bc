//! The `Machine` interface, as calls to a guest process.

use std::os::unix::net::UnixStream;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use stillpoint_handoff::copy::was_deleted;
use stillpoint_machine::{
    Checksums, Devices, Findings, Flow, Lane, LastPages, Machine, MachineError, Memory, PageNumber,
    Pages, Pipe, Printed, Purpose, Result, Saved, SavedAhead, Shape, Status, StoredMark, Streaming,
    Typed,
};
use stillpoint_os::off_thread;
use stillpoint_runstate::{
    Answer, AttemptId, Command, Epoch, Event, Order, Refusal, Request, State,
};
use tokio::task::JoinHandle;
use tokio::time::timeout;

use super::calls::Calls;
use super::lane::ProcessLane;
use super::pipe::ProcessPipe;
use super::process::Process;
use super::room::{Reservation, needed_by};
use super::shapes::Shapes;
use super::{connection, failed, outdated};
use crate::Badge;
use crate::protocol::{Call, DirtyWord, Reply, monotonic_ns};
use crate::runtime_folder::RuntimeFolder;

/// The guest's deadline comes a quarter of the budget early, but no more than this, so that its
/// refusal has time to come back.
const RETURN_TRIP: Duration = Duration::from_millis(100);
/// How long a deleted guest's hypervisor has to close its images, before it is killed.
const CLOSES_WITHIN: Duration = Duration::from_secs(5);
const RESHAPE_ASKED_EVERY: Duration = Duration::from_millis(20);

pub struct ProcessMachine {
    shapes: Shapes,
    instance: u64,
    process: Arc<Process>,
    pub(super) calls: Arc<Calls>,
    connection: JoinHandle<()>,
    is_deleted: AtomicBool,
    /// Of an incoming VM.
    terms: OnceLock<Vec<u8>>,
    /// Until an incoming stand-in has arrived. A real machine may touch its memory at any time.
    pub reservation: Mutex<Option<Reservation>>,
}

impl Drop for ProcessMachine {
    fn drop(&mut self) {
        self.connection.abort();
    }
}

/// Makes a call, and unwraps the one kind of reply that fits it.
macro_rules! ask {
    ($machine:expr, $call:expr, $kind:path) => {
        match $machine.calls.call($call, Vec::new()).await? {
            $kind(value) => Ok(value),
            _ => Err(failed("understand the guest process", "its reply does not fit the call")),
        }
    };
}

impl ProcessMachine {
    pub fn start(
        badge: Badge,
        process: Arc<Process>,
        socket: Option<UnixStream>,
        lock: Weak<RuntimeFolder>,
    ) -> Self {
        let (shape, calls) = (badge.shape.clone(), Arc::<Calls>::default());
        let instance = badge.socket;
        let connection =
            tokio::spawn(connection::serve(badge, process.clone(), socket, calls.clone(), lock));
        let (is_deleted, terms, reservation) = Default::default();
        Self {
            shapes: Shapes::new(shape),
            instance,
            process,
            calls,
            connection,
            is_deleted,
            terms,
            reservation,
        }
    }

    /// Before its stream, whose welcome must not wait for this process.
    pub async fn learn_terms(&self) -> Result<()> {
        let terms = ask!(self, Call::Terms, Reply::Terms)?;
        self.terms.get_or_init(|| terms.into_vec());
        Ok(())
    }

    /// The release that started it, once it has proved too old for this daemon.
    pub fn outdated_release(&self) -> Option<String> {
        self.calls.outdated_release()
    }

    pub async fn perform(&self, call: Call) -> Result<()> {
        self.calls.call(call, Vec::new()).await.map(drop)
    }

    async fn open_pipe(&self, call: Call) -> Result<Box<dyn Pipe>> {
        let (pipe, far_end) = ProcessPipe::new().map_err(|cause| failed("open a stream", cause))?;
        self.calls.call(call, vec![far_end]).await?;
        Ok(Box::new(pipe))
    }

    async fn within(&self, budget: Duration, call: impl FnOnce(u64) -> Call) -> Result<Answer> {
        let answer = async { ask!(self, call(deadline_ns(budget)), Reply::Answer) };
        timeout(budget, answer).await.unwrap_or(Err(MachineError::Silent))
    }
}

fn deadline_ns(budget: Duration) -> u64 {
    let allowed = budget - RETURN_TRIP.min(budget / 4);
    monotonic_ns().saturating_add(allowed.as_nanos().try_into().unwrap_or(u64::MAX))
}

#[async_trait]
impl Machine for ProcessMachine {
    fn shape(&self) -> &Shape {
        self.shapes.latest()
    }

    fn pid(&self) -> u32 {
        self.process.pid()
    }

    fn instance(&self) -> u64 {
        self.instance
    }

    fn has_replaced_hypervisor(&self) -> bool {
        self.shape().machine.is_some() && self.process.has_replaced_qemu()
    }

    async fn follow_mark(&self, attempt: AttemptId, mark: Arc<dyn StoredMark>) -> Result<()> {
        self.perform(Call::FollowMark { attempt, path: mark.path().into() }).await
    }

    async fn submit(&self, request: &Request, budget: Duration) -> Result<Answer> {
        let request = request.clone();
        self.within(budget, |deadline_ns| Call::Submit { request, deadline_ns }).await
    }

    async fn submit_and_look(
        &self,
        request: &Request,
        budget: Duration,
    ) -> Result<(Answer, Option<State>)> {
        if matches!(request.command, Command::Withdraw | Command::Snapshot { .. }) {
            return Ok((self.submit(request, budget).await?, None));
        }
        let call = Call::SubmitAndLook {
            request: request.clone(),
            deadline_ns: deadline_ns(budget),
            takes_patches: true,
        };
        let looked = timeout(budget, async { ask!(self, call, Reply::Looked) }).await;
        let (answer, state) = looked.unwrap_or(Err(MachineError::Silent))?;
        Ok((answer, state.map(|state| *state)))
    }

    async fn order(&self, order: &Order, budget: Duration) -> Result<Answer> {
        let call = |deadline_ns| Call::Order { order: order.clone(), deadline_ns };
        let answer = self.within(budget, call).await?;
        self.is_deleted.fetch_or(matches!(order, Order::Delete), Relaxed);
        Ok(answer)
    }

    async fn status(&self) -> Result<Status> {
        let status = *ask!(self, Call::Status, Reply::Status)?;
        if let Some(release) = outdated::release_of(status.build.as_deref()) {
            return Err(self.calls.close_as_outdated(release));
        }
        self.is_deleted.fetch_or(was_deleted(&status.state), Relaxed);
        if status.shape.as_ref().is_some_and(|shape| self.shapes.note(shape)) {
            self.reservation.lock().iter().for_each(|it| it.set(needed_by(self.shape())));
        }
        Ok(status)
    }

    async fn reshape(&self, shape: &Shape) -> Result<()> {
        let more = needed_by(shape).saturating_sub(needed_by(self.shape()));
        let check = self.reservation.lock().as_ref().map(|it| it.check_for(more));
        if let Some(check) = check.filter(|_| more > 0) {
            off_thread(check).await?;
        }
        loop {
            match self.perform(Call::Reshape(shape.clone())).await {
                Err(MachineError::Refused(Refusal::Capturing)) => {}
                outcome => return self.status().await.and(outcome),
            }
            tokio::time::sleep(RESHAPE_ASKED_EVERY).await;
        }
    }

    async fn require_folder(&self, date: stillpoint_machine::FolderDate) {
        let _ = self.perform(Call::RequireFolder(date)).await;
    }

    async fn claim_even_if_hung(&self, within: Duration) {
        let call = Call::ClaimEvenIfHung { deadline_ns: deadline_ns(within) };
        let _ = timeout(within, self.perform(call)).await;
    }

    async fn console(&self, typed: Option<&Typed>, after: Option<u64>) -> Result<Printed> {
        ask!(self, Call::Console { typed: typed.cloned(), after }, Reply::Printed)
    }

    async fn backup(
        &self,
        call: &str,
        disk: Option<&str>,
    ) -> Result<(String, Option<Box<dyn Pipe>>)> {
        let ends = disk.map(|_| ProcessPipe::new()).transpose();
        let (pipe, far_end) = ends.map_err(|cause| failed("open a stream", cause))?.unzip();
        let call = Call::Backup { call: call.into(), disk: disk.map(Into::into) };
        match self.calls.call(call, Vec::from_iter(far_end)).await? {
            Reply::Backup(answer) => Ok((answer, pipe.map(|pipe| Box::new(pipe) as _))),
            _ => Err(failed("understand the guest process", "its reply does not fit the call")),
        }
    }

    async fn history(&self) -> Result<Vec<Event>> {
        ask!(self, Call::History, Reply::History)
    }

    async fn archive(&self, position: u64) -> Result<stillpoint_runstate::ArchivePart> {
        ask!(self, Call::Archive { position }, Reply::Archive)
    }

    async fn checksums(&self) -> Result<Checksums> {
        ask!(self, Call::Checksums, Reply::Checksums)
    }

    async fn meter(&self, restart: Option<&str>) -> Result<String> {
        let request_id = restart.map(str::to_owned);
        ask!(self, Call::Meter { restart: restart.is_some(), request_id }, Reply::Meter)
    }

    fn memory(&self) -> Memory<'_> {
        match self.shape().machine {
            None => Memory::Pages(self),
            Some(_) => Memory::Both(self, self),
        }
    }

    fn takeover(&self) -> Option<&dyn stillpoint_machine::takeover::Takeover> {
        self.shape().machine.as_ref().map(|_| self as _)
    }

    async fn save_ahead(&self, cursor: u64) -> Result<SavedAhead> {
        ask!(self, Call::SaveAhead { cursor }, Reply::SavedAhead)
    }

    async fn load_ahead(&self, bytes: &[u8]) -> Result<()> {
        self.perform(Call::LoadAhead(bytes.to_vec().into())).await
    }

    async fn seal(&self, attempt: AttemptId, hold: Epoch, cursor: u64) -> Result<Saved> {
        ask!(self, Call::Seal { attempt, hold, cursor }, Reply::Saved)
    }

    async fn arrive(&self, saved: &Saved) -> Result<u64> {
        let checksum = ask!(self, Call::Arrive(saved.clone()), Reply::Arrived)?;
        self.reservation.lock().take_if(|_| self.shape().machine.is_none());
        Ok(checksum)
    }

    async fn save_vcpus(&self) -> Result<Saved> {
        ask!(self, Call::SaveVcpus, Reply::Saved)
    }

    async fn destroy(&self) {
        // Any other copy must not touch the disks, which a hypervisor takes back as it ends.
        if self.shape().machine.is_some() && self.is_deleted.load(Relaxed) {
            tokio::select! {
                biased;
                () = self.process.gone() => {}
                _ = timeout(CLOSES_WITHIN, self.process.dismiss_children()) => {}
            }
        }
        self.process.kill();
        self.gone().await;
    }

    async fn gone(&self) {
        self.process.gone().await;
        // A real machine's hypervisor dies with its supervisor, and keeps its disks until then.
        if self.shape().machine.is_some() {
            self.process.group_gone().await;
        }
    }
}

#[async_trait]
impl Pages for ProcessMachine {
    async fn take_dirty(&self) -> Result<Vec<PageNumber>> {
        let words = ask!(self, Call::TakeDirty, Reply::Dirty)?;
        Ok(words.into_iter().flat_map(DirtyWord::pages).collect())
    }

    async fn ever_written(&self) -> Result<Option<Vec<u8>>> {
        let bitmap: Result<_> = ask!(self, Call::EverWritten, Reply::Bitmap);
        Ok(Some(bitmap?.into_vec()))
    }

    fn devices(&self) -> Option<&dyn Devices> {
        self.shape().machine.as_ref().map(|_| self as _)
    }

    async fn expect_pages(&self, pages: PageNumber) -> Result<()> {
        self.perform(Call::ExpectPages(pages)).await
    }

    /// A VM's memory is here twice, while it passes to a QEMU that has loaded nothing.
    async fn reopen(&self) -> Result<Vec<PageNumber>> {
        let (usual, more) = (needed_by(self.shape()), self.shape().memory_bytes);
        let check = self.reservation.lock().as_ref().map(|it| it.check_for(more));
        if let Some(check) = check {
            off_thread(check).await?;
        }
        self.reservation.lock().iter().for_each(|it| it.set(usual + more));
        let lost = async { ask!(self, Call::Reopen, Reply::Lost) }.await;
        self.reservation.lock().iter().for_each(|it| it.set(usual));
        lost
    }

    async fn limit_dirtying(&self, pages_per_second: Option<u32>) -> Result<()> {
        self.perform(Call::LimitDirtying(pages_per_second)).await
    }

    async fn respect_blackout(&self, limit: Duration) {
        let _ = self.perform(Call::RespectBlackout { limit_ns: limit.as_nanos() as u64 }).await;
    }

    async fn open_lane(&self) -> Result<Box<dyn Lane>> {
        let (lane, far_end) =
            ProcessLane::new(self.process.clone()).map_err(|cause| failed("open a lane", cause))?;
        self.calls.call(Call::OpenLane, far_end).await?;
        Ok(Box::new(lane))
    }
}

#[async_trait]
impl Devices for ProcessMachine {
    async fn check_log(&self) -> Result<u64> {
        ask!(self, Call::CheckLog, Reply::Count)
    }

    async fn time_to_compare(&self) -> Result<Duration> {
        let unchecked = || MachineError::Invalid("the VM's log has not been checked".into());
        self.flow().await?.compares_all_in.ok_or_else(unchecked)
    }

    async fn take_last_dirty(&self, trusts_log: bool) -> Result<LastPages> {
        ask!(self, Call::TakeLastDirty { trusts_log }, Reply::LastPages)
    }

    async fn findings(&self) -> Result<Findings> {
        ask!(self, Call::Findings, Reply::Findings)
    }

    async fn audit(&self) -> Result<u64> {
        ask!(self, Call::Audit, Reply::Count)
    }
}

#[async_trait]
impl Streaming for ProcessMachine {
    async fn open_side_stream(&self, purpose: Purpose, terms: Vec<u8>) -> Result<Box<dyn Pipe>> {
        self.open_pipe(Call::OpenSideStream { purpose, terms: terms.into() }).await
    }

    async fn settle(&self) -> Result<()> {
        self.perform(Call::Settle).await
    }

    async fn open_outlet(&self, purpose: Purpose) -> Result<Box<dyn Pipe>> {
        self.open_pipe(Call::OpenOutlet(purpose)).await
    }

    fn terms(&self) -> Option<Vec<u8>> {
        self.terms.get().cloned()
    }

    async fn open_inlet(&self) -> Result<Box<dyn Pipe>> {
        self.open_pipe(Call::OpenInlet).await
    }

    async fn reuse_disks(&self, left_by: AttemptId) -> Result<()> {
        self.perform(Call::ReuseDisks(left_by)).await
    }

    async fn receipt(&self) -> Result<Option<Vec<u8>>> {
        let receipt: Result<_> = ask!(self, Call::Receipt, Reply::Receipt);
        Ok(receipt?.map(|bytes| bytes.into_vec()))
    }

    async fn take_receipt(&self, receipt: Vec<u8>) -> Result<()> {
        self.perform(Call::TakeReceipt(receipt.into())).await
    }

    async fn flow(&self) -> Result<Flow> {
        ask!(self, Call::Flow, Reply::Flow)
    }
}
