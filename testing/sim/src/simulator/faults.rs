//! Faults, at random times and at the steps of a handoff.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use stillpoint_checker::{Event, Fault, Harm, Nanos};
use stillpoint_host::{Step, StepHook};
use stillpoint_ledger::Backup;
use stillpoint_machine::ENGINE_SILENCE;
use stillpoint_protocol::Attempt;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use super::dice::pass;
use super::disk::{Files, Troubles};
use super::fleet::{Fleet, Node};
use super::ledger::LEDGER;
use super::network::Cut;
use super::stage::note;

/// The usual longest fault, in milliseconds. It outlasts every timeout that detects one.
const LONGEST: u64 = 16_000;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
pub enum Kind {
    KillHost,
    /// The daemon comes back with an old or empty disk.
    WipeHost,
    PowerOff,
    /// The host is declared dead for good. It may only be cut off.
    WriteOff,
    FreezeHost,
    FreezeDaemon,
    FreezeGuest,
    KillGuest,
    WedgeVcpu,
    PartitionHost,
    ResetLinks,
    HostDisk,
    KillController,
    FreezeController,
    PartitionController,
    ClockJump,
    /// The ledger comes back with an old or empty disk.
    LedgerForgets,
    /// The same, and it keeps its incarnation. Only safety is promised then.
    LedgerDeceives,
    /// It takes a new incarnation, and has lost nothing.
    LedgerRestarts,
    LedgerDisk,
    LedgerConnections,
}

impl Kind {
    /// If it keeps a host from writing its notes, for how long after its end.
    fn delays_notes(self) -> Option<Duration> {
        use Kind::*;
        match self {
            KillHost | PowerOff | WipeHost | FreezeHost | FreezeDaemon => Some(Duration::ZERO),
            // A slow write goes on, and a failed one is repeated after a rest.
            HostDisk => Some(Duration::from_secs(2)),
            _ => None,
        }
    }

    fn harm(self) -> Option<Harm> {
        use Kind::*;
        Some(match self {
            PowerOff => Harm::HostDied,
            WriteOff => Harm::HostGivenUp,
            KillGuest => Harm::ProcessDied,
            LedgerForgets | LedgerDeceives => Harm::LedgerForgot,
            KillController | FreezeController | PartitionController | LedgerDisk
            | LedgerRestarts | LedgerConnections => Harm::ControlDisturbed,
            ClockJump => return None,
            _ => Harm::HostDisturbed,
        })
    }
}

/// What the faults of a run have done so far.
#[derive(Default)]
pub struct Storm {
    pub in_force: AtomicU32,
    /// When the ledger restarted, or went back.
    pub restarts: Mutex<Vec<Nanos>>,
    /// Which hosts lost their disks, and when.
    pub wipes: Mutex<Vec<(String, Nanos)>>,
    /// When the ledger came back old or empty.
    pub forgettings: Mutex<Vec<Nanos>>,
    /// When it first did so unnoticed.
    pub deceived_at: OnceLock<Nanos>,
    /// A host has lost a copy of a guest, or what it remembered.
    pub host_forgot: AtomicBool,
    /// When faults kept each host from writing its notes.
    pub unwritable: Mutex<Vec<(String, RangeInclusive<Nanos>)>>,
    /// The next attempt to reach this step sends a token, and waits until that is dropped.
    pub trap: Mutex<Option<(Step, oneshot::Sender<oneshot::Sender<()>>)>>,
    /// Daemons that start from now on have only the first controller in their settings.
    pub names_one_controller: AtomicBool,
    /// Every disk as it was at earlier times.
    backups: Mutex<Vec<(Backup, Vec<Files>)>>,
}

impl Storm {
    /// Whether the ledger has gone back unnoticed.
    pub fn is_deceived(&self) -> bool {
        self.deceived_at.get().is_some()
    }

    pub fn ledger_forgot(&self) -> bool {
        !self.forgettings.lock().is_empty()
    }
}

pub struct StepFaults(pub Weak<Fleet>);

