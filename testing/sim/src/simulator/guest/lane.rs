//! A path for pages, which keeps no order with other lanes or with commands.

use std::cell::RefCell;

use async_trait::async_trait;
use stillpoint_machine::*;
use stillpoint_runstate::{Refusal, Tenure};

use super::machine::Handle;
use super::process::{Copy, invalid};
use super::vcpus::Memory;
use crate::simulator::dice::pass;

/// A lane's buffer. Clearing a new megabyte for each lane would be much of a seed's cost.
struct Buffer(Vec<u8>);

thread_local! {
    static SPARE_BUFFERS: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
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

pub struct PageLane {
    handle: Handle,
    buffer: Buffer,
    /// Set from a call until it has succeeded.
    is_spent: bool,
}

impl PageLane {
    pub fn new(handle: Handle) -> Self {
        Self { handle, buffer: Buffer::take(), is_spent: false }
    }

    /// The guest goes on with a call that was dropped, and may take its time.
    async fn call<T: Send + 'static>(
        &mut self,
        work: impl FnOnce(&mut Copy) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let handle = self.handle.clone();
        if std::mem::replace(&mut self.is_spent, true) {
            handle.stage().fail("a lane is used after a failed or dropped call");
        }
        let served = self.handle.stage().outside.spawn(async move {
            handle.thawed().await;
            pass(handle.stage().dice.millis(3)).await;
            handle.ask(work).await
        });
        let answer = served.await.unwrap_or(Err(MachineError::Gone))?;
        self.is_spent = false;
        Ok(answer)
    }

    fn check(&self, pages: &[PageNumber]) -> Result<()> {
        let fits = pages.iter().all(|page| *page < self.handle.shape().pages());
        (fits && pages.len() <= LANE_PAGES).then_some(()).ok_or_else(|| invalid("bad page numbers"))
    }
}

#[async_trait]
impl Lane for PageLane {
    async fn read(&mut self, pages: &[PageNumber]) -> Result<Vec<bool>> {
        self.check(pages)?;
        let wanted = pages.to_vec();
        let read = move |copy: &mut Copy| {
            copy.read_tracked(&wanted).unwrap_or_else(|| Ok(copy.memory.words.clone()))
        };
        let words = self.call(read).await?;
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
        self.call(store).await
    }

    fn buffer(&mut self) -> &mut [u8] {
        &mut self.buffer.0
    }
}
