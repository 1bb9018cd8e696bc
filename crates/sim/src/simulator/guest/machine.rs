//! The `Hypervisor` and `Machine` interfaces, over simulated processes.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use stillpoint_history::{Event, Fault, Harm};
use stillpoint_machine::*;
use stillpoint_runstate::{Answer, AttemptId, Epoch, Order, Refusal, Request, Tenure};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::process::{Copy, Process, invalid};
use super::vcpus::Memory;
use crate::simulator::dice::pass;
use crate::simulator::scheduler::Life;
use crate::simulator::truth::Truth;

/// The guest processes of one host. They outlive its daemons.
pub struct Computer {
    host: String,
    truth: Arc<Truth>,
    processes: Mutex<Vec<Arc<Process>>>,
}

impl Computer {
    pub fn new(host: &str, truth: &Arc<Truth>) -> Arc<Self> {
        Arc::new(Self { host: host.into(), truth: truth.clone(), processes: Mutex::default() })
    }

    pub fn processes(&self) -> Vec<Arc<Process>> {
        let processes = &mut *self.processes.lock();
        processes.retain(|process| !process.gone.is_cancelled());
        processes.clone()
    }

    pub fn kill_guests(&self) {
        self.processes().iter().for_each(|guest| guest.end(true));
    }

    /// The guests notice that their daemon has died or gone silent.
    pub fn lose_engine(&self) {
        for process in self.processes() {
            process.post(|copy| drop(copy.order(&Order::EngineGone, Instant::now())));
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

    async fn delay(&self, longest: u64) {
        pass(self.computer.truth.stage.dice.millis(longest)).await;
    }
}

#[async_trait]
impl Hypervisor for Driver {
    async fn launch(&self, shape: &Shape, origin: Origin) -> Result<Arc<dyn Machine>> {
        let Computer { host, truth, processes } = &*self.computer;
        self.delay(50).await;
        if truth.stage.strikes(2) {
            let (node, harm, now) = (host.clone(), Harm::HostDisturbed, truth.stage.now());
            truth.stage.record(Event::Fault(Fault { node, harm, from: now, until: Some(now) }));
            return Err(MachineError::Failed("cannot allocate memory".into()));
        }
        let process = Process::new(truth, host, shape, origin)?;
        processes.lock().push(process.clone());
        Ok(self.handle(process))
    }

    async fn adopt(&self) -> Result<Vec<Arc<dyn Machine>>> {
        self.delay(5).await;
        Ok(self.computer.processes().into_iter().map(|process| self.handle(process)).collect())
    }
}

#[derive(Clone)]
struct Handle {
    driver: Driver,
    process: Arc<Process>,
}

impl Handle {
    async fn ask<T: Send + 'static>(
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
        let (thawed, has_thawed) = oneshot::channel::<()>();
        self.process.post(|_| drop(thawed));
        drop(has_thawed.await);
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

    async fn submit(&self, request: &Request, budget: Duration) -> Result<Answer> {
        let request = request.clone();
        self.within(budget, move |copy, deadline| copy.submit(&request, deadline)).await
    }

    async fn order(&self, order: &Order, budget: Duration) -> Result<Answer> {
        let order = order.clone();
        self.within(budget, move |copy, deadline| copy.order(&order, deadline)).await
    }

    async fn status(&self) -> Result<Status> {
        self.ask(|copy| {
            Ok(Status { state: copy.state().clone(), steps: vec![copy.vcpus.steps, 0] })
        })
        .await
    }

    async fn checksums(&self) -> Result<Checksums> {
        self.ask(|copy| Ok(Checksums { running: copy.memory.checksum, memory: copy.memory.sum() }))
            .await
    }

    async fn meter(&self, _restart: bool) -> Result<String> {
        self.ask(|_| Ok("{}".into())).await
    }

    async fn take_dirty(&self) -> Result<Vec<PageNumber>> {
        self.ask(|copy| Ok(std::mem::take(&mut copy.memory.dirty).into_iter().collect())).await
    }

    async fn limit_dirtying(&self, pages_per_second: Option<u32>) -> Result<()> {
        if pages_per_second.is_some() {
            self.driver.computer.truth.stage.mark("guest: it is throttled");
        }
        self.ask(move |copy| {
            copy.dirty_limit = pages_per_second;
            Ok(())
        })
        .await
    }

    async fn open_lane(&self) -> Result<Box<dyn Lane>> {
        self.ask(|_| Ok(())).await?;
        Ok(Box::new(PageLane { handle: self.clone(), buffer: Buffer::take() }))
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

/// A lane's buffer. Clearing a new megabyte for each lane would be much of a seed's cost.
struct Buffer(Vec<u8>);

thread_local! {
    static SPARE_BUFFERS: std::cell::RefCell<Vec<Vec<u8>>> = const { std::cell::RefCell::new(Vec::new()) };
}

impl Buffer {
    fn take() -> Self {
        Self(
            SPARE_BUFFERS
                .with_borrow_mut(Vec::pop)
                .unwrap_or_else(|| vec![0; LANE_PAGES * PAGE_BYTES]),
        )
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        SPARE_BUFFERS.with_borrow_mut(|spare| spare.push(std::mem::take(&mut self.0)));
    }
}

struct PageLane {
    handle: Handle,
    buffer: Buffer,
}

impl PageLane {
    fn check(&self, pages: &[PageNumber]) -> Result<()> {
        let fits = pages.iter().all(|page| *page < self.handle.shape().pages());
        (fits && pages.len() <= LANE_PAGES).then_some(()).ok_or_else(|| invalid("bad page numbers"))
    }
}

#[async_trait]
impl Lane for PageLane {
    async fn read(&mut self, pages: &[PageNumber]) -> Result<Vec<bool>> {
        self.check(pages)?;
        let words = self.handle.ask(|copy| Ok(copy.memory.words.clone())).await?;
        let filled = pages.iter().filter(|page| words[**page as usize] != 0);
        for (page, bytes) in filled.zip(self.buffer.0.chunks_mut(PAGE_BYTES)) {
            Memory::spell(*page, words[*page as usize], bytes);
        }
        Ok(pages.iter().map(|page| words[*page as usize] == 0).collect())
    }

    async fn write(&mut self, pages: &[PageNumber], zeroed: &[PageNumber]) -> Result<()> {
        self.check(pages).and(self.check(zeroed))?;
        let mut words: Vec<_> = zeroed.iter().map(|page| (*page, 0)).collect();
        for (page, bytes) in pages.iter().zip(self.buffer.0.chunks(PAGE_BYTES)) {
            words.push((*page, Memory::read(*page, bytes).unwrap_or(u64::MAX)));
        }
        let store = move |copy: &mut Copy| match copy.state().tenure {
            Tenure::Incoming(_) => {
                words.into_iter().for_each(|(page, word)| copy.memory.store(page, word));
                Ok(())
            }
            _ => Err(Refusal::WrongAttempt.into()),
        };
        self.handle.ask(store).await
    }

    fn buffer(&mut self) -> &mut [u8] {
        &mut self.buffer.0
    }
}
