//! The host daemon: it starts and adopts guests, serves their commands and moves them.
//!
//! The guest processes hold the truth. The daemon keeps only what it can ask them again, so it may
//! be killed at any point, and come back with any disk.

mod acquaintances;
mod attempt;
mod backups;
mod capture;
mod commands;
mod console;
mod copy;
mod deletion;
mod describe;
mod disk;
mod disk_ids;
mod event_log;
mod health;
mod heartbeat;
mod lifecycle;
mod local_disks;
mod notes;
mod recent;
mod record;
mod redefine;
mod registry;
mod restart;
mod runtime_files;
mod search;
mod service;
mod shutdown;
mod shutdown_for_move;
mod snapshots;
mod stays;
mod stops;
mod strays;
mod takeover;
pub mod threads;
mod tokens;
mod uplink;
mod vm_files;
mod vms;
mod withdrawals;
mod witness;

use std::pin::pin;
use std::sync::{Arc, Weak};

pub use attempt::{Step, StepHook};
pub use describe::narrate;
pub use disk::{Disk, FileDisk, NewFile};
use parking_lot::Mutex;
use stillpoint_api::{Code, Problem, Result};
pub use stillpoint_handoff::GuestId;
use stillpoint_machine::{Hypervisor, MachineError};
use stillpoint_protocol::{Courier, Entropy, HostFacts, KeyJudge, Network, spawn};
use stillpoint_transfer::Link;
use tokio::sync::Notify;
use tokio::time::Instant;

pub use crate::event_log::Clocks;
pub use crate::health::Platform;
pub use crate::local_disks::{Birth, FileFolder, LocalFolder};
pub use crate::notes::log::newest_notes;
use crate::registry::Registry;
use crate::runtime_files::RuntimeFiles;
use crate::snapshots::SnapshotStore;
pub use crate::takeover::libvirt_socket;
pub use crate::uplink::Uplink;
pub use crate::vm_files::{ImageFolder, VmFiles};
pub use crate::vms::{Offline, VmPlatform};
pub use crate::withdrawals::DiskShelf;

pub struct HostConfig {
    pub name: String,
    pub facts: HostFacts,
    /// Where to find a first controller, as `HOST:PORT`. It names the others.
    pub controllers: Vec<String>,
    /// None where keys are never rotated.
    pub keys: Option<Arc<dyn KeyJudge>>,
    pub link: Arc<Link>,
    pub steps: Option<Arc<dyn StepHook>>,
    /// None where no real machine limits the host.
    pub platform: Option<Arc<dyn Platform>>,
    pub local_folder: Option<Arc<dyn LocalFolder>>,
}

pub struct Host {
    this: Weak<Host>,
    config: HostConfig,
    /// Tells this run of the daemon from every other.
    boot: u64,
    started: Instant,
    network: Arc<dyn Network>,
    hypervisor: Arc<dyn Hypervisor>,
    disk: Arc<dyn Disk>,
    local_disks: local_disks::DiskCopies,
    runtime_files: RuntimeFiles,
    ailments: Mutex<health::Ailments>,
    entropy: Arc<Entropy>,
    uplink: Uplink,
    courier: Courier,
    snapshots: SnapshotStore,
    stops: stops::Copies,
    takeovers: takeover::Turns,
    registry: Mutex<Registry>,
    /// Wakes everything that waits for the registry, a copy or a part in an attempt to change.
    changed: Notify,
    oldest_hold: Mutex<Option<stillpoint_api::OldestHold>>,
    /// Since when heartbeats have failed.
    unheard_since: Mutex<Option<Instant>>,
    beat_now: Notify,
    notes_changed: Notify,
    /// Of the notes, while the disk has yet to take them.
    writing_since: Mutex<Option<Instant>>,
    keeping_in_memory: Mutex<()>,
    /// How many of the events that this daemon has noted are known to be there.
    events_in_memory: Mutex<u64>,
}

