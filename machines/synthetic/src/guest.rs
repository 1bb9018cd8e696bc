//! One copy of a guest: what its threads share, and how it comes to be.

use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use parking_lot::{Mutex, RwLock};
use stillpoint_api::{MEMORY_BYTES, VCPUS};
use stillpoint_machine::checksum::Formula;
use stillpoint_machine::{MachineError, Origin, PAGE_BYTES, Result, Shape};
use stillpoint_priority::Role;
use stillpoint_runstate::{Authority, RunControl};
use stillpoint_supervisor::Badge;
pub use stillpoint_supervisor::server::cannot;
use stillpoint_supervisor::server::{Doorbell, Expendable, first_authority};

use crate::memory::Memory;
use crate::snapshot;
use crate::threads;
use crate::vcpu::{self, AtomicOption, Vcpu};
use crate::workload::{Program, Recipe};
use stillpoint_supervisor::meter::Gauges;
use stillpoint_supervisor::witness::Recorder;

pub struct Guest {
    pub shape: Shape,
    pub control: RunControl,
    pub memory: Memory,
    pub vcpus: Vec<Vcpu>,
    /// An incoming copy gets it on arrival.
    pub program: OnceLock<Program>,
    /// The clean pages that each vCPU may dirty in a second.
    pub dirty_limit: AtomicOption,
    /// When that limit will have allowed the pages of the last reset.
    pub resets_paid_at_ns: AtomicOption,
    /// The blackout limit of the latest move, if its daemon has said it.
    pub max_blackout_ns: AtomicOption,
    pub intake: Intake,
    /// Only until an incoming copy is verified, for it may then be the last.
    pub expendable: Mutex<Option<Expendable>>,
    pub gauges: Arc<Gauges>,
    pub recorder: Option<Recorder>,
    /// Wakes the control thread.
    pub doorbell: Doorbell,
}

/// Whether lanes may write.
pub struct Intake {
    open: AtomicBool,
    writers: RwLock<()>,
}

impl Intake {
    pub fn is_open(&self) -> bool {
        self.open.load(Relaxed)
    }

    pub fn reopen(&self) {
        self.open.store(true, Relaxed);
    }

    pub fn while_open<T>(&self, write: impl FnOnce() -> T) -> Option<T> {
        let _writing = self.writers.read();
        self.is_open().then(write)
    }

    /// Runs `verify` while no lane writes, and closes if it succeeds.
    pub fn close_after<T>(&self, verify: impl FnOnce() -> Result<T>) -> Result<T> {
        let _alone = self.writers.write();
        verify().inspect(|_| self.open.store(false, Relaxed))
    }
}

impl Guest {
    pub fn longest_reset_wait(&self) -> std::time::Duration {
        const USUAL_BLACKOUT_NS: u64 = 300_000_000;
        std::time::Duration::from_nanos(self.max_blackout_ns.get().unwrap_or(USUAL_BLACKOUT_NS) / 2)
    }

    /// Fills a new guest's memory. It has no threads yet.
    pub fn new(badge: &Badge, origin: Origin, witness_dir: Option<&Path>) -> Result<Self> {
        let shape = badge.shape.clone();
        check_shape(&shape)?;
        let expendable =
            Expendable::new(std::process::id()).map_err(cannot("set its oom_score_adj"))?;
        let memory = Memory::new(shape.pages()).map_err(cannot("map its memory"))?;
        let mut steps = vec![0; shape.vcpus.into()];
        let (authority, program) = match origin {
            Origin::New { workload, start, first_epoch, is_successor, stops, generation } => {
                let program = Program::new(Recipe::new(workload, shape.id)?, shape.pages())?;
                memory.adopt_formula(Formula::NEWEST);
                program.fill(&memory);
                let authority = first_authority(&shape, start, first_epoch, is_successor)?;
                (authority.in_generation(generation).inheriting(stops), program.into())
            }
            Origin::Snapshot { path, start, first_epoch, stops } => {
                let (saved, _) = snapshot::restore(&path, &shape, &memory)?;
                steps = saved.steps;
                (
                    first_authority(&shape, start, first_epoch, false)?.inheriting(stops),
                    Program::new(saved.recipe, shape.pages())?.into(),
                )
            }
            Origin::Rescue { path, generation, stops, .. } => {
                let (saved, header) = snapshot::restore(&path, &shape, &memory)?;
                steps = saved.steps;
                let authority = snapshot::recover(header, &shape, generation)?.inheriting(stops);
                (authority, Program::new(saved.recipe, shape.pages())?.into())
            }
            Origin::Incoming(ticket) => (Authority::incoming(ticket), OnceLock::new()),
        };
        let recorder =
            witness_dir.map(|dir| Recorder::create(dir, badge, authority.state().generation));
        let gauges = Arc::<Gauges>::default();
        let observer = gauges.clone();
        Ok(Self {
            recorder: recorder.transpose().map_err(cannot("create its witness file"))?,
            doorbell: Doorbell::new().map_err(cannot("create an eventfd"))?,
            vcpus: (0..)
                .zip(steps)
                .map(|(index, steps)| Vcpu::new(index, shape.vcpus, steps))
                .collect(),
            resets_paid_at_ns: AtomicOption::default(),
            max_blackout_ns: AtomicOption::default(),
            dirty_limit: AtomicOption::default(),
            expendable: Mutex::new(program.get().is_none().then_some(expendable)),
            intake: Intake { open: program.get().is_none().into(), writers: RwLock::new(()) },
            control: RunControl::observed(authority, move |state, admission| {
                observer.observe(state, admission);
            }),
            shape,
            memory,
            program,
            gauges,
        })
    }

    /// An incoming copy's vCPUs wait at the gate, so that starting them is no part of the blackout.
    pub fn start_threads(self: &Arc<Self>) -> Result<()> {
        for index in 0..self.vcpus.len() {
            let guest = self.clone();
            threads::spawn(&format!("vcpu-{index}"), move || vcpu::run(&guest, index))
                .map_err(cannot("start a vCPU thread"))?;
        }
        Ok(())
    }

    /// First touch can be slower than the link, so an incoming copy spends idle cores on it. Lanes
    /// fault in whatever this has not reached.
    pub fn fault_in_ahead(self: &Arc<Self>) {
        let guest = self.clone();
        let fault_in = move || {
            Role::Background.assume();
            guest.memory.fault_in_ahead(|| guest.intake.is_open());
        };
        if self.intake.is_open() && self.memory.pages() > threads::PAGES_PER_THREAD {
            drop(threads::spawn("helper", fault_in));
        }
    }

    pub fn steps(&self) -> Vec<u64> {
        self.vcpus.iter().map(Vcpu::steps).collect()
    }

    pub fn writes(&self) -> u64 {
        self.vcpus.iter().map(Vcpu::writes).fold(0, u64::wrapping_add)
    }
}

fn check_shape(Shape { vcpus, memory_bytes, .. }: &Shape) -> Result<()> {
    if VCPUS.contains(vcpus)
        && MEMORY_BYTES.contains(memory_bytes)
        && memory_bytes.is_multiple_of(PAGE_BYTES as u64)
    {
        return Ok(());
    }
    Err(MachineError::Invalid(format!(
        "a stand-in has 2 to 64 vCPUs and 1MiB to 1TiB in whole pages, not {vcpus} and \
         {memory_bytes}B; a real VM has the machine qemu"
    )))
}
