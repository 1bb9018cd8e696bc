//! The nodes of a run, and the production daemons on them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use stillpoint_api::{FleetService, GuestService, Problem, QemuOffer, Result, TokenCheck};
use stillpoint_controller::{Controller, ControllerConfig, KnownHosts};
use stillpoint_handoff::GuestId;
use stillpoint_host::{DiskShelf, Host, HostConfig};
use stillpoint_protocol::{Entropy, HostFacts, Identity, MachineFacts, SigningKey};
use stillpoint_transfer::{Link, Timer};
use tokio::time::sleep;

use super::disk::Platter;
use super::faults::{StepFaults, Storm};
use super::guest::{Computer, Driver, Log, Process};
use super::ledger::{Access, Store};
use super::local_disks::{Mount, offer};
use super::network::Wires;
use super::placement::labels_of;
use super::profile::{KEEP_FINISHED, Profile};
use super::scheduler::Life;
use super::stage::{Stage, note};
use super::switches::{Agents, Switchboard};
use super::truth::Truth;

pub const GUEST_BYTES: u64 = 1 << 20;

const CLOCK_ORIGIN: u64 = 1_800_000_000;

/// A daemon that refuses to start is started again after this.
const START_AGAIN_AFTER: Duration = Duration::from_millis(100);

pub struct Fleet {
    /// The outcomes that controllers have counted in their metrics.
    pub counted: Arc<Mutex<Vec<stillpoint_api::Outcome>>>,
    pub stage: Arc<Stage>,
    pub profile: Profile,
    pub truth: Arc<Truth>,
    pub wires: Arc<Wires>,
    pub store: Arc<Store>,
    pub storm: Storm,
    pub switchboard: Switchboard,
    /// The last host is the haven: it has room for all, and is never drained or retired.
    pub hosts: Vec<Arc<Node>>,
    pub controllers: Vec<Arc<Node>>,
}

pub struct Node {
    pub name: String,
    /// A controller's is empty.
    pub computer: Arc<Computer>,
    pub disk: Platter,
    memory_bytes: u64,
    /// Its wall clock, in seconds, when the run began.
    pub clock_origin: Arc<AtomicU64>,
    /// The operator takes it for dead, whether it is or not.
    pub written_off: AtomicBool,
    /// It was written off, and has now died for good.
    pub is_dead: AtomicBool,
    /// How many power cuts it has had, and how many are in force.
    pub power_cuts: AtomicU32,
    pub unpowered: AtomicU32,
    /// The revocations that a controller keeps beside the ledger.
    pub revoked: Arc<Mutex<stillpoint_protocol::Revocations>>,
    known_hosts: Arc<Mutex<KnownHosts>>,
    /// For a host's next daemon. Only scripts give it one.
    pub platform: Mutex<Option<Arc<dyn stillpoint_host::Platform>>>,
    /// What its next daemon says of the machine. Only scripts give it any.
    pub machine: Mutex<MachineFacts>,
    daemon: Mutex<Daemon>,
}

#[derive(Default)]
struct Daemon {
    /// It starts again when the last of these has ended.
    outages: u32,
    life: Option<Arc<Life>>,
    guests: Option<Arc<dyn GuestService>>,
    host: Option<Arc<Host>>,
    fleet: Option<Arc<dyn FleetService>>,
    tokens: Option<Arc<dyn TokenCheck>>,
    #[cfg(test)]
    roster: Option<Arc<dyn stillpoint_protocol::Roster>>,
}

/// A daemon's API, for as long as that daemon lives.
pub struct Door<S: ?Sized> {
    pub life: Arc<Life>,
    pub service: Arc<S>,
}

impl Node {
    pub fn life(&self) -> Option<Arc<Life>> {
        self.daemon.lock().life.clone()
    }

    pub fn is_written_off(&self) -> bool {
        self.written_off.load(Relaxed)
    }

    pub fn has_died(&self) -> bool {
        self.is_written_off() || self.computer.has_lost_power.load(Relaxed)
    }

    pub fn guest_door(&self) -> Result<Door<dyn GuestService>> {
        self.door(|daemon| daemon.guests.clone())
    }

    pub fn host_door(&self) -> Result<Door<Host>> {
        self.door(|daemon| daemon.host.clone())
    }

    pub fn fleet_door(&self) -> Result<Door<dyn FleetService>> {
        self.door(|daemon| daemon.fleet.clone())
    }

    pub fn token_door(&self) -> Result<Door<dyn TokenCheck>> {
        self.door(|daemon| daemon.tokens.clone())
    }

    #[cfg(test)]
    pub fn roster_door(&self) -> Result<Door<dyn stillpoint_protocol::Roster>> {
        self.door(|daemon| daemon.roster.clone())
    }

