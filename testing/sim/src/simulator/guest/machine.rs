//! The `Hypervisor` and `Machine` interfaces, over simulated processes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use stillpoint_checker::{Event, Fault, Harm};
use stillpoint_handoff::{Mark, Marker};
use stillpoint_machine::*;
use stillpoint_runstate::{Answer, AttemptId, Epoch, Order, Refusal, Request};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::devices::Log;
use super::lane::PageLane;
use super::marks::SharedMark;
use super::process::{Copy, Process, invalid};
use super::vcpus::{Memory, term};
use crate::simulator::dice::pass;
use crate::simulator::disk::Platter;
use crate::simulator::scheduler::Life;
use crate::simulator::stage::Stage;
use crate::simulator::truth::Truth;

/// The guest processes of one host. They outlive its daemons.
pub struct Computer {
    pub(super) host: String,
    pub truth: Arc<Truth>,
    pub(super) disk: Platter,
    pub local_folder: Arc<crate::simulator::local_disks::Folder>,
    processes: Mutex<Vec<Arc<Process>>>,
    marks: Mutex<Vec<Arc<SharedMark>>>,
    pub has_lost_power: AtomicBool,
    /// Another machine's locks on shared storage keep every guest from starting.
    pub is_locked_out: AtomicBool,
    /// Set if its guests have devices.
    pub(super) log: Option<Log>,
    /// A script's choice. No final pause then has time for the comparison.
    pub audit_takes: Mutex<Option<Duration>>,
}

impl Computer {
    #[cfg(test)]
    pub fn mark_values(&self) -> Vec<stillpoint_handoff::Mark> {
        use stillpoint_handoff::MarkCell;
        self.marks.lock().iter().map(|mark| mark.get()).collect()
    }

    pub fn new(host: &str, truth: &Arc<Truth>, disk: &Platter, log: Option<Log>) -> Arc<Self> {
        let (local_folder, processes, marks, has_lost_power, is_locked_out) = Default::default();
        let (host, truth, disk) = (host.into(), truth.clone(), disk.clone());
        Arc::new(Self {
            host,
            truth,
            disk,
            local_folder,
            processes,
            marks,
            has_lost_power,
            is_locked_out,
            log,
            audit_takes: Mutex::default(),
        })
    }

    pub fn processes(&self) -> Vec<Arc<Process>> {
        let processes = &mut *self.processes.lock();
        processes.retain(|process| !process.gone.is_cancelled());
        processes.clone()
    }

    pub fn lose_power(&self) {
        self.has_lost_power.store(true, Relaxed);
        self.truth.lose_marks(&self.host);
        self.reboot();
        if self.local_folder.lose_power(&self.truth.stage.dice) {
            self.truth.stage.mark("local disks: a power cut undoes a step");
        }
    }

    #[cfg(test)]
    pub fn remove_marks(&self) {
        self.marks.lock().clear();
    }

    /// No other fault clears the marks.
    pub fn reboot(&self) {
        self.marks.lock().clear();
        self.processes().iter().for_each(|guest| guest.end(true));
    }

    /// The guests notice that their daemon has died or gone silent.
    pub fn lose_engine(&self) {
        for process in self.processes() {
            process.post(Copy::lose_engine);
        }
    }
}

/// One daemon's way to its host's processes.
#[derive(Clone)]
pub struct Driver {
    pub computer: Arc<Computer>,
    pub life: Arc<Life>,
}

impl Driver {
    fn handle(&self, process: Arc<Process>) -> Arc<dyn Machine> {
        Arc::new(Handle { driver: self.clone(), process })
    }

    /// Now and then the machine is out of memory or descriptors.
    fn run_short(&self) -> Result<()> {
        let Computer { host, truth, disk, .. } = &*self.computer;
        if !truth.stage.strikes(1) && !disk.troubles.fails(&truth.stage) {
            return Ok(());
        }
        let (node, harm, now) = (host.clone(), Harm::HostDisturbed, truth.stage.now());
        truth.stage.record(Event::Fault(Fault { node, harm, from: now, until: Some(now) }));
        Err(MachineError::Failed("the machine has run short".into()))
    }

    async fn delay(&self, longest: u64) {
        pass(self.computer.truth.stage.dice.millis(longest)).await;
    }
}

