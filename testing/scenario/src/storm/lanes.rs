//! The storm's clients, and the threads that they run on.
//!
//! A call passes through several tasks. On a runtime of many threads, each of those steps wakes
//! another thread, and that costs more than the call. So each client stays on one.

use anyhow::Result;
use stillpoint_http::{Client, ClientConfig, Direct};
use tokio::runtime::{Builder, Handle, Runtime};

use crate::{Recorder, Scenario};

/// One connection carries this many calls a second with room to spare, and one thread that many.
const CALLS_PER_CONNECTION: f64 = 1500.0;
const CALLS_PER_THREAD: f64 = 4000.0;
/// A call for a guest that is out of reach is tried on every controller that its client knows.
const CONTROLLERS_PER_CLIENT: usize = 3;

#[derive(Clone)]
pub struct Lane {
    pub recorder: Recorder,
    pub thread: Handle,
}

pub struct Lanes {
    pub all: Vec<Lane>,
    threads: Vec<Runtime>,
}

impl Lanes {
    pub fn new(scenario: &Scenario, access: &ClientConfig, recorder: &Recorder) -> Result<Self> {
        let storm = scenario.storm();
        let calls = 2.0 * (storm.pause + storm.suspend) + storm.late_resume;
        let needed = |each: f64| (calls / each).ceil().max(1.0) as usize;
        let mut lanes = Self { all: Vec::new(), threads: Vec::new() };
        for _ in 0..needed(CALLS_PER_THREAD) {
            let mut builder = Builder::new_multi_thread();
            lanes
                .threads
                .push(builder.worker_threads(1).thread_name("storm").enable_all().build()?);
        }
        let direct = if storm.direct { Direct::Always } else { Direct::Never };
        let clients =
            needed(CALLS_PER_CONNECTION).max(access.api.len().div_ceil(CONTROLLERS_PER_CLIENT));
        for (index, thread) in (0..clients).zip(lanes.threads.iter().cycle()) {
            let controllers = access.api.iter().cycle().skip(index * CONTROLLERS_PER_CLIENT);
            let api = controllers.take(access.api.len().min(CONTROLLERS_PER_CLIENT));
            let config = ClientConfig { api: api.cloned().collect(), ..access.clone() };
            let _there = thread.enter();
            let recorder = recorder.through(Client::going(direct, &config)?);
            lanes.all.push(Lane { recorder, thread: thread.handle().clone() });
        }
        Ok(lanes)
    }
}

impl Drop for Lanes {
    fn drop(&mut self) {
        self.threads.drain(..).for_each(Runtime::shutdown_background);
    }
}