    pub fn notes_contain(&self, text: &str) -> bool {
        self.notes_with(text).is_some_and(|notes| notes.to_string().contains(text))
    }

    /// The newest notes on its disk, unless the file lacks this text.
    pub fn notes_with(&self, text: &str) -> Option<serde_json::Value> {
        let file = self.disk.files.lock().get("notes.json").cloned();
        let file = file.filter(|file| String::from_utf8_lossy(file).contains(text))?;
        stillpoint_host::newest_notes(&file).ok()
    }

    fn door<S: ?Sized>(&self, service: impl FnOnce(&Daemon) -> Option<Arc<S>>) -> Result<Door<S>> {
        let daemon = self.daemon.lock();
        let door = daemon.life.clone().zip(service(&daemon));
        let door = door.map(|(life, service)| Door { life, service });
        door.ok_or_else(|| Problem::unsent(format!("{} is down", self.name)))
    }
}

impl Fleet {
    pub fn start(stage: Arc<Stage>, profile: Profile) -> Arc<Self> {
        let truth = Truth::new(stage.clone());
        let node = |name: String, room: u64| {
            let disk = Platter::new(stage.clone());
            Arc::new(Node {
                computer: Computer::new(&name, &truth, &disk, profile.log),
                name,
                disk,
                memory_bytes: room * GUEST_BYTES,
                clock_origin: Arc::new(CLOCK_ORIGIN.into()),
                written_off: false.into(),
                is_dead: false.into(),
                power_cuts: 0.into(),
                unpowered: 0.into(),
                revoked: Arc::default(),
                known_hosts: Arc::default(),
                platform: Mutex::default(),
                machine: Mutex::default(),
                daemon: Mutex::new(Daemon { outages: 1, ..Daemon::default() }),
            })
        };
        let room = |index| {
            if index + 1 == profile.hosts || profile.has_disks {
                64
            } else {
                stage.dice.pick(&[2, 4, 64])
            }
        };
        let hosts = (0..profile.hosts).map(|index| node(format!("h{index}"), room(index)));
        let controllers = (0..profile.controllers).map(|index| node(format!("c{index}"), 0));
        let fleet = Arc::new(Self {
            hosts: hosts.collect(),
            controllers: controllers.collect(),
            wires: Wires::new(stage.clone(), profile.noise),
            counted: Arc::default(),
            store: Arc::new(Store::new(truth.clone())),
            storm: Storm::default(),
            switchboard: Switchboard::default(),
            truth,
            stage,
            profile,
        });
        fleet.nodes().for_each(|node| fleet.end_outage(node));
        fleet
    }

    pub fn nodes(&self) -> impl Iterator<Item = &Arc<Node>> {
        self.controllers.iter().chain(&self.hosts)
    }

    pub fn host(&self, name: &str) -> &Arc<Node> {
        self.hosts.iter().find(|host| host.name == name).expect("the engine invents no host")
    }

    pub fn is_host(&self, node: &Node) -> bool {
        node.memory_bytes > 0
    }

    pub fn living_hosts(&self) -> impl Iterator<Item = &Arc<Node>> {
        self.hosts.iter().filter(|host| !host.is_written_off())
    }

    pub fn copies_of(&self, guest: GuestId) -> impl Iterator<Item = Arc<Process>> {
        let processes = self.hosts.iter().flat_map(|host| host.computer.processes());
        processes.filter(move |process| process.shape.id == guest)
    }

    /// Kills the node's daemon, if it has one, and keeps it down.
    pub fn begin_outage(&self, node: &Node) {
        let dead = {
            let daemon = &mut *node.daemon.lock();
            std::mem::replace(daemon, Daemon { outages: daemon.outages + 1, ..Daemon::default() })
        };
        if let Some(life) = dead.life {
            life.kill();
            self.wires.unplug(&node.name);
            node.computer.lose_engine();
        }
    }

    pub fn end_outage(self: &Arc<Self>, node: &Arc<Node>) {
        let daemon = &mut *node.daemon.lock();
        daemon.outages -= 1;
        if daemon.outages > 0 {
            return;
        }
        note!(self.stage, "{} starts", node.name);
        let life = daemon.life.insert(Life::new(&self.stage.scheduler));
        match self.is_host(node) {
            true => life.spawn(self.clone().run_host(node.clone(), life.clone())),
            false => life.spawn(self.clone().run_controller(node.clone(), life.clone())),
        };
    }

    fn entropy(&self) -> Arc<Entropy> {
        Arc::new(Entropy::seeded(self.stage.dice.word()))
    }