#[async_trait]
impl Hypervisor for Driver {
    async fn launch(&self, shape: &Shape, origin: Origin) -> Result<Arc<dyn Machine>> {
        self.delay(50).await;
        self.run_short()?;
        if self.computer.is_locked_out.load(std::sync::atomic::Ordering::Relaxed) {
            return Err(MachineError::Invalid("another process has the lock on its disk".into()));
        }
        let process = Process::new(&self.computer, shape, origin)?;
        self.computer.processes.lock().push(process.clone());
        Ok(self.handle(process))
    }

    fn create_mark(&self, label: &[u8], mark: Mark) -> Result<Arc<dyn StoredMark>> {
        self.run_short()?;
        let mark = Arc::new(SharedMark::new(label, mark));
        self.computer.marks.lock().extend((!self.life.is_dead()).then(|| mark.clone()));
        Ok(mark)
    }

    fn marks(&self) -> Result<Vec<Arc<dyn StoredMark>>> {
        self.run_short()?;
        let marks = &mut *self.computer.marks.lock();
        marks.retain(|mark| !mark.is_removed.load(Relaxed));
        Ok(marks.iter().map(|mark| mark.clone() as _).collect())
    }

    async fn adopt(&self) -> Result<Vec<Arc<dyn Machine>>> {
        self.delay(5).await;
        self.run_short()?;
        Ok(self.computer.processes().into_iter().map(|process| self.handle(process)).collect())
    }
}

#[derive(Clone)]
pub(super) struct Handle {
    driver: Driver,
    process: Arc<Process>,
}

impl Handle {
    pub fn stage(&self) -> &Stage {
        &self.driver.computer.truth.stage
    }

    pub fn computer(&self) -> &Computer {
        &self.driver.computer
    }

    pub fn behind_its_back(&self, note: impl FnOnce(&mut Copy)) {
        self.process.annotate(note);
    }

    pub async fn thawed(&self) {
        let (thawed, has_thawed) = oneshot::channel::<()>();
        self.process.post(|_| drop(thawed));
        drop(has_thawed.await);
    }

    pub async fn ask<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut Copy) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (reply, replied) = oneshot::channel();
        if !self.driver.life.is_dead() {
            self.process.post(|copy| drop(reply.send(call(copy))));
        }
        let outcome = replied.await.unwrap_or(Err(MachineError::Gone));
        self.driver.delay(1).await;
        // A process can freeze between acting and answering.
        self.thawed().await;
        if self.process.gone.is_cancelled() { Err(MachineError::Gone) } else { outcome }
    }

    async fn within(
        &self,
        budget: Duration,
        call: impl FnOnce(&mut Copy, Instant) -> Result<Answer> + Send + 'static,
    ) -> Result<Answer> {
        let deadline = Instant::now() + budget * 3 / 4;
        let answer = async {
            let outcome = self.ask(move |copy| call(copy, deadline)).await;
            if matches!(outcome, Err(MachineError::Refused(Refusal::VcpuUnresponsive))) {
                tokio::time::sleep_until(deadline).await;
            }
            outcome
        };
        timeout(budget, answer).await.unwrap_or(Err(MachineError::Silent))
    }
}

#[async_trait]
impl Machine for Handle {
    fn shape(&self) -> &Shape {
        &self.process.shape
    }

    fn pid(&self) -> u32 {
        self.process.pid
    }

    fn instance(&self) -> u64 {
        self.process.pid.into()
    }

    async fn follow_mark(&self, attempt: AttemptId, mark: Arc<dyn StoredMark>) -> Result<()> {
        self.ask(move |copy| {
            (copy.marker, copy.mark) = (Marker::new(attempt, mark.clone()), Some(mark));
            Ok(())
        })
        .await
    }

    async fn submit(&self, request: &Request, budget: Duration) -> Result<Answer> {
        let request = request.clone();
        let lag = self.process.answers_late.lock().take();
        let answer =
            self.within(budget, move |copy, deadline| copy.submit(&request, deadline)).await;
        match lag {
            Some(lag) if timeout(lag, self.gone()).await.is_ok() => Err(MachineError::Gone),
            _ => answer,
        }
    }

    async fn submit_and_look(
        &self,
        request: &Request,
        budget: Duration,
    ) -> Result<(Answer, Option<stillpoint_runstate::State>)> {
        let answer = self.submit(request, budget).await?;
        Ok((answer, Some(self.process.peek(|copy| copy.state().clone()))))
    }

    async fn order(&self, order: &Order, budget: Duration) -> Result<Answer> {
        let order = order.clone();
        self.within(budget, move |copy, deadline| copy.order(&order, deadline)).await
    }

