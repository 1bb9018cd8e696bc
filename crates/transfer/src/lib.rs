//! The streams that carry a guest's pages from one host to another.
#![allow(unused_variables)]

use std::sync::Arc;

use parking_lot::Mutex;
use stillpoint_api::Progress;
use stillpoint_machine::{Machine, MachineError, Saved};
use stillpoint_runstate::AttemptId;
use stillpoint_wire::{Network, Peer, Plan, Stream};
use tokio::time::Instant;

/// Why a copy ended early. Its text is the attempt's reason.
#[derive(Clone, Debug, thiserror::Error)]
pub enum TransferError {
    #[error(transparent)]
    Machine(#[from] MachineError),
    #[error("the link was lost: {0}")]
    LinkLost(String),
    /// The destination announced that it will not run the guest.
    #[error("the destination refused: {0}")]
    Refused(String),
}

#[derive(Clone, Copy, Debug)]
pub enum Timer {
    Precise,
    Runtime,
}

pub struct Link;

impl Link {
    pub fn new(bytes_s: Option<u64>, timer: Timer) -> Arc<Self> {
        Arc::new(Self)
    }

    pub fn copies(&self) -> Vec<(f64, f64)> {
        Vec::new()
    }
}

pub struct Outbound;

impl Outbound {
    pub fn new(
        link: Arc<Link>,
        network: Arc<dyn Network>,
        machine: Arc<dyn Machine>,
        destination: Peer,
        plan: &Plan,
        deadline: Instant,
        progress: Arc<Mutex<Progress>>,
    ) -> Self {
        Self
    }

    pub async fn converge<T>(
        &mut self,
        meanwhile: impl Future<Output = T>,
    ) -> Result<T, TransferError> {
        unimplemented!()
    }

    pub async fn send_last_pages(&mut self) -> Result<(), TransferError> {
        unimplemented!()
    }

    pub fn cursor(&self) -> u64 {
        0
    }

    pub async fn hand_over(&mut self, saved: &Saved) -> Result<(), TransferError> {
        unimplemented!()
    }
}

pub struct Greeting {
    pub attempt: AttemptId,
}

pub async fn read_greeting(stream: &mut Box<dyn Stream>) -> Result<Greeting, TransferError> {
    unimplemented!()
}

pub struct Inbound;

impl Inbound {
    pub fn new(link: Arc<Link>, machine: Arc<dyn Machine>, plan: &Plan) -> Arc<Self> {
        Arc::new(Self)
    }

    pub async fn serve(&self, greeting: Greeting, stream: Box<dyn Stream>) {}

    pub async fn saved(&self) -> Result<Saved, TransferError> {
        unimplemented!()
    }

    pub fn announce(&self, outcome: Result<(), String>) {}

    pub fn close(&self) {}
}
