//! The storm's clients, and the threads that they run on.
//!
//! A call passes through several tasks. On a runtime of many threads, each of those steps wakes
//! another thread, and that costs more than the call. So each client stays on one. It has that to
//! itself, since Linux shares a full machine by thread, and a client that lags refuses pauses.

use anyhow::Result;
use stillpoint_http::{Client, ClientConfig, Direct};
use stillpoint_priority::Role;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::{Recorder, Scenario};

/// One connection carries this many calls a second with room to spare.
const CALLS_PER_CONNECTION: f64 = 1500.0;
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
        let needed = (calls / CALLS_PER_CONNECTION).ceil().max(1.0) as usize;
        let clients = needed.max(access.api.len().div_ceil(CONTROLLERS_PER_CLIENT));
        let mut lanes = Self { all: Vec::new(), threads: Vec::new() };
        for _ in 0..clients {
            let mut builder = Builder::new_multi_thread();
            builder.on_thread_start(|| Role::Control.assume());
            lanes
                .threads
                .push(builder.worker_threads(1).thread_name("storm").enable_all().build()?);
        }
        let direct = if storm.direct { Direct::Always } else { Direct::Never };
        for (index, thread) in lanes.threads.iter().enumerate() {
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