    fn offer(&self) -> Option<QemuOffer> {
        let mut offer = match self.profile.has_disks {
            true => offer(),
            false => self.profile.log.map(|_| QemuOffer::default())?,
        };
        offer.cpu_flags.extend(self.profile.log.map(|_| "svm".into()));
        let is_unproved = self.profile.log == Some(Log::Unproved);
        offer.write_log.unproved = is_unproved.then(|| "it missed a write in its trial".into());
        Some(offer)
    }

    async fn run_host(self: Arc<Self>, node: Arc<Node>, life: Arc<Life>) {
        let Node { name, computer, disk, memory_bytes, .. } = &*node;
        let link_bytes_s = self.profile.link_bytes_s;
        let named = if self.storm.names_one_controller.load(Relaxed) { 1 } else { usize::MAX };
        let mount = || Arc::new(Mount { fleet: Arc::downgrade(&self), host: name.clone() }) as _;
        let config = || HostConfig {
            name: name.clone(),
            facts: HostFacts {
                address: name.clone(),
                api: format!("https://{name}"),
                memory_bytes: *memory_bytes,
                link_bytes_s,
                labels: if self.profile.has_rules { labels_of(name) } else { Default::default() },
                machine: match self.profile.fencing {
                    Some(_) => node.switched_machine(),
                    None => node.machine.lock().clone(),
                },
                qemu: self.offer().map(Arc::new),
                ..HostFacts::default()
            },
            controllers: self
                .controllers
                .iter()
                .take(named)
                .map(|node| node.name.clone())
                .collect(),
            link: Link::new(link_bytes_s, Timer::Runtime),
            steps: Some(Arc::new(StepFaults(Arc::downgrade(&self)))),
            platform: node.platform.lock().clone(),
            keys: None,
            local_folder: self.profile.has_disks.then(mount),
        };
        let plug = self.wires.plug(name, Identity::Host(name.clone()), &life);
        let driver = Arc::new(Driver { computer: computer.clone(), life });
        let start = || {
            let disk = Arc::new(disk.clone());
            Host::start(config(), plug.clone(), driver.clone(), disk, self.entropy())
        };
        // The ending fails if it never starts.
        let host = loop {
            match start().await {
                Ok(host) => break host,
                Err(problem) => note!(self.stage, "{name} did not start: {problem}"),
            }
            self.stage.mark("host: a daemon refuses to start");
            sleep(START_AGAIN_AFTER).await;
        };
        plug.listen(host.clone());
        let daemon = &mut *node.daemon.lock();
        daemon.guests = Some(host.clone());
        daemon.host = Some(host);
    }

    async fn run_controller(self: Arc<Self>, node: Arc<Node>, life: Arc<Life>) {
        let (stage, origin) = (self.stage.clone(), node.clock_origin.clone());
        let wall_clock = Arc::new(move || {
            let since_1970 = Duration::from_secs(origin.load(Relaxed));
            SystemTime::UNIX_EPOCH + since_1970 + Duration::from_nanos(stage.now())
        });
        let (revoked, stored) = (node.revoked.lock().clone(), node.revoked.clone());
        let (known_hosts, kept) = (node.known_hosts.lock().clone(), node.known_hosts.clone());
        let counted = self.counted.clone();
        let config = ControllerConfig {
            on_migration_end: Some(Arc::new(move |ended| counted.lock().extend(ended.outcome))),
            known_hosts,
            on_known_hosts: Some(Arc::new(move |known| kept.lock().clone_from(known))),
            revoked,
            on_revocation: Some(Arc::new(move |all| stored.lock().clone_from(all))),
            wall_clock,
            keep_finished: KEEP_FINISHED,
            keep_expired_revocations: 2,
            switches: self
                .profile
                .fencing
                .map(|it| Arc::new(Agents(Arc::downgrade(&self), it, node.name.clone())) as _),
            own_seats_from: 1,
            ..ControllerConfig::new(&node.name, SigningKey::insecure(0))
        };
        let plug = self.wires.plug(&node.name, Identity::Controller, &life);
        let remote = (!self.profile.embedded).then(|| (self.wires.clone(), node.name.clone()));
        let ledger = Access { stage: self.stage.clone(), store: self.store.clone(), remote };
        let controller =
            Controller::start(config, plug.clone(), Arc::new(ledger), self.entropy()).await;
        controller.keep_withdrawals_on(Arc::new(DiskShelf(Arc::new(node.disk.clone()))));
        plug.listen(controller.clone());
        let daemon = &mut *node.daemon.lock();
        daemon.guests = Some(controller.clone());
        daemon.tokens = Some(controller.clone());
        #[cfg(test)]
        daemon.roster.replace(controller.clone());
        daemon.fleet = Some(controller);
    }
}