impl Host {
    /// Adopts the guests that an earlier daemon left, and starts to send heartbeats.
    pub async fn start(
        config: HostConfig,
        network: Arc<dyn Network>,
        hypervisor: Arc<dyn Hypervisor>,
        disk: Arc<dyn Disk>,
        entropy: Arc<Entropy>,
    ) -> Result<Arc<Self>> {
        stillpoint_api::check_name("host", &config.name)?;
        let runtime_files =
            RuntimeFiles(config.platform.as_ref().and_then(|it| it.runtime_folder()));
        let (mut notes, stored_notes) = notes::files::load(&*disk, &runtime_files).await?;
        let snapshots = SnapshotStore::new(disk.clone(), runtime_files.clone());
        let controllers = [&config.controllers[..], &notes.controllers].concat();
        notes.resolved.iter().for_each(|(name, resolved)| network.suggest(name, resolved));
        let handoff = takeover::unfinished(&*disk, config.platform.as_deref()).await?;
        let marks = hypervisor.marks().map_err(problem_of)?;
        let adopted = hypervisor.adopt().await.map_err(problem_of)?;
        notes.lacks_revocations |= notes.is_blank(&config.name) && !adopted.is_empty();
        let host = Arc::new_cyclic(|this| Self {
            this: this.clone(),
            boot: entropy.draw(),
            started: Instant::now(),
            uplink: Uplink::new(network.clone(), controllers),
            courier: Courier::new(entropy.clone()),
            registry: Mutex::new(Registry::new(notes, stored_notes)),
            stops: stops::Copies::new(&runtime_files),
            changed: Notify::new(),
            oldest_hold: Mutex::default(),
            unheard_since: Mutex::default(),
            beat_now: Notify::new(),
            notes_changed: Notify::new(),
            keeping_in_memory: Mutex::default(),
            events_in_memory: Mutex::default(),
            writing_since: Mutex::default(),
            ailments: Mutex::default(),
            local_disks: Default::default(),
            takeovers: Default::default(),
            config,
            network,
            hypervisor,
            disk,
            runtime_files,
            entropy,
            snapshots,
        });
        host.follow_link_setting();
        host.adopt(adopted, marks)?;
        handoff.into_iter().for_each(|stored| host.resume_handoff(stored));
        spawn(host.clone().keep_notes());
        spawn(host.clone().resume_withdrawals());
        spawn(host.clone().watch_rescues());
        spawn(host.clone().tend_stops());
        spawn(host.clone().follow_shutdowns());
        if host.config.local_folder.is_some() {
            spawn(host.clone().follow_local_folder());
            spawn(host.clone().tick_while_vms_run());
        }
        if host.vms().is_some() {
            spawn(host.clone().follow_network());
            spawn(host.clone().follow_image_folders());
            spawn(host.clone().follow_disk_ids());
        }
        spawn(host.clone().beat());
        spawn(host.clone().log_power_requests());
        spawn(host.clone().log_events());
        Ok(host)
    }

    fn shared(&self) -> Arc<Self> {
        self.this.upgrade().expect("a host exists only inside its Arc")
    }

    /// Changes the registry, and wakes whoever waits for that.
    fn update<T>(&self, change: impl FnOnce(&mut Registry) -> T) -> T {
        let result = change(&mut self.registry.lock());
        self.changed.notify_waiters();
        result
    }

    /// Waits until `check` finds something. The caller sets the deadline.
    async fn until<T>(&self, mut check: impl FnMut(&Registry) -> Option<T>) -> T {
        loop {
            let changed = pin!(self.changed.notified());
            if let Some(found) = check(&self.registry.lock()) {
                return found;
            }
            changed.await;
        }
    }
}

fn problem_of(error: MachineError) -> Problem {
    match error {
        MachineError::Refused(refusal) => refusal.into(),
        MachineError::Silent => Problem::unreachable(error),
        MachineError::Gone => Problem::new(Code::NotHere, error),
        MachineError::NoRoom(_) => Problem::new(Code::NoCapacity, error),
        MachineError::Invalid(_) => Problem::invalid(error),
        MachineError::Mismatch { .. } | MachineError::Failed(_) | MachineError::Unsupported(_) => {
            Problem::new(Code::Failed, error)
        }
    }
}