    async fn status(&self) -> Result<Status> {
        self.ask(|copy| {
            Ok(Status {
                stalled_for: None,
                running_for: None,
                saves_latest: copy.disks.is_some(),
                is_hashing: false,
                shape: None,
                state: copy.state().clone(),
                steps: vec![copy.vcpus.steps, 0],
                build: None,
            })
        })
        .await
    }

    async fn history(&self) -> Result<Vec<stillpoint_runstate::Event>> {
        self.ask(|copy| Ok(copy.authority.history())).await
    }

    async fn archive(&self, position: u64) -> Result<stillpoint_runstate::ArchivePart> {
        self.ask(move |copy| Ok(copy.authority.archive_since(position))).await
    }

    async fn checksums(&self) -> Result<Checksums> {
        self.ask(|copy| Ok(Checksums { running: copy.memory.checksum, memory: copy.memory.sum() }))
            .await
    }

    async fn meter(&self, _restart: Option<&str>) -> Result<String> {
        self.ask(|_| Ok("{}".into())).await
    }

    fn memory(&self) -> stillpoint_machine::Memory<'_> {
        stillpoint_machine::Memory::Pages(self)
    }

    async fn save_ahead(&self, cursor: u64) -> Result<SavedAhead> {
        self.ask(move |copy| {
            let batch = copy.authority.receipts_since(cursor);
            Ok(SavedAhead {
                next: batch.end(),
                bytes: postcard::to_stdvec(&batch).map_err(invalid)?,
            })
        })
        .await
    }

    async fn load_ahead(&self, bytes: &[u8]) -> Result<()> {
        let batch = postcard::from_bytes(bytes).map_err(invalid)?;
        self.ask(|copy| Ok(copy.authority.absorb_receipts(batch)?)).await
    }

    async fn seal(&self, attempt: AttemptId, hold: Epoch, cursor: u64) -> Result<Saved> {
        self.ask(move |copy| {
            copy.order(&Order::Seal { attempt, hold }, Instant::now())?;
            Ok(copy.save(Some(copy.authority.parcel(cursor)?)))
        })
        .await
    }

    async fn arrive(&self, saved: &Saved) -> Result<u64> {
        let saved = saved.clone();
        self.ask(move |copy| copy.arrive(&saved)).await
    }

    async fn save_vcpus(&self) -> Result<Saved> {
        self.ask(|copy| Ok(copy.save(None))).await
    }

    async fn destroy(&self) {
        if !self.driver.life.is_dead() {
            self.process.end(false);
        }
        self.driver.delay(5).await;
    }

    async fn gone(&self) {
        self.process.gone.cancelled().await;
    }
}

#[async_trait]
impl Pages for Handle {
    async fn take_dirty(&self) -> Result<Vec<PageNumber>> {
        self.ask(|copy| match copy.board {
            Some(_) => copy.take_tracked_pages(),
            None => Ok(std::mem::take(&mut copy.memory.dirty).into_iter().collect()),
        })
        .await
    }

    async fn ever_written(&self) -> Result<Option<Vec<u8>>> {
        match self.devices() {
            Some(_) => self.ask(|copy| Ok(copy.owed_bitmap().ok())).await,
            None => Ok(None),
        }
    }

    fn devices(&self) -> Option<&dyn Devices> {
        self.computer().log.map(|_| self as _)
    }

    /// Loading its devices has written a page.
    async fn reopen(&self) -> Result<Vec<PageNumber>> {
        self.stage().mark("guest: it forgets a state that came too late");
        let lost = Vec::from_iter(self.devices().map(|_| self.stage().dice.range(0..24)));
        self.ask(|copy| {
            lost.iter().for_each(|page| copy.memory.store(*page, 0));
            Ok(lost)
        })
        .await
    }

    async fn limit_dirtying(&self, pages_per_second: Option<u32>) -> Result<()> {
        if pages_per_second.is_some() {
            self.stage().mark("guest: it is throttled");
        }
        self.ask(move |copy| {
            copy.dirty_limit = pages_per_second;
            Ok(())
        })
        .await
    }

    async fn open_lane(&self) -> Result<Box<dyn Lane>> {
        self.ask(|_| Ok(())).await?;
        self.driver.run_short()?;
        Ok(Box::new(PageLane::new(self.clone())))
    }

    fn page_summer(&self) -> fn(&mut checksum::Sums, PageNumber, &[u8; PAGE_BYTES]) {
        |checksum::Sums(sums), page, bytes| {
            let term = Memory::read(page, bytes).map_or(1, |word| term(page, word));
            *sums = sums.map(|sum| sum.wrapping_add(term));
        }
    }
}