#[async_trait]
impl StepHook for StepFaults {
    async fn reached(&self, step: Step, attempt: &Attempt) {
        let Some(fleet) = self.0.upgrade() else { return };
        let (stage, ticket) = (&fleet.stage, &attempt.ticket);
        note!(stage, "attempt {:?} reaches {step:?}", ticket.attempt);
        stage.mark(format_args!("step: {step:?}"));
        let trap = fleet.storm.trap.lock().take_if(|(at, _)| *at == step);
        if let Some((_, sprung)) = trap {
            let (token, dropped) = oneshot::channel();
            drop(sprung.send(token));
            drop(dropped.await);
        }
        fleet.back_up();
        while stage.strikes(fleet.profile.step_faults) {
            stage.mark(format_args!("step: a fault at {step:?}"));
            let host = fleet.host(stage.dice.pick(&[&ticket.from, &ticket.to]));
            fleet.strike(host, stage.dice.pick(&[Duration::ZERO, stage.dice.millis(60)]));
        }
        // A fault without delay takes hold before the daemon goes on.
        pass(Duration::ZERO).await;
    }
}

impl Fleet {
    /// Strikes at random until the storm is over.
    pub async fn rage(self: Arc<Self>) {
        loop {
            sleep(Duration::from_millis(self.stage.dice.range(1..=self.profile.fault_gap))).await;
            if !self.stage.is_stormy() {
                return;
            }
            self.back_up();
            self.strike(&self.stage.dice.pick(&self.hosts), Duration::ZERO);
        }
    }

    fn back_up(&self) {
        if self.profile.may_forget() || self.profile.faults.contains(&Kind::WipeHost) {
            let disks = self.hosts.iter().map(|host| host.disk.files.lock().clone()).collect();
            self.storm.backups.lock().push((self.store.memory.backup(), disks));
        }
    }

    /// The disks of some earlier time, most often a recent one, or else empty disks.
    fn old_disks(&self) -> (Backup, Vec<Files>) {
        let (backups, dice) = (self.storm.backups.lock(), &self.stage.dice);
        let age = dice.pick(&[dice.range(0..3), dice.range(0..=backups.len()), usize::MAX]);
        let old = backups.iter().nth_back(age).cloned();
        old.unwrap_or_else(|| (Backup::default(), vec![Files::new(); self.hosts.len()]))
    }

    /// A fault of a host strikes `host`.
    pub fn strike(self: &Arc<Self>, host: &Arc<Node>, delay: Duration) {
        if self.profile.faults.is_empty() {
            return;
        }
        let kind = self.stage.dice.pick(&self.profile.faults);
        let node = match kind.harm() {
            Some(harm) if harm == Harm::HostDisturbed || harm.ends_copies() => host.clone(),
            _ => self.stage.dice.pick(&self.controllers),
        };
        let (this, host) = (self.clone(), host.clone());
        self.storm.in_force.fetch_add(1, Relaxed);
        self.stage.outside.spawn(async move {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            this.inflict(kind, &node, this.stage.dice.millis(LONGEST)).await;
            let dice = &this.stage.dice;
            if dice.percent(this.profile.aftershocks) {
                this.back_up();
                this.strike(&dice.pick(&[host, dice.pick(&this.hosts)]), dice.millis(500));
            }
            this.storm.in_force.fetch_sub(1, Relaxed);
        });
    }

