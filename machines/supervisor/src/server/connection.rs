//! The one controlling connection. It never makes the control thread wait, so a frozen daemon
//! delays no timer.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::os::unix::net::UnixStream;
use std::time::Instant;

use rustix::event::{PollFd, PollFlags};
use stillpoint_machine::Result;
use stillpoint_runstate::Baseline;

use super::jobs::Jobs;
use super::sums::Sums;
use super::{Backend, Monitor};
use crate::frame::{Frame, Inbox};
use crate::protocol::{Call, Numbered, Outcome, Reply, decode_call};

pub struct Connection<B: Backend> {
    socket: UnixStream,
    inbox: Inbox,
    /// No call is read while a reply waits here, which keeps it short.
    outbox: VecDeque<Frame>,
    session: B::Session,
    sums: Sums,
    jobs: Jobs,
    /// Once the daemon has said that it takes patches.
    baseline: Option<Box<Baseline>>,
    /// When the daemon last sent or took something.
    pub heard_at: Instant,
}

impl<B: Backend> Connection<B> {
    pub fn new(socket: UnixStream, inbox: Inbox) -> Self {
        let (outbox, session, sums, jobs, baseline) = Default::default();
        Self { socket, inbox, outbox, session, sums, jobs, baseline, heard_at: Instant::now() }
    }

    pub fn interest(&self) -> PollFd<'_> {
        let flags = if self.outbox.is_empty() { PollFlags::IN } else { PollFlags::OUT };
        PollFd::new(&self.socket, flags)
    }

    /// Does what can be done without waiting. `ready` says that the socket has stirred. After an
    /// error, drop the connection.
    pub fn serve(&mut self, monitor: &mut Monitor<B>, ready: bool) -> io::Result<()> {
        let served = self.exchange(monitor, ready);
        if ready {
            self.heard_at = Instant::now();
        }
        match served {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(()),
            other => other,
        }
    }

    /// Reads at most once, so that a busy daemon cannot keep the control thread here.
    fn exchange(&mut self, monitor: &mut Monitor<B>, ready: bool) -> io::Result<()> {
        self.serve_received(monitor)?;
        if ready {
            self.inbox.receive(&self.socket)?;
            self.serve_received(monitor)?;
        }
        Ok(())
    }

    fn serve_received(&mut self, monitor: &mut Monitor<B>) -> io::Result<()> {
        loop {
            for (number, sums) in self.sums.advance(&monitor.backend) {
                self.reply(monitor, number, sums.map(Reply::Checksums))?;
            }
            while let Some((number, result)) = self.jobs.next_done() {
                self.reply(monitor, number, result)?;
            }
            while let Some(frame) = self.outbox.front_mut() {
                frame.send(&self.socket)?;
                self.outbox.pop_front();
            }
            if !self.inbox.has_message()? {
                return Ok(());
            }
            let Numbered { number, body } = decode_call(self.inbox.next(&self.socket)?)?;
            if let Ok(Call::SubmitAndLook { takes_patches: true, .. }) = body {
                self.baseline.get_or_insert_default();
            }
            let result = match body {
                Ok(Call::Checksums) => {
                    self.sums.ask(number);
                    continue;
                }
                Ok(call) => match monitor.backend.job_for(&call) {
                    Some(job) => {
                        match self.jobs.start(number, job, monitor.backend.doorbell().clone()) {
                            Ok(()) => continue,
                            Err(cause) => Err(cause),
                        }
                    }
                    None => monitor.perform(call, &mut self.session, &mut self.inbox),
                },
                Err(cause) => Err(cause),
            };
            self.reply(monitor, number, result)?;
        }
    }

    fn reply(
        &mut self,
        monitor: &mut Monitor<B>,
        number: u64,
        result: Result<Reply>,
    ) -> io::Result<()> {
        let mut body = Outcome::new(result, monitor.upkeep().depends_on_engine);
        if let Some((baseline, state)) = self.baseline.as_mut().zip(body.state_mut()) {
            body.patch = baseline.shorten(state);
        }
        self.outbox.push_back(Frame::new(&Numbered { number, body })?);
        Ok(())
    }
}