    pub async fn inflict(self: &Arc<Self>, kind: Kind, node: &Arc<Node>, time: Duration) {
        let (stage, dice) = (&self.stage, &self.stage.dice);
        let from = stage.now();
        if kind == Kind::WriteOff && self.hosts.last().is_some_and(|haven| haven.name == node.name)
        {
            return;
        }
        note!(stage, "FAULT {kind:?} of {} for {time:?}", node.name);
        stage.mark(format_args!("fault: {kind:?}"));
        if matches!(kind, Kind::WipeHost | Kind::PowerOff | Kind::WriteOff | Kind::KillGuest) {
            self.storm.host_forgot.store(true, Relaxed);
        }
        if let Some(aftermath) = kind.delays_notes() {
            let span = from..=from + (time + aftermath).as_nanos() as Nanos;
            self.storm.unwritable.lock().push((node.name.clone(), span));
        }
        let guests = node.computer.processes();
        let guest = (!guests.is_empty()).then(|| dice.pick(&guests));
        match kind {
            Kind::KillHost => self.keep_down(node, time, || ()).await,
            Kind::WipeHost => {
                let index = self.hosts.iter().position(|host| host.name == node.name);
                let files = self.old_disks().1.swap_remove(index.expect("it is a host"));
                self.storm.wipes.lock().push((node.name.clone(), from));
                self.keep_down(node, time, || *node.disk.files.lock() = files).await;
            }
            Kind::PowerOff => self.power_off(node, time).await,
            Kind::WriteOff => self.write_off(node, time).await,
            Kind::FreezeHost => {
                guests.iter().for_each(|guest| guest.freeze());
                self.freeze_daemon(node, time).await;
                guests.iter().for_each(|guest| guest.thaw());
            }
            Kind::FreezeDaemon | Kind::FreezeController => self.freeze_daemon(node, time).await,
            Kind::FreezeGuest => {
                guest.iter().for_each(|guest| guest.freeze());
                sleep(time).await;
                guest.iter().for_each(|guest| guest.thaw());
            }
            Kind::KillGuest => guest.iter().for_each(|guest| guest.end(true)),
            Kind::WedgeVcpu => {
                let until = Instant::now() + time;
                guest.iter().for_each(|guest| guest.post(move |copy| copy.wedged_until = until));
                sleep(time).await;
            }
            Kind::PartitionHost | Kind::PartitionController => self.partition(node, time).await,
            Kind::ResetLinks => self.wires.reset_streams(&node.name),
            Kind::HostDisk | Kind::LedgerDisk => {
                let troubles =
                    if self.is_host(node) { &node.disk.troubles } else { &self.store.troubles };
                let Troubles { slow, full, failing, damaging, .. } = &**troubles;
                count_during(dice.pick(&[slow, full, failing, damaging]), time).await;
                // As an operator would, after a failed sync.
                if kind == Kind::LedgerDisk && self.store.has_unseen_write() && dice.percent(50) {
                    self.restart_control(node, None, dice.millis(500)).await;
                }
            }
            Kind::KillController | Kind::LedgerForgets => {
                let disk = (kind == Kind::LedgerForgets).then(|| self.old_disks().0);
                self.restart_control(node, disk, time).await;
            }
            Kind::LedgerDeceives => self.deceive(self.old_disks().0),
            Kind::LedgerRestarts => {
                self.restart_ledger(None);
            }
            Kind::ClockJump => node.clock_origin.store(dice.range(0..4_000_000_000), Relaxed),
            Kind::LedgerConnections => {
                self.store.memory.compact();
                count_during(&self.store.flaky, time).await;
            }
        }
        note!(stage, "{kind:?} of {} is over", node.name);
        let has_spare = self.controllers.len() > 1
            && matches!(
                kind,
                Kind::KillController | Kind::FreezeController | Kind::PartitionController
            );
        if let Some(harm) = if has_spare { Some(Harm::ControllerDisturbed) } else { kind.harm() } {
            let until = (!node.is_written_off()).then(|| stage.now());
            stage.record(Event::Fault(Fault { node: node.name.clone(), harm, from, until }));
        }
    }

    /// The ledger goes back to that disk, and keeps its incarnation.
    pub fn deceive(&self, disk: Backup) {
        self.storm.forgettings.lock().push(self.stage.now());
        self.storm.deceived_at.get_or_init(|| self.stage.now());
        self.storm.restarts.lock().push(self.stage.now());
        self.store.roll_back(disk);
    }

    pub async fn keep_down(
        self: &Arc<Self>,
        node: &Arc<Node>,
        time: Duration,
        meanwhile: impl FnOnce(),
    ) {
        self.begin_outage(node);
        meanwhile();
        sleep(time).await;
        self.end_outage(node);
    }

    async fn power_off(self: &Arc<Self>, node: &Arc<Node>, time: Duration) {
        let lose_power = || node.computer.lose_power();
        node.power_cuts.fetch_add(1, Relaxed);
        tokio::join!(biased; count_during(&node.unpowered, time), self.keep_down(node, time, lose_power), self.cut_for(isolation(node), time));
    }

    /// The operator may retire it from now on. It may be only cut off, and come back before it dies.
    async fn write_off(self: &Arc<Self>, node: &Arc<Node>, time: Duration) {
        node.written_off.store(true, Relaxed);
        self.truth.write_off(&node.name);
        if self.stage.dice.percent(50) {
            self.cut_for(isolation(node), time).await;
            sleep(self.stage.dice.millis(LONGEST)).await;
        }
        self.switch_off_for_good(node);
        self.cut_for(isolation(node), time).await;
    }

    fn switch_off_for_good(&self, node: &Node) {
        self.begin_outage(node);
        node.computer.lose_power();
        node.is_dead.store(true, Relaxed);
        self.wires.dead.lock().insert(node.name.clone());
        let (node, from) = (node.name.clone(), self.stage.now());
        self.stage.record(Event::Fault(Fault { node, harm: Harm::HostDied, from, until: None }));
    }

    /// The machine dies now, and the operator may retire it.
    pub fn lose_for_good(&self, node: &Node) {
        note!(self.stage, "FAULT: {} dies for good", node.name);
        node.written_off.store(true, Relaxed);
        self.storm.host_forgot.store(true, Relaxed);
        self.truth.write_off(&node.name);
        self.switch_off_for_good(node);
    }

    async fn freeze_daemon(&self, node: &Node, time: Duration) {
        let Some(life) = node.life() else { return sleep(time).await };
        life.freeze();
        sleep(time.min(ENGINE_SILENCE)).await;
        if time >= ENGINE_SILENCE && !life.is_dead() {
            node.computer.lose_engine();
        }
        sleep(time.saturating_sub(ENGINE_SILENCE)).await;
        life.thaw();
    }

    async fn partition(&self, node: &Node, time: Duration) {
        let dice = &self.stage.dice;
        let others: Vec<_> = self.nodes().map(|node| &*node.name).chain([LEDGER]).collect();
        let in_part = || self.profile.has_partial_cuts && dice.percent(40);
        let (us, them) = (Some(node.name.clone()), in_part().then(|| dice.pick(&others).into()));
        let mut cuts = vec![Cut { from: us.clone(), to: them.clone() }, Cut { from: them, to: us }];
        if in_part() {
            cuts.swap_remove(dice.range(0..2));
        }
        self.cut_for(cuts, time + self.profile.isolation.unwrap_or_default()).await;
    }

    pub async fn cut_for(&self, cuts: Vec<Cut>, time: Duration) {
        note!(self.stage, "{cuts:?}");
        cuts.iter().for_each(|cut| self.wires.cut(cut.clone()));
        sleep(time).await;
        cuts.iter().for_each(|cut| self.wires.mend(cut));
    }

    fn restart_ledger(&self, disk: Option<Backup>) {
        let now = self.stage.now();
        self.store.restart(disk);
        self.storm.restarts.lock().push(now);
        let (node, harm) = (LEDGER.into(), Harm::LedgerRestarted);
        self.stage.record(Event::Fault(Fault { node, harm, from: now, until: Some(now) }));
    }

    /// With a `disk`, the ledger comes back on that one.
    pub async fn restart_control(
        self: &Arc<Self>,
        node: &Arc<Node>,
        disk: Option<Backup>,
        time: Duration,
    ) {
        let (embedded, forgets) = (self.profile.embedded, disk.is_some());
        self.storm.forgettings.lock().extend(forgets.then(|| self.stage.now()));
        let restart_ledger = || {
            if embedded && forgets {
                *node.revoked.lock() = Default::default();
            }
            if embedded || forgets {
                self.restart_ledger(disk);
            }
        };
        match forgets && !embedded {
            true => restart_ledger(),
            false => self.keep_down(node, time, restart_ledger).await,
        }
    }
}

pub fn isolation(node: &Node) -> Vec<Cut> {
    let us = Some(node.name.clone());
    vec![Cut { from: us.clone(), to: None }, Cut { from: None, to: us }]
}

pub async fn count_during(faults: &AtomicU32, time: Duration) {
    faults.fetch_add(1, Relaxed);
    sleep(time).await;
    faults.fetch_sub(1, Relaxed);
}
